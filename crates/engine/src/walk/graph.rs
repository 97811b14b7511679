//! One class's forwarding graph, as far as it can be reached from some roots.
//!
//! For any one header, the paths along arcs whose sets hold it are exactly its paths through the
//! network, with states that behave alike merged.

use foldhash::HashMap;
use hopcheck_model::{End, SwitchId};
use smallvec::SmallVec;

use super::EcmpSetId;
use super::cycles::Components;
use crate::sets::{Bdd, Set};
use crate::store::{Ingress, StackId};

pub(crate) type VertexId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Vertex {
    /// The states behind an arrival ingress. One that just permits the class is its `Routes` instead.
    Ingress(Ingress),
    /// A switch's route lookup.
    Routes(SwitchId),
    /// The ports of an action, perhaps of many switches. Each arc from it crosses a link.
    EcmpSet(EcmpSetId),
    /// Any of those for a packet that has other headers than it started with, or a step inside.
    Rewritten(StackId, Spot),
}

/// A vertex, less the packet's headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Spot {
    Ingress(Ingress),
    Routes(SwitchId),
    EcmpSet(EcmpSetId),
    /// The step from a rewrite to the switch's `Routes`.
    Inside(SwitchId),
}

impl Vertex {
    #[inline]
    pub fn at(stack: StackId, spot: Spot) -> Self {
        match (stack, spot) {
            (StackId::PLAIN, Spot::Ingress(ingress)) => Vertex::Ingress(ingress),
            (StackId::PLAIN, Spot::Routes(switch)) => Vertex::Routes(switch),
            (StackId::PLAIN, Spot::EcmpSet(ecmp_set)) => Vertex::EcmpSet(ecmp_set),
            _ => Vertex::Rewritten(stack, spot),
        }
    }

    #[inline]
    pub fn parts(self) -> (StackId, Spot) {
        match self {
            Vertex::Ingress(ingress) => (StackId::PLAIN, Spot::Ingress(ingress)),
            Vertex::Routes(switch) => (StackId::PLAIN, Spot::Routes(switch)),
            Vertex::EcmpSet(ecmp_set) => (StackId::PLAIN, Spot::EcmpSet(ecmp_set)),
            Vertex::Rewritten(stack, spot) => (stack, spot),
        }
    }

    /// `None` for an ECMP set.
    pub fn switch(self) -> Option<SwitchId> {
        match self.parts().1 {
            Spot::Ingress(Ingress { switch, .. }) | Spot::Routes(switch) | Spot::Inside(switch) => {
                Some(switch)
            }
            Spot::EcmpSet(_) => None,
        }
    }

    /// Whether a hop ends by coming here. Every cycle has such a vertex, and one that isn't.
    pub fn ends_a_hop(self) -> bool {
        matches!(self.parts().1, Spot::EcmpSet(_) | Spot::Inside(_))
    }

    /// How many outer headers the packet has.
    pub fn depth(self) -> u32 {
        self.parts().0.depth()
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrow {
    pub(super) to: u32,
    pub set: Set,
}

impl Arrow {
    #[inline]
    pub fn to(self) -> VertexId {
        self.to as VertexId
    }
}

/// Paths of these headers end at this vertex.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ending {
    pub vertex: VertexId,
    pub switch: SwitchId,
    pub end: End,
    /// Whether an `in` filter's action did it.
    pub by_filter: bool,
    pub set: Set,
}

#[derive(Default)]
pub(crate) struct Graph {
    pub(super) vertices: Vec<Vertex>,
    pub(super) ids: HashMap<Vertex, u32>,
    /// Where each vertex's arcs begin, and then their number.
    pub(super) arc_starts: Vec<u32>,
    pub(super) arcs: Vec<Arrow>,
    /// In vertex order.
    pub(super) endings: Vec<Ending>,
    pub(super) components: Components,
}

impl Graph {
    pub fn len(&self) -> usize {
        self.vertices.len()
    }

    pub fn vertex(&self, id: VertexId) -> Vertex {
        self.vertices[id]
    }

    /// `None` if no root leads there.
    pub fn find(&self, vertex: Vertex) -> Option<VertexId> {
        self.ids.get(&vertex).map(|&id| id as VertexId)
    }

    /// Of a root, or of something that a root is known to lead to.
    pub fn id(&self, vertex: Vertex) -> VertexId {
        self.find(vertex).expect("the vertex was explored")
    }

    #[inline]
    pub fn arcs(&self, from: VertexId) -> &[Arrow] {
        &self.arcs[self.arc_starts[from] as usize..self.arc_starts[from + 1] as usize]
    }

    /// The same, for a pass that carries sets along them.
    #[inline]
    pub(super) fn paid_arcs(&self, bdd: &mut Bdd, from: VertexId) -> &[Arrow] {
        let arcs = self.arcs(from);
        bdd.spend(1 + arcs.len() / 8);
        arcs
    }

    pub fn endings(&self) -> &[Ending] {
        &self.endings
    }

