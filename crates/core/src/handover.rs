//! Filters that only hand an entry's packets over to where a switch's own packets start.
//!
//! From there they are denied, or fare as that switch's do. So the entry has no new finding that the
//! switch lacks, and needs no look. Dead ends are the exception, since the packets have crossed a link.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{ActionId, Does, List, Shelf, Side, Tables};

use crate::graph::makes_u_turns;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Handover {
    ToNeighbour,
    /// Through an ACL, back to the same switch. The step has left its filters alone.
    ThroughHairpin,
}

impl Handover {
    /// It holds for packets on which no filter for all of the switch's ports acts, unless the step is an edit
    /// of the network.
    pub fn of(tables: &Tables, id: SwitchId, action: ActionId) -> Option<Self> {
        let (switch, act) = (tables.switch(id), tables.switch(id).actions.get(action));
        let is_live = |side| tables.live_ports(side, id, action) == act.ports;
        let is_one_link = act.does == Does::Forward
            && act.ports.len() == 1
            && Side::BOTH.into_iter().all(is_live);
        let link = act.ports.first().filter(|_| is_one_link)?;
        let (peer, far) = switch.wiring(Side::After).face(link).peer()?;
        if peer == id && switch.hairpins.has(far) {
            let mut lists = switch.filters.lists_at(Stage::In, Some(far));
            let is_plain = tables.delta.filters_of(id).is_empty()
                && !lists.any(|it| it.ports.is_some() && forwards(it));
            return is_plain.then_some(Self::ThroughHairpin);
        }
        let peer = tables.switch(peer);
        let is_plain = peer.ingress(far).is_none()
            && makes_u_turns(peer)
            && peer.wiring(Side::After).is_source;
        is_plain.then_some(Self::ToNeighbour)
    }

    /// Whether a switch is an entry itself, and all its filters that forward are such.
    pub fn are_all(tables: &Tables, id: SwitchId) -> bool {
        let (switch, filters) = (tables.switch(id), &tables.switch(id).filters);
        let wiring = switch.wiring(Side::After);
        wiring.is_source
            && tables.delta.filters_of(id).is_empty()
            && !filters.lists_on(Stage::In, &wiring.links).any(forwards)
            && filters.forwarding_actions().all(|it| Self::of(tables, id, it).is_some())
    }
}

fn forwards(list: &List) -> bool {
    Shelf::FORWARDING.iter().any(|&it| list.has(it))
}
