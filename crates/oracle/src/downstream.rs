//! Clears a block by looking only at the paths from the states whose moves a step changed.
//!
//! Any other path is the same on both sides until it first comes to such a state. So nothing is new
//! if each of them, taken as the only entry, has no new finding, and each that other states lead to
//! also ends in the same ways as before, as far as a finding upstream could tell.
//!
//! With tunnels, the block's headers are the outermost ones. What lies under them can't tell either
//! if they are taken off, or delivered, on the same switches as before.
//!
//! The engine leans on a like argument, so the random comparison runs without this.

use crate::bdd::Bdd;
use crate::cut::Cut;
use crate::decide::Question;
use crate::exact::Exact;
use crate::findings::{Finding, findings};
use crate::graph::{Graph, NodeId, Start};
use crate::hop::{Arrival, Hops, Layer, State};
use crate::intents::{self, Places};
use crate::sets::Sets;
use foldhash::HashMap;
use hopcheck_model::{
    Action, End, Intent, Key, Kind, Match, Op, Port, Prefix, Stage, Step, SwitchId,
};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Downstream<'a> {
    /// Before the step, and after it.
    cuts: [&'a Cut; 2],
    /// The switches whose states the step may alter.
    changed: BTreeSet<SwitchId>,
    /// The kinds that needn't be ruled out.
    known: &'a [Kind],
}

/// A state whose moves differ, standing for all that no rule tells from it.
struct Altered {
    state: State,
    /// Whether a path can come to it, as opposed to starting there.
    is_passed: bool,
    headers: Bdd,
}

/// Something that the paths from a state have, and that a new finding could come from.
#[derive(PartialEq, Eq, Hash)]
enum Mark {
    Finding(Finding),
    Delivers,
    DeliversNothing,
    Denies,
    Sticks,
    /// A tunnel's packets end on this switch: whether by a rewrite, and before any link.
    TunnelEnds(SwitchId, bool, bool),
    /// One of the sets that the intent of this number rests on.
    Intent(usize, usize),
}

impl Mark {
    fn kinds(&self) -> &[Kind] {
        match self {
            Mark::Finding(finding) => std::slice::from_ref(&finding.kind),
            Mark::Delivers | Mark::Denies => &[Kind::Inconsistent],
            Mark::DeliversNothing => &[Kind::Loop, Kind::BlackHole],
            Mark::Sticks => &[Kind::BlackHole],
            Mark::TunnelEnds(..) => &[Kind::Loop, Kind::BlackHole, Kind::Inconsistent],
            Mark::Intent(..) => &[Kind::Intent],
        }
    }
}

