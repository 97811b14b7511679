//! The headers that each question has to look at. All that a step touches is always a right answer.
//!
//! Areas are disjoint, in address order, and cut down to the scope that is being looked at. They
//! include the headers that meet a step only after a rewrite.

use hopcheck_core::{Kinds, Question, Suspect};

use crate::area::{Area, Areas, areas, disjoint};
use crate::store::Plane;

/// Those that may have a new finding of one of these kinds.
pub(crate) fn new(plane: &Plane, kinds: Kinds) -> Areas {
    let sought = plane.suspects().all.iter().filter(|it| it.kinds.intersects(kinds));
    let matches = Vec::from_iter(sought.map(|it| it.cube.matching()));
    disjoint(plane, matches.iter().flat_map(|it| Area::of(plane, it)).collect())
}

/// Those whose paths the open step may have changed, even to the same ends.
pub(crate) fn meets(plane: &Plane) -> Areas {
    areas(plane)
}

/// True only if the open step is [idle](crate::Engine::stirs).
pub(crate) fn is_idle(plane: &Plane) -> bool {
    plane.suspects().is_idle
        && !plane.unmodelled.have_changed()
        && !plane.intents.owned.may_matter(plane)
}

impl Plane {
    /// All that the core reads to search these.
    pub(crate) fn question_about<'a>(&'a self, suspects: &'a [Suspect]) -> Question<'a> {
        Question {
            tables: &self.tables,
            suspects,
            scope: self.scope(),
            fence: self.fence(),
            fewest_broad: self.settings.fewest_broad,
            proved: self.proof.as_ref().map(|it| it as _),
            sweeping: self.settings.sweeping,
        }
    }
}
