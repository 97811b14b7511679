//! Whether sources that are heard late are catching up.
//!
//! A backlog shrinks, and the lag of a slow clock doesn't. So a lag is watched for a while from when its
//! source is first heard, and for as long as it then keeps shrinking.

use super::{CATCH_UP_US, Clock, difference};

/// A lag that loses less than so much in such a time has settled. No clock is slewed as fast.
const GAIN_US: i64 = 250_000;
const WATCH_US: u64 = 2_000_000;
/// The first gain is awaited only for this part of the lag, since the wait puts more untimed steps inside that.
const FIRST_PART: u64 = 4;

impl Clock {
    /// Notes a time that a report or a change has just brought.
    pub(super) fn note_gain(&mut self, switch: usize, time_us: u64) {
        let (now_us, vote) = (self.steady_us, difference(time_us, self.steady_us));
        let lag_us = self.present_us().saturating_sub(time_us);
        let is_watched = self.gaining_us.contains(&now_us);
        let voter = self.voter(switch);
        let watch_us = match voter.next_gain {
            _ if voter.is_in_step == Some(true) => return,
            None => WATCH_US.min(lag_us / FIRST_PART),
            Some(next) if is_watched && vote >= next => WATCH_US,
            Some(_) => return,
        };
        voter.next_gain = Some(vote + GAIN_US);
        let since_us = if is_watched { self.gaining_us.start } else { now_us };
        let until_us = self.gaining_us.end.max(now_us + watch_us);
        self.gaining_us = since_us..until_us.min(since_us + CATCH_UP_US);
    }

    /// Whether reports may be about to show that the clocks are right. A source that measures can catch up by
    /// measuring again, which would prove nothing.
    pub fn may_be_catching_up(&self) -> bool {
        self.gaining_us.contains(&self.steady_us) && !self.does_any_measure
    }
}
