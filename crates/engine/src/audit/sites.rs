//! The root causes of one class on one side of a step, with the findings in which each has a part.
//!
//! A verdict can't say whether a step makes one cause worse, since an entry's finding names none.

use std::collections::BTreeMap;

use hopcheck_core::Cause;
use hopcheck_model::{End, Expect, Fault, Kind, Name, Row, SwitchId};
use serde::{Deserialize, Serialize};

use super::causes::Cycle;
use crate::intents::{Breach, Breaches, cause_of};
use crate::sets::{Bdd, Set};
use crate::store::Side;
use crate::walk::{Comparison, Fate, Finding, VertexId, Walker};

/// Where root causes lie. Those that can take each other's place with no new finding share one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Site {
    /// The switch that loses packets.
    Loss(Name),
    /// The switch that denies what other paths deliver.
    Deny(Name),
    /// By its root cause.
    Loop(String),
    Intent(Name),
    /// Any loss of a header that nothing delivers. It has only the one finding, `dead end`.
    DeadEnd,
}

impl Site {
    /// The fault must have its paths.
    pub fn of(Fault { witness, cause, .. }: &Fault) -> Self {
        let last = || witness.hops().last().map(|it| it.switch.clone()).unwrap_or_default();
        match witness.kind {
            Kind::BlackHole => Self::Loss(last()),
            Kind::Inconsistent => Self::Deny(last()),
            Kind::Loop => Self::Loop(cause.clone()),
            Kind::Intent => Self::Intent(witness.intent.clone().unwrap_or_default()),
        }
    }

    pub fn topic(&self) -> (Kind, Option<&Name>) {
        match self {
            Self::Loss(_) | Self::DeadEnd => (Kind::BlackHole, None),
            Self::Deny(_) => (Kind::Inconsistent, None),
            Self::Loop(_) => (Kind::Loop, None),
            Self::Intent(id) => (Kind::Intent, Some(id)),
        }
    }

    pub fn switch(&self) -> Option<&Name> {
        if let Self::Loss(name) | Self::Deny(name) = self { Some(name) } else { None }
    }

    pub fn is_meant_by(&self, expect: &Expect) -> bool {
        let (kind, intent) = self.topic();
        expect.kind == kind && (expect.intent.is_none() || expect.intent.as_ref() == intent)
    }
}

/// A finding, less its header.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Mark {
    /// By its index in the comparison.
    Entry(usize, Row),
    Other(Finding),
    Breach(Breach),
}

pub(super) type Marks = BTreeMap<Mark, Set>;

/// One root cause, as if all headers were wanted.
pub(super) struct Root {
    pub site: Site,
    pub cause: String,
    pub lacks_a_route: bool,
    pub switches: Vec<SwitchId>,
    pub stands: Set,
    /// Its findings that are no entry's.
    pub marks: Marks,
    /// Where paths come to it.
    seeds: Vec<(VertexId, Set)>,
}

/// All of one topic.
pub(super) struct Roots<'a> {
    comparison: &'a Comparison<'a>,
    side: Side,
    kind: Kind,
    pub all: Vec<Root>,
}

impl<'a> Roots<'a> {
    pub fn new(
        walker: &mut Walker,
        (comparison, side): (&'a Comparison<'a>, Side),
        (kind, intent): (Kind, Option<&Name>),
    ) -> Self {
        let mut own = Self { comparison, side, kind, all: Vec::new() };
        own.all = match (kind, intent) {
            (_, Some(id)) => own.breach(walker, id).into_iter().collect(),
            (Kind::Loop, _) => own.cycles(walker),
            _ => own.endings(&mut walker.bdd),
        };
        own.all.retain(|it| !it.stands.is_empty());
        own
    }

    fn root(&self, cause: &Cause) -> Root {
        let network = self.comparison.sides[self.side].view.network;
        let name = |id: &SwitchId| network.switch_name(*id).clone();
        let (site, switches) = match cause {
            Cause::Cycle(all) => (Site::Loop(cause.describe(network)), all.clone()),
            Cause::Loss(id, ..) | Cause::LeakedLoss(id) => (Site::Loss(name(id)), vec![*id]),
            Cause::Deny(id, _) => (Site::Deny(name(id)), vec![*id]),
        };
        let lacks_a_route = cause.end() == End::NoRoute;
        Root { lacks_a_route, switches, ..Root::new(site, cause.describe(network)) }
    }

    fn breach(&self, walker: &mut Walker, id: &Name) -> Option<Root> {
        let analysis = &self.comparison.sides[self.side];
        let class = analysis.class;
        analysis.view.network.has_vrf(class.dest.vrf).then_some(())?;
        let mut root = Root::new(Site::Intent(id.clone()), cause_of(id));
        let breaches = Breaches::of(class, id, &class.plane.delta().refiltered)?;
        for (breach, set) in breaches.on(walker, self.side) {
            walker.bdd.grow_by(&mut root.stands, set);
            walker.bdd.grow_by(root.marks.entry(Mark::Breach(breach)).or_default(), set);
        }
        Some(root)
    }

