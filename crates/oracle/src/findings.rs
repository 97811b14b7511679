//! The findings of one cut: each row of the definition, as a formula over the graph.

use crate::bdd::Bdd;
use crate::graph::{Graph, PerNode, Start};
use crate::hop::Arrival;
use crate::intents;
use crate::local::excused;
use crate::sets::Sets;
use hopcheck_model::{End, Intent, Kind, Name, Row, SwitchId};
use std::collections::{BTreeMap, BTreeSet};

/// A finding, less its header.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Finding {
    pub kind: Kind,
    pub intent: Option<Name>,
    pub row: Row,
    pub site: Site,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Site {
    /// A dead end names no place.
    Anywhere,
    Switch(SwitchId),
    Entry(SwitchId, Option<Name>),
    /// Leaving a switch by a port or, with none, going inside it after a rewrite.
    Step(SwitchId, Option<Name>),
    /// A switch that a header leaves by fewer ports than this.
    Spread(SwitchId, u32),
}

impl Site {
    pub(crate) fn of(entry: &Start) -> Site {
        Site::Entry(entry.switch, entry.port.cloned())
    }
}

impl Finding {
    /// Whether it counts only for a header that some start can deliver.
    pub(crate) fn needs_a_wanted_header(&self) -> bool {
        self.kind == Kind::BlackHole && self.row != Row::DeadEnd
    }
}

pub(crate) struct Findings {
    /// Each finding once, with the headers for which it holds.
    pub all: Vec<(Finding, Bdd)>,
    /// The headers that some path from some start delivers.
    pub wanted: Bdd,
}

/// An audit doesn't count a loss that a local prefix excuses, except as a dead end.
pub(crate) fn findings(
    graph: &Graph,
    sets: &mut Sets,
    intents: &[Intent],
    is_audit: bool,
) -> Findings {
    let mut all = Vec::new();
    let mut add = |kind, row, site, headers: Bdd| {
        if !headers.is_empty() {
            all.push((Finding { kind, intent: None, row, site }, headers));
        }
    };
    let mut some_path = |wanted: fn(End) -> bool| {
        let here = graph.ending(sets, |_, end, _| wanted(end));
        graph.leading_to(sets, &here)
    };
    let delivered = some_path(|end| end == End::Delivered);
    let denied = some_path(|end| end == End::Denied);
    let lost = some_path(End::is_lost);
    let looping = graph.looping(sets);
    let may_excuse = is_audit && graph.cut.tables.iter().any(|it| !it.local.is_empty());
    let lost_here = counted_losses(graph, sets, may_excuse);
    let counted = if may_excuse { graph.leading_to(sets, &lost_here) } else { lost.clone() };

    for entry in graph.entries() {
        let (node, site) = (entry.node, || Site::of(entry));
        for (kind, fails) in [(Kind::Loop, looping[node]), (Kind::BlackHole, counted[node])] {
            add(kind, Row::From, site(), fails);
            add(kind, Row::CutsOff, site(), sets.minus(fails, delivered[node]));
        }
        add(Kind::Inconsistent, Row::From, site(), sets.and(delivered[node], denied[node]));
    }
    if looping.iter().any(|headers| !headers.is_empty()) {
        for (site, headers) in steps_of_loops(graph, sets, &looping) {
            add(Kind::Loop, Row::On, site, headers);
        }
    }
    let reached = reached_by(graph, sets, graph.entries(), &lost);
    for (switch, headers) in losses(graph, sets, &reached, &lost_here) {
        add(Kind::BlackHole, Row::At, Site::Switch(switch), headers);
    }
    add(Kind::BlackHole, Row::DeadEnd, Site::Anywhere, dead_ends(graph, sets, &reached));
    for intent in intents {
        intents::findings(graph, sets, intent, &mut all);
    }
    Findings { all, wanted: sets.any(graph.starts.iter().map(|start| delivered[start.node])) }
}

