//! Decides which findings a step makes new: the proof names suspects, and the core searches them.
//! Where that takes longer than a walk of their [`classes`] would, the walk takes over. Intents and
//! unmodelled rules come after that.

mod classes;
mod sought;

use hopcheck_core::{Kinds, Question};
use hopcheck_model::{Judgement, Step};
use hopcheck_tables::Budget;

use crate::Settings;
use crate::blame::blame_along;
use crate::store::Plane;
use crate::suspects;
use crate::walk::Walker;
use sought::Sought;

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
    if plane.suspects().all.is_empty() {
        return Judgement::default();
    }
    walker.hits.suspected_step += 1;
    let mut judgement = search_or_walk(plane, walker, step, known);
    for witness in &mut judgement.violations {
        let header = witness.header.resolve(plane.network()).expect("the network has its VRF");
        witness.blame = blame_along(plane, step, &header, &witness.paths);
    }
    judgement
}

/// The search gets as long as the walk should take, and all its limit if the walk fails too.
fn search_or_walk(plane: &Plane, walker: &mut Walker, step: &Step, known: Known) -> Judgement {
    let Settings { search_limit, steps_per_visit, .. } = plane.settings;
    let is_over = |walker: &Walker, it: &Judgement| it.doubt.is_none() || walker.is_left();
    let of_class = (steps_per_visit * plane.network().switch_slots() as u64).max(1);
    let classes = classes::count(plane, (search_limit / of_class) as usize + 1) as u64;
    let allowed = of_class.saturating_mul(classes).min(search_limit);
    let mut judgement = search(plane, walker, (step, known), allowed);
    if is_over(walker, &judgement) || allowed == search_limit {
        return judgement;
    }
    walker.hits.walked_step += 1;
    judgement = classes::new_findings(plane, walker, Sought::new(step, known, judgement));
    if is_over(walker, &judgement) {
        return judgement;
    }
    search(plane, walker, (step, known), search_limit)
}

/// Past so many steps, the judgement is `too_complex`.
fn search(
    plane: &Plane,
    walker: &mut Walker,
    (step, known): (&Step, Known),
    most: u64,
) -> Judgement {
    let (Known { witnessed, told }, fewest_broad) = (known, plane.settings.fewest_broad);
    let (scope, fence) = (plane.scope(), plane.fence());
    let question = Question { step, scope, witnessed, told, fence, fewest_broad };
    let allowed = walker.budget.0.min(most);
    let (mut budget, known_cubes) = (Budget(allowed), walker.core.counts.cubes);
    let judgement = walker.core.judge(&plane.tables, &plane.suspects().all, question, &mut budget);
    walker.budget.0 -= allowed - budget.0;
    walker.hits.exact_classes += (walker.core.counts.cubes - known_cubes).max(1);
    judgement
}
