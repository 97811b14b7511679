//! Decides which findings a step makes new: the proof names suspects, and the core searches them.
//! Intents and unmodelled rules come after that.

use hopcheck_core::{Kinds, Question};
use hopcheck_model::{Judgement, Step};
use hopcheck_tables::Budget;

use crate::blame::blame_along;
use crate::store::Plane;
use crate::suspects;
use crate::walk::Walker;

/// What the caller has no need of.
#[derive(Clone, Copy, Default)]
pub(crate) struct Known {
    /// It has a witness of these kinds, or wants none. Only an unexpected one matters.
    pub witnessed: Kinds,
    /// No finding of these matters.
    pub told: Kinds,
}

pub(crate) fn judge(plane: &Plane, walker: &mut Walker, step: &Step, known: Known) -> Judgement {
    walker.stirred += u64::from(!suspects::is_idle(plane));
    let mut judgement = new_findings(plane, walker, step, known);
    crate::intents::judge(plane, walker, step, &mut judgement);
    if walker.is_left() { judgement } else { crate::doubt::qualify(plane, walker, step, judgement) }
}

fn new_findings(plane: &Plane, walker: &mut Walker, step: &Step, known: Known) -> Judgement {
    let suspects = &plane.suspects().all;
    if suspects.is_empty() {
        return Judgement::default();
    }
    let (Known { witnessed, told }, settings) = (known, &plane.settings);
    let (scope, fence, fewest_broad) = (plane.scope(), plane.fence(), settings.fewest_broad);
    let question = Question { step, scope, witnessed, told, fence, fewest_broad };
    let allowed = walker.budget.0.min(settings.search_limit);
    let (mut budget, known_cubes) = (Budget(allowed), walker.core.counts.cubes);
    let mut judgement = walker.core.judge(&plane.tables, suspects, question, &mut budget);
    walker.budget.0 -= allowed - budget.0;
    walker.hits.suspected_step += 1;
    walker.hits.exact_classes += (walker.core.counts.cubes - known_cubes).max(1);
    for witness in &mut judgement.violations {
        let header = witness.header.resolve(plane.network()).expect("the network has its VRF");
        witness.blame = blame_along(plane, step, &header, &witness.paths);
    }
    judgement
}
