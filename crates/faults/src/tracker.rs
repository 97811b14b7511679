//! Brings the register up to a position, and into line with an audit.

use std::collections::BTreeSet;

use hopcheck_engine::Audit;
use hopcheck_ledger::{Error, Head, Ledger};
use hopcheck_model::{Fault, Name, Position, Scope};

use crate::moments::before;
use crate::network_of;
use crate::probes::{Probes, date_faults};
use crate::register::{Record, Register, id_of};
use crate::survey::{Limits, Survey, has_at_most};

/// A tracker follows probes instead of surveying once it is this far behind.
const MOST_STEPS_BEHIND: u64 = 2_000_000;
/// Or this far, while a survey is dear.
const MOST_DEAR_STEPS_BEHIND: u64 = 50_000;
/// Once it has had to, it surveys again only when it is this near.
const MOST_STEPS_TO_RESUME: u64 = 2000;
/// A survey holds this many steps at a time.
const ROUND_STEPS: u64 = 50_000;

#[derive(Default)]
pub struct Tracker {
    pub register: Register,
    pub limits: Limits,
    probes: Probes,
    survey: Survey,
    is_large: bool,
    /// Whether a survey loads large tables for each round, or audits much of them for a step.
    is_dear: bool,
    /// Whether it has had a round, in which a survey loads the tables.
    has_begun: bool,
}

/// After an error a tracker is in no known state, so work on a [`Self::fork`].
impl Tracker {
    pub fn new(register: Register, limits: Limits) -> Self {
        Self { register, limits, ..Self::default() }
    }

    /// A copy, which takes the loaded tables with it.
    pub fn fork(&mut self) -> Self {
        let (register, probes) = (self.register.clone(), self.probes.clone());
        Self { register, probes, survey: std::mem::take(&mut self.survey), ..*self }
    }

    /// Whether it follows each step exactly, on tables that stay loaded.
    pub fn is_surveying(&self) -> bool {
        self.survey.is_loaded(self.limits)
    }

    /// Whether an audit by the shards takes long.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Whether an audit could correct it: some step, or the base, hasn't been looked at in full.
    pub fn is_in_doubt(&self) -> bool {
        self.register.audited != Some(self.register.through)
    }

    /// Whether it had better wait for a burst of steps to end. A dear survey is in vain if that goes on.
    pub fn can_put_off(&self, head: &Head) -> bool {
        self.is_dear
            && self.register.base == head.base
            && head.stored.0 <= self.register.through.0 + MOST_DEAR_STEPS_BEHIND
    }

    /// How far to [`Self::advance`] next, if there is anything to do.
    pub fn next_stop(&self, head: &Head, is_idle: bool) -> Option<Position> {
        let through = self.register.through;
        let is_behind = self.register.base != head.base
            || through < head.stored
            || !self.has_begun
            || is_idle && self.survey.is_uncounted();
        let most =
            if self.is_surveying() { Position(through.0 + ROUND_STEPS) } else { head.stored };
        is_behind.then_some(head.stored.min(most))
    }

