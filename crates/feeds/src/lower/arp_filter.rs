//! A port with `arp_filter` ignores a neighbour to which the router's route leaves by another port.

use std::cmp::Reverse;
use std::net::IpAddr;

use hopcheck_model::{Family, Hook, Match, Name, Prefix, Stage, Unmodelled};

use super::{Peer, Surroundings};
use crate::device::{Device, Interface, Route, Table, host};

/// One for each link whose far end may get no answer.
pub(super) fn doubts(device: &Device, around: &Surroundings) -> Vec<Unmodelled> {
    let is_ignored = |port: &Name, peer: &Peer| {
        let name = device.interfaces.get(port)?.part_of.as_ref().unwrap_or(port);
        let own = device.interfaces.get(name).filter(|it| it.has_arp_filter && !it.is_down)?;
        let askers = peer.addresses.iter().filter(|it| it.is_ipv4());
        let mut routes = askers.filter_map(|&it| route_back(device, own, it));
        Some(routes.any(|it| it.target.interfaces() != [name]))
    };
    let ignored = around.peers.iter().filter(|(port, peer)| is_ignored(port, peer) == Some(true));
    let doubt = |(port, _): (&Name, _)| Unmodelled {
        id: format!("arp_filter on {port}").into(),
        matching: Match { dst: Some(Prefix::all(Family::V4).into()), ..Match::ANY },
        hook: Some(Hook::Filter {
            stage: Stage::In,
            priority: i64::MAX,
            ports: Some([port].into_iter().collect()),
        }),
        why: "it answers no ARP from a neighbour that it has another route to".into(),
    };
    ignored.map(doubt).collect()
}

/// For an asker in one of the port's subnets. Dumps may leave out the subnet's own route, so a
/// shorter one doesn't count.
fn route_back<'a>(device: &'a Device, port: &Interface, asker: IpAddr) -> Option<&'a Route> {
    let subnet = port.addresses.iter().map(|it| it.subnet).find(|it| it.covers(host(asker)))?;
    let table = Table::Vrf(port.vrf());
    let fits =
        |it: &&Route| it.dst.covers(host(asker)) && subnet.covers(it.dst) && it.table == table;
    device.routes.iter().filter(fits).min_by_key(|it| (Reverse(it.dst.length()), it.metric))
}
