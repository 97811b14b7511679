//! The router's ports that have a carrier although their far ends are down, as behind a layer-2 switch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hopcheck_model::{InterfacesHeading, Name};

/// The two ends of any link are reported apart, and the kernel may take a second to announce a lost carrier.
const LASTING: Duration = Duration::from_secs(2);

pub struct CutOffPorts {
    pub lasting: BTreeSet<Name>,
    /// Each that the last answer had, and since when every answer has had it.
    since: BTreeMap<Name, Instant>,
}

impl CutOffPorts {
    /// Those of the first answer count at once, as they do for `import`.
    pub fn new(heading: &InterfacesHeading, switch: &str) -> Self {
        Self { lasting: heading.cut_off_ports(switch).cloned().collect(), since: BTreeMap::new() }
    }

    /// Says whether the lasting ones have changed.
    pub fn handle_answer(
        &mut self,
        heading: &InterfacesHeading,
        switch: &str,
        now: Instant,
    ) -> bool {
        let first_seen = |port: &Name| (port.clone(), *self.since.get(port).unwrap_or(&now));
        self.since = heading.cut_off_ports(switch).map(first_seen).collect();
        let lasts = |&(port, &since): &(&Name, &Instant)| {
            self.lasting.contains(port) || now - since >= LASTING
        };
        let lasting = self.since.iter().filter(lasts).map(|it| it.0.clone()).collect();
        std::mem::replace(&mut self.lasting, lasting) != self.lasting
    }
}
