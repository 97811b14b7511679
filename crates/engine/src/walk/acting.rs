//! What acts on which headers at one vertex of a switch, and the ports that they leave by.

use hopcheck_model::{Action, Name, Stage};
use smallvec::SmallVec;

use super::rewrite::{Effect, Packet};
use super::{Class, NextHop, Spot, Target, Vertex, Walker};
use crate::sets::Set;
use crate::store::{StackId, View};

/// A port that a vertex sends headers out of, past its `out` filters.
pub(crate) struct PortStep {
    pub port: Name,
    pub to: Target,
    /// The packet's as it leaves.
    pub stack: StackId,
    pub set: Set,
}

/// What acts at a vertex of a switch.
#[derive(Default)]
pub(super) struct Acting {
    pub actions: SmallVec<[(Action, Set); 1]>,
    /// How many of the actions are filters'. They come first.
    pub filters: usize,
    pub rest: Set,
}

impl Walker {
    pub(super) fn permitted(
        &mut self,
        view: View,
        class: &Class,
        packet: Option<&Packet>,
        next_hop: NextHop,
    ) -> Set {
        let Some(ingress) = next_hop.departure else { return Set::ALL };
        let guard = self.guard_for(view, class, packet, Stage::Out, ingress);
        !self.guards.split(&mut self.bdd, guard, view.plane.settings.work_limit).acted_on
    }

    /// The actions that act at a vertex of a switch, and the headers left over. An ingress hands those
    /// on to its `Routes`, unless it bars a port: then it looks the route up itself.
    pub fn actions_at(
        &mut self,
        view: View,
        class: &Class,
        vertex: Vertex,
    ) -> (SmallVec<[(Action, Set); 1]>, Set) {
        let (stack, spot) = vertex.parts();
        if stack == StackId::TOO_DEEP {
            return Default::default();
        }
        let Acting { actions, rest, .. } =
            self.acting(view, class, Packet::of(class, stack).as_ref(), spot);
        (actions, rest)
    }

    pub(super) fn acting(
        &mut self,
        view: View,
        class: &Class,
        packet: Option<&Packet>,
        spot: Spot,
    ) -> Acting {
        let (switch, mut actions, rest, routes) = match spot {
            Spot::Routes(switch) => (switch, SmallVec::new(), Set::ALL, true),
            Spot::Ingress(ingress) => {
                let guard = self.guard_for(view, class, packet, Stage::In, ingress);
                let split = self.guards.split(&mut self.bdd, guard, view.plane.settings.work_limit);
                let is_barred = view.ingress_acl(ingress).barred.is_some();
                (ingress.switch, split.actions.clone(), !split.acted_on, is_barred)
            }
            Spot::EcmpSet(_) | Spot::Inside(_) => return Acting::default(),
        };
        let filters = actions.len();
        let routes = match packet {
            _ if !routes => return Acting { actions, filters, rest },
            Some(packet) => packet.routes(&mut self.bdd, class, view.side, switch),
            None => SmallVec::from_buf([(class.action(view.side, switch), Set::ALL)]),
        };
        let mut unrouted = Set::NONE;
        for (route, set) in routes {
            let set = self.bdd.and(set, rest);
            match route {
                Some(route) => actions.push((view.plane.action(route), set)),
                None => unrouted = set,
            }
        }
        Acting { actions, filters, rest: unrouted }
    }

    /// The ports behind a vertex's arcs to ECMP sets. A port comes once for each action that uses it.
    pub fn port_steps(&mut self, view: View, class: &Class, vertex: Vertex) -> Vec<PortStep> {
        let Some(switch) = vertex.switch() else { return Vec::new() };
        let (stack, spot) = vertex.parts();
        let barred = if let Spot::Ingress(ingress) = spot {
            view.ingress_acl(ingress).barred.as_ref()
        } else {
            None
        };
        let mut steps = Vec::new();
        for (action, set) in self.actions_at(view, class, vertex).0 {
            for (effect, set) in self.effects(class, stack, &action, set) {
                let Effect::Act(stack, action) = effect else { continue };
                let packet = Packet::of(class, stack);
                for (port, _) in view.live_ports(switch, action, barred) {
                    let next_hop = NextHop::of(view, switch, port);
                    let permitted = self.permitted(view, class, packet.as_ref(), next_hop);
                    let set = self.bdd.and(set, permitted);
                    let step = || PortStep { port: port.into(), to: next_hop.to, stack, set };
                    steps.extend((!set.is_empty()).then(step));
                }
            }
        }
        steps
    }
}
