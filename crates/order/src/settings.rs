//! The three numbers that govern time order.

use serde::{Deserialize, Serialize};

/// How timed changes are put in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How far a switch's clock may be from true time.
    pub clock_error_us: u64,
    /// How long a change waits for the progress of other switches.
    pub max_wait_us: u64,
    /// How far back a late report has the past judged again.
    pub rewind_us: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self::new(1000, 50, 60)
    }
}

impl Settings {
    /// Takes each number in the unit of its command-line flag.
    pub fn new(clock_error_us: u64, max_wait_ms: u64, rewind_s: u64) -> Self {
        // Over a century, and small enough that sums of these can't overflow.
        const LONGEST_US: u64 = 1 << 52;
        Self {
            clock_error_us: clock_error_us.min(LONGEST_US),
            max_wait_us: max_wait_ms.saturating_mul(1000).min(LONGEST_US),
            rewind_us: rewind_s.saturating_mul(1_000_000).min(LONGEST_US),
        }
    }

    /// Two changes that are this close in time may have been installed in either order.
    pub fn near_us(&self) -> u64 {
        2 * self.clock_error_us
    }

    /// How long a source may take to reach a time. One whose clock is slow gets there later
    /// through no fault of its connection.
    pub fn patience_us(&self) -> u64 {
        self.max_wait_us + self.clock_error_us
    }
}

/// How far past a change a switch must have reported, for it to cast no doubt on the change's findings.
pub(crate) fn settled_us(near_us: u64) -> u64 {
    2 * near_us
}

/// How far past a change the others may bear on how long its findings stood. Its cut may hold one
/// that is near, a finding must outlast those near that one, and any near those may come first.
pub(crate) fn look_ahead_us(near_us: u64) -> u64 {
    3 * near_us
}

/// How long before a late step the cuts that it bears on may differ.
pub(crate) fn look_back_us(near_us: u64) -> u64 {
    look_ahead_us(near_us) + near_us
}
