//! What the answer "no new finding" rests on: claims about single nodes, which hold for the cube's
//! packet, and for each real header that meets no rule that breaks one.

use std::mem::{Discriminant, discriminant};

use foldhash::HashMap;
use hopcheck_tables::{Does, PortId, PortMask, Side};

use crate::graph::{Ends, NodeId};
use crate::reach::{Answer, Goal, Reach, Seen, Way};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    /// It sends the packet to this port, whose `out` filters permit it.
    Passes(PortId),
    /// Likewise, unless the packet is delivered or denied here.
    PassesOrHandles(PortId),
    /// It sends the packet to this port, whose `out` filters deny it.
    DeniesAt(PortId),
    /// It has the action that it has.
    Acts,
    /// No path ends here in this goal, or goes on to a node from which one does.
    Misses(Goal),
    /// It sends the packet on through none of these ports.
    Avoids(PortMask),
    /// No route of its switch names one of these ports. Nor does any filter there.
    RoutesAvoid(PortMask),
    /// No route of its switch leaves a packet with only these ports.
    RoutesEscape(PortMask),
    /// It gains no arc and no end.
    GainsNothing,
    /// It does just what it does.
    Exactly,
    /// No other rule than its own ends a path here in one of these ways.
    Lacks(Endings),
}

bitflags::bitflags! {
    /// The ways to end a path that an audit tells apart, and that a narrower rule can bring.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) struct Endings: u8 {
        const DISCARD = 1;
        const NO_LIVE_PORT = 2;
        const UNLINKED = 4;
        const IN_DENY = 8;
        const ROUTE_DENY = 16;
        const OUT_DENY = 32;
        /// A delivery or a rewrite.
        const EXIT = 64;
    }
}

impl Claim {
    /// Whether it is about a switch's routes, whichever rule acts at the node.
    pub fn is_of_routes(&self) -> bool {
        matches!(self, Self::RoutesAvoid(_) | Self::RoutesEscape(_))
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Premise {
    pub node: NodeId,
    pub side: Side,
    pub claim: Claim,
    pub role: Role,
}

/// Which headers need a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// The node counts only as one that the step changed. A header for which it is unchanged needs none.
    Root,
    /// It counts only as a way to the change, or as an entry. A header that it denies on both sides needs none.
    Way,
    /// It counts only as an entry that may both deliver a header and send it to a site. A header for which it
    /// can't do one of those needs none.
    Departure,
    Any,
}

#[derive(Default)]
pub(crate) struct Argument {
    pub premises: Vec<Premise>,
    /// Whether it needs a path to go somewhere other than to a delivery or a deny.
    pub rests_on_a_path: bool,
    /// The nodes that make an entry's claim as a [`Role::Departure`] for the routes of its switch.
    pub routes_apart: Seen,
    /// A single header meets no other rule, so it needs no premises.
    pub is_idle: bool,
    settled: [[Seen; Goal::COUNT]; 2],
    avoiding: HashMap<(NodeId, Side, Discriminant<Claim>), usize>,
}

impl Argument {
    /// Forgets all claims but those that no node's hop stands for.
    pub fn keep_only_those_of_routes(&mut self) {
        let mut kept = std::mem::take(&mut self.premises);
        kept.retain(|it| it.claim.is_of_routes());
        self.reset(false);
        self.premises = kept;
    }

    pub fn reset(&mut self, is_idle: bool) {
        self.premises.clear();
        self.routes_apart.clear();
        self.settled.iter_mut().flatten().for_each(Seen::clear);
        self.avoiding.clear();
        (self.is_idle, self.rests_on_a_path) = (is_idle, false);
    }

    /// No later claim is merged into one of those so far. Returns how many they are.
    pub fn begin_apart(&mut self) -> usize {
        self.avoiding.clear();
        self.premises.len()
    }

    pub fn claim(&mut self, side: Side, node: NodeId, claim: Claim) {
        self.claim_as(side, node, claim, Role::Any);
    }

    pub fn claim_as(&mut self, side: Side, node: NodeId, claim: Claim, role: Role) {
        if !self.is_idle {
            self.rests_on_a_path |=
                matches!(claim, Claim::Passes(_) | Claim::Acts | Claim::Exactly);
            self.premises.push(Premise { node, side, claim, role });
        }
    }

