//! Finds the headers that a changed state may end otherwise than it did, even if nothing leads to it.

use hopcheck_core::Suspect;
use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Cube, Side};

use super::{Effect, Sifter};

impl Sifter<'_> {
    /// The cube has one VRF and one family.
    pub fn of_ends(mut self, cube: &Cube) -> Vec<Suspect> {
        self.minds_unwanted = true;
        let mut changed = self.tables.delta.switches.iter();
        match self.proof.touches.is_steady && !changed.any(|&it| self.may_lose_unmarked(it, cube)) {
            true => self.sift(cube, Effect::Any),
            false => self.add_whole(*cube),
        }
        self.suspects
    }

    /// A state that no packet comes to has no mark if it lacks a route, or any port but its arrival.
    fn may_lose_unmarked(&self, id: SwitchId, cube: &Cube) -> bool {
        let (tables, switch) = (self.tables, self.tables.switch(id));
        let (layers, is_refiltered) = (&tables.layers, !tables.delta.filters_of(id).is_empty());
        let is_routed = |side, layer| tables.longest(side, &layers.chain(layer), id).map(|it| it.1);
        let over = || layers.over(cube.dest().expect("it has one VRF and one family"));
        if is_refiltered && is_routed(Side::After, over()).is_none() {
            return true;
        }
        if switch.wiring(Side::After).u_turns {
            return false;
        }
        let live = |action: ActionId| Side::BOTH.map(|side| tables.live_ports(side, id, action));
        let strands = |action| live(action).iter().any(|it| it.len() == 1);
        let edits = tables.delta.routes.iter().filter(|it| it.switch == id);
        let mut written = edits.flat_map(|it| Side::BOTH.map(|side| is_routed(side, it.layer)));
        let is_replugged = switch.is_rewired() || !tables.delta.groups_of(id).is_empty();
        let mut actions = switch.actions.iter().map(|it| it.0);
        written.any(|it| it.is_some_and(strands))
            || (is_refiltered || is_replugged)
                && actions.any(|it| strands(it) && (is_refiltered || live(it)[0] != live(it)[1]))
    }
}
