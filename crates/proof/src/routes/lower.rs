//! Makes a rule downhill by lowering what lies beyond it.
//!
//! That stops as soon as it meets lower ground. An arc into a lowered state stays downhill, so nothing
//! upstream is looked at. It fails if it comes round to the rule itself, or has to go too far.

use std::collections::BinaryHeap;

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Does, Label, LayerId, Side, Slot};
use smallvec::SmallVec;

use super::steers::Steer;
use super::view::Part;
use super::{Cause, Prover, View, flag, inner_members};
use crate::acl::Colour;
use crate::marks::{Flaws, Owner};

/// The states of a switch in which one filter acts, or with none the routes do.
pub(super) type Holder = (SwitchId, Option<Slot>);

/// Where a state that had no height starts. Far more room lies below than any lowering needs.
const TOP: u32 = u32::MAX - 1;

impl Prover<'_> {
    /// The states that an action leads to, with their heights.
    pub(super) fn next_states(
        view: &View,
        id: SwitchId,
        action: ActionId,
    ) -> SmallVec<[(Holder, u32); 8]> {
        let switch = view.tables.switch(id);
        let (act, wiring) = (switch.actions.get(action), switch.wiring(Side::After));
        let ends = act
            .ports
            .iter()
            .filter(|_| act.does == Does::Forward)
            .filter_map(|port| wiring.face(port).peer());
        ends.map(|end| (end.0, view.state(end)))
            .map(|(peer, (steer, label))| ((peer, steer), label.height))
            .collect()
    }

    /// Says whether it succeeded. If not, nothing has changed.
    pub(super) fn lower_below(&mut self, layer: LayerId, switch: SwitchId, part: &Part) -> bool {
        let view = View::new(self.tables, &self.routes.steers, Some(layer));
        let mut lowered = foldhash::HashMap::<Holder, u32>::default();
        // By their old heights, so that each state comes after all that lead to it.
        let mut open = BinaryHeap::from([(u32::MAX, (switch, part.steer), part.label.height)]);
        let mut work = 0;
        while let Some((_, (at, steer), height)) = open.pop() {
            let is_stale = lowered.get(&(at, steer)).is_some_and(|&own| own < height);
            // A rule that is marked as uphill needn't be anything else.
            if is_stale || work > 0 && self.is_uphill(layer, at) {
                continue;
            }
            work += 1;
            for (next, old) in Self::next_states(&view, at, view.action(at, steer)) {
                if lowered.get(&next).map_or(old, |&own| own) < height {
                    continue;
                }
                if next == (switch, part.steer) || height == 0 || work > self.limits.lowered {
                    drop(view);
                    self.routes.charge(layer, work);
                    return false;
                }
                lowered.insert(next, height - 1);
                open.push((old, next, height - 1));
            }
        }
        drop(view);
        let mut lowered: Vec<_> = lowered.into_iter().collect();
        lowered.sort_unstable();
        lowered.into_iter().for_each(|(holder, height)| self.lower_to(layer, holder, height));
        if work > 8 {
            self.routes.charge(layer, work);
        }
        true
    }

    fn is_uphill(&self, layer: LayerId, switch: SwitchId) -> bool {
        self.tables.layers[layer].notes.flags & flag::MARKS != 0
            && !self.routes.steers.has_any_at(switch)
            && self.marks.flaws(Owner::Member(layer, switch)).contains(Flaws::UPHILL)
    }

    /// Gives a height to each next hop that has none, so that it is checked. Says whether there were any.
    pub fn give_heights(&mut self, layer: LayerId, switch: SwitchId, action: ActionId) -> bool {
        let mut next = Self::next_states(
            &View::new(self.tables, &self.routes.steers, Some(layer)),
            switch,
            action,
        );
        next.retain(|it| it.1 == Label::NONE.height);
        next.iter().for_each(|it| self.lower_to(layer, it.0, TOP));
        !next.is_empty()
    }

    /// Where a layer's own filters act in place of other rules, their states may be no higher than those.
    pub(super) fn keep_under_the_layers_around(&mut self, layer: LayerId, switch: SwitchId) {
        if self.tables.layers[layer].notes.flags & flag::STEERS == 0 {
            return;
        }
        let [own, around] = [Some(layer), self.tables.layers[layer].parent]
            .map(|it| View::new(self.tables, &self.routes.steers, it).parts(switch));
        let links = &self.tables.switch(switch).wiring(Side::After).links;
        let too_high = own.iter().filter_map(|part| {
            let shared = around.iter().filter(|it| {
                it.links.as_ref().unwrap_or(links).meets(part.links.as_ref().unwrap_or(links))
            });
            let height = shared.map(|it| it.label.height).min()?;
            (height < part.label.height).then_some((part.steer, height))
        });
        too_high
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|(steer, height)| self.lower_to(layer, (switch, steer), height));
    }

    fn lower_to(&mut self, layer: LayerId, holder: Holder, height: u32) {
        self.set_height(layer, holder, height);
        self.routes.queue(layer, holder.0, Cause::Label);
        self.note_new_label(layer, holder.0);
    }

    pub(super) fn set_height(&mut self, layer: LayerId, (switch, steer): Holder, height: u32) {
        match steer {
            None => {
                self.set_label(layer, switch, Label { height, ..self.tables.label(layer, switch) })
            }
            Some(slot) => {
                self.routes.steers.set(
                    self.tables,
                    layer,
                    Steer { switch, slot, height, is_own: false },
                );
                self.watch(layer, switch);
            }
        }
    }

    pub(super) fn set_label(&mut self, layer: LayerId, switch: SwitchId, label: Label) {
        if self.tables.layers[layer].get(switch).is_none() {
            self.routes.queue(layer, switch, Cause::Rule);
        }
        self.tables.layers.notes_mut(layer).flags |= flag::LABELS;
        self.tables.set_label(layer, switch, label);
    }

    /// Makes a switch a member that is checked by itself, with the colour that it has.
    pub fn watch(&mut self, layer: LayerId, switch: SwitchId) {
        let own = self.tables.label(layer, switch);
        if own.colour == 0 {
            let Colour(colour) =
                Colour::of(View::new(self.tables, &self.routes.steers, Some(layer)).label(switch));
            self.set_label(layer, switch, Label { colour, ..own });
        }
    }

    /// Whether a switch has another colour in a layer than in those around it.
    pub fn departs(&self, layer: LayerId, switch: SwitchId) -> bool {
        let views = [Some(layer), self.tables.layers[layer].parent]
            .map(|it| View::new(self.tables, &self.routes.steers, it));
        Colour::of(views[0].label(switch)) != Colour::of(views[1].label(switch))
    }

    /// Has all else at a switch checked against its label in a layer.
    pub fn note_new_label(&mut self, layer: LayerId, switch: SwitchId) {
        if !self.routes.scratch.is_relabelling {
            let inner =
                inner_members(self.tables, (self.tables.layers[layer].dest, layer), switch, false);
            inner.into_iter().for_each(|inner| self.routes.queue(inner, switch, Cause::Label));
        }
        self.routes.relabelled.push((layer, switch));
        self.routes.has_moved = true;
    }
}
