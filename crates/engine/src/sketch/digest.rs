//! For each block of leaves, which of their routes are *exits* and which are *open*.
//!
//! From an exit every path stays on the leaf's own routes, and is delivered unless the leaf's last
//! switch denies it: all of a leaf's exits have one outcome. That depends on no shorter prefix, so
//! a default route's change makes no digest stale. Any other route is open.

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::memo::Value;
use super::outcome::Outcome;
use super::{Sketch, Sketcher, Variant};
use crate::store::{ActionId, Cell, ClassId, LeafId, Plane, Rule, Side};
use crate::walk::{Class, Fans, Fate, Target};

/// A route over more doors than this is left open. As an exit it would tie the leaf to the filters
/// of all of them, and a change of one would set every such leaf apart.
const WIDEST_EXIT: usize = 4;
/// Digesting a leaf with this many routes, at most switches, costs as much as judging it.
const FEWEST_BULKY_RULES: usize = 10;

#[derive(Clone, Copy)]
pub(crate) struct OpenRoute {
    pub switch: SwitchId,
    pub action: ActionId,
    pub slot: u8,
    /// Whether it leads only to switches with routes of the leaf's own.
    pub stays: bool,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(crate) struct Exit {
    pub switch: SwitchId,
    pub leaves: u64,
}

#[derive(Default)]
pub(crate) struct Digest {
    /// The slots for which the rest is true.
    fresh: u64,
    pub open: Vec<OpenRoute>,
    /// In switch order.
    pub exits: Vec<Exit>,
    /// In switch order, the leaves with a path from an exit that comes to the switch.
    entered: Vec<Exit>,
    /// The leaves that have an exit.
    pub exiting: u64,
    /// Those whose exits deny all that is fenced.
    pub fenced: u64,

    /// Those with a route that delivers, or sends out of an edge port.
    pub delivering: u64,
    /// Those with routes at most switches. Nothing else is noted of them, and no group has them.
    pub bulky: u64,
}

impl Digest {
    /// The leaves with an exit at the switch.
    pub fn exits_at(&self, switch: SwitchId) -> u64 {
        leaves_at(&self.exits, switch)
    }

    /// The leaves with a path from an exit that comes to the switch.
    pub fn entering(&self, switch: SwitchId) -> u64 {
        leaves_at(&self.entered, switch)
    }

    fn keep_fresh(&mut self) {
        let fresh = self.fresh;
        self.open.retain(|route| fresh >> route.slot & 1 == 1);
        for list in [&mut self.exits, &mut self.entered] {
            list.retain_mut(|exit| {
                exit.leaves &= fresh;
                exit.leaves != 0
            });
        }
        for mask in [&mut self.exiting, &mut self.fenced, &mut self.delivering, &mut self.bulky] {
            *mask &= fresh;
        }
    }
}

fn leaves_at(list: &[Exit], switch: SwitchId) -> u64 {
    list.binary_search_by_key(&switch, |exit| exit.switch).map_or(0, |place| list[place].leaves)
}

fn add_leaf(list: &mut Vec<Exit>, switch: SwitchId, bit: u64) {
    match list.binary_search_by_key(&switch, |exit| exit.switch) {
        Ok(place) => list[place].leaves |= bit,
        Err(place) => list.insert(place, Exit { switch, leaves: bit }),
    }
}

#[derive(Default)]
pub(crate) struct Digests {
    by_block: Vec<Digest>,
    /// On a detour, the leaves that have been digested in a state that passes.
    passing: Vec<Cell>,
}

impl Digests {
    pub fn passing_count(&self) -> usize {
        self.passing.len()
    }

    /// Forgets those that were digested on a detour, but for the first so many.
    pub fn forget_passing(&mut self, kept: usize) {
        self.passing.split_off(kept).into_iter().for_each(|cell| self.forget(cell));
    }

    pub fn get(&self, block: u32) -> &Digest {
        &self.by_block[block as usize]
    }

    pub fn forget(&mut self, cell: Cell) {
        if let Some(digest) = self.by_block.get_mut(cell.block as usize) {
            digest.fresh &= !cell.mask;
        }
    }

    #[inline]
    pub fn is_fresh(&self, cell: Cell) -> bool {
        self.by_block.get(cell.block as usize).is_some_and(|digest| cell.mask & !digest.fresh == 0)
    }

    /// Those of the leaves with a path from an exit that came to the switch, when last digested.
    pub fn entering(&self, cell: Cell, switch: SwitchId) -> u64 {
        self.by_block.get(cell.block as usize).map_or(0, |it| it.entering(switch) & cell.mask)
    }

