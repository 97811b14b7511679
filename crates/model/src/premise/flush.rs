//! The routes that a router takes away with a port. The model keeps them, and loses their packets there.
//!
//! That comes to the same unless another route takes the packets, so only then is a route in doubt.

use std::collections::{BTreeMap, BTreeSet};

use super::{Claim, Groups, Leads, PortState, Ports, Routing, Subject, far_end, ports_of};
use crate::{
    Action, Family, Interface, Name, Network, PortSet, Prefix, SwitchId, VrfId, subnets_of,
};

const WHY: &str = "a shut port's routes go with it, and others take their packets; \
    delete those routes in the same change";

/// The ports of one switch that have lost their routes since it was dumped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Flushed {
    ports: BTreeMap<Name, Lost>,
    /// A link's subnet has a route with no port, which goes with this one.
    subnets: BTreeMap<(VrfId, Prefix), Name>,
    /// The routes that hide another, if there is such a port.
    primaries: BTreeSet<(VrfId, Prefix)>,
}

/// Which of a port's routes have gone.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Lost {
    families: BTreeSet<Family>,
    /// If a daemon may have withdrawn the others: the port's subnets, whose routes are the kernel's.
    all_but: Option<Vec<Prefix>>,
}

impl Flushed {
    pub fn of<'a>(
        at @ (network, switch): (&Network, SwitchId),
        interfaces: &[Interface],
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> Self {
        let ((down, premises), mut all) = (of(switch), Self::default());
        for own in premises.dumped_ports().filter(|it| it.routing != Routing::Flows) {
            let was_up = own.state == PortState::Up;
            // A far end that was dumped as down is followed by this switch's own dump.
            let is_cut_by_hand = |(peer, far): (_, &Name)| {
                of(peer).0.contains(far) && !(was_up && of(peer).1.was_dumped_down(far))
            };
            let lost = match down.contains(&own.port) {
                true if was_up => Lost { families: Family::ALL.into(), all_but: None },
                // Linux has no route by such a port, so any is by hand.
                true if own.routing != Routing::Configured && far_end(at, &own.port).is_some() => {
                    let is_shut = own.state == PortState::Shut;
                    let families =
                        if is_shut { Family::ALL.into() } else { own.needs_carrier.clone() };
                    Lost { families, all_but: None }
                }
                false if far_end(at, &own.port).is_some_and(is_cut_by_hand) => {
                    let subnets = || subnets_of(interfaces, &own.port).collect();
                    let all_but = (own.routing == Routing::Daemon).then(subnets);
                    Lost { families: own.needs_carrier.clone(), all_but }
                }
                _ => continue,
            };
            if !lost.families.is_empty() || lost.all_but.is_some() {
                all.ports.insert(own.port.clone(), lost);
            }
        }
        if all.is_empty() {
            return all;
        }
        for own in interfaces.iter().filter(|it| all.ports.contains_key(&it.name)) {
            let Some(vrf) = network.vrf_id(&own.vrf) else { continue };
            let subnets = own.addresses.iter().map(|it| it.subnet());
            let subnets = subnets.filter(|it| it.length() < it.family().width());
            all.subnets.extend(subnets.map(|it| ((vrf, it), own.name.clone())));
        }
        let primaries = premises.about_routes().filter(|it| it.claim.hides_a_route());
        all.primaries = primaries.filter_map(|it| it.claim.key()).collect();
        all
    }

    pub fn is_empty(&self) -> bool {
        self.ports.is_empty()
    }

    fn has_lost(&self, port: &str, dst: Prefix) -> bool {
        self.ports.get(port).is_some_and(|Lost { families, all_but }| {
            families.contains(&dst.family())
                || all_but.as_ref().is_some_and(|all| !all.iter().any(|it| it.covers(dst)))
        })
    }

    /// Whether a rule for these destinations has none of these ports left.
    pub fn has_all(&self, exits: &PortSet, dst: Prefix) -> bool {
        !exits.is_empty() && exits.iter().all(|it| self.has_lost(it, dst))
    }

    pub fn has_route(&self, key: (VrfId, Prefix), action: &Action, groups: &Groups) -> bool {
        match ports_of(action, groups) {
            Some(ports) if !ports.is_empty() => self.has_all(ports, key.1),
            None if *action != Action::Deliver => false,
            _ => self.subnets.get(&key).is_some_and(|it| self.has_lost(it, key.1)),
        }
    }

    /// Whether the packets of a flushed route may be anything but lost. `routes` has the switch's in that VRF.
    pub fn falls_back(
        &self,
        (vrf, dst): (VrfId, Prefix),
        groups: &Groups,
        routes: impl Fn(Prefix) -> Option<Action>,
    ) -> bool {
        for length in (0..=dst.length()).rev() {
            let key = (vrf, Prefix::new(dst.family(), dst.bits(), length));
            match routes(key.1) {
                Some(action) if !self.has_route(key, &action, groups) => {
                    return action != Action::Discard;
                }
                Some(_) if self.primaries.contains(&key) => return true,
                _ => {}
            }
        }
        false
    }

    /// The id and the reason of the rule that stands for what was flushed.
    pub fn doubt(dst: Prefix) -> (Name, String) {
        (format!("flushed route {dst}").into(), WHY.into())
    }
}

impl Claim {
    /// Importers claim that a route stays only if another would take its place.
    fn hides_a_route(&self) -> bool {
        matches!(
            self,
            Claim::Routes {
                subject: Subject::Route,
                leads: Leads::Exactly(Some(_)) | Leads::By { unrouted: false, .. },
                ..
            }
        )
    }
}
