//! A router answers ARP only for an asker whose address passes its checks of sources.
//!
//! It must not be one of the router's own. With `arp_filter` or `rp_filter`, the route back to it counts too.

use std::net::IpAddr;

use hopcheck_model::{Family, Hook, Match, Name, Prefix, Stage, Unmodelled};

use super::fib::{Exits, Fibs};
use super::{Peer, Surroundings};
use crate::device::{Device, Interface, LOCAL_TABLE, ReversePath, host};

/// One for each link whose far end may get no answer.
pub(super) fn doubts(device: &Device, fibs: &Fibs, around: &Surroundings) -> Vec<Unmodelled> {
    let doubt = |(port, peer): (&Name, &Peer)| {
        let name = device.interfaces.get(port)?.part_of.as_ref().unwrap_or(port);
        let own = device.interfaces.get(name).filter(|it| !it.is_down)?;
        let is_near = |it: &IpAddr| own.addresses.iter().any(|own| own.subnet.covers(host(*it)));
        let is_own = |it: &IpAddr| {
            let live = device.interfaces.values().filter(|it| it.vrf() == own.vrf());
            live.flat_map(|it| &it.addresses).any(|own| own.ip == *it)
        };
        let askers = peer.askers.iter().copied().filter(|it| it.is_ipv4() && is_near(it));
        // Both ends may have an anycast address, beside one of their own that they may ask from.
        let (shared, askers): (Vec<_>, Vec<_>) = askers.partition(is_own);
        let why = match askers.is_empty() && !shared.is_empty() {
            true => "it answers no ARP from a neighbour whose address it has itself",
            false => (askers.iter().any(|&it| is_ignored(device, fibs, (name, own), it)))
                .then_some(
                    "it answers no ARP from a neighbour that it has no route to by that port",
                )?,
        };
        let ports = Some([port].into_iter().collect());
        Some(Unmodelled {
            id: format!("ARP from the neighbour on {port}").into(),
            matching: Match { dst: Some(Prefix::all(Family::V4).into()), ..Match::ANY },
            hook: Some(Hook::Filter { stage: Stage::In, priority: i64::MAX, ports }),
            why: why.into(),
        })
    };
    around.peers.iter().filter_map(doubt).collect()
}

/// For an asker in one of the port's subnets.
fn is_ignored(
    device: &Device,
    fibs: &Fibs,
    (name, port): (&Name, &Interface),
    asker: IpAddr,
) -> bool {
    if !port.has_arp_filter && port.reverse_path.is_none() {
        return false;
    }
    // A dump without the kernel's `local` table may leave out the subnet's own route too.
    let is_near = |dst: Prefix| port.addresses.iter().any(|it| it.subnet.covers(dst));
    let tells = device.routes.iter().any(|it| match it.table == LOCAL_TABLE {
        true => it.metric != i64::MIN,
        false => it.dst.covers(host(asker)) && is_near(it.dst),
    });
    let Some(fib) = fibs.merged().get(&(port.vrf(), Family::V4)).filter(|_| tells) else {
        return false;
    };
    match fib.matcher()(host(asker)).map(|it| &it.exits) {
        Some(Exits::By(ports)) if port.has_arp_filter => ports.iter().any(|it| it != name),
        Some(Exits::By(ports)) => {
            port.reverse_path == Some(ReversePath::Strict) && !ports.contains(name)
        }
        _ => true,
    }
}
