//! Says how far a replica that has fallen behind its feed spares its own thread.
//!
//! A lost plane sends every shard ten thousand ports in a third of a second. A snapshot for each costs far
//! more than applying it, and nearly all would be parked anyway. So a replica that is behind parks a storm's
//! wide steps untried. The odd wide step among many narrow ones is no storm, and is always tried.

use hopcheck_engine::Haste;

/// Wide steps are a storm once they are more than one in so many.
const STEPS_PER_WIDE: usize = 64;

#[derive(Default)]
pub struct Pace {
    pub is_behind: bool,
    /// How many steps must come before the wide ones so far are no more than their share.
    excess: usize,
}

impl Pace {
    /// For the next step. So many wide ones may come in a `burst`.
    pub fn next(&mut self, burst: usize) -> Haste {
        self.excess = self.excess.min((burst + 1) * STEPS_PER_WIDE).saturating_sub(1);
        match self.is_behind {
            false => Haste::None,
            true if self.excess < burst * STEPS_PER_WIDE => Haste::Defers,
            true => Haste::SkipsWide,
        }
    }

    /// Call it for each wide step that has got a snapshot.
    pub fn note_wide(&mut self) {
        self.excess += STEPS_PER_WIDE;
    }
}
