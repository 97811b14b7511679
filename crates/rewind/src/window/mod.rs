//! Moves the engine among the cuts that the clocks allow around one step.

mod cycles;
mod lasting;
mod rivals;

use hopcheck_engine::{Detour, Engine};
use hopcheck_model::{Edit, Scope, Step, VrfId};
use hopcheck_order::review::{Review, Swap};

use crate::budget::Budget;
use crate::doubts::surely_follows;
use crate::history::Past;
use crate::net::apply_net;
use crate::reach::{self, is_global};
use crate::replay::begin_detour;
use crate::spans::{self, Extent};

/// For each step of a window, whether it is applied.
type Cut = Vec<bool>;

pub(crate) struct Window<'a> {
    engine: &'a mut Engine,
    review: &'a Review,
    scope: &'a Scope,
    /// The whole replay, in time order.
    all: &'a [Past],
    /// Those of it that a cut around `steps[own]` may hold or lack. An edit, or a set of intents,
    /// comes after all the steps that are stamped before it. So a later one never comes before the step,
    /// and a cut lacks an earlier one only along with a change before that.
    steps: Vec<&'a Past>,
    own: usize,
    extent: Extent,
    /// For each of them, how many of the first it can't come before, because of an edit.
    barriers: Vec<usize>,
    /// Whether earlier steps are left out, since they can't be taken back without an edit.
    is_cut_short: bool,
    applied: Cut,
    /// Where the engine was, and is put back.
    home: Cut,
    detour: Option<Detour>,
    budget: &'a mut Budget,
    /// The engine's work up to here has been charged to that.
    charged: u64,
    /// The budget didn't cover every cut, or every way on from one.
    pub is_crowded: bool,
    /// A loop may have lasted, but none of its cycles is sure to have existed.
    has_unsure_cycle: bool,
}

