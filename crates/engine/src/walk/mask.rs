//! A graph without the steps and endings that rest on switches whose tables are in doubt.

use foldhash::HashMap;
use hopcheck_model::{End, Hook, Match, Name, SwitchId};

use super::cycles::Components;
use super::graph::Arrow;
use super::rewrite::{Effect, Packet};
use super::{Analysis, Class, Ending, Graph, Spot, Target, Vertex, VertexId, Walker};
use crate::sets::Set;
use crate::store::{StackId, View};

/// What is in doubt.
#[derive(Clone, Default)]
pub(crate) struct Mask {
    /// The outermost headers that each switch may handle otherwise than its tables say, if they come
    /// to the hook.
    pub rules: HashMap<SwitchId, Vec<(Match, Option<Hook>)>>,
    /// The switches whose ports may be up or down, sorted.
    pub ports: Vec<SwitchId>,
}

impl Mask {
    /// What the rules match, wherever they stand.
    pub fn matches(&self) -> impl Iterator<Item = &Match> {
        self.rules.values().flatten().map(|it| &it.0)
    }

    /// Whether a link to this switch may not be as it seems.
    pub fn has_ports_of(&self, switch: SwitchId) -> bool {
        self.ports.binary_search(&switch).is_ok()
    }

    /// The headers in doubt at a vertex, with the stack under which they are. A switch sees a packet
    /// as it comes, and again as a rewrite sends it out.
    pub fn meetings(
        &self,
        walker: &mut Walker,
        view: View,
        class: &Class,
        vertex: Vertex,
    ) -> Vec<(StackId, Set)> {
        let stack = vertex.parts().0;
        let rules = vertex.switch().and_then(|switch| self.rules.get(&switch));
        let Some(rules) = rules.filter(|_| stack != StackId::TOO_DEEP) else {
            return Vec::new();
        };
        let stays_plain = stack == StackId::PLAIN && !class.plane.rewrites.meets(class.dest);
        let matches = rules.iter().filter(|it| it.1.is_none()).map(|it| &it.0);
        let mut met = vec![(stack, class.outermost_in(&mut walker.bdd, stack, matches.clone()))];
        for (matching, hook) in rules.iter().filter_map(|it| Some((&it.0, it.1.as_ref()?))) {
            if !stays_plain || class.restrict(matching).is_some() {
                met.extend(walker.coming_to((view, class), vertex, (matching, hook)));
            }
        }
        if stays_plain {
            return met;
        }
        for (action, set) in walker.actions_at(view, class, vertex).0 {
            for (effect, set) in walker.effects(class, stack, &action, set) {
                if let Effect::Act(leaving, _) = effect {
                    let matched = class.outermost_in(&mut walker.bdd, leaving, matches.clone());
                    met.push((leaving, walker.bdd.and(matched, set)));
                }
            }
        }
        met
    }

    /// Likewise, under any stack.
    pub fn at(&self, walker: &mut Walker, view: View, class: &Class, vertex: Vertex) -> Set {
        let met = self.meetings(walker, view, class, vertex);
        met.into_iter().fold(Set::NONE, |all, (_, set)| walker.bdd.or(all, set))
    }

    /// For each switch, its ports that are up and seem dead only on the word of a peer in doubt.
    fn doubtful_links<'a>(&self, view: View<'a>) -> HashMap<SwitchId, Vec<&'a Name>> {
        let mut links: HashMap<SwitchId, Vec<&Name>> = HashMap::default();
        for &switch in self.ports.iter().filter(|&&switch| view.network.has_switch(switch)) {
            let wiring = view.wiring(switch);
            for (peer, far) in wiring.down.iter().filter_map(|port| wiring.face(port).peer()) {
                if !view.wiring(peer).down.has(far) {
                    let name = view.plane.tables.switch(peer).port_name(far);
                    links.entry(peer).or_default().push(name);
                }
            }
        }
        links
    }
}

/// What is left of an analysis. Its vertices keep their ids.
pub(crate) struct Masked<'a> {
    /// Each of its paths is a path of the real network, whatever the doubted tables really hold.
    pub firm: Analysis<'a>,
    /// For each vertex, the headers that may really have other paths from it.
    pub unsure: Vec<Set>,
}

