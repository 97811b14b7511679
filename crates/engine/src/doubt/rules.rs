//! The unmodelled rules, in the form in which walks take doubts.

use super::Doubt;
use super::firm::mask;
use crate::store::Plane;
use crate::walk::Mask;

/// The doubts, with each unmodelled rule on either side of the open step.
pub(super) fn with_unmodelled(plane: &Plane, doubts: &[Doubt]) -> Mask {
    let mut mask = mask(doubts);
    for (switch, rule) in plane.unmodelled.iter() {
        mask.rules.entry(switch).or_default().push((rule.matching, rule.hook.clone()));
    }
    mask
}

pub(super) fn rules(plane: &Plane) -> Mask {
    with_unmodelled(plane, &[])
}
