//! Brings the register up to a position, and into line with an audit.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::Audit;
use hopcheck_ledger::{Error, Head, Ledger, Placed};
use hopcheck_model::{Fault, Header, Judgement, Moment, Name, Network, Position, Scope, Violation};

use crate::probes::{PROBES_PER_FAULT, Replay, Seen, headers_like};
use crate::register::{Record, Register, id_of};
use crate::survey::{Limits, Survey, has_at_most};

/// New probes, times the network's switches, that one replay takes on: a few seconds.
const MOST_WORK: usize = 3_000_000;
/// A tracker follows probes instead of surveying if it is this far behind: once it has had to, while a
/// survey is dear, and otherwise.
const MOST_STEPS: [u64; 3] = [2000, 50_000, 2_000_000];
/// A survey holds this many steps at a time.
const ROUND_STEPS: u64 = 50_000;

#[derive(Default)]
pub struct Tracker {
    pub register: Register,
    pub limits: Limits,
    seen: Seen,
    survey: Survey,
    is_large: bool,
    /// Whether a survey loads large tables for each round, or audits much of them for a step.
    is_dear: bool,
    /// Whether it has had a round, in which a survey loads the tables.
    has_begun: bool,
}

/// On a small network, a probe's cost is in the steps and filters that it is compared with.
fn most_probes(network: &Network) -> usize {
    MOST_WORK / network.switch_slots().max(500)
}

/// The step at this position, or some step before it. At 0 that is the base.
pub(crate) fn before(position: Position, unix_ms: u64) -> Moment {
    Moment { position, or_before: position > Position(0), unix_ms, ..Moment::default() }
}

pub(crate) fn moment_of(placed: &Placed, network: &Network, unix_ms: u64) -> Moment {
    let change = placed.step.changes.first();
    Moment {
        position: placed.position,
        switch: change.map(|change| network.switch_name(change.switch).clone()),
        seq: change.map(|change| change.seq),
        meta: Moment::meta_of(change.and_then(|change| change.meta.as_ref())),
        unix_ms,
        ..Moment::default()
    }
}

/// After an error a tracker is in no known state, so work on a [`Self::fork`].
impl Tracker {
    pub fn new(register: Register, limits: Limits) -> Self {
        Self { register, limits, ..Self::default() }
    }

