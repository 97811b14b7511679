//! The losses that an audit doesn't count, except as dead ends.

use crate::bdd::Bdd;
use crate::graph::{Graph, PerNode};
use crate::sets::Sets;
use hopcheck_model::{Action, CONTAINER_ID_BEGINS, End, Family, Local, Port, Prefix, SwitchId};
use std::collections::BTreeSet;

/// The headers whose loss in this way a local prefix excuses: some switch declares them, and none that
/// doesn't both delivers and claims them.
pub(crate) fn excused(graph: &Graph, sets: &mut Sets, end: End) -> Bdd {
    let switches = (0..graph.cut.tables.len() as u32).map(SwitchId);
    let local = Vec::from_iter(switches.clone().map(|it| excusing(graph, it, end)));
    let declared = switches.map(|it| declared_by(graph, sets, it, &local[it.index()]));
    let declared = Vec::from_iter(declared);
    let mut excused = sets.any(declared.iter().copied());
    if excused == Bdd::FALSE {
        return excused;
    }
    let mut delivered = vec![Bdd::FALSE; declared.len()];
    for (node, here) in graph.nodes.iter().zip(deliveries(graph, sets)) {
        let all = &mut delivered[node.state.switch.index()];
        *all = sets.or(*all, here);
    }
    let by_switch = local.iter().map(|own| {
        let here = own.iter().filter(|it| it.vrf == sets.block.range.first.vrf);
        BTreeSet::from_iter(here.map(|it| it.dst))
    });
    let by_switch = Vec::from_iter(by_switch.filter(|it| !it.is_empty()));
    let prefixes = BTreeSet::from_iter(by_switch.iter().flatten().copied());
    let is_a_summary = |route: Prefix| {
        let (family, length) = (route.family(), route.length());
        length <= if family == Family::V4 { 16 } else { 48 }
            && !(0..=length).any(|it| prefixes.contains(&Prefix::new(family, route.bits(), it)))
            && !(add_up_to(&prefixes, route, 8)
                && by_switch.iter().any(|it| add_up_to(it, route, 8)))
    };
    let all = || local.iter().flatten();
    let narrow =
        all().filter(|it| it.dst.length() >= if it.dst.family() == Family::V4 { 24 } else { 64 });
    let narrow = sets.first_match(narrow.map(|it| (it.matching(), true)));
    let confirmed = confirmed_links(graph, sets, &local);
    for ((table, delivered), own) in graph.cut.tables.iter().zip(delivered).zip(declared) {
        let undeclared = sets.minus(delivered, own);
        let undeclared = sets.minus(undeclared, confirmed);
        if sets.and(undeclared, excused) == Bdd::FALSE {
            continue;
        }
        let routes = table.routes.overlapping(sets.block.range).map(|it| it.0);
        let kinds = routes.map(|it| (it, (is_a_summary(it), it.length() == 0)));
        for (headers, kind) in sets.longest_match(kinds) {
            let claimed = match kind {
                Some((false, _)) => headers,
                Some((true, false)) => sets.minus(headers, narrow),
                Some((true, true)) | None => continue,
            };
            let anothers = sets.and(undeclared, claimed);
            excused = sets.minus(excused, anothers);
        }
    }
    excused
}

/// A switch's declarations that excuse this end. If it lists its interfaces, only the subnets of its
/// linked ports and its bridges for containers are links'.
fn excusing(graph: &Graph, switch: SwitchId, end: End) -> Vec<Local> {
    let (table, network) = (graph.cut.table(switch), &graph.cut.network);
    let is_on_a_link = |local: &Local| {
        let all = table.interfaces.iter();
        all.filter(|port| port.addresses.iter().any(|it| it.subnet().overlaps(local.dst)))
            .filter(|port| port.vrf == *network.vrf_name(local.vrf))
            .any(|port| {
                network.switch(switch).ports.get(&port.name).is_some_and(|it| *it != Port::Edge)
            })
    };
    let counted = table.local.values().map(|it| {
        let needs_none = table.interfaces.is_empty() || it.id.starts_with(CONTAINER_ID_BEGINS);
        Local { is_link: it.is_link && (needs_none || is_on_a_link(it)), ..Local::clone(it) }
    });
    counted.filter(|it| it.excuses(end)).collect()
}

/// A link's subnet doesn't count where its switch sends just that subnet out of a live edge port.
fn declared_by(graph: &Graph, sets: &mut Sets, switch: SwitchId, declared: &[Local]) -> Bdd {
    let (table, mut all) = (graph.cut.table(switch), Bdd::FALSE);
    for local in declared {
        let mut own = sets.first_match([(local.matching(), true)]);
        let route = table.routes.longest(local.vrf, local.dst).filter(|it| it.0 == local.dst);
        let ports = route.and_then(|(_, action)| match action.forwarding() {
            Action::Ports(ports) => Some(ports),
            Action::Group(id) => table.groups.get(id),
            _ => None,
        });
        let is_edge = |port: &str| {
            !table.down.contains(port)
                && graph.cut.network.switch(switch).ports.get(port) == Some(&Port::Edge)
        };
        if local.is_link && own != Bdd::FALSE && ports.is_some_and(|it| it.iter().any(is_edge)) {
            let routes =
                table.routes.overlapping(sets.block.range).map(|it| (it.0, it.0 == local.dst));
            for (headers, _) in
                sets.longest_match(routes).into_iter().filter(|it| it.1 == Some(true))
            {
                own = sets.minus(own, headers);
            }
        }
        all = sets.or(all, own);
    }
    all
}

/// The subnets of two or four addresses that both ends of some link declare as a link's.
fn confirmed_links(graph: &Graph, sets: &mut Sets, local: &[Vec<Local>]) -> Bdd {
    let subnets = |switch: SwitchId| {
        let own = local[switch.index()].iter().filter(|it| it.is_link);
        let small = own.filter(|it| (1..=2).contains(&(it.dst.family().width() - it.dst.length())));
        BTreeSet::from_iter(small.map(|it| it.matching()))
    };
    let links = graph.cut.network.links().filter(|[a, b]| a.0 != b.0);
    let shared = links.flat_map(|[a, b]| &subnets(a.0) & &subnets(b.0));
    sets.first_match(shared.map(|it| (it, true)))
}

/// Whether those of the parts that are at most `bits` longer make the whole.
fn add_up_to(parts: &BTreeSet<Prefix>, whole: Prefix, bits: u8) -> bool {
    let half = |address| Prefix::new(whole.family(), address, whole.length() + 1);
    parts.contains(&whole)
        || bits > 0
            && [whole.last(), whole.bits()].iter().all(|&it| add_up_to(parts, half(it), bits - 1))
}

/// The headers that come to each node from some start, and are delivered right there.
fn deliveries(graph: &Graph, sets: &mut Sets) -> PerNode {
    let started = graph.reached(sets, graph.starts.iter().map(|it| it.node), Bdd::TRUE);
    let here = graph.ending(sets, |_, end, _| end == End::Delivered);
    started.into_iter().zip(here).map(|(started, here)| sets.and(started, here)).collect()
}
