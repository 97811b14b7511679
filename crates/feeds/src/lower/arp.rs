//! A router answers ARP only for an asker whose address passes its checks of sources.
//!
//! It must not be one of the router's own. With `arp_filter` or `rp_filter`, the route back to it counts too.

use std::net::IpAddr;

use hopcheck_model::{Family, Header, Hook, Match, Name, Prefix, Stage, Unmodelled, VrfId};

use super::fib::{Effect, Exits, Fibs};
use super::{Peer, Surroundings};
use crate::device::{Device, Interface, LOCAL_TABLE, ReversePath, RouteRule, RuleAction, host};
use crate::policy::{Case, OWN};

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
    let fails = |exits: &Exits| match exits {
        Exits::By(ports) if port.has_arp_filter => ports.iter().any(|it| it != name),
        Exits::By(ports) => port.reverse_path == Some(ReversePath::Strict) && !ports.contains(name),
        _ => true,
    };
    let usual = fib.matcher()(host(asker)).map_or(&Exits::None, |it| &it.exits);
    let mut asked = port.addresses.iter().filter(|it| it.subnet.covers(host(asker)));
    asked.any(|own| ways_back(fibs, &port.vrf(), (own.ip, asker), usual).iter().any(fails))
}

/// Where the route back may lead. The kernel looks it up as for a packet of its own, with no mark,
/// from the address that was asked for. `usual` is for one that no `ip rule` picks out.
fn ways_back(fibs: &Fibs, vrf: &Name, (own, asker): (IpAddr, IpAddr), usual: &Exits) -> Vec<Exits> {
    let packet = Header {
        src: Family::split(own).1,
        ..Header::to(VrfId(0), Family::V4, Family::split(asker).1)
    };
    let may_hold = |case: &&Case| {
        case.condition.matching.holds(&packet)
            && case.condition.arrivals.as_ref().is_none_or(|it| it.contains(&OWN))
            && case.tests.iter().all(|it| it.passes(0, 0) == Some(true))
    };
    // `None` if it can't be told.
    let selects = |rule: &RouteRule| {
        let Some(cases) = &rule.selects else { return Some(!rule.is_inverted) };
        let holding = Vec::from_iter(cases.iter().filter(may_hold));
        let is_sure = holding.is_empty() || holding.iter().any(|it| it.doubt.is_none());
        is_sure.then_some(holding.is_empty() == rule.is_inverted)
    };
    let rules = fibs.rules(Family::V4);
    if rules.iter().all(|it| it.is_for_all() || selects(it) == Some(false)) {
        return vec![usual.clone()];
    }
    let (mut ways, mut skipped_to, mut may_skip_to) = (Vec::new(), 0, 0);
    for rule in rules {
        let selected = selects(rule);
        if rule.priority < skipped_to || selected == Some(false) {
            continue;
        }
        let is_sure = selected.is_some() && rule.priority >= may_skip_to;
        if let RuleAction::Goto(priority) = rule.action {
            let bound = if is_sure { &mut skipped_to } else { &mut may_skip_to };
            *bound = priority.max(*bound);
        }
        let Some(table) = fibs.consulted(rule, vrf, Family::V4) else { continue };
        if let Some(route) = table.matcher()(host(asker)).filter(|it| it.effect != Effect::Throw) {
            ways.push(route.exits.clone());
            if is_sure {
                return ways;
            }
        }
    }
    ways.push(Exits::None);
    ways
}
