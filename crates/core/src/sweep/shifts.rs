//! The classes for which the open step may alter whether some entry delivers a header.
//!
//! A path is the same on both sides up to its first changed switch. So no entry's deliveries differ
//! unless those of such a first state do.

use hopcheck_model::{Scope, SwitchId};
use hopcheck_tables::{Budget, Cube, LayerId, Side, Sided, Spent, Tables};

use super::GaveUp;
use super::block::Block;
use super::scan::{Classes, Scan, WORDS};
use super::values::{End, Items, Lanes, OPEN, beyond};
use crate::{Core, Suspect, Sweeping};

impl Core {
    /// In address order. No header of the cube may be rewritten before it meets the step, which has no edits.
    pub fn shifting_classes(
        &mut self,
        tables: &Tables,
        (cube, scope): (Cube, &Scope),
        Sweeping { most_lanes, .. }: Sweeping,
        budget: &mut Budget,
    ) -> Result<Vec<LayerId>, Spent> {
        let (suspect, mut classes) = (&Suspect::whole(cube, Vec::new()), Vec::new());
        let scan = Scan {
            tables,
            scope,
            suspect,
            classes: &Classes::All,
            proved: None,
            is_fenced: true,
            most_lanes,
        };
        let changed = tables.switch_ids().filter(|&it| tables.switch(it).is_touched);
        let changed = Vec::from_iter(changed.map(|it| (it, may_come_first(tables, it))));
        let unknown = scan.run(self.sweep.get_or_insert_default(), budget, |block| {
            let lanes = shifting_lanes(block, &changed)?;
            let own = block.store.layers.iter().enumerate().filter(|it| lanes.has(it.0));
            classes.extend(own.map(|it| *it.1));
            Ok(())
        })?;
        classes.extend(unknown);
        classes.sort_by_cached_key(|&it| tables.layers[it].dest);
        classes.dedup();
        Ok(classes)
    }
}

/// Whether packets can come to a changed switch from one that isn't.
fn may_come_first(tables: &Tables, id: SwitchId) -> bool {
    let wiring = tables.switch(id).wiring(Side::After);
    wiring.links.iter().any(|link| !tables.switch(wiring.peer(link).0).is_touched)
}

fn shifting_lanes(
    block: &mut Block<WORDS>,
    changed: &[(SwitchId, bool)],
) -> Result<Lanes<WORDS>, GaveUp> {
    let mut lanes = Lanes::NONE;
    for &(id, may_come_first) in changed {
        for state in block.states(id)?.into_iter().filter(|it| it.is_entry || may_come_first) {
            let mut items = Sided::<Items<WORDS>>::default();
            for side in Side::BOTH {
                let (acl, node) = state.ways[side];
                let value = (block.value(side, node)?, block.all);
                let guards = &mut block.gates.store.guards;
                block.store.values.through(guards, (OPEN, acl), value, &mut items[side]);
            }
            for (own, other) in [(&items.before, &items.after), (&items.after, &items.before)] {
                for item in own.iter().filter(|it| it.end == End::Delivered) {
                    lanes |= beyond(&block.gates.store.guards, item, other);
                }
            }
        }
    }
    Ok(lanes)
}