    pub fn forget_all(&mut self) {
        self.by_block.clear();
    }

    /// Makes the digest true of these leaves, after the open step. It says nothing true of others.
    pub fn refresh(&mut self, sketcher: &mut Sketcher, fans: &mut Fans, plane: &Plane, cell: Cell) {
        if self.is_fresh(cell) {
            return;
        }
        if cell.block as usize >= self.by_block.len() {
            self.by_block.resize_with(cell.block as usize + 1, Digest::default);
        }
        let digest = &mut self.by_block[cell.block as usize];
        digest.keep_fresh();
        let stale = Cell { mask: cell.mask & !digest.fresh, ..cell };
        self.passing.extend(plane.detour.is_some().then_some(stale));
        for leaf in stale.leaves() {
            let rules = plane.routes.leaves().get(leaf).rules.len();
            if rules >= FEWEST_BULKY_RULES && rules * 2 > plane.network().switch_slots() {
                digest.bulky |= 1 << leaf.slot;
                continue;
            }
            sketcher.tidy(&plane.settings);
            let class = Class::alone(plane, ClassId::Leaf(leaf));
            Sketch::new(sketcher, fans, &class, &[], Variant::default()).digest(leaf, digest);
        }
        digest.fresh |= cell.mask;
        digest.open.shrink_to(digest.open.len() + 8);
        digest.exits.shrink_to(digest.exits.len() + 8);
        digest.entered.shrink_to(digest.entered.len() + 8);
    }
}

impl Sketch<'_> {
    /// The sketch must be of the leaf's own routes alone, so that falling back shows as a loss.
    fn digest(&mut self, leaf: LeafId, digest: &mut Digest) {
        // A digest is forgotten only when something changes at a switch with one of the leaf's routes.
        self.keeps_to_routes = true;
        let (bit, view) = (1 << leaf.slot, self.views.after);
        let rules = self.class.levels[0].rules;
        let mut candidates: SmallVec<[(Rule, Value, bool, bool); 16]> = SmallVec::new();
        for rule @ Rule { switch, action } in
            rules.iter().filter(|rule| view.network.has_switch(rule.switch))
        {
            let fan = self.fans.of_route(view, switch, Some(action));
            digest.delivering |= if self.fans.delivers(fan) { bit } else { 0 };
            let stays = self.fans.spokes(fan).all(
                |spoke| !matches!(spoke.to, Target::Door(door) if rules.get(door.switch).is_none()),
            );
            let value = if stays && self.fans.spokes(fan).len() <= WIDEST_EXIT {
                self.settled(|sketch| sketch.fan(Side::After, switch, fan))
            } else {
                Value::default()
            };
            candidates.push((rule, value, stays, stays && self.never_turns(switch, fan)));
        }
        let is_tail = |value: &Value| {
            let Outcome { fate: Fate { delivered, denied, lost, .. }, .. } = self.outcome(*value);
            delivered == !denied && lost.is_empty() && !value.cyclic && !self.gave_up()
        };
        let tails = || {
            candidates
                .iter()
                .map(|(_, value, ..)| value)
                .filter(|value| is_tail(value))
                .map(|value| value.outcome)
        };
        let first = tails().next();
        let votes = |outcome| tails().filter(|&other| other == outcome).count();
        let tail = if first.is_some_and(|first| votes(first) * 2 > candidates.len()) {
            first
        } else {
            tails().max_by_key(|&outcome| votes(outcome))
        };
        for &(Rule { switch, action }, value, stays, is_straight) in &candidates {
            if tail.is_some() && self.has_entered(switch) {
                add_leaf(&mut digest.entered, switch, bit);
            }
            if Some(value.outcome) == tail && is_tail(&value) && is_straight {
                add_leaf(&mut digest.exits, switch, bit);
            } else {
                digest.open.push(OpenRoute { switch, action, slot: leaf.slot as u8, stays });
            }
        }
        if let Some(tail) = tail {
            let Sketcher { labels, outcomes, .. } = &mut *self.sketcher;
            let (fenced, delivered) =
                (labels.fenced(&mut outcomes.bdd), outcomes.get(tail).fate.delivered);
            digest.exiting |= bit;
            digest.fenced |=
                if outcomes.bdd.and(fenced, delivered).is_empty() && !outcomes.bdd.exhausted() {
                    bit
                } else {
                    0
                };
        }
    }
}
