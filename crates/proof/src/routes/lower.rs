//! Makes a rule downhill by lowering what lies beyond it.
//!
//! That stops as soon as it meets lower ground. An arc into a lowered state stays downhill, so nothing
//! upstream is looked at. It fails if it comes round to the rule itself, or has to go too far.

use std::collections::BinaryHeap;

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Does, Label, LayerId, Side};

use super::steers::Steer;
use super::view::{Holder, Part};
use super::{Cause, Prover, View, flag, inner_members};
use crate::acl::Colour;
use crate::marks::{Flaws, Owner};

/// Where a state that had no height starts. Far more room lies below than any lowering needs.
const TOP: u32 = u32::MAX - 1;

const FEW_STATES: usize = 16;

/// Room that is used again. It is empty between lowerings.
#[derive(Default)]
pub(super) struct Lowering {
    heights: foldhash::HashMap<Holder, u32>,
    /// By their old heights, so that each state comes after all that lead to it.
    open: BinaryHeap<(u32, Holder, u32)>,
    sorted: Vec<(Holder, u32)>,
}

impl Prover<'_> {
    /// Visits the states that an action leads to, with their heights.
    #[inline]
    fn visit_next_states(
        view: &View,
        id: SwitchId,
        action: ActionId,
        mut visit: impl FnMut(Holder, u32),
    ) {
        let switch = view.tables.switch(id);
        let (act, wiring) = (switch.actions.get(action), switch.wiring(Side::After));
        for port in act.ports.iter().filter(|_| act.does == Does::Forward) {
            if let Some(end) = wiring.face(port).peer() {
                let (steer, label) = view.state(end);
                visit((end.0, steer), label.height);
            }
        }
    }

    /// Says whether it succeeded. If not, nothing has changed.
    pub(super) fn lower_below(&mut self, layer: LayerId, switch: SwitchId, part: &Part) -> bool {
        let mut lowering = std::mem::take(&mut self.routes.scratch.lowering);
        let (work, is_found) =
            self.plan_lowering(layer, (switch, part.steer), part.label.height, &mut lowering);
        let Lowering { heights, open, sorted } = &mut lowering;
        open.clear();
        sorted.extend(heights.drain().filter(|_| is_found));
        // Emptying a map takes time by its capacity.
        heights.shrink_to(FEW_STATES);
        sorted.sort_unstable();
        sorted.drain(..).for_each(|(holder, height)| self.lower_to(layer, holder, height));
        self.routes.scratch.lowering = lowering;
        if work > 8 || !is_found {
            self.routes.charge(layer, work);
        }
        is_found
    }

    /// Returns how many states it looked at, and whether the new heights will do.
    fn plan_lowering(
        &self,
        layer: LayerId,
        top: Holder,
        height: u32,
        Lowering { heights, open, .. }: &mut Lowering,
    ) -> (usize, bool) {
        let (view, mut work, mut is_stuck) =
            (View::new(self.tables, &self.routes.steers, Some(layer)), 0, false);
        open.push((u32::MAX, top, height));
        while let Some((_, holder @ (at, steer), height)) = open.pop().filter(|_| !is_stuck) {
            let is_stale = heights.get(&holder).is_some_and(|&own| own < height);
            // A rule that is marked as uphill needn't be anything else.
            if is_stale || work > 0 && self.is_uphill(layer, at) {
                continue;
            }
            work += 1;
            Self::visit_next_states(&view, at, view.action(at, steer), |next, old| {
                if old < height || heights.get(&next).is_some_and(|&own| own < height) {
                    return;
                }
                is_stuck |= next == top || height == 0 || work > self.limits.lowered;
                if !is_stuck {
                    heights.insert(next, height - 1);
                    open.push((old, next, height - 1));
                }
            });
        }
        (work, !is_stuck)
    }

    /// Has the uphill rules checked again that lead to a switch whose own rule has changed. When routers
    /// converge, the first to turn closes a loop and gets the mark, and its neighbour then opens it.
    pub(super) fn queue_uphill_neighbours(&mut self, layer: LayerId, switch: SwitchId) {
        let (tables, wiring) = (&*self.tables, self.tables.switch(switch).wiring(Side::After));
        for (peer, far) in wiring.links.iter().map(|link| wiring.peer(link)) {
            let leads_here = |action| tables.ports(Side::After, peer, action).has(far);
            if self.marks.has_any_at(peer)
                && tables.route(Side::After, layer, peer).is_some_and(leads_here)
                && self.is_uphill(layer, peer)
            {
                self.routes.queue(layer, peer, Cause::Label);
            }
        }
    }

    /// Whether a layer's uphill rules lead round a cycle.
    pub(super) fn has_a_loop(&self, layer: LayerId) -> bool {
        let view = View::new(self.tables, &self.routes.steers, Some(layer));
        let members = self.tables.layers[layer].members().map(|it| it.switch());
        let uphill = members.filter(|&it| self.is_uphill(layer, it));
        // Each comes twice: to be entered, and to be left.
        let mut open = Vec::from_iter(uphill.map(|it| ((it, None), false)));
        let mut is_on_the_path = foldhash::HashMap::<Holder, bool>::default();
        while let Some((holder @ (at, steer), is_left)) = open.pop() {
            match is_on_the_path.get(&holder) {
                _ if is_left => _ = is_on_the_path.insert(holder, false),
                Some(true) => return true,
                Some(false) => {}
                None => {
                    is_on_the_path.insert(holder, true);
                    open.push((holder, true));
                    view.visit_next(at, view.action(at, steer), |it| open.push((it, false)));
                }
            }
        }
        false
    }

    fn is_uphill(&self, layer: LayerId, switch: SwitchId) -> bool {
        self.tables.layers[layer].notes.flags & flag::MARKS != 0
            && !self.routes.steers.has_any_at(switch)
            && self.marks.flaws(Owner::Member(layer, switch)).contains(Flaws::UPHILL)
    }

    /// Gives a height to each next hop that has none, so that it is checked. Says whether there were any.
    pub fn give_heights(&mut self, layer: LayerId, switch: SwitchId, action: ActionId) -> bool {
        let (view, mut next) =
            (View::new(self.tables, &self.routes.steers, Some(layer)), Vec::new());
        Self::visit_next_states(&view, switch, action, |holder, height| {
            next.extend((height == Label::NONE.height).then_some(holder))
        });
        drop(view);
        next.iter().for_each(|&holder| self.lower_to(layer, holder, TOP));
        !next.is_empty()
    }

    /// Where a layer's own filters act in place of other rules, their states may be no higher than those.
    pub(super) fn keep_under_the_layers_around(&mut self, layer: LayerId, switch: SwitchId) {
        if self.tables.layers[layer].notes.flags & flag::STEERS == 0
            || !self.routes.steers.has_any_at(switch)
        {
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
                let steer = Steer::new(self.tables, (switch, slot), height, false);
                self.routes.steers.set(self.tables, layer, steer);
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
