//! Frees the atoms of filters that have gone, a little after each step that writes a filter.
//!
//! A round marks the atoms of every switch's lists in turn, and then frees the unmarked ones. A list
//! gets its atoms from an earlier list of its own switch, or by interning, which marks them too. So an
//! atom that is unmarked at the end is in no list, and no label that is still in use has its variable.

use hopcheck_model::SwitchId;

use super::labels::Labels;
use crate::store::{Plane, Side};

/// Each takes some tens of microseconds.
const SWITCHES_AT_ONCE: u32 = 16;
const ATOMS_AT_ONCE: u32 = 128;

#[derive(Clone, Copy, Default)]
pub(super) enum Sweep {
    #[default]
    Fresh,
    Resting {
        until_atoms: usize,
    },
    Marking {
        from_switch: u32,
    },
    Freeing {
        from_atom: u32,
    },
}

impl Labels {
    /// Call it once the lists from before the step are forgotten.
    pub fn sweep_a_little(&mut self, plane: &Plane) {
        let (view, atoms) = (plane.view(Side::After), self.atoms.atom_count());
        self.sweep = match self.sweep {
            Sweep::Fresh => Sweep::Resting {
                until_atoms: atoms + atoms / 32 + plane.settings.cache_items / 128,
            },
            Sweep::Resting { until_atoms } if atoms <= until_atoms => return,
            Sweep::Resting { .. } => {
                self.atoms.unmark_all();
                Sweep::Marking { from_switch: 0 }
            }
            Sweep::Marking { from_switch } => {
                let slots = view.network.switch_slots() as u32;
                let end = slots.min(from_switch + SWITCHES_AT_ONCE);
                for switch in (from_switch..end).map(SwitchId) {
                    view.config(switch).acls().for_each(|acl| self.mark_atoms(acl));
                }
                if end < slots {
                    Sweep::Marking { from_switch: end }
                } else {
                    Sweep::Freeing { from_atom: 0 }
                }
            }
            Sweep::Freeing { from_atom } => {
                let end = self.atoms.bound().min(from_atom + ATOMS_AT_ONCE);
                (from_atom..end).for_each(|atom| {
                    self.freed_atoms += u64::from(self.atoms.free_if_unmarked(atom))
                });
                if end < self.atoms.bound() {
                    Sweep::Freeing { from_atom: end }
                } else {
                    Sweep::Fresh
                }
            }
        };
    }
}
