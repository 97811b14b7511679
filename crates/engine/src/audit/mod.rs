//! The faults that stand, by root cause: the proof says where they can lie, and the core lists them.

mod carrying;
mod causes;
mod classes;
mod deliveries;
mod excuses;
mod extents;
mod header;
mod local;
mod search;
mod sites;
mod vicinity;

use hopcheck_core::{Causes, KINDS};
use hopcheck_model::{Fault, Match};
use serde::{Deserialize, Serialize};

use crate::area::{Area, clip, disjoint};
use crate::budget::Job;
use crate::panics::planted;
use crate::store::{Dest, Plane};
use crate::walk::Walker;
pub use carrying::{Carried, Carry, Excused, SiteCauses};
use causes::Standing;
use classes::Auditor;
pub use deliveries::{Bounded, Piece};
pub use excuses::Excuses;
pub use extents::Extent;
pub use sites::Site;
pub use vicinity::Isolated;

/// An area with more classes than this that are too complex is listed as a whole.
const MOST_UNFINISHED: usize = 64;
/// What the search leaves is walked up to this many classes, times the switches. That takes some seconds.
const MOST_VISITS: usize = 100_000;
/// That walk gets the work of so many steps in a small shard, however large this one is.
const WALK_ALLOWANCES: u64 = 2;
/// That can take minutes. So it gets only this share if it can't make the audit complete.
const PARTIAL_SHARE: u64 = 64;

/// What stands in a scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// One for each root cause, in the order of [`Fault::merge`].
    pub faults: Vec<Fault>,
    /// The destinations that were past the work limit, and may have faults that aren't listed.
    pub too_complex: Vec<String>,
}

pub(crate) fn audit(plane: &Plane, walker: &mut Walker) -> Audit {
    audit_with(plane, walker, None)
}

fn audit_with(plane: &Plane, walker: &mut Walker, excuses: Option<&Excuses>) -> Audit {
    planted::in_tables(&plane.tables, planted::IN_AUDITS);
    let mut audit = Job::Audit.run(plane, walker, |plane, walker| causes(plane, walker, excuses));
    crate::intents::audit(plane, walker, excuses, &mut audit);
    audit
}

/// All but the broken intents.
fn causes(plane: &Plane, walker: &mut Walker, excuses: Option<&Excuses>) -> Audit {
    let mut known = Causes::new(plane.settings.listing);
    let mut areas = clip(plane, Area::of(plane, &Match::ANY).collect());
    let mut affordable = usize::MAX;
    if excuses.is_none() || plane.settings.shortcuts {
        areas = search::search(plane, &mut walker.core, (&areas, excuses), &KINDS, &mut known);
        affordable = MOST_VISITS / plane.network().switch_slots().max(1);
        let classes =
            areas.iter().map(|it| 1 + plane.classes_inside(it.dest).take(affordable).count());
        let share = if classes.sum::<usize>() > affordable { PARTIAL_SHARE } else { 1 };
        // These have been walked once, to make their excuses, so they are affordable.
        let skipped = excuses.into_iter().flat_map(Excuses::with_diagrams);
        let skipped = clip(plane, skipped.flat_map(|it| Area::of(plane, it)).collect());
        affordable +=
            skipped.iter().map(|it| 1 + plane.classes_inside(it.dest).count()).sum::<usize>();
        if !skipped.is_empty() {
            areas = disjoint(plane, areas.into_iter().chain(skipped).collect());
        }
        // The walk's count begins afresh.
        walker.work += plane.budget.used();
        plane
            .budget
            .renew((plane.settings.step_work.saturating_mul(WALK_ALLOWANCES) / share).max(1));
    }
    let mut auditor = Auditor::new(plane, walker, excuses, known);
    let shares = plane.budget.shares(areas.len());
    for area in areas {
        let known = auditor.too_complex.len();
        let is_whole = shares.spend(|| auditor.area(&area, &mut affordable));
        if !is_whole || auditor.too_complex.len() - known > MOST_UNFINISHED {
            auditor.too_complex.truncate(known);
            auditor.too_complex.push(unfinished(plane, area.dest));
        }
    }
    auditor.finish()
}

/// An item of [`Audit::too_complex`].
pub(crate) fn unfinished(plane: &Plane, dest: Dest) -> String {
    format!("{} in {}", dest.prefix, plane.network().vrf_name(dest.vrf))
}
