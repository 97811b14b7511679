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

/// How far back "lately" goes from the first held step.
const LATELY_US: u64 = 1_000_000;

impl History {
    /// The part of the scope in which the dates of the held ones among these steps count.
    pub(crate) fn dated_scope(
        &self,
        steps: &[Past],
        (scope, rewritten): (&Scope, &Rewritten),
        review: &Review,
        engine: &Engine,
    ) -> Scope {
        let held = steps.iter().filter(|it| it.stamp.timing == Timing::Held);
        let Some(first_us) = held.map(|it| it.stamp.at_us).min() else { return Scope::default() };
        let records = self.since(first_us.saturating_sub(LATELY_US), review);
        let timed = gather(records.filter(|it| it.stamp.has_clock()), scope, rewritten);
        reach::intersection(scope, &reach::scope_of(timed, engine))
    }
}

/// Has the held steps that touch nothing in that scope count from their positions.
pub(crate) fn undate_outside(steps: &mut [Past], dated: &Scope) {
    for past in steps.iter_mut().filter(|it| it.stamp.timing == Timing::Held) {
        if !reach::touches(&past.reach, dated) {
            let stamp = &mut past.stamp;
            (stamp.at_us, stamp.behind_us, stamp.timing) = (stamp.as_of_us(), 0, Timing::Untimed);
        }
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
