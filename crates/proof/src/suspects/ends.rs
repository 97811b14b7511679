//! Finds the headers that a changed state may end otherwise than it did, even if nothing leads to it.

use std::collections::BTreeSet;

use hopcheck_core::{Kinds, Suspect};
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{ActionId, Cube, Dest, Does, RouteEdit, Side};

use super::{Among, Effect, Sifter};

const MOST_STIRRED: usize = 64;

/// Adds the cubes' prefixes. `None` if one has none, or they are too many.
pub(super) fn with_dests<'a>(
    mut dests: Vec<Dest>,
    cubes: impl Iterator<Item = &'a Cube>,
) -> Option<Vec<Dest>> {
    for cube in cubes {
        let dest = cube.dest().filter(|_| dests.len() < MOST_STIRRED)?;
        dests.extend((!dests.contains(&dest)).then_some(dest));
    }
    Some(dests)
}

impl Sifter<'_> {
    /// The cube has one VRF and one family.
    pub fn of_ends(mut self, cube: &Cube) -> Vec<Suspect> {
        self.minds_unwanted = true;
        let mut changed = self.tables.delta.switches.iter();
        match self.proof.touches.is_steady && !changed.any(|&it| self.may_lose_unmarked(it, cube)) {
            true => {
                self.sift(cube, Effect::Any, Among::Steady);
                let rewrites = &self.proof.marks.rewrites;
                rewrites.overlapping(cube, |group| {
                    self.add_whole(group.source.and(cube).expect("they overlap"))
                });
            }
            false => self.add_whole(*cube),
        }
        self.suspects
    }

    /// Once the step's suspects have been listed.
    pub(super) fn is_step_idle(&self) -> bool {
        if self.only_swaps_edge_ports() {
            return true;
        }
        if self.has_met_a_mark || !self.suspects.is_empty() {
            return self.only_swaps_parallel_links()
                && !self.suspects.iter().any(|it| it.kinds.contains(Kinds::LOOP));
        }
        self.is_idle_outside_marks()
    }

    /// Likewise. See [`Suspects::stirred`](super::Suspects::stirred).
    pub(super) fn stirred(&mut self) -> Option<Vec<Dest>> {
        let is_plain = self.proof.marks.rewrites.is_empty() && !self.tables.delta.edited;
        let marked = self.marked.take().filter(|_| is_plain && self.is_idle_outside_marks())?;
        let unsifted = self.proof.touches.cubes.iter().filter(|it| it.1 == Effect::Harmless);
        with_dests(marked, unsifted.map(|it| &it.0))
    }

    fn is_idle_outside_marks(&self) -> bool {
        let (touches, changed) = (&self.proof.touches, &self.tables.delta.switches);
        let is_plain = |&id: &SwitchId| {
            self.tables.switch(id).wiring(Side::After).u_turns
                && self.tables.delta.filters_of(id).is_empty()
        };
        let mut parts = touches.cubes().flat_map(|&it| self.parts(it));
        touches.is_steady
            && (changed.iter().all(is_plain)
                || !parts.any(|cube| changed.iter().any(|&it| self.may_lose_unmarked(it, &cube))))
    }

    /// Whether it only writes routes that lead to the same switches, by links that no filter tells apart.
    fn only_swaps_parallel_links(&self) -> bool {
        let (tables, delta) = (self.tables, &self.tables.delta);
        let is_plain = |id| {
            let switch = tables.switch(id);
            switch.wiring(Side::After).u_turns && switch.filters.is_empty()
        };
        let peers = |edit: &RouteEdit, side| {
            let (switch, action) = (tables.switch(edit.switch), edit.actions[side]?);
            let (live, wiring) =
                (tables.live_ports(side, edit.switch, action), switch.wiring(side));
            (switch.actions.get(action).does == Does::Forward && live.is_within(&wiring.links))
                .then(|| BTreeSet::from_iter(live.iter().map(|it| wiring.peer(it).0)))
        };
        self.only_writes_routes()
            && delta.routes.iter().all(|edit| {
                is_plain(edit.switch)
                    && peers(edit, Side::Before).is_some_and(|old| {
                        old.iter().all(|&it| is_plain(it)) && Some(old) == peers(edit, Side::After)
                    })
            })
    }

    /// Whether it only writes routes that deliver on both sides, by edge ports that no filter tells apart.
    fn only_swaps_edge_ports(&self) -> bool {
        let tables = self.tables;
        let swaps = |edit: &RouteEdit| {
            let switch = tables.switch(edit.switch);
            let wiring = switch.wiring(Side::After);
            let exits = |side| {
                let action = tables.longest(side, &tables.layers.chain(edit.layer), edit.switch)?.1;
                let live = tables.live_ports(side, edit.switch, action);
                // A packet that may not turn back needs another port than its own.
                let has_enough = live.len() > usize::from(!wiring.u_turns);
                let forwards = switch.actions.get(action).does == Does::Forward;
                (forwards && has_enough && live.is_within(&wiring.edges)).then_some(live)
            };
            exits(Side::Before).zip(exits(Side::After)).is_some_and(|(old, new)| {
                switch.filters.lists(Stage::Out).all(|list| {
                    let bound = old.iter().chain(new.iter()).filter(|&it| list.binds(Some(it)));
                    [0, old.len() + new.len()].contains(&bound.count())
                })
            })
        };
        !self.proof.touches.is_steady
            && self.only_writes_routes()
            && tables.delta.routes.iter().all(swaps)
    }

    fn only_writes_routes(&self) -> bool {
        let delta = &self.tables.delta;
        !delta.edited
            && delta.filters.is_empty()
            && delta.groups.is_empty()
            && delta.rewired.is_empty()
    }

    /// Whether a step that edits no filter may leave a packet no port but its arrival, or give it another.
    /// The proof marks that only where a route leads there.
    pub(super) fn may_turn_back(&self) -> bool {
        let mut changed = self.tables.delta.switches.iter();
        *self.turns_back.get_or_init(|| changed.any(|&it| self.may_strand_unmarked(it)))
    }

    /// A state that no packet comes to has no mark if it lacks a route, or any port but its arrival.
    fn may_lose_unmarked(&self, id: SwitchId, cube: &Cube) -> bool {
        let dest = || cube.dest().expect("it has one VRF and one family");
        !self.tables.delta.filters_of(id).is_empty()
            && !self.tables.routes_all_of(Side::After, dest(), id)
            || self.may_strand_unmarked(id)
    }

    fn may_strand_unmarked(&self, id: SwitchId) -> bool {
        let (tables, switch) = (self.tables, self.tables.switch(id));
        let (layers, is_refiltered) = (&tables.layers, !tables.delta.filters_of(id).is_empty());
        let is_routed = |side, layer| tables.longest(side, &layers.chain(layer), id).map(|it| it.1);
        if switch.wiring(Side::After).u_turns {
            return false;
        }
        let live = |action: ActionId| Side::BOTH.map(|side| tables.live_ports(side, id, action));
        let strands = |action| live(action).iter().any(|it| it.len() == 1);
        let edits = tables.delta.routes.iter().filter(|it| it.switch == id);
        let mut written = edits.flat_map(|it| Side::BOTH.map(|side| is_routed(side, it.layer)));
        let is_altered = |it| strands(it) && (is_refiltered || live(it)[0] != live(it)[1]);
        written.any(|it| it.is_some_and(strands))
            || match is_refiltered || switch.is_rewired() {
                true => switch.actions.iter().any(|it| is_altered(it.0)),
                false => tables.delta.groups_of(id).iter().any(|it| is_altered(it.action)),
            }
    }
}
