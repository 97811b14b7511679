//! Decides how much of an intent a step has to look at.

use hopcheck_model::{Must, SwitchId};

use super::owned::only_removes_paths;
use super::places::Share;
use super::range::Range;
use super::spread;
use super::watched::Watched;
use crate::area::Area;
use crate::store::{Plane, Side};
use crate::walk::Walker;

#[derive(Clone, Copy)]
pub(super) enum Look<'a> {
    Nowhere,
    /// To arrive is to be delivered, so only at the classes in which that may move.
    WhereMoved(&'a Range),
    /// At the classes that a switch which isn't an owner may deliver.
    WhereExposed,
    Everywhere,
}

/// `acting` are the switches at which the step may alter the part.
pub(super) fn sift<'a>(
    plane: &'a Plane,
    walker: &mut Walker,
    watched: &Watched,
    part: Area,
    acting: &[SwitchId],
) -> Look<'a> {
    let must = watched.intent.must;
    let is_picked = |&switch: &SwitchId| watched.from.share(switch) != Share::Nothing;
    let exists = plane.view(Side::Before).network.has_vrf(part.dest.vrf);
    if !plane.settings.shortcuts || !exists {
        return Look::Everywhere;
    }
    if must == Must::Own {
        return if only_removes_paths(plane) { Look::Nowhere } else { Look::WhereExposed };
    }
    if must.counts_ports() && plane.rewrites.is_empty() {
        let near = acting.iter().copied().filter(is_picked);
        let may_find = spread::may_find(plane, walker, (watched, part), near, true);
        walker.hits.intent_spread_by_route += u64::from(!may_find);
        return if may_find { Look::Everywhere } else { Look::Nowhere };
    }
    let Some(range) = plane.intents.ranges.of(watched) else { return Look::Everywhere };
    if !range.may_hit && must != Must::Reach {
        walker.hits.intent_cannot_hit += 1;
        return Look::Nowhere;
    }
    if !acting.iter().any(|switch| range.has(*switch) || is_picked(switch)) {
        walker.hits.intent_out_of_range += 1;
        return Look::Nowhere;
    }
    if range.may_miss || matches!(must, Must::Pass | Must::Avoid) {
        return Look::Everywhere;
    }
    Look::WhereMoved(range)
}
