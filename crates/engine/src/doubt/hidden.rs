//! Whether an unmodelled rule may hide a new finding of the open step.
//!
//! It may if a packet whose handling the step alters can go on from there, before or after, to a
//! switch that has a rule for it. The rule may also lie upstream, since it may send its packets
//! anywhere. So it counts too if an altered state's ends differ for a header that may meet one.
//!
//! Every question is about one header's own packets, and the rules that match them. A shard has all
//! of those, so no answer depends on what else it holds.

use std::collections::BTreeSet;

use hopcheck_model::{Intent, Must, SwitchId};

use super::altered::Altered;
use super::firm::all_switches;
use super::roam::{Roaming, meeting, states};
use crate::judge::{Area, HALVING_FACTOR, areas, gaining};
use crate::overlay;
use crate::sets::Set;
use crate::store::{Dest, Door, Plane, Side, Sided};
use crate::walk::{Analysis, Class, Mask, Spot, Vertex, Walker};

pub(super) fn may_hide_a_finding(plane: &Plane, walker: &mut Walker, rules: &Mask) -> bool {
    let ruled =
        rules.matches().flat_map(|it| Area::of(plane, it).chain(overlay::riding_on(plane, it)));
    let doubted = outermost(ruled.map(|area| area.dest));
    let is_altered = |end| {
        walker.tidy(&plane.settings);
        walker.bdd.allow(plane.settings.work_limit);
        plane.delta.edited
            || !Altered::as_they_start(walker, &Class::over(plane, end), Set::ALL).is_empty()
            || walker.bdd.exhausted()
    };
    let riders = outermost(overlay::riders_through(plane, is_altered));
    let changed = areas(plane);
    let pairs = changed.iter().flat_map(|area| doubted.iter().map(move |&dest| (area, dest)));
    let common = pairs.filter_map(|(area, dest)| match dest {
        _ if area.dest.contains(dest) => Some(Area { dest, ..*area }),
        _ => dest.contains(area.dest).then_some(*area),
    });
    let existing = common.filter(|area| plane.network().has_vrf(area.dest.vrf));
    existing.flat_map(|area| area.classes(plane)).any(|class| {
        let after = riders.partition_point(|it| it.last() < class.dest.first());
        let rides = riders.get(after).is_some_and(|it| it.first() <= class.dest.last());
        let mut hides = false;
        let cuts = class.in_pieces(HALVING_FACTOR, |piece, steps| {
            walker.tidy(&plane.settings);
            walker.bdd.allow(steps);
            hides = hides || may_hide_in(walker, piece, rules, rides);
            hides || !walker.bdd.exhausted()
        });
        hides || cuts.is_none()
    })
}

/// Those that no other holds, sorted.
fn outermost(dests: impl Iterator<Item = Dest>) -> Vec<Dest> {
    let mut dests = Vec::from_iter(dests);
    dests.sort_unstable();
    dests.dedup_by(|inside, around| around.contains(*inside));
    dests
}

/// `rides` is false if the step alters none of the class's packets after a rewrite.
fn may_hide_in(walker: &mut Walker, class: &Class, rules: &Mask, rides: bool) -> bool {
    let (plane, is_rewritten) = (class.plane, class.plane.rewrites.meets(class.dest));
    let matched = Sided::from_fn(|side| meeting(walker, (plane.view(side), class), rules));
    let matched = walker.bdd.or(matched.before, matched.after);
    let among = if is_rewritten { Set::ALL } else { matched };
    let mut altered = Altered::as_they_start(walker, class, among);
    let Some(mut exposed) = exposure(walker, class, rules, &altered) else { return true };
    if !plane.view(Side::Before).network.has_vrf(class.dest.vrf) {
        exposed = Set::ALL;
    }
    let mut hidden = walker.bdd.and(exposed, matched);
    if class.pick(&mut walker.bdd, hidden).is_some() {
        return true;
    }
    let spread = named_by(walker, class, |intent| intent.must == Must::Spread);
    if !is_rewritten || !rides && exposed.is_empty() && spread.is_empty() {
        return false;
    }
    // A path is the same on both sides up to its first altered state, so one side shows them all.
    let (view, changed) = (plane.view(Side::After), changed_anywhere(class));
    let roaming = Roaming::new(walker, (view, class), rules, &overlay::rewriters(class), &changed);
    let rewritten = Altered::after_rewrites(walker, class, &roaming, &changed);
    let Some(more) = exposure(walker, class, rules, &rewritten) else { return true };
    let bdd = &mut walker.bdd;
    let (exposed, doubted) = (bdd.or(exposed, more), roaming.doubted(bdd, matched));
    hidden = bdd.and(exposed, doubted);
    // `spread` counts a switch's ports after all of its rewrites, wherever they lead.
    altered.extend(rewritten);
    for own in altered {
        let met = bdd.and(spread, roaming.met.get(&own.switch).copied().unwrap_or_default());
        let set = bdd.and(met, own.at_doors);
        bdd.grow_by(&mut hidden, set);
    }
    class.pick(bdd, hidden).is_some()
}

