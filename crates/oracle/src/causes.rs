//! The root causes that stand, in the words of an audit.

use crate::bdd::Bdd;
use crate::blocks::in_vrf;
use crate::graph::{Graph, NodeId, PerNode};
use crate::hop::{Arrival, Layer, State, outermost};
use crate::local::excused;
use crate::sets::Sets;
use hopcheck_model::{End, Family, Header, Interval, Match, Prefix};
use std::collections::BTreeSet;

/// Each cause of a block, with headers for which it stands. One may come several times.
pub(crate) fn causes(graph: &Graph, sets: &mut Sets) -> Vec<(String, Bdd)> {
    let mut some_path = |sought: End| {
        let here = graph.ending(sets, |_, end, _| end == sought);
        graph.leading_to(sets, &here)
    };
    let (delivered, mut delivering) = (some_path(End::Delivered), graph.nothing());
    let wanted = sets.any(graph.starts.iter().map(|start| delivered[start.node]));
    graph.entries().for_each(|entry| delivering[entry.node] = delivered[entry.node]);
    let beside_a_delivery = graph.reached_from(sets, &delivering);
    let started = graph.reached(sets, graph.starts.iter().map(|it| it.node), Bdd::TRUE);
    let entered = graph.reached(sets, graph.entries().map(|it| it.node), Bdd::TRUE);
    let crossed = past_a_link(graph, sets, &entered);
    let [unrouted, dropped] = [End::NoRoute, End::Discard].map(|end| excused(graph, sets, end));

    let mut all = cycles(graph, sets, &started);
    for (id, node) in graph.nodes.iter().enumerate() {
        let name = graph.cut.network.switch_name(node.state.switch);
        for (way, end) in node.moves.iter().filter_map(|it| Some((it, it.to.err()?))) {
            let excused = if end == End::NoRoute { unrouted } else { dropped };
            let missed = sets.minus(wanted, excused);
            let missed = sets.and(missed, entered[id]);
            let denies = |rule| format!("{name} has {rule} that denies what other paths deliver");
            let (cause, counted) = match end {
                End::Delivered => continue,
                End::Loop => (format!("packets go round {name}"), started[id]),
                End::Denied if way.out.is_some() => {
                    (denies("an out filter"), beside_a_delivery[id])
                }
                End::Denied if way.is_a_filters => (denies("an in filter"), beside_a_delivery[id]),
                End::Denied => (denies("a route"), beside_a_delivery[id]),
                End::NoRoute => (format!("{name} has no route"), sets.or(missed, crossed[id])),
                End::NoLivePort => {
                    (format!("{name} has no live port"), sets.or(missed, crossed[id]))
                }
                End::UnlinkedPort => (format!("{name} sends out of an unlinked port"), entered[id]),
                End::Discard if way.is_a_filters => {
                    (format!("{name} has a filter that discards"), missed)
                }
                End::Discard => {
                    let lost = sets.and(missed, way.when);
                    for (packets, own) in null_routes(graph, sets, &node.state) {
                        let cause = format!("{name} has a null route for {packets}");
                        all.push((cause, sets.and(lost, own)));
                    }
                    continue;
                }
            };
            all.push((cause, sets.and(counted, way.when)));
        }
    }
    all
}

/// What comes to each node after it has crossed a link.
fn past_a_link(graph: &Graph, sets: &mut Sets, reached: &[Bdd]) -> PerNode {
    let mut arriving = graph.nothing();
    for (id, node) in
        graph.nodes.iter().enumerate().filter(|it| it.1.state.arrival != Arrival::Inside)
    {
        let ways = Vec::from_iter(node.sources.iter().map(|it| sets.and(reached[it.0], it.1)));
        arriving[id] = sets.any(ways);
    }
    graph.reached_from(sets, &arriving)
}

