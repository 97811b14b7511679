//! Every state that a block's headers reach at one cut, and the fixed points over them.
//!
//! States of one switch that no rule tells apart are one node. They have the same moves, so the
//! nodes have the same paths, ends and steps of cycles as the states.

use crate::bdd::Bdd;
use crate::cut::Cut;
use crate::hop::{Arrival, Hops, Move, Stack, State};
use crate::limits::Meter;
use crate::sets::Sets;
use foldhash::HashMap;
use hopcheck_model::{End, Name, Rewrite, Stage, SwitchId};
use std::rc::Rc;

pub(crate) type NodeId = usize;

pub(crate) struct Node<'a> {
    pub state: State,
    pub moves: Vec<Move<'a, NodeId>>,
    /// The moves that lead here: from where, and for which headers.
    pub sources: Vec<(NodeId, Bdd)>,
}

impl Node<'_> {
    /// The moves that lead on: to where, and for which headers.
    pub fn targets(&self) -> impl Iterator<Item = (NodeId, Bdd)> {
        self.moves.iter().filter_map(|it| Some((it.to.ok()?, it.when)))
    }
}

pub(crate) struct Start<'a> {
    pub switch: SwitchId,
    pub port: Option<&'a Name>,
    pub is_entry: bool,
    pub node: NodeId,
}

pub(crate) struct Graph<'a> {
    pub cut: &'a Cut,
    pub nodes: Vec<Node<'a>>,
    pub starts: Vec<Start<'a>>,
    ends_first: Vec<NodeId>,
    meter: Rc<Meter>,
}

/// A move from a node, with some of the headers that take it.
type Step<'g, 'a> = (NodeId, &'g Move<'a, NodeId>, Bdd);

/// A set of headers for each node.
pub(crate) type PerNode = Vec<Bdd>;

#[derive(Default)]
struct Numbering {
    states: Vec<State>,
    ids: HashMap<State, NodeId>,
}

impl Numbering {
    fn id(&mut self, cut: &Cut, mut state: State) -> NodeId {
        if let Arrival::Port(port) = &state.arrival
            && cut.network.switch(state.switch).u_turns
        {
            state.arrival = cut.table(state.switch).stand_in(Stage::In, port).cloned().into();
        }
        *self.ids.entry(state).or_insert_with_key(|state| {
            self.states.push(state.clone());
            self.states.len() - 1
        })
    }
}

impl<'a> Graph<'a> {
    /// `first` is the stack that packets start with.
    pub fn new(cut: &'a Cut, sets: &mut Sets, first: Stack) -> Graph<'a> {
        Graph::of_switches(cut, sets, first, |_| true, usize::MAX)
    }

    /// As if only these switches had starts.
    pub fn of_switches(
        cut: &'a Cut,
        sets: &mut Sets,
        first: Stack,
        has_starts: impl Fn(SwitchId) -> bool,
        nested_moves: usize,
    ) -> Graph<'a> {
        // A VRF that the network lacks has no headers.
        let exists = cut.network.has_vrf(sets.block.range.first.vrf);
        let starts = cut.network.switches().filter(|it| exists && has_starts(it.0)).flat_map(
            |(id, switch)| {
                [None].into_iter().chain(switch.edge_ports().map(Some)).map(move |port| (id, port))
            },
        );
        let starts: Vec<_> = starts.collect();
        let states = starts.iter().map(|&(switch, port)| State {
            switch,
            arrival: port.cloned().into(),
            stack: first.clone(),
        });
        let (graph, nodes) = Graph::explore(cut, sets, states, Bdd::TRUE, nested_moves);
        let start = |((switch, port), node): ((SwitchId, Option<&'a Name>), _)| {
            let is_entry = port.is_some() || !cut.network.switch(switch).transit;
            Start { switch, port, is_entry, node }
        };
        Graph { starts: starts.into_iter().zip(nodes).map(start).collect(), ..graph }
    }

    /// What `headers` reach from some states, with no starts. Also the nodes of those states.
    pub fn from(
        cut: &'a Cut,
        sets: &mut Sets,
        states: impl Iterator<Item = State>,
        headers: Bdd,
    ) -> (Graph<'a>, Vec<NodeId>) {
        Graph::explore(cut, sets, states, headers, usize::MAX)
    }

    fn explore(
        cut: &'a Cut,
        sets: &mut Sets,
        states: impl Iterator<Item = State>,
        headers: Bdd,
        nested_moves: usize,
    ) -> (Graph<'a>, Vec<NodeId>) {
        let mut numbering = Numbering::default();
        let firsts = states.map(|state| numbering.id(cut, state)).collect();
        let meter = sets.meter.clone();
        let mut hops = Hops::new(cut, sets);
        (hops.only, hops.nested_moves_left) = (headers, nested_moves);
        let mut nodes = Vec::new();
        while let Some(state) = numbering.states.get(nodes.len()).cloned() {
            let moves = if meter.has_run_out() { Vec::new() } else { hops.moves(&state) };
            let moves = moves.into_iter().map(
                |Move { when, action, is_a_filters, readdresses, out, leaving, to }| Move {
                    readdresses,
                    leaving: leaving.filter(|_| to == Err(End::Delivered)),
                    when,
                    action,
                    is_a_filters,
                    out,
                    to: to.map(|next| numbering.id(cut, next)),
                },
            );
            nodes.push(Node { moves: moves.collect(), state, sources: Vec::new() });
        }
        (Graph::of_nodes(cut, nodes, meter), firsts)
    }

    fn of_nodes(cut: &'a Cut, mut nodes: Vec<Node<'a>>, meter: Rc<Meter>) -> Graph<'a> {
        for from in 0..nodes.len() {
            for (to, when) in nodes[from].targets().collect::<Vec<_>>() {
                nodes[to].sources.push((from, when));
            }
        }
        Graph { cut, ends_first: ends_first(&nodes), nodes, starts: Vec::new(), meter }
    }

