//! Leaves the premises of other addresses alone while steps are taken back and done again.

use hopcheck_model::Scope;

use crate::Engine;

/// What to go back to at the end of a detour.
#[must_use]
pub struct Detour(Option<Scope>);

impl Engine {
    /// The same as [`Self::begin_rewind`]. The proof is kept up for all addresses.
    pub fn begin_detour(&mut self, scope: &Scope) -> Detour {
        self.begin_rewind(scope)
    }

    /// Until [`Self::end_detour`], steps may lack their routes and premises outside `scope`.
    pub fn begin_rewind(&mut self, scope: &Scope) -> Detour {
        Detour(self.plane.outdated.rewound.replace(scope.clone()))
    }

    /// The tables must be as they were when it began.
    pub fn end_detour(&mut self, Detour(rewound): Detour) {
        self.plane.outdated.rewound = rewound;
    }
}
