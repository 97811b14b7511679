//! Moves the engine among the cuts that the clocks allow around one step.
//!
//! Let e be the clock error, and m the latest time in the step's cut. The step can't have been
//! installed before m - e. So a finding that stood for more than 4e held all along some allowed way
//! from that cut to one with every step up to m + 2e. A finding with no such way is never reported
//! on these grounds, and one with such a way always is.

use foldhash::HashSet;
use hopcheck_engine::{Among, Detour, Doubt, Engine};
use hopcheck_model::{Judgement, Prefix, Reason, Scope, Step, Violation};
use hopcheck_order::Timing;
use hopcheck_order::review::{Found, Review, Swap};

use crate::doubts::{follows, is_by_stale_switch};
use crate::history::Past;
use crate::inert::Mix;
use crate::plan::Rivalry;
use crate::reach;
use crate::replay::begin_detour;

/// The search for a way turns back at most this often, over the number of switches.
const MOST_DETOURS: usize = 100_000;

/// For each step of a window, whether it is applied.
type Cut = Vec<bool>;

pub(crate) struct Window<'a> {
    engine: &'a mut Engine,
    review: &'a Review,
    scope: &'a Scope,
    /// The whole replay, in time order.
    all: &'a [Past],
    /// Those of it that a cut around `steps[own]` may hold or lack.
    steps: &'a [Past],
    own: usize,
    applied: Cut,
    /// Where the engine was, and is put back.
    home: Cut,
    detour: Option<Detour>,
}

impl<'a> Window<'a> {
    /// Around `all[own]`, which the engine is just after, for the headers in `scope`.
    pub fn new(
        engine: &'a mut Engine,
        all: &'a [Past],
        own: usize,
        scope: &'a Scope,
        review: &'a Review,
    ) -> Self {
        let at_us = all[own].stamp.at_us;
        let is_inside = |past: &&Past| {
            !reach::is_global(&past.step)
                && past.position <= review.through
                && past.stamp.at_us + review.near_us >= at_us
                && past.stamp.at_us <= at_us + review.look_ahead_us()
        };
        let first = own - all[..own].iter().rev().take_while(is_inside).count();
        let end = own + 1 + all[own + 1..].iter().take_while(is_inside).count();
        let home: Cut = (first..end).map(|index| index <= own).collect();
        let steps = &all[first..end];
        let (own, detour) = (own - first, begin_detour(engine, steps, scope));
        Self { engine, review, scope, all, steps, own, applied: home.clone(), home, detour }
    }

    /// Judges the step with its rivals on their other sides. It keeps only findings that may have
    /// lasted, and whose topics aren't among the `known` ones, to which it adds them.
    pub fn try_rivalry(&mut self, rivalry: &Rivalry, known: &mut Vec<Violation>) -> Vec<Found> {
        let own = &self.steps[self.own];
        let place = |&position: &_| self.steps.iter().position(|it| it.position == position);
        let rivals: Vec<Option<usize>> = rivalry.rivals.iter().map(place).collect();
        let mut found = Vec::new();
        for choice in rivalry.choices() {
            let sides = rivals.iter().enumerate().filter_map(|(place, &index)| {
                Some((index?, (index? < self.own) != choice.contains(&place)))
            });
            let Some(mut cut) = self.cut_with(sides) else { continue };
            self.go_to(&cut);
            let Judgement { violations: mut open, unexpected, .. } =
                self.engine.judge_within(&own.step, self.scope);
            (cut[self.own], self.applied[self.own]) = (true, true);
            open.retain(|it| {
                !self.review.has_told(own.position, it)
                    && known.iter().all(|known| known.topic() != it.topic())
            });
            let mut judgement = Judgement { unexpected, ..Judgement::default() };
            for witness in open {
                match self.lasting(&cut, &witness) {
                    Ok(firm) => judgement.violations.push(firm),
                    Err(Reason::Stale) => judgement.suspected.push(witness),
                    Err(_) => {}
                }
            }
            known.extend(judgement.violations.iter().cloned());
            judgement.doubt = (!judgement.suspected.is_empty()).then_some(Reason::Stale);
            if !judgement.is_safe() {
                found.push(Found {
                    swap: Some(self.name(&cut)),
                    ..Found::new(own.position, judgement)
                });
            }
        }
        found
    }

    /// For a witness of the step, which the engine is just after: see [`Self::lasting`].
    pub fn outlast(&mut self, witness: &Violation) -> Result<Violation, Reason> {
        self.lasting(&self.home.clone(), witness)
    }

    /// A firm witness of the same topic whose finding is new on `cut` and may have lasted. Otherwise
    /// `Stale`, if there is one that rests on a stale switch.
    fn lasting(&mut self, cut: &Cut, witness: &Violation) -> Result<Violation, Reason> {
        let own = &self.steps[self.own];
        let near_us = if own.stamp.timing == Timing::Untimed { 0 } else { self.review.near_us };
        let until_us = self.steps[last_of(cut)].stamp.at_us + near_us;
        let unsure = self.review.unsure.iter().filter(|&&(_, known_us)| known_us < until_us);
        let stale: Vec<Doubt> = unsure.map(|&(switch, _)| Doubt::all_of(switch)).collect();
        if is_by_stale_switch(own, own.stamp.at_us, self.review) {
            return Err(Reason::Stale);
        }
        for among in [Among::ItsHeader, Among::AllHeaders] {
            let movers = self.movers(cut, witness, among);
            let mut search = |doubts| self.search(cut, (witness, among), &movers, until_us, doubts);
            if let Some(firm) = search(&stale) {
                return Ok(firm);
            }
            if !stale.is_empty() && search(&[]).is_some() {
                return Err(Reason::Stale);
            }
        }
        Err(Reason::Clock)
    }