    /// Keeps at each node only the slices that may come to it from `firsts`. The paths from those
    /// stay as they are, and the sets get much smaller.
    pub fn pruned(mut self, sets: &mut Sets, firsts: &[NodeId]) -> Graph<'a> {
        for (_, when) in self.nodes.iter_mut().flat_map(|node| &mut node.sources) {
            *when = sets.whole_slices(*when);
        }
        let reached = self.reached(sets, firsts.iter().copied(), Bdd::TRUE);
        for (node, reached) in self.nodes.iter_mut().zip(reached) {
            node.sources.clear();
            node.moves.retain_mut(|it| {
                it.when = sets.and(it.when, reached);
                !it.when.is_empty()
            });
        }
        Graph::of_nodes(self.cut, self.nodes, self.meter)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Start<'a>> {
        self.starts.iter().filter(|start| start.is_entry)
    }

    pub fn nothing(&self) -> PerNode {
        vec![Bdd::FALSE; self.nodes.len()]
    }

    /// The headers that end right at each node, in a way that `wanted` accepts. It is given the
    /// switch, the end and the port.
    pub fn ending(
        &self,
        sets: &mut Sets,
        wanted: impl Fn(SwitchId, End, Option<&str>) -> bool,
    ) -> PerNode {
        let at = |node: &Node| {
            let accepted =
                |it: &&Move<_>| it.to.is_err_and(|end| wanted(node.state.switch, end, it.out));
            sets.any(node.moves.iter().filter(accepted).map(|it| it.when))
        };
        self.nodes.iter().map(at).collect()
    }

    /// The headers that have a path from each node to a node whose `goal` holds them.
    pub fn leading_to(&self, sets: &mut Sets, goal: &[Bdd]) -> PerNode {
        self.leading_through(sets, goal, |_| true)
    }

    /// The same, by paths that visit only `open` states.
    pub fn leading_through(
        &self,
        sets: &mut Sets,
        goal: &[Bdd],
        open: impl Fn(&State) -> bool,
    ) -> PerNode {
        self.settle(self.nothing(), Flow::Upstream, |id, known| {
            let node = &self.nodes[id];
            if !open(&node.state) {
                return Bdd::FALSE;
            }
            let onward = gather(sets, node.targets(), known);
            sets.or(goal[id], onward)
        })
    }

    /// The headers that have a path to each node from a node whose `origin` holds them.
    pub fn reached_from(&self, sets: &mut Sets, origin: &[Bdd]) -> PerNode {
        self.settle(self.nothing(), Flow::Downstream, |id, known| {
            if origin[id] == Bdd::TRUE {
                return Bdd::TRUE;
            }
            let arriving = gather(sets, self.nodes[id].sources.iter().copied(), known);
            sets.or(origin[id], arriving)
        })
    }

    /// Those of `headers` that reach each node from these starts.
    pub fn reached(
        &self,
        sets: &mut Sets,
        starts: impl Iterator<Item = NodeId>,
        headers: Bdd,
    ) -> PerNode {
        let mut origin = self.nothing();
        starts.for_each(|node| origin[node] = headers);
        self.reached_from(sets, &origin)
    }

    /// The headers that have a path from each node that loops.
    pub fn looping(&self, sets: &mut Sets) -> PerNode {
        let overflows = self.ending(sets, |_, end, _| end == End::Loop);
        self.settle(vec![Bdd::TRUE; self.nodes.len()], Flow::Upstream, |id, known| {
            let onward = gather(sets, self.nodes[id].targets(), known);
            sets.or(overflows[id], onward)
        })
    }

    /// Each move that is a step of a cycle on which the stack never gets lower than it is at that
    /// step, with the headers for which it is. `candidates` holds a header at all nodes of a cycle, or
    /// at none if that cycle is to be left out.
    pub fn steps_of_cycles(&self, sets: &mut Sets, candidates: &[Bdd]) -> Vec<Step<'_, 'a>> {
        // Only a node with an endless past can be on a cycle, which rules most of them out.
        let candidates = self.settle(candidates.to_vec(), Flow::Downstream, |id, known| {
            let arriving = gather(sets, self.nodes[id].sources.iter().copied(), known);
            sets.and(known[id], arriving)
        });
        let heights = 1..=Rewrite::MOST_OUTER_HEADERS + 1;
        heights.flat_map(|height| self.steps_at_height(sets, candidates.clone(), height)).collect()
    }

    fn steps_at_height(
        &self,
        sets: &mut Sets,
        mut open: PerNode,
        height: usize,
    ) -> Vec<Step<'_, 'a>> {
        let level = || self.nodes.iter().enumerate().filter(|it| it.1.state.stack.len() == height);
        let mut steps = Vec::new();
        for (pivot, _) in level() {
            if open[pivot].is_empty() || self.meter.has_run_out() {
                continue;
            }
            let mut only_pivot = self.nothing();
            only_pivot[pivot] = open[pivot];
            let back = self.leading_through(sets, &only_pivot, |state| state.stack.len() >= height);
            let component = self.settle(self.nothing(), Flow::Downstream, |id, known| {
                let arriving = gather(sets, self.nodes[id].sources.iter().copied(), known);
                let arriving = sets.or(only_pivot[id], arriving);
                sets.and(arriving, back[id])
            });
            for (id, node) in level().filter(|&(id, _)| !component[id].is_empty()) {
                open[id] = sets.minus(open[id], component[id]);
                self.meter.make(node.moves.len());
                for step in &node.moves {
                    let returns = sets.and(step.when, step.to.map_or(Bdd::FALSE, |to| back[to]));
                    steps.push((id, step, sets.and(component[id], returns)));
                }
            }
        }
        steps
    }

    /// Applies a monotone `rule` to the nodes until it changes nothing.
    fn settle(
        &self,
        mut known: PerNode,
        flow: Flow,
        mut rule: impl FnMut(NodeId, &[Bdd]) -> Bdd,
    ) -> PerNode {
        let mut order = self.ends_first.clone();
        if flow == Flow::Downstream {
            order.reverse();
        }
        let mut due = vec![true; self.nodes.len()];
        while due.contains(&true) && !self.meter.has_run_out() {
            self.meter.spend(order.len() / 16);
            for &id in &order {
                if !std::mem::take(&mut due[id]) {
                    continue;
                }
                self.meter.spend(1 + self.nodes[id].moves.len() / 4);
                let set = rule(id, &known);
                if std::mem::replace(&mut known[id], set) == set {
                    continue;
                }
                let wake = |(other, _): (NodeId, Bdd)| due[other] = true;
                match flow {
                    Flow::Upstream => self.nodes[id].sources.iter().copied().for_each(wake),
                    Flow::Downstream => self.nodes[id].targets().for_each(wake),
                }
            }
        }
        known
    }
}

