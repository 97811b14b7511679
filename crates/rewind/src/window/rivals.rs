//! Judges a step with its close steps on either side of it.
//!
//! Two things keep the cuts few. Whether a step is idle turns only on the steps below it, and one that
//! is idle with every choice of those has no finding, whatever the others do. And a rival that is
//! idle in that way alters no finding of the step, so it can stay where the clocks put it.

use foldhash::HashSet;
use hopcheck_model::{Judgement, Match, Position, Reason, Violation};
use hopcheck_order::review::Found;

use super::{Cut, Window};
use crate::history::Past;
use crate::inert::Mix;
use crate::plan::Rivalry;
use crate::reach::{self, Part};
use crate::replay::Order;
use crate::verdict::{is_told, judge_news, settle_expected};

/// With no more cuts than this, it is quicker to try them than to look for idle rivals.
const FEW_CUTS: usize = 16;

/// Some steps, in time order, each with whether a cut holds it.
type Sides = Vec<(usize, bool)>;

/// What the cuts tried so far have shown.
struct Trial<'k> {
    tried: HashSet<Cut>,
    is_idle: bool,
    known: &'k mut Vec<Violation>,
    found: Vec<Found>,
}

impl Window<'_> {
    /// It keeps only findings that may have lasted, and whose topics aren't among the `known` ones,
    /// to which it adds them.
    pub fn try_rivalry(
        &mut self,
        rivalry: &Rivalry,
        mix: &mut Mix,
        known: &mut Vec<Violation>,
    ) -> Vec<Found> {
        let (below, others) = (self.places(&rivalry.below), self.places(&rivalry.others));
        let left_out = rivalry.below.len() + rivalry.others.len() - below.len() - others.len();
        self.is_crowded |= self.is_cut_short && left_out > 0;
        let by_clocks = self.cut_before(self.own, &[]).expect("the clocks' order is allowed");
        let tried = [by_clocks.clone()].into_iter().collect();
        let mut trial = Trial { tried, is_idle: true, known, found: Vec::new() };
        let is_whole = self.try_all(&below, &mut trial);
        if is_whole && (others.is_empty() || trial.is_idle && self.judge(self.own, &by_clocks).1) {
            return trial.found;
        }
        let mut rivals = [below, others].concat();
        rivals.sort_unstable();
        if self.choices(&rivals, FEW_CUTS).is_none() {
            self.drop_idle(&mut rivals, rivalry.cell, mix);
        }
        if !self.try_all(&rivals, &mut trial) {
            self.is_crowded = true;
            // The step comes last, or first, or one rival changes sides.
            let ends = [true, false].map(|side| rivals.iter().map(|&it| (it, side)).collect());
            let own = self.own;
            let singles = rivals.iter().map(|&it| vec![(it, it > own)]);
            let mut choices = ends.into_iter().chain(singles).take(self.budget.cuts_left());
            choices.all(|sides| self.try_one(&sides, &mut trial));
        }
        trial.found
    }

    fn places(&self, positions: &[Position]) -> Vec<usize> {
        let positions: HashSet<_> = positions.iter().collect();
        (0..self.steps.len()).filter(|&it| positions.contains(&self.steps[it].position)).collect()
    }

    /// Every way to put these steps before or after another, unless there are more than `most`.
    fn choices(&self, rivals: &[usize], most: usize) -> Option<Vec<Sides>> {
        let mut all = vec![Sides::new()];
        for &rival in rivals {
            for index in 0..all.len() {
                let sides = &all[index];
                if sides.iter().all(|&(it, is_held)| is_held || !self.must_precede(it, rival)) {
                    all.push([&sides[..], &[(rival, true)]].concat());
                }
                all[index].push((rival, false));
            }
            (all.len() <= most).then_some(())?;
        }
        Some(all)
    }

    /// False if the budget doesn't cover them.
    fn try_all(&mut self, rivals: &[usize], trial: &mut Trial) -> bool {
        let Some(mut choices) = self.choices(rivals, self.budget.cuts_left()) else { return false };
        let moved = |sides: &Sides| sides.iter().filter(|it| it.1 == (it.0 > self.own)).count();
        choices.sort_by_key(moved);
        choices.iter().all(|sides| self.try_one(sides, trial))
    }

    fn try_one(&mut self, sides: &Sides, trial: &mut Trial) -> bool {
        let cut = self.cut_before(self.own, sides);
        let Some(mut cut) = cut.filter(|cut| !trial.tried.contains(cut)) else { return true };
        if !self.may_work() || !self.budget.cuts.take() {
            return false;
        }
        let (Judgement { violations: mut open, unexpected, doubt, .. }, is_idle) =
            self.judge(self.own, &cut);
        self.is_crowded |= doubt == Some(Reason::TooComplex);
        trial.is_idle &= is_idle;
        trial.tried.insert(cut.clone());
        cut[self.own] = true;
        let position = self.steps[self.own].position;
        open.retain(|it| {
            !is_told(self.steps[self.own], it, self.review, self.engine.network())
                && trial.known.iter().all(|known| known.topic() != it.topic())
        });
        let mut judgement = Judgement { unexpected, ..Judgement::default() };
        for witness in open.iter().cloned() {
            match self.lasting(&cut, &witness) {
                Ok(firm) => judgement.violations.push(firm),
                Err(Reason::Stale) => judgement.suspected.push(witness),
                Err(_) => {}
            }
        }
        trial.found.extend(self.take_unsure());
        judgement.doubt = (!judgement.suspected.is_empty()).then_some(Reason::Stale);
        let (step, reason) = (&self.steps[self.own].step, judgement.doubt.unwrap_or(Reason::Clock));
        settle_expected(&mut judgement, (step, open), (Order::Time, reason), self.engine.network());
        trial.known.extend(judgement.violations.iter().cloned());
        if !judgement.is_safe() {
            let swap = Some(self.name(&cut));
            trial.found.push(Found { swap, ..Found::new(position, judgement) });
        }
        true
    }

    /// Judges a step on a cut that lacks it, and says whether it is idle there.
    fn judge(&mut self, index: usize, cut: &Cut) -> (Judgement, bool) {
        self.go_to(cut);
        let stirs = self.engine.stirs_for(self.steps[index].reach.iter().copied());
        let judgement = judge_news(self.engine, self.steps[index], self.scope, self.review);
        self.applied[index] = true;
        let is_idle = judgement.is_safe() && stirs.is_some() && stirs == self.engine.stirs_for([]);
        (judgement, is_idle)
    }

    /// Leaves out the rivals that are idle on every cut of the window.
    fn drop_idle(&mut self, rivals: &mut Vec<usize>, cell: Part, mix: &mut Mix) {
        let Some(belows) = self.below_each(rivals, cell, mix) else { return };
        let mut belows = belows.into_iter();
        rivals.retain(|&rival| {
            let below = belows.next().expect("each has its list");
            let Some(choices) = self.choices(&below, self.budget.cuts_left()) else { return true };
            !choices.iter().all(|sides| {
                let cut = self.cut_before(rival, sides);
                cut.is_none_or(|cut| {
                    self.may_work() && self.budget.cuts.take() && self.judge(rival, &cut).1
                })
            })
        });
    }

    /// For each rival, the steps on either side of it that its packets may come to. `None` if an
    /// idle step could matter: it may move the losses of a header that no rule delivers yet.
    fn below_each(&self, rivals: &[usize], cell: Part, mix: &mut Mix) -> Option<Vec<Vec<usize>>> {
        if rivals.len() > self.budget.cuts_left()
            || self.engine.stirs_for([Match::route(cell.0, cell.1)]).is_none()
        {
            return None;
        }
        let (from_us, to_us) = self.span_us();
        let stretch = mix.stretch(self.steps[self.own], cell, from_us, to_us);
        let touches = |past: &Past| reach::parts_within(&past.reach, cell).next().is_some();
        let mut steps: Vec<usize> = (0..self.steps.len()).collect();
        steps.retain(|&it| touches(self.steps[it]));
        if steps.iter().any(|&it| mix.may_alter_delivery(self.steps[it], cell)) {
            return None;
        }
        let is_known = |past: &Past| stretch.steps.iter().any(|it| it.position == past.position);
        steps.retain(|&it| !is_known(self.steps[it]) || !mix.is_inert(self.steps[it], &stretch));
        let below = |&rival: &usize| {
            let is_below = |&it: &usize| {
                !self.must_precede(it.min(rival), it.max(rival))
                    && mix.may_rest_on(self.steps[rival], self.steps[it], cell)
            };
            steps.iter().copied().filter(is_below).collect()
        };
        Some(rivals.iter().map(below).collect())
    }
}