    /// A copy, which takes the loaded tables with it.
    pub fn fork(&mut self) -> Self {
        let (register, seen) = (self.register.clone(), self.seen.clone());
        Self { register, seen, survey: std::mem::take(&mut self.survey), ..*self }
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
            && head.stored.0 <= self.register.through.0 + MOST_STEPS[1]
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
            (self.survey, self.seen) = Default::default();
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
        let most_steps = MOST_STEPS[if was_exact { 2 - usize::from(self.is_dear) } else { 0 }];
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
                self.follow_probes(ledger, to, now_ms)?;
                self.register.through = to;
                break;
            }
        }
        let (network, cut) =
            (ledger.head().setup.ok_or(Error::NoNetwork)?.network, ledger.cut(to)?);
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
        let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
        report.enter(&mut self.register, &network, now_ms);
        self.survey.describe(&mut self.register, &network);
        self.seen.clear();
        if self.register.through < to {
            self.choose_probes(ledger, now_ms)?;
        }
        Ok(self.register.through == to)
    }

    /// Takes in an audit at the position that the tracker has reached.
    pub fn reconcile(&mut self, ledger: &Ledger, audit: &Audit, now_ms: u64) -> Result<(), Error> {
        if self.is_in_doubt() {
            self.take_audit(ledger, audit, now_ms)?;
            return self.choose_probes(ledger, now_ms);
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
        let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
        let is_unseen = |fault: &&Fault| {
            let probes = self.register.open.get(&id_of(fault)).map(|record| &record.probes);
            let header = fault.witness.header.resolve(&network);
            probes.zip(header).is_none_or(|(probes, header)| !probes.contains(&header))
        };
        let unseen: BTreeSet<Name> = audit.faults.iter().filter(is_unseen).map(id_of).collect();
        self.register.take_audit(&audit.faults, audit.too_complex.is_empty(), &before(to, now_ms));
        self.register.audited = Some(to);
        let undated = self.register.open.values().map(|record| &record.tracked);
        // A header that wasn't followed may have had the fault before the ones that were.
        let undated = undated.filter(|it| it.opened.or_before || unseen.contains(&it.id));
        let undated = undated.filter(|it| it.opened.position > from);
        let undated: BTreeMap<Name, Header> = undated
            .filter_map(|it| Some((it.id.clone(), it.fault.witness.header.resolve(&network)?)))
            .take(most_probes(&network))
            .collect();
        if !undated.is_empty() {
            let (mut past, mut seen) =
                (Register::default(), undated.values().map(|&it| (it, None)).collect());
            let mut replay = Replay::new(ledger, from, (&mut past, &mut seen), std::iter::empty())?;
            replay.awaited = undated.values().copied().collect();
            replay.most_looks = self.limits.looks;
            follow(&mut replay, ledger, (from, to), &BTreeMap::new(), now_ms)?;
            let dated = undated.keys().filter_map(|id| past.open.get(id));
            dated.for_each(|record| self.register.backdate(&record.tracked));
        }
        Ok(())
    }

    fn follow_probes(&mut self, ledger: &Ledger, to: Position, now_ms: u64) -> Result<(), Error> {
        let from = self.register.through;
        let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
        let verdicts =
            if from < to { ledger.exceptions(from.next()..=to)? } else { BTreeMap::new() };
        let joining: BTreeMap<Position, Vec<Header>> = (verdicts.iter())
            .map(|(&position, judgement)| (position, headers_of(judgement, &network)))
            .filter(|(_, headers)| !headers.is_empty())
            .take(most_probes(&network))
            .collect();
        for &header in self.register.open.values().flat_map(|record| &record.probes) {
            self.seen.entry(header).or_default();
        }
        if self.seen.is_empty() && joining.is_empty() {
            return Ok(());
        }
        let later = joining.values().flatten().copied();
        let mut replay = Replay::new(ledger, from, (&mut self.register, &mut self.seen), later)?;
        replay.most_looks = self.limits.looks;
        follow(&mut replay, ledger, (from, to), &joining, now_ms)?;
        let touched = std::mem::take(&mut replay.touched);
        for id in &touched {
            replay.refresh(id);
            replay.measure(id);
        }
        self.drop_spare_probes();
        Ok(())
    }

    /// Gives the open faults probes from their audited witnesses, and works out their blast radius.
    fn choose_probes(&mut self, ledger: &Ledger, now_ms: u64) -> Result<(), Error> {
        let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
        let mut candidates: Vec<(usize, Header)> = Vec::new();
        for record in self.register.open.values_mut() {
            let own = headers_like(&record.tracked.fault.witness, &network);
            candidates.extend(own.chain(std::mem::take(&mut record.probes)).enumerate());
        }
        // Every fault's own header comes before any fault's second.
        candidates.sort_by_key(|&(rank, _)| rank);
        let most = most_probes(&network);
        let mut seen: Seen =
            candidates.iter().take(most).map(|&(_, header)| (header, None)).collect();
        if seen.is_empty() {
            self.drop_spare_probes();
            return Ok(());
        }
        let is_probed = |witness: &Violation| {
            witness.header.resolve(&network).is_some_and(|it| seen.contains_key(&it))
        };
        let faults = self.register.open.values().map(|record| &record.tracked.fault);
        let probed: Vec<Name> = faults.filter(|it| is_probed(&it.witness)).map(id_of).collect();
        let position = self.register.through;
        let mut replay =
            Replay::new(ledger, position, (&mut self.register, &mut seen), std::iter::empty())?;
        replay.look_at_new(&before(position, now_ms));
        probed.iter().for_each(|id| replay.measure(id));
        self.seen.append(&mut seen);
        self.drop_spare_probes();
        Ok(())
    }

    fn drop_spare_probes(&mut self) {
        let mut kept = BTreeSet::new();
        for record in self.register.open.values_mut() {
            record.probes = record.probes.iter().copied().take(PROBES_PER_FAULT).collect();
            kept.extend(record.probes.iter().copied());
        }
        self.seen.retain(|header, _| kept.contains(header));
    }
}

fn follow(
    replay: &mut Replay,
    ledger: &Ledger,
    (from, to): (Position, Position),
    joining: &BTreeMap<Position, Vec<Header>>,
    now_ms: u64,
) -> Result<(), Error> {
    replay.look_at_new(&before(from, now_ms));
    for verdict in ledger.verdicts(from).take((to.0 - from.0) as usize) {
        let (placed, judgement) = verdict?;
        let joining = joining.get(&placed.position).map_or(&[][..], Vec::as_slice);
        replay.follow(&placed, &judgement, joining, now_ms);
    }
    replay.catch_up(&before(to, now_ms));
    Ok(())
}

/// The distinct headers of a verdict's witnesses. A suspected fault stands on its cut too.
fn headers_of(judgement: &Judgement, network: &Network) -> Vec<Header> {
    let witnesses = judgement.violations.iter().chain(&judgement.suspected);
    let headers: BTreeSet<Header> = witnesses.filter_map(|it| it.header.resolve(network)).collect();
    headers.into_iter().take(PROBES_PER_FAULT).collect()
}
