//! What one class's graph says of each failure.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopcheck_model::{Casualty, End, Header, SwitchId};

use super::Grade;
use super::alike::Delivery;
use super::dominators::{Dominated, dominators, in_just_one, port_steps};
use super::elements::{Element, Elements};
use crate::sets::{Bdd, Set};
use crate::store::{Ingress, Side};
use crate::walk::{
    Analysis, Class, Graph, Mask, Spot, State, Target, Tracer, Vertex, VertexId, Walker,
};

/// Some headers fare so by a failure.
pub(super) struct Exposure {
    pub failure: Element,
    pub grade: Grade,
    /// One of them, unless longer prefixes hold them all.
    pub header: Option<Header>,
    /// Where that is: at its entry, or on the way from one that is in doubt.
    at: VertexId,
    /// How many entries have such a header. Each is counted for only one loss.
    pub entries: u64,
}

struct Entry {
    state: State,
    vertex: VertexId,
}

pub(super) struct Survey<'a> {
    pub analysis: Analysis<'a>,
    pub elements: &'a Elements,
    entries: Vec<Entry>,
    dominated: Vec<Dominated>,
    /// By vertex, the headers that come to it from an entry.
    reached: Vec<Set>,
    /// The switches that deliver, with the headers that each does, and with those that are its own.
    deliverers: BTreeMap<SwitchId, [Set; 2]>,
    doubt: Option<Doubt>,
}

/// All are by vertex.
struct Doubt {
    /// The headers whose rules are in doubt here, and those that may have other paths from here.
    met: Vec<Set>,
    unsure: Vec<Set>,
    /// By the paths that meet no doubt.
    firm: Vec<Dominated>,
}

/// The exposures so far, by failure and grade.
struct Findings<'a> {
    survey: &'a Survey<'a>,
    found: BTreeMap<(Element, Grade), Exposure>,
    spared: HashMap<Element, Set>,
    picked: HashMap<Set, Option<Header>>,
    /// Whether filters have been left out, so that it must allow for whatever they do.
    is_screening: bool,
}

impl<'a> Survey<'a> {
    /// From the entries of the `sources`, if that lists any, and otherwise from all.
    pub fn new(
        walker: &mut Walker,
        class: &'a Class<'a>,
        sources: &[SwitchId],
        elements: &'a Elements,
        doubts: &Mask,
    ) -> Self {
        let view = class.plane.view(Side::After);
        let all = view.network.switches().map(|it| it.0).take_while(|_| sources.is_empty());
        let states = Vec::from_iter(all.chain(sources.iter().copied()).flat_map(|switch| {
            let entries = view.config(switch).leading_entries().iter();
            entries.map(move |(index, arrival)| {
                let ingress = Ingress { switch, index: *index };
                (State { switch, arrival: arrival.clone() }, Vertex::Ingress(ingress))
            })
        }));
        let graph = Graph::explore(walker, view, class, states.iter().map(|it| it.1));
        let entries = Vec::from_iter(
            states.into_iter().map(|(state, root)| Entry { state, vertex: graph.id(root) }),
        );
        let analysis = Analysis::without_fates(view, class, graph);
        let graph = &analysis.graph;
        let dominated = dominators(walker, &analysis, elements, &[]);
        let reached =
            graph
                .forward(&mut walker.bdd, entries.iter().map(|it| (it.vertex, Set::ALL)), |_| true);
        let mut deliverers = BTreeMap::<_, [Set; 2]>::new();
        for ending in graph.endings().iter().filter(|it| it.end == End::Delivered) {
            let set = walker.bdd.and(ending.set, reached[ending.vertex]);
            let [all, own] = deliverers.entry(ending.switch).or_default();
            walker.bdd.grow_by(all, set);
            if delivery(class, ending.switch) != Some(Delivery::Onward) {
                walker.bdd.grow_by(own, set);
            }
        }
        let unsure = (!doubts.rules.is_empty()).then(|| analysis.unsure(walker, doubts));
        let doubt = unsure.filter(|all| all.iter().any(|it| !it.is_empty())).map(|unsure| {
            let met = Vec::from_iter(
                (0..graph.len()).map(|it| doubts.at(walker, view, class, graph.vertex(it))),
            );
            Doubt { firm: dominators(walker, &analysis, elements, &met), met, unsure }
        });
        Self { analysis, elements, entries, dominated, reached, deliverers, doubt }
    }

