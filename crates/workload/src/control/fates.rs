//! Labels a change of one switch's next hops for one destination, by following routes from that switch.
//!
//! It holds where no switch is transit, some switch delivers, and filters treat a header alike on all
//! paths and let some header through. Every path that the change alters then passes the changed switch,
//! which is itself an entry, so nearly every new finding shows there. The few that may show only further
//! upstream are left open.

use super::graph::{Links, MetricGraph, each};
use crate::kinds::{BLACK_HOLE, Kinds, LOOP};
use crate::wave::Planned;
use hopcheck_model::Kind;
use std::ops::BitOr;

#[derive(Clone, Copy, PartialEq)]
pub enum Hop {
    Deliver,
    /// The links that are up. With none, the packet is lost.
    Via(Links),
}

/// How some paths end.
#[derive(Clone, Copy, Default)]
struct Fates {
    delivered: bool,
    lost: bool,
    loops: bool,
    /// At the changed switch again.
    returns: bool,
}

impl BitOr for Fates {
    type Output = Fates;

    fn bitor(self, other: Fates) -> Fates {
        Fates {
            delivered: self.delivered | other.delivered,
            lost: self.lost | other.lost,
            loops: self.loops | other.loops,
            returns: self.returns | other.returns,
        }
    }
}

/// For loops and for black holes: whether there surely is a new finding, and whether there may be.
#[derive(Clone, Copy, Default)]
pub struct Found {
    sure: [bool; 2],
    possible: [bool; 2],
}

impl Found {
    /// For a change of several destinations.
    pub fn add(&mut self, other: Found) {
        for kind in 0..2 {
            self.sure[kind] |= other.sure[kind];
            self.possible[kind] |= other.possible[kind];
        }
    }

    pub fn label(self, planned: Planned) -> Planned {
        let kinds = |has: [bool; 2]| -> Kinds {
            match has {
                [false, false] => &[],
                [true, false] => LOOP,
                [false, true] => BLACK_HOLE,
                [true, true] => &[Kind::Loop, Kind::BlackHole],
            }
        };
        let open = [0, 1].map(|kind| self.possible[kind] && !self.sure[kind]);
        Planned { kinds: kinds(self.sure), open: kinds(open), ..planned }
    }
}

pub struct Walker<'a> {
    graph: &'a MetricGraph,
    /// For each switch, the last walk that came to it, and whether it is on the path so far.
    visits: Vec<(u64, bool)>,
    walk: u64,
}

impl<'a> Walker<'a> {
    pub fn new(graph: &'a MetricGraph) -> Self {
        Walker { graph, visits: vec![(0, false); graph.links.len()], walk: 0 }
    }

    /// `others` is what every other switch does.
    pub fn change(
        &mut self,
        switch: usize,
        hops: [Hop; 2],
        others: impl Fn(usize) -> Hop,
    ) -> Found {
        let [old, new] = hops.map(|hop| if let Hop::Via(links) = hop { links } else { 0 });
        let [kept, dropped, added] = [old & new, old & !new, new & !old].map(|links| {
            self.walk += 1;
            self.follow(switch, links, switch, &others)
        });
        let [here_before, here_after] = hops.map(ending);
        let (before, after) = (here_before | kept | dropped, here_after | kept | added);
        let is_cut_off = before.delivered && !after.delivered;
        let new_loop = added.returns || after.loops && (!before.loops || is_cut_off);
        let new_loss =
            after.lost && (!before.lost || is_cut_off) || here_after.lost && !here_before.lost;
        // An entry upstream may have another path that is faulty, and a dead end may be newly reached.
        Found { sure: [new_loop, new_loss], possible: [is_cut_off, is_cut_off || added.lost] }
    }

    fn follow(
        &mut self,
        switch: usize,
        links: Links,
        start: usize,
        hop: &impl Fn(usize) -> Hop,
    ) -> Fates {
        let mut fates = Fates::default();
        for link in each(links) {
            let peer = self.graph.links[switch][link].peer;
            if peer == start {
                (fates.loops, fates.returns) = (true, true);
            } else if self.visits[peer].0 == self.walk {
                fates.loops |= self.visits[peer].1;
            } else {
                self.visits[peer] = (self.walk, true);
                fates = match hop(peer) {
                    Hop::Via(onward) if onward != 0 => {
                        fates | self.follow(peer, onward, start, hop)
                    }
                    end => fates | ending(end),
                };
                self.visits[peer].1 = false;
            }
        }
        fates
    }
}

fn ending(hop: Hop) -> Fates {
    Fates { delivered: hop == Hop::Deliver, lost: hop == Hop::Via(0), ..Fates::default() }
}
