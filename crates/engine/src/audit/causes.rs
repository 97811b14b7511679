//! The root causes of one class's findings.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use hopcheck_core::{Cause, Denier};
use hopcheck_model::{End, Header, Kind, Port, Row, SwitchId, Violation};

use super::local::excused;
use crate::sets::{Bdd, Set};
use crate::store::Side;
use crate::walk::{
    Analysis, Class, Ending, Finding, Spot, State, Tracer, Vertex, VertexId, Walker,
};

/// A class's graph from all starts, after the open step if there is one.
pub(crate) struct Standing<'a> {
    pub analysis: Analysis<'a>,
    /// The leading entries, then every switch with no arrival port.
    starts: Vec<State>,
    start_vertices: Vec<VertexId>,
    entry_count: usize,
    /// For no route, and for other losses. [`Self::causes`] works them out, if anything is lost.
    excused: OnceCell<[Set; 2]>,
}

impl<'a> Standing<'a> {
    pub fn new(walker: &mut Walker, class: &'a Class<'a>) -> Self {
        let switches: Vec<SwitchId> =
            class.plane.network().switches().map(|(switch, _)| switch).collect();
        Self::of_switches(walker, class, &switches)
    }

    /// From the starts of only these switches.
    pub fn of_switches(walker: &mut Walker, class: &'a Class<'a>, switches: &[SwitchId]) -> Self {
        let view = class.plane.view(Side::After);
        let switches = || switches.iter().copied();
        let entries = switches().flat_map(|switch| {
            view.config(switch)
                .leading_entries()
                .iter()
                .map(move |(_, arrival)| State { switch, arrival: arrival.clone() })
        });
        let mut starts: Vec<State> = entries.collect();
        let entry_count = starts.len();
        starts.extend(switches().map(|switch| State { switch, arrival: None }));
        Self::of_states(walker, class, starts, entry_count)
    }

    fn of_states(
        walker: &mut Walker,
        class: &'a Class<'a>,
        starts: Vec<State>,
        entry_count: usize,
    ) -> Self {
        let view = class.plane.view(Side::After);
        let roots: Vec<Vertex> = starts.iter().map(|state| state.vertex(view)).collect();
        let analysis = Analysis::new(walker, view, class, roots.iter().copied());
        let start_vertices = roots.into_iter().map(|root| analysis.graph.id(root)).collect();
        Self { analysis, starts, start_vertices, entry_count, excused: OnceCell::new() }
    }

    /// Each cause with the headers for which it stands. Unwanted headers count only for dead ends.
    pub fn causes(&self, walker: &mut Walker) -> BTreeMap<Cause, Set> {
        let (analysis, bdd) = (&self.analysis, &mut walker.bdd);
        let entries = &self.start_vertices[..self.entry_count];
        let mut causes = self.cycles(bdd);
        let mut add = |bdd: &mut Bdd, cause: Cause, set: Set| {
            if !set.is_empty() {
                bdd.grow_by(causes.entry(cause).or_default(), set);
            }
        };

        let endings = || analysis.graph.endings().iter();
        if entries.iter().any(|&entry| !analysis.fate(entry).lost.is_empty()) {
            let reach = analysis.reach(bdd, entries);
            let wanted = !analysis.undelivered(bdd, &self.start_vertices, Set::ALL);
            self.excused.get_or_init(|| {
                [End::NoRoute, End::Discard]
                    .map(|end| excused(walker, analysis, &self.start_vertices, end))
            });
            let bdd = &mut walker.bdd;
            for ending in endings().filter(|ending| ending.end.is_lost()) {
                let wanted = bdd.minus(wanted, self.excused(ending.end));
                let mut counted = bdd.and(reach.any[ending.vertex], wanted);
                bdd.grow_by(
                    &mut counted,
                    if ending.is_stuck() { reach.crossed[ending.vertex] } else { Set::NONE },
                );
                let set = bdd.and(counted, ending.set);
                add(bdd, self.analysis.cause_of(ending), set);
            }
        }

        let bdd = &mut walker.bdd;
        let mixed = entries.iter().map(|&entry| {
            (entry, analysis.fate(entry).finding(bdd, Kind::Inconsistent, Row::From))
        });
        let mixed: Vec<(VertexId, Set)> = mixed.collect();
        let reach = analysis.graph.forward(bdd, mixed, |_| true);
        for ending in endings().filter(|ending| ending.end == End::Denied) {
            let set = bdd.and(reach[ending.vertex], ending.set);
            add(bdd, self.analysis.cause_of(ending), set);
        }
        causes
    }

    /// The headers whose loss in this way counts only at a dead end, since their prefix is local.
    pub fn excused(&self, end: End) -> Set {
        self.excused.get().map_or(Set::NONE, |it| it[usize::from(end != End::NoRoute)])
    }

    /// Just the causes that are cycles.
    pub fn cycles(&self, bdd: &mut Bdd) -> BTreeMap<Cause, Set> {
        let mut causes = BTreeMap::new();
        for Cycle { switches, headers, .. } in self.analysis.cycles(bdd, &self.start_vertices) {
            bdd.grow_by(causes.entry(Cause::Cycle(switches)).or_default(), headers);
        }
        causes
    }

