//! Holds the switches' clocks against the [cluster's](crate::clock), and knows those that are wrong.

use hopcheck_model::SwitchId;

use super::{Moment, Sources};
use crate::clock::difference;
use crate::status::ClockFault;
use crate::{HandedTime, Timing};

impl Sources {
    pub fn handle_wall_time(&mut self, now_us: u64) {
        self.clock.sources = self.count();
        self.clock.handle_wall_time(now_us);
    }

    /// Call this after [`Self::resume`].
    pub fn resume_time(&mut self, handed: Option<HandedTime>, was_level: bool) {
        let switches = Vec::from_iter(self.iter().map(|it| it.0.index()));
        self.is_time_new = handed.is_none() && self.count() > 0;
        match handed {
            Some(handed) => self.clock.resume(&switches, handed, was_level),
            None if self.count() > 0 => self.clock.restart(was_level),
            None => {}
        }
    }

    /// A time later than this is taken for a wrong clock.
    pub fn horizon_us(&self) -> u64 {
        self.clock.present_us() + self.settings.near_us() + self.settings.max_wait_us
    }

    /// The moment, unless it was only believed while we had the time wrong.
    pub fn correct(&self, moment: Moment) -> Moment {
        let guess = Moment { time_us: self.clock.reached_us(), timing: Timing::Guessed };
        if moment.time_us > self.horizon_us() { guess } else { moment }
    }

    /// Whether a date that seems far ahead may be right, since the nodes may have come back slow from a
    /// restart, and the sources have yet to show that.
    pub fn may_be_slow(&self) -> bool {
        self.is_time_new && self.clock.steady_us() < self.grace_until_us
    }

    /// As [`Self::correct`], for a change that is being placed. If it was dated by its arrival, and the
    /// time has since jumped to the switch's own date, it gets that back.
    pub fn settle(&self, moment: Moment, own_us: i64) -> Moment {
        let time_us = own_us.max(0).unsigned_abs();
        let was_right = moment.timing == Timing::Guessed
            && moment.time_us < time_us
            && time_us <= self.clock.jumped_to_us().min(self.horizon_us());
        if was_right { Moment { time_us, timing: Timing::Reported } } else { self.correct(moment) }
    }

    /// If a change of this date ends a silence, and may have been installed at any moment of that, the time
    /// from which its date says nothing.
    pub fn undated_since_us(&self, switch: SwitchId, time_us: i64) -> Option<u64> {
        let (index, time_us) = (switch.index(), time_us.max(0).unsigned_abs());
        let due_us = self.clock.reached_us().saturating_sub(self.settings.patience_us());
        if *self.reported_us.get(index)? >= due_us || !self.roster.reports_progress(switch) {
            None
        } else if time_us > self.horizon_us() {
            Some(0)
        } else {
            self.clock.may_be_on_any_time(index, time_us).then(|| self.clock.took_over_us())
        }
    }

    /// The switches that showed a wrong clock within the rewind window.
    pub fn wrong_clocks(&self) -> impl Iterator<Item = (SwitchId, ClockFault)> {
        let all = self.sources.iter().enumerate();
        all.filter_map(|(index, source)| Some((SwitchId(index as u32), source.fault?.0)))
    }

    /// Replaces a time in the future with the one reached, so that it neither waits nor hurries others.
    pub(super) fn read_clock(&mut self, index: usize, time_us: u64) -> Moment {
        self.clock.handle_claim(index, time_us);
        let now_us = self.clock.reached_us();
        let by_us = difference(time_us, now_us).unsigned_abs();
        let mut moment = Moment { time_us, timing: Timing::Reported };
        if time_us > self.horizon_us() {
            self.note_fault(index, ClockFault::Ahead { by_us });
            moment = Moment { time_us: now_us, timing: Timing::Guessed };
        } else if time_us + self.settings.rewind_us < now_us {
            self.note_fault(index, ClockFault::Behind { by_us });
        }
        self.latest_heard_us = self.latest_heard_us.max(moment.time_us);
        moment
    }

    pub(super) fn note_fault(&mut self, index: usize, fault: ClockFault) {
        self.sources[index].fault = Some((fault, self.clock.steady_us()));
    }
}
