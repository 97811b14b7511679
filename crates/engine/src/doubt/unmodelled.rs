//! Makes a verdict `unknown` where it depends on a rule that the model can't express.
//!
//! A finding counts if it is firm, and no such rule can have made it stand before the step. A topic
//! with only other findings is suspected. The search must not stop early, or the result would
//! depend on where shards are cut. Its one limit keeps a broad fault from holding a shard up for hours.

use hopcheck_model::{Judgement, Kind, Reason, Step};
use hopcheck_tables::Cube;

use super::Doubt;
use super::firm::mask;
use super::hidden::may_hide_a_finding;
use super::weigh::{Effort, weigh};
use crate::intents;
use crate::store::Plane;
use crate::walk::{Mask, Walker};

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

/// The open step's judgement, less what can't be known.
pub(crate) fn qualify(
    plane: &Plane,
    walker: &mut Walker,
    step: &Step,
    mut judgement: Judgement,
) -> Judgement {
    if plane.unmodelled.is_empty()
        || judgement.doubt.is_some()
        || judgement.violations.is_empty() && is_clear_of_rules(plane)
    {
        return judgement;
    }
    let (rules, found) = (rules(plane), std::mem::take(&mut judgement.violations));
    let (core, broken) = found.split_at(found.partition_point(|it| it.kind != Kind::Intent));
    let mut violations = weigh(plane, walker, step, &rules, core, Effort::Full);
    violations.extend(intents::surely_broken(plane, walker, step, &rules, broken));
    judgement.merge(Judgement { violations, suspected: found, ..Judgement::default() });
    if !judgement.suspected.is_empty()
        || !judgement.unexpected
            && (plane.unmodelled.have_changed() || may_hide_a_finding(plane, walker, &rules))
    {
        judgement.doubt = Some(Reason::Unmodelled);
    }
    judgement
}

/// Whether the open step only writes routes and filters, for headers that no such rule matches.
fn is_clear_of_rules(plane: &Plane) -> bool {
    let (tables, delta) = (&plane.tables, &plane.tables.delta);
    let is_narrow = !delta.edited && delta.rewired.is_empty() && delta.groups.is_empty();
    let routes = delta.routes.iter().map(|edit| Cube::from(plane.dest_of(edit.layer)));
    let filters = delta.filters.iter().map(|it| tables.switch(it.switch).filters.cube(it.slot));
    let written = routes.chain(filters);
    let mut ruled = plane.unmodelled.iter().filter_map(|(_, rule)| Cube::of(&rule.matching));
    is_narrow
        && plane.rewrites.is_empty()
        && !plane.unmodelled.have_changed()
        && ruled.all(|rule| written.clone().all(|it| !it.overlaps(&rule)))
}
