//! Weighs a route that takes next hops away against the screening of a graph that still has them.
//!
//! **Claim.** Let a switch lie on no cycle, and let the next hops that it keeps deliver the same headers and need
//! the same elements. Then so does every vertex before it, and fewer vertices are reached, so the screening still
//! understates nothing, unless the switch now hangs on one link or neighbour. If it doesn't fare the same, but no
//! packet comes to it from another switch, then only its own entries fare otherwise.

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::dominators::{Dominated, Step};
use super::exposure::Survey;
use crate::sets::Bdd;
use crate::store::{Rule, Side};
use crate::walk::Vertex;

/// So many next hops nearly always settle it.
const FIRST_TRY: usize = 3;

pub(super) struct Scales<'a> {
    survey: &'a Survey<'a>,
    /// By switch, whether packets come to it from another.
    relays: Vec<bool>,
    /// By vertex.
    is_on_a_cycle: Vec<bool>,
}

impl<'a> Scales<'a> {
    pub fn new(survey: &'a Survey<'a>) -> Self {
        let graph = &survey.analysis.graph;
        let mut relays = vec![false; survey.analysis.view.network.switch_slots()];
        for ecmp_set in (0..graph.len()).filter(|&it| graph.vertex(it).switch().is_none()) {
            let peers = graph.arcs(ecmp_set).iter().filter_map(|it| graph.vertex(it.to()).switch());
            peers.for_each(|it| relays[it.index()] = true);
        }
        let mut is_on_a_cycle = vec![false; graph.len()];
        graph
            .components()
            .filter(|it| it.1)
            .flat_map(|it| it.0)
            .for_each(|&it| is_on_a_cycle[it] = true);
        Self { survey, relays, is_on_a_cycle }
    }

    /// The switches whose entries may fare otherwise under these routes. `None` if any may.
    pub fn affected(&self, bdd: &mut Bdd, routes: &[Rule]) -> Option<Vec<SwitchId>> {
        let altered = routes.iter().filter(|&&it| !self.fares_the_same(bdd, it));
        altered.map(|it| (!self.relays[it.switch.index()]).then_some(it.switch)).collect()
    }

    fn fares_the_same(&self, bdd: &mut Bdd, Rule { switch, action }: Rule) -> bool {
        let Survey { analysis, elements, .. } = self.survey;
        let (graph, view, tables) = (&analysis.graph, analysis.view, &analysis.view.plane.tables);
        let Some(vertex) = graph.find(Vertex::Routes(switch)) else { return true };
        let (ports, wiring) = (tables.live_ports(Side::After, switch, action), view.wiring(switch));
        let mut peers = ports.iter().map(|it| elements.of_switch(wiring.peer(it).0));
        let first = peers.next().flatten();
        if self.is_on_a_cycle[vertex]
            || ports.len() < 2
            || first.is_some() && peers.all(|it| it == first)
        {
            return false;
        }
        // If some of its next hops fare as all the old ones did, so do any that lie between.
        let mut suffice = |count, all: &[Dominated]| {
            let steps = ports.iter().take(count).filter_map(|port| {
                let (peer, far) = wiring.peer(port);
                let to = graph.id(Vertex::Ingress(
                    view.ingress(peer, Some(tables.switch(peer).port_name(far))),
                ));
                let link = elements.of_link(switch, tables.switch(switch).port_name(port));
                Some(Step { set: all[to].delivered, link, to: Some(to) })
                    .filter(|it| !it.set.is_empty())
            });
            let steps = SmallVec::<[Step; FIRST_TRY]>::from_iter(steps);
            Dominated::by_way_of(bdd, &steps, all, elements.of_switch(switch)) == all[vertex]
        };
        self.survey.dominated().all(|all| suffice(FIRST_TRY, all) || suffice(usize::MAX, all))
    }
}
