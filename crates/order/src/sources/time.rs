//! The times that the sources' [`Clock`](crate::clock::Clock) gives, and the switches whose own are wrong.

use hopcheck_model::SwitchId;

use super::{Moment, Sources};
use crate::Timing;
use crate::clock::difference;
use crate::status::ClockFault;

impl Sources {
    pub fn handle_wall_time(&mut self, now_us: u64) {
        self.clock.sources = self.count();
        self.clock.patience_us = self.settings.patience_us();
        self.clock.handle_wall_time(now_us);
    }

    pub fn handle_other_clocks(&mut self, ahead_us: Option<i64>) {
        self.clock.handle_other_clocks(ahead_us);
    }

    pub fn resume_lead(&mut self, lead_us: Option<i64>) {
        self.clock.resume_lead(lead_us);
    }

    pub fn poll_lead(&mut self) -> Option<i64> {
        self.clock.poll_lead()
    }

    /// False while most sources are silent, since they may yet outvote our clock.
    pub fn is_time_confirmed(&self) -> bool {
        self.clock.is_confirmed
    }

    /// The time by the switches' clocks.
    pub fn now_us(&self) -> u64 {
        self.clock.now_us()
    }

    /// The same, but a backlog doesn't set it back.
    pub fn present_us(&self) -> u64 {
        self.clock.prompt_us()
    }

    /// That time, if it is no further ahead than a report can be late.
    pub fn prompt_us(&self) -> u64 {
        let (now_us, prompt_us) = (self.now_us(), self.present_us());
        if prompt_us <= now_us + self.settings.rewind_us { prompt_us } else { now_us }
    }

    pub fn latest_us(&self) -> u64 {
        self.clock.latest_us()
    }

    pub fn stale_behind_us(&self) -> u64 {
        self.clock.stale_behind_us()
    }

    pub fn steady_us(&self) -> u64 {
        self.clock.steady_us()
    }

    /// A time later than this is taken for a wrong clock.
    ///
    /// A backlog delays every source's reports, and they then outvote a wall clock that is right. So
    /// a time up to that clock's, or to the one from before the backlog, is believed, if it is no
    /// further ahead than a report can be late.
    pub fn horizon_us(&self) -> u64 {
        let now_us = self.clock.now_us();
        let latest_us = self.clock.wall_us().clamp(now_us, now_us + self.settings.rewind_us);
        latest_us.max(self.prompt_us()) + self.settings.near_us() + self.settings.max_wait_us
    }

    /// The moment, unless it was only believed while we had the time wrong.
    pub fn correct(&self, moment: Moment) -> Moment {
        let guess = Moment { time_us: self.now_us(), timing: Timing::Guessed };
        if moment.time_us > self.horizon_us() { guess } else { moment }
    }

    /// The switches that showed a wrong clock within the rewind window.
    pub fn wrong_clocks(&self) -> impl Iterator<Item = (SwitchId, ClockFault)> {
        let all = self.sources.iter().enumerate();
        all.filter_map(|(index, source)| Some((SwitchId(index as u32), source.fault?.0)))
    }

    /// Replaces a time in the future with the present, so that it neither waits nor hurries others.
    pub(super) fn read_clock(&mut self, index: usize, time_us: u64) -> Moment {
        let now_us = self.clock.now_us();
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

#[cfg(test)]
mod tests {
    use hopcheck_model::Seq;

    use super::*;
    use crate::{Progress, Roster, Settings};

    const START_US: u64 = 1_800_000_000_000_000;
    const SECOND_US: u64 = 1_000_000;

    /// Five sources report for three seconds, each this far behind. Returns the wall time then.
    fn lag(sources: &mut Sources, behind_us: u64) -> u64 {
        let end_us = START_US + 3 * SECOND_US;
        for wall_us in (START_US..=end_us).step_by(20_000) {
            sources.handle_wall_time(wall_us);
            for switch in (0..5).map(SwitchId) {
                let time_us = wall_us - behind_us;
                let report = Progress::new(switch, time_us, Seq(0));
                sources.handle_progress(report, Seq(0));
            }
            sources.advance();
        }
        assert_eq!(sources.now_us(), end_us - behind_us);
        end_us
    }

    #[test]
    fn the_first_fresh_change_after_a_backlog_keeps_its_time() {
        let mut sources = Sources::new(Settings::default());
        let time_us = lag(&mut sources, 5 * SECOND_US) - 1000;
        let moment = sources.handle_timed_change(SwitchId(0), Seq(1), time_us, Seq(1), false);
        assert_eq!((moment.time_us, moment.timing), (time_us, Timing::Reported));
    }

    #[test]
    fn a_source_that_a_fast_leader_never_hears_is_not_awaited_until_its_time() {
        let mut sources = Sources::new(Settings::default());
        sources.resume(Roster::new((0..20).map(SwitchId), []), START_US);
        for wall_us in (START_US..START_US + SECOND_US).step_by(20_000) {
            sources.handle_wall_time(wall_us);
            for switch in (1..20).map(SwitchId) {
                let time_us = wall_us - 3600 * SECOND_US;
                let report = Progress::new(switch, time_us, Seq(0));
                sources.handle_progress(report, Seq(0));
            }
            sources.advance();
        }
        assert!((1..=sources.now_us()).contains(&sources.unheard_since_us()));
        assert!(sources.now_us() < START_US);
    }

    #[test]
    fn a_clock_that_is_as_far_ahead_as_the_leaders_is_still_wrong() {
        let mut sources = Sources::new(Settings::default());
        let time_us = lag(&mut sources, 3600 * SECOND_US);
        let moment = sources.handle_timed_change(SwitchId(0), Seq(1), time_us, Seq(1), false);
        assert_eq!(moment.timing, Timing::Guessed);
    }
}
