//! Judges a step only if that is quick, so that a replica can leave slow steps to its partner.
//!
//! Work is counted in sketches' visits to switches. Once a step is left, sketches return nonsense,
//! so nothing that outlives the step may be worked out from a walk that asks the [`Pace`].

use std::ops::ControlFlow;

use hopcheck_model::{Judgement, Step};

use crate::Engine;
use crate::budget::Budget;
use crate::store::{Dest, Plane};

/// What it costs, in visits, to see whether a sketch stands for a block of leaves, or for a trunk.
const BLOCK_VISITS: usize = 32;
const TRUNK_VISITS: usize = 48;
/// A guess for the exact core, which is more than a quick step has.
const SLOW_VISITS: usize = 16_384;

/// Says whether a search may go on: the step may be hurried, and the budget may be spent.
pub(crate) struct Pace {
    haste: Haste,
    budget: Budget,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Haste {
    #[default]
    Thorough,
    Hurried {
        visits_left: usize,
    },
    /// The search has been broken off, so its judgement means nothing.
    Left,
}

impl Pace {
    pub fn thorough(budget: Budget) -> Self {
        Self { haste: Haste::Thorough, budget }
    }

    pub fn hurried(visits_left: usize) -> Self {
        Self { haste: Haste::Hurried { visits_left }, budget: Budget::default() }
    }

    /// Whether searches are broken off, for either reason.
    pub fn has_stopped(&self) -> bool {
        self.haste == Haste::Left || self.budget.is_spent()
    }

    /// Leaves the step unless there is room for this many more visits.
    #[inline]
    pub fn allow(&mut self, visits: usize) -> ControlFlow<()> {
        if matches!(self.haste, Haste::Hurried { visits_left } if visits > visits_left) {
            self.haste = Haste::Left;
        }
        if self.has_stopped() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// For work that has been done, or is about to be.
    pub fn spend(&mut self, visits: usize) {
        self.budget.charge(visits);
        self.foresee(visits);
    }

    /// For a guess at work that the budget is charged with as it is done.
    fn foresee(&mut self, visits: usize) {
        if let Haste::Hurried { visits_left } = &mut self.haste {
            *visits_left = visits_left.saturating_sub(visits);
        }
    }

    /// Call this before the exact core, whose cost can't be foreseen, or a walk from every entry.
    pub fn allow_slow(&mut self) -> ControlFlow<()> {
        self.allow(SLOW_VISITS)?;
        self.foresee(SLOW_VISITS);
        ControlFlow::Continue(())
    }

    /// Call this before going through the classes inside a prefix.
    pub fn allow_family(&mut self, plane: &Plane, head: Dest) -> ControlFlow<()> {
        let Haste::Hurried { visits_left } = self.haste else { return self.allow(0) };
        let blocks = plane.routes.leaves().ranks_between(head.first(), head.last()).len();
        let trunks = plane.routes.trunks_in(head).take(visits_left / TRUNK_VISITS + 1).count();
        self.allow(blocks * BLOCK_VISITS + trunks * TRUNK_VISITS)
    }
}

impl Engine {
    /// Applies the step. Says what [`Engine::judge`] would, unless that needs the exact core or more
    /// than [`Settings::quick_visits`](crate::Settings::quick_visits).
    pub fn judge_if_quick(&mut self, step: &Step) -> Option<Judgement> {
        self.hurried(self.plane.settings.quick_visits, |engine| engine.judge(step))
    }

    pub(crate) fn hurried(
        &mut self,
        visits: usize,
        judge: impl FnOnce(&mut Self) -> Judgement,
    ) -> Option<Judgement> {
        self.walker.sketcher.pace.haste = Haste::Hurried { visits_left: visits };
        let judgement = judge(self);
        let is_left = std::mem::take(&mut self.walker.sketcher.pace.haste) == Haste::Left;
        self.walker.hits.left_step += u64::from(is_left);
        (!is_left).then_some(judgement)
    }
}