    /// For each vertex, the headers with a path from it to one of the chosen endings.
    pub fn ending_in(&self, bdd: &mut Bdd, mut chosen: impl FnMut(&Ending) -> bool) -> Vec<Set> {
        let seeds = self.endings.iter().filter(|ending| chosen(ending));
        self.backward(bdd, seeds.map(|ending| (ending.vertex, ending.set)), |_| true)
    }

    /// For each vertex, the headers with a path from it to a seed that holds them, on which every
    /// vertex before the seed is `passable`.
    pub fn backward(
        &self,
        bdd: &mut Bdd,
        seeds: impl IntoIterator<Item = (VertexId, Set)>,
        passable: impl Fn(VertexId) -> bool,
    ) -> Vec<Set> {
        let (mut sets, any) = self.seeded(bdd, seeds);
        for (members, cyclic) in self.components.iter().take_while(|_| any) {
            settle(bdd, cyclic, |bdd| {
                let mut grew = false;
                for &vertex in members.iter().filter(|&&vertex| passable(vertex)) {
                    let onward = self.onward(bdd, vertex, &sets);
                    grew |= bdd.grow_by(&mut sets[vertex], onward);
                }
                grew
            });
        }
        sets
    }

    /// For each vertex, the headers that come to it from a seed that holds them, on a path that
    /// leaves only `passable` vertices.
    pub fn forward(
        &self,
        bdd: &mut Bdd,
        seeds: impl IntoIterator<Item = (VertexId, Set)>,
        passable: impl Fn(VertexId) -> bool,
    ) -> Vec<Set> {
        let (mut sets, any) = self.seeded(bdd, seeds);
        for (members, cyclic) in self.components.iter().rev().take_while(|_| any) {
            settle(bdd, cyclic, |bdd| {
                let mut grew = false;
                for &vertex in members.iter().rev().filter(|&&vertex| passable(vertex)) {
                    for arc in self.paid_arcs(bdd, vertex) {
                        let passing = bdd.and(sets[vertex], arc.set);
                        grew |= bdd.grow_by(&mut sets[arc.to()], passing);
                    }
                }
                grew
            });
        }
        sets
    }

    /// For each vertex, the headers with a path from it that loops.
    pub fn looping(&self, bdd: &mut Bdd) -> Vec<Set> {
        let mut sets = vec![Set::NONE; self.len()];
        for (members, cyclic) in self.components.iter().skip_while(|&(_, cyclic)| !cyclic) {
            // A header loops if it can go on for ever, so this is a greatest fixed point.
            members.iter().for_each(|&vertex| sets[vertex] = Set::ALL);
            settle(bdd, cyclic, |bdd| {
                members.iter().fold(false, |shrank, &vertex| {
                    let onward = self.onward(bdd, vertex, &sets);
                    shrank | (std::mem::replace(&mut sets[vertex], onward) != onward)
                })
            });
        }
        sets
    }

    /// The headers that some arc from the vertex takes into its target's set.
    #[inline]
    pub(super) fn onward(&self, bdd: &mut Bdd, vertex: VertexId, sets: &[Set]) -> Set {
        let mut varied: SmallVec<[Set; 16]> = SmallVec::new();
        for arc in self.paid_arcs(bdd, vertex) {
            match bdd.and(arc.set, sets[arc.to()]) {
                Set::ALL => return Set::ALL,
                Set::NONE => {}
                set if varied.last() == Some(&set) => {}
                set => varied.push(set),
            }
        }
        bdd.union(&varied)
    }

    /// The arcs between vertices with at least this many outer headers. The vertices keep their ids.
    pub(super) fn at_depth(&self, depth: u32) -> Graph {
        let is_deep = |id: VertexId| self.vertex(id).depth() >= depth;
        self.with_arcs(|from, to| is_deep(from) && is_deep(to))
    }

    fn with_arcs(&self, is_kept: impl Fn(VertexId, VertexId) -> bool) -> Graph {
        let mut part = Graph { vertices: self.vertices.clone(), ..Graph::default() };
        for id in 0..self.len() {
            part.arc_starts.push(part.arcs.len() as u32);
            part.arcs.extend(self.arcs(id).iter().filter(|arc| is_kept(id, arc.to())));
        }
        part.arc_starts.push(part.arcs.len() as u32);
        part.components = Components::of(&part);
        part
    }

    fn seeded(
        &self,
        bdd: &mut Bdd,
        seeds: impl IntoIterator<Item = (VertexId, Set)>,
    ) -> (Vec<Set>, bool) {
        let mut sets = vec![Set::NONE; self.len()];
        let any = seeds
            .into_iter()
            .fold(false, |any, (vertex, set)| any | bdd.grow_by(&mut sets[vertex], set));
        (sets, any)
    }

    pub(super) fn endings_at(&self, vertex: VertexId) -> &[Ending] {
        let rest = &self.endings[self.endings.partition_point(|ending| ending.vertex < vertex)..];
        &rest[..rest.partition_point(|ending| ending.vertex == vertex)]
    }
}

/// Runs a pass once, or on a cycle until it changes nothing.
pub(super) fn settle(bdd: &mut Bdd, cyclic: bool, mut pass: impl FnMut(&mut Bdd) -> bool) {
    while pass(bdd) && cyclic && !bdd.exhausted() {}
}
