//! Finds the *stubs*: switches with edge ports, such as racks, that send no packet from a link on to another.
//!
//! An ACL on all of a stub's links lies before any fork of its own packets, or is part of its exits'. No
//! other switch's colour has it, so it needs to be like no other ACL, and gets a zone of its own. An edit
//! of it then makes no mark. Any sorting into zones is sound, so a stub that begins to relay only costs marks.

use hopcheck_model::SwitchId;
use hopcheck_tables::{Does, PortId, Side, Tables, User};

/// A switch that its neighbours have more routes to than this is taken to relay.
const MOST_ARRIVING: usize = 1 << 16;

pub(super) fn is_stub(tables: &Tables, id: SwitchId) -> bool {
    let (switch, layers, mut looks) = (tables.switch(id), &tables.layers, 0);
    let wiring = switch.wiring(Side::After);
    let route = |layer, at| tables.longest(Side::After, &layers.chain(layer), at).map(|it| it.1);
    let goes_on = |action| {
        let act = switch.actions.get(action);
        act.does == Does::Rewrite || act.ports.meets(&wiring.links)
    };
    let relays_from = |(peer, far): (SwitchId, PortId)| {
        let leads_here = |action| tables.switch(peer).actions.get(action).ports.has(far);
        let actions =
            tables.switch(peer).actions.iter().map(|it| it.0).filter(|&it| leads_here(it));
        actions.flat_map(|it| tables.unsorted_users(peer, it)).any(|user| {
            let User::Route(outer) = user else { return true };
            let inner = layers.inside(layers[outer].dest).map(|it| it.1);
            [outer].into_iter().chain(inner).any(|layer| {
                looks += 1;
                looks > MOST_ARRIVING
                    || route(layer, peer).is_some_and(leads_here)
                        && route(layer, id).is_some_and(goes_on)
            })
        })
    };
    !wiring.edges.is_empty()
        && !switch.filters.any_forwards()
        && !wiring.links.iter().map(|link| wiring.peer(link)).any(relays_from)
}
