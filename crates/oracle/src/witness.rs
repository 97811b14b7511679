//! Finds the paths that show a finding for one header.

use crate::bdd::Bdd;
use crate::cut::Cut;
use crate::decide::Question;
use crate::findings::{Finding, Site};
use crate::graph::{Graph, NodeId, PerNode, Start};
use crate::hop::{Arrival, Layer, Move, State};
use crate::intents::Places;
use crate::sets::Sets;
use foldhash::{HashMap, HashSet};
use hopcheck_model::{
    End, Header, Hop, Kind, Must, Name, NamedHeader, Network, Path, Port, SwitchId, Violation,
};
use std::collections::VecDeque;

/// Which of its moves to take at some nodes.
type Plan = HashMap<NodeId, usize>;

/// The finding must hold for the header at the cut, and name one of `intents` if any. `None`
/// only if the meter of the header's sets runs out.
pub(crate) fn witness(
    cut: &Cut,
    intents: &Cut,
    finding: &Finding,
    (header, mut sets): (&Header, Sets),
) -> Option<Violation> {
    let graph = Graph::new(cut, &mut sets, [Layer::constant(header)].into());
    let search = Search { looping: graph.looping(&mut sets), graph: &graph, header };
    (!sets.meter.has_run_out()).then_some(())?;
    let intent = Question::new(Some(intents), cut).intent(finding.intent.as_ref(), header);
    let paths = match &intent {
        Some(intent) => search.against(Places(&cut.network, intent), &finding.site),
        None => search.of_kind(finding.kind, &finding.site, &mut sets),
    };
    Some(Violation {
        intent: finding.intent.clone(),
        finding: Some(finding.row),
        ..Violation::new(finding.kind, header.named(&cut.network), paths?)
    })
}

/// What a hop shows of a state's stack.
pub(crate) fn headers(network: &Network, state: &State, first: &Header) -> Vec<NamedHeader> {
    if *state.stack == [Layer::constant(first)] {
        return Vec::new();
    }
    state.stack.iter().rev().map(|layer| layer.header().named(network)).collect()
}

struct Search<'a> {
    graph: &'a Graph<'a>,
    looping: PerNode,
    header: &'a Header,
}

