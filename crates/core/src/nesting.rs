//! Bounds the stack and the memory of a search, as its budget does its steps.

use hopcheck_tables::Spent;

/// Each level takes a few KiB of stack.
const MOST_LEVELS: usize = 400;
/// So many levels may each have as many branches as the tables have rules.
const WIDE_LEVELS: usize = 8;
/// The others may have this many between them.
const MOST_BRANCHES: usize = 500_000;

/// The cubes that a search is inside. Each keeps a list of its branches.
#[derive(Clone, Copy, Default)]
pub(crate) struct Nesting {
    levels: usize,
    branches: usize,
}

impl Nesting {
    /// Inside one more, which has so many branches.
    pub fn deeper(self, branches: usize) -> Result<Self, Spent> {
        let levels = self.levels + 1;
        let branches = if levels > WIDE_LEVELS { self.branches + branches } else { 0 };
        (levels <= MOST_LEVELS && branches <= MOST_BRANCHES)
            .then_some(Self { levels, branches })
            .ok_or(Spent)
    }
}
