//! Where a step's past can't be judged, what it touches is audited, so that a fault which still
//! stands is reported.

use std::collections::BTreeSet;

use hopcheck_model::Position;

use super::Reviewer;
use crate::Sequencer;
use crate::review::alarms::topic;
use crate::review::cases::{Cases, Content, Draft, Unaudited};
use crate::review::{Found, Task, unchecked_lines};

const RETRY_EVERY_US: u64 = 500_000;

impl Reviewer {
    /// Calls these steps unchecked, and has them audited.
    pub(super) fn give_up<T>(
        &mut self,
        steps: &[Position],
        origin: Position,
        sequencer: &Sequencer<T>,
    ) {
        self.call_unchecked(steps, origin, sequencer.position());
        steps.iter().for_each(|&position| self.audit(position, origin, sequencer));
    }

    fn call_unchecked(&mut self, steps: &[Position], origin: Position, through: Position) {
        self.crowded += steps.len() as u64;
        for (index, others) in unchecked_lines(steps) {
            let content = Content::Unchecked { others };
            self.drafts.push_back(Draft::at(through, steps[index], origin, content));
        }
    }

    /// Gives up the reports that count only from so long after their time that a fault may be missed.
    /// A resync in their place needs no audit, since its verdict is about all that they have left.
    pub(super) fn give_up_redated<T>(&mut self, sequencer: &Sequencer<T>, unruled: Position) {
        let (mut steps, mut resyncs) = (Vec::new(), Vec::new());
        while let Some(it) = self.cases.redated.pop_front_if(|it| it.position < unruled) {
            if it.by_us.is_none_or(|it| it > 2 * self.settings.near_us())
                && sequencer.has_gap_until(it.switch, it.at_us)
            {
                if it.by_us.is_some() { &mut steps } else { &mut resyncs }.push(it.position);
            }
        }
        resyncs.dedup();
        if let Some(&first) = resyncs.first() {
            self.call_unchecked(&resyncs, first, sequencer.position());
        }
        steps.dedup();
        if let Some(&first) = steps.first() {
            self.give_up(&steps, first, sequencer);
        }
    }

    pub(super) fn audit<T>(&mut self, step: Position, origin: Position, sequencer: &Sequencer<T>) {
        if let Some(step) = self.timeline.get(step) {
            self.cases.audit(step, origin, sequencer.reached_us());
        }
    }

    /// The task, what it needs, and the latest time in question.
    pub(super) fn plan_audit<T>(
        &mut self,
        sequencer: &Sequencer<T>,
    ) -> Option<(Task, (Position, u64), u64)> {
        self.take_up_doubted(sequencer);
        if self.cases.unchecked.is_empty() || sequencer.steady_us() < self.next_audit_us {
            return None;
        }
        // Until its switch has caught up, a stale switch would bear on whatever the audit found.
        let stale: BTreeSet<_> = sequencer.stale().map(|(switch, _)| switch).collect();
        let expired_us = self.expired_us(sequencer);
        let is_due = |it: &Unaudited| {
            it.switch.is_none_or(|switch| !stale.contains(&switch)) || it.since_us < expired_us
        };
        let Some((at, as_of_us, deadline_us)) = self.audit_cut else {
            let waiting = || self.cases.unchecked.values();
            if waiting().take(1).chain(waiting().next_back()).any(is_due) {
                // The last cut shows later times too, and a gap may have ended since.
                let ends_us = sequencer.gaps().map(|it| it.until_us).filter(|&it| it < u64::MAX);
                let last_us = self.timeline.frontier_us().max(self.cases.spans_end_us);
                let as_of_us = ends_us.fold(last_us, u64::max);
                self.audit_cut =
                    Some((sequencer.position(), as_of_us, self.deadline_us(sequencer)));
            }
            return None;
        };
        let is_settled = sequencer.is_settled(as_of_us + self.settings.near_us());
        if !is_settled && sequencer.steady_us() < deadline_us {
            return None;
        }
        self.audit_cut = None;
        self.cases.in_audit = self.cases.unchecked.extract_if(..=at, |_, it| is_due(it)).collect();
        for it in self.cases.in_audit.values_mut() {
            it.doubted_us.get_or_insert(sequencer.reached_us());
        }
        let due = self.cases.in_audit.iter().map(|(step, it)| (step, it.needs));
        let (touched, needs): (Vec<Position>, Vec<_>) = due.unzip();
        let (first, earliest_us) = needs.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)))?;
        Some((Task::Audit { touched, at, as_of_us }, (first, earliest_us.min(as_of_us)), as_of_us))
    }

    /// An audit is over only once each of its faults is firm or gone, or the rewind window has passed.
    fn take_up_doubted<T>(&mut self, sequencer: &Sequencer<T>) {
        if self.cases.doubted.is_empty() || sequencer.steady_us() < self.next_retry_us {
            return;
        }
        self.next_retry_us = sequencer.steady_us() + RETRY_EVERY_US;
        let stale: BTreeSet<_> = sequencer.stale().map(|(switch, _)| switch).collect();
        let expired_us = self.expired_us(sequencer);
        let Cases { doubted, unchecked, .. } = &mut self.cases;
        doubted.retain(|_, (it, _)| it.doubted_us >= Some(expired_us));
        let due = doubted.extract_if(.., |_, (_, blockers)| {
            blockers.is_empty() || blockers.iter().any(|it| !stale.contains(it))
        });
        unchecked.extend(due.map(|(position, it)| (position, it.0)));
    }

    pub(super) fn finish_audit(
        &mut self,
        touched: &[Position],
        at: Position,
        origin: Position,
        found: Vec<Found>,
    ) {
        let audited = std::mem::take(&mut self.cases.in_audit);
        for Found { position, judgement, blockers, .. } in found {
            let expected = !judgement.unexpected;
            let violations =
                self.cases.alarms.raise(position, &judgement.violations, expected, false);
            if !violations.is_empty() {
                let content = Content::Late { violations, expected, audit: true };
                self.drafts.push_back(Draft::at(at, position, origin, content));
            }
            let is_open = |it| !self.cases.alarms.tells_of(position, &topic(it), expected);
            if judgement.suspected.iter().any(is_open) {
                self.cases
                    .doubted
                    .extend(audited.get(&position).map(|&it| (position, (it, blockers))));
            }
        }
        for &position in touched {
            let withdrawal = self.cases.close_unprovable(position);
            self.drafts.extend(withdrawal.map(|it| Draft::at(at, position, origin, it)));
        }
    }
}
