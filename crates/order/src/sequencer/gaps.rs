//! A resync that skips numbers says that its source's tables changed at times which nobody will
//! tell. They are unknown from its last report until the resync, however far it reports afterwards.

use std::collections::BTreeMap;

use hopcheck_model::{Change, Seq, SwitchId};

use super::Sequencer;
use crate::review::Gap;

#[derive(Debug, Default)]
pub(super) struct Gaps {
    /// For each such resync that has no position yet, until when its switch was known as it came.
    open: BTreeMap<(SwitchId, Seq), u64>,
    closed: Vec<Gap>,
}

impl<T> Sequencer<T> {
    /// Call this before the change counts as received.
    pub(super) fn open_gap(&mut self, change: &Change) {
        let (switch, previous) = (change.switch, Seq(change.seq.0 - 1));
        if change.may_skip()
            && (previous > self.holds.received(switch)
                || self.waits_for(switch, previous).is_some())
            && let Some(known_us) = self.last_known_us(switch)
        {
            self.gaps.open.insert((switch, change.seq), known_us);
        }
    }

    /// Call this once the change has its stamp, and before it counts as placed.
    pub(super) fn close_gap(&mut self, switch: SwitchId, seq: Seq) {
        let opened = self.gaps.open.extract_if((switch, Seq(0))..=(switch, seq), |_, _| true);
        let (opened_us, placed) = (opened.map(|it| it.1).min(), self.holds.placed(switch));
        if seq > placed.next()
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

    pub(crate) fn gaps(&self) -> impl Iterator<Item = Gap> {
        let open = self.gaps.open.iter().filter(|it| self.holds.get(it.0.0, it.0.1).is_some());
        let open =
            open.map(|(&(switch, _), &known_us)| Gap { switch, known_us, until_us: u64::MAX });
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
