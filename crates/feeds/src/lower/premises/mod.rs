//! Writes down what the lowered rules take for granted, so that a change by hand can't outdate them unseen.
//!
//! Each premise is as loose as it can be: it tells ports apart only where some rule does.

mod exits;
mod filters;
mod leaving;
mod multipath;
mod reopening;
mod routes;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Claim, Family, Leads, Name, Op, PortSet, Prefix, Premise};
use hopcheck_model::{DumpedPort, PortState, Routing, Subject, Tables};

pub use self::exits::is_of_a_backup;
pub(super) use self::exits::of_exits;
pub(crate) use self::filters::restate_lowered;
pub use self::filters::{claim_filters, keep_used_ids};
pub(super) use self::leaving::Leaving;
pub(super) use self::multipath::of_multipath;
pub(crate) use self::reopening::claim_unshut_ports;
use self::routes::{AtStake, each_table};
use super::fib::Fibs;
use super::{Surroundings, arp};
use crate::device::{DEFAULT_VRF, Device, LinkEnd, ReversePath, RoutingTable, host};

/// For the filters that were worked out from the routes.
pub(super) fn of_filters(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    leaving: &BTreeMap<Family, Leaving>,
    tables: &mut Tables,
) {
    for routes in each_table(device, around, fibs) {
        if device.is_openflow {
            routes.declare_copied_flows(tables);
        }
        if fibs.is_copied_by_rules(routes.name, routes.family) {
            let why = "its policy routing was worked out from another route";
            routes.declare(
                AtStake { subject: Subject::Destinations, arrivals: None, why },
                |_| None,
                tables,
            );
        } else if let Some(leaving) = leaving.get(&routes.family) {
            let is_steered = !fibs.rules(routes.family).iter().all(|it| it.is_for_all());
            let is_by_port = leaving.tells_ports_apart || !leaving.subnets.is_empty();
            if is_by_port {
                routes.declare_leaving(leaving, tables);
            }
            if !tables.filters.is_empty() && (!is_by_port || is_steered || leaving.acts_on_unrouted)
            {
                routes.declare_own_addresses(leaving, is_steered, tables);
            }
        }
        if let Some(leaving) = leaving.get(&routes.family) {
            routes.declare_mapped(leaving, tables);
        }
        if routes.family == Family::V4 {
            routes.declare_reverse_paths(tables);
        }
    }
}

/// With `arp_filter` or `rp_filter`, a port answers a neighbour only while the route to that passes.
pub(super) fn of_arp_filters(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) {
    for routes in each_table(device, around, fibs).filter(|it| it.family == Family::V4) {
        for (port, peer) in &around.peers {
            let name =
                device.interfaces.get(port).and_then(|it| it.part_of.as_ref()).unwrap_or(port);
            let own = device.interfaces.get(name).filter(|it| !it.is_down);
            let own = own.filter(|it| it.has_arp_filter || it.reverse_path.is_some());
            let Some(own) = own.filter(|it| it.vrf() == *routes.name) else { continue };
            let why = "whether it answers this neighbour's ARP was worked out from another route";
            let at_stake = AtStake {
                subject: Subject::Prefix(Prefix::all(Family::V4)),
                arrivals: Some([port].into_iter().collect()),
                why,
            };
            let is_loose = !own.has_arp_filter && own.reverse_path == Some(ReversePath::Loose);
            for asker in arp::askers(own, &peer.askers).map(host) {
                let each = vec![routes.ports(|it| is_loose || it == name)];
                let never = routes.ports(|it| own.has_arp_filter && it != name);
                let leads = Leads::By { each, never, unrouted: false };
                let id = format!("ARP from {asker} on {port}");
                routes.add_if_true(id, (asker, leads), &at_stake, tables);
            }
        }
    }
}