/// What reaches each node from the starts, in the slices where a path from one of them `fails`.
fn reached_by<'a>(
    graph: &Graph,
    sets: &mut Sets,
    starts: impl Iterator<Item = &'a Start<'a>>,
    fails: &[Bdd],
) -> PerNode {
    let nodes: Vec<_> = starts.map(|start| start.node).collect();
    let slices: Vec<_> = nodes.iter().map(|&node| sets.whole_slices(fails[node])).collect();
    let slices = sets.any(slices);
    graph.reached(sets, nodes.into_iter(), slices)
}

fn both(sets: &mut Sets, a: &[Bdd], b: &[Bdd]) -> PerNode {
    a.iter().zip(b).map(|(&a, &b)| sets.and(a, b)).collect()
}

fn steps_of_loops(graph: &Graph, sets: &mut Sets, looping: &[Bdd]) -> BTreeMap<Site, Bdd> {
    let reached = reached_by(graph, sets, graph.starts.iter(), looping);
    let candidates = both(sets, &reached, looping);
    let overflows = graph.ending(sets, |_, end, _| end == End::Loop);
    let overflows = both(sets, &reached, &overflows).into_iter().enumerate();
    let steps = graph.steps_of_cycles(sets, &candidates).into_iter();
    let steps = steps.map(|(node, step, headers)| (node, step.out, headers));
    let mut sites = BTreeMap::new();
    for (node, out, headers) in steps.chain(overflows.map(|(node, it)| (node, None, it))) {
        let site = Site::Step(graph.nodes[node].state.switch, out.map(Name::new));
        let known = sites.entry(site).or_insert(Bdd::FALSE);
        *known = sets.or(*known, headers);
    }
    sites
}

/// The headers that are lost right at each node, and that no local prefix excuses.
fn counted_losses(graph: &Graph, sets: &mut Sets, may_excuse: bool) -> PerNode {
    if !may_excuse {
        return graph.ending(sets, |_, end, _| end.is_lost());
    }
    let mut counted = graph.nothing();
    for way in [End::NoRoute, End::Discard, End::NoLivePort, End::UnlinkedPort] {
        let (lost, excused) =
            (graph.ending(sets, |_, end, _| end == way), excused(graph, sets, way));
        for (all, lost) in counted.iter_mut().zip(lost) {
            let lost = sets.minus(lost, excused);
            *all = sets.or(*all, lost);
        }
    }
    counted
}

fn losses(
    graph: &Graph,
    sets: &mut Sets,
    reached: &[Bdd],
    lost_here: &[Bdd],
) -> BTreeMap<SwitchId, Bdd> {
    let mut switches = BTreeMap::new();
    for (node, headers) in graph.nodes.iter().zip(both(sets, reached, lost_here)) {
        let known = switches.entry(node.state.switch).or_insert(Bdd::FALSE);
        *known = sets.or(*known, headers);
    }
    switches
}

fn dead_ends(graph: &Graph, sets: &mut Sets, reached: &[Bdd]) -> Bdd {
    let stuck = graph.ending(sets, |_, end, _| matches!(end, End::NoRoute | End::NoLivePort));
    // A packet's last link leads to the switch where it is stuck.
    let switches = graph.nodes.iter().map(|node| node.state.switch);
    let stuck_at: BTreeSet<_> =
        switches.zip(&stuck).filter(|it| !it.1.is_empty()).map(|it| it.0).collect();
    let mut over_a_link = graph.nothing();
    for (id, node) in graph.nodes.iter().enumerate() {
        if node.state.arrival != Arrival::Inside && stuck_at.contains(&node.state.switch) {
            let arrivals: Vec<Bdd> =
                node.sources.iter().map(|&(from, when)| sets.and(reached[from], when)).collect();
            over_a_link[id] = sets.any(arrivals);
        }
    }
    let crossed = graph.reached_from(sets, &over_a_link);
    let unlinked = graph.ending(sets, |_, end, _| end == End::UnlinkedPort);

    let ends = [both(sets, reached, &unlinked), both(sets, &crossed, &stuck)];
    sets.any(ends.concat())
}
