//! Whether a sketch also stands for a class that has routes of its own at visited switches.
//!
//! Suppose each such route has the outcome that its switch has in the sketch, on both sides, and
//! leads only to states of lower height. Then the class's graph has no cycle that the sketch lacks,
//! and by induction on height every visited state has the outcome that it has in the sketch.
//!
//! Asking about a route may visit more switches.

use hopcheck_model::{End, SwitchId};

use super::digest::Digest;
use super::outcome::{Outcome, OutcomeId};
use super::{Sketch, Sketcher, Variant, flag};
use crate::store::{ActionId, Cell, Dest, Rule, Rules, Side, TrunkId};

const SIDES: [Side; 2] = [Side::After, Side::Before];

impl Sketch<'_> {
    /// For a route that the step didn't write, at a visited switch.
    fn is_indifferent_to(&mut self, switch: SwitchId, action: ActionId) -> bool {
        let flags = self.sketcher.flags[switch.index()];
        if flags & flag::EXIT != 0 && self.is_home(switch) {
            return self.is_like_home(action);
        }
        // To an audit each null route is a cause of its own.
        if self.surveyed.is_some()
            && self.fans.of_route(self.views.after, switch, Some(action)).end()
                == Some(End::Discard)
        {
            return false;
        }
        // A route at the only changed switch hides the change.
        if flags & flag::REROUTED != 0 && self.rerouted_count == 1 && self.sketcher.step.is_empty()
        {
            return true;
        }
        let is_quiet = flags & (flag::CHANGED | flag::REROUTED | flag::EXIT | flag::GUARDED) == 0
            && !self.has_cycles
            && !self.class.plane.delta.is_rewired(switch);
        if is_quiet
            && self.fans.of_route(self.views.after, switch, Some(action))
                == self.route_fan(Side::After, switch)
        {
            return true;
        }
        let is_alike = self.would_bar_nothing(switch, action)
            && SIDES.into_iter().all(|side| {
                if flags & flag::CHANGED != 0 && !self.views[side].network.has_switch(switch) {
                    return false;
                }
                let own = self.settled(|sketch| sketch.routes(side, switch));
                let fan = self.fans.of_route(self.views[side], switch, Some(action));
                let other = self.settled(|sketch| sketch.fan(side, switch, fan));
                other.outcome == own.outcome
                    && other.height <= own.height
                    && other.disturbed <= own.disturbed
                    && !other.cyclic
                    && !own.cyclic
            });
        is_alike
            || self.is_mere_origin(switch) && {
                let fan = self.fans.of_route(self.views.after, switch, Some(action));
                let value = self.settled(|sketch| sketch.fan(Side::After, switch, fan));
                let Outcome { fate, causes, .. } = self.outcome(value);
                let is_sound = causes.is_empty()
                    && self.sketcher.outcomes.bdd.and(fate.delivered, fate.denied).is_empty();
                !value.disturbed && !value.cyclic && (is_sound || self.surveyed.is_none())
            }
    }

    /// Whether a route here bears on no other visited switch, and the answer doesn't count on
    /// their having a finding already.
    fn is_mere_origin(&mut self, switch: SwitchId) -> bool {
        let is_origin = !self.counts_on_others
            && !self.has_entered(switch)
            && self.sketcher.flags[switch.index()] & (flag::CHANGED | flag::EXIT) == 0
            && self.views.after.config(switch).u_turns
            && !self.class.plane.delta.is_refiltered(switch);
        self.sketcher.at_an_origin += u64::from(is_origin);
        is_origin
    }

    /// Whether a leaf's own routes may take over at this switch too, as they do at the variant's exits.
    fn is_indifferent_to_exit(&mut self, switch: SwitchId) -> bool {
        let flags = self.sketcher.flags[switch.index()];
        flags & flag::EXIT != 0
            || self.tail != OutcomeId::NOTHING
                && self.has_barred_nothing(switch)
                && SIDES.into_iter().all(|side| {
                    (flags & flag::CHANGED == 0 || self.views[side].network.has_switch(switch))
                        && self.settled(|sketch| sketch.routes(side, switch)).outcome == self.tail
                })
            || !self.unwanted && self.is_mere_origin(switch)
    }

    #[inline]
    fn matters(&mut self, Rule { switch, action }: Rule) -> bool {
        self.has_visited(switch)
            && (self.sketcher.flags[switch.index()] & flag::EXIT == 0 || self.is_home(switch))
            && !self.is_indifferent_to(switch, action)
            || self.unwanted && self.may_deliver(switch, action)
    }

    fn may_deliver(&mut self, switch: SwitchId, action: ActionId) -> bool {
        let flags = self.sketcher.flags[switch.index()];
        let sides = if flags & flag::CHANGED == 0 { &SIDES[..1] } else { &SIDES[..] };
        sides
            .iter()
            .filter(|&&side| {
                flags & flag::CHANGED == 0 || self.views[side].network.has_switch(switch)
            })
            .any(|&side| {
                let fan = self.fans.of_route(self.views[side], switch, Some(action));
                self.fans.delivers(fan)
            })
    }

    /// The trunks with a route that matters to this sketch, less those inside one of them.
    pub(super) fn sift_trunks(&mut self, trunks: &[TrunkId]) -> Vec<TrunkId> {
        let (routes, mut around) = (&self.class.plane.routes, None::<Dest>);
        let matters = |&id: &TrunkId| {
            let trunk = routes.trunk(id);
            if around.is_some_and(|around| around.contains(trunk.dest)) {
                return false;
            }
            self.class.plane.budget.charge(1 + trunk.rules.len() / 8);
            around = trunk.rules.any(|rule| self.matters(rule)).then_some(trunk.dest);
            around.is_some()
        };
        trunks.iter().copied().filter(matters).collect()
    }

    /// For each of these lists of routes that the step left alone, whether one matters to this sketch.
    pub fn sift<'r>(&mut self, lists: impl Iterator<Item = &'r Rules> + Clone) -> Vec<bool> {
        loop {
            let sifted_at = self.visited_count;
            let matter =
                lists.clone().map(|rules| self.gave_up() || rules.any(|rule| self.matters(rule)));
            let mut matter: Vec<bool> = matter.collect();
            if self.gave_up() {
                matter.fill(true);
            }
            if sifted_at == self.visited_count {
                return matter;
            }
        }
    }

    /// Those of the leaves whose changed routes fare, on each side, as the sketch's do. No digest
    /// holds for them on both sides, so all their routes count as open.
    pub(super) fn fitting_changed_leaves(&mut self, cell: Cell) -> u64 {
        let plane = self.class.plane;
        cell.leaves().fold(0, |fitting, id| {
            let leaf = plane.routes.leaves().get(id);
            let is_unseen = |sketch: &Self, switch: SwitchId| {
                sketch.sketcher.flags[switch.index()] & flag::CHANGED != 0
                    && !sketch.has_visited(switch)
            };
            let fits = plane.edits_of(leaf.dest).is_empty()
                && !leaf.rules.any(|rule| is_unseen(self, rule.switch) || self.matters(rule));
            fitting | u64::from(fits) << id.slot
        })
    }

    /// Those of the leaves that take over wherever the variant has them do so, and elsewhere only
    /// to the same effect.
    pub(super) fn fitting_exits(
        &mut self,
        digest: &Digest,
        variant: Variant,
        mut leaves: u64,
    ) -> u64 {
        leaves &= if variant.unwanted { !digest.delivering } else { u64::MAX };
        leaves &= if self.fenced { digest.fenced | !digest.exiting } else { u64::MAX };
        // A leaf that takes over on some paths, and leaves others to the home, has two tails.
        let one_tail = self
            .home
            .as_ref()
            .map_or(u64::MAX, |home| digest.exits_at(home.switch) | self.shielded(digest));
        for &switch in variant.exits.iter().filter(|&&switch| self.has_visited(switch)) {
            leaves &= digest.exits_at(switch);
        }
        for detour in variant.detours.iter().filter(|detour| self.has_visited(detour.switch)) {
            let routes = digest.open.iter().filter(|route| route.action == detour.action);
            leaves &= routes.fold(0, |mask, route| mask | 1 << route.slot);
        }
        for exit in &digest.exits {
            if leaves & digest.exiting == 0 {
                break;
            }
            if self.has_visited(exit.switch) && exit.leaves & leaves != 0 {
                leaves &= !exit.leaves
                    | if self.is_indifferent_to_exit(exit.switch) { one_tail } else { 0 };
            }
        }
        leaves
    }

    /// Those of the leaves with an open route that the sketch isn't indifferent to, or whose own
    /// paths may pass a door that changed, or turn back on a filter's.
    pub(super) fn with_routes_that_matter(&mut self, digest: &Digest, leaves: u64) -> u64 {
        let mut found = 0;
        if leaves == 0 {
            return found;
        }
        self.class.plane.budget.charge(1 + digest.open.len() / 8);
        let shielded = self.shielded(digest);
        for route in &digest.open {
            if self.has_visited(route.switch)
                && leaves >> route.slot & 1 == 1
                && !(shielded >> route.slot & 1 == 1 && self.is_home(route.switch))
                && !self.is_indifferent_to(route.switch, route.action)
            {
                found |= 1 << route.slot;
            }
        }
        let Sketcher { step, turns, .. } = &*self.sketcher;
        for &switch in step.with_changed_doors.iter().chain(&turns.steering) {
            found |= digest.entering(switch);
        }
        found & leaves
    }
}
