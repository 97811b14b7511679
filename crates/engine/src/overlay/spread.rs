//! Cuts up a class that a VRF lookup spreads over many others.
//!
//! The core tells the routes of the other VRF apart by sets of addresses. That is cheap for a few
//! prefixes, but a default route that is leaked into a whole table would pass any limit.

use hopcheck_model::{Prefix, VrfId};
use smallvec::{SmallVec, smallvec};

use crate::store::{Dest, Plane};
use crate::walk::Class;

/// Disjoint parts, in address order, that hold all of the class that is the shard's. Each meets few
/// classes of the VRFs that it may be looked up in.
pub(crate) fn pieces<'p>(class: &Class<'p>) -> SmallVec<[Class<'p>; 1]> {
    let plane = class.plane;
    let is_whole = class.dest.is_host() || plane.rewrites.is_empty() || !plane.settings.shortcuts;
    let vrfs = if is_whole { Vec::new() } else { looked_up_in(plane, class.dest) };
    if vrfs.is_empty() {
        return smallvec![class.clone()];
    }
    let (mut pieces, mut open) = (SmallVec::new(), vec![class.dest]);
    while let Some(dest) = open.pop() {
        if !is_crowded(plane, &vrfs, dest.prefix) {
            pieces.push(Class { dest, ..class.clone() });
            continue;
        }
        let (family, bits, length) = (dest.family(), dest.prefix.bits(), dest.prefix.length());
        let halves = [bits | 1 << (127 - length), bits]
            .map(|bits| Dest { prefix: Prefix::new(family, bits, length + 1), ..dest });
        let is_own = |half: &Dest| {
            plane.scope().touches(half.vrf, half.prefix) && plane.class_over(*half) == class.id
        };
        open.extend(halves.into_iter().filter(is_own));
    }
    pieces
}

/// The other VRFs that lookups may lead to, one after another.
fn looked_up_in(plane: &Plane, dest: Dest) -> Vec<VrfId> {
    let (mut vrfs, mut done) = (vec![dest.vrf], 0);
    while let Some(&vrf) = vrfs.get(done) {
        done += 1;
        for next in plane.rewrites.lookups_of(Dest { vrf, ..dest }) {
            vrfs.extend((!vrfs.contains(&next) && plane.network().has_vrf(next)).then_some(next));
        }
    }
    vrfs.split_off(1)
}

/// Whether more lies inside the prefix than some dozens of hosts, or a few prefixes that all switches route.
fn is_crowded(plane: &Plane, vrfs: &[VrfId], prefix: Prefix) -> bool {
    let least = (plane.network().switch_slots() / 16).max(8);
    let inside = vrfs.iter().flat_map(|&vrf| plane.classes_inside(Dest { vrf, prefix }));
    let mut weight = 0;
    inside.map(|id| plane.rules(id).count().max(least)).any(|own| {
        weight += own;
        weight > least * plane.settings.fewest_together.pow(2).max(8)
    })
}
