//! The classes with rewrites that a step touches as their packets start.

use std::ops::ControlFlow::{self, Continue};

use super::usage::Usage;
use crate::judge::Area;
use crate::store::{Dest, Plane};
use crate::walk::Walker;

/// One of the open step's own areas, shared out between the two passes.
pub(crate) struct Direct {
    /// Disjoint parts outside which no finding is new, unless the second pass finds it.
    pub sketched: Vec<Area>,
    /// Disjoint parts outside which no path both passes a rewrite and begins at an entry that can come
    /// to a changed state with the starting header.
    pub rewritten: Vec<Area>,
}

impl Direct {
    pub fn of(plane: &Plane, walker: &mut Walker, area: Area) -> ControlFlow<(), Self> {
        let (delta, together) = (&plane.delta, plane.settings.fewest_together);
        let only_routes = delta.refiltered.is_empty() && delta.replugged.is_empty();
        let is_many = classes_under_rewrites(plane, area).nth(4 * together - 4).is_some();
        if is_many {
            walker.sketcher.pace.allow_slow()?;
        }
        let is_listed = is_many && !only_routes && plane.settings.shortcuts && !delta.edited;
        let usage = is_listed.then(|| Usage::of_step(plane, &mut walker.fans, area.dest)).flatten();
        walker.hits.overlay_by_switch += u64::from(usage.is_some());
        // Any other destination that meets a change is then delivered or denied where it starts.
        let is_complete = usage.as_ref().is_none_or(|it| !it.is_steered && !it.is_unrouted);
        let parts = usage.map_or(vec![area.dest], Usage::into_parts);
        let parts = parts.into_iter().map(|dest| Area { dest, ..area });

        let mut rewritten: Vec<Area> =
            parts.clone().flat_map(|part| under_rewrites(plane, part)).collect();
        rewritten.sort_unstable_by_key(|area| area.dest);
        rewritten.dedup_by(|inside, around| around.dest.contains(inside.dest));

        let mut sketched: Vec<Area> = parts.filter(|it| !plane.rewrites.covers(it.dest)).collect();
        // One sketch may stand for many parts.
        if !is_complete || delta.edited || sketched.len() > together * together {
            sketched = vec![area];
        } else if sketched.first().is_none_or(|part| part.dest != area.dest) {
            walker.hits.overlay_unsketched += u64::from(!only_routes);
            walker.sketcher.stirred += 1;
        }
        Continue(Self { sketched, rewritten })
    }
}

/// The parts of an area that a rewrite may act on. They may nest.
fn under_rewrites(plane: &Plane, area: Area) -> impl Iterator<Item = Area> {
    let is_covered = plane.rewrites.covers(area.dest);
    let inside = plane.rewrites.prefixes_meeting(area.dest).take_while(move |_| !is_covered);
    let inside = inside.map(move |prefix| Area { dest: Dest { prefix, ..area.dest }, ..area });
    is_covered.then_some(area).into_iter().chain(inside)
}

/// An item for each, or several.
fn classes_under_rewrites(plane: &Plane, area: Area) -> impl Iterator<Item = ()> {
    under_rewrites(plane, area).flat_map(|Area { dest, .. }| {
        let inside = (!dest.is_host()).then(|| plane.routes.classes_inside(dest).map(drop));
        [()].into_iter().chain(inside.into_iter().flatten())
    })
}
