//! A resync that skips numbers, or takes that of a lost report, says that its source's tables changed
//! at times which nobody will tell. They are unknown from its last report until the resync, however
//! far it reports afterwards.

use std::collections::BTreeMap;

use hopcheck_model::{Change, Seq, SwitchId};

use super::Sequencer;
use crate::review::Gap;
use crate::{Stamp, Timing};

#[derive(Debug, Default)]
pub(super) struct Gaps {
    /// The resyncs that may leave one, and have no position yet.
    open: BTreeMap<(SwitchId, Seq), Opening>,
    closed: Vec<Gap>,
}

#[derive(Debug)]
struct Opening {
    /// Until when its switch was known as it came.
    known_us: u64,
    /// Otherwise it leaves none if the reports before it come in time.
    replaces_a_report: bool,
}

impl<T> Sequencer<T> {
    /// Call this before the change counts as received.
    pub(super) fn open_gap(&mut self, change: &Change) {
        let (switch, previous) = (change.switch, Seq(change.seq.0 - 1));
        if !change.may_skip() {
            return;
        }
        let time_us = change.time_us.map_or(self.present_us(), |it| it.max(0).unsigned_abs());
        let replaces_a_report = self.sources.may_have_lost(switch, change.seq, time_us);
        if (replaces_a_report
            || previous > self.holds.received(switch)
            || self.waits_for(switch, previous).is_some())
            && let Some(known_us) = self.last_known_us(switch)
        {
            self.gaps.open.insert((switch, change.seq), Opening { known_us, replaces_a_report });
        }
    }

    /// Tells later leaders of a gap that the numbers don't show.
    pub(super) fn mark_gap(&self, switch: SwitchId, seq: Seq, stamp: &mut Stamp) {
        let opening = self.gaps.open.get(&(switch, seq));
        if opening.is_some_and(|it| it.replaces_a_report) {
            stamp.timing = match stamp.timing {
                Timing::Reported => Timing::AfterGap,
                Timing::Untimed => Timing::UntimedAfterGap,
                other => other,
            };
        }
    }

    /// Call this once the change has its stamp, and before it counts as placed.
    pub(super) fn close_gap(&mut self, switch: SwitchId, seq: Seq) {
        if self.gaps.open.is_empty() && seq == self.holds.placed(switch).next() {
            return;
        }
        let opened = self.gaps.open.extract_if((switch, Seq(0))..=(switch, seq), |_, _| true);
        let (opened, placed) = (Vec::from_iter(opened.map(|it| it.1)), self.holds.placed(switch));
        let opened_us = opened.iter().map(|it| it.known_us).min();
        if (seq > placed.next() || opened.iter().any(|it| it.replaces_a_report))
            && let Some(until_us) = self.stamper.at_or_before(switch, seq)
            && let Some(known_us) = opened_us.or_else(|| self.last_known_us(switch))
        {
            let known_us = known_us.max(self.stamper.at_or_before(switch, placed).unwrap_or(0));
            self.gaps.closed.push(Gap { switch, known_us, until_us });
        }
    }

    /// Takes the resyncs that earlier leaders placed. Only a source's leaves a gap.
    pub(super) fn recall_gaps(&mut self, resyncs: Vec<(Seq, Gap)>) {
        let (roster, near_us) = (&self.sources.roster, self.settings.unwrap_or_default().near_us());
        let gaps = resyncs.into_iter().filter(|&(seq, gap)| {
            roster.was_source_since(gap.switch, seq, gap.until_us.saturating_sub(near_us))
        });
        self.gaps.closed.extend(gaps.map(|it| it.1));
    }

    /// Whether a resync that has yet to be recalled may have left one at this time.
    pub(crate) fn may_lack_a_gap_at(&self, at_us: u64) -> bool {
        self.stamper.awaits_recall(at_us)
    }

    /// Since when the switch's tables are unknown, while such a resync waits for its position.
    pub(super) fn gap_begins_us(&self, switch: SwitchId) -> Option<u64> {
        let open = self.gaps.open.range((switch, Seq(0))..=(switch, Seq(u64::MAX)));
        open.filter(|it| self.holds.get(switch, it.0.1).is_some()).map(|it| it.1.known_us).min()
    }

    pub(crate) fn gaps(&self) -> impl Iterator<Item = Gap> {
        let open = self.gaps.open.iter().filter(|it| self.holds.get(it.0.0, it.0.1).is_some());
        let open = open.map(|(&(switch, _), it)| Gap {
            switch,
            known_us: it.known_us,
            until_us: u64::MAX,
        });
        open.chain(self.gaps.closed.iter().copied())
    }

    /// No review will go back before this time.
    pub(crate) fn forget_gaps(&mut self, before_us: u64) {
        // One that ends past the frontier is of a time that has been taken back.
        let kept_us = before_us..=self.frontier_us();
        self.gaps.closed.retain(|it| kept_us.contains(&it.until_us));
    }

    fn last_known_us(&self, switch: SwitchId) -> Option<u64> {
        self.known_until_us(switch).map(|it| self.stale_since_us(switch).unwrap_or(it))
    }
}
