//! A cable from a switch to itself that only its entries use, as for a firewall, is a part of those entries.
//!
//! The ACL at its far end, the *hairpin*, comes before any fork. A packet that then finds no route is lost at
//! its entry, but has crossed a link.
//!
//! So it denies on all of an entry's paths or on none, and needs no zone. That holds only while each
//! rule that names the cable is a filter for edge ports, and names no other port. Every step that
//! changes the switch checks this first. The ACL still denies, so the sweep reads its entries.

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Cube, Does, FilterEdit, PortMask, Shelf, Side, Tables, User};

use super::Upkeep;

/// To lose one is dear, so a cable that nothing uses yet has none.
pub(crate) fn hairpins_in_use(tables: &Tables, id: SwitchId) -> PortMask {
    let switch = tables.switch(id);
    let ports =
        switch.filters.forwarding_actions().filter_map(|it| switch.actions.get(it).ports.first());
    let ends = ports.filter_map(|it| switch.wiring(Side::After).face(it).peer());
    hairpins_among(tables, id, &ends.filter(|it| it.0 == id).map(|it| it.1).collect())
}

/// Those of some links that are hairpins.
fn hairpins_among(tables: &Tables, id: SwitchId, links: &PortMask) -> PortMask {
    let (switch, wiring) = (tables.switch(id), tables.switch(id).wiring(Side::After));
    let is_for_entries = |user| match user {
        User::Route(_) => false,
        User::Filter(slot) => {
            let list = switch.filters.list_of(slot);
            list.ports.is_some() && !list.binds_any(&wiring.links)
        }
    };
    let is_hairpin = |&port: &_| {
        let end = wiring.face(port).peer().filter(|it| it.0 == id && wiring.u_turns);
        end.is_some_and(|(_, near)| {
            switch.actions.iter().filter(|it| it.1.ports.has(near)).all(|(action, act)| {
                act.does == Does::Forward
                    && act.ports.len() == 1
                    && tables.unsorted_users(id, action).all(is_for_entries)
            })
        })
    };
    links.iter().filter(is_hairpin).collect()
}

impl Upkeep<'_> {
    /// Takes away the hairpins that the step has opened to others. None is added but in a load.
    pub(super) fn note_lost_hairpins(&mut self) {
        let (tables, delta) = (&*self.prover.tables, &self.prover.tables.delta);
        let forwards = |it: &FilterEdit| {
            Shelf::FORWARDING.contains(&tables.switch(it.switch).filters.entry(it.slot).shelf)
        };
        // A hairpin rests only on the wiring and on the rules that name its cable.
        if !delta.edited
            && delta.routes.is_empty()
            && delta.groups.is_empty()
            && !delta.filters.iter().any(forwards)
        {
            return;
        }
        for place in 0..self.prover.tables.delta.switches.len() {
            let (tables, id) = (&*self.prover.tables, self.prover.tables.delta.switches[place]);
            let old = &tables.switch(id).hairpins;
            let new = hairpins_among(tables, id, old);
            if new != *old {
                self.prover.tables.set_hairpins(id, new);
                self.touches.took_a_hairpin = true;
                (self.touches.is_steady, self.touches.only_narrows) = (false, false);
                self.note_edited(id);
            }
        }
    }

    /// The step may have let more packets through a hairpin, to routes that aren't there.
    pub(super) fn bare_the_routes_beyond_hairpins(&mut self) {
        let tables = &*self.prover.tables;
        for &id in
            tables.delta.switches.iter().filter(|&&it| !tables.switch(it).hairpins.is_empty())
        {
            let (switch, delta) = (tables.switch(id), &tables.delta);
            let [before, after] = Side::BOTH.map(|side| &switch.wiring(side).dead);
            let is_refed =
                delta.groups_of(id).iter().any(|it| feeds_a_hairpin(tables, id, it.action));
            if is_refed || before.differing(after).meets(&switch.hairpins) {
                self.touches.bare_the_routes(tables, id, Cube::ALL);
            }
            for edit in delta.filters_of(id) {
                if !edit.came || switch.filters.entry(edit.slot).action != ActionId::DENY {
                    self.touches.bare_the_routes(tables, id, switch.filters.cube(edit.slot));
                }
            }
        }
    }
}

pub(crate) fn feeds_a_hairpin(tables: &Tables, id: SwitchId, action: ActionId) -> bool {
    let (switch, wiring) = (tables.switch(id), tables.switch(id).wiring(Side::After));
    let end = switch.actions.get(action).ports.first().and_then(|it| wiring.face(it).peer());
    end.is_some_and(|(peer, far)| peer == id && switch.hairpins.has(far))
}
