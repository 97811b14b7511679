//! Whether a step harms packets that a blind switch could send.
//!
//! Such a switch may send any header over any of its links. So the states at their far ends count as
//! one more entry, which the known tables may never lead to. In a network with rewrites it may also put
//! a packet into a tunnel, and any switch's route lookup counts too. So a header's tunnel may be in use,
//! and mustn't end elsewhere.
//!
//! Packets mustn't fare worse from there. If they fare better, no other path that they could take may deny
//! them. One packet may come to several blind switches, so those paths are all the links and the last
//! known rules of all of them. A step that sets out to deny packets is harm beside any delivery, and a
//! blind switch may have begun one.

use std::collections::BTreeSet;

use hopcheck_model::{Action, End, Kind, Match, Op, Port, Step, SwitchId};
use serde::{Deserialize, Serialize};

use crate::blind_masks::{last_fates, masking};
use crate::intents::broken_for_blind;
use crate::judge::{Expectations, changed_switches};
use crate::meet::meetings;
use crate::sets::{Bdd, Set};
use crate::store::{Plane, Side, Sided, View};
use crate::walk::{Class, Graph, Vertex, VertexId, Walker};

/// For each vertex of a graph, the headers with a path from it that ends so.
struct Fates {
    lost: Vec<Set>,
    /// Lost at a dead end, which is a fault even for an address that nothing delivers.
    stuck: Vec<Set>,
    looping: Vec<Set>,
    denied: Vec<Set>,
    delivered: Vec<Set>,
    tunnel_ends: Vec<TunnelEnd>,
}

/// A route or a filter that decapsulates, with the headers that it acts on at each vertex.
struct TunnelEnd {
    rule: (SwitchId, Action),
    seeds: Vec<(VertexId, Set)>,
}

/// The headers that fare worse from some root after the step, unexpectedly.
struct Harm {
    faulty: Set,
    /// That is a fault only if they are delivered on another path.
    denied: Set,
    /// That is a fault only if they are denied on another path, which needn't be new.
    newly_delivered: Set,
    /// They are no longer delivered from some root, expectedly or not.
    undelivered: Set,
    /// They newly reach an end of a tunnel.
    diverted: Set,
}

impl Fates {
    fn of(walker: &mut Walker, class: &Class, side: Side, graph: &Graph) -> Self {
        let tunnel_ends = TunnelEnd::all(walker, class, side, graph);
        let bdd = &mut walker.bdd;
        Self {
            tunnel_ends,
            lost: graph.ending_in(bdd, |it| it.end.is_lost()),
            stuck: graph.ending_in(bdd, |it| it.is_stuck()),
            looping: graph.looping(bdd),
            denied: graph.ending_in(bdd, |it| it.end == End::Denied),
            delivered: graph.ending_in(bdd, |it| it.end == End::Delivered),
        }
    }
}

impl TunnelEnd {
    fn all(walker: &mut Walker, class: &Class, side: Side, graph: &Graph) -> Vec<Self> {
        let deliveries = graph.endings().iter().filter(|it| it.end == End::Delivered);
        let mut vertices = Vec::from_iter(deliveries.map(|it| it.vertex));
        vertices.dedup();
        let mut all = Vec::<Self>::new();
        for (id, vertex) in vertices.into_iter().map(|id| (id, graph.vertex(id))) {
            let Some(switch) = vertex.switch().filter(|_| vertex.depth() == 0) else { continue };
            let actions = walker.actions_at(class.plane.view(side), class, vertex).0.into_iter();
            for (action, set) in actions.filter(|it| it.0.rewrite().is_some_and(|it| it.decap)) {
                let rule = (switch, action);
                match all.iter_mut().find(|it| it.rule == rule) {
                    Some(end) => end.seeds.push((id, set)),
                    None => all.push(Self { rule, seeds: vec![(id, set)] }),
                }
            }
        }
        all
    }
}

/// Where a switch's own traffic begins.
fn own_starts(view: View, switch: SwitchId) -> impl Iterator<Item = Vertex> {
    let ports = view.entry_ports(switch).chain([None]);
    ports.map(move |port| Vertex::Door(view.door(switch, port)))
}

