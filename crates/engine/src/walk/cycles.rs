//! The cycles of a [`Graph`]: first with the arcs' sets ignored, then header by header.

use foldhash::HashMap;

use super::graph::settle;
use super::{Graph, VertexId};
use crate::sets::{Bdd, Set};

/// The strongly connected components, each after all that it leads to.
#[derive(Default)]
pub(crate) struct Components {
    members: Vec<VertexId>,
    /// Where each component's members begin, and then their number.
    starts: Vec<u32>,
}

impl Components {
    /// Tarjan's algorithm, without recursion: paths can be thousands of hops long.
    pub fn of(graph: &Graph) -> Self {
        const UNSEEN: u32 = 0;
        const DONE: u32 = u32::MAX;
        let mut components = Self { members: Vec::with_capacity(graph.len()), starts: vec![0] };
        // A vertex's number is its place on `open`, counted from 1.
        let mut lowest = vec![UNSEEN; graph.len()];
        let mut open: Vec<VertexId> = Vec::new();
        let mut path: Vec<(VertexId, usize, u32)> = Vec::new();
        for root in 0..graph.len() {
            let mut entering = (lowest[root] == UNSEEN).then_some(root);
            loop {
                if let Some(vertex) = entering.take() {
                    open.push(vertex);
                    lowest[vertex] = open.len() as u32;
                    path.push((vertex, 0, lowest[vertex]));
                }
                let Some((vertex, next_arc, number)) = path.last_mut() else { break };
                match graph.arcs(*vertex).get(*next_arc) {
                    Some(arc) if lowest[arc.to()] == UNSEEN => entering = Some(arc.to()),
                    Some(arc) => {
                        lowest[*vertex] = lowest[*vertex].min(lowest[arc.to()]);
                        *next_arc += 1;
                    }
                    None => {
                        if lowest[*vertex] == *number {
                            for member in open.drain(*number as usize - 1..).rev() {
                                lowest[member] = DONE;
                                components.members.push(member);
                            }
                            components.starts.push(components.members.len() as u32);
                        }
                        path.pop();
                    }
                }
            }
        }
        components
    }

    /// Each component's members, and whether they form a cycle. No vertex has an arc to itself.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[VertexId], bool)> {
        self.starts
            .windows(2)
            .map(|ends| (&self.members[ends[0] as usize..ends[1] as usize], ends[1] - ends[0] > 1))
    }
}

/// For each header, the vertices whose set holds it are all those that it can go round among,
/// starting from any of them. Or they are a single vertex, which is on no cycle.
pub(crate) type Knot = HashMap<VertexId, Set>;

impl Graph {
    /// Every cycle of every header lies in one of these.
    pub fn knots(&self, bdd: &mut Bdd) -> Vec<Knot> {
        let mut knots = Vec::new();
        if self.components.iter().all(|(_, cyclic)| !cyclic) {
            return knots;
        }
        let [mut left, mut from_pivot, mut to_pivot] =
            [(); 3].map(|()| vec![Set::NONE; self.len()]);
        for (members, _) in self.components.iter().filter(|&(_, cyclic)| cyclic) {
            members.iter().for_each(|&vertex| left[vertex] = Set::ALL);
            self.trim(bdd, members, &mut left);
            for &pivot in members {
                if left[pivot].is_empty() || bdd.exhausted() {
                    continue;
                }
                (from_pivot[pivot], to_pivot[pivot]) = (left[pivot], left[pivot]);
                settle(bdd, true, |bdd| {
                    let mut grew = false;
                    for &vertex in members.iter().rev() {
                        for arc in self.paid_arcs(bdd, vertex) {
                            let passing = bdd.and(from_pivot[vertex], arc.set);
                            let passing = bdd.and(passing, left[arc.to()]);
                            grew |= bdd.grow_by(&mut from_pivot[arc.to()], passing);
                        }
                    }
                    grew
                });
                settle(bdd, true, |bdd| {
                    members.iter().fold(false, |grew, &vertex| {
                        let onward = self.onward(bdd, vertex, &to_pivot);
                        let onward = bdd.and(onward, from_pivot[vertex]);
                        grew | bdd.grow_by(&mut to_pivot[vertex], onward)
                    })
                });
                let mut knot = Knot::default();
                for &vertex in members {
                    from_pivot[vertex] = Set::NONE;
                    let both_ways = std::mem::take(&mut to_pivot[vertex]);
                    left[vertex] = bdd.minus(left[vertex], both_ways);
                    knot.extend((!both_ways.is_empty()).then_some((vertex, both_ways)));
                }
                knots.extend((knot.len() > 1).then_some(knot));
                self.trim(bdd, members, &mut left);
            }
        }
        knots
    }

    /// Keeps at each member only the headers that can go on for ever among the members.
    fn trim(&self, bdd: &mut Bdd, members: &[VertexId], left: &mut [Set]) {
        settle(bdd, true, |bdd| {
            members.iter().fold(false, |shrank, &vertex| {
                let onward = self.onward(bdd, vertex, left);
                let kept = bdd.and(left[vertex], onward);
                shrank | (std::mem::replace(&mut left[vertex], kept) != kept)
            })
        });
    }
}
