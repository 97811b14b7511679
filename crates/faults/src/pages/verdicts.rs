//! Samples the witnesses of verdicts, settled ones too, and late findings. Young ones wait in the ledger, and cost nothing.

use std::collections::VecDeque;

use hopcheck_ledger::{Error, Head, Ledger, Placement};
use hopcheck_model::{Judgement, Moment, Name, Notice, Position, Seq, Violation, Waiver};
use serde::{Deserialize, Serialize};

use super::MOST_KEPT;
use super::sample::Sample;
use crate::waivers::{Given, covers};
use crate::{network_of, step_at};

/// The verdicts of this many steps are read at a time.
const STRETCH: u64 = 4096;
/// A round reads this many notices.
const ROUND_NOTICES: usize = 1000;
const MOST_MARKS: usize = 1024;

/// How far the verdicts and notices have been sampled, and when the later ones came.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reading {
    pub through: Position,
    pub notices: u64,
    /// Oldest first. A new leader has none, and times the verdicts afresh.
    #[serde(skip)]
    marks: VecDeque<Mark>,
}

#[derive(Clone, Copy)]
struct Mark {
    stored: Position,
    notices: u64,
    unix_ms: u64,
}

impl Reading {
    /// It passes over the notices so far.
    pub fn at(through: Position, head: &Head) -> Self {
        Self { through, notices: head.notices, marks: VecDeque::new() }
    }

    pub fn mark(&mut self, head: &Head, now_ms: u64) {
        self.marks.iter_mut().for_each(|it| it.unix_ms = it.unix_ms.min(now_ms));
        let last = self.marks.back().map(|it| (it.stored, it.notices));
        if last.unwrap_or((self.through, self.notices)) != (head.stored, head.notices) {
            let Head { stored, notices, .. } = *head;
            self.marks.push_back(Mark { stored, notices, unix_ms: now_ms });
        }
        if self.marks.len() > MOST_MARKS {
            // Dropping a mark makes its verdicts seem younger, so the one that costs least goes.
            let gap = |&at: &usize| self.marks[at + 1].unix_ms - self.marks[at - 1].unix_ms;
            self.marks.remove((1..MOST_MARKS).min_by_key(gap).expect("there are many"));
        }
    }

    pub fn has_aged(&self, old_ms: u64) -> bool {
        self.marks.front().is_some_and(|it| it.unix_ms <= old_ms)
    }

    /// When the service had the verdict of a step that is too young to have been sampled.
    pub fn time_of(&self, position: Position) -> Option<u64> {
        self.marks.iter().find(|it| it.stored >= position).map(|it| it.unix_ms)
    }

    /// The samples of what the service had by `old_ms`, oldest first. In a storm, only the newest.
    pub fn take(
        &mut self,
        ledger: &Ledger,
        old_ms: u64,
        waivers: &[Waiver],
    ) -> Result<Vec<Sample>, Error> {
        let aged = self.marks.partition_point(|it| it.unix_ms <= old_ms);
        let Some(&last) = self.marks.range(..aged).last() else { return Ok(Vec::new()) };
        let (network, mut samples) = (network_of(ledger)?, Vec::new());
        let counts = |judgement: &Judgement, witness: &Violation| {
            let waived = waivers.iter().map(|it| &it.expect);
            judgement.unexpected || covers(waived, witness, witness.header.resolve(&network))
        };
        for (position, witness) in witnesses(ledger, self.through, last.stored, counts)? {
            let unix_ms = self.time_of(position).unwrap_or(last.unix_ms);
            let opened = Moment { position, unix_ms, ..Moment::default() };
            samples.push(Sample::of_verdict(witness, opened, &network));
        }
        samples.reverse();
        let noted = ledger.notices(ledger.oldest().next(), self.notices, ROUND_NOTICES)?;
        let noted = Vec::from_iter(noted.into_iter().filter(|it| it.number <= last.notices));
        // What an audit found may be another change's doing, so it is left to a sweep.
        for notice in noted.iter().map(|it| &it.notice).filter(|it| it.late && !it.audit) {
            samples.extend(late_samples(ledger, notice, last)?);
        }
        // Those after `through` have been read above, or will be.
        let mut settled = Vec::new();
        for notice in noted.iter().rev().map(|it| &it.notice) {
            if settled.len() < MOST_KEPT {
                let all = ledger.settled_by(notice)?.into_iter().rev();
                let own = all.filter(|it| ledger.oldest() < it.0 && it.0 <= self.through);
                own.for_each(|(at, it)| settled.extend(counted(&it, counts).map(|it| (at, it))));
            }
        }
        for (position, witness) in settled.into_iter().rev() {
            let opened = Moment { position, unix_ms: last.unix_ms, ..Moment::default() };
            samples.push(Sample::of_verdict(witness, opened, &network));
        }
        let is_cut_short = noted.len() == ROUND_NOTICES;
        self.notices = if is_cut_short { noted[ROUND_NOTICES - 1].number } else { last.notices };
        self.through = self.through.max(last.stored);
        self.marks.drain(..aged - usize::from(is_cut_short));
        Ok(samples)
    }
}

