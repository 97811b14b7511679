//! Holds the alarms of a timed wave against the order in which its changes were installed.

use super::check::Checked;
use crate::commands::measure::drive::Answer;
use crate::output::progress;
use foldhash::HashMap;
use hopcheck_model::{Change, Notice, Outcome};
use hopcheck_oracle::Oracle;
use hopcheck_truth::{Alarm, Installed};
use hopcheck_workload::Event;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

/// What became of the changes that were unsafe in true order.
#[derive(Default, Serialize)]
pub struct Timed {
    pub faults_outside_stalls: usize,
    pub answered_unsafe: usize,
    pub late_findings: usize,
    pub withdrawals: usize,
    /// From a stalled report to its late finding, which may also wait for another stale switch.
    pub late_median_ms: u64,
    pub late_longest_ms: u64,
    /// From the last answer until no late report or suspicion was under review.
    pub reviewed_after_ms: u64,
    /// Not reported, having stood for less than four times the clock error.
    pub too_brief: usize,
    pub missed: usize,
    pub phantoms: usize,
}

impl Checked {
    /// `oracle` holds the state before the wave, and `reviewed_after` counts from the last answer.
    pub fn add_timed(
        &mut self,
        oracle: Oracle,
        events: &[Event],
        answers: &[Answer],
        (notices, reviewed_after): (&[Notice], Duration),
        clock_error_us: u64,
    ) {
        let _spinner = progress::spinner("looking for phantoms and misses");
        let network = oracle.network().clone();
        let id = |change: &Change| (change.switch, change.seq);
        let indexes: HashMap<_, _> =
            events.iter().enumerate().map(|(index, event)| (id(&event.change), index)).collect();
        let blamed = |notice: &Notice| {
            indexes.get(&(network.switch_id(&notice.switch)?, notice.seq)).copied()
        };
        let late: Vec<_> =
            notices.iter().filter(|it| it.late).filter_map(|it| Some((blamed(it)?, it))).collect();

        let mut timed = Timed { late_findings: late.len(), ..Timed::default() };
        timed.reviewed_after_ms = reviewed_after.as_millis() as u64;
        timed.withdrawals = notices.iter().filter(|notice| !notice.late).count();
        for (event, answer) in events.iter().zip(answers) {
            let counts = !event.kinds.is_empty() && !event.stalled;
            timed.faults_outside_stalls += usize::from(counts);
            timed.answered_unsafe += usize::from(counts && answer.result == Outcome::Unsafe);
            if answer.result == Outcome::Refused {
                self.wrong.add(&network, event, answer, "a sound change");
            }
        }
        // A notice is logged just before the first step that has a later position.
        let acks: BTreeMap<_, _> =
            answers.iter().filter_map(|it| it.position.zip(it.acked_us)).collect();
        let delay_ms = |&(index, notice): &(usize, &Notice)| {
            let logged_us = acks.range(notice.position.next()..).next()?.1;
            Some(logged_us.saturating_sub(events[index].change.at_us?) / 1000)
        };
        let mut delays: Vec<u64> =
            late.iter().filter(|it| events[it.0].stalled).filter_map(delay_ms).collect();
        delays.sort_unstable();
        timed.late_median_ms = delays.get(delays.len() / 2).copied().unwrap_or(0);
        timed.late_longest_ms = delays.last().copied().unwrap_or(0);

        let verdicts = answers
            .iter()
            .enumerate()
            .filter_map(|(index, it)| Some((index, &it.verdict.as_ref()?.violations)));
        let all = verdicts.chain(late.iter().map(|&(index, notice)| (index, &notice.violations)));
        let witnesses: Vec<_> =
            all.flat_map(|(index, all)| all.iter().map(move |witness| (index, witness))).collect();
        let alarms = witnesses.iter().map(|&(index, witness)| {
            let (switch, seq) = id(&events[index].change);
            Alarm { switch, seq, witness }
        });
        let mut order: Vec<usize> = (0..events.len()).collect();
        order.sort_by_key(|&index| events[index].installed_us);
        let installed = order.iter().map(|&index| {
            let Event { change, installed_us, kinds, .. } = &events[index];
            Installed { change, true_us: *installed_us, kinds: Some(kinds) }
        });
        let tally = hopcheck_truth::check(
            oracle,
            &installed.collect::<Vec<_>>(),
            &alarms.collect::<Vec<_>>(),
            clock_error_us,
        );
        for &(place, kind) in &tally.missed {
            let index = order[place];
            self.wrong.add(
                &network,
                &events[index],
                &answers[index],
                format_args!("{kind} was missed"),
            );
        }
        for &alarm in &tally.phantoms {
            let (index, witness) = witnesses[alarm];
            self.wrong.add(
                &network,
                &events[index],
                &answers[index],
                format_args!("a phantom {}", witness.kind),
            );
        }
        (timed.too_brief, timed.missed, timed.phantoms) =
            (tally.too_brief, tally.missed.len(), tally.phantoms.len());
        self.timed = Some(timed);
    }
}

impl Display for Timed {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Timed { faults_outside_stalls, answered_unsafe, late_findings, withdrawals, .. } = self;
        let Timed { late_median_ms, late_longest_ms, too_brief, missed, phantoms, .. } = self;
        write!(
            f,
            "of {faults_outside_stalls} faults outside a stall, {answered_unsafe} were answered unsafe; \
             {missed} missed, {too_brief} too brief to count, {phantoms} phantoms\n  \
             {late_findings} late findings, {late_median_ms} ms after a stalled report (at most \
             {late_longest_ms}); {withdrawals} suspicions withdrawn; reviews ended {} ms after the \
             last answer",
            self.reviewed_after_ms,
        )
    }
}
