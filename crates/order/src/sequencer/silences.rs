//! An administrator's word on a switch says nothing of the time before it. That **silence** counts as a
//! gap, but only until the source's own unbroken reports have covered it.

use hopcheck_model::SwitchId;

use super::Sequencer;
use crate::review::Gap;

impl<T> Sequencer<T> {
    /// Call this just before the switch is vouched for or retired.
    pub(super) fn note_silence(&mut self, switch: SwitchId) {
        let until_us = self.gated_at_us().max(self.frontier_us());
        let earlier = self.coverage.silences().get(&switch).map(|it| it.until_us);
        let known_us = self.heard_until_us(switch);
        if let Some(known_us) = self.lacked_us(switch).filter(|_| !self.is_vouched_for(switch)) {
            self.coverage.add_gap(Gap { switch, known_us, until_us });
        }
        if let Some(until_us) = self.sources.sure_until_us(switch).and(Some(until_us)).or(earlier) {
            self.coverage.set_silence(Gap { switch, known_us, until_us });
        }
    }

    /// The source has come back without what is left of its silence.
    pub(super) fn give_up_silence(&mut self, switch: SwitchId) {
        self.silence(switch).into_iter().for_each(|it| self.coverage.add_gap(it));
    }

    /// What is left of it.
    pub(crate) fn silence(&self, switch: SwitchId) -> Option<Gap> {
        let until_us = self.coverage.silences().get(&switch)?.until_us;
        let known_us = self.heard_until_us(switch).min(self.lacked_us(switch).unwrap_or(u64::MAX));
        let rest = Gap { switch, known_us, until_us };
        (known_us < until_us && !self.coverage.has_gap(rest)).then_some(rest)
    }

    pub(crate) fn silences(&self) -> impl Iterator<Item = Gap> {
        self.coverage.silences().keys().filter_map(|&it| self.silence(it))
    }

    /// The time up to which all of a source's changes have positions, whoever vouches for it.
    pub(super) fn heard_until_us(&self, switch: SwitchId) -> u64 {
        let has_left = self.sources.roster.has_told_all(switch, self.holds.received(switch));
        let left_us = if has_left { u64::MAX } else { 0 };
        let reported_us = self.sources.reported_until_us(switch).unwrap_or(left_us);
        let held_us = || Some(self.holds.queue(switch).next()?.moment?.time_us);
        let first_us = self.timed.first_us(switch).or_else(held_us).map(|it| it.saturating_sub(1));
        let unplaced = first_us.into_iter().chain(self.gap_begins_us(switch));
        let noted_us = self.coverage.silences().get(&switch).map_or(0, |it| it.known_us);
        let heard_us = unplaced.fold(reported_us, u64::min).min(self.sources.horizon_us());
        heard_us.max(noted_us).max(self.logged_us(switch))
    }
}
