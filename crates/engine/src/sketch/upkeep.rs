//! Keeps the sketches' caches true: after a load, and as each step is opened and closed.

use hopcheck_model::{Key, VrfId};

use super::fence::find_fence;
use super::{Digests, Disturbance, Sketcher, flag};
use crate::store::{ClassId, Config, Dest, Plane, Side, Sided};
use crate::walk::Fans;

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
            if delta.is_replugged(switch) && !self.is_replugged_in_vain(plane, fans, switch) {
                self.flags[switch.index()] |= flag::REPLUGGED;
            }
            let refiltered = delta.is_refiltered(switch);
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