    /// Follows the steps through `to`, whose verdicts must be stored. It surveys them until it
    /// `is_late`, and follows probes through the rest. If it `is_idle` it counts prefixes too.
    pub fn advance(
        &mut self,
        ledger: &Ledger,
        to: Position,
        (now_ms, is_idle): (u64, bool),
        is_late: &(dyn Fn() -> bool + Sync),
    ) -> Result<(), Error> {
        let base = ledger.head().base;
        if self.register.base != base {
            *self =
                Self::new(std::mem::take(&mut self.register).rebased(base, now_ms), self.limits);
        }
        if self.register.through < ledger.oldest() {
            self.register.through = ledger.oldest();
            (self.survey, self.probes) = Default::default();
        }
        let (from, to) = (self.register.through, to.max(self.register.through));
        self.has_begun = true;
        if !self.is_large && !has_at_most(ledger, &Scope::everything(), from, self.limits.whole)? {
            let buckets = ledger.histogram(&Scope::everything(), from, 1)?;
            let rules: u64 = buckets.iter().map(|bucket| bucket.rules).sum();
            (self.is_large, self.is_dear) = (true, rules as usize > self.limits.loaded);
        }
        self.is_dear |= self.is_large && !ledger.head().targets.is_empty();
        // Dear tables wait for a step. A wave often follows a load, and would end the survey.
        if self.is_dear && from == to && !self.survey.is_uncounted() {
            return Ok(());
        }
        let was_exact = from == Position(0) || !self.is_in_doubt();
        let most_steps = match (was_exact, self.is_dear) {
            (true, false) => MOST_STEPS_BEHIND,
            (true, true) => MOST_DEAR_STEPS_BEHIND,
            (false, _) => MOST_STEPS_TO_RESUME,
        };
        let progress = ledger.progress();
        let mut is_exact = false;
        while !is_exact || self.register.through < to {
            let through = self.register.through;
            let is_left_behind = || progress.borrow().stored.0 > through.0 + most_steps;
            // The log's writer would wait for a part that lost its core while it asked. Only a dear
            // survey can fall that far behind in one round.
            let (was_behind, is_dear) = (is_left_behind(), self.is_dear);
            let is_over = || was_behind || is_late() || is_dear && is_left_behind();
            let stop = to.min(Position(through.0 + ROUND_STEPS));
            is_exact = !is_over() && self.survey(ledger, stop, (now_ms, is_idle), &is_over)?;
            if !is_exact {
                self.survey = Survey::default();
                self.probes.follow(ledger, &mut self.register, to, self.limits.looks, now_ms)?;
                self.register.through = to;
                break;
            }
        }
        let (network, cut) = (network_of(ledger)?, ledger.cut(to)?);
        let seq_of =
            |name: &Name| network.past_switch_id(name).and_then(|it| cut.get(it.index()).copied());
        for record in self.register.open.values_mut() {
            record.tracked.fault.witness.fill_seqs(|name| seq_of(name).unwrap_or_default());
        }
        Ok(())
    }

    /// Says whether it followed every step.
    fn survey(
        &mut self,
        ledger: &Ledger,
        to: Position,
        (now_ms, is_idle): (u64, bool),
        is_over: &(dyn Fn() -> bool + Sync),
    ) -> Result<bool, Error> {
        let Some(report) =
            self.survey.run(ledger, &self.register, to, (self.limits, is_idle), is_over)?
        else {
            return Ok(false);
        };
        if self.is_in_doubt() {
            let faults = Fault::merge(report.start.faults.iter().cloned());
            let too_complex = report.start.too_complex.clone();
            self.take_audit(ledger, &Audit { faults, too_complex }, now_ms)?;
        }
        let network = network_of(ledger)?;
        report.enter(&mut self.register, &network, now_ms);
        self.survey.describe(&mut self.register, &network);
        self.probes = Probes::default();
        if self.register.through < to {
            self.probes.choose(ledger, &mut self.register, now_ms)?;
        }
        Ok(self.register.through == to)
    }

    /// Takes in an audit at the position that the tracker has reached.
    pub fn reconcile(&mut self, ledger: &Ledger, audit: &Audit, now_ms: u64) -> Result<(), Error> {
        if self.is_in_doubt() {
            self.take_audit(ledger, audit, now_ms)?;
            return self.probes.choose(ledger, &mut self.register, now_ms);
        }
        // Only a survey that found something too complex can differ. The shards count prefixes better.
        let moment = before(self.register.through, now_ms);
        self.register.take_audit(&audit.faults, audit.too_complex.is_empty(), &moment);
        for Record { tracked, .. } in self.register.open.values_mut() {
            tracked.blast.iter_mut().for_each(|it| it.prefixes = tracked.fault.prefix_count());
        }
        Ok(())
    }

    /// Opens and clears faults by it, and looks back for the steps that opened those it didn't know.
    fn take_audit(&mut self, ledger: &Ledger, audit: &Audit, now_ms: u64) -> Result<(), Error> {
        let to = self.register.through;
        let from = self.register.audited.unwrap_or_default().max(ledger.oldest());
        let network = network_of(ledger)?;
        let is_unseen = |fault: &&Fault| {
            let probes = self.register.open.get(&id_of(fault)).map(|record| &record.probes);
            let header = fault.witness.header.resolve(&network);
            probes.zip(header).is_none_or(|(probes, header)| !probes.contains(&header))
        };
        let unseen: BTreeSet<Name> = audit.faults.iter().filter(is_unseen).map(id_of).collect();
        self.register.take_audit(&audit.faults, audit.too_complex.is_empty(), &before(to, now_ms));
        self.register.audited = Some(to);
        date_faults(ledger, &mut self.register, from, &unseen, self.limits.looks, now_ms)
    }
}
