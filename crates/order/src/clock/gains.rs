//! Whether sources that are heard late are catching up.
//!
//! A backlog shrinks, and the lag of a slow clock doesn't. So a lag is watched for a while from when its
//! source is first heard, and for as long as it then keeps shrinking.

use super::{CATCH_UP_US, Clock, difference};

/// A lag that loses less than so much in such a time has settled. No clock is slewed as fast.
const GAIN_US: i64 = 250_000;
const WATCH_US: u64 = 2_000_000;

impl Clock {
    /// Notes a time that a report or a change has just brought.
    pub(super) fn note_gain(&mut self, switch: usize, time_us: u64) {
        let (now_us, vote) = (self.steady_us, difference(time_us, self.steady_us));
        let is_watched = self.gaining_us.contains(&now_us);
        let voter = self.voter(switch);
        let has_gained = voter.gained_to.is_none_or(|it| is_watched && vote >= it + GAIN_US);
        if has_gained && !voter.measures && voter.is_in_step != Some(true) {
            voter.gained_to = Some(vote);
            let since_us = if is_watched { self.gaining_us.start } else { now_us };
            self.gaining_us = since_us..(now_us + WATCH_US).min(since_us + CATCH_UP_US);
        }
    }

    /// Whether its reports may be about to show that its clock is right. A source that measures can catch up by
    /// measuring again, which would prove nothing.
    pub fn may_be_catching_up(&self, switch: usize) -> bool {
        self.gaining_us.contains(&self.steady_us)
            && self.voters.get(switch).is_some_and(|it| !it.measures)
    }
}
