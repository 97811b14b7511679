//! Marks the steps that bear on packets from other shards, by way of rewrites or of premises.
//!
//! A marked step has every destination as its footprint. So it goes to all shards, which keeps their
//! mirrors up to date, and the gate takes it to conflict with any other step.

use std::sync::Arc;

use hopcheck_model::{Prefix, Step, Target};

use super::Leader;

impl Leader {
    /// Whether a rewrite has ever given packets an address in this prefix, unless a leak hides that.
    pub fn rewrites_into(&self, dst: Prefix) -> bool {
        self.targets.has_an_address_in(dst)
    }

    /// The same, if it does hide it.
    pub fn may_rewrite_into(&self, dst: Prefix) -> bool {
        self.targets.touches(Target { vrf: None, dst })
    }

    /// For a step that is being placed.
    pub(super) fn entangle(&mut self, step: &mut Arc<Step>) {
        let entangled = self.targets.note_step(step);
        if step.entangled != entangled {
            Arc::make_mut(step).entangled = entangled;
        }
    }
}