    /// A few of the switches that have entries, spread over the network.
    pub fn some_sources(&self) -> Vec<SwitchId> {
        let spread = [1, 3, 5].map(|sixths| self.entries.get(self.entries.len() * sixths / 6));
        let mut switches = Vec::from_iter(spread.into_iter().flatten().map(|it| it.state.switch));
        switches.dedup();
        switches
    }

    pub fn deliverers(&self) -> Vec<SwitchId> {
        self.deliverers.keys().copied().collect()
    }

    /// Has a screening allow for switches that only other entries' packets come to.
    pub fn allow_for(&mut self, deliverers: &[SwitchId]) {
        self.deliverers.extend(deliverers.iter().map(|&it| (it, [Set::ALL, Set::NONE])));
    }

    /// By all paths and, if there are doubts, by the firm ones.
    pub fn dominated(&self) -> impl Iterator<Item = &[Dominated]> {
        [&self.dominated[..]].into_iter().chain(self.doubt.as_ref().map(|it| &it.firm[..]))
    }

    /// For a graph that has all filters.
    pub fn exactly(&self, walker: &mut Walker) -> Vec<Exposure> {
        self.exposures(walker, false)
    }

    /// For one that lacks some. Whatever [`Self::exactly`] would find, this has one as grave.
    pub fn at_worst(&self, walker: &mut Walker) -> Vec<Exposure> {
        self.exposures(walker, true)
    }

    fn exposures(&self, walker: &mut Walker, is_screening: bool) -> Vec<Exposure> {
        let (found, spared, picked) = Default::default();
        let mut findings = Findings { survey: self, found, spared, picked, is_screening };
        findings.losses(&mut walker.bdd);
        findings.stranded_switches(walker);
        self.doubt.iter().for_each(|it| findings.doubts(walker, it));
        // An entry that is cut off has been counted among those that lose a path.
        findings.found.into_values().rev().collect()
    }

    /// With the switch that is in doubt, if it is unknown. One that survives needs no witness.
    pub fn witness(
        &self,
        bdd: &Bdd,
        exposure: &Exposure,
    ) -> Option<(Option<Casualty>, Option<SwitchId>)> {
        if exposure.grade == Grade::Lossy {
            return Some((None, None));
        }
        let (graph, header) = (&self.analysis.graph, exposure.header?);
        let tracer = Tracer::new(&self.analysis, bdd, header);
        let doubt = self.doubt.as_ref().filter(|_| exposure.grade == Grade::Unknown);
        let own = self.entries.iter().find(|it| it.vertex == exposure.at);
        let entry = own
            .filter(|it| doubt.is_none_or(|own| bdd.holds(own.unsure[it.vertex], &header)))
            .or_else(|| {
                let unsure = self.entries.iter().filter(|it| {
                    doubt.is_some_and(|own| bdd.holds(own.unsure[it.vertex], &header))
                });
                let way = tracer.way(unsure.map(|it| it.vertex), |it, _| it == exposure.at)?;
                self.entries.iter().find(|it| it.vertex == way[0])
            })?;
        let path =
            tracer.path_to(std::slice::from_ref(&entry.state), |it, _| it.end == End::Delivered);
        let doubted = doubt.and_then(|Doubt { met, unsure, .. }| {
            let is_last = |id| {
                bdd.holds(unsure[id], &header)
                    && !tracer.next(id).any(|it| bdd.holds(unsure[it], &header))
            };
            let way =
                tracer.way([entry.vertex], |id, _| bdd.holds(met[id], &header) || is_last(id))?;
            graph.vertex(*way.last()?).switch()
        });
        let header = header.named(self.analysis.view.network);
        Some((Some(Casualty { header, paths: Vec::from_iter(path) }), doubted))
    }

    /// Each is counted at the first of those that stand for it.
    fn entry_count(&self, switch: SwitchId) -> u64 {
        let wiring = self.analysis.view.wiring(switch);
        wiring.edges.len() as u64 + u64::from(wiring.is_source)
    }
}

fn delivery(class: &Class, switch: SwitchId) -> Option<Delivery> {
    let (rule, level) = class.route(Side::After, switch)?;
    Delivery::of(class.plane, rule, level.dest.prefix)
}

