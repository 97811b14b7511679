//! How large the pieces are in which steps move, and how far apart.
//!
//! Each batch and each chunk costs a message and a wake-up, and a replica that has slept starts with
//! cold caches. At usual rates that is worth paying, for the short waits. At higher ones the work goes
//! in **rounds**: each has one sync of the log, one feed for each judge, and one look at each client's connection.

use hopcheck_model::Position;

/// Pieces grow by their usual size for each so many steps a second, and sooner on full machines.
const RATE_A_SIZE: f32 = 120_000.0;
const RATE_A_SIZE_IF_FULL: f32 = 40_000.0;
const MOST_SIZES: usize = 3;
/// Rounds grow by a millisecond for each so many steps a second, beyond the first so many.
const RATE_A_MS: f32 = 15_000.0;
/// So many progress reports cost the leader about as much as a step.
const REPORTS_A_STEP: u64 = 8;
const LONGEST_ROUND_MS: u64 = 5;

pub struct Pace {
    routed: Position,
    /// Steps a second, smoothed over a second or two.
    rate: f32,
    /// Since the last update.
    pub progress_reports: u64,
    size: usize,
    least_round_us: u64,
    round_us: u64,
}

impl Pace {
    pub fn after(routed: Position, least_round_us: u64) -> Self {
        Self {
            routed,
            rate: 0.0,
            progress_reports: 0,
            size: 1,
            least_round_us,
            round_us: least_round_us,
        }
    }

    /// Call this every `period_us`, with the last position that was routed.
    pub fn update(&mut self, routed: Position, period_us: u64, has_free_cores: bool) {
        let steps = routed.0 - std::mem::replace(&mut self.routed, routed).0;
        let steps = steps + std::mem::take(&mut self.progress_reports) / REPORTS_A_STEP;
        let rate = steps as f32 * 1e6 / period_us as f32;
        self.rate += (rate - self.rate) / 4.0;
        let unit = if has_free_cores { RATE_A_SIZE } else { RATE_A_SIZE_IF_FULL };
        // Once a burst is over, what follows it is served at the usual pace.
        let lasting = self.rate.min(rate);
        self.size = ((lasting / unit) as usize).clamp(1, MOST_SIZES);
        let round_ms = ((lasting / RATE_A_MS) as u64).saturating_sub(1).min(LONGEST_ROUND_MS);
        self.round_us = self.least_round_us.max(round_ms * 1000);
    }

    /// How far apart batches are at least. With 0, each goes as soon as the log is free.
    pub fn round_us(&self) -> u64 {
        self.round_us
    }

    /// How long a gateway's rounds are. A change waits for one on its way in, and for another on its way out.
    pub fn spacing_us(&self) -> u64 {
        self.round_us * 3 / 5
    }

    /// How many times their usual size batches and chunks may have.
    pub fn size(&self) -> usize {
        self.size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(rates: &[u64], has_free_cores: bool) -> Vec<usize> {
        let (mut pace, mut routed) = (Pace::after(Position(0), 0), 0);
        let after = |rate: &u64| {
            routed += rate / 5;
            pace.update(Position(routed), 200_000, has_free_cores);
            pace.size()
        };
        rates.iter().map(after).collect()
    }

    #[test]
    fn rounds_follow_the_rate_and_are_no_shorter_than_is_set() {
        let round_ms = |least_us, rate: u64| {
            let mut pace = Pace::after(Position(0), least_us);
            (1..=30).for_each(|second| pace.update(Position(second * rate), 1_000_000, true));
            pace.round_us() / 1000
        };
        let rates = [0, 25_000, 50_000, 100_000, 500_000];
        assert_eq!(rates.map(|it| round_ms(0, it)), [0, 0, 2, 5, 5]);
        assert_eq!(rates.map(|it| round_ms(4000, it)), [4, 4, 4, 5, 5]);
    }

    #[test]
    fn pieces_grow_with_a_lasting_rate_and_shrink_at_once() {
        assert_eq!(
            sizes(&[500_000, 500_000, 500_000, 500_000, 500_000, 20_000], true),
            [1, 1, 2, 2, 3, 1]
        );
        assert_eq!(sizes(&[100_000; 20], true).last(), Some(&1));
        assert_eq!(sizes(&[100_000; 20], false).last(), Some(&2));
        assert_eq!(sizes(&[20_000; 20], false).last(), Some(&1));
    }
}
