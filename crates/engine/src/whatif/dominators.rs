//! For each vertex of a graph, the links and switches that lie on all its delivering paths, header by header.
//!
//! A header can avoid an element from a vertex if some step that doesn't use it leads to where it can. That is a
//! least fixed point, like the set of delivered headers, and it differs from that set for only a few elements.
//! So a vertex lists just those, each with the headers that can't avoid it.

use hopcheck_model::End;
use smallvec::SmallVec;

use super::elements::{Element, Elements};
use crate::sets::{Bdd, Set};
use crate::walk::{Analysis, Spot, Target, Vertex, VertexId, Walker};

#[derive(Clone, Default, PartialEq)]
pub(super) struct Dominated {
    pub delivered: Set,
    /// In order. No set is empty.
    pub needs: SmallVec<[(Element, Set); 2]>,
}

/// One way on from a vertex.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub set: Set,
    pub link: Option<Element>,
    /// With none it delivers.
    pub to: Option<VertexId>,
}

impl Dominated {
    /// For a vertex with these steps, each cut down to the headers that it delivers. `own` takes its switch.
    pub fn by_way_of(bdd: &mut Bdd, steps: &[Step], all: &[Self], own: Option<Element>) -> Self {
        let delivered = steps.iter().fold(Set::NONE, |all, it| bdd.or(all, it.set));
        // What all need, one step that delivers all must need.
        let whole = steps.iter().position(|it| it.set == delivered);
        let mut suspects = SmallVec::<[Element; 8]>::from_iter(own);
        for step in whole.map_or(steps, |it| &steps[it..=it]) {
            suspects.extend(step.link);
            suspects.extend(step.to.iter().flat_map(|&to| &all[to].needs).map(|it| it.0));
        }
        suspects.sort_unstable();
        suspects.dedup();
        let needs = suspects.into_iter().filter_map(|element| {
            let mut needing = delivered;
            for step in steps.iter().filter(|it| own != Some(element) && it.link != Some(element)) {
                let further = step.to.map_or(Set::NONE, |to| all[to].needing(element));
                let avoiding = bdd.minus(step.set, further);
                needing = bdd.minus(needing, avoiding);
                if needing.is_empty() {
                    break;
                }
            }
            (!needing.is_empty()).then_some((element, needing))
        });
        Self { delivered, needs: needs.collect() }
    }

    fn needing(&self, element: Element) -> Set {
        self.needs
            .binary_search_by_key(&element, |it| it.0)
            .map_or(Set::NONE, |it| self.needs[it].1)
    }
}

/// By vertex. No path goes on from a vertex for the headers that are `barred` there, if that lists any.
pub(super) fn dominators(
    walker: &mut Walker,
    analysis: &Analysis,
    elements: &Elements,
    barred: &[Set],
) -> Vec<Dominated> {
    let (graph, slots) = (&analysis.graph, analysis.view.network.switch_slots());
    let (all, has_one_way) = (vec![Dominated::default(); graph.len()], vec![false; graph.len()]);
    let mut pass = Pass {
        analysis,
        elements,
        all,
        has_one_way,
        has_a_needed_link: vec![false; slots],
        steps: Vec::new(),
    };
    for (members, is_cyclic) in graph.components() {
        let mut update = |walker: &mut Walker| {
            members.iter().fold(false, |any, &it| {
                any | pass.update(walker, it, barred.get(it).copied().unwrap_or_default())
            })
        };
        while update(walker) && is_cyclic && !walker.bdd.exhausted() {}
    }
    pass.all
}

/// A switch's vertex's steps out of its ports, which the graph itself doesn't tell apart.
pub(super) fn port_steps(
    walker: &mut Walker,
    analysis: &Analysis,
    elements: &Elements,
    id: VertexId,
) -> Vec<Step> {
    let (graph, vertex) = (&analysis.graph, analysis.graph.vertex(id));
    let switch = vertex.switch().expect("only a switch has ports");
    let steps = walker.port_steps(analysis.view, analysis.class, vertex).into_iter();
    let steps = steps.filter_map(|step| {
        let to = match step.to {
            Target::Ingress(it) => Some(graph.find(Vertex::at(step.stack, Spot::Ingress(it)))?),
            Target::Edge(_) => None,
            Target::Unlinked(_) => return None,
        };
        Some(Step { set: step.set, link: elements.of_link(switch, &step.port), to })
    });
    steps.collect()
}

/// The headers that just one of the sets holds.
pub(super) fn in_just_one(bdd: &mut Bdd, sets: impl Iterator<Item = Set>) -> Set {
    let (mut once, mut twice) = (Set::NONE, Set::NONE);
    for set in sets {
        let again = bdd.and(once, set);
        (once, twice) = (bdd.or(once, set), bdd.or(twice, again));
        if twice == Set::ALL {
            break;
        }
    }
    bdd.minus(once, twice)
}

struct Pass<'a> {
    analysis: &'a Analysis<'a>,
    elements: &'a Elements,
    all: Vec<Dominated>,
    /// By ECMP set, whether some header is delivered by way of just one of its next hops.
    has_one_way: Vec<bool>,
    /// By switch, whether some vertex so far needs one of its links.
    has_a_needed_link: Vec<bool>,
    /// Those of the vertex at hand that deliver, each cut down to the headers that it does.
    steps: Vec<Step>,
}

impl Pass<'_> {
    /// Says whether anything has changed.
    fn update(&mut self, walker: &mut Walker, id: VertexId, barred: Set) -> bool {
        self.find_steps(walker, id, barred);
        let (bdd, switch) = (&mut walker.bdd, self.analysis.graph.vertex(id).switch());
        bdd.spend(1 + self.steps.len() / 8);
        let new = Dominated::by_way_of(
            bdd,
            &self.steps,
            &self.all,
            switch.and_then(|it| self.elements.of_switch(it)),
        );
        for end in new.needs.iter().flat_map(|it| self.elements.ends(it.0)) {
            self.has_a_needed_link[end.index()] = true;
        }
        let has_one_way =
            switch.is_none() && !in_just_one(bdd, self.steps.iter().map(|it| it.set)).is_empty();
        let has_changed = self.all[id] != new || self.has_one_way[id] != has_one_way;
        (self.all[id], self.has_one_way[id]) = (new, has_one_way);
        has_changed
    }

    /// It goes port by port only if a link of this switch may be needed: as the one way on, or further along the others.
    fn find_steps(&mut self, walker: &mut Walker, id: VertexId, barred: Set) {
        let graph = &self.analysis.graph;
        let by_port = self.elements.has_links
            && graph.vertex(id).switch().is_some_and(|switch| {
                self.has_a_needed_link[switch.index()]
                    || graph.arcs(id).iter().any(|it| self.has_one_way[it.to()])
            });
        self.steps.clear();
        if by_port {
            self.steps.extend(port_steps(walker, self.analysis, self.elements, id));
        }
        let arcs =
            graph.arcs(id).iter().filter(|it| !by_port || graph.vertex(it.to()).switch().is_some());
        self.steps.extend(arcs.map(|it| Step { set: it.set, link: None, to: Some(it.to()) }));
        let deliveries = graph.endings_at(id).iter().filter(|it| it.end == End::Delivered);
        self.steps.extend(deliveries.map(|it| Step { set: it.set, link: None, to: None }));
        self.steps.retain_mut(|step| {
            let onward = step.to.map_or(Set::ALL, |to| self.all[to].delivered);
            let set = walker.bdd.and(step.set, onward);
            step.set = walker.bdd.minus(set, barred);
            !step.set.is_empty()
        });
    }
}