/// The switches whose tables aren't known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Blind {
    /// In id order.
    pub switches: Vec<SwitchId>,
    /// The network has rewrites or a `decap`, in any shard. Only one shard knows where a tunnel to an address would end.
    pub may_tunnel: bool,
}

impl Blind {
    pub(crate) fn has(&self, switch: SwitchId) -> bool {
        self.switches.binary_search(&switch).is_ok()
    }
}

/// Where the known switches may get packets from blind ones.
pub(crate) struct Arrivals<'a> {
    blind: &'a Blind,
    /// Each blind switch that has a link to a known one, with the states that its links lead to.
    by_link: Vec<(SwitchId, Vec<Sided<Vertex>>)>,
    /// The states that links between two blind switches lead to, after the step.
    at_blind: Vec<Vertex>,
    /// Where a packet may come out of a tunnel.
    by_tunnel: Vec<Sided<Vertex>>,
}

impl<'a> Arrivals<'a> {
    pub fn new(plane: &Plane, blind: &'a Blind) -> Self {
        let views = Sided::from_fn(|side| plane.view(side));
        let is_there =
            |it| views.before.network.has_switch(it) && views.after.network.has_switch(it);
        let is_known = |it| is_there(it) && !blind.has(it);
        let arrivals_of = |switch| {
            let ports = views.after.network.switch(switch).ports.values();
            let arrivals = ports.filter_map(|port| {
                let Port::Link { peer, peer_port } = port else { return None };
                // The blind switch's own end may be up, whatever it has reported.
                (is_known(*peer) && !views.after.config(*peer).down.contains(peer_port)).then(
                    || {
                        Sided::from_fn(|side| {
                            Vertex::Door(views[side].door(*peer, Some(peer_port)))
                        })
                    },
                )
            });
            Some((switch, Vec::from_iter(arrivals))).filter(|it| !it.1.is_empty())
        };
        let senders = blind.switches.iter().copied().filter(|&it| is_there(it));
        let by_link = Vec::from_iter(senders.clone().filter_map(arrivals_of));
        let ports = senders.flat_map(|it| views.after.network.switch(it).ports.values());
        let at_blind = Vec::from_iter(ports.filter_map(|port| match port {
            Port::Link { peer, peer_port } if blind.has(*peer) => {
                Some(Vertex::Door(views.after.door(*peer, Some(peer_port))))
            }
            _ => None,
        }));
        let slots = if blind.may_tunnel && !by_link.is_empty() {
            plane.network().switch_slots()
        } else {
            0
        };
        let ends = (0..slots as u32).map(SwitchId).filter(|&it| is_known(it));
        let by_tunnel = ends.map(|it| Sided::from_fn(|_| Vertex::Routes(it))).collect();
        Self { blind, by_link, at_blind, by_tunnel }
    }

    pub fn is_blind(&self, switch: SwitchId) -> bool {
        self.blind.has(switch)
    }

    /// See [`meetings`]. The graph is of the side after the step.
    pub fn meetings(
        &self,
        walker: &mut Walker,
        class: &Class,
        after: &Graph,
    ) -> Vec<(VertexId, SwitchId, Set)> {
        meetings(walker, class.plane.view(Side::After), class, after, &self.blind.switches)
    }

    /// The blind ones that the network has.
    fn switches(&self, view: View) -> impl Iterator<Item = SwitchId> {
        self.blind.switches.iter().copied().filter(move |&it| view.network.has_switch(it))
    }

    /// The headers that the other blind switches could send to this one, directly or through known ones.
    fn fed_to(
        &self,
        walker: &mut Walker,
        class: &Class,
        switch: SwitchId,
        after: &Graph,
        visits: &mut usize,
    ) -> Set {
        if self.at_blind.iter().any(|it| it.switch() == Some(switch)) {
            return Set::ALL;
        }
        let others = self.by_link.iter().filter(|it| it.0 != switch).flat_map(|it| &it.1);
        let seeds = Vec::from_iter(others.map(|it| (after.id(it.after), Set::ALL)));
        if seeds.is_empty() {
            return Set::NONE;
        }
        *visits += after.len();
        let own = self.meetings(walker, class, after).into_iter().filter(|it| it.1 == switch);
        let bdd = &mut walker.bdd;
        let reached = after.forward(bdd, seeds, |_| true);
        let fed = Vec::from_iter(own.map(|(id, _, set)| bdd.and(set, reached[id])));
        bdd.union(&fed)
    }