/// A forwarding entry names the port for a tunnel's end, and the model follows the route to that.
pub(super) fn of_tunnel_exit(
    (device, around, fibs): (&Device, &Surroundings, &Fibs),
    (end, port): (Prefix, &Name),
    tables: &mut Tables,
) {
    let why = "its forwarding entry names a port that its route doesn't take";
    let mut all = each_table(device, around, fibs);
    if let Some(routes) = all.find(|it| *it.name == DEFAULT_VRF && it.family == end.family()) {
        let (each, never) = (vec![routes.ports(|it| it == port)], PortSet::default());
        let (id, leads) =
            (format!("tunnel to {end} via {port}"), Leads::By { each, never, unrouted: true });
        routes.add_if_true(
            id,
            (end, leads),
            &AtStake { subject: Subject::Prefix(end), arrivals: None, why },
            tables,
        );
    }
}

/// A recursive route's next hops are those of the route to its gateway.
pub(super) fn of_recursive_routes(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) {
    let why = "its routes by a recursive next hop were worked out from another route";
    for routes in each_table(device, around, fibs) {
        let table = RoutingTable::Vrf(routes.name.clone());
        for ((own, gateway, used_in, _), &users) in &device.recursive_gateways {
            let gateway = host(*gateway);
            if *own == table && gateway.family() == routes.family {
                let leads =
                    Leads::Exactly(routes.longest_route(gateway, tables).map(|it| it.1.clone()));
                let (vrf, elsewhere) = match used_in {
                    RoutingTable::Vrf(name) if name != routes.name => {
                        (around.vrf(name).unwrap_or(routes.vrf), format!(" in {name}"))
                    }
                    _ => (routes.vrf, String::new()),
                };
                let id = format!("{users}{elsewhere} by {} {gateway}", routes.name);
                let subject = Subject::of_others(routes.vrf, (vrf, users));
                let at_stake = AtStake { subject, arrivals: None, why };
                routes.add_if_true(id, (gateway, leads), &at_stake, tables);
            }
        }
    }
}

/// NAT is firm for arrivals by a link only while no route takes such packets to one untranslated.
pub(super) fn of_second_pass(
    (device, around, fibs): (&Device, &Surroundings, &Fibs),
    dst: Prefix,
    links: &BTreeSet<Name>,
    tables: &mut Tables,
) {
    let why = "its NAT doesn't translate a packet that this route has sent out before";
    for routes in each_table(device, around, fibs).filter(|it| it.family == dst.family()) {
        let never = routes.ports(|it| links.contains(it));
        let at_stake =
            AtStake { subject: Subject::Prefix(dst), arrivals: Some(never.clone()), why };
        let leads = Leads::By { each: Vec::new(), never, unrouted: true };
        routes.add_if_true(
            format!("NAT for {} {dst}", routes.name),
            (dst, leads),
            &at_stake,
            tables,
        );
    }
}

/// A static multipath route is lowered otherwise while its link is down. The far end says so too, so
/// that its report breaks no premise.
pub(super) fn of_ports(device: &Device, around: &Surroundings, tables: &mut Tables) {
    let shared = around.peers.iter().filter(|(port, peer)| {
        tables.down.contains(*port)
            && (device.uses_without_carrier(port) || peer.is_used_without_carrier)
    });
    for port in Vec::from_iter(shared.map(|it| it.0).chain(&device.watched_ports)) {
        let up = !tables.down.contains(port);
        let why = match () {
            () if device.is_openflow => "its groups were worked out for another state of this port",
            () if up => "a route's backup may take over once this port is down",
            () => {
                "a static route keeps this link even with no carrier, and was read for another state of it"
            }
        };
        let claim = Claim::Port { port: port.clone(), up };
        let premise = Premise { id: id_of(port), claim, why: why.into() };
        tables.apply(&Op::SetPremise(premise.into()));
    }
}

/// A router drops the routes of a port that is shut. Only Linux may keep those of one with no carrier.
pub(super) fn of_dumped_ports(device: &Device, around: &Surroundings, tables: &mut Tables) {
    for (port, own) in device.ports().filter(|it| around.has_port(it.0)) {
        let whole = own.part_of.as_ref().map_or(own, |it| &device.interfaces[it]);
        // Linux opens a subinterface again with its parent.
        let is_shut = whole.is_shut && whole.parent.as_ref().is_none_or(|it| device.is_up(it));
        let state = match () {
            () if !tables.down.contains(port) => PortState::Up,
            () if is_shut => PortState::Shut,
            () => PortState::NoCarrier,
        };
        let (routing, needs_carrier) = match () {
            () if device.is_openflow && state == PortState::Up => continue,
            () if device.is_openflow => (Routing::Flows, BTreeSet::new()),
            () if !device.is_linux => (Routing::Configured, Family::ALL.into()),
            () if device.has_mended_routes => (Routing::Daemon, whole.ignores_linkdown.clone()),
            () => (Routing::Kernel, whole.ignores_linkdown.clone()),
        };
        let dumped = DumpedPort { port: port.clone(), state, needs_carrier, routing };
        tables.apply(&Op::SetPremise(Premise::of_dumped(dumped).into()));
    }
}

