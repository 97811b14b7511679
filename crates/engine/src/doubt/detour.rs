//! Leaves the charts and digests of other addresses alone while steps are taken back and done again.
//!
//! Those speak of the tables as they were when the detour began. They aren't asked on the way, and
//! are true again at its end. So a broad step costs time only for the addresses in question.

use hopcheck_model::Scope;

use crate::Engine;

impl Engine {
    /// Until [`Self::end_detour`], steps may be judged only within `scope`, and may only change tables.
    pub fn begin_detour(&mut self, scope: &Scope) {
        // Rewrites and intents lead from an address to others.
        let is_apart = !self.has_rewrites() && self.plane.intents.is_empty();
        if is_apart && *scope != self.plane.scope {
            self.plane.detour = Some(scope.clone());
            self.walker.digests.begin_detour();
        }
    }

    /// The tables must be as they were when it began.
    pub fn end_detour(&mut self) {
        self.plane.detour = None;
        self.walker.digests.end_detour();
    }
}
