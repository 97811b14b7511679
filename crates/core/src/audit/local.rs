//! The losses that local prefixes excuse.
//!
//! No switch speaks for another's addresses. So a header is excused only if all that claim it declare it.
//! More declarations only excuse more, so those that cover the cube speak for all of its class.

use hopcheck_model::{End, Local, SwitchId};
use hopcheck_tables::{Dest, Does, Side::After};
use smallvec::SmallVec;

use super::survey::Surveyor;
use crate::argument::{Claim, Endings};
use crate::graph::{Ends, Graph, Node, NodeId};
use crate::packet::{PLAIN, PacketId};

impl<'a> Surveyor<'a, '_> {
    /// Whether a loss of the packet counts only at a dead end. If so, that is claimed for its class.
    pub(super) fn is_local(&mut self, end: End) -> bool {
        let sort = usize::from(end == End::NoRoute);
        if !end.is_lost() {
            return false;
        } else if let Some(known) = self.is_local[sort] {
            return known;
        }
        let counting = self.declarations().filter(|it| it.1.excuses(end) && !self.is_outdated(*it));
        let declarers = SmallVec::<[_; 2]>::from_iter(counting.map(|it| it.0));
        let is_local = !declarers.is_empty() && !self.is_claimed_by_another(&declarers, end);
        self.survey.is_of_one_class |= is_local;
        *self.is_local[sort].insert(is_local)
    }

    /// Whether the packet is for a link's own addresses, and nobody else's.
    pub(super) fn is_a_links_own(&mut self, end: End) -> bool {
        self.declarations().any(|it| it.1.is_link) && self.is_local(end)
    }

    /// Those that cover the cube.
    fn declarations(&self) -> impl Iterator<Item = (SwitchId, &'a Local)> + use<'a> {
        let Dest { vrf, prefix } = self.reach.graph.packet(PLAIN).dest;
        self.ground.local.declarations(vrf, prefix).take_while(move |it| it.1.dst.covers(prefix))
    }

    fn is_outdated(&self, (switch, local): (SwitchId, &Local)) -> bool {
        let (tables, chain) = (self.reach.graph.tables, &self.reach.graph.packet(PLAIN).chain);
        tables.longest(After, chain, switch).is_some_and(|(layer, action)| {
            let edges = &tables.switch(switch).wiring(After).edges;
            local.is_outdated_by(tables.layers[layer].dest.prefix)
                && tables.live_ports(After, switch, action).meets(edges)
        })
    }

    /// Whether some start's packet is delivered by a switch that has the address as its own, and
    /// doesn't declare it. If not, that is claimed.
    fn is_claimed_by_another(&mut self, declarers: &[SwitchId], end: End) -> bool {
        let (mut claiming, mut others) = (Vec::new(), Vec::new());
        for exit in self.exit_nodes() {
            let onward = match self.reach.graph.hop(After, exit).does {
                Does::Rewrite => self.reach.flood(After, [exit]).iter().map(|it| it.node).collect(),
                _ => SmallVec::from([exit]),
            };
            match onward.iter().any(|&it| self.claims(it, declarers, end)) {
                true => claiming.push(exit),
                false => others.extend(onward),
            }
        }
        if self.is_reached_from_a_start(&claiming) {
            return true;
        }
        others.sort_unstable();
        others.dedup();
        for node in others {
            self.argument.claim(After, node, Claim::Lacks(Endings::EXIT));
            let graph = &mut self.reach.graph;
            if graph.node(node).packet != PLAIN || graph.hop(After, node).does == Does::Rewrite {
                self.claim_no_more_arcs(node);
            }
        }
        false
    }

    /// Whether a node takes the packet's address for a switch that doesn't declare it. Where only some of its
    /// headers are taken so, those are exceptions.
    fn claims(&mut self, node: NodeId, declarers: &[SwitchId], end: End) -> bool {
        let delivers = |graph: &mut Graph, node| {
            graph.hop(After, node).ends.contains(Ends::DELIVERED)
                && !declarers.contains(&graph.node(node).switch)
        };
        let graph = &mut self.reach.graph;
        let (Node { switch, packet, .. }, hop) = (graph.node(node), graph.hop(After, node).clone());
        if delivers(graph, node) {
            return self.names(switch, PLAIN, end)
                || packet != PLAIN && self.names(switch, packet, end);
        }
        let readdresses =
            hop.does == Does::Rewrite && graph.switch(node).action(hop.action).readdresses();
        readdresses
            && self
                .reach
                .flood(After, [node])
                .iter()
                .any(|it| delivers(&mut self.reach.graph, it.node))
            && self.names(switch, packet, end)
    }

    /// Whether a switch has a rule for a packet whose prefix holds the starting address, and yields to no
    /// declaration.
    fn names(&mut self, switch: SwitchId, packet: PacketId, end: End) -> bool {
        let Graph { tables, store } = &mut self.reach.graph;
        let (Dest { vrf, prefix }, cube) = (store.packets[PLAIN].dest, store.packets[PLAIN].inner);
        let rules = tables.forwarding_matches(switch, &store.packets[packet].probe.cube);
        store.work += rules.len();
        rules.into_iter().any(|(rule, named)| {
            let part = store.packets.starting(packet, &rule);
            let part =
                part.and_then(|it| it.and(&Dest { vrf, prefix: named }.into())).filter(|_| {
                    let (network, count) = (tables.network(After), |it: &Local| it.excuses(end));
                    let holding =
                        self.ground.local.overruling(named, (vrf, prefix), network, count);
                    !holding.iter().any(|it| it.dst.covers(prefix))
                });
            self.survey.cubes.extend(part.filter(|&it| it != cube));
            part == Some(cube)
        })
    }
}
