//! Follows one header port by port, and writes down its hops.
//!
//! The [`Graph`](super::Graph) chooses the way. The tables then say which ports and rules it took.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, End, Header, Hop, Key, Name, Path, Port, SwitchId};
use hopcheck_tables::ActionId;

use super::ecmp_set::NextHop;
use super::{Analysis, Class, Ending, Spot, State, Target, Vertex, VertexId};
use crate::sets::Bdd;
use crate::store::{Acl, Dest, Ingress, StackId};

/// What a state does with the header.
struct Choice<'a> {
    /// `None` if there is no route.
    rule: Option<String>,
    exits: Vec<Exit<'a>>,
}

struct Exit<'a> {
    port: Name,
    faces: Option<&'a Port>,
    to: Target,
    /// The id of the `out` filter that denies the header.
    denied_by: Option<&'a Name>,
}

impl Exit<'_> {
    fn end(&self) -> Option<End> {
        match self.to {
            _ if self.denied_by.is_some() => Some(End::Denied),
            Target::Ingress(_) => None,
            Target::Edge(_) => Some(End::Delivered),
            Target::Unlinked(_) => Some(End::UnlinkedPort),
        }
    }
}

/// Vertices, each joined to the next by an arc that holds the header.
pub(crate) type Way = Vec<VertexId>;

#[derive(Clone, Copy)]
pub(crate) struct Tracer<'a> {
    pub analysis: &'a Analysis<'a>,
    pub bdd: &'a Bdd,
    pub header: Header,
    /// Ways go through no other vertex.
    pub allowed: &'a dyn Fn(Vertex) -> bool,
}

impl<'a> Tracer<'a> {
    pub fn new(analysis: &'a Analysis<'a>, bdd: &'a Bdd, header: Header) -> Self {
        Self { analysis, bdd, header, allowed: &|_| true }
    }

    pub fn vertex_of(&self, state: &State) -> VertexId {
        self.analysis.graph.id(state.vertex(self.analysis.view))
    }

    /// Where the header's arcs from a vertex lead.
    pub fn next(&self, vertex: VertexId) -> impl Iterator<Item = VertexId> {
        let graph = &self.analysis.graph;
        let arcs = graph.arcs(vertex).iter().filter(|arc| self.bdd.holds(arc.set, &self.header));
        arcs.map(|arc| arc.to()).filter(|&to| (self.allowed)(graph.vertex(to)))
    }

