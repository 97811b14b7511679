//! Says how long a fault is accepted that an expected shut of some links left, or that took over from such.
//!
//! A route is due again once one of its own links is back. Only a replay knows which those were, so for
//! any other destination it is once all that the step shut at that switch are.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Name, Network, Op, Port, Step};
use serde::{Deserialize, Serialize};

/// Each by its switch and its name.
pub(super) type Ports = BTreeSet<(Name, Name)>;

/// With no ports, the acceptance has no such end.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<(Name, Name)>", into = "Vec<(Name, Name)>")]
pub(super) struct Shut {
    /// It ends once all of these are live links, which an edge port never is.
    pub all: Ports,
    /// Or once any of these is, which are among them. The rules that have gone since led there.
    pub ways: Ports,
}

/// The ways are listed twice. So a build that reads a plain set goes by the rule for `all`.
impl From<Shut> for Vec<(Name, Name)> {
    fn from(Shut { all, ways }: Shut) -> Self {
        all.into_iter().chain(ways).collect()
    }
}

impl From<Vec<(Name, Name)>> for Shut {
    fn from(listed: Vec<(Name, Name)>) -> Self {
        let mut all = Ports::new();
        let ways = listed.into_iter().filter(|it| !all.insert(it.clone())).collect();
        Self { all, ways }
    }
}

impl Shut {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn of(all: Ports) -> Self {
        Self { all, ways: Ports::new() }
    }

    pub fn is_over(&self, is_live: impl Fn(&(Name, Name)) -> bool) -> bool {
        !self.all.is_empty() && self.all.iter().all(&is_live) || self.ways.iter().any(is_live)
    }

    /// Whether it has a port's link, by either end.
    pub fn has(&self, end @ (switch, port): &(Name, Name), network: &Network) -> bool {
        let own = network.switch_id(switch).and_then(|it| network.switch(it).ports.get(port));
        let Some(Port::Link { peer, peer_port }) = own else { return false };
        self.all.contains(end)
            || self.all.contains(&(network.switch_name(*peer).clone(), peer_port.clone()))
    }
}

/// The ports that a step shuts, for each switch at which it shuts a link.
pub(super) fn shut_by(step: &Step, network: &Network) -> BTreeMap<Name, Ports> {
    let (mut all, mut edges) = (BTreeMap::<Name, Ports>::new(), Ports::new());
    for (id, op) in step.ops() {
        let (Op::SetPort { port, up: false }, switch) = (op, network.switch(id)) else { continue };
        let own = (switch.name.clone(), port.clone());
        let Some(Port::Link { peer, .. }) = switch.ports.get(port) else {
            edges.insert(own);
            continue;
        };
        for end in [&switch.name, network.switch_name(*peer)] {
            all.entry(end.clone()).or_default().insert(own.clone());
        }
    }
    for edge in edges {
        if let Some(own) = all.get_mut(&edge.0) {
            own.insert(edge);
        }
    }
    all
}
