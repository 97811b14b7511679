//! Two default routes that leave by edge ports lead to one Internet, which joins the two switches.
//! A flow can go round a stateful router that way, so the router claims that no such pair lies across it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Claim, Groups, Premises, far_end, ports_of};
use crate::{Action, Hook, Interface, Match, Network, Port, PortSet, Prefix, Role, Stage, Switch};
use crate::{SwitchId, Unmodelled, VrfId};

/// The default exits are all on one [side](Network::side_of) of the router, or none of them is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outside {
    pub vrf: VrfId,
    /// The default route's prefix.
    pub dst: Prefix,
    /// All the router's links to that side.
    pub side: PortSet,
    /// Otherwise these flows are in doubt, at this stage of these links.
    pub flows: Vec<Match>,
    pub stage: Stage,
    pub ports: PortSet,
}

impl Switch {
    /// Whether its default route is a default exit, if that has this action.
    pub fn leads_outside(
        &self,
        interfaces: &[Interface],
        action: &Action,
        groups: &Groups,
    ) -> bool {
        let mut ports = ports_of(action, groups).into_iter().flat_map(|it| it.iter());
        ports.any(|port| {
            self.ports.get(port) == Some(&Port::Edge)
                && !interfaces.iter().any(|it| it.name == *port && it.role == Role::Management)
        })
    }
}

impl Outside {
    fn admits(
        &self,
        at @ (network, router): (&Network, SwitchId),
        exits: &BTreeSet<SwitchId>,
    ) -> bool {
        let part = |is_of_the_side| {
            let own = network.switch(router).ports.keys();
            let own = own.filter(|it| self.side.contains(it) == is_of_the_side);
            let peers = own.filter_map(|it| Some(far_end(at, it)?.0));
            network.side_of(router, peers.filter(|&it| it != router))
        };
        exits.len() < 2
            || !exits.contains(&router) && exits.is_disjoint(&part(false))
            || exits.is_disjoint(&part(true))
    }
}

impl Premises {
    /// The default routes that its claims are about, on whichever switch.
    pub fn watched_defaults(&self) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.of_outside.values().filter_map(|it| match &it.claim {
            Claim::Outside(own) => Some((own.vrf, own.dst)),
            _ => None,
        })
    }

    /// The rules that stand for those claims. `exits` gives the switches where such a route [leads outside](Switch::leads_outside).
    pub fn broken_by_exits(
        &self,
        at: (&Network, SwitchId),
        exits: impl Fn((VrfId, Prefix)) -> BTreeSet<SwitchId>,
    ) -> Vec<Unmodelled> {
        let mut rules = Vec::new();
        for premise in self.of_outside.values() {
            let Claim::Outside(own) = &premise.claim else { continue };
            if own.admits(at, &exits((own.vrf, own.dst))) {
                continue;
            }
            let ports = Some(own.ports.clone());
            let hook = Some(Hook::Filter { stage: own.stage, priority: i64::MAX, ports });
            let flows = own.flows.iter().filter_map(|it| it.and(&Match::route(own.vrf, own.dst)));
            rules.extend(flows.zip(1..).map(|(matching, number)| Unmodelled {
                id: format!("{}, by a second default exit ({number})", premise.id).into(),
                ..premise.rule(matching, hook.clone())
            }));
        }
        rules
    }
}
