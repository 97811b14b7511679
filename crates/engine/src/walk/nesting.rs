//! Bounds the work on tunnels inside tunnels.
//!
//! A tunnel that is routed into itself gives a packet N^4 stacks of headers, if it has N ends, or if
//! ECMP leads to N switches that begin one. Once a graph is past
//! [`Settings::nesting_limit`](crate::Settings::nesting_limit), such a packet takes only one way out
//! of each choice, for the rest of the step. The paths that remain are true paths, but no finding is
//! known to be absent, and so none to be new.
//!
//! A class that is too large even so is [sampled](super::sample), for the faults that it shows.

use hopcheck_model::{Header, Match};

/// What a stack counts for, in arcs.
pub(crate) const STACK_WORK: u64 = 64;

#[derive(Default)]
pub(crate) struct Nesting {
    /// A packet with this many outer headers, or more, takes one way.
    one_way_from: Option<u32>,
    /// How often paths were left out. Whoever concludes that there is no finding asks this first.
    pub omissions: u64,
    pub is_sampling: bool,
    /// A sample's.
    pub(super) aim: Match,
}

impl Nesting {
    pub(super) fn sampling(aim: Match) -> Self {
        Self { one_way_from: Some(2), omissions: 0, is_sampling: true, aim }
    }

    /// Leaves more out: at first in nested tunnels, and then in all. False if there is no more.
    pub fn narrow(&mut self) -> bool {
        let next = Some(if self.one_way_from.is_none() { 2 } else { 1 });
        std::mem::replace(&mut self.one_way_from, next) != next
    }

    /// How many of its ways are followed for a packet that has this many outer headers on them.
    pub fn ways(&mut self, depth: u32, ways: usize) -> usize {
        if self.one_way_from.is_some_and(|least| depth >= least) { self.one_of(ways) } else { ways }
    }

    pub(super) fn one_of(&mut self, ways: usize) -> usize {
        self.omissions += u64::from(ways > 1);
        ways.min(1)
    }

    /// Those of a rewrite's outer headers that are followed, for a packet that has these.
    pub fn ends<'a>(&mut self, outer: &[Header], ends: &'a [Header]) -> &'a [Header] {
        let Some(outermost) = outer.last() else { return ends };
        if self.ways(outer.len() as u32 + 1, ends.len()) == ends.len() {
            return ends;
        }
        // The end that has led here is the likeliest to do so again, and to show the loop.
        let again = ends.iter().position(|end| end == outermost).unwrap_or(0);
        &ends[again..=again]
    }
}