    pub fn all(&self) -> impl Iterator<Item = Sided<Vertex>> {
        self.by_link.iter().flat_map(|it| &it.1).chain(&self.by_tunnel).copied()
    }

    pub fn by_switch(&self) -> impl Iterator<Item = (SwitchId, Vec<Sided<Vertex>>)> {
        let links = self.by_link.iter().cloned();
        // All have the same tunnels, so one stands for the rest.
        let first = self.by_link.first().filter(|_| !self.by_tunnel.is_empty());
        links.chain(first.map(|it| (it.0, self.all().collect())))
    }
}

pub(crate) struct BlindSenders<'a> {
    expectations: Expectations<'a>,
    arrivals: Arrivals<'a>,
    /// Of the filters that the step alters, and the `deny` routes that it writes.
    policy: Vec<Match>,
}

impl<'a> BlindSenders<'a> {
    pub fn new(plane: &Plane, step: &'a Step, blind: &'a Blind) -> Self {
        let denies =
            step.ops().filter(|(_, op)| matches!(op, Op::SetRoute { action: Action::Deny, .. }));
        let denies =
            denies.filter_map(|(_, op)| op.route()).map(|(vrf, dst)| Match::route(vrf, dst));
        let policy =
            denies.chain(plane.delta.filters.iter().map(|it| it.filter.matching)).collect();
        let (expectations, arrivals) = (Expectations::of(step), Arrivals::new(plane, blind));
        Self { expectations, arrivals, policy }
    }

    /// A blind switch whose packets of the class would be harmed. `graphs` are those of the `changed` states.
    pub fn harmed(
        &self,
        walker: &mut Walker,
        class: &Class,
        (changed, graphs): (&[Sided<Vertex>], &Sided<Graph>),
        visits: &mut usize,
    ) -> Option<SwitchId> {
        self.newly_faulty(walker, class, (changed, graphs), visits).or_else(|| {
            broken_for_blind(walker, class, changed, (&self.arrivals, &self.expectations), visits)
        })
    }

    fn newly_faulty(
        &self,
        walker: &mut Walker,
        class: &Class,
        (changed, graphs): (&[Sided<Vertex>], &Sided<Graph>),
        visits: &mut usize,
    ) -> Option<SwitchId> {
        let fates = Sided::from_fn(|side| Fates::of(walker, class, side, &graphs[side]));
        let Harm { faulty, denied, newly_delivered, undelivered, diverted } =
            self.harm(&mut walker.bdd, class, changed, graphs, &fates);
        let worse = walker.bdd.union(&[faulty, denied, newly_delivered, undelivered, diverted]);
        class.pick(&mut walker.bdd, worse)?;
        self.harmed_sender(walker, class, visits).or_else(|| {
            // Its tables hide a gain only by having that fate already, and a loss only by delivering.
            let Sided { before, after } = last_fates(walker, class, self.arrivals.blind);
            let bdd = &mut walker.bdd;
            let pairs = [
                (faulty, before.lost),
                (faulty, before.looping),
                (denied, before.denied),
                (newly_delivered, before.delivered),
                (undelivered, after.delivered),
            ];
            let suspects = pairs.map(|(altered, theirs)| bdd.and(altered, theirs));
            let suspects = bdd.union(&suspects);
            class.pick(bdd, suspects)?;
            masking(walker, class, suspects, (self.arrivals.blind, &self.expectations))
        })
    }

