//! The part of a sketch's walk that passes filters.

use foldhash::HashMap;
use hopcheck_model::{Action, Stage};

use super::atoms::FENCED;
use super::glance::Glance;
use super::labels::{Detail, Label};
use super::memo::Value;
use super::{Sketch, Sketcher, flag};
use crate::audit::Denier;
use crate::sets::Set;
use crate::store::{Acl, Door, Side};

/// What one sketch has found out about doors that the step left alone. Many fans lead to one door.
#[derive(Default)]
pub(super) struct Passed {
    /// Labels that only deny, and that no glance gives.
    denied: HashMap<(Stage, Door), Set>,
    parts_of_fence: HashMap<(Stage, Door), Option<Set>>,
}

impl Passed {
    pub fn clear(&mut self) {
        self.denied.clear();
        self.parts_of_fence.clear();
    }
}

impl<'a> Sketch<'a> {
    pub(super) fn label(&mut self, side: Side, stage: Stage, door: Door) -> Label {
        let (view, acl) = (self.views[side], self.acl(side, stage, door));
        let Sketcher { labels, outcomes, glances, passed, .. } = &mut *self.sketcher;

        let label = acl
            .map(|acl| labels.label(&mut outcomes.bdd, acl, self.class, self.detail))
            .unwrap_or_default();
        if view.plane.delta.is_refiltered(door.switch) {
            return label;
        }
        if label.others.is_empty()
            && label.denied != Set::ALL
            && (stage == Stage::Out || door.index == 0)
        {
            passed.denied.insert((stage, door), label.denied);
        }
        if self.detail.is_rough() {
            glances.learn(stage, door, || {
                acl.map_or(Glance::new(Set::NONE, std::iter::empty()), |acl| labels.glance(acl))
            });
        }
        label
    }

    #[inline(always)]
    pub(super) fn glance(&self, stage: Stage, door: Door) -> Option<Set> {
        self.sketcher
            .glances
            .label(stage, door, self.packed_prefix)
            .filter(|_| self.detail.is_rough())
            .or_else(|| self.sketcher.passed.denied.get(&(stage, door)).copied())
    }

    /// Of the states behind an arrival door.
    #[inline]
    pub(super) fn door(&mut self, side: Side, door: Door) -> Value {
        let flags = self.sketcher.flags[door.switch.index()];
        if door.index == 0 && flags & (flag::GUARDED | flag::ARRIVALS) == 0
            || self.keeps_to_routes && self.class.action(side, door.switch).is_none()
        {
            return self.routes(side, door.switch);
        }
        match self.glance(Stage::In, door) {
            Some(denied) => {
                let value = self.routes(side, door.switch);
                self.behind(side, Stage::In, door, denied, value)
            }
            None => self.guarded_door(side, door, flags),
        }
    }

    /// A value as seen from before the filters of a door, which deny these headers.
    #[inline]
    pub(super) fn behind(
        &mut self,
        side: Side,
        stage: Stage,
        door: Door,
        mut denied: Set,
        value: Value,
    ) -> Value {
        if let Some(surveyed) =
            self.surveyed.as_mut().filter(|_| value.cyclic && self.guesses_open > 0)
        {
            surveyed.doors.push((stage, door));
        }
        let denier = Denier::at(stage);
        if self.is_excused(door, denier) {
            return value;
        }
        let (unfenced, fenced) = self.sketcher.outcomes.bdd.branches(denied, FENCED);
        // Many lists deny only parts of the fence, each its own. That is moot if the far end denies
        // it all, and otherwise worth a closer look, since it gives each list a variable.
        if unfenced != fenced && value.outcome != self.denied {
            if self.sketcher.outcomes.denies_the_fence(value.outcome) {
                denied = unfenced;
            } else if fenced != Set::ALL
                && let Some(part) = self.own_part_of_fence(side, stage, door)
            {
                denied = self.sketcher.outcomes.bdd.or(unfenced, part);
            }
        }
        let denial = if denied.is_empty() { self.denied } else { self.denial(door.switch, denier) };
        Value { outcome: self.sketcher.outcomes.choose(denied, denial, value.outcome), ..value }
    }

    #[inline]
    fn is_excused(&self, door: Door, denier: Denier) -> bool {
        self.excused.binary_search(&(door.switch, denier)).is_ok()
    }

    /// What the door denies of the fence in this class. `None` if that isn't cheap to tell.
    #[cold]
    fn own_part_of_fence(&mut self, side: Side, stage: Stage, door: Door) -> Option<Set> {
        if let Some(&known) = self.sketcher.passed.parts_of_fence.get(&(stage, door)) {
            return known;
        }
        let (acl, class) = (self.acl(side, stage, door), self.class);
        let Sketcher { labels, outcomes, passed, .. } = &mut *self.sketcher;
        let part = match acl.filter(|acl| labels.fences_off_some(acl, class.dest)) {
            None => Some(Set::NONE),
            Some(_) if self.detail != Detail::Rough || !class.dest.is_host() => None,
            Some(acl) => labels.fenced_part(&mut outcomes.bdd, acl, class),
        };
        if !class.plane.delta.is_refiltered(door.switch) {
            passed.parts_of_fence.insert((stage, door), part);
        }
        part
    }

    fn acl(&self, side: Side, stage: Stage, door: Door) -> Option<&'a Acl> {
        let config = self.views[side].config(door.switch);
        let doors = if stage == Stage::In { &config.arrivals } else { &config.departures };
        doors.ways[door.index as usize].acl.as_deref()
    }

    fn guarded_door(&mut self, side: Side, door: Door, flags: u8) -> Value {
        let label = self.label(side, Stage::In, door);
        let mut value = self.past_denies(side, door, &label);
        value = self.behind(side, Stage::In, door, label.denied, value);
        let outcomes = &mut self.sketcher.outcomes;
        if door.index != 0 && value.cyclic {
            value.outcome =
                outcomes.hiding(value.outcome, outcomes.get(value.outcome).fate.looping);
        }
        let is_barred = self.views[side].doorway(door).barred.is_some();
        let acts_itself = is_barred || !label.others.is_empty();
        value.disturbed |=
            flags & flag::ARRIVALS != 0 || acts_itself && flags & flag::FORWARDS_OTHERWISE != 0;
        value
    }

    /// Of the packets that an arrival door with this label doesn't deny, from their next step on.
    #[inline]
    pub(super) fn past_denies(&mut self, side: Side, door: Door, label: &Label) -> Value {
        let (view, switch) = (self.views[side], door.switch);
        let (barred, mut value) = (view.doorway(door).barred.as_ref(), Value::default());
        if label.denied == Set::ALL && !self.is_excused(door, Denier::InFilter) {
            return value;
        }
        if label.others.iter().all(|(_, set)| *set != Set::ALL) {
            // Most routes don't name the port that the packet came by.
            value = match barred.and_then(|port| self.route_back(side, switch, port)) {
                Some(route) => {
                    self.visit(switch);
                    self.action(side, switch, view.plane.actions.get(route), barred)
                }
                None => self.routes(side, switch),
            };
        }
        for (filter, set) in &label.others {
            // Packets leave it even if they never come to its routes, so it may be a home's approach.
            self.visit(switch);
            self.by_filter = filter.action == Action::Discard;
            let fan = self.fans.of_action(view, switch, &filter.action, barred);
            self.note_steering(side, switch, fan);
            let taken = self.fan(side, switch, fan);
            self.by_filter = false;
            let outcome = self.sketcher.outcomes.choose(*set, taken.outcome, value.outcome);
            value = value.merged(taken, outcome);
        }
        value
    }
}