impl Findings<'_> {
    /// The headers that don't count for a failure: its switches' own, and its links' subnets.
    fn counting(&mut self, bdd: &mut Bdd, failure: Element, headers: Set) -> Set {
        let Survey { analysis: Analysis { class, .. }, elements, deliverers, .. } = self.survey;
        let spared = *self.spared.entry(failure).or_insert_with(|| {
            let own = elements.switches(failure).iter().map(|&it| match delivery(class, it) {
                Some(Delivery::Own) => Set::ALL,
                // What a filter delivers there may have come by a path that another denies.
                _ if self.is_screening => Set::NONE,
                _ => deliverers.get(&it).map_or(Set::NONE, |it| it[1]),
            });
            let mut all = Vec::from_iter(own);
            all.push(class.set_of(bdd, elements.subnets(class.plane, failure)));
            bdd.union(&all)
        });
        bdd.minus(headers, spared)
    }

    fn add(
        &mut self,
        bdd: &mut Bdd,
        (failure, grade): (Element, Grade),
        (at, set): (VertexId, Set),
        entries: u64,
    ) {
        if set.is_empty() {
            return;
        }
        let class = self.survey.analysis.class;
        let new = || Exposure { failure, grade, header: None, at, entries: 0 };
        let own = self.found.entry((failure, grade)).or_insert_with(new);
        own.entries += entries;
        if own.header.is_none() {
            (own.header, own.at) =
                (*self.picked.entry(set).or_insert_with(|| class.pick(bdd, set)), at);
        }
    }

    /// Calls `note` for each element that an entry needs for headers that count, with how many entries that adds.
    fn for_each_need(
        &mut self,
        bdd: &mut Bdd,
        all: &[Dominated],
        note: impl Fn(&mut Self, &mut Bdd, &Entry, Element, Set, u64),
    ) {
        let survey = self.survey;
        let mut counted = Vec::new();
        for alike in survey.entries.chunk_by(|a, b| a.state.switch == b.state.switch) {
            let switch = alike[0].state.switch;
            counted.clear();
            for entry in alike {
                for &(failure, set) in &all[entry.vertex].needs {
                    if Some(failure) == survey.elements.of_switch(switch) {
                        continue;
                    }
                    let set = self.counting(bdd, failure, set);
                    if !set.is_empty() {
                        let is_new = !counted.contains(&failure);
                        counted.extend(is_new.then_some(failure));
                        note(
                            self,
                            bdd,
                            entry,
                            failure,
                            set,
                            if is_new { survey.entry_count(switch) } else { 0 },
                        );
                    }
                }
            }
        }
    }

    fn losses(&mut self, bdd: &mut Bdd) {
        let survey = self.survey;
        self.for_each_need(bdd, &survey.dominated, |own, bdd, entry, failure, set, entries| {
            let doubt = survey.doubt.as_ref().filter(|_| !own.is_screening);
            let unsure = doubt.map_or(Set::NONE, |it| it.unsure[entry.vertex]);
            let (lost, doubted) = (bdd.minus(set, unsure), bdd.and(set, unsure));
            own.add(bdd, (failure, Grade::NeedsNewRoutes), (entry.vertex, lost), entries);
            own.add(bdd, (failure, Grade::Unknown), (entry.vertex, doubted), 0);
            let cut_off = own.cut_off(bdd, entry.state.switch, failure, lost);
            own.add(bdd, (failure, Grade::CutsOff), (entry.vertex, cut_off), 0);
        });
    }

    /// Those of the headers that no live link would lead to. Where an address has owners, only they count.
    fn cut_off(&self, bdd: &mut Bdd, from: SwitchId, failure: Element, headers: Set) -> Set {
        let Survey { analysis, elements, deliverers, .. } = self.survey;
        let (mut owned, mut joined, mut apart) = (Set::NONE, [Set::NONE; 2], Set::NONE);
        for (&switch, &[all, own]) in deliverers {
            owned = bdd.or(owned, own);
            match elements.parts(analysis.class.plane, failure, from, switch) {
                true => apart = bdd.or(apart, all),
                false => joined = [bdd.or(joined[0], all), bdd.or(joined[1], own)],
            }
        }
        if self.is_screening {
            return bdd.and(headers, apart);
        }
        let unowned = bdd.minus(joined[0], owned);
        let left = bdd.or(unowned, joined[1]);
        bdd.minus(headers, left)
    }

    /// The switches that get packets which they deliver by way of one link or neighbour, and have no other port for.
    fn stranded_switches(&mut self, walker: &mut Walker) {
        let Survey { analysis, elements, dominated, entries, reached, .. } = self.survey;
        let (graph, bdd) = (&analysis.graph, &mut walker.bdd);
        let failing = |id| graph.vertex(id).switch().and_then(|it| elements.of_switch(it));
        // Nothing comes by way of a drained switch.
        let past_a_drain = elements.drain().map(|_| {
            graph.forward(bdd, entries.iter().map(|it| (it.vertex, Set::ALL)), |it| {
                failing(it).is_none()
            })
        });
        let reached = past_a_drain.as_ref().unwrap_or(reached);
        let narrow = Vec::from_iter((0..graph.len()).map(|id| {
            let Spot::EcmpSet(ecmp_set) = graph.vertex(id).parts().1 else { return (None, false) };
            let mut peers = walker.ecmp_sets.next_hops(ecmp_set).map(|it| match it.to {
                Target::Ingress(ingress) => elements.of_switch(ingress.switch),
                _ => None,
            });
            let first = peers.next().flatten();
            (first.filter(|_| peers.clone().all(|it| it == first)), peers.next().is_none())
        }));
        for (id, &reached) in reached.iter().enumerate() {
            for arc in graph.arcs(id).iter().filter(|it| narrow[it.to()] != (None, false)) {
                let (peer, has_one_hop) = narrow[arc.to()];
                let set = walker.bdd.and(arc.set, dominated[arc.to()].delivered);
                let set = walker.bdd.and(set, reached);
                let mut failures =
                    Vec::from_iter(peer.filter(|&it| Some(it) != failing(id)).map(|it| (it, set)));
                if has_one_hop && elements.has_links && !set.is_empty() {
                    let steps = port_steps(walker, analysis, elements, id);
                    let sole = in_just_one(&mut walker.bdd, steps.iter().map(|it| it.set));
                    let sole = walker.bdd.and(sole, set);
                    failures.extend(
                        steps
                            .iter()
                            .filter_map(|it| Some((it.link?, walker.bdd.and(it.set, sole)))),
                    );
                }
                for (failure, set) in failures {
                    let set = self.counting(&mut walker.bdd, failure, set);
                    self.add(&mut walker.bdd, (failure, Grade::Lossy), (id, set), 0);
                }
            }
        }
    }

    /// A failure is unknown if it lies on a delivering path, and no path that meets no doubt avoids it.
    fn doubts(&mut self, walker: &mut Walker, Doubt { unsure, firm, .. }: &Doubt) {
        let survey @ Survey { analysis, elements, dominated, entries, .. } = self.survey;
        self.for_each_need(&mut walker.bdd, firm, |own, bdd, entry, failure, set, entries| {
            let set = bdd.and(set, unsure[entry.vertex]);
            own.add(bdd, (failure, Grade::Unknown), (entry.vertex, set), entries);
        });
        let unproved = |it: &Entry| {
            (it.vertex, walker.bdd.minus(dominated[it.vertex].delivered, firm[it.vertex].delivered))
        };
        let seeds = Vec::from_iter(entries.iter().map(unproved));
        let mut switches = Vec::from_iter(
            entries.iter().zip(&seeds).filter(|it| !it.1.1.is_empty()).map(|it| it.0.state.switch),
        );
        switches.dedup();
        let count: u64 = switches.iter().map(|&it| survey.entry_count(it)).sum();
        let (graph, drain) = (&analysis.graph, elements.drain());
        let is_drained = |id: &VertexId| {
            drain.is_some()
                && graph.vertex(*id).switch().is_some_and(|it| elements.of_switch(it) == drain)
        };
        let reached = graph.forward(
            &mut walker.bdd,
            seeds.into_iter().filter(|it| !is_drained(&it.0)),
            |_| true,
        );
        for id in (0..graph.len())
            .filter(|&it| !reached[it].is_empty() && graph.vertex(it).switch().is_some())
        {
            for step in port_steps(walker, analysis, elements, id) {
                let Some(to) = step.to else { continue };
                let set = walker.bdd.and(step.set, dominated[to].delivered);
                let set = walker.bdd.and(set, reached[id]);
                let peer = graph.vertex(to).switch().and_then(|it| elements.of_switch(it));
                for failure in step.link.into_iter().chain(peer) {
                    let set = self.counting(&mut walker.bdd, failure, set);
                    let known =
                        self.found.get(&(failure, Grade::Unknown)).map_or(0, |it| it.entries);
                    self.add(
                        &mut walker.bdd,
                        (failure, Grade::Unknown),
                        (id, set),
                        count.saturating_sub(known),
                    );
                }
            }
        }
    }
}
