//! What the region's automation and its BGP do. Each slot for a term is a lane, and so is each address
//! for a fault.

use super::terms::{FIRST_USUAL_SLOT, Term, WIDE_SLOTS};
use super::{FAULTY_HOSTS, Region, SERVERS, Tier};
use crate::control::graph::Actions;
use crate::control::{Job, JobSort, Lane, Planner, VRF, inside, tagged};
use crate::fabric::Rng;
use crate::rule::set_route;
use crate::wave::{Planned, Popular};
use foldhash::HashSet;
use hopcheck_model::{Family, Op, Prefix};
use rand::Rng as _;
use std::collections::VecDeque;
use std::sync::Arc;

#[derive(Clone)]
pub struct Operations {
    net: Arc<Region>,
    popular: Popular,
    terms: Vec<Option<Term>>,
    is_recompiled: Vec<bool>,
    /// The longer prefixes that the wave has added, each with its switch.
    specifics: VecDeque<(usize, Prefix)>,
    actions: Actions,
}

impl Operations {
    pub fn new(net: Arc<Region>, rng: &mut Rng) -> Operations {
        let [switches, racks] = [net.nodes.len(), net.racks.len()].map(|it| Vec::from_iter(0..it));
        let (popular, terms) = (Popular::among(&switches, &racks, 1.0, rng), net.terms.clone());
        let (is_recompiled, (specifics, actions)) =
            (vec![false; switches.len()], Default::default());
        Operations { net, popular, terms, is_recompiled, specifics, actions }
    }

    /// A new term comes, one on the leaves moves up, or one is retired.
    fn roll_out(&mut self, slot: usize, rng: &mut Rng) -> Vec<Planned> {
        let net = &*self.net;
        let roll = |term: &Term, how, rng: &mut Rng| -> Vec<_> {
            term.rows.iter().flat_map(|&row| net.roll(term, row, how, rng)).collect()
        };
        let Some(old) = self.terms[slot].take() else {
            return roll(self.terms[slot].insert(net.term(slot, rng)), (true, false), rng);
        };
        let mut steps = Vec::new();
        if slot >= WIDE_SLOTS && net.rows[old.rows[0]].tier == Tier::Leaf && rng.random_bool(0.2) {
            let tier = if rng.random_bool(0.7) { Tier::Spine } else { Tier::Regional };
            let moved = Term { rows: vec![net.row_above(old.rack, tier)], ..old.clone() };
            steps = roll(self.terms[slot].insert(moved), (true, true), rng);
        }
        steps.extend(roll(&old, (false, false), rng));
        steps
    }

    /// The same template, in the other platform's spelling.
    fn recompile(&mut self, rng: &mut Rng) -> Planned {
        let switch = rng.random_range(0..self.net.nodes.len());
        let was_recompiled = self.is_recompiled[switch];
        self.is_recompiled[switch] ^= true;
        let [old, new] = [was_recompiled, !was_recompiled].map(|it| self.net.template(switch, it));
        let deletions = old.into_iter().map(|it| Op::DeleteFilter { id: it.id });
        tagged(
            "recompile",
            switch,
            deletions.chain(new.into_iter().map(self.net.bind(switch))).collect(),
        )
    }

    /// A rack's prefix or a longer one gets other next hops, or a longer one goes.
    fn reroute(&mut self, rng: &mut Rng) -> Planned {
        if let Some((switch, dst)) = self.specifics.pop_front_if(|_| rng.random_bool(0.3)) {
            return tagged("bgp", switch, vec![Op::DeleteRoute { vrf: VRF, dst }]);
        }
        loop {
            let (switch, rack) =
                (self.popular.switch(rng), self.net.racks[self.popular.block(rng)]);
            let (links, mut dst) =
                (self.net.toward(switch, rack), rack.prefix(SERVERS, Tier::Rack));
            if links == 0 {
                continue;
            }
            if rng.random() {
                dst = inside(dst, rng.random_range(25..=32), rng);
                self.specifics.push_back((switch, dst));
            }
            let action = self.actions.via(self.net.some_of(switch, links, rng));
            return tagged("bgp", switch, vec![set_route(VRF, dst, action)]);
        }
    }

    fn move_default(&mut self, rng: &mut Rng) -> Option<Planned> {
        let switch = self.popular.switch(rng);
        let links =
            Some(self.net.some_of(switch, self.net.uplinks(switch), rng)).filter(|&it| it != 0)?;
        let dst = Prefix::all(Family::ALL[rng.random_range(0..2)]);
        Some(tagged("bgp", switch, vec![set_route(VRF, dst, self.actions.via(links))]))
    }

    fn fault(&self, busy: &HashSet<Lane>, rng: &mut Rng) -> Job {
        let address = rng.random_range(0..self.net.racks.len() * FAULTY_HOSTS);
        let lane = self.terms.len() + address;
        let rack = self.net.racks[address / FAULTY_HOSTS];
        let (leaf, dst, action, kinds) = self.net.fault(rack, address % FAULTY_HOSTS, rng);
        let plant = Planned { kinds, ..tagged("fault", leaf, vec![set_route(VRF, dst, action)]) };
        let repair = tagged("fault", leaf, vec![Op::DeleteRoute { vrf: VRF, dst }]);
        if busy.contains(&lane) { Job::default() } else { Job::in_lane(lane, [plant, repair]) }
    }
}

impl Planner for Operations {
    fn main_jobs(&self) -> (f64, usize) {
        (0.4, (self.terms.len() / 8).min(200))
    }

    fn plan(&mut self, sort: JobSort, busy: &HashSet<Lane>, rng: &mut Rng) -> Job {
        let broad = |step| Planned { broad: true, ..step };
        match sort {
            JobSort::Main => {
                let slot = rng.random_range(FIRST_USUAL_SLOT..self.terms.len());
                if busy.contains(&slot) {
                    Job::default()
                } else {
                    Job::in_lane(slot, self.roll_out(slot, rng))
                }
            }
            JobSort::Routine if rng.random_bool(0.002) => Job::free([self.recompile(rng)]),
            JobSort::Routine => Job::free([self.reroute(rng)]),
            JobSort::Fault => self.fault(busy, rng),
            JobSort::Broad => match (0..WIDE_SLOTS).find(|slot| !busy.contains(slot)) {
                Some(slot) => Job::in_lane(slot, self.roll_out(slot, rng).into_iter().map(broad)),
                None => Job::free(self.move_default(rng).map(broad)),
            },
        }
    }

    fn boxed_clone(&self) -> Box<dyn Planner> {
        Box::new(self.clone())
    }
}
