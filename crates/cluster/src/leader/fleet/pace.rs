//! How large the pieces are in which steps move.
//!
//! Each batch and each chunk costs a message and a wake-up, and a replica that has slept starts with
//! cold caches. At usual rates that is worth paying, for the short waits. At the highest it isn't.

use hopcheck_model::Position;

/// Pieces grow by their usual size for each so many steps a second, and sooner on full machines.
const RATE_A_SIZE: f32 = 120_000.0;
const RATE_A_SIZE_IF_FULL: f32 = 40_000.0;
const MOST_SIZES: usize = 3;
const SPACING_US: u64 = 3_000;

pub struct Pace {
    routed: Position,
    /// Steps a second, smoothed over a second or two.
    rate: f32,
    size: usize,
}

impl Pace {
    pub fn after(routed: Position) -> Self {
        Self { routed, rate: 0.0, size: 1 }
    }

    /// Call this every `period_us`, with the last position that was routed.
    pub fn update(&mut self, routed: Position, period_us: u64, has_free_cores: bool) {
        let steps = routed.0 - std::mem::replace(&mut self.routed, routed).0;
        let rate = steps as f32 * 1e6 / period_us as f32;
        self.rate += (rate - self.rate) / 4.0;
        let unit = if has_free_cores { RATE_A_SIZE } else { RATE_A_SIZE_IF_FULL };
        // Once a burst is over, what follows it is served at the usual pace.
        self.size = ((self.rate.min(rate) / unit) as usize).clamp(1, MOST_SIZES);
    }

    /// How far apart the messages to and from a gateway are.
    pub fn spacing_us(&self) -> u64 {
        (self.size as u64 - 1) * SPACING_US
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
        let (mut pace, mut routed) = (Pace::after(Position(0)), 0);
        let after = |rate: &u64| {
            routed += rate / 5;
            pace.update(Position(routed), 200_000, has_free_cores);
            pace.size()
        };
        rates.iter().map(after).collect()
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
