//! Finds the *stubs*: switches with edge ports, such as racks, that send no packet from a link on to another.
//!
//! An ACL on all of a stub's links lies before any fork of its own packets, or is part of its exits'. No
//! other switch's colour has it, so it needs to be like no other ACL, and gets a zone of its own. An edit
//! of it then makes no mark. Any sorting into zones is sound, so a stub that begins to relay only costs marks.

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Does, LayerId, PortId, Side, Tables, User};

use crate::routes::is_exit;

/// A switch that its neighbours have more routes to than this is taken to relay.
const MOST_ARRIVING: usize = 1 << 16;

pub(super) fn is_stub(tables: &Tables, id: SwitchId) -> bool {
    let (switch, layers, mut looks) = (tables.switch(id), &tables.layers, 0);
    let wiring = switch.wiring(Side::After);
    let route = |layer, at| tables.longest(Side::After, &layers.chain(layer), at).map(|it| it.1);
    // A null route is no exit, so the ACL before it is in the colour of a fork that leads there.
    let ends_here = |layer: LayerId, is_forked: bool| match route(layer, id) {
        Some(own) if switch.actions.get(own).does == Does::Rewrite => false,
        Some(own) if switch.actions.get(own).ports.meets(&wiring.links) => false,
        own => !is_forked || own.is_some_and(|it| is_exit(switch, it)),
    };
    let all_end_here = |(peer, far): (SwitchId, PortId)| {
        let (other, faces) = (tables.switch(peer), tables.switch(peer).wiring(Side::After));
        let ports = |action: ActionId| &other.actions.get(action).ports;
        let is_forked = |action| {
            ports(action).iter().any(|it| faces.face(it).peer().is_none_or(|it| it.0 != id))
        };
        let actions = other.actions.iter().map(|it| it.0).filter(|&it| ports(it).has(far));
        actions.flat_map(|it| tables.unsorted_users(peer, it)).all(|user| {
            let User::Route(outer) = user else { return false };
            let inner = layers.inside(layers[outer].dest).map(|it| it.1);
            [outer].into_iter().chain(inner).all(|layer| {
                looks += 1;
                let arriving = route(layer, peer).filter(|&it| ports(it).has(far));
                looks <= MOST_ARRIVING && arriving.is_none_or(|it| ends_here(layer, is_forked(it)))
            })
        })
    };
    !wiring.edges.is_empty()
        && !switch.filters.any_forwards()
        && wiring.links.iter().map(|link| wiring.peer(link)).all(all_end_here)
}