impl Search<'_> {
    fn start(&self, site: &Site) -> Option<&Start<'_>> {
        let (switch, port) = match site {
            Site::Entry(switch, port) => (*switch, port.as_ref()),
            Site::Spread(switch, _) => (*switch, None),
            _ => return None,
        };
        self.graph.starts.iter().find(|start| start.switch == switch && start.port == port)
    }

    fn of_kind(&self, kind: Kind, site: &Site, sets: &mut Sets) -> Option<Vec<Path>> {
        let path = match (kind, site) {
            (Kind::Loop, Site::Step(switch, out)) => self.around(*switch, out.as_deref(), sets)?,
            (Kind::Loop, _) => self.follow(self.start(site)?, &Plan::default()),
            (Kind::BlackHole, Site::Switch(at)) => {
                self.to_end(self.graph.entries(), |switch, end, _| switch == *at && end.is_lost())?
            }
            (Kind::BlackHole, Site::Anywhere) => self.to_dead_end()?,
            (Kind::BlackHole, _) => self.to_end(self.start(site), |_, end, _| end.is_lost())?,
            _ => {
                let ending = |wanted| self.to_end(self.start(site), |_, end, _| end == wanted);
                return Some(vec![ending(End::Delivered)?, ending(End::Denied)?]);
            }
        };
        Some(vec![path])
    }

    fn against(&self, places: Places, site: &Site) -> Option<Vec<Path>> {
        let start = self.start(site)?;
        let any_path = || self.follow(start, &Plan::default());
        let arrives = |switch, end, out: Option<&str>| places.arrives(switch, end, out);
        let switch_of = |node: NodeId| self.graph.nodes[node].state.switch;
        Some(match places.1.must {
            Must::Reach => {
                let astray = self.to_end([start], |switch, end, out| !arrives(switch, end, out));
                vec![astray.unwrap_or_else(any_path)]
            }
            Must::NotReach => vec![self.to_end([start], arrives)?],
            Must::Own => vec![self.to_goal(vec![start], &Plan::default(), |node, step| {
                places.misdelivers(&self.graph.nodes[node].state, step)
            })?],
            Must::Pass => {
                let open = |node| !places.is_via(switch_of(node));
                let (_, plan) = self.plan([start.node], open, |node, step| {
                    step.to.is_err_and(|end| arrives(switch_of(node), end, step.out))
                })?;
                vec![self.follow(start, &plan)]
            }
            Must::Avoid => {
                let visits = |node, _: &Move<_>| places.is_via(switch_of(node));
                vec![self.follow(start, &self.plan([start.node], |_| true, visits)?.1)]
            }
            Must::Agree => {
                let others = self.graph.starts.iter().filter(|it| places.picks_entry(it));
                vec![any_path(), self.to_end(others, arrives)?]
            }
            Must::Spread | Must::Uplinks => vec![any_path()],
        })
    }

    /// A shortest way through `open` nodes that ends with a `goal` move, and its first node.
    fn plan(
        &self,
        from: impl IntoIterator<Item = NodeId>,
        open: impl Fn(NodeId) -> bool,
        goal: impl Fn(NodeId, &Move<NodeId>) -> bool,
    ) -> Option<(NodeId, Plan)> {
        let mut queue: VecDeque<_> = from.into_iter().map(|node| (node, None)).collect();
        let mut came_by = HashMap::<NodeId, Option<(NodeId, usize)>>::default();
        while let Some((node, by)) = queue.pop_front() {
            if !open(node) || came_by.contains_key(&node) {
                continue;
            }
            came_by.insert(node, by);
            for (number, step) in self.graph.nodes[node].moves.iter().enumerate() {
                if goal(node, step) {
                    let back = std::iter::successors(Some((node, number)), |it| came_by[&it.0]);
                    return Some((back.clone().last()?.0, back.collect()));
                }
                queue.extend(step.to.map(|next| (next, Some((node, number)))));
            }
        }
        None
    }

    fn to_end<'s>(
        &self,
        starts: impl IntoIterator<Item = &'s Start<'s>>,
        wanted: impl Fn(SwitchId, End, Option<&str>) -> bool,
    ) -> Option<Path> {
        self.to_goal(starts.into_iter().collect(), &Plan::default(), |node, step| {
            step.to.is_err_and(|end| wanted(self.graph.nodes[node].state.switch, end, step.out))
        })
    }

    /// The path from one of `starts` to a `goal` move, with `then` overruling it.
    fn to_goal(
        &self,
        starts: Vec<&Start>,
        then: &Plan,
        goal: impl Fn(NodeId, &Move<NodeId>) -> bool,
    ) -> Option<Path> {
        let (first, mut plan) = self.plan(starts.iter().map(|it| it.node), |_| true, goal)?;
        plan.extend(then);
        Some(self.follow(starts.iter().find(|it| it.node == first)?, &plan))
    }

    /// A node may be an entry that is stuck at once, and also be where another gets stuck after a
    /// link. So this searches over nodes paired with whether a link has been crossed.
    fn to_dead_end(&self) -> Option<Path> {
        let mut queue: VecDeque<_> =
            self.graph.entries().map(|entry| (entry, entry.node, false, Vec::new())).collect();
        let mut seen = HashSet::default();
        while let Some((entry, node, crossed, taken)) = queue.pop_front() {
            for (number, step) in self.graph.nodes[node].moves.iter().enumerate() {
                let taken = || [&taken[..], &[number]].concat();
                let crossed_now = crossed || step.out.is_some();
                match step.to {
                    Ok(next) if seen.insert((next, crossed_now)) => {
                        queue.push_back((entry, next, crossed_now, taken()));
                    }
                    Err(End::UnlinkedPort | End::NoRoute | End::NoLivePort) if crossed_now => {
                        let mut numbers = taken().into_iter();
                        return Some(
                            self.take(entry, |_| numbers.next().expect("the last move ends")),
                        );
                    }
                    _ => {}
                }
            }
        }
        None
    }

    /// A path whose cycle holds this step.
    fn around(&self, switch: SwitchId, out: Option<&str>, sets: &mut Sets) -> Option<Path> {
        let starts = || self.graph.starts.iter();
        let overflows = |at, end, _: Option<&str>| at == switch && end == End::Loop;
        if let Some(path) = out.is_none().then(|| self.to_end(starts(), overflows)).flatten() {
            return Some(path);
        }
        let steps = self.graph.steps_of_cycles(sets, &self.looping);
        let &(node, step, _) = steps.iter().find(|(node, step, headers)| {
            self.graph.nodes[*node].state.switch == switch
                && step.out == out
                && *headers == Bdd::TRUE
        })?;
        let closes = |at, own: &Move<_>| at == node && own.out == step.out && own.to == step.to;
        let height = |at: NodeId| self.graph.nodes[at].state.stack.len();
        let (_, cycle) = self.plan(step.to, |at| height(at) >= height(node), closes)?;
        self.to_goal(starts().collect(), &cycle, |node, _| cycle.contains_key(&node))
    }

    /// Where the plan is silent, takes a move that loops if there is one.
    fn follow(&self, start: &Start, plan: &Plan) -> Path {
        self.take(start, |node| {
            let loops = |step: &Move<NodeId>| match step.to {
                Ok(next) => self.looping[next] == Bdd::TRUE,
                Err(end) => end == End::Loop,
            };
            let fallback = || self.graph.nodes[node].moves.iter().position(loops).unwrap_or(0);
            plan.get(&node).copied().unwrap_or_else(fallback)
        })
    }

    /// Takes the chosen moves until the path ends or repeats a state.
    fn take(&self, start: &Start, mut choose: impl FnMut(NodeId) -> usize) -> Path {
        let network = &self.graph.cut.network;
        let (mut node, mut arrival) = (start.node, Arrival::from(start.port.cloned()));
        let (mut hops, mut seen) = (Vec::new(), HashSet::default());
        loop {
            let state = State { arrival, ..self.graph.nodes[node].state.clone() };
            let hop = Hop {
                switch: network.switch_name(state.switch).clone(),
                arrival: state.arrival.port().cloned(),
                headers: headers(network, &state, self.header),
                ..Hop::default()
            };
            let ports = &network.switch(state.switch).ports;
            let crossed = hops.iter().any(|hop: &Hop| hop.out.is_some());
            if !seen.insert((state, crossed)) {
                hops.push(hop);
                return Path { end: End::Loop, hops };
            }
            let step = &self.graph.nodes[node].moves[choose(node)];
            let rule = step.action.map(ToString::to_string);
            hops.push(Hop { out: step.out.map(Name::new), rule, ..hop });
            node = match step.to {
                Ok(next) => next,
                Err(end) => return Path { end, hops },
            };
            arrival = match step.out.and_then(|out| ports.get(out)) {
                Some(Port::Link { peer_port, .. }) => Arrival::Port(peer_port.clone()),
                _ => Arrival::Inside,
            };
        }
    }
}
