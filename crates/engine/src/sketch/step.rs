//! What the open step changed at each switch, whatever the class, and the upkeep that follows from it.

use foldhash::HashMap;
use hopcheck_model::{Key, Name, Port, SwitchId, VrfId};

use super::fence::find_fence;
use super::learn::Relation;
use super::{Digests, Sketcher, flag};
use crate::store::{ActionId, Cell, ClassId, Config, Dest, LeafId, Plane, Side, Sided, View};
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
    /// Learns the loaded base.
    pub fn prepare(&mut self, plane: &Plane, fans: &mut Fans, digests: &mut Digests) {
        let view = plane.view(Side::After);
        self.make_room(plane);
        self.relearn(plane, digests);
        for (switch, _) in view.network.switches() {
            self.flags[switch.index()] = standing_flags(view.config(switch));
            self.wanted.note_filters(plane, switch);
        }
        self.wanted.learn_trunks(plane, fans);
        plane
            .routes
            .leaves()
            .between(Key::MIN, Key::MAX)
            .for_each(|cell| digests.refresh(self, fans, plane, cell));
    }

    fn make_room(&mut self, plane: &Plane) {
        self.flags.resize(plane.network().switch_slots(), 0);
        self.visited.resize(plane.network().switch_slots(), 0);
        self.labels.fit_to(plane);
    }

    /// Chooses the fence and the variables afresh. That alters only how often sketches suffice.
    fn relearn(&mut self, plane: &Plane, digests: &mut Digests) {
        let view = plane.view(Side::After);
        let fence = find_fence(view);
        if fence != self.labels.fence() {
            digests.forget_all();
            self.leaky = None;
        }
        self.labels.restart(fence);
        self.forget_sets();
        view.network
            .switches()
            .flat_map(|(switch, _)| view.config(switch).acls())
            .for_each(|acl| self.labels.learn(acl));
        self.learnt = (self.labels.atoms.atom_count(), self.labels.atoms.variable_count());
    }

    /// Takes up a step that has just been opened. `areas` hold all that it may touch.
    pub fn open(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        digests: &mut Digests,
        areas: impl FnOnce() -> Vec<Dest>,
    ) {
        let delta = &plane.delta;
        self.wanted.note_step(plane, fans);
        // While a VRF is gone it lies in no step's areas, so nothing keeps its digests true.
        let networks = Sided::from_fn(|side| plane.view(side).network);
        let mut vrfs = (0..networks.after.vrf_slots() as u32).map(VrfId);
        if delta.edited
            && vrfs.any(|vrf| networks.after.has_vrf(vrf) && !networks.before.has_vrf(vrf))
        {
            digests.forget_all();
        }
        // A leaf that is a whole area is in no family.
        if delta.routes.len() > 1
            || delta.everywhere
            || !delta.refiltered.is_empty()
            || !delta.replugged.is_empty()
        {
            for edit in &delta.routes {
                if let (ClassId::Leaf(leaf), _) = plane.routes.class_over(edit.dest) {
                    *self.step.changed_leaves.entry(leaf.block).or_default() |= 1 << leaf.slot;
                }
            }
        }
        if delta.refiltered.is_empty() && delta.replugged.is_empty() {
            return;
        }
        self.make_room(plane);
        // Lists built entry by entry have too many variables, and atoms that shared one are never freed.
        let atoms = &self.labels.atoms;
        let added = (atoms.atom_count() + atoms.variable_count())
            .saturating_sub(self.learnt.0 + self.learnt.1);
        if added > self.learnt.0 + plane.settings.cache_items / 4 {
            self.relearn(plane, digests);
        }

        let splits = self.labels.atoms.wide_splits;
        let mut switches = [&delta.refiltered[..], &delta.replugged[..]].concat();
        switches.sort_unstable();
        switches.dedup();
        for switch in switches {
            self.glances.forget(switch);
            let standing = Sided::from_fn(|side| standing_flags(plane.view(side).config(switch)));
            self.flags[switch.index()] = (standing.before | standing.after) & flag::GUARDED;
            if delta.replugged.binary_search(&switch).is_ok()
                && !self.is_replugged_in_vain(plane, fans, switch)
            {
                self.flags[switch.index()] |= flag::REPLUGGED;
            }
            let refiltered = delta.refiltered.binary_search(&switch).is_ok();
            let doors = if refiltered { self.compare_doors(plane, switch) } else { Vec::new() };
            if !doors.is_empty() || self.flags[switch.index()] & flag::CHANGED != 0 {
                self.step.switches.push((switch, doors));
            }
        }

        // A label with a variable that has been split is still true, but no longer equals its like.
        if splits != self.labels.atoms.wide_splits {
            self.glances.forget_all();
        }
        if !self.step.switches.is_empty() {
            let mut areas: Vec<Dest> = areas().into_iter().map(|it| with_leaf(plane, it)).collect();
            areas.dedup();
            self.mark_leaves(plane, fans, digests, &areas);
        }
    }

    /// Call it just before the step is closed.
    pub fn close(&mut self, plane: &Plane) {
        self.note_leaks(plane);
        for &switch in plane.delta.refiltered.iter().chain(&plane.delta.replugged) {
            let Sided { before, after } = Sided::from_fn(|side| plane.view(side).config(switch));
            let gone = before.acls().filter(|old| after.acls().all(|new| new.serial != old.serial));
            gone.for_each(|old| self.labels.forget_list(old.serial));
            self.flags[switch.index()] = standing_flags(after);
            self.glances.forget(switch);
        }
        if !plane.delta.refiltered.is_empty() {
            self.labels.sweep_a_little(plane);
        }
        self.step = Disturbance::default();
    }

    fn compare_doors(&mut self, plane: &Plane, switch: SwitchId) -> Vec<DoorPair> {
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
    fn mark_leaves(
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

/// The area, or the leaf that it is a part of. A digest speaks for all of a leaf's addresses, so a
/// filter for just one of them makes it stale. No other leaf can overlap the area but lie outside it.
fn with_leaf(plane: &Plane, area: Dest) -> Dest {
    match plane.routes.class_over(area).0 {
        ClassId::Leaf(leaf) => plane.routes.leaves().get(leaf).dest,
        ClassId::Trunk(_) => area,
    }
}

/// The flags of a switch that the open step doesn't touch.
fn standing_flags(config: &Config) -> u8 {
    let guarded = config.arrivals.ways[0].acl.is_some() || !config.plain_doors;
    let entries = match config.leading_entries() {
        [] => flag::NO_ENTRY,
        [(0, _)] if !guarded => flag::OPEN_ENTRY,
        _ => 0,
    };
    entries | if guarded { flag::GUARDED } else { 0 }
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
