//! Cuts areas down to a scope that has been narrowed for one step.

use hopcheck_model::{Prefix, Scope};
use smallvec::SmallVec;

use super::Area;
use crate::store::{Dest, Plane};

/// A shard's own scope is a few wide ranges, and cutting areas down to those would only break them
/// up. A narrowed one may be a few prefixes, under a default route.
pub(crate) fn clip(plane: &Plane, areas: SmallVec<[Area; 2]>) -> SmallVec<[Area; 2]> {
    if plane.narrowed { clip_to(&plane.scope, areas) } else { areas }
}

pub(crate) fn clip_to(scope: &Scope, areas: SmallVec<[Area; 2]>) -> SmallVec<[Area; 2]> {
    let mut parts: SmallVec<[Area; 2]> = SmallVec::new();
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
