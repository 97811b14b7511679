//! Whether an unmodelled rule may hide a new finding of the open step.
//!
//! It may if a packet whose handling the step alters can go on from there, before or after, to a
//! switch that has a rule for it. The rule may also lie upstream, since it may send its packets
//! anywhere. So it counts too if an altered state's ends differ for a header that may meet one.
//!
//! Every question is about one header's own packets, and the rules that match them. A shard has all
//! of those, so no answer depends on what else it holds.

use foldhash::HashMap;
use hopcheck_model::{Must, SwitchId};

use super::altered::Altered;
use super::roam::{Roaming, doubted, states};
use crate::judge::{Area, HALVING_FACTOR, areas, gaining, own_changed_switches};
use crate::overlay;
use crate::sets::Set;
use crate::store::{Door, Plane, Side, Sided, StackId};
use crate::walk::{Analysis, Class, Mask, Spot, Vertex, Walker};

pub(super) fn may_hide_a_finding(plane: &Plane, walker: &mut Walker, rules: &Mask) -> bool {
    let matches = rules.rules.values().flatten();
    let ruled = matches.flat_map(|it| Area::of(plane, it).chain(overlay::riding_on(plane, it)));
    let mut doubted: Vec<_> = ruled.map(|area| area.dest).collect();
    doubted.sort_unstable();
    doubted.dedup_by(|inside, around| around.contains(*inside));
    let changed = areas(plane);
    let pairs = changed.iter().flat_map(|area| doubted.iter().map(move |&dest| (area, dest)));
    let common = pairs.filter_map(|(area, dest)| match dest {
        _ if area.dest.contains(dest) => Some(Area { dest, ..*area }),
        _ => dest.contains(area.dest).then_some(*area),
    });
    let existing = common.filter(|area| plane.network().has_vrf(area.dest.vrf));
    existing.flat_map(|area| area.classes(plane)).any(|class| {
        let mut hides = false;
        let cuts = class.in_pieces(HALVING_FACTOR, |piece, steps| {
            walker.tidy(&plane.settings);
            walker.bdd.allow(steps);
            hides = hides || may_hide_in(walker, piece, rules);
            hides || !walker.bdd.exhausted()
        });
        hides || cuts.is_none()
    })
}

fn may_hide_in(walker: &mut Walker, class: &Class, rules: &Mask) -> bool {
    let plane = class.plane;
    let changed = own_changed_switches(class).into_iter();
    let plain = changed.filter_map(|it| Altered::at(walker, class, it, StackId::PLAIN, Set::ALL));
    let mut altered: Vec<_> = plain.collect();
    if hides(walker, class, rules, &altered, &HashMap::default()) {
        return true;
    }
    if !plane.rewrites.meets(class.dest) || altered.is_empty() && !plane.delta.entangled {
        return false;
    }
    // A path is the same on both sides up to its first altered state, so one side shows them all.
    let (view, rewriters) = (plane.view(Side::After), overlay::rewriters(class));
    let roaming = Roaming::new(walker, (view, class), rules, &rewriters);
    if plane.delta.entangled {
        altered.extend(Altered::after_rewrites(walker, class, &roaming));
    }
    hides(walker, class, rules, &altered, &roaming.met)
}

/// `met` has, by switch, the headers that may meet a rule there after a rewrite.
fn hides(
    walker: &mut Walker,
    class: &Class,
    rules: &Mask,
    altered: &[Altered],
    met: &HashMap<SwitchId, Set>,
) -> bool {
    let plane = class.plane;
    let is_new = !plane.view(Side::Before).network.has_vrf(class.dest.vrf);
    if altered.is_empty() && !is_new {
        return false;
    }
    let doubted = doubted(walker, class, rules, met);
    if is_new {
        return class.pick(&mut walker.bdd, doubted).is_some();
    }
    let mut hidden = Set::NONE;
    let sides = Sided::from_fn(|side| {
        let view = plane.view(side);
        let roots = altered.iter().flat_map(|it| states(view, it.switch, it.stack));
        let analysis = Analysis::new(walker, view, class, roots);
        let unsure = analysis.unsure(walker, rules);
        for own in altered {
            for root in states(view, own.switch, own.stack) {
                let set = walker.bdd.and(own.at_state(root), unsure[analysis.graph.id(root)]);
                walker.bdd.grow_by(&mut hidden, set);
            }
        }
        analysis
    });
    if class.pick(&mut walker.bdd, hidden).is_some() {
        return true;
    }
    // These intents tell paths apart that have the same end.
    let placed = plane.intents.declared.iter().filter(|it| it.to.is_some() || !it.via.is_empty());
    let placed = class.set_of(&mut walker.bdd, placed.map(|intent| &intent.matching));
    let spread = plane.intents.declared.iter().filter(|it| it.must == Must::Spread);
    let spread = class.set_of(&mut walker.bdd, spread.map(|intent| &intent.matching));
    altered.iter().any(|own| {
        let Altered { switch, stack, .. } = *own;
        let spread_here = walker.bdd.and(spread, met.get(&switch).copied().unwrap_or_default());
        let told_apart = walker.bdd.or(placed, spread_here);
        let arrivals = Sided::from_fn(|side| &plane.view(side).config(switch).arrivals);
        let doors = arrivals.before.pairs(arrivals.after).into_iter();
        let doors =
            doors.map(|it| Sided::from_fn(|side| Spot::Door(Door { switch, index: it[side] })));
        doors.chain([Sided::from_fn(|_| Spot::Routes(switch))]).any(|spots| {
            let pair = Sided::from_fn(|side| Vertex::at(stack, spots[side]));
            let mut set = walker.bdd.and(own.at_state(pair.after), doubted);
            // An edit can make an entry of any state.
            if !plane.delta.edited && !set.is_empty() {
                let gaining = gaining(walker, &sides, pair);
                let exposed = walker.bdd.or(gaining, told_apart);
                set = walker.bdd.and(set, exposed);
            }
            class.pick(&mut walker.bdd, set).is_some()
        })
    })
}