/// The switches at which the step may alter any packet, sorted and distinct.
fn changed_anywhere(class: &Class) -> Vec<SwitchId> {
    let delta = &class.plane.delta;
    if delta.edited {
        return all_switches(class, &[]);
    }
    let rerouted = delta.routes.iter().map(|edit| &edit.switch);
    let all = rerouted.chain(&delta.refiltered).chain(&delta.replugged).copied();
    BTreeSet::from_iter(all).into_iter().collect()
}

/// The altered headers that might have a new finding if they came to these states. `None` if one can
/// go on from there to a rule.
fn exposure(walker: &mut Walker, class: &Class, rules: &Mask, altered: &[Altered]) -> Option<Set> {
    if altered.is_empty() {
        return Some(Set::NONE);
    }
    let (plane, mut meeting) = (class.plane, Set::NONE);
    let sides = Sided::from_fn(|side| {
        let view = plane.view(side);
        let roots = altered.iter().flat_map(|it| states(view, it.switch, it.stack));
        let analysis = Analysis::new(walker, view, class, roots);
        let unsure = analysis.unsure(walker, rules);
        for own in altered {
            for root in states(view, own.switch, own.stack) {
                let set = walker.bdd.and(own.at_state(root), unsure[analysis.graph.id(root)]);
                walker.bdd.grow_by(&mut meeting, set);
            }
        }
        analysis
    });
    class.pick(&mut walker.bdd, meeting).is_none().then_some(())?;
    // An edit can make an entry of any state, and these intents tell paths apart that end alike.
    let told_apart = match plane.delta.edited {
        true => Set::ALL,
        false => named_by(walker, class, |intent| intent.to.is_some() || !intent.via.is_empty()),
    };
    let mut exposed = Set::NONE;
    for own @ &Altered { switch, stack, .. } in altered {
        let arrivals = Sided::from_fn(|side| &plane.view(side).config(switch).arrivals);
        let doors = arrivals.before.pairs(arrivals.after).into_iter();
        let doors =
            doors.map(|it| Sided::from_fn(|side| Spot::Door(Door { switch, index: it[side] })));
        for spots in doors.chain([Sided::from_fn(|_| Spot::Routes(switch))]) {
            let pair = Sided::from_fn(|side| Vertex::at(stack, spots[side]));
            let gaining =
                if told_apart == Set::ALL { Set::ALL } else { gaining(walker, &sides, pair) };
            let either = walker.bdd.or(gaining, told_apart);
            let set = walker.bdd.and(own.at_state(pair.after), either);
            walker.bdd.grow_by(&mut exposed, set);
        }
    }
    Some(exposed)
}

/// The class's headers that such an intent matches.
fn named_by(walker: &mut Walker, class: &Class, is_such: impl Fn(&Intent) -> bool) -> Set {
    let intents = class.plane.intents.declared.iter().filter(|intent| is_such(intent));
    class.set_of(&mut walker.bdd, intents.map(|intent| &intent.matching))
}
