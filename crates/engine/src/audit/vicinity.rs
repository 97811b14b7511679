//! Finds the part of a network that matters to some root causes, so that a class needn't be walked from all starts.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use hopcheck_core::Cause;
use hopcheck_model::{End, Kind, Name, Op, Port, Step, SwitchId};

use super::deliveries::states_of;
use crate::Engine;
use crate::area::changed_switches;
use crate::overlay::rewriters;
use crate::sets::{Bdd, Set};
use crate::store::{Side, Sided, View};
use crate::walk::{Analysis, Class, Target, Vertex, Walker};

/// With more switches upstream, or more causes downstream, little would be saved.
const MOST_SWITCHES: usize = 256;
const MOST_CAUSES: usize = 32;

/// A switch with no live link. No other switch's rules bear on what it loses.
pub struct Isolated {
    switch: SwitchId,
    peers: BTreeSet<SwitchId>,
}

impl Engine {
    pub fn isolated(&self, name: &Name) -> Option<Isolated> {
        let view = self.plane.view(Side::After);
        let switch = view.network.switch_id(name).filter(|&it| is_isolated(view, it))?;
        Some(Isolated { switch, peers: view.far_ends(switch).collect() })
    }
}

impl Isolated {
    pub fn is_untouched_by(&self, step: &Step) -> bool {
        let may_open = |op: &Op| matches!(op, Op::SetPort { up: true, .. } | Op::Clear);
        let touches = |(id, op)| id == self.switch || may_open(op) && self.peers.contains(&id);
        step.edits.is_empty() && !step.ops().any(touches)
    }
}

pub(super) fn is_isolated(view: View, switch: SwitchId) -> bool {
    view.network.switch(switch).ports.iter().all(|(name, port)| match port {
        Port::Link { peer, peer_port } => {
            view.is_down(switch, name) || view.is_down(*peer, peer_port)
        }
        _ => true,
    })
}

/// These switches, and all whose packets may come to one in the list, on either side of the step and in any
/// form. `None` if they are many.
pub(super) fn upstream(
    walker: &mut Walker,
    class: &Class,
    switches: impl IntoIterator<Item = SwitchId>,
) -> Option<BTreeSet<SwitchId>> {
    // The search follows only the class's own routes, and a rewritten packet may take any.
    let mut all = BTreeSet::from_iter(switches.into_iter().chain(rewriters(class)));
    let mut open = Vec::from_iter(all.iter().copied());
    while let Some(switch) = open.pop() {
        if all.len() > MOST_SWITCHES {
            return None;
        }
        for side in Side::BOTH {
            let view = class.plane.view(side);
            if !view.network.has_switch(switch) {
                continue;
            }
            for &peer in &view.config(switch).peers {
                let ecmp_set = walker.ecmp_sets.of_route(view, class.action(side, peer));
                let sends_here = (walker.ecmp_sets.next_hops(ecmp_set))
                    .any(|it| matches!(it.to, Target::Ingress(own) if own.switch == switch))
                    || class.may_be_steered(view, peer) && !is_isolated(view, switch);
                open.extend((sends_here && all.insert(peer)).then_some(peer));
            }
        }
    }
    Some(all)
}

/// What a step does to the paths from its changed switches. Up to the first of those, a path is the same.
#[derive(Default)]
pub(super) struct Shift {
    /// The causes to which some state has come to lead more headers, and those to which one leads fewer.
    pub gaining: Vec<Cause>,
    pub losing: Vec<Cause>,
    /// The switches from which more is delivered.
    pub delivering: BTreeSet<SwitchId>,
    pub delivers_less: bool,
    pub has_a_loop: bool,
    /// Some state no longer leads a header to any black hole that isn't excused for it.
    pub ends_a_mistake: bool,
}

/// Each changed switch's distinct states, which all classes of a step share.
#[derive(Default)]
pub(super) struct States(HashMap<SwitchId, Vec<Sided<Vertex>>>);

impl Shift {
    /// `None` for an edit, which adds and removes states, and if there are too many causes.
    pub fn of(
        walker: &mut Walker,
        class: &Class,
        States(known): &mut States,
        excused: impl Fn(&mut Bdd, &Cause) -> Set,
    ) -> Option<Self> {
        (!class.plane.is_edited()).then_some(())?;
        let (views, mut states) = (Sided::from_fn(|side| class.plane.view(side)), Vec::new());
        for switch in changed_switches(class) {
            let own = known.entry(switch).or_insert_with(|| {
                let mut all = Vec::new();
                for state in states_of(views.after, &[switch]) {
                    let own = Sided::from_fn(|side| state.vertex(views[side]));
                    all.extend((!all.contains(&own)).then_some(own));
                }
                all
            });
            states.extend(own.iter().map(|&it| (switch, it)));
        }
        let sides = Sided::from_fn(|side| {
            Analysis::new(walker, views[side], class, states.iter().map(|it| it.1[side]))
        });
        let ids = |own: Sided<Vertex>| Sided::from_fn(|side| sides[side].graph.id(own[side]));
        let states = Vec::from_iter(states.into_iter().map(|(switch, own)| (switch, ids(own))));

        let (mut shift, bdd) = (Self::default(), &mut walker.bdd);
        for &(switch, own) in &states {
            let [old, new] = Side::BOTH.map(|side| sides[side].fate(own[side]));
            let is_more = !bdd.minus(new.delivered, old.delivered).is_empty();
            shift.delivering.extend(is_more.then_some(switch));
            shift.delivers_less |= !bdd.minus(old.delivered, new.delivered).is_empty();
            shift.has_a_loop |= !old.looping.is_empty() || !new.looping.is_empty();
        }
        let mut causes = BTreeMap::<_, Sided<Vec<_>>>::new();
        for side in Side::BOTH {
            let endings = sides[side].graph.endings().iter();
            for ending in endings.filter(|it| it.end.is_lost() || it.end == End::Denied) {
                let own = causes.entry(sides[side].cause_of(ending)).or_default();
                own[side].push((ending.vertex, ending.set));
            }
        }
        (causes.len() <= MOST_CAUSES).then_some(())?;
        let mut mistaken = vec![[Set::NONE; 2]; states.len()];
        for (cause, seeds) in causes {
            let leads_there = Sided::from_fn(|side| {
                sides[side].graph.backward(bdd, seeds[side].iter().copied(), |_| true)
            });
            let (mut more, mut fewer) = (Set::NONE, Set::NONE);
            let spared =
                if cause.kind() == Kind::BlackHole { excused(bdd, &cause) } else { Set::ALL };
            for ((_, own), [was, is]) in states.iter().zip(&mut mistaken) {
                let [old, new] = Side::BOTH.map(|side| leads_there[side][own[side]]);
                bdd.grow_by_excess(&mut more, new, old);
                bdd.grow_by_excess(&mut fewer, old, new);
                bdd.grow_by_excess(was, old, spared);
                bdd.grow_by_excess(is, new, spared);
            }
            shift.gaining.extend((!more.is_empty()).then(|| cause.clone()));
            shift.losing.extend((!fewer.is_empty()).then_some(cause));
        }
        shift.ends_a_mistake = mistaken.into_iter().any(|[was, is]| !bdd.minus(was, is).is_empty());
        Some(shift)
    }
}

/// Of an ending's cause.
pub(super) fn switch_of(cause: &Cause) -> SwitchId {
    match *cause {
        Cause::Loss(switch, ..) | Cause::LeakedLoss(switch) | Cause::Deny(switch, _) => switch,
        Cause::Cycle(_) => unreachable!("a cycle has no ending"),
    }
}