/// The way that what is known about a node spreads.
#[derive(Clone, Copy, PartialEq)]
enum Flow {
    Upstream,
    Downstream,
}

/// The nodes by their distance from a delivery. Any order gives the same sets, and this one quickly.
fn ends_first(nodes: &[Node]) -> Vec<NodeId> {
    let delivers = |node: &Node| node.moves.iter().any(|it| it.to == Err(End::Delivered));
    let mut seen: Vec<bool> = nodes.iter().map(delivers).collect();
    let mut order: Vec<NodeId> = (0..nodes.len()).filter(|&id| seen[id]).collect();
    let mut done = 0;
    while let Some(&id) = order.get(done) {
        let sources = nodes[id].sources.iter().map(|&(from, _)| from);
        order.extend(sources.filter(|&from| !std::mem::replace(&mut seen[from], true)));
        done += 1;
    }
    order.extend((0..nodes.len()).filter(|&id| !seen[id]));
    order
}

/// The headers that take one of the moves and are in `known` at its other end.
fn gather(sets: &mut Sets, moves: impl Iterator<Item = (NodeId, Bdd)>, known: &[Bdd]) -> Bdd {
    let mut parts: Vec<(Bdd, Bdd)> = moves.map(|(other, when)| (when, known[other])).collect();
    parts.retain(|(_, there)| !there.is_empty());
    parts.sort_unstable();
    parts.dedup();
    let mut all = Bdd::FALSE;
    for alike in parts.chunk_by(|a, b| a.0 == b.0) {
        if all != Bdd::TRUE {
            let there = sets.any(alike.iter().map(|&(_, there)| there));
            let taking = sets.and(alike[0].0, there);
            all = sets.or(all, taking);
        }
    }
    all
}
