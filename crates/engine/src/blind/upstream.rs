//! Where packets may come to the changed states from.
//!
//! A path is the same on both sides of the step up to its first changed state, so only the side after is walked.

use foldhash::HashSet;
use hopcheck_model::{Port, SwitchId};

use super::{Blind, first_met};
use crate::sets::Set;
use crate::store::{Plane, Side, View};
use crate::walk::{Class, Graph, Vertex, Walker};

/// All that some roots lead to.
pub(crate) struct Upstream<'a> {
    class: &'a Class<'a>,
    roots: Vec<Vertex>,
    graph: Graph,
}

impl<'a> Upstream<'a> {
    pub fn new(walker: &mut Walker, class: &'a Class<'a>, roots: Vec<Vertex>) -> Self {
        let view = class.plane.view(Side::After);
        Self { graph: Graph::explore(walker, view, class, roots.iter().copied()), class, roots }
    }

    /// For each root, the headers that it brings to a changed state which is listed with them.
    ///
    /// A changed route lookup speaks for all that lies behind it, so a path counts no further. That lets a
    /// step lay a new way and turn packets onto it. A changed ingress may stand for unchanged states too.
    pub fn bringing(&self, walker: &mut Walker, states: &[(Vertex, Set)]) -> Vec<Set> {
        let seeds = states.iter().filter_map(|&(state, set)| Some((self.graph.find(state)?, set)));
        let lookups = states.iter().map(|&(state, _)| state);
        let lookups = HashSet::from_iter(lookups.filter(|it| matches!(it, Vertex::Routes(_))));
        let is_passable = |id| !lookups.contains(&self.graph.vertex(id));
        let sets = self.graph.backward(&mut walker.bdd, seeds, is_passable);
        self.roots.iter().map(|&root| sets[self.graph.id(root)]).collect()
    }

    /// Whether some root leads any of these headers into a cycle.
    pub fn has_a_loop(&self, walker: &mut Walker, headers: Set) -> bool {
        let all = self.graph.looping(&mut walker.bdd);
        let own = Vec::from_iter(self.roots.iter().map(|&root| all[self.graph.id(root)]));
        let own = walker.bdd.union(&own);
        let looping = walker.bdd.and(own, headers);
        self.class.pick(&mut walker.bdd, looping).is_some()
    }

    /// A blind switch that some root leads to, with the headers that are given for that root.
    pub fn first_met(&self, walker: &mut Walker, sets: &[Set], blind: &Blind) -> Option<SwitchId> {
        let seeds = self.roots.iter().zip(sets).map(|(&root, &set)| (self.graph.id(root), set));
        let view = self.class.plane.view(Side::After);
        first_met(walker, view, self.class, &self.graph, seeds, blind)
    }
}

/// The states of known switches at which a blind one's packets may arrive, with any header.
pub(crate) struct Arrivals<'a> {
    blind: &'a Blind,
    by_link: Vec<(SwitchId, Vertex)>,
}

impl<'a> Arrivals<'a> {
    pub fn new(plane: &Plane, blind: &'a Blind) -> Self {
        let view = plane.view(Side::After);
        let senders = blind.switches.iter().filter(|&&it| view.network.has_switch(it));
        let by_link = senders.flat_map(|&sender| {
            view.network.switch(sender).ports.values().filter_map(move |port| match port {
                // The blind switch's own end may be up, whatever it has reported.
                Port::Link { peer, peer_port }
                    if !blind.has(*peer) && !view.is_down(*peer, peer_port) =>
                {
                    Some((sender, Vertex::Ingress(view.ingress(*peer, Some(peer_port)))))
                }
                _ => None,
            })
        });
        Self { blind, by_link: by_link.collect() }
    }

    pub fn by_link(&self) -> impl Iterator<Item = Vertex> {
        self.by_link.iter().map(|&(_, state)| state)
    }

    /// A blind switch that could send to one of these states a header that is listed with it.
    pub fn sender_of(
        &self,
        walker: &mut Walker,
        class: &Class,
        states: &[(Vertex, Set)],
    ) -> Option<SwitchId> {
        let mut sent = self.sent_to(walker, class, states).into_iter();
        sent.find_map(|(sender, set)| class.pick(&mut walker.bdd, set).map(|_| sender))
    }

    /// For each arrival, its blind switch and the headers that it brings to a state which is listed with them.
    ///
    /// Where packets can be rewritten, that is any state but an edge port's: a header may be made of
    /// another on the way, and neither this class nor this shard need know of that one.
    pub fn sent_to(
        &self,
        walker: &mut Walker,
        class: &Class,
        states: &[(Vertex, Set)],
    ) -> Vec<(SwitchId, Set)> {
        let mut roots = self.by_link.clone();
        if let Some(sender) = self.blind.any().filter(|_| self.blind.may_tunnel) {
            let view = class.plane.view(Side::After);
            let mut switches = Vec::from_iter(states.iter().filter_map(|(it, _)| it.switch()));
            switches.dedup();
            let inner = switches.into_iter().flat_map(|switch| inner_states(view, switch));
            roots.extend(inner.map(|state| (sender, state)));
        }
        let (senders, roots): (Vec<_>, _) = roots.into_iter().unzip();
        let brought = Upstream::new(walker, class, roots).bringing(walker, states);
        senders.into_iter().zip(brought).collect()
    }
}

/// The switch's route lookup, and its states at the ends of links.
fn inner_states(view: View, switch: SwitchId) -> Vec<Vertex> {
    if !view.network.has_switch(switch) {
        return Vec::new();
    }
    let ports = view.network.switch(switch).ports.iter();
    let linked = ports.filter(|(_, faces)| matches!(faces, Port::Link { .. }));
    let ingresses = linked.map(|(port, _)| Vertex::Ingress(view.ingress(switch, Some(port))));
    ingresses.chain([Vertex::Routes(switch)]).collect()
}
