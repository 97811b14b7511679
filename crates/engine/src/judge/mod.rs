//! Decides which findings a step makes new.
//!
//! [`exact`] goes through the suspected classes, and [`search`] keeps the witnesses and knows when no
//! more can be learnt. Intents and unmodelled rules come after that.

mod exact;
mod search;

use hopcheck_model::{Judgement, Step};

use crate::store::Plane;
use crate::suspects;
use crate::walk::Walker;
pub(crate) use search::Known;
use search::Search;

pub(crate) fn judge(plane: &Plane, walker: &mut Walker, step: &Step, known: Known) -> Judgement {
    walker.stirred += u64::from(!suspects::is_idle(plane));
    let mut judgement = exact::new_findings(plane, walker, Search::new(step, known));
    crate::intents::judge(plane, walker, step, &mut judgement);
    if walker.is_left() { judgement } else { crate::doubt::qualify(plane, walker, step, judgement) }
}
