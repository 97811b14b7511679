//! What time it is by the switches' clocks.
//!
//! The caller's wall clock is believed until the sources outvote it. A source's vote is how far
//! its freshest progress report was ahead on arrival. Delay can only make a clock look slow, so a
//! majority can move the time forward, but it takes nine sources in ten to move it back. Those are
//! shares of all the sources: a silent one votes for the time as it is.

/// A vote counts for one to two of these.
const EPOCH_US: u64 = 1_000_000;
const COUNT_EVERY_US: u64 = 20_000;
const NO_VOTE: i64 = i64::MIN;
/// Fewer sources than this can't prove that the caller's clock is fast.
const QUORUM: usize = 3;
/// Sources that all fall behind together are taken to be in a backlog for this long.
const LONGEST_BACKLOG_US: u64 = 90_000_000;
/// Delays vary by this much with no backlog.
const JITTER_US: i64 = 20_000;

#[derive(Debug, Default)]
pub(crate) struct Clock {
    wall_us: u64,
    /// The wall clock with its backward steps taken out. Waits are measured on this.
    steady_us: u64,
    /// The switches' time, less `steady_us`, when the votes were last counted.
    agreed_offset_us: Option<i64>,
    /// The offset from before the sources fell behind, and until when it is believed.
    prompt_offset_us: Option<(i64, u64)>,
    /// For each switch, its best vote in this epoch and in the one before.
    votes: Vec<[i64; 2]>,
    epoch_began_us: u64,
    counted_us: u64,
    /// How many sources there are, heard or not.
    pub sources: usize,
    /// Most of them had a vote at the last count, or there are none.
    pub is_confirmed: bool,
}

impl Clock {
    pub fn handle_wall_time(&mut self, wall_us: u64) {
        self.steady_us += wall_us.saturating_sub(self.wall_us);
        self.wall_us = wall_us;
        if self.steady_us >= self.counted_us + COUNT_EVERY_US {
            self.counted_us = self.steady_us;
            self.count_votes();
        }
    }

    /// Notes a progress report that has just arrived and is newer than the switch's last.
    pub fn handle_report(&mut self, switch: usize, time_us: u64) {
        if self.votes.len() <= switch {
            self.votes.resize(switch + 1, [NO_VOTE; 2]);
        }
        let vote = &mut self.votes[switch][0];
        *vote = (*vote).max(difference(time_us, self.steady_us));
    }

    pub fn wall_us(&self) -> u64 {
        self.wall_us
    }

    pub fn steady_us(&self) -> u64 {
        self.steady_us
    }

    /// The best estimate of what a switch with a right clock shows now.
    pub fn now_us(&self) -> u64 {
        self.agreed_offset_us
            .map_or(self.wall_us, |offset| self.steady_us.saturating_add_signed(offset))
    }

    /// Likewise, if it is a backlog that has lately made them all look behind.
    pub fn prompt_us(&self) -> u64 {
        let offset_us = self.prompt_offset_us.map(|it| it.0);
        let prompt_us = offset_us.map_or(0, |it| self.steady_us.saturating_add_signed(it));
        prompt_us.min(self.wall_us).max(self.now_us())
    }

    fn count_votes(&mut self) {
        let mut votes: Vec<i64> = self
            .votes
            .iter()
            .map(|[new, old]| *new.max(old))
            .filter(|&vote| vote != NO_VOTE)
            .collect();
        if self.steady_us >= self.epoch_began_us + EPOCH_US {
            self.epoch_began_us = self.steady_us;
            self.votes.iter_mut().for_each(|vote| *vote = [NO_VOTE, vote[0]]);
        }
        let own = difference(self.wall_us, self.steady_us);
        self.is_confirmed = self.sources == 0 || 2 * votes.len() > self.sources;
        // Sources that are gone for good mustn't keep a time that those who are left deny.
        let by_those_heard = outvote(votes.clone(), own);
        votes.resize(votes.len().max(self.sources), self.agreed_offset_us.unwrap_or(own));
        self.agreed_offset_us = by_those_heard.and_then(|_| outvote(votes, own));
        let offset_us = self.agreed_offset_us.unwrap_or(own);
        let is_prompt = |(prompt_us, until_us): (i64, u64)| {
            offset_us + JITTER_US >= prompt_us || until_us <= self.steady_us
        };
        if self.prompt_offset_us.is_none_or(is_prompt) {
            // Until sources have borne our own clock out, it stands only until all have had time to vote.
            let is_borne_out = self.is_confirmed && self.sources > 0;
            let lasts_us = if is_borne_out { LONGEST_BACKLOG_US } else { 2 * EPOCH_US };
            self.prompt_offset_us = Some((offset_us, self.steady_us + lasts_us));
        }
    }
}

/// The offset that these votes put in the place of our own, if any.
fn outvote(mut votes: Vec<i64>, own: i64) -> Option<i64> {
    let sources = votes.len();
    let high = (sources >= QUORUM).then(|| *votes.select_nth_unstable(sources * 9 / 10).1);
    votes.push(own);
    let median = *votes.select_nth_unstable(sources / 2).1;
    if median > own { Some(median) } else { high.filter(|&high| high < own) }
}

/// `a - b`, kept well inside what an `i64` holds.
pub(crate) fn difference(a: u64, b: u64) -> i64 {
    const FAR: i128 = 1 << 62;
    (i128::from(a) - i128::from(b)).clamp(-FAR, FAR) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000_000;
    const HOUR: i64 = 3_600_000_000;

    fn offset_after(votes: &[i64]) -> i64 {
        let mut clock = Clock::default();
        clock.handle_wall_time(NOW);
        for (switch, &vote) in votes.iter().enumerate() {
            clock.handle_report(switch, NOW.saturating_add_signed(vote));
        }
        clock.handle_wall_time(NOW + COUNT_EVERY_US);
        difference(clock.now_us(), NOW + COUNT_EVERY_US)
    }

    #[test]
    fn a_wrong_minority_does_not_move_the_time() {
        assert_eq!(offset_after(&[HOUR]), 0);
        assert_eq!(offset_after(&[-HOUR]), 0);
        assert_eq!(offset_after(&[HOUR, 0, 0, -24 * HOUR]), 0);
    }

    #[test]
    fn a_majority_on_slow_connections_does_not_move_the_time() {
        assert_eq!(offset_after(&[-500_000, -500_000, -500_000, -500_000, 0]), 0);
    }

    #[test]
    fn the_switches_outvote_a_wrong_clock_of_our_own() {
        assert_eq!(offset_after(&[HOUR; 3]), HOUR);
        assert_eq!(offset_after(&[-HOUR; 3]), -HOUR);
    }

    #[test]
    fn waits_go_on_when_the_wall_clock_steps_back() {
        let mut clock = Clock::default();
        clock.handle_wall_time(NOW);
        clock.handle_wall_time(NOW - 5_000_000);
        clock.handle_wall_time(NOW - 4_000_000);
        assert_eq!(clock.steady_us(), NOW + 1_000_000);
    }
}