impl<'a> Analysis<'a> {
    pub fn masked(&self, walker: &mut Walker, mask: &Mask) -> Masked<'a> {
        let (graph, doubts) = (&self.graph, self.doubts(walker, mask));
        let mut firm =
            Graph { vertices: graph.vertices.clone(), ids: graph.ids.clone(), ..Graph::default() };
        for (id, &[doubted, with_ports]) in doubts.iter().enumerate() {
            firm.arc_starts.push(firm.arcs.len() as u32);
            let arcs = graph
                .arcs(id)
                .iter()
                .map(|arc| Arrow { set: walker.bdd.minus(arc.set, doubted), ..*arc });
            firm.arcs.extend(arcs.filter(|arc| !arc.set.is_empty()));
            let denials = self.firm_denials(walker, id, mask);
            let endings =
                graph.endings_at(id).iter().filter(|it| denials.is_none() || it.end != End::Denied);
            for ending in endings.chain(denials.iter().flatten()) {
                let set = walker.bdd.minus(
                    ending.set,
                    if ending.end == End::NoLivePort { with_ports } else { doubted },
                );
                firm.endings.extend((!set.is_empty()).then_some(Ending { set, ..*ending }));
            }
        }
        firm.arc_starts.push(firm.arcs.len() as u32);
        firm.components = Components::of(&firm);
        let unsure = self.leading_to(walker, &doubts);
        Masked { firm: Analysis::of(walker, self.view, self.class, firm), unsure }
    }

    /// Just [`Masked::unsure`].
    pub fn unsure(&self, walker: &mut Walker, mask: &Mask) -> Vec<Set> {
        let doubts = self.doubts(walker, mask);
        self.leading_to(walker, &doubts)
    }

    fn leading_to(&self, walker: &mut Walker, doubts: &[[Set; 2]]) -> Vec<Set> {
        self.graph.backward(&mut walker.bdd, doubts.iter().map(|it| it[1]).enumerate(), |_| true)
    }

    /// By vertex, the headers whose rules are in doubt, and those whose rules or ports are.
    fn doubts(&self, walker: &mut Walker, mask: &Mask) -> Vec<[Set; 2]> {
        let links = mask.doubtful_links(self.view);
        let at = |id| {
            let vertex = self.graph.vertex(id);
            let doubted = mask.at(walker, self.view, self.class, vertex);
            let ports = vertex.switch().and_then(|switch| links.get(&switch));
            let may_leave = ports.map_or(Set::NONE, |ports| self.sent_to(walker, id, ports));
            [doubted, walker.bdd.or(doubted, may_leave)]
        };
        (0..self.graph.len()).map(at).collect()
    }

    /// The headers whose action at a vertex names one of these ports, live or not.
    fn sent_to(&self, walker: &mut Walker, id: VertexId, ports: &[&Name]) -> Set {
        let vertex = self.graph.vertex(id);
        let switch = vertex.switch().expect("only a switch has ports");
        let mut sent = Set::NONE;
        for (action, set) in walker.actions_at(self.view, self.class, vertex).0 {
            let named = self.view.ports_of(switch, action.forwarding());
            if ports.iter().any(|port| named.contains(&port.as_str())) {
                walker.bdd.grow_by(&mut sent, set);
            }
        }
        sent
    }

    /// An `out` filter denies only on a live link. If an ECMP set has one on a link that is in doubt, these
    /// are its other denials.
    fn firm_denials(&self, walker: &mut Walker, id: VertexId, mask: &Mask) -> Option<Vec<Ending>> {
        let (stack, Spot::EcmpSet(ecmp_set)) = self.graph.vertex(id).parts() else { return None };
        let is_doubted =
            |to| matches!(to, Target::Ingress(ingress) if mask.has_ports_of(ingress.switch));
        let filtered =
            walker.ecmp_sets.next_hops(ecmp_set).filter(|next_hop| next_hop.departure.is_some());
        filtered.clone().find(|next_hop| is_doubted(next_hop.to))?;
        let firm: Vec<_> = filtered.filter(|next_hop| !is_doubted(next_hop.to)).collect();
        let packet = Packet::of(self.class, stack);
        let denials = firm.into_iter().filter_map(|next_hop| {
            let set = !walker.permitted(self.view, self.class, packet.as_ref(), next_hop);
            Some(Ending {
                vertex: id,
                switch: next_hop.departure?.switch,
                end: End::Denied,
                by_filter: false,
                set,
            })
        });
        Some(denials.collect())
    }
}