    fn harmed_sender(
        &self,
        walker: &mut Walker,
        class: &Class,
        visits: &mut usize,
    ) -> Option<SwitchId> {
        let view = class.plane.view(Side::After);
        let graphs = Sided::from_fn(|side: Side| {
            let own = self.arrivals.switches(view).flat_map(|it| own_starts(view, it));
            let own = own.chain(self.arrivals.at_blind.iter().copied());
            let roots = self.arrivals.all().map(|pair| pair[side]);
            let roots = roots.chain(own.filter(|_| side == Side::After));
            Graph::explore(walker, class.plane.view(side), class, roots)
        });
        *visits += graphs.before.len() + graphs.after.len();
        let fates = Sided::from_fn(|side| Fates::of(walker, class, side, &graphs[side]));
        let (delivered, denied) =
            self.other_paths(walker, class, (&graphs.after, &fates.after), visits);
        let bdd = &mut walker.bdd;
        let policed = self.policed(bdd, class);
        let delivered = bdd.or(delivered, policed);
        self.arrivals.by_switch().enumerate().find_map(|(place, (switch, roots))| {
            let harm = self.harm(bdd, class, &roots, &graphs, &fates);
            let closed = bdd.and(harm.denied, delivered);
            let mut harmed = bdd.or(harm.faulty, closed);
            // From all tunnels' ends, any new route would meet some ACL that is far away.
            if place < self.arrivals.by_link.len() {
                let opened = bdd.and(harm.newly_delivered, denied);
                harmed = bdd.union(&[harmed, opened, harm.diverted]);
            }
            class.pick(bdd, harmed).map(|_| switch)
        })
    }

    /// The headers whose policy the step may alter. It only leads others to standing denials.
    fn policed(&self, bdd: &mut Bdd, class: &Class) -> Set {
        let denies = |side, switch| {
            class
                .action(side, switch)
                .is_some_and(|id| *class.plane.actions.get(id) == Action::Deny)
        };
        let newly_denies = |&it: &SwitchId| denies(Side::After, it) && !denies(Side::Before, it);
        let rewrites = self.arrivals.blind.may_tunnel || !class.plane.rewrites.is_empty();
        let may_be_rewritten = rewrites && !self.policy.is_empty();
        if may_be_rewritten || changed_switches(class).iter().any(newly_denies) {
            return Set::ALL;
        }
        class.set_of(bdd, &self.policy)
    }

    /// The headers that some path from a blind switch may deliver after the step, and those that one may deny.
    fn other_paths(
        &self,
        walker: &mut Walker,
        class: &Class,
        (graph, fates): (&Graph, &Fates),
        visits: &mut usize,
    ) -> (Set, Set) {
        let (arrivals, view) = (&self.arrivals, class.plane.view(Side::After));
        let (mut delivered, mut denied) = (Set::NONE, Set::NONE);
        let by_link = arrivals.by_link.iter().flat_map(|it| &it.1).map(|it| it.after);
        for root in by_link.chain(arrivals.at_blind.iter().copied()).map(|it| graph.id(it)) {
            walker.bdd.grow_by(&mut delivered, fates.delivered[root]);
            walker.bdd.grow_by(&mut denied, fates.denied[root]);
        }
        for root in &arrivals.by_tunnel {
            walker.bdd.grow_by(&mut delivered, fates.delivered[graph.id(root.after)]);
        }
        let filtering = graph.endings().iter().filter(|it| it.by_filter);
        let filtering = BTreeSet::from_iter(filtering.map(|it| it.switch));
        for switch in arrivals.switches(view) {
            // No link takes the rest, so those are denied on all paths.
            let (sendable, on_all_links) = walker.permitted_on_links(view, class, switch);
            walker.bdd.grow_by_excess(&mut denied, sendable, on_all_links);
            // But to another blind switch's packets, all of them are just one path.
            if sendable != Set::ALL {
                let fed = arrivals.fed_to(walker, class, switch, graph, visits);
                walker.bdd.grow_by_excess(&mut denied, fed, sendable);
            }
            let bdd = &mut walker.bdd;
            // Its own `in` filter that ends one path of a state ends all of them.
            let unfiltered = filtering.contains(&switch).then(|| {
                *visits += graph.len();
                [End::Delivered, End::Denied].map(|end| {
                    graph.ending_in(bdd, |it| {
                        it.end == end && !(it.by_filter && it.switch == switch)
                    })
                })
            });
            let own =
                unfiltered.as_ref().map_or([&fates.delivered, &fates.denied], <[_; 2]>::each_ref);
            for start in own_starts(view, switch).map(|it| graph.id(it)) {
                bdd.grow_by(&mut delivered, own[0][start]);
                let own_denied = bdd.and(own[1][start], sendable);
                bdd.grow_by(&mut denied, own_denied);
            }
        }
        (delivered, denied)
    }

