//! The findings of one class, on one side of a step.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{End, Kind, Name, Row, SwitchId};

use super::{Class, Ending, Graph, Spot, Target, Vertex, VertexId, Walker};
use crate::sets::{Bdd, Set};
use crate::store::View;

/// A switch and an arrival port, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct State {
    pub switch: SwitchId,
    pub arrival: Option<Name>,
}

impl State {
    pub fn vertex(&self, view: View) -> Vertex {
        Vertex::Ingress(view.ingress(self.switch, self.arrival.as_ref()))
    }
}

/// A finding, less its header.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Finding {
    /// `row` is `From` or `CutsOff`.
    Entry {
        kind: Kind,
        row: Row,
        entry: State,
    },
    On(SwitchId, Name),
    /// The row `on`, for the step from a rewrite to the switch's routes.
    Inside(SwitchId),
    At(SwitchId),
    DeadEnd,
}

impl Finding {
    pub fn kind(&self) -> Kind {
        match self {
            Finding::Entry { kind, .. } => *kind,
            Finding::On(..) | Finding::Inside(_) => Kind::Loop,
            Finding::At(_) | Finding::DeadEnd => Kind::BlackHole,
        }
    }

    pub fn row(&self) -> Row {
        match self {
            Finding::Entry { row, .. } => *row,
            Finding::On(..) | Finding::Inside(_) => Row::On,
            Finding::At(_) => Row::At,
            Finding::DeadEnd => Row::DeadEnd,
        }
    }

    /// Whether it counts only for headers that are delivered from somewhere.
    pub fn needs_wanted(&self) -> bool {
        self.kind() == Kind::BlackHole && *self != Finding::DeadEnd
    }
}

/// The headers of which some path from a vertex ends in each way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Fate {
    pub delivered: Set,
    pub denied: Set,
    pub lost: Set,
    pub looping: Set,
}

impl Fate {
    /// The findings that an entry can have, the gravest of each kind first.
    pub const ROWS: [(Kind, Row); 5] = [
        (Kind::Loop, Row::CutsOff),
        (Kind::Loop, Row::From),
        (Kind::BlackHole, Row::CutsOff),
        (Kind::BlackHole, Row::From),
        (Kind::Inconsistent, Row::From),
    ];

    /// The headers for which an entry with this fate has one of [`Self::ROWS`].
    pub fn finding(self, bdd: &mut Bdd, kind: Kind, row: Row) -> Set {
        let failing = match kind {
            Kind::Loop => self.looping,
            Kind::BlackHole => self.lost,
            Kind::Inconsistent => return bdd.and(self.delivered, self.denied),
            Kind::Intent => unreachable!("intents have findings of their own"),
        };
        if row == Row::CutsOff { bdd.minus(failing, self.delivered) } else { failing }
    }
}

impl Ending {
    /// Whether the switch had nowhere to send the packet. Past a link, that is a dead end.
    pub fn is_stuck(&self) -> bool {
        matches!(self.end, End::NoRoute | End::NoLivePort | End::UnlinkedPort)
    }
}

/// The headers that come to each vertex from some roots.
pub(crate) struct Reach {
    pub any: Vec<Set>,
    /// By way of a link. At an ECMP set, by any way, since its unlinked ports are dead ends at once.
    pub crossed: Vec<Set>,
}

pub(crate) struct Analysis<'a> {
    pub view: View<'a>,
    pub class: &'a Class<'a>,
    pub graph: Graph,
    fates: [Vec<Set>; 4],
}

impl<'a> Analysis<'a> {
    pub fn new(
        walker: &mut Walker,
        view: View<'a>,
        class: &'a Class<'a>,
        roots: impl IntoIterator<Item = Vertex>,
    ) -> Self {
        let graph = Graph::explore(walker, view, class, roots);
        Self::of(walker, view, class, graph)
    }

    pub fn of(walker: &mut Walker, view: View<'a>, class: &'a Class<'a>, graph: Graph) -> Self {
        let bdd = &mut walker.bdd;
        let fates = [
            graph.ending_in(bdd, |ending| ending.end == End::Delivered),
            graph.ending_in(bdd, |ending| ending.end == End::Denied),
            graph.ending_in(bdd, |ending| ending.end.is_lost()),
            graph.looping(bdd),
        ];
        Self { view, class, graph, fates }
    }

    /// Enough for a [`Tracer`](super::Tracer), but nothing that asks for a fate.
    pub fn without_fates(view: View<'a>, class: &'a Class<'a>, graph: Graph) -> Self {
        Self { view, class, graph, fates: Default::default() }
    }

