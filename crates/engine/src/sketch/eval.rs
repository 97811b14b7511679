//! Works out the outcome of any state of a class, on either side, by a memoised walk downstream.
//!
//! What doesn't lead to a change is worked out once for both sides.

use hopcheck_model::{Action, End, Name, Stage, SwitchId};

use super::atoms::TAIL;
use smallvec::SmallVec;

use super::glance::pack;
use super::home::Home;
use super::labels::Detail;
use super::memo::Value;
use super::outcome::{Outcome, OutcomeId};
use super::survey::Cycles;
use super::{Sketcher, flag};

use crate::audit::Denier;
use crate::sets::Set;
use crate::store::{ActionId, Door, Rule, Side, Sided, View};
use crate::walk::{Class, FanId, Fans, Spoke, Target};

/// From this many spokes on, it pays to look for runs of switches that share their next fan.
const WIDE_FAN: usize = 12;

/// Which of a family's classes a sketch stands for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Variant<'a> {
    /// At these switches a leaf's own routes take over, and deliver all that its last switch permits.
    pub exits: &'a [SwitchId],
    /// Without `exits`: the one switch that delivers the prefix, which is made an exit if it can be.
    pub home: Option<SwitchId>,
    /// These routes take over too.
    pub detours: &'a [Rule],
    /// That last switch denies all that is fenced.
    pub fenced: bool,
    /// Nothing delivers the headers, so only loops and dead ends count.
    pub unwanted: bool,
    pub detail: Detail<'a>,
    /// Tell ends apart as an audit does, and note where cycles lie.
    pub surveys: bool,
    /// Sorted. These lists are taken to deny nothing, which leaves every other cause standing.
    pub excused: &'a [(SwitchId, Denier)],
}

pub(crate) struct Sketch<'a> {
    pub(super) sketcher: &'a mut Sketcher,
    pub(super) fans: &'a mut Fans,
    pub(super) class: &'a Class<'a>,
    pub(super) views: Sided<View<'a>>,
    pub(super) unwanted: bool,
    pub(super) detail: Detail<'a>,
    /// The outcome of leaving by an exit.
    pub(super) tail: OutcomeId,
    /// Whether that denies all that is fenced.
    pub(super) fenced: bool,
    pub(super) home: Option<Home>,
    /// Rises whenever a switch is first visited, or first entered.
    pub(super) visited_count: usize,
    /// Whether a switch with no route loses the class whatever its filters do.
    pub(super) keeps_to_routes: bool,
    /// Whether any walk has come to a cycle.
    pub(super) has_cycles: bool,
    /// Whether every entry has been walked from.
    pub(super) is_whole: bool,
    /// Whether a finding was ruled out because other entries had it already.
    pub(super) counts_on_others: bool,
    pub(super) delivered: OutcomeId,
    pub(super) denied: OutcomeId,
    flagged: SmallVec<[SwitchId; 12]>,
    pub(super) rerouted_count: usize,
    detours: &'a [Rule],

    /// In a survey, the cycles met so far.
    pub(super) surveyed: Option<Cycles>,
    pub(super) excused: &'a [(SwitchId, Denier)],
    /// How many of the fans that the walk is inside have been guessed at.
    pub(super) guesses_open: u32,
    /// Whether the action being followed is a filter's.
    pub(super) by_filter: bool,
    pub(super) packed_prefix: u64,
    pub(super) hops: u32,
    pub(super) unsettled: bool,
    /// How many steps the sketches' diagrams had taken before this one.
    earlier_steps: u64,
}

impl Drop for Sketch<'_> {
    fn drop(&mut self) {
        self.sketcher.pace.spend(self.visited_count);
        let steps = self.sketcher.outcomes.bdd.steps().saturating_sub(self.earlier_steps);
        self.class.plane.budget.charge(steps as usize);
        for switch in &self.flagged {
            self.sketcher.flags[switch.index()] &= !(flag::REROUTED | flag::EXIT);
        }
    }
}