impl<'a> Downstream<'a> {
    /// `None` where the argument doesn't hold.
    pub fn new(cuts: [&'a Cut; 2], step: &Step, known: &'a [Kind]) -> Option<Self> {
        let (network, rewrites) = (&cuts[1].network, &cuts[1].rewrites);
        let peers = step.ops().filter_map(|(switch, op)| {
            let Op::SetPort { port, .. } = op else { return None };
            let Port::Link { peer, .. } = network.switch(switch).ports.get(port)? else {
                return None;
            };
            Some(*peer)
        });
        let all = step.changes.iter().map(|change| change.switch).chain(peers);
        let changed = all.filter(|&switch| network.has_switch(switch)).collect();
        let is_plain = !rewrites.any || (!rewrites.beyond_tunnels && !cuts[0].has_intents());
        (step.edits.is_empty() && is_plain).then_some(Downstream { cuts, changed, known })
    }

    /// `None` only if no new finding comes of the block's headers, the known kinds apart. Otherwise
    /// a destination that may have one.
    pub fn doubt(&self, sets: &mut Sets, exact: &mut Exact) -> Option<Key> {
        let altered: Vec<_> = self.changed.iter().flat_map(|&id| self.altered(id, sets)).collect();
        let headers = sets.any(altered.iter().map(|it| it.headers));
        let headers = sets.whole_slices(headers);
        let (block, tunnels) = (sets.block, self.tunnel_headers(sets));
        let intents = Question::new(Some(self.cuts[0]), self.cuts[1]).intents(block.range);
        let intents: Vec<_> = intents.iter().filter(|it| block.may_meet(&it.matching)).collect();
        let explore = |cut, sets: &mut Sets| {
            let states = altered.iter().map(|it| it.state.clone());
            let (graph, nodes) = Graph::from(cut, sets, states, headers);
            (graph.pruned(sets, &nodes), nodes)
        };
        let (mut before, mut after) = (None, explore(self.cuts[1], sets));
        let mut wanted = None;
        altered.iter().enumerate().find_map(|(number, it)| {
            let marks = |(graph, nodes): &mut (Graph, Vec<NodeId>), sets: &mut Sets| {
                marks(graph, nodes[number], it, &intents, tunnels, sets)
            };
            let Some(new) = marks(&mut after, sets) else { return Some(block.range.first) };
            if new.is_empty() {
                return None;
            }
            let before = before.get_or_insert_with(|| explore(self.cuts[0], sets));
            let Some(old) = marks(before, sets) else { return Some(block.range.first) };
            let is_known = |mark: &Mark| mark.kinds().iter().all(|kind| self.known.contains(kind));
            new.keys().chain(old.keys()).filter(|mark| !is_known(mark)).find_map(|mark| {
                let [has, had] = [&new, &old].map(|it| it.get(mark).map_or(Bdd::FALSE, |it| *it));
                let difference = match mark {
                    Mark::TunnelEnds(..) | Mark::Intent(..) => sets.differing(has, had),
                    _ => sets.minus(has, had),
                };
                let mut difference = sets.and(difference, it.headers);
                if sets.example(difference, exact).is_some()
                    && matches!(mark, Mark::Finding(it) if it.needs_a_wanted_header())
                {
                    let wanted = *wanted.get_or_insert_with(|| self.may_be_wanted(tunnels, sets));
                    difference = sets.and(difference, wanted);
                }
                sets.example(difference, exact).as_ref().map(Key::of)
            })
        })
    }

    fn altered(&self, switch: SwitchId, sets: &mut Sets) -> Vec<Altered> {
        let (own, stack) = (self.cuts[1].network.switch(switch), Layer::first(&sets.block));
        // Arrivals that no rule tells apart, with the links that they lie behind.
        let mut alike = BTreeMap::<_, (Arrival, Vec<_>)>::new();
        for (name, port) in &own.ports {
            let link = match port {
                Port::Link { peer, peer_port } => Some((*peer, peer_port)),
                Port::Edge => None,
            };
            let stand_ins = self.cuts.map(|cut| cut.table(switch).stand_in(Stage::In, name));
            let key = (stand_ins, (!own.u_turns).then_some(name), link.is_some());
            alike.entry(key).or_insert((Arrival::Port(name.clone()), Vec::new())).1.extend(link);
        }
        let inside = self.cuts[1].rewrites.any.then_some(Arrival::Inside);
        let others = [Arrival::None].into_iter().chain(inside).map(|it| (it, Vec::new()));
        let mut altered = Vec::new();
        for (arrival, links) in others.chain(alike.into_values()) {
            let is_passed = arrival == Arrival::Inside || !links.is_empty();
            let state = State { switch, arrival, stack: stack.clone() };
            let mut headers = self.differing(&state, sets);
            if !headers.is_empty() && !links.is_empty() {
                // The move that first leads to an altered state is the same on both sides.
                let (cut, mut sent) = (self.cuts[0], Vec::new());
                for (peer, port) in links {
                    let sends = |it: &Action| cut.table(peer).ports_of(it).any(|it| it == port);
                    sent.push(may_act(cut, peer, sends, sets));
                }
                let sent = sets.any(sent);
                headers = sets.and(headers, sent);
            }
            altered.extend((!headers.is_empty()).then_some(Altered { state, is_passed, headers }));
        }
        altered
    }

    /// The headers whose moves from a state aren't the same on both sides.
    fn differing(&self, state: &State, sets: &mut Sets) -> Bdd {
        let mut ways = HashMap::<_, [Vec<Bdd>; 2]>::default();
        for (side, cut) in self.cuts.into_iter().enumerate() {
            for it in Hops::new(cut, sets).moves(state) {
                let rewrite = it.action.and_then(Action::rewrite);
                ways.entry((it.out, it.to, rewrite)).or_default()[side].push(it.when);
            }
        }
        let differences = ways.into_values().filter(|[old, new]| old != new).map(|sides| {
            let [old, new] = sides.map(|parts| sets.any(parts));
            sets.differing(old, new)
        });
        let differences: Vec<_> = differences.collect();
        sets.any(differences)
    }

    /// Holds the headers that can be outer ones.
    fn tunnel_headers(&self, sets: &mut Sets) -> Bdd {
        let range = sets.block.range;
        let ends = self.cuts[1].rewrites.tunnel_ends.range(range.first..=range.last);
        let hosts = ends.map(|end| Match::route(end.vrf, Prefix::host(end.family, end.dst)));
        let slices: Vec<_> = hosts.map(|host| sets.around(&host)).collect();
        sets.any(slices)
    }

    /// Holds the headers that some rule delivers, or that have others under them.
    fn may_be_wanted(&self, tunnels: Bdd, sets: &mut Sets) -> Bdd {
        let network = &self.cuts[0].network;
        let before = network.switches().map(|(id, _)| (self.cuts[0], id));
        let mut all = vec![tunnels];
        for (cut, id) in before.chain(self.changed.iter().map(|&id| (self.cuts[1], id))) {
            let is_edge = |port| network.switch(id).ports.get(port) == Some(&Port::Edge);
            let delivers = |action| {
                matches!(action, &Action::Deliver | &Action::Rewrite(_))
                    || cut.table(id).ports_of(action).any(is_edge)
            };
            all.push(may_act(cut, id, delivers, sets));
        }
        sets.any(all)
    }
}

/// Holds the headers on which a rule of the switch acts in a way that `counts`.
fn may_act<'a>(
    cut: &'a Cut,
    switch: SwitchId,
    counts: impl Fn(&'a Action) -> bool,
    sets: &mut Sets,
) -> Bdd {
    let (table, block) = (cut.table(switch), sets.block);
    let mut known = HashMap::default();
    let routes = table.routes.overlapping(block.range).map(|(dst, action)| {
        (dst, *known.entry(std::ptr::from_ref(action)).or_insert_with(|| counts(action)))
    });
    let routed = sets.longest_match(routes).into_iter().filter(|it| it.1 == Some(true));
    let mut all: Vec<_> = routed.map(|it| it.0).collect();
    let filters = table.filters_for(Stage::In, block.dsts());
    let filters = filters.filter(|it| counts(&it.action) && block.may_meet(&it.matching));
    all.extend(filters.map(|it| sets.around(&it.matching)));
    sets.any(all)
}

/// The headers that have each mark at a node, or `None` if the argument doesn't cover its paths.
fn marks(
    graph: &mut Graph,
    node: NodeId,
    altered: &Altered,
    intents: &[&Intent],
    tunnels: Bdd,
    sets: &mut Sets,
) -> Option<HashMap<Mark, Bdd>> {
    // What becomes of a packet that is encapsulated again depends on the headers under it.
    if graph.nodes.iter().any(|it| it.state.stack.len() > 1) {
        return None;
    }
    let State { switch, arrival, .. } = &altered.state;
    graph.starts = vec![Start { switch: *switch, port: None, is_entry: true, node }];
    let found = findings(graph, sets, &[], false);
    let mut marks: HashMap<_, _> =
        found.all.into_iter().map(|(it, headers)| (Mark::Finding(it), headers)).collect();
    if altered.is_passed {
        let mut some_path = |ends: &[End]| {
            let here = graph.ending(sets, |_, end, _| ends.contains(&end));
            graph.leading_to(sets, &here)[node]
        };
        marks.insert(Mark::Denies, some_path(&[End::Denied]));
        marks.insert(Mark::Sticks, some_path(&[End::NoRoute, End::NoLivePort]));
        marks.insert(Mark::Delivers, found.wanted);
        marks.insert(Mark::DeliversNothing, sets.not(found.wanted));
    }
    if altered.is_passed && !tunnels.is_empty() {
        for (at, reached) in
            graph.nodes.iter().zip(graph.reached(sets, [node].into_iter(), tunnels))
        {
            for step in at.moves.iter().filter(|it| it.to == Err(End::Delivered)) {
                let goes_on = step.action.and_then(Action::rewrite).is_some();
                let is_inside = at.state.arrival == Arrival::Inside;
                let mark = Mark::TunnelEnds(at.state.switch, goes_on, is_inside);
                let known = marks.entry(mark).or_insert(Bdd::FALSE);
                let ending = sets.and(reached, step.when);
                *known = sets.or(*known, ending);
            }
        }
    }
    for (number, &intent) in intents.iter().enumerate() {
        let places = Places(&graph.cut.network, intent);
        let ports = graph.cut.network.switch(*switch).edge_ports().map(|it| Some(it.as_str()));
        let is_picked = [None].into_iter().chain(ports).any(|port| places.picks(*switch, port));
        if intent.must.counts_ports() && is_picked && *arrival == Arrival::None {
            return None;
        }
        if altered.is_passed || is_picked {
            let picked = intents::picked(sets, intent);
            for (set, headers) in intents::rests_on(graph, sets, places).iter().enumerate() {
                marks.insert(Mark::Intent(number, set), sets.and(picked, headers[node]));
            }
        }
    }
    Some(marks)
}
