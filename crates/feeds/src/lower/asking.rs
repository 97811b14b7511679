//! Whether a router sends ARP requests by a port, and from which addresses.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::{Family, Name};

use crate::device::{Address, DEFAULT_VRF, Device, Interface, RouteTarget, host, is_host};
use crate::special_addresses::needs_arp;

impl Device {
    /// Whether it is an unnumbered port, which sends ARP requests only if some route makes it.
    pub fn routes_decide_arp(&self, name: &Name) -> bool {
        let is_unnumbered = |it: &Interface| it.ipv4_addresses().all(|it| is_host(it.subnet));
        self.interfaces.get(name).is_some_and(|it| it.is_port() && is_unnumbered(it))
            && !self.is_over_a_tunnel(name)
    }

    /// For each port, the addresses from which it may ask for the next hops of the packets that it forwards.
    pub(super) fn arp_sources(&self) -> impl Fn(&Name) -> Vec<IpAddr> {
        let mut asking = BTreeSet::new();
        for route in self.routes.iter().filter(|it| it.dst.family() == Family::V4) {
            match &route.target {
                RouteTarget::Connected(port) => _ = asking.insert(port),
                RouteTarget::Forward(hops) => asking
                    .extend(hops.iter().filter(|it| needs_arp(it.gateway)).map(|it| &it.interface)),
                _ => {}
            }
        }
        move |name| {
            let port = &self.interfaces[name];
            match port.ipv4_addresses().next() {
                _ if !self.routes_decide_arp(name) => port.first_addresses(),
                _ if !asking.contains(name) => Vec::new(),
                Some(first) => vec![first.ip],
                None => self.lent_addresses(&port.vrf()),
            }
        }
    }

    /// A port with no address asks from the first of its VRF's own device, or else of some other
    /// interface there. No dump has the kernel's order of those.
    fn lent_addresses(&self, vrf: &Name) -> Vec<IpAddr> {
        let first =
            |it: &Interface| it.ipv4_addresses().map(|it| it.ip).find(|it| !it.is_loopback());
        let inner = self.interfaces.get(if *vrf == DEFAULT_VRF { "lo" } else { vrf.as_str() });
        let others =
            self.interfaces.values().filter(|it| self.lists_interfaces && it.vrf() == *vrf);
        inner.and_then(first).map_or_else(|| others.filter_map(first).collect(), |it| vec![it])
    }
}

impl Interface {
    pub(super) fn ipv4_addresses(&self) -> impl Iterator<Item = &Address> {
        self.addresses.iter().filter(|it| it.ip.is_ipv4())
    }

    /// The kernel asks from its first in the neighbour's subnet, or else from its first of all.
    fn first_addresses(&self) -> Vec<IpAddr> {
        let is_first = |&(index, own): &(usize, &Address)| {
            index == 0
                || own.subnet != host(own.ip)
                    && !self.ipv4_addresses().take(index).any(|it| it.subnet.covers(own.subnet))
        };
        self.ipv4_addresses().enumerate().filter(is_first).map(|it| it.1.ip).collect()
    }
}
