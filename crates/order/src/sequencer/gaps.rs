//! Finds the spans in which a source's tables changed at times that the log will never tell, however
//! far it reports afterwards. Such a **gap** runs:
//!
//! - from its last report until a resync that skips numbers or takes that of a lost report, until a
//!   report which says that it has lost sight of the switch, or until that is removed;
//! - from its last report until it is first heard to count an undo's `seq`, if it was silent or behind until then;
//! - from its last report until one that ends a silence, and whose date can't be believed;
//! - from a report's own time until its stamp, if it had to follow an untimed step or came in one;
//! - from a [refused](Sequencer::handle_refused) report until its switch has made up for it.

use std::collections::BTreeMap;

use hopcheck_model::{Change, Match, Network, Op, Seq, SwitchId, UndoNote};

use super::Sequencer;
use crate::coverage::{just_before, resynced_us};
use crate::review::Gap;
use crate::sources::Moment;
use crate::stamper::Report;
use crate::{Stamp, Timing};

/// The reports that may leave one, and have no position yet.
pub(super) type Openings = BTreeMap<(SwitchId, Seq), Opening>;

#[derive(Debug)]
pub(super) struct Opening {
    /// Until when its switch was known as it came.
    known_us: u64,
    cause: Cause,
}

#[derive(Debug, PartialEq)]
enum Cause {
    /// It leaves none if the reports before it come in time.
    Skips,
    ReplacesAReport,
    /// It ends a silence, and its date doesn't say when in that it was installed.
    LacksADate,
}

impl<T> Sequencer<T> {
    /// Call this before the change counts as received.
    pub(super) fn open_gap(&mut self, change: &Change) {
        let (switch, previous) = (change.switch, Seq(change.seq.0 - 1));
        if !change.may_skip() && !hides_its_switch(change) {
            return;
        }
        self.give_up_silence(switch);
        let time_us = change.time_us.map_or(self.present_us(), |it| it.max(0).unsigned_abs());
        let replaces_a_report = self.sources.may_have_lost(switch, change.seq, time_us);
        let may_skip_some =
            || previous > self.holds.received(switch) || self.waits_for(switch, previous).is_some();
        if (replaces_a_report || change.may_skip() && may_skip_some())
            && let Some(known_us) = self.covered_us(switch)
        {
            let cause = if replaces_a_report { Cause::ReplacesAReport } else { Cause::Skips };
            self.openings.insert((switch, change.seq), Opening { known_us, cause });
        }
    }

    /// Notes a timed change that has just come, and says from when it is taken to have been installed.
    pub(super) fn date(
        &mut self,
        (switch, seq): (SwitchId, Seq),
        (time_us, span_us): (i64, u32),
        only_ends_rules: bool,
    ) -> Moment {
        self.note_counted(switch, Seq(seq.0 - 1));
        let received = self.holds.received(switch);
        let since_us = self.sources.undated_since_us(switch, time_us).filter(|_| seq > received);
        if let Some(since_us) = since_us
            && let Some(covered_us) = self.covered_us(switch)
        {
            let opening = Opening { known_us: covered_us.max(since_us), cause: Cause::LacksADate };
            self.openings.entry((switch, seq)).or_insert(opening);
        }
        let is_no_progress = only_ends_rules || since_us.is_some();
        self.sources.handle_timed_change(switch, seq, (time_us, span_us), received, is_no_progress)
    }

    /// Call this just before the report gets its stamp.
    pub(super) fn note_report(&mut self, Report { switch, seq, time_us, moment, .. }: Report) {
        self.coverage.take_undo(switch, seq);
        if self.openings.get(&(switch, seq)).is_some_and(|it| it.cause == Cause::LacksADate)
            && moment.timing == Timing::Reported
            && !self.sources.clock.may_be_on_any_time(switch.index(), moment.time_us)
        {
            self.openings.remove(&(switch, seq));
        }
        for (_, later) in self.openings.range_mut((switch, seq.next())..=(switch, Seq(u64::MAX))) {
            later.known_us = later.known_us.max(moment.time_us);
        }
        if moment.timing == Timing::Reported
            && moment.time_us < self.frontier_us()
            && let Some(previous_us) = self.stamper.at_or_before(switch, seq)
        {
            self.note_redated(switch, time_us, previous_us);
        }
    }

    /// A change that was installed at `time_us` counts only from `until_us`.
    pub(super) fn note_redated(&mut self, switch: SwitchId, time_us: i64, until_us: u64) {
        self.add_gap_past_clock_error(Gap { switch, known_us: just_before(time_us), until_us });
    }

    /// Call this once the edit has its stamp.
    pub(super) fn note_removals(&mut self, network: &Network) {
        for switch in self.sources() {
            if !network.has_switch(switch)
                && !self.sources.removed().contains(&switch)
                && !self.is_vouched_for(switch)
                && let Some(known_us) = self.seen_until_us(switch)
            {
                self.coverage.add_gap(Gap { switch, known_us, until_us: self.frontier_us() });
            }
        }
    }

