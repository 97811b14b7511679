//! How far the cluster's time follows the nodes' clocks.
//!
//! Order needs only one time that runs at the right rate. So while any source sets its clock by that
//! time, it doesn't follow a step of the nodes' clocks, and is **kept** on the caller's steady clock.

use crate::Settings;

/// A small step is followed at one part in this many, which is as fast as quartz clocks drift apart.
const SLEW_PARTS: u64 = 10_000;

/// Offsets from the caller's clock.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodesTime {
    /// The median of the nodes' clocks.
    pub measured_us: i64,
    pub followed_us: i64,
}

impl NodesTime {
    /// How far the time is kept ahead of the nodes' clocks.
    pub fn kept_us(&self) -> i64 {
        self.followed_us.saturating_sub(self.measured_us)
    }

    pub fn step(&mut self) {
        self.followed_us = self.measured_us;
    }

    /// Follows over this span of steady time, as far as sources can't notice. A large step isn't
    /// followed at all, since creeping toward a wrong time would hide that it is wrong.
    pub fn slew(&mut self, span_us: std::ops::Range<u64>, settings: &Settings) {
        let gap_us = self.kept_us().unsigned_abs();
        if gap_us <= settings.clock_error_us {
            self.step();
        } else if gap_us <= settings.patience_us() {
            let most_us = span_us.end / SLEW_PARTS - span_us.start / SLEW_PARTS;
            self.followed_us -= self.kept_us().signum() * gap_us.min(most_us).cast_signed();
        }
    }
}