/// A suspected finding stands on its cut too. If it never existed, it won't last.
fn counted(
    judgement: &Judgement,
    counts: impl Fn(&Judgement, &Violation) -> bool,
) -> impl Iterator<Item = Violation> {
    let found = judgement.violations.iter().filter(move |it| counts(judgement, it));
    found.chain(&judgement.suspected).cloned()
}

/// The newest of the retained witnesses after `from` that count, newest first.
fn witnesses(
    ledger: &Ledger,
    from: Position,
    mut to: Position,
    counts: impl Fn(&Judgement, &Violation) -> bool,
) -> Result<Vec<(Position, Violation)>, Error> {
    let (from, mut all) = (from.max(ledger.oldest()), Vec::new());
    while from < to && all.len() < MOST_KEPT {
        let before = from.max(Position(to.0.saturating_sub(STRETCH)));
        for (position, judgement) in ledger.exceptions(before.next()..=to)?.into_iter().rev() {
            all.extend(counted(&judgement, &counts).map(|it| (position, it)));
        }
        to = before;
    }
    Ok(all)
}

/// One for each witness that its change's own `expect` doesn't cover.
fn late_samples(ledger: &Ledger, notice: &Notice, mark: Mark) -> Result<Vec<Sample>, Error> {
    let network = network_of(ledger)?;
    let placed = |switch: &Name, seq: Seq| {
        let switch = network.past_switch_id(switch).filter(|_| seq > Seq(0));
        Ok::<_, Error>(match switch.map(|it| ledger.find(it, seq)).transpose()? {
            Some(Placement::Placed { position, .. }) if position > ledger.oldest() => {
                Some(position)
            }
            _ => None,
        })
    };
    let own = placed(&notice.switch, notice.seq)?;
    let given = own.map(|it| Given::to(ledger, &step_at(ledger, it)?)).transpose()?;
    let (given, mut samples) = (given.unwrap_or_default(), Vec::new());
    for witness in &notice.violations {
        let header = witness.header.resolve(&network);
        let is_waived = covers(given.waived.iter(), witness, header);
        if covers(given.own.iter(), witness, header) || notice.expected && !is_waived {
            continue;
        }
        // It must have stood ever since the log first had all the changes on its paths.
        let mut position = own.unwrap_or(notice.position);
        for hop in witness.hops() {
            position = position.max(placed(&hop.switch, hop.seq)?.unwrap_or_default());
        }
        let opened = Moment {
            position: position.min(mark.stored),
            switch: Some(notice.switch.clone()),
            seq: Some(notice.seq),
            unix_ms: mark.unix_ms,
            ..Moment::default()
        };
        samples.push(Sample::of_verdict(witness.clone(), opened, &network));
    }
    Ok(samples)
}