    /// A shortest way from any of the sources to a vertex that `is_goal`, which is also told whether
    /// the way has come to an ECMP set.
    pub fn way(
        &self,
        sources: impl IntoIterator<Item = VertexId>,
        mut is_goal: impl FnMut(VertexId, bool) -> bool,
    ) -> Option<Way> {
        let graph = &self.analysis.graph;
        let sources = sources.into_iter().filter(|&source| (self.allowed)(graph.vertex(source)));
        let mut queue: VecDeque<(VertexId, bool)> = sources.map(|source| (source, false)).collect();
        let mut came_from: HashMap<_, _> = queue.iter().map(|&source| (source, None)).collect();
        while let Some(at @ (vertex, crossed)) = queue.pop_front() {
            self.analysis.class.plane.budget.charge(1 + graph.arcs(vertex).len());
            if is_goal(vertex, crossed) {
                let mut way: Way =
                    std::iter::successors(Some(at), |at| came_from[at]).map(|at| at.0).collect();
                way.reverse();
                return Some(way);
            }
            for to in self.next(vertex) {
                let next = (to, crossed || graph.vertex(to).switch().is_none());
                came_from.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    Some(at)
                });
            }
        }
        None
    }

    /// A shortest path from one of the states to an ending that is `chosen`, which is also told
    /// whether the path has left its first switch.
    pub fn path_to(&self, from: &[State], chosen: impl Fn(&Ending, bool) -> bool) -> Option<Path> {
        let mut found = None;
        let way = self.way(from.iter().map(|state| self.vertex_of(state)), |vertex, crossed| {
            let mut endings = self.analysis.graph.endings_at(vertex).iter();
            found = endings
                .find(|ending| chosen(ending, crossed) && self.bdd.holds(ending.set, &self.header));
            found.is_some()
        })?;
        let start = from.iter().find(|state| self.vertex_of(state) == way[0])?;
        Some(self.path(start, &way, found?.end, None))
    }

    /// Spells out a way from a state to an ending, or round a cycle until a state repeats.
    /// `forced` is the port to take from one vertex.
    pub fn path(
        &self,
        start: &State,
        way: &[VertexId],
        end: End,
        forced: Option<(VertexId, &str)>,
    ) -> Path {
        let Analysis { graph, view, .. } = self.analysis;
        let (mut state, mut seen, mut hops) = (start.clone(), HashSet::default(), Vec::new());
        let (mut stack, mut is_inside, mut crossed) = (StackId::PLAIN, false, false);
        let mut turns = (1..way.len()).filter(|&place| graph.vertex(way[place]).ends_a_hop());
        while seen.insert((state.clone(), stack, is_inside, crossed)) {
            let place = turns.next();
            let turn = place.map(|place| graph.vertex(way[place]).parts());
            let ingress = (!is_inside).then(|| view.ingress(state.switch, state.arrival.as_ref()));
            let Choice { rule, exits } =
                self.choice(state.switch, ingress, [stack, turn.map_or(stack, |it| it.0)]);
            let Some((place, (next_stack, spot))) = place.zip(turn) else {
                hops.push(self.hop(&state, stack, None, rule));
                return Path { end, hops };
            };
            is_inside = matches!(spot, Spot::Inside(_));
            if is_inside {
                hops.push(self.hop(&state, stack, None, rule));
                if next_stack == StackId::TOO_DEEP {
                    return Path { end: End::Loop, hops };
                }
                (state.arrival, stack) = (None, next_stack);
                continue;
            }
            let port = forced.filter(|&(from, _)| from == way[place - 1]).map(|(_, port)| port);
            let fits = |exit: &&Exit| match (way.get(place + 1), exit.end(), exit.to) {
                (Some(&next), None, Target::Ingress(ingress)) => {
                    graph.find(Vertex::at(next_stack, Spot::Ingress(ingress))) == Some(next)
                        && port.is_none_or(|port| port == exit.port)
                }
                (_, _, Target::Ingress(ingress)) if !(self.allowed)(Vertex::Ingress(ingress)) => {
                    false
                }
                (next, own_end, _) => next.is_none() && own_end == Some(end),
            };
            let exit = exits
                .iter()
                .find(fits)
                .expect("a port lies behind each arc and ending of a ecmp_set");
            let rule = exit.denied_by.map(|id| format!("out filter {id}: deny")).or(rule);
            hops.push(self.hop(&state, stack, Some(&exit.port), rule));
            let Some(Port::Link { peer, peer_port }) = exit.faces.filter(|_| exit.end().is_none())
            else {
                return Path { end, hops };
            };
            state = State { switch: *peer, arrival: Some(peer_port.clone()) };
            (stack, crossed) = (next_stack, true);
        }
        hops.push(self.hop(&state, stack, None, None));
        Path { end: End::Loop, hops }
    }

    fn hop(&self, state: &State, stack: StackId, out: Option<&str>, rule: Option<String>) -> Hop {
        let view = self.analysis.view;
        let rewritten = (stack != StackId::PLAIN).then(|| view.plane.stacks.get(stack));
        let headers = rewritten.iter().flat_map(|stack| {
            stack.outer.iter().rev().copied().chain([stack.inner.applied_to(&self.header)])
        });
        Hop {
            switch: view.network.switch_name(state.switch).clone(),
            arrival: state.arrival.clone(),
            out: out.map(Name::from),
            rule,
            headers: headers.map(|header| header.named(view.network)).collect(),
            ..Hop::default()
        }
    }

    /// The vertex that a permitted port leads to, on the way from a vertex of a switch to an ECMP set.
    pub fn beyond(&self, from: VertexId, ecmp_set: VertexId, port: &str) -> Option<VertexId> {
        let graph = &self.analysis.graph;
        let [(stack, spot), (next_stack, _)] = [from, ecmp_set].map(|id| graph.vertex(id).parts());
        let ingress = if let Spot::Ingress(ingress) = spot { Some(ingress) } else { None };
        let exits = self.choice(graph.vertex(from).switch()?, ingress, [stack, next_stack]).exits;
        let exit = exits.iter().find(|exit| exit.port == port && exit.end().is_none())?;
        let Target::Ingress(ingress) = exit.to else { return None };
        graph.find(Vertex::at(next_stack, Spot::Ingress(ingress)))
    }

    /// With no `ingress`, only the routes act. `stacks` are the packet's as it comes and as it leaves.
    fn choice(
        &self,
        switch: SwitchId,
        ingress: Option<Ingress>,
        stacks: [StackId; 2],
    ) -> Choice<'a> {
        let view = self.analysis.view;
        let [header, leaving] = stacks.map(|id| match id {
            StackId::PLAIN => self.header,
            _ => view.plane.stacks.get(id).outermost(&self.header),
        });
        let ingress_acl = ingress.map(|ingress| view.ingress_acl(ingress));
        let acting = |acl: &Acl, header: &Header| view.ranked(acl, &header.into()).first().copied();
        let filter = ingress_acl.and_then(|it| acting(it.acl.as_ref()?, &header));
        let elsewhere = (stacks[0] != StackId::PLAIN)
            .then(|| Class::over(view.plane, Dest::host(Key::of(&header))));
        let route = elsewhere.as_ref().unwrap_or(self.analysis.class).route(view.side, switch);
        let (action, rule) = match (filter, route.filter(|_| view.network.has_vrf(header.vrf))) {
            (Some(filter), _) if filter.rule.action != ActionId::PERMIT => {
                (view.plane.action(filter.rule), format!("filter {}", filter.id))
            }
            (_, Some((action, level))) => {
                (view.plane.action(action), format!("route {}", level.dest.prefix))
            }
            (_, None) => return Choice { rule: None, exits: Vec::new() },
        };
        let barred = ingress_acl.and_then(|it| it.barred.as_ref());
        let exits = view.live_ports(switch, action.forwarding(), barred).map(|(port, faces)| {
            let acl = view.config(switch).departures.way_of(Some(port)).acl.as_ref();
            let denying = acl
                .and_then(|acl| acting(acl, &leaving))
                .filter(|filter| filter.rule.action == ActionId::DENY);
            Exit {
                port: port.into(),
                faces,
                to: NextHop::of(view, switch, port).to,
                denied_by: denying.map(|filter| filter.id),
            }
        });
        let rule =
            if matches!(action, Action::Ports(_)) { rule } else { format!("{rule}: {action}") };
        Choice { rule: Some(rule), exits: exits.collect() }
    }
}