impl<'a> Sketch<'a> {
    /// `rerouted` are the switches whose route lookup for the class the step changed.
    pub fn new(
        sketcher: &'a mut Sketcher,
        fans: &'a mut Fans,
        class: &'a Class<'a>,
        rerouted: &[SwitchId],
        variant: Variant<'a>,
    ) -> Self {
        sketcher.next_epoch(&class.plane.settings);
        // After a host's own sketch there is only the exact core, which costs far more.
        if variant.surveys || variant.detail == Detail::OwnClass && class.dest.is_host() {
            sketcher.outcomes.bdd.allow(class.plane.settings.sketch_steps * 10);
        }
        rerouted.iter().for_each(|switch| sketcher.flags[switch.index()] |= flag::REROUTED);
        let taken_over = || {
            variant.exits.iter().copied().chain(variant.detours.iter().map(|detour| detour.switch))
        };
        taken_over().for_each(|switch| sketcher.flags[switch.index()] |= flag::EXIT);
        let (delivered, denied) = if variant.unwanted {
            Default::default()
        } else {
            (OutcomeId::DELIVERED, OutcomeId::DENIED)
        };
        let mut sketch = Self {
            earlier_steps: sketcher.outcomes.bdd.steps(),
            sketcher,
            fans,
            class,
            views: Sided::from_fn(|side| class.plane.view(side)),
            unwanted: variant.unwanted,
            detail: variant.detail,
            tail: OutcomeId::NOTHING,
            fenced: variant.fenced,
            home: None,
            visited_count: 0,
            keeps_to_routes: false,
            has_cycles: false,
            is_whole: false,
            counts_on_others: false,
            delivered,
            denied,
            flagged: rerouted.iter().copied().chain(taken_over()).collect(),
            rerouted_count: rerouted.len(),
            detours: variant.detours,
            surveyed: variant.surveys.then(Cycles::default),
            excused: variant.excused,
            guesses_open: 0,
            by_filter: false,
            packed_prefix: pack(class.dest.prefix),
            hops: 0,
            unsettled: false,
        };
        if let Some((home, fenced)) = variant.home.and_then(|switch| sketch.try_home(switch)) {
            sketch.sketcher.flags[home.switch.index()] |= flag::EXIT;
            sketch.flagged.push(home.switch);
            (sketch.home, sketch.fenced) = (Some(home), fenced);
        }
        if !variant.exits.is_empty() || sketch.home.is_some() {
            let Sketcher { outcomes, labels, .. } = &mut *sketch.sketcher;
            let fenced = if sketch.fenced { labels.fenced(&mut outcomes.bdd) } else { Set::NONE };
            let tail = outcomes.bdd.variable(TAIL);
            let refused = outcomes.bdd.or(tail, fenced);
            sketch.tail = outcomes.choose(refused, denied, delivered);
        }
        sketch
    }

    /// Nothing that was worked out means anything if this is true.
    pub fn gave_up(&self) -> bool {
        self.sketcher.outcomes.bdd.exhausted()
    }

    #[inline]
    pub fn has_visited(&self, switch: SwitchId) -> bool {
        self.sketcher.visited[switch.index()] >= self.sketcher.epoch
    }

    /// Whether some path comes to the switch over a link.
    pub(super) fn has_entered(&self, switch: SwitchId) -> bool {
        self.sketcher.visited[switch.index()] > self.sketcher.epoch
    }

    pub(super) fn outcome(&self, value: Value) -> Outcome {
        *self.sketcher.outcomes.get(value.outcome)
    }

    pub(super) fn action(
        &mut self,
        side: Side,
        switch: SwitchId,
        action: &Action,
        barred: Option<&Name>,
    ) -> Value {
        let fan = self.fans.of_action(self.views[side], switch, action, barred);
        self.fan(side, switch, fan)
    }

    #[inline]
    pub(super) fn visit(&mut self, switch: SwitchId) {
        self.raise(switch, self.sketcher.epoch);
    }

    #[inline]
    fn enter(&mut self, switch: SwitchId) {
        self.raise(switch, self.sketcher.epoch + 1);
    }

    #[inline]
    fn raise(&mut self, switch: SwitchId, stamp: u32) {
        let visited = &mut self.sketcher.visited[switch.index()];
        self.visited_count += usize::from(*visited < stamp);
        *visited = stamp.max(*visited);
    }

    /// Of a switch's route lookup.
    #[inline]
    pub(super) fn routes(&mut self, side: Side, switch: SwitchId) -> Value {
        self.visit(switch);
        let flags = self.sketcher.flags[switch.index()];
        if flags & flag::EXIT != 0 {
            return self.taken_over(side, switch, flags);
        }
        let value = self.recall(side, switch.index()).unwrap_or_else(|| self.route(side, switch));
        Value { disturbed: value.disturbed | (flags & flag::REROUTED != 0), ..value }
    }

    pub(super) fn detour_at(&self, switch: SwitchId) -> Option<ActionId> {
        self.detours.iter().find(|detour| detour.switch == switch).map(|detour| detour.action)
    }

    fn taken_over(&mut self, side: Side, switch: SwitchId, flags: u8) -> Value {
        let Some(detour) = self.detour_at(switch) else { return Value::of(self.tail) };
        let fan = self.fans.of_route(self.views[side], switch, Some(detour));
        let value = self.fan(side, switch, fan);
        Value { disturbed: value.disturbed | (flags & flag::FORWARDS_OTHERWISE != 0), ..value }
    }

