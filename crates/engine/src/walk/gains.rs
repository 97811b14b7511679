//! What can be told from the changed states alone, by looking downstream of each.
//!
//! Any path that differs between the sides is the same up to its first changed state. So a finding
//! is new only if some changed state gains an end, or loses "delivered". Each state is compared
//! with itself: pooling them would hide one's gain behind another's standing fault.

use std::collections::BTreeMap;

use hopcheck_core::KINDS;
use hopcheck_model::{Kind, Stage, SwitchId};
use smallvec::SmallVec;

use crate::area::changed_switches;
use crate::sets::{Bdd, Set};
use crate::store::{Ingress, Side, Sided};
use crate::walk::{Analysis, Class, Ending, Fate, Finding, Vertex, VertexId, Walker};

/// A changed state, or a switch's route lookup, as it is known on each side.
pub(crate) type Pair = Sided<Vertex>;

/// Comparing causes takes a pass over the graph for each changed state. Past this many, it is
/// cheaper to suspect them all.
const MOST_PAIRS_FOR_CAUSES: usize = 8;

/// For each kind, headers outside which it has no new finding.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Suspects {
    /// In the rows that name an entry.
    pub from_entries: [Set; 3],
    /// In the rows `on`, `at` and `dead end`.
    pub causes: [Set; 3],
}

/// Every other state of these switches takes the same steps on both sides, up to its `Routes`.
pub(crate) fn changed_pairs(
    walker: &mut Walker,
    class: &Class,
    switches: &[SwitchId],
) -> SmallVec<[Pair; 4]> {
    let views = Sided::from_fn(|side| class.plane.view(side));
    let delta = class.plane.delta();
    let mut pairs = SmallVec::new();
    for &switch in switches {
        let configs = Sided::from_fn(|side| views[side].config(switch));
        let refiltered = delta.refiltered.binary_search(&switch).is_ok();
        let actions = Sided::from_fn(|side| class.action(side, switch));
        let leaves_otherwise = delta.is_replugged(switch)
            || crate::overlay::is_entangled(class.plane)
                && crate::overlay::rewrites_at(class, switch)
            || refiltered
                && configs.before.departures.pairs(&configs.after.departures).into_iter().any(
                    |indexes| {
                        let guards = Sided::from_fn(|side| {
                            walker.guard(
                                views[side],
                                class,
                                Stage::Out,
                                Ingress { switch, index: indexes[side] },
                            )
                        });
                        guards.before != guards.after
                    },
                );
        let forwards_otherwise = leaves_otherwise || actions.before != actions.after;
        if forwards_otherwise {
            pairs.push(Sided::from_fn(|_| Vertex::Routes(switch)));
        }
        if !refiltered && configs.after.plain_ingresses {
            continue;
        }
        for indexes in configs.before.arrivals.pairs(&configs.after.arrivals) {
            let ingresses = Sided::from_fn(|side| Ingress { switch, index: indexes[side] });
            let guards =
                Sided::from_fn(|side| walker.guard(views[side], class, Stage::In, ingresses[side]));
            let barred = views.after.ingress_acl(ingresses.after).barred.is_some();
            if guards.before != guards.after
                || barred && forwards_otherwise
                || leaves_otherwise && !walker.guards.only_denies(guards.after)
            {
                pairs.push(Sided::from_fn(|side| Vertex::Ingress(ingresses[side])));
            }
        }
    }
    pairs
}

pub(crate) fn suspects(walker: &mut Walker, class: &Class, pairs: &[Pair]) -> Suspects {
    let sides = Sided::from_fn(|side| {
        Analysis::new(walker, class.plane.view(side), class, pairs.iter().map(|pair| pair[side]))
    });
    suspects_on(walker, &sides, pairs)
}

/// Each side's graph must have its half of every pair.
fn suspects_on(walker: &mut Walker, sides: &Sided<Analysis>, pairs: &[Pair]) -> Suspects {
    let stuck =
        Sided::from_fn(|side| sides[side].graph.ending_in(&mut walker.bdd, Ending::is_stuck));
    let mut suspects = Suspects::default();
    let [on, at, _] = &mut suspects.causes;
    for pair in pairs {
        let ids = Sided::from_fn(|side| sides[side].graph.id(pair[side]));
        let fates @ Sided { after, .. } = Sided::from_fn(|side| sides[side].fate(ids[side]));
        let bdd = &mut walker.bdd;
        add_gains(bdd, fates, &mut suspects.from_entries);
        // The state may have been come to over a link, and then being stuck in it is a dead end.
        bdd.grow_by_excess(at, stuck.after[ids.after], stuck.before[ids.before]);
        for (kind, gained, failing) in
            [(Kind::Loop, &mut *on, after.looping), (Kind::BlackHole, &mut *at, after.lost)]
        {
            if pairs.len() > MOST_PAIRS_FOR_CAUSES {
                walker.bdd.grow_by(gained, failing);
            } else if !failing.is_empty() && *gained != Set::ALL {
                let found =
                    Sided::from_fn(|side: Side| causes(walker, &sides[side], kind, &[ids[side]]));
                for (finding, &set) in &found.after {
                    walker.bdd.grow_by_excess(
                        gained,
                        set,
                        found.before.get(finding).copied().unwrap_or_default(),
                    );
                }
            }
        }
    }
    suspects
}

/// For a changed state, adds the headers for which an entry upstream may have a new finding.
fn add_gains(bdd: &mut Bdd, fates: Sided<Fate>, [looping, lost, inconsistent]: &mut [Set; 3]) {
    let Sided { before, after } = fates;
    bdd.grow_by_excess(looping, after.looping, before.looping);
    bdd.grow_by_excess(looping, before.delivered, after.delivered);
    bdd.grow_by_excess(lost, after.lost, before.lost);
    bdd.grow_by_excess(lost, before.delivered, after.delivered);
    bdd.grow_by_excess(inconsistent, after.delivered, before.delivered);
    bdd.grow_by_excess(inconsistent, after.denied, before.denied);
}

/// The headers for which one state gains an end or loses "delivered", reached or not.
pub(crate) fn gaining(walker: &mut Walker, sides: &Sided<Analysis>, pair: Pair) -> Set {
    let Suspects { from_entries, causes } = suspects_on(walker, sides, &[pair]);
    walker.bdd.union(&[from_entries, causes].concat())
}

/// False if the class surely has no new finding of these kinds.
pub(crate) fn may_gain(walker: &mut Walker, class: &Class, kinds: &[Kind]) -> bool {
    walker.tidy(&class.plane.settings);
    walker.bdd.allow(class.plane.settings.work_limit);
    let pairs = changed_pairs(walker, class, &changed_switches(class));
    let Suspects { from_entries, causes } = suspects(walker, class, &pairs);
    let places = (0..KINDS.len()).filter(|&place| kinds.contains(&KINDS[place]));
    let mut sets = places.flat_map(|place| [from_entries[place], causes[place]]);
    class.plane.is_edited() || sets.any(|set| class.pick(&mut walker.bdd, set).is_some())
}

/// The findings of a kind that name no entry, if paths began only at these vertices.
pub(crate) fn causes(
    walker: &mut Walker,
    analysis: &Analysis,
    kind: Kind,
    roots: &[VertexId],
) -> BTreeMap<Finding, Set> {
    match kind {
        Kind::Loop => analysis.cycle_steps(walker, roots),
        Kind::BlackHole => analysis.losses(&mut walker.bdd, roots),
        Kind::Inconsistent | Kind::Intent => BTreeMap::new(),
    }
}