/// What the route of a state would be called if it discarded, with the headers for which it would.
fn null_routes(graph: &Graph, sets: &mut Sets, state: &State) -> Vec<(String, Bdd)> {
    let (layer, routes) = (outermost(&state.stack), &graph.cut.table(state.switch).routes);
    let Header { vrf, family, dst, .. } = layer.header();
    let named = |prefix| format!("{prefix} in {}", graph.cut.network.vrf_name(vrf));
    let is_moved = state.stack.len() == 1 && vrf != sets.block.range.first.vrf;
    let leaked = "leaked packets".to_owned();
    if layer.fields.dst.is_some() {
        let host = Prefix::host(family, dst);
        let same = sets.first_match([(Match { dst: Some(host.into()), ..Match::ANY }, is_moved)]);
        let (prefix, _) = routes.longest(vrf, host).expect("a route has discarded it");
        return vec![(leaked, same), (named(prefix), sets.minus(Bdd::TRUE, same))];
    } else if is_moved {
        return vec![(leaked, Bdd::TRUE)];
    }
    let prefixes = routes.overlapping(in_vrf(sets.block.range, vrf)).map(|it| (it.0, it.0));
    let longest = sets.longest_match(prefixes).into_iter();
    longest.filter_map(|(own, prefix)| Some((named(prefix?), own))).collect()
}

/// For each header, each largest set of states that all lead to each other.
fn cycles(graph: &Graph, sets: &mut Sets, started: &[Bdd]) -> Vec<(String, Bdd)> {
    let (looping, mut all) = (graph.looping(sets), Vec::new());
    let mut open: PerNode = looping.iter().zip(started).map(|(&a, &b)| sets.and(a, b)).collect();
    for pivot in 0..graph.nodes.len() {
        if open[pivot].is_empty() {
            continue;
        }
        let (mut here, mut next) = (graph.nothing(), graph.nothing());
        here[pivot] = open[pivot];
        for (to, when) in graph.nodes[pivot].targets() {
            let taking = sets.and(when, open[pivot]);
            next[to] = sets.or(next[to], taking);
        }
        let onward = graph.reached_from(sets, &next);
        if onward[pivot].is_empty() {
            continue;
        }
        let (back, mut round) = (graph.leading_to(sets, &here), onward[pivot]);
        let mut members = Vec::new();
        for id in 0..graph.nodes.len() {
            let both = sets.and(onward[id], back[id]);
            open[id] = sets.minus(open[id], both);
            members.push((graph.cut.network.switch_name(graph.nodes[id].state.switch), both));
            // A field that is set to the value that it had makes two nodes of one state. The last counts.
            let again = twins(graph, sets, [pivot, id]);
            let again = sets.and(again, onward[id]);
            round = sets.minus(round, again);
        }
        members.sort_unstable();
        let mut parts = vec![(BTreeSet::new(), round)];
        for alike in members.chunk_by(|a, b| a.0 == b.0) {
            let through = sets.any(alike.iter().map(|it| it.1));
            for (mut names, headers) in std::mem::take(&mut parts) {
                parts.push((names.clone(), sets.minus(headers, through)));
                names.insert(alike[0].0.as_str());
                parts.push((names, sets.and(headers, through)));
            }
            parts.retain(|it| !it.1.is_empty());
        }
        let named = |names| format!("packets go round {}", Vec::from_iter(names).join(", "));
        all.extend(parts.into_iter().map(|(names, headers)| (named(names), headers)));
    }
    all
}

/// The headers for which two nodes are the same state. The second has more fields set.
fn twins(graph: &Graph, sets: &mut Sets, ids: [NodeId; 2]) -> Bdd {
    let [a, b] = ids.map(|id| &graph.nodes[id].state);
    let (Layer { family, fields: old }, new) = (a.stack[0], b.stack[0].fields);
    let is_alike = (a.switch, &a.arrival, &a.stack[1..]) == (b.switch, &b.arrival, &b.stack[1..]);
    if !is_alike || old == new || new.then(&old, family) != new {
        return Bdd::FALSE;
    }
    let address = |old: Option<_>, new: Option<_>| {
        new.filter(|_| old.is_none()).map(|it| Prefix::host(family, Family::split(it).1).into())
    };
    let number =
        |is_set: bool, new: Option<u16>, any| new.filter(|_| !is_set).map_or(any, Interval::only);
    let same = Match {
        vrf: None,
        dst: address(old.dst, new.dst),
        src: address(old.src, new.src),
        proto: number(old.proto.is_some(), new.proto.map(u16::from), Interval::ANY_PROTO),
        sport: number(old.sport.is_some(), new.sport, Interval::ANY_PORT),
        dport: number(old.dport.is_some(), new.dport, Interval::ANY_PORT),
        dscp: number(old.dscp.is_some(), new.dscp.map(u16::from), Interval::ANY_DSCP),
    };
    sets.first_match([(same, true)])
}
