//! Compares how packets can end from each changed state, before a step and after it.

use std::collections::BTreeMap;

use hopcheck_model::{Action, End, Kind, SwitchId};

use crate::judge::Expectations;
use crate::sets::{Bdd, Set};
use crate::store::Sided;
use crate::walk::{Analysis, Ending, Finding, Vertex, VertexId, Walker};

/// The headers for which a state upstream of this one may have a new and unexpected finding.
pub(crate) struct Altered {
    /// After the step.
    pub state: Vertex,
    /// All of them.
    pub any: Set,
    /// They are lost at another switch, or newly come to a dead end.
    pub lost: Set,
    /// They newly loop, or take another step of a cycle.
    pub looping: Set,
    /// They lose a delivery, for which a black hole is expected and no loop. These aren't in `any`.
    pub cut_off: Set,
    /// They come to a `decap`, altered or not. Other classes have the packets that may be inside.
    pub tunnelled: Set,
}

pub(super) fn altered(
    walker: &mut Walker,
    sides: &Sided<Analysis>,
    changed: &[Sided<Vertex>],
    expectations: &Expectations,
) -> Vec<Altered> {
    let class = sides.after.class;
    let [loops, black_holes, inconsistencies] = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent]
        .map(|kind| expectations.unexpected(&mut walker.bdd, class, kind, None));
    let exits = Sided::from_fn(|side| Exits::of(walker, &sides[side]));
    let compare = |pair: &Sided<Vertex>| {
        let Sided { before, after } = Sided::from_fn(|side| {
            Ends::from(walker, &sides[side], &exits[side], sides[side].graph.id(pair[side]))
        });
        let bdd = &mut walker.bdd;
        let mut looping = gained(bdd, &before.cycle_steps, &after.cycle_steps);
        bdd.grow_by_excess(&mut looping, after.looping, before.looping);
        let mut lost = gained(bdd, &before.losses, &after.losses);
        bdd.grow_by_excess(&mut lost, after.stuck, before.stuck);
        // At another end of a tunnel, the packets inside may fare in any way.
        let new_ends = gained(bdd, &before.tunnel_ends, &after.tunnel_ends);
        let mut undelivered = gained(bdd, &after.tunnel_ends, &before.tunnel_ends);
        bdd.grow_by(&mut undelivered, new_ends);
        bdd.grow_by_excess(&mut undelivered, before.delivered, after.delivered);
        let mut unlike = new_ends;
        bdd.grow_by_excess(&mut unlike, after.denied, before.denied);
        bdd.grow_by_excess(&mut unlike, after.delivered, before.delivered);
        let cut_off = bdd.minus(undelivered, black_holes);
        let [cut_off, looping, lost, undelivered, unlike] = [
            (cut_off, loops),
            (looping, loops),
            (lost, black_holes),
            (undelivered, black_holes),
            (unlike, inconsistencies),
        ]
        .map(|(set, unexpected)| bdd.and(set, unexpected));
        Altered {
            state: pair.after,
            any: bdd.union(&[looping, lost, undelivered, unlike]),
            lost,
            looping,
            cut_off,
            tunnelled: bdd.union(&Vec::from_iter(after.tunnel_ends.into_values())),
        }
    };
    changed.iter().map(compare).collect()
}

/// The headers that are in some set of `new`, and not in that of `old` under the same key.
fn gained<K: Ord>(bdd: &mut Bdd, old: &BTreeMap<K, Set>, new: &BTreeMap<K, Set>) -> Set {
    let mut all = Set::NONE;
    for (key, &set) in new {
        bdd.grow_by_excess(&mut all, set, old.get(key).copied().unwrap_or_default());
    }
    all
}

/// A route or a filter that decapsulates.
type TunnelEnd = (SwitchId, Action);

/// The headers with a path from one state that ends so.
struct Ends {
    /// Other than by a `decap`.
    delivered: Set,
    tunnel_ends: BTreeMap<TunnelEnd, Set>,
    denied: Set,
    losses: BTreeMap<Finding, Set>,
    /// Lost in a way that is a dead end if the packet has crossed a link, if only upstream.
    stuck: Set,
    looping: Set,
    cycle_steps: BTreeMap<Finding, Set>,
}

impl Ends {
    fn from(walker: &mut Walker, side: &Analysis, exits: &Exits, state: VertexId) -> Self {
        let (fate, tunnel_ends) = (side.fate(state), exits.tunnel_ends.iter());
        Self {
            delivered: exits.delivered[state],
            tunnel_ends: tunnel_ends.map(|(end, sets)| (end.clone(), sets[state])).collect(),
            denied: fate.denied,
            losses: side.losses(&mut walker.bdd, &[state]),
            stuck: exits.stuck[state],
            looping: fate.looping,
            cycle_steps: side.cycle_steps(walker, &[state]),
        }
    }
}

/// Those of [`Ends`] that an [`Analysis`] lacks, for every vertex.
struct Exits {
    delivered: Vec<Set>,
    tunnel_ends: BTreeMap<TunnelEnd, Vec<Set>>,
    stuck: Vec<Set>,
}

impl Exits {
    fn of(walker: &mut Walker, Analysis { view, class, graph, .. }: &Analysis) -> Self {
        let (mut delivered, mut tunnel_ends) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for ending in graph.endings().iter().filter(|it| it.end == End::Delivered) {
            let (vertex, mut rest) = (graph.vertex(ending.vertex), ending.set);
            // A packet that has no outer header is delivered by a `decap`.
            if vertex.depth() == 0 {
                for (action, set) in walker.actions_at(*view, class, vertex).0 {
                    if action.rewrite().is_some_and(|it| it.decap) {
                        rest = walker.bdd.minus(rest, set);
                        let seeds = tunnel_ends.entry((ending.switch, action)).or_default();
                        seeds.push((ending.vertex, set));
                    }
                }
            }
            delivered.push((ending.vertex, rest));
        }
        let bdd = &mut walker.bdd;
        let stuck = graph.ending_in(bdd, Ending::is_stuck);
        let mut leading_to = |seeds| graph.backward(bdd, seeds, |_| true);
        Self {
            delivered: leading_to(delivered),
            tunnel_ends: tunnel_ends.into_iter().map(|(end, it)| (end, leading_to(it))).collect(),
            stuck,
        }
    }
}
