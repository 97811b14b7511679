//! Networks of 200 to 500 switches, for the engine's sizes as they are in service.
//!
//! At those sizes a small network has few trunks and no full block of leaves. Here some prefixes are on
//! every switch, some on a share of them, and hundreds on a few.

use super::{Destination, Draw};
use hopcheck_model::{Action, Family, Filter, Name, Op, Prefix, SwitchId, VrfId};
use rand::prelude::*;

impl Draw {
    pub(super) fn large(&mut self) {
        self.network.add_vrf("default").expect("it is the first");
        let size = self.rng.random_range(200..=460);
        match self.below(5) {
            0 | 1 => self.clos(size),
            2 => self.grid(size),
            _ => self.irregular(size),
        }
        self.route_large();
        self.filter_large();
        // Faults meet only if changes keep to one neighbourhood.
        for _ in 0..3 {
            let centre = self.destination().owner;
            let mut near: Vec<_> = self.distances(centre).into_iter().collect();
            near.sort_by_key(|&(_, distance)| distance);
            self.favoured.extend(near.iter().take(6).map(|&(switch, _)| switch));
        }
        for _ in 0..self.one_of(&[0, 0, 3, 10, 60]) {
            let switch = self.switch();
            let op = if self.chance(0.5) { self.blind_op(switch) } else { self.tiers_op(switch) };
            self.install(switch, &op);
        }
    }

    /// Pods of unequal size under planes of spines. In some, links are missing or doubled.
    fn clos(&mut self, size: usize) {
        let flawed = self.one_of(&[0.0, 0.1]);
        let planes = self.several(2, 4, |draw| draw.several(2, 4, |draw| draw.add_switch(true, 0)));
        let borders = self.several(1, 3, |draw| draw.add_switch(false, 1));
        borders.iter().for_each(|&border| self.uplinks(border, &planes.concat(), flawed));
        while self.network.switch_slots() < size {
            let uppers: Vec<_> = planes.iter().map(|_| self.add_switch(true, 0)).collect();
            for (&upper, spines) in uppers.iter().zip(&planes) {
                self.uplinks(upper, spines, flawed);
            }
            self.several(6, 30, |draw| {
                let rack = draw.add_switch(false, 2);
                draw.uplinks(rack, &uppers, flawed);
            });
        }
    }

    /// The first link is never missing, so the network stays in one piece.
    fn uplinks(&mut self, lower: SwitchId, uppers: &[SwitchId], flawed: f64) {
        for (index, &upper) in uppers.iter().enumerate() {
            let links = if self.chance(flawed) { self.one_of(&[0, 2]) } else { 1 };
            (0..links.max(usize::from(index == 0))).for_each(|_| self.link(lower, upper));
        }
    }

    fn any_switches(&mut self, count: usize) -> Vec<SwitchId> {
        let transit = self.one_of(&[0.0, 0.4, 0.8]);
        self.several(count, count, |draw| match draw.chance(transit) {
            true => draw.add_switch(true, 0),
            false => draw.add_switch(false, 1),
        })
    }

    /// Rows with most of the links between them: long paths, and very many of equal cost.
    fn grid(&mut self, size: usize) {
        let (switches, width) = (self.any_switches(size), self.one_of(&[4, 10, 18]));
        for (index, &switch) in switches.iter().enumerate() {
            if index % width > 0 {
                self.link(switches[index - 1], switch);
            }
            if index >= width && (index % width == 0 || self.chance(0.8)) {
                self.link(switches[index - width], switch);
            }
        }
    }

    /// Each switch is linked to earlier ones: recent ones, any, or mostly a few hubs.
    fn irregular(&mut self, size: usize) {
        let (switches, style) = (self.any_switches(size), self.below(3));
        for (index, &switch) in switches.iter().enumerate().skip(1) {
            self.several(1, 3, |draw| {
                let earlier = match style {
                    0 => index.saturating_sub(12)..index,
                    1 => 0..index,
                    _ => 0..1 + (index - 1) / (1 + draw.below(40)),
                };
                let earlier = draw.one_of(&switches[earlier]);
                draw.link(earlier, switch);
            });
        }
    }

