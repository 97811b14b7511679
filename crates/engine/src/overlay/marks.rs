//! Marks that decide nothing: filters that only set the DSCP of what comes in by an edge port, where
//! no filter reads that field.
//!
//! A marked packet then has the paths of an unmarked one that starts at the same switch, if no filter
//! meets that one. So a finding of the first is new only if the same one of the second is, unless the
//! step edits the lists that tell them apart.

use hopcheck_model::{Port, Stage, SwitchId};

use crate::store::{Door, Plane, Side, is_mark, reads_dscp};
use crate::walk::Class;

/// Whether filters rewrite, and all that do are such marks on both sides of the open step.
pub(crate) fn marks_are_moot(plane: &Plane) -> bool {
    let (delta, marks) = (&plane.delta, &plane.rewrites.filters);
    plane.settings.shortcuts
        && !marks.is_empty()
        && !delta.edited
        && plane.dscp_readers == 0
        && !delta.matches.iter().any(reads_dscp)
        && marks.iter().all(|(id, filter)| {
            let (switch, start) = (plane.network().switch(*id), Door { switch: *id, index: 0 });
            let is_link = |port: &str| matches!(switch.ports.get(port), Some(Port::Link { .. }));
            let is_open = |side| plane.view(side).doorway(start).acl.is_none();
            is_mark(filter)
                && filter.ports.as_ref().is_some_and(|ports| !ports.iter().any(is_link))
                && !switch.transit
                && [Side::Before, Side::After].into_iter().all(is_open)
        })
}

/// With moot marks, whether the first pass has seen all that is new in a class. `changed` are the
/// switches at which the step touches it.
pub(crate) fn is_only_marked(class: &Class, changed: &[SwitchId]) -> bool {
    let plane = class.plane;
    let edits_a_list = |&switch: &SwitchId| {
        plane.delta.filters_of(switch).iter().any(|edit| edit.filter.stage == Stage::In)
    };
    class.levels.iter().all(|level| plane.rewrites.of_prefix(level.dest).is_none())
        && !changed.iter().any(|it| edits_a_list(it) && super::rewrites_at(class, *it))
}
