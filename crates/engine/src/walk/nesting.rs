//! Bounds the work on tunnels inside tunnels.
//!
//! A tunnel to any of N ends that is routed into itself gives a packet N^4 stacks of headers. Once
//! one graph is past [`Settings::nesting_limit`](crate::Settings::nesting_limit), a rewrite of a
//! packet that is in a tunnel already keeps only one of its ends, for the rest of the step. The paths
//! that remain are true paths, but no finding is known to be absent, and so none to be new.

use hopcheck_model::Header;

/// What a stack counts for, in arcs.
pub(crate) const STACK_WORK: u64 = 64;

#[derive(Default)]
pub(crate) struct Nesting {
    pub is_spent: bool,
    /// How often paths were left out. Whoever concludes that there is no finding asks this first.
    pub omissions: u64,
}

impl Nesting {
    /// Those of a rewrite's outer headers that are followed, for a packet that has these.
    pub fn ends<'a>(&mut self, outer: &[Header], ends: &'a [Header]) -> &'a [Header] {
        let Some(outermost) = outer.last().filter(|_| self.is_spent && ends.len() > 1) else {
            return ends;
        };
        self.omissions += 1;
        // The end that has led here is the likeliest to do so again, and to show the loop.
        let again = ends.iter().position(|end| end == outermost).unwrap_or(0);
        &ends[again..=again]
    }
}
