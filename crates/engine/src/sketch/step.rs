//! What the open step changed at each switch, whatever the class.

use foldhash::HashMap;
use hopcheck_model::{Name, Port, SwitchId};

use super::learn::Relation;
use super::{Digests, Sketcher, flag};
use crate::store::{ActionId, Cell, Dest, LeafId, Plane, Side, Sided, View};
use crate::walk::{Fans, Spoke};

/// An arrival door on each side. A state that exists on one side only has no door on the other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct DoorPair {
    pub indexes: Sided<Option<u32>>,
    /// Whether packets come to it over a link.
    pub linked: bool,
}

#[derive(Default)]
pub(crate) struct Disturbance {
    /// The switches that may handle any class otherwise, each with the arrival doors that do, sorted.
    /// A door that has no link and only denies more is left out: it makes nothing new.
    pub(super) switches: Vec<(SwitchId, Vec<DoorPair>)>,
    /// The switches at which a leaf's own path may fare otherwise, although its routes lead where they did.
    pub(super) with_changed_doors: Vec<SwitchId>,
    /// By block, the leaves with a route that was written, or whose ports or `out` filters changed, and
    /// those whose own paths are known to pass a door that did.
    pub(super) changed_leaves: HashMap<u32, u64>,
    /// Whether a port is behind another door than it was, or a link's door does something else.
    pub(super) doors_changed: bool,
    /// By a route's action: whether it leads elsewhere than it did.
    pub(super) differing: HashMap<ActionId, bool>,
    /// By the route's action on each side: the spokes of the live ports that it gained.
    pub(super) gained: HashMap<Sided<ActionId>, Vec<Spoke>>,
}

impl Disturbance {
    pub fn is_empty(&self) -> bool {
        self.switches.is_empty()
    }

    pub fn switch_count(&self) -> usize {
        self.switches.len()
    }

    pub fn switch(&self, place: usize) -> SwitchId {
        self.switches[place].0
    }

    /// The leaves inside a prefix that the step changed by themselves.
    pub fn changed_leaves_in(&self, plane: &Plane, dest: Dest) -> Vec<LeafId> {
        let leaves = plane.routes.leaves();
        let is_changed = |cell: Cell| {
            Some(Cell { mask: cell.mask & self.changed_leaves.get(&cell.block)?, ..cell })
        };
        let cells =
            (!self.changed_leaves.is_empty()).then(|| leaves.between(dest.first(), dest.last()));
        cells.into_iter().flatten().filter_map(is_changed).flat_map(Cell::leaves).collect()
    }
}

impl Sketcher {
    /// The arrival doors of a refiltered switch that do something new.
    pub(super) fn compare_doors(&mut self, plane: &Plane, switch: SwitchId) -> Vec<DoorPair> {
        let views = Sided::from_fn(|side| plane.view(side));
        let configs = Sided::from_fn(|side| views[side].config(switch));
        let mut flags = if plane.delta.edited { flag::ARRIVALS | flag::DEPARTURES } else { 0 };
        for indexes in configs.before.departures.pairs(&configs.after.departures) {
            let acls = Sided::from_fn(|side| {
                configs[side].departures.ways[indexes[side] as usize].acl.as_deref()
            });
            if indexes.before != indexes.after
                || self.labels.relation(acls.before, acls.after) != Relation::Same
            {
                flags |= flag::DEPARTURES;
            }
        }
        let mut doors = door_pairs(views, switch);
        doors.retain(|pair| {
            let Sided { before: Some(before), after: Some(after) } = pair.indexes else {
                return true;
            };
            let (old, new) = (
                &configs.before.arrivals.ways[before as usize],
                &configs.after.arrivals.ways[after as usize],
            );
            let relation = if old.barred == new.barred {
                self.labels.relation(old.acl.as_deref(), new.acl.as_deref())
            } else {
                Relation::Other
            };
            if pair.linked && (before != after || relation != Relation::Same) {
                flags |= flag::ARRIVALS;
            }
            relation == Relation::Other || relation == Relation::Stricter && pair.linked
        });
        self.step.doors_changed |= flags != 0;
        self.flags[switch.index()] |= flags;
        doors
    }

    /// Finds the leaves whose own routes pass something that changed.
    pub(super) fn mark_leaves(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        digests: &mut Digests,
        areas: &[Dest],
    ) {
        let leaves = plane.routes.leaves();
        for place in 0..self.step.switches.len() {
            let switch = self.step.switches[place].0;
            let flags = self.flags[switch.index()];
            if flags & flag::CHANGED == 0 {
                continue;
            }
            let plain = [Side::Before, Side::After]
                .iter()
                .all(|&side| plane.view(side).config(switch).plain_doors);
            let changed_doors = flags & flag::ARRIVALS != 0 || !plain;
            self.step.with_changed_doors.extend(changed_doors.then_some(switch));
            for cell in areas
                .iter()
                .flat_map(|&area| leaves.column_within(switch, area))
                .filter(|it| it.mask != 0)
            {
                let mut mask = 0;
                for leaf in cell.leaves().filter(|_| flags & flag::FORWARDS_OTHERWISE != 0) {
                    let action = leaves.get(leaf).rules.get(switch);
                    mask |= u64::from(self.route_differs(
                        plane,
                        fans,
                        switch,
                        Sided::from_fn(|_| action),
                    )) << leaf.slot;
                }
                // A door matters only to the leaves whose own paths come to it.
                if changed_doors {
                    mask |= digests.entering(cell, switch);
                }
                if mask != 0 {
                    *self.step.changed_leaves.entry(cell.block).or_default() |= mask;
                }
                let is_unknown = changed_doors && plane.delta.edited;
                digests.forget(if is_unknown { cell } else { Cell { mask, ..cell } });
            }
        }
    }
}

pub(super) fn is_on_both_sides(views: Sided<View>, switch: SwitchId) -> bool {
    views.before.network.has_switch(switch) && views.after.network.has_switch(switch)
}

/// The distinct pairs of doors of the states that a switch has after the step.
pub(super) fn door_pairs(views: Sided<View>, switch: SwitchId) -> Vec<DoorPair> {
    let faces = Sided::from_fn(|side| {
        views[side].network.has_switch(switch).then(|| views[side].network.switch(switch))
    });
    let Some(after) = faces.after else { return Vec::new() };
    let mut pairs: Vec<DoorPair> = Vec::new();
    let mut add = |port: Option<&Name>, existed: bool, linked: bool| {
        let index = |side: Side| views[side].door(switch, port).index;
        let pair = DoorPair {
            indexes: Sided {
                before: existed.then(|| index(Side::Before)),
                after: Some(index(Side::After)),
            },
            linked,
        };
        if !pairs.iter().rev().any(|known| *known == pair) {
            pairs.push(pair);
        }
    };
    add(None, faces.before.is_some_and(|before| before.transit == after.transit), false);
    for (name, port) in &after.ports {
        let old = faces.before.and_then(|before| {
            if std::ptr::eq(before, after) { Some(port) } else { before.ports.get(name) }
        });
        match port {
            Port::Edge => add(Some(name), old == Some(port), false),
            // What comes over a new link is a change at its far end.
            Port::Link { .. } if old != Some(port) => {}
            Port::Link { .. } => add(Some(name), true, true),
        }
    }
    pairs
}
