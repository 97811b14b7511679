//! The classes that the open step may touch, and the switches at which it touches each.

use hopcheck_model::{Family, Interval, Masked, Match, Prefix, Scope, SwitchId, VrfId};
use smallvec::SmallVec;

use crate::overlay;
use crate::store::{Dest, Plane, Side};
use crate::walk::Class;

/// Headers outside every area are handled alike on both sides of the step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Area {
    pub dest: Dest,
    /// Limits the fields other than the VRF and `dst`.
    pub focus: Option<Match>,
}

pub(crate) type Areas = SmallVec<[Area; 2]>;

/// Disjoint areas that meet the scope, in address order.
pub(crate) fn areas(plane: &Plane) -> Areas {
    let mut areas = own_areas(plane);
    if !overlay::is_entangled(plane) || plane.delta().everywhere {
        return areas;
    }
    areas.extend(overlay::preimage_areas(plane));
    disjoint(plane, areas)
}

/// Likewise, less the headers that meet the step only after a rewrite.
fn own_areas(plane: &Plane) -> Areas {
    let delta = plane.delta();
    let mut areas: Areas =
        delta.routes.iter().map(|edit| Area { dest: edit.dest, focus: None }).collect();
    if delta.everywhere {
        areas = Area::of(plane, &Match::ANY).collect();
    } else {
        areas.extend(delta.filters.iter().flat_map(|it| Area::of(plane, &it.filter.matching)));
    }
    if !plane.tables.mirrored.is_empty() {
        areas.retain(|area| plane.scope().touches(area.dest.vrf, area.dest.prefix));
    }
    disjoint(plane, areas)
}

pub(crate) fn disjoint(plane: &Plane, mut areas: Areas) -> Areas {
    areas.sort_by_key(|area| area.dest);
    areas.dedup_by(|inside, around| {
        let merges = around.dest.contains(inside.dest);
        if merges {
            around.focus = around
                .focus
                .zip(inside.focus)
                .map(|(a, b)| hull(&a, &b))
                .filter(|focus| *focus != Match::ANY);
        }
        merges
    });
    clip(plane, areas)
}

impl Area {
    /// Areas that hold all of a match's headers in the scope, in address order.
    pub fn of<'a>(plane: &'a Plane, matching: &'a Match) -> impl Iterator<Item = Area> + 'a {
        let vrfs = matching
            .vrf
            .map_or(0..plane.network().vrf_slots() as u32, |vrf| vrf.0..vrf.0 + 1)
            .map(VrfId);
        let vrfs = vrfs.filter(|&vrf| {
            [Side::Before, Side::After].iter().any(|&side| plane.view(side).network.has_vrf(vrf))
        });
        let families = Family::ALL
            .into_iter()
            .filter(|&family| matching.family().is_none_or(|own| own == family));
        let prefixes =
            families.map(|family| matching.dst.map_or(Prefix::all(family), Masked::enclosing));
        let focus =
            Some(Match { vrf: None, dst: None, ..*matching }).filter(|focus| *focus != Match::ANY);
        let dests =
            vrfs.flat_map(move |vrf| prefixes.clone().map(move |prefix| Dest { vrf, prefix }));
        dests
            .filter(|dest| !matching.is_empty() && plane.scope().touches(dest.vrf, dest.prefix))
            .map(move |dest| Area { dest, focus })
    }

    /// The part of the area that is in no longer class.
    pub fn first_class<'a>(&self, plane: &'a Plane) -> Class<'a> {
        Class { focus: self.focus, ..Class::over(plane, self.dest) }
    }

    /// Every class of the area, one by one, in address order and each before those inside it.
    pub fn classes<'a>(&self, plane: &'a Plane) -> impl Iterator<Item = Class<'a>> + use<'a> {
        let Area { dest, focus } = *self;
        let inside =
            plane.classes_inside(dest).map(move |id| Class { focus, ..Class::new(plane, id) });
        [self.first_class(plane)].into_iter().chain(inside)
    }
}

/// A match that holds both. Their addresses are of one family, if they name any.
pub(crate) fn hull(a: &Match, b: &Match) -> Match {
    let span = |a: Interval, b: Interval| Interval::new(a.first.min(b.first), a.last.max(b.last));
    let src = a
        .src
        .zip(b.src)
        .map(|(a, b)| Masked::new(a.family, a.bits, a.mask & b.mask & !(a.bits ^ b.bits)));
    Match {
        src: src.filter(|src| src.mask != 0),
        proto: span(a.proto, b.proto),
        sport: span(a.sport, b.sport),
        dport: span(a.dport, b.dport),
        dscp: span(a.dscp, b.dscp),
        ..Match::ANY
    }
}

/// The switches whose states may take other steps for the class than they did, sorted and distinct.
/// A switch that rewrites stands for all the states after its rewrite.
pub(crate) fn changed_switches(class: &Class) -> SmallVec<[SwitchId; 4]> {
    let mut switches = own_changed_switches(class);
    if overlay::is_entangled(class.plane) {
        switches.extend(overlay::rewriters(class));
        switches.sort_unstable();
        switches.dedup();
    }
    switches
}

/// Likewise, for the class's packets as they start.
pub(crate) fn own_changed_switches(class: &Class) -> SmallVec<[SwitchId; 4]> {
    let delta = class.plane.delta();
    let edited = class.levels.iter().flat_map(|level| level.rerouted());
    let rerouted = edited
        .filter(|&switch| class.action(Side::Before, switch) != class.action(Side::After, switch));
    let mut switches: SmallVec<[SwitchId; 4]> =
        rerouted.chain(delta.refiltered.iter().chain(&delta.replugged).copied()).collect();
    class.plane.budget.charge(switches.len());
    switches.sort_unstable();
    switches.dedup();
    // A removed switch keeps its tables, and they can still be written.
    switches.retain(|switch| class.plane.is_edited() || class.plane.network().has_switch(*switch));
    switches
}

/// Cuts areas down to a scope that has been narrowed for one step.
///
/// A shard's own scope is a few wide ranges, and cutting areas down to those would only break them
/// up. A narrowed one may be a few prefixes, under a default route.
pub(crate) fn clip(plane: &Plane, areas: Areas) -> Areas {
    match &plane.narrowed {
        Some(scope) => clip_to(scope, areas),
        None => areas,
    }
}

pub(crate) fn clip_to(scope: &Scope, areas: Areas) -> Areas {
    let mut parts = Areas::new();
    for area in areas {
        let family = area.dest.family();
        parts.extend(scope.within(area.dest.range()).map(|range| {
            let length =
                (range.first.dst ^ range.last.dst).leading_zeros().min(family.width().into());
            Area {
                dest: Dest {
                    prefix: Prefix::new(family, range.first.dst, length as u8),
                    ..area.dest
                },
                ..area
            }
        }));
    }
    parts.sort_by_key(|area| area.dest);
    parts.dedup_by(|inside, around| around.dest.contains(inside.dest));
    parts
}