    pub(super) fn note_resync_or_undo(&mut self, change: &Change, stamp: Option<Stamp>) {
        if change.time_us.is_none()
            && self.sources.roster.reports_progress(change.switch)
            && change.meta.as_ref().and_then(UndoNote::of).is_some()
        {
            self.coverage.add_undo(change.switch, change.seq);
        }
        if let Some(time_us) = stamp.and_then(|it| resynced_us(change, it)) {
            self.coverage.add_resync(change.switch, time_us);
        }
    }

    /// A source that was silent may be counting a report of its own, under the `seq` that an undo has taken.
    pub(super) fn note_counted(&mut self, switch: SwitchId, last_seq: Seq) {
        if last_seq <= self.holds.placed(switch)
            && self.coverage.take_undo(switch, last_seq)
            && let known_us = self.heard_until_us(switch)
            && let until_us = self.present_us()
            && until_us > known_us + self.settings.unwrap_or_default().patience_us()
        {
            self.foresee_refusal(switch, known_us);
            self.coverage.add_gap(Gap { switch, known_us, until_us });
        }
    }

    pub(super) fn add_gap_past_clock_error(&mut self, gap: Gap) {
        if gap.until_us.saturating_sub(gap.known_us) > self.near_us() + 1 {
            self.coverage.add_gap(gap);
        }
    }

    /// Tells of a gap that the numbers don't show, for a leader whose release reads no stored gaps.
    pub(super) fn mark_gap(&self, switch: SwitchId, seq: Seq, stamp: &mut Stamp) {
        let opening = self.openings.get(&(switch, seq));
        if opening.is_some_and(|it| it.cause == Cause::ReplacesAReport) {
            stamp.timing = match stamp.timing {
                Timing::Reported => Timing::AfterGap,
                Timing::Untimed => Timing::UntimedAfterGap,
                other => other,
            };
        }
    }

    /// Call this once the change has its stamp, and before it counts as placed.
    pub(super) fn close_gap(&mut self, switch: SwitchId, seq: Seq) {
        if self.openings.is_empty() && seq == self.holds.placed(switch).next() {
            return;
        }
        let opened = self.openings.extract_if((switch, Seq(0))..=(switch, seq), |_, _| true);
        let (opened, placed) = (Vec::from_iter(opened.map(|it| it.1)), self.holds.placed(switch));
        let opened_us = opened.iter().map(|it| it.known_us).min();
        if (seq > placed.next() || opened.iter().any(|it| it.cause != Cause::Skips))
            && let Some(until_us) = self.stamper.at_or_before(switch, seq)
            && let Some(known_us) = opened_us.or_else(|| self.covered_us(switch))
        {
            // An untimed resync can be dated at its own source's last progress, and has skipped states all the same.
            let is_skip = seq > placed.next() && placed > Seq(0);
            let known_us =
                if is_skip { known_us.min(until_us.saturating_sub(1)) } else { known_us };
            self.coverage.add_gap(Gap { switch, known_us, until_us });
        }
    }

    /// Takes the resyncs that earlier leaders placed, whose release may have stored no gaps. Only a
    /// source's leaves one.
    pub(super) fn recall_gaps(&mut self, resyncs: Vec<(Seq, Gap)>) {
        for (seq, gap @ Gap { switch, until_us, .. }) in resyncs {
            let since_us = until_us.saturating_sub(self.near_us());
            if self.sources.roster.was_source_since(switch, seq, since_us)
                && !self.has_gap_until(switch, until_us)
            {
                self.coverage.add_gap(gap);
            }
        }
    }

    pub(crate) fn has_gap_until(&self, switch: SwitchId, time_us: u64) -> bool {
        self.coverage.has_gap_until(switch, time_us)
    }

    /// Whether a resync that has yet to be recalled may have left one at this time.
    pub(crate) fn may_lack_a_gap_at(&self, at_us: u64) -> bool {
        self.stamper.awaits_recall(at_us)
    }

    /// Since when the switch's tables are unknown, while such a report waits for its position.
    pub(super) fn gap_begins_us(&self, switch: SwitchId) -> Option<u64> {
        let open = self.openings.range((switch, Seq(0))..=(switch, Seq(u64::MAX)));
        open.filter(|it| self.has_taken(switch, it.0.1)).map(|it| it.1.known_us).min()
    }

    pub(crate) fn gaps(&self) -> impl Iterator<Item = Gap> {
        let open = self.openings.iter().filter(|it| self.has_taken(it.0.0, it.0.1));
        let open = open.map(|(&(switch, _), it)| Gap {
            switch,
            known_us: it.known_us,
            until_us: u64::MAX,
        });
        open.chain(self.coverage.gaps()).chain(self.silences())
    }

    /// No review will go back before this time.
    pub(crate) fn forget_gaps(&mut self, before_us: u64) {
        // One that ends past these is of a time that has been taken back.
        let kept_us = before_us..=self.frontier_us().max(self.sources.horizon_us());
        self.coverage.retain(kept_us);
        self.coverage.take_back(self.sources.horizon_us());
    }
}

/// Whether it sets an unmodelled rule for all that its switch does, as a source does that hasn't seen that.
fn hides_its_switch(change: &Change) -> bool {
    let is_for_all = |op: &Op| matches!(op, Op::SetUnmodelled(it) if it.matching == Match::ANY && it.hook.is_none());
    change.time_us.is_some() && change.ops.iter().any(is_for_all)
}
