//! Where packets may go to a blind switch.
//!
//! A rule that names a link to one leads there, whatever that switch last said of its end, and whatever
//! the `out` filters say: if its end is down, the packet is lost where it would have been denied.

use hopcheck_model::{Action, Name, Port, SwitchId};

use super::Blind;
use crate::sets::Set;
use crate::store::View;
use crate::walk::{Class, Graph, VertexId, Walker};

/// A blind switch's end of a link.
#[derive(PartialEq)]
pub(super) struct FarEnd<'a> {
    pub switch: SwitchId,
    pub port: &'a Name,
}

/// The blind switches' ends of the action's links, less the links whose known end is down.
pub(super) fn linked_ports<'a>(
    view: View<'a>,
    switch: SwitchId,
    action: &'a Action,
    blind: &'a Blind,
) -> impl Iterator<Item = FarEnd<'a>> {
    let named = view.ports_of(switch, action.forwarding()).into_iter();
    named.filter_map(move |port| match view.network.switch(switch).ports.get(port)? {
        Port::Link { peer, peer_port } if blind.has(*peer) && !view.is_down(switch, port) => {
            Some(FarEnd { switch: *peer, port: peer_port })
        }
        _ => None,
    })
}

/// A blind switch that some header of a seed may come to from there.
pub(super) fn first_met(
    walker: &mut Walker,
    view: View,
    class: &Class,
    graph: &Graph,
    seeds: impl IntoIterator<Item = (VertexId, Set)>,
    blind: &Blind,
) -> Option<SwitchId> {
    let mut exits = Vec::new();
    for (id, vertex) in (0..graph.len()).map(|id| (id, graph.vertex(id))) {
        let Some(switch) = vertex.switch() else { continue };
        if blind.has(switch) {
            exits.push((id, switch, Set::ALL));
        } else if view.config(switch).peers.iter().any(|&it| blind.has(it)) {
            for (action, set) in walker.actions_at(view, class, vertex).0 {
                let ends = linked_ports(view, switch, &action, blind);
                exits.extend(ends.map(|end| (id, end.switch, set)));
            }
        }
    }
    exits.first()?;
    let reached = graph.forward(&mut walker.bdd, seeds, |_| true);
    exits.into_iter().find_map(|(id, blind, set)| {
        let set = walker.bdd.and(set, reached[id]);
        class.pick(&mut walker.bdd, set).map(|_| blind)
    })
}
