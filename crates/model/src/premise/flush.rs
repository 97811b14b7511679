//! The routes that a router takes away with a port. The model keeps them, and loses their packets there.
//!
//! That comes to the same unless another route takes the packets, so only then is a route in doubt.

use std::collections::{BTreeMap, BTreeSet};

use super::{Claim, Groups, Leads, Premise, Premises, Subject, ports_of};
use crate::{Action, Family, Interface, Name, Network, Port, PortSet, Prefix, SwitchId, VrfId};

/// Such a premise is stored as a [`Claim::Multipath`] whose port has this ending. No switch has that
/// port, so earlier releases read the claim and never find it broken.
const ENDING: &str = " (flush)";
const WHY: &str = "a shut port's routes go with it, and others take their packets; \
    delete those routes in the same change";

impl Premise {
    /// Says that a port's routes go once it is shut, and in these families once its far end is. If it
    /// isn't `up`, the routes show that already.
    pub fn of_flush(port: &Name, up: bool, without_carrier: &BTreeSet<Family>) -> Premise {
        let within = match Vec::from_iter(without_carrier)[..] {
            // No forwarded packet has this address.
            [] => Some(Prefix::host(Family::V4, 0)),
            [&only] => Some(Prefix::all(only)),
            _ => None,
        };
        let claim = Claim::Multipath { port: format!("{port}{ENDING}").into(), up, within };
        Premise { id: id_of(port), claim, why: "a shut port's routes go with it".into() }
    }

    pub fn is_of_a_flush_of(&self, port: &str) -> bool {
        self.id == id_of(port)
    }
}

impl Premises {
    /// `None` if no dump or agent has given the port's state.
    pub fn was_dumped_up(&self, port: &str) -> Option<bool> {
        let Claim::Multipath { up, .. } = self.by_id.get(&id_of(port))?.claim else { return None };
        Some(up)
    }

    /// Whether they show Linux with routes that no daemon mends, or puts back.
    pub fn is_of_static_routes(&self, (network, switch): (&Network, SwitchId)) -> bool {
        let ports = &network.switch(switch).ports;
        let mut claims = self.of_ports.values().map(|it| &it.claim);
        claims.any(|it| matches!(it, Claim::Multipath { port, .. } if ports.contains_key(port)))
    }
}

fn id_of(port: &str) -> Name {
    format!("flush {port}").into()
}

/// The ports of one switch that have lost their routes since it was dumped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Flushed {
    /// Each with the prefix that holds those routes, unless they are all.
    ports: BTreeMap<Name, Option<Prefix>>,
    /// A link's subnet is delivered with no port, and goes with this one.
    subnets: BTreeMap<(VrfId, Prefix), Name>,
    /// The routes that hide another, if there is such a port.
    primaries: BTreeSet<(VrfId, Prefix)>,
}

impl Flushed {
    pub fn of<'a>(
        (network, switch): (&Network, SwitchId),
        interfaces: &[Interface],
        of: impl Fn(SwitchId) -> (&'a BTreeSet<Name>, &'a Premises),
    ) -> Self {
        let ((down, premises), mut all) = (of(switch), Self::default());
        // A far end that was dumped as down is followed by this switch's own dump.
        let is_cut_by_hand = |port: &str| match network.switch(switch).ports.get(port) {
            Some(Port::Link { peer, peer_port }) if of(*peer).0.contains(peer_port) => {
                let far = of(*peer).1.by_id.get(&id_of(peer_port));
                !far.is_some_and(|it| matches!(it.claim, Claim::Multipath { up: false, .. }))
            }
            _ => false,
        };
        for premise in premises.of_ports.values() {
            let Claim::Multipath { port, up: true, within } = &premise.claim else { continue };
            match port.strip_suffix(ENDING) {
                Some(port) if down.contains(port) => _ = all.ports.insert(port.into(), None),
                Some(port) if within.is_none_or(|it| it.length() == 0) && is_cut_by_hand(port) => {
                    all.ports.insert(port.into(), *within);
                }
                _ => {}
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
        self.ports.get(port).is_some_and(|within| within.is_none_or(|it| it.overlaps(dst)))
    }

    /// Whether a rule for these destinations has none of these ports left.
    pub fn has_all(&self, exits: &PortSet, dst: Prefix) -> bool {
        !exits.is_empty() && exits.iter().all(|it| self.has_lost(it, dst))
    }

    pub fn has_route(&self, key: (VrfId, Prefix), action: &Action, groups: &Groups) -> bool {
        match action {
            Action::Deliver => self.subnets.get(&key).is_some_and(|it| self.has_lost(it, key.1)),
            _ => ports_of(action, groups).is_some_and(|it| self.has_all(it, key.1)),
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
