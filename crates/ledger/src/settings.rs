//! How much the ledger keeps.

use std::time::Duration;

use hopcheck_net::{Config, Retention, TimeSettings};

/// A rewind may start this long after the report that causes it.
const REWIND_MARGIN: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Keep at least this many changes, however old.
    pub changes: u64,
    /// Keep at least this much history, however many changes it has.
    pub time: Duration,
    /// Drop the oldest history past this size, whatever `changes` and `time` say.
    pub max_bytes: u64,
    /// History this recent is kept even past `max_bytes`, like steps whose verdict isn't stored.
    pub rewind: Duration,
    /// A segment is sealed once it takes about this much memory.
    pub segment_bytes: usize,
    /// The size, before compression, at which a block is closed. A block of routes is four
    /// times as large, since each spells its actions again.
    pub block_bytes: usize,
}

impl Settings {
    pub fn of(config: &Config) -> Self {
        Self::new(config.retention, config.time.rewind_s)
    }

    fn new(retention: Retention, rewind_s: u64) -> Self {
        Self {
            changes: retention.changes,
            time: Duration::from_secs(retention.hours.saturating_mul(3600)),
            max_bytes: retention.max_mib.saturating_mul(1 << 20),
            rewind: Duration::from_secs(rewind_s).saturating_add(REWIND_MARGIN),
            segment_bytes: 32 << 20,
            block_bytes: 32 << 10,
        }
    }

    /// A search reads a block of the index for each term, in each segment, so they are small.
    pub(crate) fn runs_per_block(&self) -> usize {
        self.block_bytes.div_ceil(32)
    }

    pub(crate) fn routes_block_bytes(&self) -> usize {
        4 * self.block_bytes
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self::new(Retention::default(), TimeSettings::default().rewind_s)
    }
}