    fn cycles(&self, walker: &mut Walker) -> Vec<Root> {
        let (analysis, mut all) = (&self.comparison.sides[self.side], BTreeMap::new());
        let starts = &self.comparison.starts[self.side];
        for Cycle { switches, headers, knot } in analysis.cycles(&mut walker.bdd, starts) {
            let root = all.entry(Cause::Cycle(switches)).or_insert_with_key(|it| self.root(it));
            walker.bdd.grow_by(&mut root.stands, headers);
            let own = knot.iter().map(|&(it, set)| (it, walker.bdd.and(set, headers)));
            let own = BTreeMap::from_iter(own);
            for (&vertex, &set) in &own {
                for (step, to, taken) in analysis.steps_from(walker, vertex) {
                    let taken = walker.bdd.and(set, taken);
                    let round = walker.bdd.and(taken, own.get(&to).copied().unwrap_or_default());
                    walker.bdd.grow_by(root.marks.entry(Mark::Other(step)).or_default(), round);
                }
            }
            root.seeds.extend(own);
        }
        all.into_values().collect()
    }

    fn endings(&self, bdd: &mut Bdd) -> Vec<Root> {
        let (analysis, mut all) = (&self.comparison.sides[self.side], BTreeMap::new());
        let failing = self.entries(bdd, Row::From, |_, _, set| set);
        if failing.is_empty() {
            return Vec::new();
        }
        let reach = analysis.graph.forward(bdd, failing.iter().copied(), |_| true);
        let is_a_loss = self.kind == Kind::BlackHole;
        let roots = Vec::from_iter(failing.iter().map(|it| it.0));
        let crossed = is_a_loss.then(|| analysis.reach(bdd, &roots).crossed);
        let is_own = |end: End| if is_a_loss { end.is_lost() } else { end == End::Denied };
        for ending in analysis.graph.endings().iter().filter(|it| is_own(it.end)) {
            let root = all.entry(analysis.cause_of(ending)).or_insert_with_key(|it| self.root(it));
            let set = bdd.and(reach[ending.vertex], ending.set);
            bdd.grow_by(&mut root.stands, set);
            root.seeds.push((ending.vertex, set));
            let Some(crossed) = &crossed else { continue };
            let dead = if ending.is_stuck() { crossed[ending.vertex] } else { Set::NONE };
            let dead = bdd.and(dead, set);
            for (finding, set) in [(Finding::At(ending.switch), set), (Finding::DeadEnd, dead)] {
                bdd.grow_by(root.marks.entry(Mark::Other(finding)).or_default(), set);
            }
        }
        all.into_values().collect()
    }

    /// The rows that an entry's finding can have.
    fn rows(&self) -> impl Iterator<Item = Row> {
        Fate::ROWS.into_iter().filter(|it| it.0 == self.kind).map(|it| it.1)
    }

    /// The entries' vertices, each with the `part` of the headers for which it has a finding.
    fn entries(
        &self,
        bdd: &mut Bdd,
        row: Row,
        mut part: impl FnMut(&mut Bdd, (Mark, VertexId), Set) -> Set,
    ) -> Vec<(VertexId, Set)> {
        let mut all = Vec::new();
        for (index, entry) in self.comparison.entries.iter().enumerate() {
            let Some(vertex) = entry.vertices[self.side] else { continue };
            let set = self.comparison.sides[self.side].fate(vertex).finding(bdd, self.kind, row);
            if !set.is_empty() {
                all.push((vertex, part(bdd, (Mark::Entry(index, row), vertex), set)));
            }
        }
        all
    }

    /// The findings in which the roots have a part, each for its set of `headers`.
    pub fn findings(&self, bdd: &mut Bdd, headers: &[Set]) -> Marks {
        let (mut marks, mut seeds) = (Marks::new(), Vec::new());
        for (root, &own) in self.all.iter().zip(headers).filter(|it| !it.1.is_empty()) {
            for (mark, &set) in &root.marks {
                let set = bdd.and(set, own);
                bdd.grow_by(marks.entry(mark.clone()).or_default(), set);
            }
            seeds.extend(root.seeds.iter().map(|&(vertex, set)| (vertex, bdd.and(set, own))));
        }
        if !seeds.is_empty() {
            let leads_there = self.comparison.sides[self.side].graph.backward(bdd, seeds, |_| true);
            for row in self.rows() {
                self.entries(bdd, row, |bdd, (mark, vertex), set| {
                    marks.insert(mark, bdd.and(set, leads_there[vertex]));
                    set
                });
            }
        }
        marks
    }

    /// For each root, the headers for which it has a part in a finding that isn't `known`.
    pub fn news(&self, bdd: &mut Bdd, known: impl Fn(&mut Bdd, &Mark) -> Set) -> Vec<Set> {
        let mut unknown = Vec::new();
        for row in self.rows() {
            unknown.extend(self.entries(bdd, row, |bdd, (mark, _), set| {
                let known = known(bdd, &mark);
                bdd.minus(set, known)
            }));
        }
        let reach = self.comparison.sides[self.side].graph.forward(bdd, unknown, |_| true);
        let news = |root: &Root| {
            let mut all = Set::NONE;
            for (mark, &set) in &root.marks {
                let known = known(bdd, mark);
                bdd.grow_by_excess(&mut all, set, known);
            }
            for &(vertex, set) in &root.seeds {
                let met = bdd.and(reach[vertex], set);
                bdd.grow_by(&mut all, met);
            }
            all
        };
        self.all.iter().map(news).collect()
    }
}

impl Root {
    fn new(site: Site, cause: String) -> Self {
        let (switches, stands, marks, seeds) = Default::default();
        Self { site, cause, lacks_a_route: false, switches, stands, marks, seeds }
    }
}
