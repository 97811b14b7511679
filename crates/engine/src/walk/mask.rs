//! A graph without the steps and endings that rest on switches whose tables are in doubt.

use foldhash::HashMap;
use hopcheck_model::{End, Name, Port, SwitchId};

use super::cycles::Components;
use super::graph::Arrow;
use super::rewrite::Packet;
use super::{Analysis, Ending, Graph, Spot, Target, VertexId, Walker};
use crate::sets::Set;
use crate::store::View;

/// What is in doubt, within one class.
#[derive(Default)]
pub(crate) struct Mask {
    /// The headers that each switch may handle otherwise than its tables say.
    pub rules: HashMap<SwitchId, Set>,
    /// The switches whose ports may be up or down, sorted.
    pub ports: Vec<SwitchId>,
}

impl Mask {
    /// Whether a link to this switch may not be as it seems.
    pub fn has_ports_of(&self, switch: SwitchId) -> bool {
        self.ports.binary_search(&switch).is_ok()
    }

    /// For each switch, its ports that are up and seem dead only on the word of a peer in doubt.
    fn doubtful_links<'a>(&self, view: View<'a>) -> HashMap<SwitchId, Vec<&'a Name>> {
        let mut links: HashMap<SwitchId, Vec<&Name>> = HashMap::default();
        for &switch in self.ports.iter().filter(|&&switch| view.network.has_switch(switch)) {
            for port in view.config(switch).down.iter() {
                if let Some(Port::Link { peer, peer_port }) =
                    view.network.switch(switch).ports.get(port)
                    && !view.config(*peer).down.contains(peer_port)
                {
                    links.entry(*peer).or_default().push(peer_port);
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
        let (graph, links) = (&self.graph, mask.doubtful_links(self.view));
        let mut firm =
            Graph { vertices: graph.vertices.clone(), ids: graph.ids.clone(), ..Graph::default() };
        let mut seeds = Vec::new();
        for id in 0..graph.len() {
            let switch = graph.vertex(id).switch();
            let doubted =
                switch.and_then(|switch| mask.rules.get(&switch)).copied().unwrap_or_default();
            let ports = switch.and_then(|switch| links.get(&switch));
            let may_leave = ports.map_or(Set::NONE, |ports| self.sent_to(walker, id, ports));
            seeds.push((id, walker.bdd.or(doubted, may_leave)));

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
                    if ending.end == End::NoLivePort { seeds[id].1 } else { doubted },
                );
                firm.endings.extend((!set.is_empty()).then_some(Ending { set, ..*ending }));
            }
        }
        firm.arc_starts.push(firm.arcs.len() as u32);
        firm.components = Components::of(&firm);
        let unsure = graph.backward(&mut walker.bdd, seeds, |_| true);
        Masked { firm: Analysis::of(walker, self.view, self.class, firm), unsure }
    }

    /// The headers whose action at a vertex names one of these ports, live or not.
    fn sent_to(&self, walker: &mut Walker, id: VertexId, ports: &[&Name]) -> Set {
        let vertex = self.graph.vertex(id);
        let switch = vertex.switch().expect("only a switch has ports");
        let mut sent = Set::NONE;
        for (action, set) in walker.actions_at(self.view, self.class, vertex).0 {
            let named = self.view.ports_of(switch, action.forwarding());
            if named.is_some_and(|named| {
                named.iter().any(|name| ports.iter().any(|port| *port == name))
            }) {
                walker.bdd.grow_by(&mut sent, set);
            }
        }
        sent
    }

    /// An `out` filter denies only on a live link. If a fan has one on a link that is in doubt, these
    /// are its other denials.
    fn firm_denials(&self, walker: &mut Walker, id: VertexId, mask: &Mask) -> Option<Vec<Ending>> {
        let (stack, Spot::Fan(fan)) = self.graph.vertex(id).parts() else { return None };
        let is_doubted = |to| matches!(to, Target::Door(door) if mask.has_ports_of(door.switch));
        let filtered = walker.fans.spokes(fan).filter(|spoke| spoke.departure.is_some());
        filtered.clone().find(|spoke| is_doubted(spoke.to))?;
        let firm: Vec<_> = filtered.filter(|spoke| !is_doubted(spoke.to)).collect();
        let packet = Packet::of(self.class, stack);
        let denials = firm.into_iter().filter_map(|spoke| {
            let set = !walker.permitted(self.view, self.class, packet.as_ref(), spoke);
            Some(Ending {
                vertex: id,
                switch: spoke.departure?.switch,
                end: End::Denied,
                by_filter: false,
                set,
            })
        });
        Some(denials.collect())
    }
}
