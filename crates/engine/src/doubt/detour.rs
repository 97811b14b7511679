//! Leaves the charts and digests of other addresses alone while steps are taken back and done again.
//!
//! Those speak of the tables as they were when the detour began. They aren't asked on the way, and
//! are true again at its end. So a broad step costs time only for the addresses in question.

use hopcheck_model::Scope;

use crate::Engine;

/// What to go back to at the end of a detour.
#[must_use]
pub struct Detour {
    around: Option<Scope>,
    /// How many cells had been digested on the detours around it.
    digested: usize,
}

impl Engine {
    /// Until [`Self::end_detour`], steps may be judged only within `scope`, and may only change
    /// tables. A detour inside another has a part of its scope.
    pub fn begin_detour(&mut self, scope: &Scope) -> Detour {
        let around = self.plane.detour.clone();
        // Rewrites and intents lead from an address to others.
        if !self.has_rewrites() && self.plane.intents.is_empty() && *scope != self.plane.scope {
            self.plane.detour = Some(scope.clone());
        }
        Detour { around, digested: self.walker.digests.passing_count() }
    }

    /// The tables must be as they were when it began.
    pub fn end_detour(&mut self, Detour { around, digested }: Detour) {
        self.plane.detour = around;
        self.walker.digests.forget_passing(digested);
    }
}
