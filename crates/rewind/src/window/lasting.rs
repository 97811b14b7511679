//! Whether a step's finding may have stood long enough to be reported.
//!
//! Let e be the clock error, and m the latest time in the step's cut. The step can't have been
//! installed before m - e. So a finding that stood for more than 4e held all along some allowed way
//! from that cut to one with every step up to m + 2e. A finding with no such way is never reported
//! on these grounds, and one with such a way always is.
//!
//! With [spans](crate::spans), m is the latest start in the cut, and only the spans that end by m + 2e must be passed.
//! Such a way then proves too little for an alarm, so the step is unchecked.

use foldhash::HashSet;
use hopcheck_engine::{Among, Doubt};
use hopcheck_model::{Prefix, Reason, Violation};

use super::{Cut, Window, last_of};
use crate::doubts::is_by_stale_switch;
use crate::history::Past;
use crate::inert::Mix;
use crate::reach;

impl Window<'_> {
    /// For a witness of the step, which the engine is just after: see [`Self::lasting`].
    pub fn outlast(&mut self, witness: &Violation) -> Result<Violation, Reason> {
        self.lasting(&self.home.clone(), witness)
    }

    /// A firm witness of the same topic whose finding is new on `cut` and may have lasted. Otherwise
    /// `Stale`, if there is one that rests on a stale switch. One with an unsure cycle doesn't count.
    pub(super) fn lasting(&mut self, cut: &Cut, witness: &Violation) -> Result<Violation, Reason> {
        let own = self.steps[self.own];
        let own_us = if own.stamp.has_span() { own.stamp.at_us } else { own.stamp.latest_us() };
        let last_us = self.steps[last_of(cut)].stamp.at_us.max(own_us);
        let until_us = last_us + self.review.near_us;
        let unsure = self.review.unknown_in(own.stamp.at_us..until_us);
        let stale: Vec<Doubt> = unsure.map(|(switch, _)| Doubt::all_of(switch)).collect();
        if is_by_stale_switch(own, own.stamp.at_us, self.review) {
            return Err(Reason::Stale);
        }
        let (mut movers, mut may_have_lasted) =
            (self.movers(cut, witness, Among::ItsHeader), false);
        let (was_crowded, mut is_unsure) = (self.is_crowded, false);
        for among in [Among::ItsEntry, Among::ItsHeader, Among::AllHeaders] {
            if among == Among::AllHeaders {
                if may_have_lasted && !self.review.searches(own.position) {
                    break;
                }
                movers = self.movers(cut, witness, among);
            }
            let mut search = |doubts| self.search(cut, (witness, among), &movers, until_us, doubts);
            // What doesn't last with every table believed doesn't last with some in doubt.
            let mut found = if may_have_lasted { None } else { search(&[]) };
            may_have_lasted |= found.is_some();
            if may_have_lasted && !stale.is_empty() {
                found = search(&stale);
            }
            match found {
                Some(_) if self.extent.has_spans => {
                    self.is_crowded = true;
                    return Err(Reason::Clock);
                }
                Some((firm, true)) => {
                    self.is_crowded = was_crowded;
                    return Ok(firm);
                }
                Some((_, false)) => is_unsure = true,
                None => {}
            }
        }
        if is_unsure {
            (self.is_crowded, self.has_unsure_cycle) = (was_crowded, true);
            return Err(Reason::Clock);
        }
        if may_have_lasted {
            // It is looked at again when the stale switches have caught up.
            self.is_crowded = was_crowded;
            return Err(Reason::Stale);
        }
        Err(Reason::Clock)
    }

    /// The steps that the cut lacks and that may end one of the findings.
    fn movers(&self, cut: &Cut, witness: &Violation, among: Among) -> Vec<usize> {
        let (own, scope) = (self.steps[self.own], self.scope);
        let header = witness.header.resolve(self.engine.network());
        let mut parts = match header.filter(|_| among == Among::ItsHeader) {
            Some(it) => vec![(it.vrf, Prefix::host(it.family, it.dst))],
            None => reach::parts(&own.reach, scope, self.engine.network()),
        };
        parts.retain(|&(vrf, prefix)| scope.touches(vrf, prefix));
        let (span, mut mix) = (self.span_us(), None);
        let mut may_matter = |past: &Past| {
            let mut cells = parts.iter().flat_map(|&part| reach::parts_within(&past.reach, part));
            reach::overlap(&past.reach, &own.reach)
                && cells.any(|cell| {
                    let mix = mix
                        .get_or_insert_with(|| Mix::new(self.engine, self.all, Default::default()));
                    let stretch = mix.stretch(own, cell, span.0, span.1);
                    scope.touches(cell.0, cell.1) && !mix.is_inert(past, &stretch)
                })
        };
        (0..cut.len()).filter(|&index| !cut[index] && may_matter(self.steps[index])).collect()
    }

    fn take_walks(&mut self, count: usize) -> Option<()> {
        let has_them = self.may_work() && (0..count).all(|_| self.budget.walks.take());
        self.is_crowded |= !has_them;
        has_them.then_some(())
    }

    /// Looks for a way, depth first and in the clocks' order first. Says whether the witness's
    /// cycle, if it has one, is as sure as its finding.
    fn search(
        &mut self,
        start: &Cut,
        sought: (&Violation, Among),
        movers: &[usize],
        until_us: u64,
        doubts: &[Doubt],
    ) -> Option<(Violation, bool)> {
        let (steps, own) = (self.steps.clone(), (&self.steps[self.own].step, self.scope));
        // From one entry a walk is cheap, but only the clocks' order is worth trying.
        let is_cheap = sought.1 == Among::ItsEntry;
        self.take_walks(if is_cheap { 0 } else { 2 })?;
        self.go_before(start);
        let versions = steps.iter().flat_map(|past| [&past.step, &past.undo]);
        let (mut new, standing) = self.engine.new_findings(own, sought, doubts, versions);
        let mut cheap_moves = 0..movers.len();
        let (mut open, mut seen) = (vec![(0, start.clone(), standing)], HashSet::default());
        let (mut way, mut unsure) = (Vec::new(), None);
        while let Some((depth, cut, mut standing)) = open.pop() {
            way.truncate(depth);
            way.push(cut.clone());
            if cut != *start {
                let may_move =
                    if is_cheap { cheap_moves.next().map(drop) } else { self.take_walks(1) };
                if may_move.is_none() {
                    return unsure;
                }
                self.go_to(&cut);
                self.engine.keep_standing(&mut new, &mut standing);
            }
            if standing.is_empty() {
                continue;
            }
            let lacking = || movers.iter().copied().filter(|&index| !cut[index]);
            // No clock says when a later edit was made, but it was no later than the steps after it.
            let last = last_of(&cut);
            let can_wait = |it: usize| {
                steps[it].stamp.span_end_us() > until_us || it > last && steps[it].is_edit()
            };
            if lacking().all(can_wait) {
                self.go_before(start);
                let Some(witness) = self.engine.witness_of(own, &mut new, &standing) else {
                    continue;
                };
                match self.with_real_cycle(witness.clone(), &way, doubts) {
                    Some(sure) => return Some((sure, true)),
                    None => unsure = unsure.or(Some((witness, false))),
                }
                continue;
            }
            for index in lacking().rev() {
                let next = self.with(cut.clone(), index);
                let is_one_move = lacking().all(|other| other == index || !next[other]);
                if is_one_move && seen.insert((next.clone(), standing.clone())) {
                    open.push((depth + 1, next, standing.clone()));
                }
            }
        }
        self.is_crowded |= !new.is_whole();
        unsure
    }
}
