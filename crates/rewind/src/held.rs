//! Says where the date of a [held](Timing::Held) step counts.
//!
//! Positions put untimed steps in order, so one that has waited needs its date only beside timed changes. For the
//! addresses that none has touched lately, it is like any other untimed step: its cut is its past.

use hopcheck_engine::Engine;
use hopcheck_model::Scope;
use hopcheck_order::Timing;
use hopcheck_order::review::Review;

use crate::gather::gather;
use crate::history::{History, Past};
use crate::reach;
use crate::rewrites::Rewritten;

/// How far back "lately" goes from the first held step, or from the first in question.
const LATELY_US: u64 = 1_000_000;

/// Whether held steps count from their dates, or from their positions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dates {
    Kept,
    Dropped,
}

impl Dates {
    pub fn apply(self, mut steps: Vec<Past>) -> Vec<Past> {
        let stamps = steps.iter_mut().map(|it| &mut it.stamp);
        for stamp in stamps.filter(|it| self == Self::Dropped && it.timing == Timing::Held) {
            (stamp.at_us, stamp.behind_us, stamp.timing) = (stamp.as_of_us(), 0, Timing::Untimed);
        }
        steps
    }
}

impl History {
    /// The part of the scope in which held steps count from their positions, for a review that goes back to this time.
    /// It is judged apart from the rest, as if it were another shard's.
    pub(crate) fn undated_scope(
        &self,
        since_us: u64,
        (scope, rewritten): (&Scope, &Rewritten),
        review: &Review,
        engine: &Engine,
    ) -> Scope {
        let held = self.since(since_us, review).filter(|it| it.stamp.timing == Timing::Held);
        let Some(first_us) = held.map(|it| it.stamp.at_us).min() else { return Scope::default() };
        let from_us = first_us.min(since_us).saturating_sub(LATELY_US);
        let undated = |side: &Scope| {
            let part = reach::intersection(scope, side);
            let timed = self.since(from_us, review).filter(|it| it.stamp.has_clock());
            let dated = reach::scope_of(gather(timed, &part, rewritten), engine);
            reach::intersection(&part, &reach::complement(&dated))
        };
        // A step that bears on rewritten addresses is taken to touch all of the scope that it is gathered for.
        reach::union(&undated(&rewritten.sources), &undated(&reach::complement(&rewritten.sources)))
    }
}

/// Whether `later` surely came after `earlier` because the cluster has dated both, and one is held.
pub(crate) fn follows(later: &Past, earlier: &Past) -> bool {
    let (stamps, place) = ([later.stamp, earlier.stamp], |it: &Past| (it.stamp.at_us, it.position));
    stamps.iter().all(|it| !it.has_clock())
        && stamps.iter().any(|it| it.timing == Timing::Held)
        && place(earlier) < place(later)
}

pub(crate) fn are_in_order(a: &Past, b: &Past) -> bool {
    follows(a, b) || follows(b, a)
}
