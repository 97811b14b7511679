//! A router answers ARP only for an asker whose address passes its checks of sources.
//!
//! It must not be one of the router's own. With `arp_filter` or `rp_filter`, the route back to it counts too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{Family, Header, Hook, Match, Name, Prefix, Stage, Tables, Unmodelled, VrfId};

use super::fib::{Exits, Fibs, RouteEffect};
use super::{LinkPeer, Surroundings, add_unmodelled};
use crate::device::{
    Address, Arp, Device, Interface, LOCAL_TABLE, ReversePath, RouteRule, RuleAction, host,
};
use crate::policy::{Case, OWN};

/// One for each link whose far end may get no answer.
pub(super) fn doubts(device: &Device, fibs: &Fibs, around: &Surroundings) -> Vec<Unmodelled> {
    let doubt = |(port, peer): (&Name, &LinkPeer)| {
        let name = device.interfaces.get(port)?.part_of.as_ref().unwrap_or(port);
        let own = device.interfaces.get(name).filter(|it| !it.is_down)?;
        let is_own = |it: &IpAddr| {
            let live = device.interfaces.values().filter(|it| it.vrf() == own.vrf());
            live.flat_map(|it| &it.addresses).any(|own| own.ip == *it)
        };
        // Both ends may have an anycast address, beside one of their own that they may ask from.
        let (shared, askers): (Vec<_>, Vec<_>) = askers(own, &peer.askers).partition(is_own);
        let is_unreachable = |own: &Address| {
            let has_one = |all: &[IpAddr]| all.iter().any(|&it| own.subnet.covers(host(it)));
            has_one(&shared)
                && (askers.is_empty() || !has_one(&askers) && !peer.addresses.contains(&own.ip))
        };
        let is_lent = |&it: &IpAddr| !is_near(own, host(it));
        let why = match own.addresses.iter().any(is_unreachable) || shared.iter().any(is_lent) {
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

/// A router asks for the next hop of a tunnel's packet from the tunnel's address, which a neighbour with
/// `arp_ignore` at 2 doesn't answer. Returns the ports on which a route may begin or end that doubt.
pub(super) fn doubt_tunnels(
    device: &Device,
    around: &Surroundings,
    tables: &mut Tables,
) -> BTreeMap<Name, usize> {
    let sources = BTreeSet::from_iter(device.tunnels.iter().filter_map(|it| it.address));
    let mut open = BTreeMap::new();
    for (port, peer) in around.peers.iter().filter(|it| it.1.arp == Arp::InItsSubnets) {
        let name = device.interfaces.get(port).and_then(|it| it.part_of.as_ref()).unwrap_or(port);
        let Some(own) = device.interfaces.get(name) else { continue };
        let is_fixed = |it| own.resolutions.get(it).is_some_and(|it| it.mac().is_some());
        if own.is_down || own.asks_from_its_own || peer.addresses.iter().any(is_fixed) {
            continue;
        }
        for src in sources.iter().filter(|it| it.is_ipv4() && !is_near(own, host(**it))) {
            let daemon_hops = device.daemon_hops.get(name).copied();
            open.insert(name.clone(), daemon_hops.unwrap_or_default());
            if daemon_hops == Some(0) {
                let ports = Some([port].into_iter().collect());
                let rule = Unmodelled {
                    id: format!("ARP from {src} on {port}").into(),
                    matching: Match { src: Some(host(*src).into()), ..Match::ANY },
                    hook: Some(Hook::Filter { stage: Stage::Out, priority: i64::MAX, ports }),
                    why: "the neighbour answers no ARP from a tunnel's address; set `arp_announce`"
                        .into(),
                };
                add_unmodelled(tables, rule);
            }
        }
    }
    open
}

fn is_near(port: &Interface, dst: Prefix) -> bool {
    port.addresses.iter().any(|it| it.subnet.covers(dst))
}

/// Those of a neighbour's addresses that it may ask a port from. On an unnumbered link none is in
/// the port's subnets.
pub(super) fn askers(port: &Interface, all: &[IpAddr]) -> impl Iterator<Item = IpAddr> {
    let all = || all.iter().copied().filter(IpAddr::is_ipv4);
    let is_numbered = all().any(|it| is_near(port, host(it)));
    all().filter(move |&it| !is_numbered || is_near(port, host(it)))
}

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
    let is_far = !is_near(port, host(asker));
    let tells = is_far && device.lists_interfaces
        || device.routes.iter().any(|it| match it.table == LOCAL_TABLE {
            true => it.metric != i64::MIN,
            false => it.dst.covers(host(asker)) && is_near(port, it.dst),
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
    let asked = port.addresses.iter().filter(|it| it.ip.is_ipv4());
    let asked = Vec::from_iter(asked.filter(|it| is_far || it.subnet.covers(host(asker))));
    asked.is_empty() && fails(usual)
        || asked
            .iter()
            .any(|it| ways_back(fibs, &port.vrf(), (it.ip, asker), usual).iter().any(fails))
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
        if let Some(route) =
            table.matcher()(host(asker)).filter(|it| it.effect != RouteEffect::Throw)
        {
            ways.push(route.exits.clone());
            if is_sure {
                return ways;
            }
        }
    }
    ways.push(Exits::None);
    ways
}
