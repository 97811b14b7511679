//! Follows the plain packet's arcs backward.

use hopcheck_tables::{PortId, Side};
use smallvec::SmallVec;

use crate::argument::Argument;
use crate::graph::NodeId;
use crate::packet::PLAIN;
use crate::reach::{Reach, Seen, Way};

/// What to do about a node that leads to one of the seeds.
pub(crate) enum Turn {
    /// Its predecessors don't matter.
    Stop,
    GoOn,
    Found,
}

/// Goes back from the seeds, nearest first, and returns the way to one of them from the first node
/// that is found. If there is none, it claims that no other node leads to those that it went on from.
pub(crate) fn upstream(
    (reach, argument): (&mut Reach, &mut Argument),
    side: Side,
    seeds: &[NodeId],
    mut turn: impl FnMut(&mut Reach, &mut Argument, NodeId, bool) -> Turn,
) -> Option<Way> {
    let (mut seen, mut avoided) = (Seen::default(), Vec::new());
    // Each node, with the place of the one that it leads to, and the port.
    let mut queue: Vec<(NodeId, Option<(usize, PortId)>)> = Vec::new();
    let mut met: SmallVec<[_; 8]> = seeds.iter().map(|&seed| (seed, None)).collect();
    for place in 0.. {
        // For some headers a seed is unchanged, and only leads to another.
        for (node, onward) in met.drain(..).filter(|it| it.1.is_none() || seen.insert(it.0)) {
            match turn(reach, argument, node, onward.is_none()) {
                Turn::Stop => {}
                Turn::GoOn => queue.push((node, onward)),
                Turn::Found => return Some(way_from(&queue, node, onward)),
            }
        }
        let Some(&(id, _)) = queue.get(place) else { break };
        let graph = &mut reach.graph;
        let (node, wiring) = (graph.node(id), graph.switch(id).wiring(side));
        let links = wiring.links.minus(&wiring.dead);
        let links =
            links.iter().filter(|&port| node.crossed && node.barred.is_none_or(|it| it == port));
        for link in links {
            if graph.across(PLAIN, (node.switch, link)) != id {
                continue;
            }
            let (peer, port) = wiring.peer(link);
            for from in graph.nodes_at(peer) {
                let mut legs = graph.legs(side, from).iter();
                if legs.any(|leg| leg.packet == PLAIN && leg.onward.has(port)) {
                    met.push((from, Some((place, port))));
                } else {
                    avoided.push((from, port));
                }
            }
        }
        graph.store.work += met.len();
    }
    for (node, port) in avoided.into_iter().filter(|it| !seen.has(it.0)) {
        argument.claim_to_avoid(side, node, port);
    }
    None
}

fn way_from(
    queue: &[(NodeId, Option<(usize, PortId)>)],
    mut last: NodeId,
    mut onward: Option<(usize, PortId)>,
) -> Way {
    let mut steps = Vec::new();
    while let Some((place, port)) = onward {
        steps.push((last, Some(port)));
        (last, onward) = queue[place];
    }
    Way { steps, last }
}
