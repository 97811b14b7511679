//! Routes that nothing mends when a link fails.
//!
//! The model leaves a port out of a choice once its link is down. By default the kernel goes on using it.

use std::collections::BTreeSet;

use hopcheck_model::{Family, Name};

use super::IpRoute;
use crate::device::Device;

/// The protocols of routing daemons, by name and by number. FRR's name for 196 is `static`, like the kernel's for 4.
const DAEMONS: [(&str, u8); 18] = [
    ("gated", 8),
    ("zebra", 11),
    ("bird", 12),
    ("xorp", 14),
    ("babel", 42),
    ("openr", 99),
    ("bgp", 186),
    ("isis", 187),
    ("ospf", 188),
    ("rip", 189),
    ("ripng", 190),
    ("nhrp", 191),
    ("eigrp", 192),
    ("ldp", 193),
    ("sharp", 194),
    ("pbr", 195),
    ("196", 196),
    ("openfabric", 197),
];

/// Whether a route with this number for its protocol is a routing daemon's.
pub fn is_a_daemon(protocol: u8) -> bool {
    DAEMONS.iter().any(|it| it.1 == protocol)
}

impl IpRoute {
    pub(super) fn is_static(&self) -> bool {
        let number = self.protocol.parse().ok();
        !DAEMONS.iter().any(|it| it.0 == self.protocol || Some(it.1) == number)
    }

    /// Whether a daemon keeps it, or the kernel, which deletes a next-hop object whose port has lost its carrier.
    pub(super) fn is_mended(&self) -> bool {
        self.next_hop_id.is_some() || !self.is_static()
    }

    /// The ports that it spreads packets over, unless it is mended.
    pub fn static_choice(&self) -> BTreeSet<(Name, Family)> {
        let is_fixed = self.hops.len() > 1 && !self.is_mended();
        let ports = self.hops.iter().filter(|_| is_fixed).filter_map(|it| it.dev.clone());
        let all = BTreeSet::from_iter(ports.map(|it| (it, self.dst.family())));
        if all.len() > 1 { all } else { BTreeSet::new() }
    }
}

impl Device {
    /// Whether some route would send a port its share after it has lost its carrier.
    pub(crate) fn uses_without_carrier(&self, port: &Name) -> bool {
        let Some(own) = self.interfaces.get(port) else { return false };
        let mut families = Family::ALL.into_iter().filter(|it| !own.ignores_linkdown.contains(it));
        families.any(|it| self.static_choices.contains(&(port.clone(), it)))
    }
}