    #[inline]
    pub fn fate(&self, vertex: VertexId) -> Fate {
        let [delivered, denied, lost, looping] = self.fates.each_ref().map(|sets| sets[vertex]);
        Fate { delivered, denied, lost, looping }
    }

    /// Those of the headers that no path from any of these vertices delivers.
    pub fn undelivered(&self, bdd: &mut Bdd, from: &[VertexId], mut headers: Set) -> Set {
        for &vertex in from {
            headers = bdd.minus(headers, self.fate(vertex).delivered);
            if headers.is_empty() {
                break;
            }
        }
        headers
    }

    pub fn reach(&self, bdd: &mut Bdd, roots: &[VertexId]) -> Reach {
        let any = self.graph.forward(bdd, roots.iter().map(|&root| (root, Set::ALL)), |_| true);
        let needed = self.graph.endings().iter().any(Ending::is_stuck);
        let ecmp_sets = (0..self.graph.len())
            .filter(|&vertex| needed && self.graph.vertex(vertex).switch().is_none());
        let crossed =
            self.graph.forward(bdd, ecmp_sets.map(|ecmp_set| (ecmp_set, any[ecmp_set])), |_| true);
        Reach { any, crossed }
    }

    /// The findings `at` and `dead end`, if these vertices were the entries.
    pub fn losses(&self, bdd: &mut Bdd, entries: &[VertexId]) -> BTreeMap<Finding, Set> {
        let mut findings = BTreeMap::new();
        if entries.iter().all(|&entry| self.fate(entry).lost.is_empty()) {
            return findings;
        }
        let reach = self.reach(bdd, entries);
        for ending in self.graph.endings().iter().filter(|ending| ending.end.is_lost()) {
            add(
                bdd,
                &mut findings,
                Finding::At(ending.switch),
                reach.any[ending.vertex],
                ending.set,
            );
            if ending.is_stuck() {
                add(bdd, &mut findings, Finding::DeadEnd, reach.crossed[ending.vertex], ending.set);
            }
        }
        findings
    }

    /// The findings `on`, if these vertices were the starts.
    pub fn cycle_steps(&self, walker: &mut Walker, starts: &[VertexId]) -> BTreeMap<Finding, Set> {
        let mut findings = BTreeMap::new();
        if starts.iter().all(|&start| self.fate(start).looping.is_empty()) {
            return findings;
        }
        let reach = self.graph.forward(
            &mut walker.bdd,
            starts.iter().map(|&start| (start, Set::ALL)),
            |_| true,
        );
        // A step counts only for the cycles that never take off the header that it is taken under.
        let depths: BTreeSet<u32> =
            (0..self.graph.len()).map(|id| self.graph.vertex(id).depth()).collect();
        for depth in depths {
            let part = (depth > 0).then(|| self.graph.at_depth(depth));
            for knot in part.as_ref().unwrap_or(&self.graph).knots(&mut walker.bdd) {
                for (&vertex, &here) in
                    knot.iter().filter(|it| self.graph.vertex(*it.0).depth() == depth)
                {
                    let here = walker.bdd.and(here, reach[vertex]);
                    for (finding, to, set) in self.steps_from(walker, vertex) {
                        let both = walker.bdd.and(here, knot.get(&to).copied().unwrap_or_default());
                        add(&mut walker.bdd, &mut findings, finding, both, set);
                    }
                }
            }
        }
        findings
    }

    /// Each step from a vertex to another state: the finding if it is on a cycle, and where it leads.
    pub fn steps_from(&self, walker: &mut Walker, id: VertexId) -> Vec<(Finding, VertexId, Set)> {
        let (graph, vertex) = (&self.graph, self.graph.vertex(id));
        let Some(switch) = vertex.switch() else { return Vec::new() };
        let links =
            walker.port_steps(self.view, self.class, vertex).into_iter().filter_map(|step| {
                let Target::Ingress(ingress) = step.to else { return None };
                let to = graph.find(Vertex::at(step.stack, Spot::Ingress(ingress)))?;
                Some((Finding::On(switch, step.port), to, step.set))
            });
        let inside = graph
            .arcs(id)
            .iter()
            .filter(|arc| matches!(graph.vertex(arc.to()).parts().1, Spot::Inside(_)));
        links.chain(inside.map(|arc| (Finding::Inside(switch), arc.to(), arc.set))).collect()
    }
}

fn add(
    bdd: &mut Bdd,
    findings: &mut BTreeMap<Finding, Set>,
    finding: Finding,
    arriving: Set,
    acted_on: Set,
) {
    let set = bdd.and(arriving, acted_on);
    if !set.is_empty() {
        bdd.grow_by(findings.entry(finding).or_default(), set);
    }
}
