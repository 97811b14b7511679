//! Judges a step only if that is quick, so that a replica can leave slow steps to its partner.
//!
//! Work is taken from the walker's [`Budget`]. Once that has run out the search is broken off, and
//! its judgement means nothing.

use hopcheck_model::{Judgement, Step};
use hopcheck_tables::Budget;

use crate::Engine;
use crate::walk::Walker;

/// No step uses it up.
pub(crate) const UNHURRIED: Budget = Budget(u64::MAX);

impl Walker {
    /// Whether the step was hurried, and has been broken off.
    pub fn is_left(&self) -> bool {
        self.budget.0 == 0
    }

    /// Whether searches are broken off, for that reason or because the step's budget is spent.
    pub fn has_stopped(&self) -> bool {
        self.is_left() || self.bdd.is_spent()
    }
}

impl Engine {
    /// Applies the step. Says what [`Engine::judge`] would, unless that needs more than
    /// [`Settings::quick_visits`](crate::Settings::quick_visits).
    pub fn judge_if_quick(&mut self, step: &Step) -> Option<Judgement> {
        self.hurried(self.plane.settings.quick_visits, |engine| engine.judge(step))
    }

    pub(crate) fn hurried(
        &mut self,
        visits: usize,
        judge: impl FnOnce(&mut Self) -> Judgement,
    ) -> Option<Judgement> {
        self.walker.budget = Budget((visits as u64).saturating_add(1));
        let judgement = judge(self);
        let is_left = self.walker.is_left();
        self.walker.budget = UNHURRIED;
        self.walker.hits.left_step += u64::from(is_left);
        (!is_left).then_some(judgement)
    }
}
