//! Decides how much of an intent a step has to look at.

use hopcheck_model::{Action, Match, Must, SwitchId};

use super::findings::Case;
use super::places::Share;
use super::set::Watched;
use super::spread;
use crate::judge::Area;
use crate::store::{Plane, Side, Sided};
use crate::walk::Walker;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    Nowhere,
    /// To arrive is to be delivered, so only at the classes in which that may move.
    WhereMoved,
    Everywhere,
}

/// `acting` are the switches at which the step may alter the part.
pub(super) fn sift(
    plane: &Plane,
    walker: &mut Walker,
    watched: &Watched,
    part: Area,
    acting: &[SwitchId],
) -> Look {
    let must = watched.intent.must;
    let is_picked = |&switch: &SwitchId| watched.from.share(switch) != Share::Nothing;
    let exists = plane.view(Side::Before).network.has_vrf(part.dest.vrf);
    if !plane.settings.shortcuts || !exists {
        return Look::Everywhere;
    }
    if must == Must::Spread && plane.rewrites.is_empty() && !plane.delta.entangled {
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
    let needs_all = |&switch: &SwitchId| {
        let is_new = || {
            Case { class: &part.first_class(plane), watched, only_new: true, rules: None }
                .has_new_states(switch)
        };
        is_picked(&switch)
            && (plane.delta.edited && is_new()
                || may_deny_more(plane, switch, &watched.intent.matching))
    };
    if plane.delta.refiltered.iter().any(needs_all) { Look::Everywhere } else { Look::WhereMoved }
}

/// Whether an arrival door of the switch has gained a deny, or lost another filter, that overlaps the
/// match. Sketches pass over that where the door has no link, since it makes no fault of the three kinds.
fn may_deny_more(plane: &Plane, switch: SwitchId, matching: &Match) -> bool {
    let doors = Sided::from_fn(|side| &plane.view(side).config(switch).arrivals);
    doors.before.pairs(doors.after).into_iter().any(|indexes| {
        let Sided { before, after } = Sided::from_fn(|side| {
            let acl = doors[side].ways[indexes[side] as usize].acl.iter();
            acl.flat_map(|acl| &acl.filters)
                .filter(|it| it.matching.overlaps(matching))
                .collect::<Vec<_>>()
        });
        before != after
            && (after.iter().any(|it| it.action == Action::Deny && !before.contains(it))
                || before.iter().any(|it| it.action != Action::Deny && !after.contains(it)))
    })
}
