//! The *preimages* of a step: destinations whose packets may be rewritten into what it touches.

use std::collections::BTreeSet;

use hopcheck_model::{Match, Target};

use crate::area::Area;
use crate::store::{Dest, Plane};

/// What the open step touches, in the shard's scope or not.
fn touched(plane: &Plane) -> Vec<Area> {
    let delta = plane.delta();
    if delta.everywhere {
        return areas_of(plane, &Match::ANY).collect();
    }
    let filters = delta.filters.iter();
    let mut areas = Vec::from_iter(filters.flat_map(|it| areas_of(plane, &it.filter.matching)));
    let routes = delta.routes.chunk_by(|a, b| a.dest == b.dest);
    areas.extend(routes.map(|edits| Area { dest: edits[0].dest, focus: None }));
    areas
}

fn areas_of(plane: &Plane, matching: &Match) -> impl Iterator<Item = Area> {
    let focus = Some(Match { vrf: None, dst: None, ..*matching });
    let dests = Target::around(matching).flat_map(|target| dests(plane, target));
    dests.map(move |dest| Area { dest, focus })
}

fn dests(plane: &Plane, target: Target) -> impl Iterator<Item = Dest> + use<> {
    target.vrfs(plane.network().vrf_slots()).map(move |vrf| Dest { vrf, prefix: target.dst })
}

/// Whether the area holds one of the network's outer headers, going by their other fields.
fn may_hold_outer(plane: &Plane, area: &Area) -> bool {
    let outer = plane.rewrites.outer_fields(area.dest.family());
    outer.is_some_and(|outer| area.focus.is_none_or(|focus| focus.overlaps(&outer)))
}

/// Whether a rewrite may give a packet a header in the area.
fn is_target(plane: &Plane, area: &Area) -> bool {
    may_hold_outer(plane, area) && plane.rewrites.ends_in(area.dest).next().is_some()
        || plane.rewrites.ties_meeting(area.dest).next().is_some()
}

/// Whether the open step may alter what happens to a packet after a rewrite.
pub(crate) fn is_entangled(plane: &Plane) -> bool {
    let work_out = || touched(plane).iter().any(|area| is_target(plane, area));
    !plane.rewrites.is_empty() && *plane.delta().entangled.get_or_init(work_out)
}

/// Areas of the scope that hold all of the open step's preimages.
pub(crate) fn preimage_areas(plane: &Plane) -> impl Iterator<Item = Area> {
    in_scope(plane, close_over(plane, touched(plane)))
}

/// The open step's preimages, less those that meet it only in tunnels to ends that don't count.
pub(crate) fn preimages_through(
    plane: &Plane,
    mut counts: impl FnMut(Dest) -> bool,
) -> impl Iterator<Item = Dest> {
    let mut parts = Vec::new();
    for area in touched(plane).into_iter().take_while(|_| is_entangled(plane)) {
        let ends = plane.rewrites.ends_in(area.dest).map(|it| it.0).filter(|&end| counts(end));
        let ties = plane.rewrites.ties_meeting(area.dest);
        let ties = ties.map(|(prefix, _)| area.dest.max(Dest { prefix, ..area.dest }));
        parts.extend(ends.chain(ties).map(|dest| Area { dest, ..area }));
    }
    close_over(plane, parts).into_iter()
}

/// Areas of the scope that hold all headers that may be rewritten into the match.
pub(crate) fn riding_on(plane: &Plane, matching: &Match) -> impl Iterator<Item = Area> {
    let areas = areas_of(plane, matching).take_while(|_| !plane.rewrites.is_empty());
    in_scope(plane, close_over(plane, areas.collect()))
}

fn in_scope(plane: &Plane, preimages: BTreeSet<Dest>) -> impl Iterator<Item = Area> {
    let dests = preimages.into_iter().filter(|dest| plane.scope().touches(dest.vrf, dest.prefix));
    dests.map(|dest| Area { dest, focus: None })
}

/// The destinations that may be rewritten into these areas, at once or by way of others.
fn close_over(plane: &Plane, mut pending: Vec<Area>) -> BTreeSet<Dest> {
    let (rewrites, mut preimages) = (&plane.rewrites, BTreeSet::new());
    while let Some(area) = pending.pop() {
        let ends = may_hold_outer(plane, &area).then(|| rewrites.ends_in(area.dest));
        let tunnelled = ends.into_iter().flatten().flat_map(|(_, sources)| sources);
        let tied = rewrites.ties_meeting(area.dest).flat_map(|(prefix, ties)| {
            let part = area.dest.max(Dest { prefix, ..area.dest });
            ties.map(move |tie| Target {
                // A filter for any VRF leaves a packet in the one that it had.
                vrf: tie.source.vrf.or(tie.keeps_vrf.then_some(part.vrf)),
                dst: if tie.keeps_address { part.prefix } else { tie.source.dst },
            })
        });
        let found = tunnelled.chain(tied).flat_map(|source| dests(plane, source));
        pending.extend(
            found.filter(|&it| preimages.insert(it)).map(|dest| Area { dest, focus: None }),
        );
    }
    preimages
}
