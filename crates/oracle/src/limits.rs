//! Bounds the checker's work and memory, by counts.
//!
//! Once a [`Meter`] has run out, every set and graph on it means nothing. Each loop then ends soon, and
//! whoever made the meter throws the result away.

use std::cell::Cell;
use std::rc::Rc;

/// A unit of work is about one step of a diagram. An entry takes about 40 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// For a whole verdict or audit.
    pub work: u64,
    /// For one block of destinations, which takes one core.
    pub block_work: u64,
    /// For all cores together.
    pub entries: usize,
}

impl Limits {
    pub const NONE: Limits = Limits { work: u64::MAX, block_work: u64::MAX, entries: usize::MAX };
    /// For a question about one header, which a cluster's leader answers.
    pub(crate) const ONE_HEADER: Limits =
        Limits { work: 40_000_000, block_work: 40_000_000, entries: 8_000_000 };

    /// About a minute for a block and an hour of one core in all. A small network gets 1 GB.
    pub fn for_switches(switches: usize) -> Limits {
        Limits {
            work: 50_000_000_000,
            block_work: 1_000_000_000,
            entries: 24_000_000 + 16_000 * switches.min(10_000),
        }
    }
}

pub(crate) struct Meter {
    limits: Limits,
    work: Cell<u64>,
    entries: Cell<usize>,
}

impl Default for Meter {
    fn default() -> Self {
        Meter { limits: Limits::NONE, work: Cell::new(0), entries: Cell::new(0) }
    }
}

impl Meter {
    pub fn new(limits: Limits) -> Rc<Meter> {
        Rc::new(Meter { limits, ..Meter::default() })
    }

    pub fn spend(&self, work: usize) {
        self.work.set(self.work.get() + work as u64);
    }

    /// For memory that is in use already.
    pub fn hold(&self, entries: usize) {
        self.entries.set(self.entries.get() + entries);
    }

    /// For entries that are made, and kept.
    pub fn make(&self, entries: usize) {
        self.spend(entries);
        self.hold(entries);
    }

    pub fn work(&self) -> u64 {
        self.work.get()
    }

    pub fn is_full(&self) -> bool {
        self.entries.get() > self.limits.entries
    }

    pub fn has_run_out(&self) -> bool {
        self.is_full() || self.work() > self.limits.block_work
    }
}
