//! The counters behind a gateway's metrics.

use hopcheck_api::Outcome;

/// The upper bounds of the buckets of [`Stats::waits`], which has one more for the rest.
pub const WAIT_BOUNDS_US: [u64; 15] = [
    500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 25_000, 50_000, 75_000, 100_000, 250_000,
    500_000, 1_000_000, 5_000_000,
];

/// What a core has done since it started, and what it has in hand.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub safe: u64,
    pub not_safe: u64,
    pub unknown: u64,
    pub refused: u64,
    /// From a line's arrival to its verdict.
    pub waits: [u64; WAIT_BOUNDS_US.len() + 1],
    pub waited_us: u64,
    /// Lines whose verdicts took longer than their calls' `release_ms`.
    pub late: u64,
    pub progress_reports: u64,
    pub progress_datagrams: u64,
    /// Lines sent again to a new leader.
    pub resent: u64,
    /// Calls that were ended because their held lines were stuck.
    pub stuck_calls: u64,
    pub calls: u64,
    pub unanswered: u64,
    pub held: u64,
}

impl Stats {
    pub(super) fn count(&mut self, outcome: Outcome, wait_us: u64) {
        *match outcome {
            Outcome::Safe => &mut self.safe,
            Outcome::Unsafe => &mut self.not_safe,
            Outcome::Refused => &mut self.refused,
            _ => &mut self.unknown,
        } += 1;
        self.waits[WAIT_BOUNDS_US.partition_point(|&bound| bound < wait_us)] += 1;
        self.waited_us += wait_us;
    }
}

impl std::iter::Sum for Stats {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| Self {
            safe: a.safe + b.safe,
            not_safe: a.not_safe + b.not_safe,
            unknown: a.unknown + b.unknown,
            refused: a.refused + b.refused,
            waits: std::array::from_fn(|bucket| a.waits[bucket] + b.waits[bucket]),
            waited_us: a.waited_us + b.waited_us,
            progress_datagrams: a.progress_datagrams + b.progress_datagrams,
            progress_reports: a.progress_reports + b.progress_reports,
            late: a.late + b.late,
            resent: a.resent + b.resent,
            stuck_calls: a.stuck_calls + b.stuck_calls,
            held: a.held + b.held,
            calls: a.calls + b.calls,
            unanswered: a.unanswered + b.unanswered,
        })
    }
}
