//! The headers whose handling a step may alter. With the rules that it replaced at hand, this is
//! much narrower than its footprint.

use std::borrow::Borrow;

use hopcheck_engine::{Engine, Spread};
use hopcheck_model::{Family, Key, KeyRange, Match, Network, Op, Prefix, Scope, Step, VrfId};

use crate::history::Past;

pub(crate) type Reach = Vec<Match>;

/// A prefix in a VRF.
pub(crate) type Part = (VrfId, Prefix);

pub(crate) fn of(step: &Step, undo: &Step, spread: Spread) -> Reach {
    let mut reach: Reach = matches(step, undo, spread).collect();
    reach.sort_unstable();
    reach.dedup();
    reach
}

/// A step's reach, with repeats.
pub(crate) fn matches<'a>(
    step: &'a Step,
    undo: &'a Step,
    spread: Spread,
) -> impl Iterator<Item = Match> {
    let ops = step.ops().chain(undo.ops()).take_while(move |_| spread == Spread::Rules);
    ops.filter_map(|(_, op)| of_op(op)).chain((spread != Spread::Rules).then_some(Match::ANY))
}

/// A step that does more than change tables.
pub(crate) fn is_global(step: &Step) -> bool {
    !step.edits.is_empty() || step.intents.is_some()
}

/// What a rule that is set matches, or a route that is deleted.
pub(crate) fn of_op(op: &Op) -> Option<Match> {
    match op {
        Op::SetFilter(filter) => Some(filter.matching),
        Op::SetUnmodelled(rule) => Some(rule.matching),
        Op::SetPremise(premise) => Some(premise.claim.matching()),
        _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
    }
}

/// One range that holds the step's reach.
pub(crate) fn hull(step: &Step, undo: &Step, spread: Spread) -> Option<KeyRange> {
    if spread != Spread::Rules {
        return Some(KeyRange::ALL);
    }
    let range = |matching: Match| match matching.vrf {
        Some(vrf) => ranges_in(&matching, vrf).reduce(join).expect("a match has a family"),
        None => KeyRange::ALL,
    };
    step.ops().chain(undo.ops()).filter_map(|(_, op)| of_op(op)).map(range).reduce(join)
}

pub(crate) fn touches(reach: &[Match], scope: &Scope) -> bool {
    reach.iter().any(|matching| match matching.vrf {
        Some(vrf) => ranges_in(matching, vrf).any(|range| scope.within(range).next().is_some()),
        None => scope.ranges().iter().any(|own| {
            // If a range has a third VRF, it has the whole of its second.
            let (first, last) = (own.first.vrf.0, own.last.vrf.0);
            let vrfs = first..=last.min(first.saturating_add(1));
            vrfs.flat_map(|vrf| ranges_in(matching, VrfId(vrf)))
                .any(|range| own.intersection(&range).is_some())
        }),
    })
}

/// The part of the engine's scope that the steps touch.
pub(crate) fn scope_of(
    steps: impl IntoIterator<Item = impl Borrow<Past>>,
    engine: &Engine,
) -> Scope {
    let mut ranges = Vec::new();
    for past in steps {
        ranges.extend(
            ranges_of(&past.borrow().reach, engine.network())
                .flat_map(|range| engine.scope().within(range)),
        );
    }
    ranges.into_iter().collect()
}

/// The part of a scope that a reach touches.
pub(crate) fn within(reach: &[Match], scope: &Scope, network: &Network) -> Scope {
    ranges_of(reach, network).flat_map(|range| scope.within(range)).collect()
}

pub(crate) fn union(a: &Scope, b: &Scope) -> Scope {
    a.ranges().iter().chain(b.ranges()).copied().collect()
}

pub(crate) fn intersection(a: &Scope, b: &Scope) -> Scope {
    b.ranges().iter().flat_map(|&range| a.within(range)).collect()
}