    /// Default routes, aggregates that may be null-routed, subnets in them, and hosts in those.
    fn route_large(&mut self) {
        let all = self.switches();
        let borders = self.several(1, 3, Draw::owner);
        let families = &Family::ALL[..1 + self.below(2)];
        for &family in families {
            self.route_to(Prefix::all(family), &borders, &all, true);
        }
        for number in 1..=self.rng.random_range(4..8u128) {
            let aggregate = Prefix::new(self.one_of(families), number << 120, 8);
            let (home, delivers) = (self.owner(), self.chance(0.5));
            self.route_to(aggregate, &[home], &all, delivers);
            for number in 0..self.rng.random_range(4..10u128) {
                let subnet = Prefix::new(aggregate.family(), aggregate.bits() | number << 112, 16);
                let owners = self.several(1, 1 + usize::from(number == 3), Draw::owner);
                let share = self.one_of(&[1.0, 1.0, 1.0, 0.5, 0.2]);
                let mut at: Vec<_> = all.iter().copied().filter(|_| self.chance(share)).collect();
                if share < 1.0 {
                    at = self.ways(at, &[&owners[..], &[home]].concat());
                }
                self.route_to(subnet, &owners, &at, true);
                for _ in 0..self.one_of(&[0, 1, 3, 12, 30]) {
                    self.add_longer(subnet, owners[0]);
                }
            }
        }
    }

    /// Adds the ends, and every switch on a shortest path from the first end to the last.
    fn ways(&self, mut switches: Vec<SwitchId>, ends: &[SwitchId]) -> Vec<SwitchId> {
        let (here, there) = (self.distances(ends[0]), self.distances(ends[ends.len() - 1]));
        let is_between = |it: &SwitchId| here[it] + there[it] == there[&ends[0]];
        switches.extend(self.switches().into_iter().filter(is_between));
        switches.extend(ends);
        switches
    }

    /// A host or a short subnet: at home, steered for one hop, or moved and routed from its old home.
    fn add_longer(&mut self, subnet: Prefix, home: SwitchId) {
        let length = self.one_of(&[24, 28, subnet.family().width(), subnet.family().width()]);
        let bits = subnet.bits() | self.rng.random::<u128>() & !subnet.mask();
        let dst = Prefix::new(subnet.family(), bits, length);
        let owner = if self.chance(0.3) { self.owner() } else { home };
        let steered = self.several(0, 3, Draw::switch);
        let at = if owner == home { vec![home] } else { self.ways(Vec::new(), &[owner, home]) };
        self.route_to(dst, &[owner], &at, true);
        for switch in steered.into_iter().filter(|_| owner == home) {
            let action = self.toward(switch, owner, true);
            self.install(switch, &Op::SetRoute { vrf: VrfId(0), dst, action });
        }
    }

    /// One ACL on all edge or all transit switches, from which a few depart, and some ACLs of their own.
    fn filter_large(&mut self) {
        let (on_transit, departing) = (self.chance(0.4), self.one_of(&[0.0, 0.0, 0.01]));
        let shared = self.several(0, 12, |draw| {
            let action = if draw.chance(0.25) { Action::Permit } else { Action::Deny };
            let Destination { prefix, owner, .. } = draw.destination();
            let mut filter = Filter { ports: None, action, ..draw.blind_filter(owner) };
            if filter.matching.dst.is_none() && draw.chance(0.7) {
                filter.matching.dst = Some(prefix.into());
            }
            filter
        });
        let own = self.one_of(&[0.0, 0.05, 0.5]);
        for switch in self.switches() {
            let is_transit = self.network.switch(switch).transit;
            for (number, filter) in shared.iter().enumerate().filter(|_| is_transit == on_transit) {
                let id = Name::from(format!("acl{number}"));
                if !self.chance(departing) {
                    self.install(switch, &Op::SetFilter(Filter { id, ..filter.clone() }.into()));
                }
            }
            if !is_transit && self.chance(own) {
                for op in self.several(1, 4, |draw| draw.acl_entry(switch)) {
                    self.install(switch, &op);
                }
            }
        }
    }
}
