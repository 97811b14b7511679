//! Whether the dumps agree on who answers for a gateway's address.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::{Name, Prefix};

use super::{LinkPeer, Surroundings};
use crate::device::{DEFAULT_VRF, Device, LOCAL_TABLE, RouteTarget};
use crate::device::{host, is_host, is_link_local, whole_port};
use crate::special_addresses::is_forwarded;

/// The addresses that Linux doesn't take for a unicast neighbour's in one VRF. It sends their packets to
/// all on the link, or asks for the destination itself.
#[derive(Default)]
pub(super) struct NoNeighbours {
    hosts: BTreeSet<Prefix>,
    wider: Vec<Prefix>,
}

impl NoNeighbours {
    pub fn of(device: &Device, vrf: &Name) -> Self {
        if !device.is_linux {
            return Self::default();
        }
        let mut all = Vec::new();
        let live = device.interfaces.values().filter(|it| !it.is_down && it.vrf() == *vrf);
        for own in live.flat_map(|it| &it.addresses).filter(|it| !is_link_local(it.ip)) {
            let (subnet, family) = (own.subnet, own.subnet.family());
            // IPv6 has no broadcast, but every router answers for a subnet's first address.
            let ends = [subnet.bits()].into_iter().chain(own.ip.is_ipv4().then(|| subnet.last()));
            let ends = ends.filter(|_| subnet.length() + 1 < family.width());
            all.extend(ends.map(|it| Prefix::host(family, it)).chain([host(own.ip)]));
        }
        let local = device.routes.iter().take_while(|_| *vrf == DEFAULT_VRF).filter(|it| {
            it.table == LOCAL_TABLE
                && matches!(it.target, RouteTarget::Deliver | RouteTarget::Unmodelled(_))
        });
        all.extend(local.map(|it| it.dst).filter(|&it| is_forwarded(it)));
        let (hosts, wider): (Vec<_>, _) = all.into_iter().partition(|&it| is_host(it));
        Self { hosts: hosts.into_iter().collect(), wider }
    }

    pub fn has(&self, gateway: IpAddr) -> bool {
        gateway.is_multicast()
            || matches!(gateway, IpAddr::V4(it) if it.is_broadcast())
            || self.hosts.contains(&host(gateway))
            || !is_link_local(gateway) && self.wider.iter().any(|it| it.covers(host(gateway)))
    }
}

impl Device {
    /// Those with which it may answer for a port's addresses, and whose frames it routes. A macvlan and its parent
    /// answer for each other, and a bond may for its members. Empty if the dumps lack the port's own.
    pub(super) fn answering_macs(&self, name: &Name) -> BTreeSet<Vec<u8>> {
        let own = &self.interfaces[name];
        let base = own.parent.as_ref().filter(|_| own.shares_parent).unwrap_or(name);
        let is_bond = own.is_bridge == Some(false);
        let all = self.interfaces.iter().filter(|(other, it)| {
            [name, base].contains(other)
                || !it.is_down && it.shares_parent && it.parent.as_ref() == Some(name)
                || is_bond && it.master.as_ref() == Some(name)
        });
        all.filter(|_| own.mac().is_some()).filter_map(|it| it.1.mac()).collect()
    }
}

impl Surroundings {
    /// Whether this link-layer address, which an interface has learnt for a neighbour, leads elsewhere than
    /// the model does. The kernel goes on using an entry after its address has moved.
    pub fn is_misled(&self, interface: &Name, neighbour: IpAddr, mac: &[u8]) -> bool {
        let is_its = |(port, peer): &(&Name, &LinkPeer)| {
            *port == interface
                || peer.addresses.contains(&neighbour) && whole_port(port) == *interface
        };
        let links =
            self.peers.range(interface.clone()..).take_while(|it| it.0.starts_with(&**interface));
        match { links }.find(is_its) {
            _ if mac.len() != 6 => false,
            _ if mac[0] & 1 == 1 || mac == [0; 6] => true,
            Some((_, peer)) => !peer.macs.is_empty() && !peer.macs.contains(mac),
            None => {
                let owners = self.directory.answerers().subnets.get(mac);
                // Other groups, on other segments, have the same virtual router's address.
                !mac.starts_with(&[0, 0, 0x5e])
                    && owners.into_iter().flatten().any(|it| it.covers(host(neighbour)))
            }
        }
    }
}