    /// `header` must be one for which the cause stands.
    pub fn witness(&self, bdd: &Bdd, cause: &Cause, header: Header) -> Violation {
        let tracer = Tracer::new(&self.analysis, bdd, header);
        let entries = &self.starts[..self.entry_count];
        let is_cause = |ending: &Ending| {
            ending.end != End::Delivered && self.analysis.cause_of(ending) == *cause
        };
        let delivered = |&start: &VertexId| bdd.holds(self.analysis.fate(start).delivered, &header);
        let witness = match cause {
            Cause::Cycle(switches) => {
                let among = |vertex: Vertex| {
                    vertex.switch().is_none_or(|switch| switches.binary_search(&switch).is_ok())
                };
                let steps = switches.iter().flat_map(|&switch| {
                    let ports = self.analysis.view.network.switch(switch).ports.iter();
                    let links = ports.filter(|(_, port)| matches!(port, Port::Link { peer, .. } if among(Vertex::Routes(*peer))));
                    links.map(move |(port, _)| Finding::On(switch, port.clone())).chain([Finding::Inside(switch)])
                });
                steps.into_iter().find_map(|step| tracer.witness(&step, entries, &self.starts))
            }
            Cause::Loss(..) | Cause::LeakedLoss(_) => {
                let wanted = self.start_vertices.iter().any(delivered)
                    && !bdd.holds(self.excused(cause.end()), &header);
                let path = tracer
                    .path_to(entries, |ending, crossed| is_cause(ending) && (wanted || crossed));
                let row = if wanted { Row::At } else { Row::DeadEnd };
                path.map(|path| Violation {
                    finding: Some(row),
                    ..tracer.violation(Kind::BlackHole, vec![path])
                })
            }
            Cause::Deny(..) => {
                let places =
                    (0..self.entry_count).filter(|&place| delivered(&self.start_vertices[place]));
                let delivering: Vec<State> = places.map(|place| entries[place].clone()).collect();
                tracer.path_to(&delivering, |ending, _| is_cause(ending)).and_then(|denied| {
                    let switch = self.analysis.view.network.switch_id(&denied.hops[0].switch)?;
                    let entry = State { switch, arrival: denied.hops[0].arrival.clone() };
                    let paths = vec![
                        tracer.path_to(&[entry], |ending, _| ending.end == End::Delivered)?,
                        denied,
                    ];
                    Some(Violation {
                        finding: Some(Row::From),
                        ..tracer.violation(Kind::Inconsistent, paths)
                    })
                })
            }
        };
        let mut witness = witness.expect("a cause has a path that shows it");
        witness.blame_the_last_rule();
        witness
    }
}

/// Headers that go round just these switches of a knot.
pub(super) struct Cycle {
    pub switches: Vec<SwitchId>,
    pub headers: Set,
    /// The knot's vertices, each with all the headers that go round it.
    pub knot: Rc<[(VertexId, Set)]>,
}

impl Analysis<'_> {
    /// Those that the starts lead to.
    pub(super) fn cycles(&self, bdd: &mut Bdd, starts: &[VertexId]) -> Vec<Cycle> {
        let mut cycles = Vec::new();
        let graph = &self.graph;
        let knots = graph.knots(bdd);
        let starts = starts.iter().filter(|_| !knots.is_empty()).map(|&start| (start, Set::ALL));
        let reach = graph.forward(bdd, starts, |_| true);
        for knot in knots {
            // A header is on a cycle of the knot if that has one of its ECMP sets and one of its switches.
            let (mut by_switch, mut at_ecmp_sets) = (BTreeMap::<SwitchId, Set>::new(), Set::NONE);
            for (&vertex, &set) in &knot {
                let set = bdd.and(set, reach[vertex]);
                let total = graph
                    .vertex(vertex)
                    .switch()
                    .filter(|_| !graph.vertex(vertex).ends_a_hop())
                    .map_or(&mut at_ecmp_sets, |switch| by_switch.entry(switch).or_default());
                bdd.grow_by(total, set);
            }
            let mut parts = vec![(Vec::new(), at_ecmp_sets)];
            for (switch, through) in by_switch {
                let split = parts.into_iter().flat_map(|(switches, set): (Vec<SwitchId>, Set)| {
                    [
                        ([&switches[..], &[switch]].concat(), bdd.and(set, through)),
                        (switches, bdd.minus(set, through)),
                    ]
                });
                parts = split.filter(|(_, set)| !set.is_empty()).collect();
            }
            let knot = Rc::from_iter(knot);
            parts.retain(|(switches, _)| !switches.is_empty());
            cycles.extend(parts.into_iter().map(|(switches, headers)| Cycle {
                switches,
                headers,
                knot: knot.clone(),
            }));
        }
        cycles
    }

    /// Of an ending that loses or denies.
    pub(super) fn cause_of(&self, ending: &Ending) -> Cause {
        let (stack, spot) = self.graph.vertex(ending.vertex).parts();
        let route = match self.class.under(stack) {
            Some(class) => class.route(self.view.side, ending.switch).map(|(_, level)| level.dest),
            None if ending.end == End::Discard && !ending.by_filter => {
                return Cause::LeakedLoss(ending.switch);
            }
            None => None,
        };
        match (ending.end, spot) {
            (End::Denied, Spot::EcmpSet(_)) => Cause::Deny(ending.switch, Denier::OutFilter),
            (End::Denied, _) if ending.by_filter => Cause::Deny(ending.switch, Denier::InFilter),
            (End::Denied, _) => Cause::Deny(ending.switch, Denier::Route),
            (end, _) => Cause::Loss(
                ending.switch,
                end,
                route.filter(|_| end == End::Discard && !ending.by_filter),
            ),
        }
    }
}