    fn harm(
        &self,
        bdd: &mut Bdd,
        class: &Class,
        roots: &[Sided<Vertex>],
        graphs: &Sided<Graph>,
        Sided { before, after }: &Sided<Fates>,
    ) -> Harm {
        let [mut lost, mut looping, mut denied, mut newly_delivered] = [Set::NONE; 4];
        let [mut undelivered, mut closed, mut still_lost, mut still_looping] = [Set::NONE; 4];
        for root in roots {
            let (old, new) = (graphs.before.id(root.before), graphs.after.id(root.after));
            bdd.grow_by_excess(&mut lost, after.lost[new], before.lost[old]);
            bdd.grow_by_excess(&mut lost, after.stuck[new], before.stuck[old]);
            bdd.grow_by_excess(&mut looping, after.looping[new], before.looping[old]);
            bdd.grow_by_excess(&mut denied, after.denied[new], before.denied[old]);
            bdd.grow_by_excess(&mut newly_delivered, after.delivered[new], before.delivered[old]);
            bdd.grow_by(&mut still_lost, after.lost[new]);
            bdd.grow_by(&mut still_looping, after.looping[new]);
            let own = bdd.minus(before.delivered[old], after.delivered[new]);
            bdd.grow_by(&mut undelivered, own);
            let own = bdd.and(own, after.denied[new]);
            bdd.grow_by(&mut closed, own);
        }
        // With their last delivery gone, a fault on any other path cuts them off.
        for (total, standing) in [(&mut lost, still_lost), (&mut looping, still_looping)] {
            let cut_off = bdd.and(undelivered, standing);
            bdd.grow_by(total, cut_off);
        }
        let kinds = [
            (lost, Kind::BlackHole),
            (looping, Kind::Loop),
            // The blind switch may have begun to deliver them by itself too.
            (closed, Kind::Inconsistent),
            (denied, Kind::Inconsistent),
            (newly_delivered, Kind::Inconsistent),
            (diverted(bdd, roots, graphs, (before, after)), Kind::BlackHole),
        ];
        let [lost, looping, closed, denied, newly_delivered, diverted] =
            kinds.map(|(set, kind)| {
                if set.is_empty() {
                    return set;
                }
                let unexpected = self.expectations.unexpected(bdd, class, kind, None);
                bdd.and(set, unexpected)
            });
        Harm {
            faulty: bdd.union(&[lost, looping, closed]),
            denied,
            newly_delivered,
            undelivered,
            diverted,
        }
    }
}

/// The headers that newly reach a rule that decapsulates from some root.
/// Other shards have the packets that may be inside, so none can tell how those would fare.
fn diverted(
    bdd: &mut Bdd,
    roots: &[Sided<Vertex>],
    graphs: &Sided<Graph>,
    (before, after): (&Fates, &Fates),
) -> Set {
    let mut diverted = Set::NONE;
    for end in &after.tunnel_ends {
        let former = before.tunnel_ends.iter().find(|it| it.rule == end.rule);
        let seeds = Sided { before: former.map_or(&[][..], |it| &it.seeds), after: &end.seeds };
        let leading = Sided::from_fn(|side| {
            graphs[side].backward(bdd, seeds[side].iter().copied(), |_| true)
        });
        for root in roots {
            let (old, new) = (graphs.before.id(root.before), graphs.after.id(root.after));
            let gained = bdd.minus(leading.after[new], leading.before[old]);
            bdd.grow_by(&mut diverted, gained);
        }
    }
    diverted
}
