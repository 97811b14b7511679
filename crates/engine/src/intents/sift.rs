//! Decides how much of an intent a step has to look at.

use hopcheck_model::{Action, Match, Must, Stage, SwitchId};

use super::findings::Case;
use super::places::Share;
use super::set::Watched;
use super::spread;
use crate::area::Area;
use crate::store::{Plane, Side};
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
    if must == Must::Spread && plane.rewrites.is_empty() {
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
            && (plane.is_edited() && is_new()
                || may_deny_more(plane, switch, &watched.intent.matching))
    };
    if plane.delta().refiltered.iter().any(needs_all) { Look::Everywhere } else { Look::WhereMoved }
}

/// Whether the switch has gained an `in` deny, or lost another `in` filter, that overlaps the match.
/// On a port with no link that makes no fault of the three kinds, so it needn't count as a move.
fn may_deny_more(plane: &Plane, switch: SwitchId, matching: &Match) -> bool {
    plane.delta().filters_of(switch).iter().any(|it| {
        it.filter.stage == Stage::In
            && (it.filter.action == Action::Deny) == it.came
            && it.filter.matching.overlaps(matching)
    })
}
