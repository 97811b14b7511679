//! How far each source has seen its switch, as reviews need to know it, and the next leader.

use std::collections::BTreeMap;

use hopcheck_model::{Change, Position, SwitchId};

use super::Sequencer;
use crate::coverage::just_before;
use crate::review::Gap;
use crate::{Coverage, Reached};

const STORE_EVERY_US: u64 = 250_000;

#[derive(Debug, Default)]
pub(super) struct Seen {
    /// The reports with used `seq`s that may yet be refused: how many, and the earliest time.
    repeats: BTreeMap<SwitchId, (usize, Option<i64>)>,
    /// On the steady clock.
    next_store_us: u64,
    /// What was last stored, and the log's position at each of the last two times.
    stored: (Reached, [Position; 2]),
}

impl<T> Sequencer<T> {
    /// Call this after [`Self::resume_time`] and the first [`Self::handle_network`].
    pub fn resume_coverage(&mut self, coverage: Coverage) {
        self.coverage = coverage;
        self.coverage.take_back(self.sources.horizon_us());
    }

    /// A page of gaps that has changed. Store it ahead of the steps that have been placed since the last.
    pub fn poll_gaps(&mut self) -> Option<(usize, Vec<Gap>)> {
        self.coverage.poll_page()
    }

    /// To be stored after every step so far. There is none while nothing changes and no source is stale.
    pub fn poll_reached(&mut self) -> Option<&Reached> {
        if self.steady_us() < self.seen.next_store_us || !self.events.is_empty() {
            return None;
        }
        self.seen.next_store_us = self.steady_us() + STORE_EVERY_US;
        let [before, last] = self.seen.stored.1;
        if self.sources.count() == 0 || before == self.position && self.stale().next().is_none() {
            return None;
        }
        let time_us = |switch| self.sources.sure_until_us(switch).and(self.covered_us(switch));
        let switches = (0..self.sources.slots() as u32).map(SwitchId);
        let reached = Reached::new(&Vec::from_iter(switches.map(|it| time_us(it).unwrap_or(0))));
        let is_news = reached != self.seen.stored.0;
        self.seen.stored = (reached, [last, self.position]);
        is_news.then_some(&self.seen.stored.0)
    }

    /// A report of this time has been refused. Its source's progress may count it all the same, if
    /// another change has its `seq`. So the switch is unknown from then on.
    pub fn handle_refused(&mut self, switch: SwitchId, time_us: Option<i64>) {
        if let Some(time_us) = time_us.filter(|_| self.reports_progress(switch)) {
            self.coverage.add_refusal(switch, just_before(time_us).min(self.present_us()));
        }
    }

    /// Ends that for the switches that no longer owe a report.
    pub fn retain_refusals(&mut self, owes: impl Fn(SwitchId) -> bool) {
        let paid = self.coverage.refused_us().iter().filter(|it| !owes(*it.0));
        for (switch, known_us) in Vec::from_iter(paid.map(|(&switch, &it)| (switch, it))) {
            self.coverage.end_refusal(switch);
            let until_us = self.stamper.at_or_before(switch, self.placed_seq(switch)).unwrap_or(0);
            self.add_gap_past_clock_error(Gap { switch, known_us, until_us });
        }
    }

    /// The caller is finding out whether a report with a used `seq` is a copy, or is to be refused.
    pub fn begin_repeat(&mut self, change: &Change) {
        let (count, time_us) = self.seen.repeats.entry(change.switch).or_default();
        (*count, *time_us) = (*count + 1, time_us.iter().copied().chain(change.time_us).min());
    }

    pub fn end_repeat(&mut self, switch: SwitchId, is_refused: bool) {
        let (count, time_us) = self.seen.repeats.remove(&switch).expect("it was begun");
        self.seen.repeats.extend((count > 1).then_some((switch, (count - 1, time_us))));
        self.handle_refused(switch, time_us.filter(|_| is_refused));
    }

    /// [`Self::known_until_us`], or as far as the log shows, if this leader has heard less.
    pub(super) fn covered_us(&self, switch: SwitchId) -> Option<u64> {
        Some(self.known_until_us(switch)?.max(self.coverage.reached_us(switch)))
    }

    /// The time up to which the log has all that a source saw, but for its gaps.
    pub(crate) fn seen_until_us(&self, switch: SwitchId) -> Option<u64> {
        let repeat_us = self.seen.repeats.get(&switch).and_then(|it| it.1).map(just_before);
        let lacked = self.coverage.refused_us().get(&switch).copied().into_iter().chain(repeat_us);
        lacked.filter(|_| self.reports_progress(switch)).chain(self.covered_us(switch)).min()
    }

    /// The switches for which that is before this time, each with it, in order.
    pub(crate) fn unseen_at(&self, time_us: u64) -> Vec<(SwitchId, u64)> {
        let lacking = self.coverage.refused_us().keys().chain(self.seen.repeats.keys());
        let lacking = lacking.copied().filter(|it| !self.sources.removed().contains(it));
        let mut switches = Vec::from_iter(self.unsure(time_us).map(|it| it.0).chain(lacking));
        switches.sort_unstable();
        switches.dedup();
        let seen = switches.into_iter().filter_map(|it| Some((it, self.seen_until_us(it)?)));
        seen.filter(|it| it.1 < time_us).collect()
    }
}
