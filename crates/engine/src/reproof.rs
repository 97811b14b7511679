//! Lets the thread that keeps order leave large re-proofs to a fork.
//!
//! An incident leaves marks that other labels wouldn't need, and to find those can take seconds. Marks only
//! cost time, so the tables and every verdict stay exact meanwhile.

use hopcheck_model::Step;

use crate::Engine;

impl Engine {
    /// From now on a step takes little time to prove layers afresh, and leaves the rest to [`Self::reprove`].
    /// Snapshots and forks do as their engine did.
    pub fn set_postponing(&mut self, is_postponing: bool) {
        let members = is_postponing.then_some(self.plane.settings.reproved_in_order);
        self.plane.settings.proof.iter_mut().for_each(|it| it.postponed_past = members);
        self.plane.proof.iter_mut().for_each(|it| it.postpone_past(members));
    }

    pub fn has_postponed(&self) -> bool {
        self.plane.proof.as_ref().is_some_and(|it| it.has_postponed())
    }

    /// Proves some of what was postponed afresh, and says whether there was any. The engine must no
    /// longer be postponing.
    pub fn reprove(&mut self) -> bool {
        let has_work = self.plane.proof.as_ref().is_some_and(|it| it.has_debts());
        if has_work {
            self.apply(&Step::default());
        }
        has_work
    }

    /// Changes places with a fork that has taken the same steps. Snapshots go on counting here.
    pub fn swap_with(&mut self, fork: &mut Engine) {
        fork.walker.stirred = self.walker.stirred;
        std::mem::swap(&mut self.plane, &mut fork.plane);
        std::mem::swap(&mut self.walker, &mut fork.walker);
    }
}
