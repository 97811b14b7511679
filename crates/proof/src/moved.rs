//! The headers that a step may have made some state deliver otherwise: on all paths, on some, or on none.
//!
//! A step changes no colour. So a state whose paths meet no mark, on either side, denies what its colour
//! and its class's exits do. If they meet no edited filter or end either, its exits of both sides are
//! still there and deny the same, and it fares as it did.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{ActionId, Chain, Cube, Dest, LayerId, Shelf, Side, Sided, Tables, User};

use crate::Proof;
use crate::flows::is_on_the_way;
use crate::index::Index;
use crate::marks::{Flaws, Mark};
use crate::routes::only_relays;

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    /// A rule that does more than choose among links acts otherwise. A route has its length.
    Edit(SwitchId, Option<u8>),
    /// Of either side.
    Mark(Mark),
}

pub struct Moved<'a> {
    proof: &'a Proof,
    tables: &'a Tables,
    causes: Index<(), Cause>,
}

impl Proof {
    /// The parts of a cube inside the fence that may be delivered, on either side of the open step.
    pub fn leaks(&self, cube: &Cube) -> Vec<Cube> {
        let (mut marked, mut leaks) = (Vec::new(), Vec::<Cube>::new());
        let mut note = |own: &Cube, mark: &Mark| {
            marked.extend(own.and(cube).filter(|_| mark.flaws.contains(Flaws::LEAK)));
        };
        self.marks.lost.iter().for_each(|(own, mark)| note(own, mark));
        self.marks.loud.overlapping(cube, |_, own, mark| note(own, mark));
        for own in marked {
            leaks.extend(self.fence().iter().filter_map(|it| it.and(&own)));
        }
        leaks.sort_unstable();
        leaks.dedup();
        leaks
    }

    /// `None` if anything that the open step touches may have moved. No rule may rewrite.
    pub fn moved<'a>(&'a self, tables: &'a Tables) -> Option<Moved<'a>> {
        if tables.delta.edited || self.acls.colours.has_opaque {
            return None;
        }
        let lost = self.marks.lost.iter().map(|&(cube, mark)| (cube, Cause::Mark(mark)));
        let mut all = Vec::from_iter(lost);
        add_edits(tables, &mut all);
        let mut causes = Index::default();
        causes.set((), &all);
        Some(Moved { proof: self, tables, causes })
    }
}

impl Moved<'_> {
    /// Prefixes that hold all of a cube's headers that may have moved, from the states whose paths keep
    /// to the switches that are `is_near` on both sides. The cube has one VRF and one family.
    pub fn visit(
        &self,
        cube: &Cube,
        is_near: impl Fn(SwitchId) -> bool,
        mut visit: impl FnMut(Dest),
    ) {
        let (Proof { marks, flows, acls, .. }, tables) = (self.proof, self.tables);
        let dest = |cube: &Cube| cube.dest().expect("it has one VRF and one family");
        let chain = std::cell::LazyCell::<Chain, _>::new(|| {
            tables.layers.chain(tables.layers.over(dest(cube)))
        });
        let is_hidden = |switch, length: Option<u8>| {
            length.is_some_and(|length| has_longer_route(tables, &chain, switch, length))
        };
        let counts = |met: &Cube, mark @ Mark { switch, flaws, length }: Mark| {
            (is_near(switch) || flaws.contains(Flaws::UNBOUNDED))
                && marks.loud.is_within_reach(tables, &mark)
                && (flaws != Flaws::LEAK || acls.fence.overlaps(met))
                && (!flaws.contains(Flaws::QUIET) || flows.may_deliver(met))
                && (tables.switch(switch).is_touched || !is_hidden(switch, length))
        };
        let mut look = |own: &Cube, cause: Cause| {
            let met = own.and(cube).expect("they overlap");
            let may_move = match cause {
                Cause::Edit(switch, length) => is_near(switch) && !is_hidden(switch, length),
                Cause::Mark(mark) => counts(&met, mark),
            };
            if may_move {
                visit(dest(&met));
            }
        };
        self.causes.overlapping(cube, |_, own, &cause| look(own, cause));
        marks.loud.overlapping(cube, |_, own, &mark| look(own, Cause::Mark(mark)));
        if flows.may_deliver(cube) {
            marks.quiet.overlapping(cube, |_, own, &mark| look(own, Cause::Mark(mark)));
        }
    }
}

/// Whether a switch has a route of the chain that is longer than this, on both sides.
pub(crate) fn has_longer_route(
    tables: &Tables,
    chain: &[LayerId],
    switch: SwitchId,
    length: u8,
) -> bool {
    let mut longer =
        chain.iter().take_while(|&&it| tables.layers[it].dest.prefix.length() > length);
    longer.any(|&it| Side::BOTH.into_iter().all(|side| tables.route(side, it, switch).is_some()))
}

fn add_edits(tables: &Tables, all: &mut Vec<(Cube, Cause)>) {
    let delta = &tables.delta;
    for edit in &delta.filters {
        let filters = &tables.switch(edit.switch).filters;
        // What it acts on is delivered only at a leak, which is marked.
        if filters.entry(edit.slot).shelf != Shelf::Fenced {
            all.push((filters.cube(edit.slot), Cause::Edit(edit.switch, None)));
        }
    }
    for edit in &delta.routes {
        let outer = &tables.layers.chain(edit.layer)[1..];
        let acting = Sided::from_fn(|side| {
            edit.actions[side].or_else(|| Some(tables.longest(side, outer, edit.switch)?.1))
        });
        if !Side::BOTH.into_iter().all(|side| only_relays(tables, side, edit.switch, acting[side]))
        {
            all.push(route(tables, edit.layer, edit.switch));
        }
    }
    delta.groups.iter().for_each(|edit| add_users(tables, edit.switch, edit.action, all));
    for &id in &delta.rewired {
        let switch = tables.switch(id);
        let flipped = switch.wiring(Side::Before).dead.differing(&switch.wiring(Side::After).dead);
        let using = switch.actions.iter().filter(|it| it.1.ports.meets(&flipped));
        using.for_each(|(action, _)| add_users(tables, id, action, all));
    }
}

fn route(tables: &Tables, layer: LayerId, switch: SwitchId) -> (Cube, Cause) {
    let dest = tables.layers[layer].dest;
    (dest.into(), Cause::Edit(switch, Some(dest.prefix.length())))
}

/// Takes up an action whose live ports have changed.
fn add_users(tables: &Tables, id: SwitchId, action: ActionId, all: &mut Vec<(Cube, Cause)>) {
    let switch = tables.switch(id);
    let filter = |slot| (switch.filters.cube(slot), Cause::Edit(id, None));
    if Side::BOTH.into_iter().all(|side| only_relays(tables, side, id, Some(action))) {
        // An entry has no colour.
        let lists = switch.filters.lists(Stage::In).filter(|it| !is_on_the_way(switch, it));
        let slots =
            lists.flat_map(|it| it.slots(Shelf::Steer).iter().chain(it.slots(Shelf::Closed)));
        let own = slots.filter(|&&slot| switch.filters.entry(slot).action == action);
        return all.extend(own.map(|&slot| filter(slot)));
    }
    all.extend(tables.unsorted_users(id, action).map(|user| match user {
        User::Route(layer) => route(tables, layer, id),
        User::Filter(slot) => filter(slot),
    }));
}