pub(crate) fn complement(scope: &Scope) -> Scope {
    let ranges = scope.ranges();
    let firsts =
        [Some(KeyRange::ALL.first)].into_iter().chain(ranges.iter().map(|it| it.last.next()));
    let lasts = ranges.iter().map(|it| it.first.previous()).chain([Some(KeyRange::ALL.last)]);
    firsts
        .zip(lasts)
        .filter_map(|(first, last)| Some(KeyRange { first: first?, last: last? }))
        .collect()
}

pub(crate) fn overlap(a: &[Match], b: &[Match]) -> bool {
    a.iter().any(|a| b.iter().any(|b| a.overlaps(b)))
}

/// Disjoint prefixes that hold all that a reach touches in the scope.
pub(crate) fn parts(reach: &[Match], scope: &Scope, network: &Network) -> Vec<Part> {
    let slots = network.vrf_slots() as u32;
    let all = reach.iter().flat_map(|matching| {
        let vrfs = matching.vrf.map_or(0..slots, |vrf| vrf.0..vrf.0 + 1).map(VrfId);
        vrfs.flat_map(|vrf| prefixes_of(matching).map(move |prefix| (vrf, prefix)))
    });
    outermost(all.filter(|&(vrf, prefix)| scope.touches(vrf, prefix)).collect())
}

/// Prefixes that hold all that a reach touches of a part.
pub(crate) fn parts_within(reach: &[Match], (vrf, part): Part) -> impl Iterator<Item = Part> {
    let prefixes = reach.iter().filter(move |it| it.vrf.is_none_or(|own| own == vrf));
    let shared = prefixes.flat_map(prefixes_of).filter(move |prefix| prefix.overlaps(part));
    shared.map(move |prefix| (vrf, if prefix.covers(part) { part } else { prefix }))
}

/// What these parts have in common with another.
pub(crate) fn shared_parts(parts: &[Part], (vrf, part): Part) -> impl Iterator<Item = Part> {
    let shared = parts.iter().filter(move |it| it.0 == vrf && it.1.overlaps(part));
    shared.map(move |&(_, prefix)| (vrf, if prefix.covers(part) { part } else { prefix }))
}

pub(crate) fn covers(reach: &[Match], part: Part) -> bool {
    parts_within(reach, part).any(|it| it == part)
}

pub(crate) fn outermost(mut parts: Vec<Part>) -> Vec<Part> {
    parts.sort_unstable();
    parts.dedup_by(|inside, around| inside.0 == around.0 && around.1.covers(inside.1));
    parts
}

pub(crate) fn scope_of_parts(parts: impl IntoIterator<Item = Part>, scope: &Scope) -> Scope {
    let ranges = parts.into_iter().map(|(vrf, prefix)| KeyRange::of(vrf, prefix));
    ranges.flat_map(|range| scope.within(range)).collect()
}

fn ranges_of(reach: &[Match], network: &Network) -> impl Iterator<Item = KeyRange> {
    let slots = network.vrf_slots() as u32;
    reach.iter().flat_map(move |matching| {
        let whole =
            (matching.vrf.is_none() && matching.family().is_none()).then_some(KeyRange::ALL);
        let vrfs =
            matching.vrf.map_or(0..if whole.is_some() { 0 } else { slots }, |vrf| vrf.0..vrf.0 + 1);
        vrfs.flat_map(|vrf| ranges_in(matching, VrfId(vrf))).chain(whole)
    })
}

fn ranges_in(matching: &Match, vrf: VrfId) -> impl Iterator<Item = KeyRange> + use<> {
    prefixes_of(matching).map(move |prefix| KeyRange::of(vrf, prefix))
}

fn prefixes_of(matching: &Match) -> impl Iterator<Item = Prefix> + use<> {
    let (own, dst) = (matching.family(), matching.dst);
    let families =
        Family::ALL.into_iter().filter(move |&family| own.is_none_or(|own| own == family));
    families.map(move |family| dst.map_or(Prefix::all(family), |dst| dst.enclosing()))
}

fn join(a: KeyRange, b: KeyRange) -> KeyRange {
    KeyRange { first: Key::min(a.first, b.first), last: Key::max(a.last, b.last) }
}
