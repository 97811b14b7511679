//! The classes for which the open step may alter whether some entry delivers a header.
//!
//! A path is the same on both sides up to its first changed switch. So no entry's deliveries differ
//! unless those of such a first state do.

use std::collections::BTreeSet;

use foldhash::HashSet;
use hopcheck_model::{Scope, SwitchId};
use hopcheck_tables::{Budget, Cube, LayerId, Side, Sided, Spent, Tables};

use super::GaveUp;
use super::block::{Block, State};
use super::scan::{Classes, Scan, WORDS, scanned};
use super::values::{End, Items, Lanes, OPEN, beyond};
use crate::{Core, Proved, Suspect, Sweeping};

/// What a sweep makes of the filters that the open step wrote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FilterEdits {
    Seen,
    /// Then it speaks only for the headers that none of them matches.
    Overlooked,
}

impl Core {
    /// In address order. No header of the cube may be rewritten before it meets the step, which has no edits.
    ///
    /// Of the headers inside the fence, only those of the `leaks` may be delivered on either side.
    pub fn shifting_classes(
        &mut self,
        (tables, scope, proved): (&Tables, &Scope, &dyn Proved),
        (cube, leaks): (Cube, &[Cube]),
        edits: FilterEdits,
        Sweeping { most_lanes, .. }: Sweeping,
        budget: &mut Budget,
    ) -> Result<Vec<LayerId>, Spent> {
        let changed =
            Vec::from_iter(tables.switch_ids().filter(|&it| tables.switch(it).is_touched));
        let first =
            Vec::from_iter(changed.iter().copied().filter(|&it| may_come_first(tables, it)));
        let mut entries = Vec::from_iter(tables.switch_ids());
        entries.retain(|&it| tables.switch(it).wiring(Side::After).has_entries());
        let mut shifting = |suspect: &Suspect, classes: &Classes| {
            let (proved, is_fenced, mut left) =
                (Some(proved), suspect.bounds.is_none(), Vec::new());
            let scan = Scan { tables, scope, suspect, classes, proved, is_fenced, most_lanes };
            let unknown = scan.run(self.sweep.get_or_insert_default(), budget, |block| {
                block.store.values.omit(&[End::Denied, End::Lost, End::Loops]);
                if edits == FilterEdits::Overlooked {
                    block.gates.overlook_edits();
                }
                let mut lanes = shifting_lanes(block, &changed, |it| it.is_entry)?;
                // Other paths usually make up for a changed state.
                let further = shifting_lanes(block, &first, |_| true)? - lanes;
                if further.any() {
                    lanes |= further & shifting_lanes(block, &entries, |it| it.is_entry)?;
                }
                let own = block.store.layers.iter().enumerate().filter(|it| lanes.has(it.0));
                left.extend(own.map(|it| *it.1));
                Ok(())
            })?;
            Ok(in_order(tables, [left, unknown].concat()))
        };
        let exactly = |cube| {
            scanned(cube, Some(proved.unlike_their_zones(&cube).iter().map(|it| it.0).collect()))
        };
        let mut classes = shifting(&exactly(cube), &Classes::All)?;
        // An ACL that differs in one entry has a symbol of its own. Apart from that entry it has its zone's.
        let unlike =
            BTreeSet::from_iter(proved.unlike_their_zones(&cube).into_iter().map(|it| it.1));
        if !unlike.is_empty() && classes.len() > unlike.len() {
            let mut doubtful = std::mem::take(&mut classes);
            classes =
                shifting(&scanned(cube, Some(Vec::new())), &Classes::Among(doubtful.clone()))?;
            let left = HashSet::from_iter(&classes);
            doubtful.retain(|it| !left.contains(it));
            let among = &Classes::Among(doubtful);
            for part in unlike {
                classes.extend(shifting(&exactly(part), among)?);
            }
        }
        for &leak in leaks {
            classes.extend(shifting(&scanned(leak, None), &Classes::All)?);
        }
        Ok(in_order(tables, classes))
    }
}

fn in_order(tables: &Tables, mut classes: Vec<LayerId>) -> Vec<LayerId> {
    classes.sort_by_cached_key(|&it| tables.layers[it].dest);
    classes.dedup();
    classes
}

/// Whether packets can come to a changed switch from one that isn't.
fn may_come_first(tables: &Tables, id: SwitchId) -> bool {
    let wiring = tables.switch(id).wiring(Side::After);
    wiring.links.iter().any(|link| !tables.switch(wiring.peer(link).0).is_touched)
}

/// Those in which some of the switches' states that `count` may deliver otherwise.
fn shifting_lanes(
    block: &mut Block<WORDS>,
    switches: &[SwitchId],
    count: fn(&State) -> bool,
) -> Result<Lanes<WORDS>, GaveUp> {
    let (mut lanes, mut compared) = (Lanes::NONE, HashSet::default());
    for &id in switches {
        for state in block.states(id)?.into_iter().filter(count) {
            let [before, after] = Side::BOTH.map(|side| block.value(side, state.ways[side].1));
            let fates = Sided {
                before: (state.ways.before.0, before?),
                after: (state.ways.after.0, after?),
            };
            if fates.before == fates.after || !compared.insert((fates.before, fates.after)) {
                continue;
            }
            let mut items = Sided::<Items<WORDS>>::default();
            for side in Side::BOTH {
                let (acl, value) = (fates[side].0, (fates[side].1, block.all));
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
