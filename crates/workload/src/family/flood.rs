//! How far a prefix's route is flooded, and what the other switches do with its packets.
//!
//! Every next hop of a switch that carries a route carries it too. So a packet follows the covering
//! route until it meets a carrier, and carriers from there on: each hop lowers its [`Flood::rank`].

use super::graph::{Graph, Role, Root, mix};
use crate::fabric::Hops;

#[derive(Clone, Copy, Debug)]
pub struct Flood {
    pub origin: Root,
    /// Where the covering route leads. The switches on the way from there are carriers.
    pub cover: Option<Root>,
    /// So are all that are nearer than this, and this many 256ths of those just as far.
    radius: u8,
    fringe: u8,
}

impl Flood {
    pub fn everywhere(origin: Root) -> Flood {
        Flood { origin, cover: None, radius: u8::MAX, fringe: 0 }
    }

    /// To about `count` of the nearest switches.
    pub fn nearest(graph: &Graph, origin: Root, cover: Option<Root>, count: usize) -> Flood {
        let mut rings = [0; 256];
        graph.distances(origin).iter().for_each(|&distance| rings[usize::from(distance)] += 1);
        let mut left = count.max(1);
        for (radius, ring) in (0..=u8::MAX).zip(rings) {
            if left < ring {
                return Flood { origin, cover, radius, fringe: (left * 256 / ring) as u8 };
            }
            left -= ring;
        }
        Flood::everywhere(origin)
    }

    /// Also to all neighbours of the origin.
    pub fn past_neighbours(self) -> Flood {
        if self.radius < 2 { Flood { radius: 2, fringe: 0, ..self } } else { self }
    }

    pub fn is_carried(&self, graph: &Graph, switch: usize) -> bool {
        if self.radius == u8::MAX {
            return true;
        }
        let distances = graph.distances(self.origin);
        let distance = distances[switch];
        let is_on_the_way = |&from: &usize| {
            let there = u32::from(graph.distances(from)[switch]);
            (there == 0 || graph.nodes[switch].role == Role::Relay)
                && there + u32::from(distance) == u32::from(distances[from])
        };
        distance < self.radius
            || distance == self.radius && (mix(switch, self.origin) as u8) < self.fringe
            || self.cover.iter().flat_map(|cover| graph.ends(cover)).any(is_on_the_way)
    }

    pub fn carriers(&self, graph: &Graph) -> usize {
        (0..graph.nodes.len()).filter(|&switch| self.is_carried(graph, switch)).count()
    }

    fn heading(&self, graph: &Graph, switch: usize) -> Root {
        self.cover.filter(|_| !self.is_carried(graph, switch)).unwrap_or(self.origin)
    }

    /// Where the switch sends the packets, by the route or by the one that covers it.
    pub fn hops(&self, graph: &Graph, switch: usize) -> Hops {
        graph.hops(switch, self.heading(graph, switch))
    }

    pub fn rank(&self, graph: &Graph, switch: usize) -> (bool, u8) {
        (!self.is_carried(graph, switch), graph.distances(self.heading(graph, switch))[switch])
    }

    /// The pinned path from a switch to its end.
    pub fn pinned_path(&self, graph: &Graph, from: usize) -> Vec<usize> {
        let next = |&at: &usize| self.hops(graph, at).ports.first().map(|&it| graph.peer(at, it));
        std::iter::successors(Some(from), next).collect()
    }
}