/// A subinterface goes down with those beneath it. An interface and its parts go down together.
pub(super) fn of_carried_ports(device: &Device, around: &Surroundings, tables: &mut Tables) {
    for (port, own) in device.ports().filter(|it| around.has_port(it.0)) {
        let beneath = |name: &&Name| device.interfaces.get(*name)?.parent.as_ref();
        let parents =
            std::iter::successors(own.parent.as_ref(), beneath).take(device.interfaces.len());
        let wholes = own.part_of.iter().flat_map(|whole| [(port, whole), (whole, port)]);
        for (port, other) in parents.map(|it| (port, it)).chain(wholes) {
            let premise = Premise::of_carried(port, other);
            if around.has_port(other) && !premise.claim.is_broken_by_shuts(&tables.down) {
                tables.apply(&Op::SetPremise(premise.into()));
            }
        }
    }
}

/// A port that is down gets a premise too if the far end of its link has one in any folder. That
/// tells it from a port that was shut by hand, whose far end no dump has followed.
pub(crate) fn watch_far_ends(dumps: &mut [BTreeMap<Name, Device>], links: &BTreeSet<[LinkEnd; 2]>) {
    let is_watched = |LinkEnd { switch, port }: &LinkEnd| {
        dumps
            .iter()
            .filter_map(|it| it.get(switch))
            .any(|it| it.watched_ports.contains(port) || it.uses_without_carrier(port))
    };
    let ends = Vec::from_iter(links.iter().filter(|it| it.iter().any(is_watched)).flatten());
    for devices in dumps {
        for LinkEnd { switch, port } in &ends {
            let Some(device) = devices.get_mut(switch) else { continue };
            if device.interfaces.get(port).is_some_and(|it| it.is_down) {
                device.watched_ports.insert(port.clone());
            }
        }
    }
}

fn id_of(port: &Name) -> Name {
    format!("port {port}").into()
}

/// For the difference of two dumps, the second of which has these tables. An import of earlier dumps
/// may have claimed that a port is down, for a group or a route that neither of these has any more.
pub(crate) fn end_premises_of_repaired_ports(tables: &Tables, ops: &mut Vec<Op>) {
    let repaired = ops.iter().filter_map(|op| match op {
        Op::SetPort { port, up: true } => Some(id_of(port)),
        _ => None,
    });
    let ended = repaired.filter(|id| !tables.premises.by_id().contains_key(id));
    let ends = ended.map(|id| Op::DeletePremise { id }).filter(|op| !ops.contains(op));
    ops.extend(Vec::from_iter(ends));
}

/// Likewise. A premise is true only beside the longer ones inside it, and a base may have none of them.
pub(crate) fn restate_inner_premises(tables: &Tables, ops: &mut Vec<Op>) {
    let place = |premise: &Premise| match premise.claim {
        Claim::Routes { subject, vrf, dst, .. } => Some(((subject, vrf), dst)),
        _ => None,
    };
    let set = BTreeSet::from_iter(ops.iter().filter_map(|op| match op {
        Op::SetPremise(it) => place(it),
        _ => None,
    }));
    let is_inner = |own @ (at_stake, dst): (_, Prefix)| {
        let around = |length| (at_stake, Prefix::new(dst.family(), dst.bits(), length));
        !set.contains(&own) && (0..dst.length()).any(|it| set.contains(&around(it)))
    };
    let all = tables.premises.by_id().values().take_while(|_| !set.is_empty());
    ops.extend(all.filter(|it| place(it).is_some_and(is_inner)).cloned().map(Op::SetPremise));
}
