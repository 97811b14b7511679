//! Finds the *stubs*: switches with edge ports, such as racks, that send no packet from a link on to another.
//!
//! An ACL on a stub's uplinks lies before any fork of its own packets, or is part of its exits'. No
//! other switch's colour has it, so it needs to be like no other ACL, and gets a zone of its own. An edit
//! of it then makes no mark. Any sorting into zones is sound, so a stub that begins to relay only costs marks.
//!
//! A stub's exits and null routes have [`Colour::EXIT`](super::Colour::EXIT), which leaves its `in` ACL out.
//! So a null route's mark says that it may deny. With a link that lacks the ACL, it has ordinary colours.

use hopcheck_model::SwitchId;
use hopcheck_tables::{Does, PortId, PortMask, Side, Tables, User};

/// A switch that its neighbours have more routes to than this is taken to relay.
const MOST_ARRIVING: usize = 1 << 16;

/// The ACL may leave out `bare` links, if they lead to other switches with edge ports, as a pair's link does.
pub(super) fn is_stub(tables: &Tables, id: SwitchId, bare: &PortMask) -> bool {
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
    let has_edges = |id| !tables.switch(id).wiring(Side::After).edges.is_empty();
    has_edges(id)
        && bare.iter().all(|link| has_edges(wiring.peer(link).0))
        && !switch.filters.any_forwards()
        && !wiring.links.iter().map(|link| wiring.peer(link)).any(relays_from)
}
