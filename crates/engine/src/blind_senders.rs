//! Whether a step harms packets that a blind switch could send.
//!
//! Such a switch may send any header over any of its links. So the states at their far ends count as
//! one more entry, which the known tables may never lead to.

use hopcheck_model::{End, Kind, Must, Port, Step, SwitchId};

use crate::judge::Expectations;
use crate::sets::{Bdd, Set};
use crate::store::{Plane, Side, Sided};
use crate::walk::{Class, Graph, Vertex, Walker};

/// For each vertex of a graph, the headers with a path from it that ends so.
struct Fates {
    lost: Vec<Set>,
    looping: Vec<Set>,
    denied: Vec<Set>,
    delivered: Vec<Set>,
}

/// The headers that fare worse from some root after the step, unexpectedly.
struct Harm {
    faulty: Set,
    /// That is a fault only if they are delivered on another path.
    denied: Set,
    delivered: Set,
}

impl Fates {
    fn of(bdd: &mut Bdd, graph: &Graph) -> Self {
        Self {
            lost: graph.ending_in(bdd, |it| it.end.is_lost()),
            looping: graph.looping(bdd),
            denied: graph.ending_in(bdd, |it| it.end == End::Denied),
            delivered: graph.ending_in(bdd, |it| it.end == End::Delivered),
        }
    }
}

pub(crate) struct BlindSenders<'a> {
    expectations: Expectations<'a>,
    /// Each blind switch, with the states that its links lead to.
    arrivals: Vec<(SwitchId, Vec<Sided<Vertex>>)>,
}

impl<'a> BlindSenders<'a> {
    /// `blind` is sorted.
    pub fn new(plane: &Plane, step: &'a Step, blind: &[SwitchId]) -> Self {
        let views = Sided::from_fn(|side| plane.view(side));
        let is_there =
            |it| views.before.network.has_switch(it) && views.after.network.has_switch(it);
        let arrivals_of = |switch| {
            let ports = views.after.network.switch(switch).ports.values();
            let arrivals = ports.filter_map(|port| {
                let Port::Link { peer, peer_port } = port else { return None };
                let is_known = is_there(*peer) && blind.binary_search(peer).is_err();
                // The blind switch's own end may be up, whatever it has reported.
                (is_known && !views.after.config(*peer).down.contains(peer_port)).then(|| {
                    Sided::from_fn(|side| Vertex::Door(views[side].door(*peer, Some(peer_port))))
                })
            });
            (switch, arrivals.collect())
        };
        let arrivals = blind.iter().copied().filter(|&it| is_there(it)).map(arrivals_of).collect();
        Self { expectations: Expectations::of(step), arrivals }
    }

    /// A blind switch whose packets of the class would be harmed. `graphs` are those of the `changed` states.
    pub fn harmed(
        &self,
        walker: &mut Walker,
        class: &Class,
        (changed, graphs): (&[Sided<Vertex>], &Sided<Graph>),
        visits: &mut usize,
    ) -> Option<SwitchId> {
        let fates = Sided::from_fn(|side| Fates::of(&mut walker.bdd, &graphs[side]));
        let Harm { faulty, denied, .. } =
            self.harm(&mut walker.bdd, class, changed, graphs, &fates);
        let worse = walker.bdd.or(faulty, denied);
        class.pick(&mut walker.bdd, worse)?;
        let graphs = Sided::from_fn(|side: Side| {
            let roots = self.arrivals.iter().flat_map(|(_, all)| all).map(|pair| pair[side]);
            Graph::explore(walker, class.plane.view(side), class, roots)
        });
        *visits += graphs.before.len() + graphs.after.len();
        let bdd = &mut walker.bdd;
        let fates = Sided::from_fn(|side| Fates::of(bdd, &graphs[side]));
        self.arrivals.iter().find_map(|(switch, roots)| {
            let Harm { faulty, denied, delivered } = self.harm(bdd, class, roots, &graphs, &fates);
            let inconsistent = bdd.and(denied, delivered);
            let harmed = bdd.or(faulty, inconsistent);
            class.pick(bdd, harmed).map(|_| *switch)
        })
    }

    fn harm(
        &self,
        bdd: &mut Bdd,
        class: &Class,
        roots: &[Sided<Vertex>],
        graphs: &Sided<Graph>,
        Sided { before, after }: &Sided<Fates>,
    ) -> Harm {
        let [mut lost, mut looping, mut denied, mut cut_off, mut delivered] = [Set::NONE; 5];
        for root in roots {
            let (old, new) = (graphs.before.id(root.before), graphs.after.id(root.after));
            bdd.grow_by_excess(&mut lost, after.lost[new], before.lost[old]);
            bdd.grow_by_excess(&mut looping, after.looping[new], before.looping[old]);
            bdd.grow_by_excess(&mut denied, after.denied[new], before.denied[old]);
            let undelivered = bdd.minus(before.delivered[old], after.delivered[new]);
            for (total, own) in [(&mut lost, after.lost[new]), (&mut looping, after.looping[new])] {
                let own = bdd.and(undelivered, own);
                bdd.grow_by(total, own);
            }
            bdd.grow_by(&mut cut_off, undelivered);
            bdd.grow_by(&mut delivered, after.delivered[new]);
        }
        let unexpected = |bdd: &mut Bdd, set: Set, kind, intent| {
            if set.is_empty() {
                return set;
            }
            let unexpected = self.expectations.unexpected(bdd, class, kind, intent);
            bdd.and(set, unexpected)
        };
        let mut faults = vec![
            unexpected(bdd, lost, Kind::BlackHole, None),
            unexpected(bdd, looping, Kind::Loop, None),
        ];
        let intents = class.plane.intents.declared.iter().filter(|_| !cut_off.is_empty());
        for intent in intents.filter(|it| it.must == Must::Reach) {
            let (own, except) =
                (class.set_of(bdd, [&intent.matching]), class.set_of(bdd, &intent.except));
            let own = bdd.minus(own, except);
            let broken = bdd.and(own, cut_off);
            faults.push(unexpected(bdd, broken, Kind::Intent, Some(&intent.id)));
        }
        let denied = unexpected(bdd, denied, Kind::Inconsistent, None);
        Harm { faulty: bdd.union(&faults), denied, delivered }
    }
}
