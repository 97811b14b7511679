//! Switches that make no U-turns.
//!
//! Such a switch acts as any other does, unless its route names the port that the packet came by.
//! That is rare, so a class may join a group wherever it is known not to happen.

use foldhash::HashSet;
use hopcheck_model::{Name, SwitchId};

use super::{Sketch, flag};
use crate::store::{ActionId, Side};
use crate::walk::{FanId, Fans, Target};

/// What one sketch has met at such switches.
#[derive(Default)]
pub(super) struct Turns {
    /// The ports by which packets came to their routes.
    arrivals: HashSet<(SwitchId, Name)>,
    /// The switches whose route named one of those.
    barring: HashSet<SwitchId>,
    /// The switches with a filter that sent packets to one. A leaf's own path may lead straight back.
    pub steering: Vec<SwitchId>,
}

impl Turns {
    pub fn clear(&mut self) {
        if !self.arrivals.is_empty() {
            self.arrivals.clear();
            self.barring.clear();
        }
        self.steering.clear();
    }
}

impl Sketch<'_> {
    /// The route that acts on a packet that came by this port, if it names that port.
    pub(super) fn route_back(
        &mut self,
        side: Side,
        switch: SwitchId,
        arrival: &Name,
    ) -> Option<ActionId> {
        let route = match self.sketcher.flags[switch.index()] & flag::EXIT {
            0 => self.class.action(side, switch),
            _ => self.detour_at(switch),
        };
        let route = route.filter(|&route| self.ports(side, switch, route).any(|it| it == arrival));
        // News counts as a visit, so that the classes that were sifted before it are sifted again.
        let turns = &mut self.sketcher.turns;
        self.visited_count += usize::from(turns.arrivals.insert((switch, arrival.clone())));
        self.visited_count += usize::from(route.is_some() && turns.barring.insert(switch));
        route
    }

    fn ports(&self, side: Side, switch: SwitchId, route: ActionId) -> impl Iterator<Item = &str> {
        let view = self.views[side];
        view.ports_of(switch, view.plane.actions.get(route)).into_iter().flat_map(|it| it.iter())
    }

    /// Whether every state of the switch that has been met has the outcome of its route lookup.
    pub(super) fn has_barred_nothing(&self, switch: SwitchId) -> bool {
        !self.sketcher.turns.barring.contains(&switch)
    }

    /// Whether that is so, and would be with this route too.
    pub(super) fn would_bar_nothing(&mut self, switch: SwitchId, route: ActionId) -> bool {
        let sides = [Side::Before, Side::After];
        if sides.iter().all(|&side| self.views[side].config(switch).u_turns) {
            return true;
        }
        let arrivals = &self.sketcher.turns.arrivals;
        let bars_nothing = !self.class.plane.delta.edited
            && self.has_barred_nothing(switch)
            && !(sides.into_iter().flat_map(|side| self.ports(side, switch, route)))
                .any(|port| arrivals.contains(&(switch, port.into())));
        self.sketcher.unbarred += u64::from(bars_nothing);
        bars_nothing
    }

    /// Call it for each fan that a filter of the switch leads to.
    pub(super) fn note_steering(&mut self, side: Side, switch: SwitchId, fan: FanId) {
        let (view, known) = (self.views[side], &mut self.sketcher.turns.steering);
        let bars = |to: Target| matches!(to, Target::Door(it) if !view.config(it.switch).u_turns);
        if self.fans.spokes(fan).any(|spoke| bars(spoke.to)) && !known.contains(&switch) {
            known.push(switch);
            self.visited_count += 1;
        }
    }

    /// For a leaf's route that leads only to switches with routes of the leaf's: whether no route
    /// brings packets to the switch by one of that route's ports.
    pub(super) fn never_turns(&mut self, switch: SwitchId, fan: FanId) -> bool {
        let view = self.views.after;
        let leads_back = |fans: &Fans, fan: FanId| {
            fans.spokes(fan).any(|it| matches!(it.to, Target::Door(door) if door.switch == switch))
        };
        view.config(switch).u_turns
            || self.fans.span(fan).all(|place| {
                let Target::Door(door) = self.fans.spoke(place).to else { return false };
                let onward = self.route_fan(Side::After, door.switch);
                !leads_back(self.fans, onward)
            })
    }
}
