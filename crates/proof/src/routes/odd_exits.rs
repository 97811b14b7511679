//! Marks an exit once, for all the classes that it comes to, in place of each difference from their own exits.
//!
//! A border that loses a pod's aggregate sends the pod's packets out by its default route. That is a new exit
//! for each of many thousand hosts, and denies otherwise than their racks do. Such an exit is *odd*: it has a
//! mark on all of its prefix, which no longer route hides. Of two paths that end otherwise because of it, one
//! ends there, so it need be held against no other exit.

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Does, LayerId, SharedSet, Side, Switch, Tables};

use super::promises::Exit;
use super::{Ends, Routes, flag, is_exit};
use crate::Limits;

/// An entry counts only while its switch is one of the layer's ends, and [leaves by an edge](leaves_by_an_edge).
#[derive(Clone, Default)]
pub(super) struct OddExits(SharedSet<(LayerId, SwitchId)>);

impl OddExits {
    pub fn has(&self, layer: LayerId, switch: SwitchId) -> bool {
        !self.0.is_empty() && self.0.contains(&(layer, switch))
    }
}

pub(super) fn leaves_by_an_edge(switch: &Switch, action: ActionId) -> bool {
    switch.actions.get(action).does == Does::Forward && is_exit(switch, action)
}

impl Ends {
    /// Whether a class has no marks, and needs none, with or without an odd exit around it at a switch.
    pub(super) fn is_apart_from(&self, tables: &Tables, layer: LayerId, switch: SwitchId) -> bool {
        tables.layers[layer].notes.flags & flag::END_MARKS == 0
            && tables.layers[layer].get(switch).is_none()
            && self.own_exit(tables, layer).is_some()
    }

    /// A layer's first end, if its route there delivers.
    fn own_exit(&self, tables: &Tables, layer: LayerId) -> Option<Exit> {
        let id = self.of(tables, layer).next()?;
        let (switch, action) = (tables.switch(id), tables.route(Side::After, layer, id)?);
        let delivers = switch.actions.get(action).does != Does::Rewrite && is_exit(switch, action);
        delivers.then(|| first_exit(tables, id, action))
    }
}

impl Routes {
    /// Call it when a switch's end in a layer may have changed. Says whether all that has come or gone for
    /// the layers inside is an odd exit.
    pub(super) fn review_odd_exit(
        &mut self,
        tables: &Tables,
        limits: &Limits,
        (layer, id): (LayerId, SwitchId),
        is_new: bool,
    ) -> bool {
        let was_odd = self.ends.odd.has(layer, id);
        if was_odd {
            self.ends.odd.0.remove(&(layer, id));
        }
        let layers = &tables.layers;
        let is_plain_member = || layers[layer].get(id).is_some() && !self.steers.has_any_at(id);
        if layers[layer].inner as usize <= limits.compared_classes || !is_plain_member() {
            return false;
        }
        let Some((_, action)) = tables.longest(Side::After, &layers.chain(layer), id) else {
            return false;
        };
        if !self.ends.has(tables, layer, id) {
            return was_odd && !is_exit(tables.switch(id), action);
        }
        if !leaves_by_an_edge(tables.switch(id), action) {
            return false;
        }
        let mut heirs = 0;
        let last = layers.visit_inside(layers[layer].dest, |inner| {
            let inherits = layers[inner].get(id).is_none();
            let exit = self.ends.own_exit(tables, inner).filter(|_| inherits);
            heirs += usize::from(exit.is_some());
            exit.filter(|_| heirs > limits.compared_classes).map_or(Ok(inherits), Err)
        });
        let Err(other) = last else { return false };
        // Where they deny alike, comparing them makes no marks.
        let (pair, dest) = ([first_exit(tables, id, action), other], layers[layer].dest);
        let is_odd =
            self.ends.promises.differences(tables, limits, pair, dest).into_iter().next().is_some();
        if is_odd {
            self.ends.odd.0.insert((layer, id));
        }
        // Any other, or one that this hides, may have stood for a layer's exits in the classes inside.
        is_odd && if is_new { !may_have_been_an_exit(tables, layer, id) } else { was_odd }
    }
}

/// For a layer's packets, before the open step.
fn may_have_been_an_exit(tables: &Tables, layer: LayerId, id: SwitchId) -> bool {
    let switch = tables.switch(id);
    let was_one = |(_, old)| {
        is_exit(switch, old)
            || tables.ports(Side::Before, id, old).meets(&switch.wiring(Side::Before).edges)
    };
    !tables.delta.filters_of(id).is_empty()
        || tables.longest(Side::Before, &tables.layers.chain(layer), id).is_some_and(was_one)
}

fn first_exit(tables: &Tables, id: SwitchId, action: ActionId) -> Exit {
    let edges = &tables.switch(id).wiring(Side::After).edges;
    Exit { switch: id, link: None, edge: tables.ports(Side::After, id, action).and(edges).first() }
}