    fn route(&mut self, side: Side, switch: SwitchId) -> Value {
        let (view, action) = (self.views[side], self.class.action(side, switch));
        let is_same_on_both_sides = self.sketcher.flags[switch.index()] & flag::REROUTED == 0;
        let Some(short) = self.fans.short(view, switch, action).filter(|_| is_same_on_both_sides)
        else {
            let fan = self.fans.of_route(view, switch, action);
            return self.fan(side, switch, fan);
        };
        self.memoised(side, switch, switch.index(), |sketch| {
            short.doors().fold(Value::default(), |value, door| {
                sketch.enter(door.switch);
                let beyond = sketch.door(side, door);
                let taken = sketch.across_link(beyond);
                sketch.joined(value, taken)
            })
        })
    }

    /// Of an action of this switch.
    #[inline]
    pub(super) fn fan(&mut self, side: Side, switch: SwitchId, fan: FanId) -> Value {
        if let Some(end) = fan.end() {
            return Value::of(self.ending(switch, end));
        }
        let key = self.sketcher.flags.len() + fan.index();
        self.recall(side, key)
            .unwrap_or_else(|| self.memoised(side, switch, key, |sketch| sketch.spokes(side, fan)))
    }

    fn spokes(&mut self, side: Side, fan: FanId) -> Value {
        let (span, mut value) = (self.fans.span(fan), Value::default());
        self.class.plane.budget.charge(span.len() / 4);
        if span.len() < WIDE_FAN {
            return span.fold(value, |value, place| {
                let taken = self.spoke(side, self.fans.spoke(place));
                self.joined(value, taken)
            });
        }
        // Most spokes of a wide fan lead to switches that all go on to the same fan. Looking their
        // routes up in a loop of its own lets the loads overlap.
        let mut next = [None; 64];
        let mut last_fan = FanId::NO_ROUTE;
        for start in span.clone().step_by(next.len()) {
            let places = start..span.end.min(start + next.len());
            for (next, place) in next.iter_mut().zip(places.clone()) {
                *next = self
                    .plain_switch(self.fans.spoke(place))
                    .map(|switch| (switch, self.route_fan(side, switch)));
            }
            for (&next, place) in next.iter().zip(places) {
                let taken = match next.filter(|(_, fan)| fan.end().is_none()) {
                    Some((switch, fan)) => {
                        self.enter(switch);
                        if std::mem::replace(&mut last_fan, fan) == fan {
                            continue;
                        }
                        let beyond = self.fan(side, switch, fan);
                        self.across_link(beyond)
                    }
                    None => self.spoke(side, self.fans.spoke(place)),
                };
                value = self.joined(value, taken);
            }
        }
        value
    }

    /// The switch that a spoke leads to, if nothing but its route matters there.
    #[inline(always)]
    fn plain_switch(&self, spoke: Spoke) -> Option<SwitchId> {
        let Spoke { departure: None, to: Target::Door(Door { switch, index: 0 }) } = spoke else {
            return None;
        };
        (self.sketcher.flags[switch.index()] & !(flag::NO_ENTRY | flag::OPEN_ENTRY) == 0)
            .then_some(switch)
    }

    #[inline]
    pub(super) fn joined(&mut self, a: Value, b: Value) -> Value {
        a.merged(b, self.sketcher.outcomes.join(a.outcome, b.outcome))
    }

    #[inline]
    fn across_link(&mut self, value: Value) -> Value {
        Value { outcome: self.sketcher.outcomes.across_link(value.outcome), ..value }
    }

    #[inline(always)]
    pub(super) fn route_fan(&mut self, side: Side, switch: SwitchId) -> FanId {
        let action = self.class.action(side, switch);
        self.fans.of_route(self.views[side], switch, action)
    }

    #[inline]
    pub(super) fn spoke(&mut self, side: Side, spoke: Spoke) -> Value {
        let mut value = match spoke.to {
            Target::Door(door) => {
                self.enter(door.switch);
                self.door(side, door)
            }
            Target::Edge(_) => Value::of(self.delivered),
            Target::Unlinked(switch) => Value::of(self.ending(switch, End::UnlinkedPort)),
        };
        value.outcome = self.sketcher.outcomes.across_link(value.outcome);
        if let Some(door) = spoke.departure {
            let denied = self
                .glance(Stage::Out, door)
                .unwrap_or_else(|| self.label(side, Stage::Out, door).denied);
            value = self.behind(side, Stage::Out, door, denied, value);
            value.disturbed |= self.sketcher.flags[door.switch.index()] & flag::DEPARTURES != 0;
        }
        value
    }
}
