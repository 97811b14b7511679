//! One class's graphs from both sides of a step, laid over each other, with header sets ignored.

use super::cycles::Components;
use super::graph::Arrow;
use super::{Ending, Graph, Vertex, VertexId};
use crate::sets::Set;

impl Graph {
    /// Has both graphs' vertices and endings, with this one's ids unchanged. A vertex that they
    /// share has the other's arcs too if `takes_both`.
    pub fn laid_over(&self, other: &Graph, takes_both: bool) -> Graph {
        let mut union =
            Graph { vertices: self.vertices.clone(), ids: self.ids.clone(), ..Graph::default() };
        let id_of = |&vertex: &Vertex| {
            *union.ids.entry(vertex).or_insert_with(|| {
                union.vertices.push(vertex);
                union.vertices.len() as u32 - 1
            })
        };
        let ids: Vec<u32> = other.vertices.iter().map(id_of).collect();
        for (id, &vertex) in union.vertices.iter().enumerate() {
            union.arc_starts.push(union.arcs.len() as u32);
            let is_own = id < self.len();
            if is_own {
                union.arcs.extend(self.arcs(id));
            }
            if let Some(theirs) = other.find(vertex).filter(|_| takes_both || !is_own) {
                let arcs = other.arcs(theirs).iter();
                union.arcs.extend(arcs.map(|arc| Arrow { to: ids[arc.to()], set: Set::ALL }));
            }
        }
        union.arc_starts.push(union.arcs.len() as u32);
        let theirs = other.endings.iter().map(|&it| Ending { vertex: ids[it.vertex] as _, ..it });
        union.endings = self.endings.iter().copied().chain(theirs).collect();
        union.endings.sort_by_key(|ending| ending.vertex);
        union.components = Components::of(&union);
        union
    }

    /// For each vertex, its longest path with each cycle taken as a point, and whether it is on one.
    pub fn heights(&self) -> Vec<(u32, bool)> {
        let mut heights = vec![(0, false); self.len()];
        for (members, is_cycle) in self.components.iter() {
            let arcs = members.iter().flat_map(|&vertex| self.arcs(vertex));
            let height = 1 + arcs.map(|arc| heights[arc.to()].0).max().unwrap_or(0);
            members.iter().for_each(|&vertex| heights[vertex] = (height, is_cycle));
        }
        heights
    }

    /// For each vertex, whether one of these leads to it.
    pub fn reached_from(&self, roots: &[Vertex]) -> Vec<bool> {
        let mut reached = vec![false; self.len()];
        let mut open: Vec<VertexId> = roots.iter().map(|&root| self.id(root)).collect();
        while let Some(id) = open.pop() {
            if !std::mem::replace(&mut reached[id], true) {
                open.extend(self.arcs(id).iter().map(|arc| arc.to()));
            }
        }
        reached
    }

    /// For each vertex, whether it leads to a cycle, or to one of the chosen endings.
    pub fn leads_to_faults(&self, chosen: impl Fn(&Ending) -> bool) -> Vec<bool> {
        let mut leads = vec![false; self.len()];
        self.endings.iter().filter(|it| chosen(it)).for_each(|it| leads[it.vertex] = true);
        for (members, is_cycle) in self.components.iter() {
            let is_faulty =
                |id: VertexId| leads[id] || self.arcs(id).iter().any(|it| leads[it.to()]);
            let is_faulty = is_cycle || is_faulty(members[0]);
            members.iter().for_each(|&vertex| leads[vertex] = is_faulty);
        }
        leads
    }
}
