//! The losses that an audit doesn't count, except as dead ends.

use crate::bdd::Bdd;
use crate::graph::{Graph, PerNode};
use crate::sets::Sets;
use hopcheck_model::{End, Family, Prefix};
use std::collections::BTreeSet;

/// The headers whose loss in this way a local prefix excuses: some switch declares them, and none that
/// doesn't both delivers and claims them.
pub(crate) fn excused(graph: &Graph, sets: &mut Sets, end: End) -> Bdd {
    let declared = graph.cut.tables.iter().map(|table| {
        let excusing = table.local.values().filter(|it| it.excuses(end));
        sets.first_match(excusing.map(|it| (it.matching(), true)))
    });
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
    let by_switch = graph.cut.tables.iter().map(|table| {
        let all = table.local.values();
        let here = all.filter(|it| it.excuses(end) && it.vrf == sets.block.range.first.vrf);
        BTreeSet::from_iter(here.map(|it| it.dst))
    });
    let by_switch = Vec::from_iter(by_switch.filter(|it| !it.is_empty()));
    let prefixes = BTreeSet::from_iter(by_switch.iter().flatten().copied());
    let claims = |route: Prefix| {
        let (family, length) = (route.family(), route.length());
        length > if family == Family::V4 { 16 } else { 48 }
            || (0..=length).any(|it| prefixes.contains(&Prefix::new(family, route.bits(), it)))
            || add_up_to(&prefixes, route, 8) && by_switch.iter().any(|it| add_up_to(it, route, 8))
    };
    for ((table, delivered), own) in graph.cut.tables.iter().zip(delivered).zip(declared) {
        let undeclared = sets.minus(delivered, own);
        if sets.and(undeclared, excused) == Bdd::FALSE {
            continue;
        }
        let routes = table.routes.overlapping(sets.block.range);
        let longest = sets.longest_match(routes.map(|it| (it.0, claims(it.0))));
        let claimed = sets.any(longest.into_iter().filter(|it| it.1 == Some(true)).map(|it| it.0));
        let anothers = sets.and(undeclared, claimed);
        excused = sets.minus(excused, anothers);
    }
    excused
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
