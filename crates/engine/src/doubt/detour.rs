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
    rewound: Option<Scope>,
    /// How many cells had been digested on the detours around it.
    digested: usize,
}

impl Engine {
    /// Until [`Self::end_detour`], steps may be judged only within `scope`, and may only change
    /// tables. A detour inside another has a part of its scope.
    pub fn begin_detour(&mut self, scope: &Scope) -> Detour {
        let detour = self.begin_rewind(scope);
        // Rewrites and intents lead from an address to others.
        if !self.has_rewrites() && self.plane.intents.is_empty() && *scope != self.plane.scope {
            self.plane.detour = Some(scope.clone());
        }
        detour
    }

    /// A detour whose steps may bear on any address, so that all charts are kept up. The steps may
    /// lack their routes and premises outside `scope`.
    pub fn begin_rewind(&mut self, scope: &Scope) -> Detour {
        Detour {
            around: self.plane.detour.clone(),
            rewound: self.plane.outdated.rewound.replace(scope.clone()),
            digested: self.walker.digests.passing_count(),
        }
    }

    /// The tables must be as they were when it began.
    pub fn end_detour(&mut self, Detour { around, rewound, digested }: Detour) {
        (self.plane.detour, self.plane.outdated.rewound) = (around, rewound);
        self.walker.digests.forget_passing(digested);
    }
}
