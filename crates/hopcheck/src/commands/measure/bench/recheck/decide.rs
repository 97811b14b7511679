//! Decides the drawn verdicts, the cheapest ways first, since the dearer ones may never end.

use super::{Rechecked, Sort};
use crate::commands::measure::bench::check::Ruling;
use crate::commands::measure::bench::samples::{named_by, some_header};
use crate::commands::measure::bench::unmodelled;
use crate::commands::measure::drive::Answer;
use hopcheck_model::{Header, Kind, Outcome, Step, Violation};
use hopcheck_oracle::Oracle;
use hopcheck_workload::{Event, Label};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rayon::prelude::*;
use std::time::{Duration, Instant};

/// Limits the blocks of addresses in which one verdict has the whole network worked out, times the
/// number of switches.
const MOST_SWITCH_BLOCKS: usize = 48_000;

/// A verdict to decide again, with the tables just before its change.
pub struct Case {
    pub before: Oracle,
    pub event: Event,
    pub answer: Answer,
    pub sort: Option<Sort>,
    pub is_open: bool,
}

#[derive(Clone, Copy)]
pub struct Budget {
    pub count: usize,
    pub broad_time: Duration,
}

pub fn decide_all(
    cases: Vec<Case>,
    Budget { count, broad_time }: Budget,
    tally: &Mutex<Rechecked>,
) {
    let wrong = |case: &Case, why: String| {
        tally.lock().wrong.add(case.before.network(), &case.event, &case.answer, why);
    };
    let resolve = |case: &Case| case.witnesses().next()?.header.resolve(case.before.network());
    let faulty: Vec<_> = cases.iter().filter_map(resolve).collect();
    cases.par_iter().with_max_len(1).for_each(|case| {
        let is_known = |()| unmodelled::check(&case.before, &case.event, &case.answer);
        let checked = case.confirm().and_then(is_known).and_then(|()| case.probe(&faulty));
        checked.unwrap_or_else(|why| wrong(case, why));
        tally.lock().probed += usize::from(case.is_open);
    });

    let decide = |cases: &[Case]| {
        cases.par_iter().with_max_len(1).for_each(|case| {
            let is_whole = case.decide().map_err(|why| wrong(case, why)).unwrap_or(true);
            tally.lock().add(case, !is_whole);
        });
    };
    let (mut broad, mut narrow): (Vec<_>, Vec<_>) =
        cases.into_iter().partition(|case| case.event.broad);
    narrow.shuffle(&mut rand::rng());
    narrow.sort_by_key(|case| case.sort);
    let mut fill_up_to = |count: usize| loop {
        let lacking = count.saturating_sub(tally.lock().count).min(narrow.len());
        if lacking == 0 {
            return;
        }
        decide(&narrow.split_off(narrow.len() - lacking));
    };
    fill_up_to(count.saturating_sub(broad.len()));

    // Each broad one uses all cores. The first few are safe ones, whatever the time.
    broad.shuffle(&mut rand::rng());
    let mut first = 2;
    broad.sort_by_cached_key(|case| {
        let is_first = case.answer.result == Outcome::Safe && first > 0;
        first -= usize::from(is_first);
        !is_first
    });
    let until = Instant::now() + broad_time;
    for cases in broad.chunks(2) {
        let Rechecked { count: done, safe_broad, given_up_broad, .. } = *tally.lock();
        let is_wanted = safe_broad == 0 && given_up_broad < 6;
        if (Instant::now() < until || is_wanted) && done + cases.len() <= count {
            decide(cases);
        }
    }
    fill_up_to(count);
}

impl Case {
    fn step(&self) -> Step {
        self.event.change.clone().into()
    }

    /// Where a stale switch bears on a kind, it may be only suspected.
    fn witnesses(&self) -> impl Iterator<Item = &Violation> {
        self.answer.verdict.iter().flat_map(|it| it.violations.iter().chain(&it.suspected))
    }

    fn said(&self) -> Vec<Kind> {
        self.witnesses().map(|witness| witness.kind).collect()
    }

    fn confirm(&self) -> Result<(), String> {
        let witnesses: Vec<_> = self.witnesses().cloned().collect();
        let confirmed = self.before.confirm(&self.step(), &witnesses);
        confirmed.map_err(|error| format!("a witness is false ({error})"))
    }

    /// Looks for other kinds with one packet that the change names, or else one that has had a fault.
    fn probe(&self, faulty: &[Header]) -> Result<(), String> {
        let rng = &mut rand::rng();
        let named = self.event.change.ops.choose(rng).and_then(named_by);
        let header = named.and_then(some_header).or_else(|| faulty.choose(rng).copied());
        let Some(header) = header.filter(|_| self.is_open) else { return Ok(()) };
        let findings = self.before.new_findings_of(&self.step(), &header);
        match findings.iter().find(|finding| !self.said().contains(&finding.kind)) {
            Some(finding) => Err(format!("from scratch, {header:?} has a new {}", finding.kind)),
            None => Ok(()),
        }
    }

    /// For an answer that the label doesn't allow.
    pub fn rule_on(&self, label: Label) -> Ruling {
        match self.confirm().and_then(|()| self.decide()) {
            Err(why) => Ruling::WrongAnswer(why),
            // The witnesses alone refute a label that lacks their kinds.
            Ok(is_whole) if is_whole || label.kinds.iter().all(|it| self.said().contains(it)) => {
                Ruling::WrongLabel
            }
            Ok(_) => Ruling::Undecided,
        }
    }

    /// A true witness settles its kind, so only the other kinds are looked for. Says whether that
    /// covered all headers.
    fn decide(&self) -> Result<bool, String> {
        let most_blocks = MOST_SWITCH_BLOCKS / self.before.network().switch_slots().max(1);
        match self.before.other_kinds(&self.step(), &self.said(), most_blocks.max(8)) {
            Ok(kinds) | Err(kinds) if !kinds.is_empty() => {
                Err(format!("from scratch, these kinds are new too: {kinds:?}"))
            }
            other => Ok(other.is_ok()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopcheck_workload::{Scenario, Shape, Spec, Workload};
    use std::sync::Arc;

    #[test]
    fn a_fault_that_was_called_safe_is_found_by_a_probe_and_over_all_headers() {
        let workload = Workload::new(Spec { shape: Shape::Family, scale: 0.0, seed: 6 });
        let mut before = Oracle::new(Arc::new(workload.network().clone()));
        before.load_all(workload.base().collect());
        let events =
            workload.wave().run(&Scenario { broad: 0.0, faults: 0.1, ..Scenario::wave(0.1) });
        let at = events.iter().position(|event| event.kinds == [Kind::BlackHole]).unwrap();
        before.load_all(events[..at].iter().map(|event| event.change.clone()).collect());
        let answer = Answer { result: Outcome::Safe, ..Answer::default() };
        let case = Case { before, event: events[at].clone(), answer, sort: None, is_open: true };
        assert!(case.probe(&[]).is_err() && case.decide().is_err());
    }
}
