//! Tells a backlog from stalled switches.
//!
//! Switches stall one by one. When a crowd of them falls behind together, it is the service that is
//! late: a gateway or the leader was frozen, or the host is busy. To make them stale would turn every
//! change in the backlog into a late report, whose rewinds would cause the next delay. So the
//! watermark waits while the crowd catches up, and the backlog is sorted and judged once.

/// One source in so many is a crowd. The wait ends once a third as many are behind.
const CROWD_SHARE: usize = 16;
const LEAST_CROWD: usize = 32;
/// A crowd is catching up if one source in so many has got further within [`QUIET_US`].
const MOVING_SHARE: usize = 200;
const LEAST_MOVING: usize = 16;
/// Long enough for clients to leave a gateway that has stopped.
const QUIET_US: u64 = 200_000;
/// After a long outage they need longer to connect again: a quarter of its length more, up to this.
const MOST_EXTRA_US: u64 = 2_000_000;
/// The crowd's silence is remembered for this long, for the last of the crowd to be read.
const STRAGGLE_US: u64 = 15_000;
/// A crowd that stays behind for this long has slow clocks or slow links, and goes stale after all.
const LONGEST_US: u64 = 90_000_000;
/// A leader wakes more often than this, so it wasn't listening for the rest of a longer gap.
const LONGEST_TICK_US: u64 = 25_000;

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    advanced_us: u64,
    /// It counts as catching up until then.
    moving_until_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// Reports aren't being read.
    pub is_deaf: bool,
    /// So many changes wait that no more should.
    pub is_too_large: bool,
    steady_us: u64,
    /// The time for which they have been. All the times below are on this clock.
    listened_us: u64,
    /// Since when a crowd has been behind.
    since_us: Option<u64>,
    /// It is given up then, unless it is catching up.
    until_us: u64,
    /// The time that it is behind.
    target_us: u64,
    /// For how long all but a few of the crowd had been silent at most, and when that was.
    silence: (u64, u64),
    sources: Vec<Source>,
}

impl Backlog {
    /// Says whether any has passed.
    pub fn handle_time(&mut self, steady_us: u64) -> bool {
        let passed_us = steady_us - std::mem::replace(&mut self.steady_us, steady_us);
        self.listened_us += if self.is_deaf { 0 } else { passed_us.min(LONGEST_TICK_US) };
        passed_us > 0
    }

    /// A source has reported more than `before_us`.
    pub fn handle_advance(&mut self, index: usize, before_us: u64) {
        self.sources.resize(self.sources.len().max(index + 1), Source::default());
        self.sources[index].advanced_us = self.listened_us;
        if self.since_us.is_some() && before_us < self.target_us {
            self.sources[index].moving_until_us = self.listened_us + QUIET_US;
        }
    }

    /// Whether the watermark is being held back.
    pub fn is_awaited(&self) -> bool {
        !self.is_too_large && self.since_us.is_some_and(|it| self.listened_us < it + LONGEST_US)
    }

    /// How far toward `target_us` the watermark may go from `from_us`. `behind` has the index and the reported time of
    /// each source that was keeping up, and that would be left behind.
    pub fn limit_us(
        &mut self,
        (from_us, target_us): (u64, u64),
        behind: &[(usize, u64)],
        sources: usize,
    ) -> u64 {
        let crowd = (sources / CROWD_SHARE).max(LEAST_CROWD);
        let few = crowd / 3;
        if behind.len() < if self.since_us.is_some() { few } else { crowd } {
            self.since_us = None;
            return target_us;
        }
        self.target_us = target_us;
        // A new leader's watermark starts at 0, which says nothing of an outage.
        let extra_us =
            if from_us == 0 { 0 } else { ((target_us - from_us) / 4).min(MOST_EXTRA_US) };
        let moving = self.sources.iter().filter(|it| it.moving_until_us > self.listened_us).count();
        if self.since_us.is_none() {
            (self.since_us, self.until_us) =
                (Some(self.listened_us), self.listened_us + QUIET_US + extra_us);
        } else if moving >= (sources / MOVING_SHARE).max(LEAST_MOVING) {
            self.until_us = self.until_us.max(self.listened_us + extra_us);
        } else if self.until_us <= self.listened_us {
            self.since_us = None;
        }
        if !self.is_awaited() {
            return target_us;
        }
        // A few that have been silent for much longer than the rest have really stalled.
        let silence_us = |index: usize| {
            self.listened_us - self.sources.get(index).map_or(0, |it| it.advanced_us)
        };
        let mut all: Vec<u64> = behind.iter().map(|it| silence_us(it.0)).collect();
        let usual_us = *all.select_nth_unstable(behind.len() - few).1;
        if usual_us >= self.silence.0 || self.silence.1 + STRAGGLE_US <= self.listened_us {
            self.silence = (usual_us, self.listened_us);
        }
        let longest_us = self.silence.0 * 3 / 2 + STRAGGLE_US;
        let awaited = behind.iter().filter(|it| silence_us(it.0) <= longest_us);
        awaited.map(|it| it.1).min().unwrap_or(target_us)
    }
}