    pub fn claim_to_avoid(
        &mut self,
        side: Side,
        node: NodeId,
        port: PortId,
        claim: fn(PortMask) -> Claim,
    ) {
        if self.is_idle {
            return;
        }
        let claim = claim(PortMask::only(port));
        let place =
            *self.avoiding.entry((node, side, discriminant(&claim))).or_insert(self.premises.len());
        match self.premises.get_mut(place) {
            Some(Premise { claim: Claim::Avoids(ports) | Claim::RoutesAvoid(ports), .. }) => {
                ports.insert(port)
            }
            _ => self.claim(side, node, claim),
        }
    }

    /// Claims that a node takes an arc.
    pub fn claim_arc(
        &mut self,
        reach: &mut Reach,
        side: Side,
        (node, port): (NodeId, Option<PortId>),
    ) {
        let port = port.filter(|_| reach.graph.hop(side, node).does == Does::Forward);
        self.claim(side, node, port.map_or(Claim::Exactly, Claim::Passes));
    }

    pub fn claim_way(&mut self, reach: &mut Reach, side: Side, way: &Way) {
        way.steps.iter().for_each(|&step| self.claim_arc(reach, side, step));
    }

    /// Whether it has been claimed of a node, as more than a root, what it reaches.
    pub fn has_settled(&self, side: Side, node: NodeId, goal: Goal) -> bool {
        self.settled[side as usize][goal as usize].has(node)
    }

    /// Claims all that shows whether a node reaches a goal, and returns the answer.
    pub fn rely(
        &mut self,
        reach: &mut Reach,
        side: Side,
        node: NodeId,
        goal: Goal,
        role: Role,
    ) -> bool {
        let reaches = reach.ask(side, node, goal);
        if self.is_idle {
            return reaches;
        }
        if reaches {
            self.rely_on_path(reach, side, (node, role), goal);
            return true;
        }
        let mut rest = vec![(node, role)];
        while let Some((node, role)) = rest.pop() {
            if role != Role::Any || self.settled[side as usize][goal as usize].insert(node) {
                self.claim_as(side, node, Claim::Misses(goal), role);
                let settled = &self.settled[side as usize][goal as usize];
                let arcs = reach.graph.arcs(side, node).into_iter();
                rest.extend(arcs.filter(|arc| !settled.has(arc.to)).map(|arc| (arc.to, Role::Any)));
            }
        }
        false
    }

    fn rely_on_path(&mut self, reach: &mut Reach, side: Side, mut at: (NodeId, Role), goal: Goal) {
        while at.1 != Role::Any || self.settled[side as usize][goal as usize].insert(at.0) {
            let (node, role) = at;
            let Answer::By(arc) = reach.answer(side, node, goal) else {
                return self.claim_end(reach, side, at, goal);
            };
            let claim = match arc.port.filter(|_| reach.graph.hop(side, node).does == Does::Forward)
            {
                Some(port) if goal == Goal::Handled => Claim::PassesOrHandles(port),
                Some(port) => Claim::Passes(port),
                None => Claim::Exactly,
            };
            self.claim_as(side, node, claim, role);
            at = (arc.to, Role::Any);
        }
    }

    /// Claims that a path ends at a node in one of a goal's ends.
    pub fn claim_end(
        &mut self,
        reach: &mut Reach,
        side: Side,
        (node, role): (NodeId, Role),
        goal: Goal,
    ) {
        let graph = &mut reach.graph;
        let (hop, wiring) = (graph.hop(side, node).clone(), graph.switch(node).wiring(side));
        let ends = hop.ends & goal.ends(graph.node(node));
        let claim = match graph.legs(side, node) {
            [] if hop.does != Does::Rewrite => Claim::Acts,
            [leg] if hop.does == Does::Forward => {
                let leaving = leg.live.minus(&leg.denied).minus(&wiring.links);
                let port = |ports: PortMask| ports.first().expect("a port lies behind the end");
                match () {
                    () if ends.contains(Ends::DELIVERED) && goal == Goal::Handled => {
                        Claim::PassesOrHandles(port(leaving.and(&wiring.edges)))
                    }
                    () if ends.contains(Ends::DELIVERED) => {
                        Claim::Passes(port(leaving.and(&wiring.edges)))
                    }
                    () if ends.contains(Ends::DENIED) => Claim::DeniesAt(port(leg.denied.clone())),
                    () => Claim::Passes(port(leaving.minus(&wiring.edges))),
                }
            }
            _ => Claim::Exactly,
        };
        self.claim_as(side, node, claim, role);
    }
}