    /// The steps that the cut lacks and that may end one of the findings.
    fn movers(&self, cut: &Cut, witness: &Violation, among: Among) -> Vec<usize> {
        let (own, scope) = (&self.steps[self.own], self.scope);
        let header = witness.header.resolve(self.engine.network());
        let mut parts = match header.filter(|_| among == Among::ItsHeader) {
            Some(it) => vec![(it.vrf, Prefix::host(it.family, it.dst))],
            None => reach::parts(&own.reach, self.engine),
        };
        parts.retain(|&(vrf, prefix)| scope.touches(vrf, prefix));
        let at_us = own.stamp.at_us;
        let span = (at_us.saturating_sub(self.review.near_us), at_us + self.review.look_ahead_us());
        let mut mix = None;
        let mut may_matter = |past: &Past| {
            let mut cells = parts.iter().flat_map(|&part| reach::parts_within(&past.reach, part));
            reach::overlap(&past.reach, &own.reach)
                && cells.any(|cell| {
                    let mix = mix.get_or_insert_with(|| Mix::new(self.engine, self.all));
                    let stretch = mix.stretch(own, cell, span.0, span.1);
                    scope.touches(cell.0, cell.1) && !mix.is_inert(past, &stretch)
                })
        };
        (0..cut.len()).filter(|&index| !cut[index] && may_matter(&self.steps[index])).collect()
    }

    /// Looks for a way, depth first and in the clocks' order first.
    fn search(
        &mut self,
        start: &Cut,
        sought: (&Violation, Among),
        movers: &[usize],
        until_us: u64,
        doubts: &[Doubt],
    ) -> Option<Violation> {
        let (steps, own) = (self.steps, (&self.steps[self.own].step, self.scope));
        self.go_before(start);
        let versions = steps.iter().flat_map(|past| [&past.step, &past.undo]);
        let (mut new, standing) = self.engine.new_findings(own, sought, doubts, versions);
        let mut moves_left = movers.len() + MOST_DETOURS / self.engine.network().switch_slots();
        let (mut open, mut seen) = (vec![(start.clone(), standing)], HashSet::default());
        while let Some((cut, mut standing)) = open.pop() {
            if cut != *start {
                moves_left = moves_left.checked_sub(1)?;
                self.go_to(&cut);
                self.engine.keep_standing(&mut new, &mut standing);
            }
            if standing.is_empty() {
                continue;
            }
            let lacking = || movers.iter().copied().filter(|&index| !cut[index]);
            if lacking().all(|index| steps[index].stamp.at_us > until_us) {
                self.go_before(start);
                match self.engine.witness_of(own, &mut new, &standing) {
                    None => continue,
                    firm => return firm,
                }
            }
            for index in lacking().rev() {
                let next = self.with(cut.clone(), index);
                let is_one_move = lacking().all(|other| other == index || !next[other]);
                if is_one_move && seen.insert((next.clone(), standing.clone())) {
                    open.push((next, standing.clone()));
                }
            }
        }
        None
    }

    /// The cut before the step that is nearest to the clocks', and holds or lacks these steps.
    fn cut_with(&self, sides: impl Iterator<Item = (usize, bool)> + Clone) -> Option<Cut> {
        let by_clocks = (0..self.steps.len()).map(|index| index < self.own).collect();
        let held = sides.clone().filter(|it| it.1).map(|it| it.0);
        let mut cut = held.fold(by_clocks, |cut, index| self.with(cut, index));
        let mut lacked: Vec<usize> = Vec::new();
        let mut sides = sides.chain([(self.own, false)]);
        for (index, is_held) in cut.iter_mut().enumerate().filter(|it| *it.1) {
            if sides.clone().any(|it| it == (index, false))
                || lacked.iter().any(|&earlier| self.must_precede(earlier, index))
            {
                *is_held = false;
                lacked.push(index);
            }
        }
        let is_in_time = |&index: &usize| index >= self.own || !self.must_precede(index, self.own);
        (sides.all(|(index, is_held)| cut[index] == is_held) && lacked.iter().all(is_in_time))
            .then_some(cut)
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
        let (earlier, later) = (&self.steps[earlier], &self.steps[later]);
        earlier.stamp.at_us + self.review.near_us < later.stamp.at_us
            || follows(&later.step, &earlier.step)
    }

    fn name(&self, cut: &Cut) -> Swap {
        let last = last_of(cut);
        let without = (0..last).filter(|&index| !cut[index]).map(|it| self.steps[it].position);
        Swap { last: self.steps[last].position, without: without.collect() }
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
        let changes = back.chain(on).flat_map(|step| step.changes.iter().cloned()).collect();
        let all = Step { changes, ..Step::default() };
        if !all.changes.is_empty() {
            self.engine.apply(&all);
        }
        self.applied.clone_from(cut);
    }
}

impl Drop for Window<'_> {
    fn drop(&mut self) {
        let home = std::mem::take(&mut self.home);
        self.go_to(&home);
        self.detour.take().into_iter().for_each(|it| self.engine.end_detour(it));
    }
}

fn last_of(cut: &Cut) -> usize {
    cut.iter().rposition(|&is_held| is_held).expect("it holds the step itself")
}
