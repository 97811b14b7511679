//! Clears a change of a route's ports without walking all of them.
//!
//! Most changes add or drop a few of many equal ways. If some of the spokes that stay already lead to
//! all that those that come or go lead to, the state has the same outcome on both sides, whatever the
//! other spokes do. A change beyond one of those others is looked at in its own right.

use hopcheck_model::{Action, SwitchId};
use smallvec::SmallVec;

use super::memo::Value;
use super::{Sketch, flag};
use crate::store::{ActionId, Side, Sided};
use crate::walk::{Spoke, Target};

type Spokes = SmallVec<[Spoke; 8]>;

impl Sketch<'_> {
    /// Whether the switch's route lookup surely gains nothing, and has no new step on a cycle.
    pub(super) fn is_absorbed(&mut self, switch: SwitchId) -> bool {
        let Sided { before: Some(before), after: Some(after) } =
            Sided::from_fn(|side| self.class.action(side, switch))
        else {
            return false;
        };
        if self.sketcher.step.doors_changed || self.sketcher.flags[switch.index()] & flag::EXIT != 0
        {
            return false;
        }
        let fans = Sided::from_fn(|side| self.route_fan(side, switch));
        let (kept, differing) = self.fans.compare(fans.before, fans.after);
        if kept.is_empty() || differing.len() > kept.len() * 2 {
            return false;
        }

        if differing.is_empty() && self.is_unreached(switch) {
            return true;
        }
        let (mut needed, mut hides_a_cycle) = (Value::default(), false);
        for spoke in differing {
            let value = self.settled(|sketch| sketch.spoke(Side::After, spoke));
            needed = self.joined(needed, value);
        }
        // A new port beside an old one to the same door adds no spoke, but may be a cycle's new step.
        for spoke in self.gained_spokes(switch, Sided { before, after }) {
            let value = self.settled(|sketch| sketch.spoke(Side::After, spoke));
            hides_a_cycle |= !self.outcome(value).hidden.is_empty();
            needed = needed.merged(value, needed.outcome);
        }
        // A cycle that doesn't pass the switch has the steps that it had, and a start on it has them.
        hides_a_cycle |= !self.outcome(needed).hidden.is_empty();
        self.sketcher.stirred += u64::from(needed.cyclic);
        let (mut had, mut kept) = (Value::default(), kept.into_iter());
        while !(needed.disturbed || hides_a_cycle || had.disturbed || self.gave_up()) {
            if self.joined(had, needed).outcome == had.outcome {
                // Other classes' routes here are compared with the switch's whole outcome.
                self.visit(switch);
                return true;
            }
            let Some(spoke) = kept.next() else { break };
            let value = self.settled(|sketch| sketch.spoke(Side::After, spoke));
            had = self.joined(had, value);
        }
        false
    }

    /// Whether no peer sends the class to the switch, which is then on no cycle. Its peers count as
    /// visited, so that a class whose own route does is noticed.
    fn is_unreached(&mut self, switch: SwitchId) -> bool {
        let peers = &self.views.after.config(switch).peers;
        let is_unreached = peers.iter().all(|&peer| {
            let fan = self.route_fan(Side::After, peer);
            self.sketcher.flags[peer.index()] & flag::EXIT == 0
                && self
                    .fans
                    .spokes(fan)
                    .all(|spoke| !matches!(spoke.to, Target::Door(door) if door.switch == switch))
                && self.has_plain_doors(peer)
        });
        peers.iter().filter(|_| is_unreached).for_each(|&peer| self.visit(peer));
        is_unreached
    }

    /// The spokes of the ports that the route has gained, unless each is a new spoke anyway.
    fn gained_spokes(&mut self, switch: SwitchId, routes: Sided<ActionId>) -> Spokes {
        let views = self.views;
        let actions = Sided::from_fn(|side| views[side].plane.actions.get(routes[side]));
        let is_replugged = self.sketcher.flags[switch.index()] & flag::REPLUGGED != 0;
        if !views.after.config(switch).has_parallel_links {
            return Spokes::new();
        }
        if let (false, Action::Ports(old), Action::Ports(new)) =
            (is_replugged, actions.before, actions.after)
        {
            let mut old = old.iter();
            if new.iter().all(|port| old.any(|known| known == port)) {
                return Spokes::new();
            }
        }
        let gained = self.sketcher.step.gained.entry(routes).or_insert_with(|| {
            let old: Vec<_> = views.before.live_ports(switch, actions.before, None).collect();
            let new = views
                .after
                .live_ports(switch, actions.after, None)
                .filter(|port| !old.contains(port));
            new.map(|(port, faces)| Spoke::of(views.after, switch, port, faces)).collect()
        });
        gained[..].into()
    }
}
