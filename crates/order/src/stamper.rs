//! Gives each placed step its stamp, keeping `at_us` in step with `seq` and `after`.

use std::collections::VecDeque;

use hopcheck_model::{Change, Seq, SwitchId};

use crate::sources::{Moment, Sources};
use crate::{Settings, Stamp, Timing};

#[derive(Debug)]
pub(crate) struct Stamper {
    settings: Settings,
    /// The latest `at_us` given out.
    frontier_us: u64,
    recent: Recent,
    /// An earlier leader's frontier, until its recent stamps have been read back.
    unrecalled_us: u64,
}

/// For each switch, the `at_us` of its changes in the rewind window.
#[derive(Debug, Default)]
pub(crate) struct Recent(Vec<VecDeque<(Seq, u64)>>);

impl Recent {
    pub fn of(&mut self, switch: SwitchId) -> &mut VecDeque<(Seq, u64)> {
        if self.0.len() <= switch.index() {
            self.0.resize_with(switch.index() + 1, VecDeque::new);
        }
        &mut self.0[switch.index()]
    }
}

impl Stamper {
    pub fn new(settings: Settings) -> Self {
        Self { settings, frontier_us: 0, recent: Recent::default(), unrecalled_us: 0 }
    }

    /// Carries on after the last stamp of an earlier leader.
    pub fn resume(&mut self, last: Stamp) {
        (self.frontier_us, self.unrecalled_us) = (last.as_of_us(), last.as_of_us());
    }

    /// Takes in the stamps that earlier leaders gave.
    pub fn recall(&mut self, earlier: Recent) {
        let own = std::mem::replace(&mut self.recent, earlier);
        for (switch, stamps) in (0..).map(SwitchId).zip(own.0) {
            self.recent.of(switch).extend(stamps);
        }
        self.unrecalled_us = 0;
    }

    /// Whether a change of this time may follow one with a later stamp that isn't known yet.
    pub fn awaits_recall(&self, at_us: u64) -> bool {
        at_us < self.unrecalled_us
    }

    /// The `at_us` of a released change: its own time, or that of a change that it has to follow.
    pub fn at_us(&self, change: &Change, moment: Moment) -> u64 {
        let followed = change.after.iter().copied().chain([(change.switch, change.seq)]);
        let latest_us = followed.filter_map(|(switch, seq)| self.at_or_before(switch, seq)).max();
        moment.time_us.max(latest_us.unwrap_or(0).min(self.frontier_us))
    }

    /// Stamps the changes of one step. `moment` is that of a timed change, which is a step alone.
    /// Any other step goes at `placed_until_us`.
    pub fn stamp(
        &mut self,
        changes: &[Change],
        moment: Option<Moment>,
        placed_until_us: u64,
        sources: &Sources,
    ) -> Option<Stamp> {
        if !sources.is_active() {
            self.recent.0.clear();
            return None;
        }
        let now_us = sources.now_us();
        if self.frontier_us > sources.horizon_us() {
            // We had the time wrong, and every change to come would seem late.
            self.frontier_us = now_us;
        }
        let stamp = if let (Some(moment), [change]) = (moment, changes) {
            let at_us = self.at_us(change, moment);
            let age_us = change
                .time_us
                .map_or(0, |time_us| now_us.saturating_sub(time_us.max(0).unsigned_abs()));
            let behind_us = self.frontier_us.saturating_sub(at_us);
            Stamp {
                at_us,
                behind_us,
                timing: moment.timing,
                unchecked: age_us > self.settings.rewind_us,
            }
        } else {
            // It is judged as of now, even if every source has fallen silent and stopped the watermark.
            let at_us = self.frontier_us.max(placed_until_us);
            let behind_us =
                now_us.saturating_sub(self.settings.patience_us()).saturating_sub(at_us);
            Stamp { at_us, behind_us, timing: Timing::Untimed, unchecked: false }
        };
        self.frontier_us = self.frontier_us.max(stamp.at_us);
        for change in changes {
            self.remember(change, stamp.at_us);
        }
        Some(stamp)
    }

    fn at_or_before(&self, switch: SwitchId, seq: Seq) -> Option<u64> {
        let recent = self.recent.0.get(switch.index())?;
        let later = match recent.back() {
            Some(&(last, _)) if last <= seq => recent.len(),
            _ => recent.partition_point(|&(placed, _)| placed <= seq),
        };
        Some(recent[later.checked_sub(1)?].1)
    }

    fn remember(&mut self, change: &Change, at_us: u64) {
        let recent = self.recent.of(change.switch);
        while recent.pop_front_if(|(_, old_us)| *old_us + self.settings.rewind_us < at_us).is_some()
        {
        }
        recent.push_back((change.seq, at_us));
    }
}