impl<'a> Window<'a> {
    /// Around `all[own]`, which the engine is just after, for the headers in `scope`.
    pub fn new(
        engine: &'a mut Engine,
        (all, own, extent): (&'a [Past], usize, Extent),
        scope: &'a Scope,
        review: &'a Review,
        budget: &'a mut Budget,
    ) -> Self {
        let is_close = |past: &&Past| {
            past.position <= review.through
                && past.stamp.at_us + review.near_us >= extent.from_us
                && past.stamp.at_us <= extent.to_us + review.look_ahead_us()
        };
        let earlier = &all[own - all[..own].iter().rev().take_while(is_close).count()..own];
        let later = &all[own + 1..][..all[own + 1..].iter().take_while(is_close).count()];
        let network = engine.network();
        let can_pass = |past: &&Past| !is_global(&past.step) || past.is_edit();
        let before = earlier.iter().rev().take_while(can_pass).count();
        // A switch that the network lacks bears on nothing.
        let counts = |past: &&Past| {
            !is_global(&past.step)
                && past.step.changes.iter().all(|it| network.has_switch(it.switch))
        };
        let (span, own_step) = (&all[own - before..=own + later.len()], &all[own]);
        // Edits stay where they are if the step can't be judged without them.
        let moves_edits = own_step.stamp.is_timed()
            && span[..before].iter().all(|it| !needs(&own_step.step, &it.step));
        let is_moved = |past: &&Past| counts(past) || moves_edits && past.is_edit();
        let mut steps: Vec<_> = span[..before].iter().filter(is_moved).collect();
        let own = steps.len();
        steps.push(own_step);
        let edits =
            Vec::from_iter((0..=own).filter(|&it| steps[it].is_edit()).map(|it| (it, steps[it])));
        let barrier_of = |index: usize, past: &Past| match past.is_edit() {
            true => index,
            false => {
                let needed = edits.iter().rfind(|it| it.0 < index && needs(&past.step, &it.1.step));
                needed.map_or(0, |it| it.0 + 1)
            }
        };
        let mut barriers = Vec::from_iter((0..).zip(&steps).map(|(at, it)| barrier_of(at, it)));
        let mut edited = 0;
        for past in later {
            if is_global(&past.step) {
                barriers.push(steps.len());
                edited = steps.len() + 1;
            } else if counts(&past) && !names_a_vrf(&past.step, |it| !network.has_vrf(it)) {
                barriers.push(barrier_of(steps.len(), past));
            } else if edited > 0 || counts(&past) {
                barriers.push(edited);
            } else {
                continue;
            }
            steps.push(past);
        }
        // The barriers keep a span before an edit that is inside it, so the cuts with it afterwards go untried.
        let is_in_a_span = |edit| steps.iter().any(|it| spans::overlap(it, edit, review.near_us));
        let is_crowded = steps.iter().any(|&it| is_global(&it.step) && is_in_a_span(it));
        let detour = Some(begin_detour(engine, span, scope));
        let home: Cut = (0..steps.len()).map(|index| index <= own).collect();
        Self {
            charged: engine.work(),
            engine,
            review,
            scope,
            all,
            steps,
            own,
            extent,
            barriers,
            is_cut_short: before < earlier.len(),
            applied: home.clone(),
            home,
            detour,
            budget,
            is_crowded,
            has_unsure_cycle: false,
        }
    }

    /// Charges the work so far, and says whether more is allowed.
    fn may_work(&mut self) -> bool {
        let before = std::mem::replace(&mut self.charged, self.engine.work());
        self.budget.charge(self.charged - before)
    }

    /// The cut before a step that is nearest to the clocks', and holds or lacks these others.
    fn cut_before(&self, own: usize, sides: &[(usize, bool)]) -> Option<Cut> {
        let mut cut: Cut = (0..self.steps.len()).map(|index| index < own).collect();
        for &(index, _) in sides.iter().rev().filter(|it| it.1) {
            cut = if cut[index] { cut } else { self.with(cut, index) };
        }
        let mut sides = sides.iter().copied().chain([(own, false)]);
        let mut is_lacked = vec![false; cut.len()];
        sides.clone().for_each(|(index, is_held)| is_lacked[index] = !is_held);
        let mut lacked: Vec<usize> = Vec::new();
        for (index, is_held) in cut.iter_mut().enumerate().filter(|it| *it.1) {
            if is_lacked[index] || lacked.iter().any(|&earlier| self.must_precede(earlier, index)) {
                *is_held = false;
                lacked.push(index);
            }
        }
        let is_in_time = |&index: &usize| index >= own || !self.must_precede(index, own);
        (sides.all(|(index, is_held)| cut[index] == is_held) && lacked.iter().all(is_in_time))
            .then_some(cut)
    }

    /// The span of the steps that may bear on the step's findings, and on how long they stood.
    fn span_us(&self) -> (u64, u64) {
        let Extent { from_us, to_us, .. } = self.extent;
        (from_us.saturating_sub(self.review.near_us), to_us + self.review.look_ahead_us())
    }

    /// Adds a step to a cut, with all that must precede it.
    fn with(&self, mut cut: Cut, last: usize) -> Cut {
        let mut added = vec![last];
        for index in (0..last).rev().filter(|&index| !cut[index]) {
            if added.iter().any(|&later| self.must_precede(index, later)) {
                added.push(index);
            }
        }
        added.into_iter().for_each(|index| cut[index] = true);
        cut
    }

    fn must_precede(&self, earlier: usize, later: usize) -> bool {
        let is_barred = earlier < self.barriers[later];
        let (earlier, later) = (self.steps[earlier], self.steps[later]);
        is_barred
            || earlier.stamp.span_end_us() + self.review.near_us < later.stamp.at_us
            || surely_follows(later, earlier, self.review.near_us)
    }

    fn name(&self, cut: &Cut) -> Swap {
        let last = last_of(cut);
        let without = (0..last).filter(|&index| !cut[index]).map(|it| self.steps[it].position);
        Swap {
            has_unsure_cycle: false,
            last: self.steps[last].position,
            without: without.collect(),
        }
    }

    /// Goes to just before the step on this cut. The caller applies it next.
    fn go_before(&mut self, cut: &Cut) {
        let mut before = cut.clone();
        before[self.own] = false;
        self.go_to(&before);
        self.applied[self.own] = true;
    }

    fn go_to(&mut self, cut: &Cut) {
        let differ = || (0..cut.len()).filter(|&index| cut[index] != self.applied[index]);
        let back = differ().rev().filter(|&index| !cut[index]).map(|index| &self.steps[index].undo);
        let on = differ().filter(|&index| cut[index]).map(|index| &self.steps[index].step);
        apply_net(self.engine, back.chain(on));
        self.applied.clone_from(cut);
    }
}

impl Drop for Window<'_> {
    fn drop(&mut self) {
        self.may_work();
        let home = std::mem::take(&mut self.home);
        self.go_to(&home);
        self.detour.take().into_iter().for_each(|it| self.engine.end_detour(it));
    }
}

/// Whether the step names a switch or a VRF that the earlier one adds.
fn needs(step: &Step, earlier: &Step) -> bool {
    earlier.edits.iter().any(|edit| match *edit {
        Edit::AddSwitch { id, .. } => step.changes.iter().any(|it| it.switch == id),
        Edit::AddVrf { id, .. } => names_a_vrf(step, |it| it == id),
        _ => false,
    })
}

fn names_a_vrf(step: &Step, is_sought: impl Fn(VrfId) -> bool) -> bool {
    step.ops().any(|(_, op)| {
        let own = reach::of_op(op).and_then(|matching| matching.vrf);
        let targets = op.targets().into_iter().filter_map(|it| it.0.vrf);
        targets.chain(own).any(&is_sought)
    })
}

fn last_of(cut: &Cut) -> usize {
    cut.iter().rposition(|&is_held| is_held).expect("it holds the step itself")
}
