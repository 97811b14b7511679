//! What a dump or an agent has said of a port, beside the state that changes by hand give it.
//!
//! The tables can't tell a shut port from one with no carrier, and the second comes up by itself. So
//! once a port that was dumped as down is set up by hand, the ports that waited for it are in doubt.

use std::collections::BTreeSet;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use super::{Claim, Premise, Premises};
use crate::{
    Action, Family, Hook, Interface, Match, Name, Network, Port, Prefix, SwitchId, Unmodelled,
    VrfId,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DumpedPort {
    pub port: Name,
    pub state: PortState,
    /// All its routes go once it is shut, and those of these families once it has no carrier.
    pub needs_carrier: BTreeSet<Family>,
    pub routing: Routing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PortState {
    Up,
    /// It is down, and isn't known to be shut.
    NoCarrier,
    Shut,
}

/// What looks after a switch's routes when a port goes down and comes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Routing {
    /// It puts them back from its configuration.
    #[default]
    Configured,
    /// Linux by itself puts back only the port's subnets.
    Kernel,
    /// Linux, with some routes that a daemon or a next-hop object withdraws once there is no carrier.
    Daemon,
    /// OpenFlow's stay, whatever the ports do.
    Flows,
}

/// A switch's ports that are down, and its premises.
pub type Ports<'a> = (&'a BTreeSet<Name>, &'a Premises);

impl Premise {
    pub fn of_dumped(dumped: DumpedPort) -> Premise {
        let id = format!("flush {}", dumped.port).into();
        Premise { id, claim: Claim::Dumped(dumped), why: "a shut port's routes go with it".into() }
    }

    pub fn of_carried(port: &Name, by: &Name) -> Premise {
        Premise {
            id: format!("{port} (goes down with) {by}").into(),
            claim: Claim::Carried { port: port.clone(), by: by.clone() },
            why: format!("{port:?} is down whenever {by:?} is; set both in the same change"),
        }
    }
}

impl Claim {
    /// Whether it is a [`Claim::Carried`] that is broken while just these ports are down.
    pub fn is_broken_by_shuts(&self, down: &BTreeSet<Name>) -> bool {
        matches!(self, Claim::Carried { port, by } if down.contains(by) && !down.contains(port))
    }
}

impl Premises {
    pub fn dumped_ports(&self) -> impl Iterator<Item = &DumpedPort> {
        self.of_ports.values().filter_map(|it| match &it.claim {
            Claim::Dumped(dumped) => Some(dumped),
            _ => None,
        })
    }

    /// `None` if no dump or agent has given the port's state.
    pub fn dumped(&self, port: &str) -> Option<&DumpedPort> {
        self.dumped_ports().find(|it| it.port == port)
    }

    pub fn dumped_state(&self, port: &str) -> Option<PortState> {
        self.dumped(port).map(|it| it.state)
    }

    pub fn was_dumped_down(&self, port: &str) -> bool {
        self.dumped_state(port).is_some_and(|it| it != PortState::Up)
    }

    pub(crate) fn is_a_dumped_router(&self) -> bool {
        self.dumped_ports().any(|it| it.routing != Routing::Flows)
    }

    /// Whether the tables may lack the routes for a router's port's subnets while it is up.
    pub fn may_lack_subnets(&self, port: &str) -> bool {
        self.dumped(port).is_some_and(|it| self.may_lack_subnets_of(it))
    }

    fn may_lack_subnets_of(&self, own: &DumpedPort) -> bool {
        own.routing != Routing::Flows
            && (own.state != PortState::Up || self.has_been_shut(&own.port))
    }

    /// Those of such ports that have been opened by hand.
    pub fn opened<'a>(&'a self, down: &'a BTreeSet<Name>) -> impl Iterator<Item = &'a Name> {
        let lacking = self.dumped_ports().filter(|it| self.may_lack_subnets_of(it));
        lacking.map(|it| &it.port).filter(|it| !down.contains(*it))
    }

    /// The rules, for traces alone, for the IPv6 addresses of the Linux ports that have been shut by hand.
    pub fn lost_addresses(
        &self,
        network: &Network,
        down: &BTreeSet<Name>,
        all: &[Interface],
    ) -> Vec<Unmodelled> {
        let is_shut = |own: &&Interface| {
            down.contains(&own.name)
                && self.dumped(&own.name).is_some_and(|it| {
                    it.state == PortState::Up
                        && matches!(it.routing, Routing::Kernel | Routing::Daemon)
                })
        };
        let addresses = all
            .iter()
            .filter(is_shut)
            .flat_map(|own| own.addresses.iter().map(move |it| (own, it.ip)));
        let rules = addresses.filter_map(|(own, ip)| {
            let (Family::V6, bits) = Family::split(ip) else { return None };
            Some(Unmodelled {
                id: format!("address {ip}").into(),
                matching: Match::route(network.vrf_id(&own.vrf)?, Prefix::host(Family::V6, bits)),
                hook: Some(Hook::Route { length: 128 }),
                why: format!("Linux gives it up while {} is shut", own.name),
            })
        });
        rules.collect()
    }

    /// Each port that goes down with another, and that one.
    pub(super) fn carried_ports(&self) -> impl Iterator<Item = (&Name, &Name)> {
        self.of_ports.values().filter_map(|it| match &it.claim {
            Claim::Carried { port, by } => Some((port, by)),
            _ => None,
        })
    }

    pub fn has_carried_ports(&self) -> bool {
        self.carried_ports().next().is_some()
    }

    /// The port, and those that it goes down with.
    pub fn with_ports_beneath<'a>(&'a self, port: &'a Name) -> impl Iterator<Item = &'a Name> {
        self.carried_ports().filter(move |it| it.0 == port).map(|it| it.1).chain([port])
    }
}

impl Interface {
    /// Its addresses' subnets, but for the link-local ones.
    pub(super) fn routed_subnets(
        &self,
        network: &Network,
    ) -> impl Iterator<Item = (VrfId, Prefix)> {
        let is_routed = |ip| !matches!(ip, IpAddr::V6(it) if it.is_unicast_link_local());
        let vrf = network.vrf_id(&self.vrf);
        let routed = self.addresses.iter().filter(move |it| is_routed(it.ip));
        routed.filter_map(move |it| Some((vrf?, it.subnet())))
    }

    /// The routes that its addresses bring while it is up.
    pub fn connected_routes(&self, network: &Network) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.routed_subnets(network).filter(|it| it.1.length() < it.1.family().width())
    }

    /// The rules for those that the tables lack since it was [opened](Premises::opened). They are for
    /// traces, audits and pages. A step is judged with the routes instead, or each opening would be `unknown`.
    pub fn missing_routes(
        &self,
        network: &Network,
        route: impl Fn((VrfId, Prefix)) -> Option<Action>,
    ) -> impl Iterator<Item = Unmodelled> {
        let leads_nowhere = |it| matches!(it, Action::Ports(ports) if ports.is_empty());
        let missing =
            self.connected_routes(network).filter(move |&it| route(it).is_none_or(leads_nowhere));
        missing.map(|(vrf, dst)| Unmodelled {
            id: format!("route for {dst}").into(),
            matching: Match::route(vrf, dst),
            hook: Some(Hook::Route { length: dst.length() }),
            why: format!(
                "it comes back with {}, which has been opened; set it, or import again",
                self.name
            ),
        })
    }
}

/// The switch and port at the other end of a port's link.
pub(super) fn far_end<'a>(
    (network, switch): (&'a Network, SwitchId),
    port: &str,
) -> Option<(SwitchId, &'a Name)> {
    match network.switch(switch).ports.get(port)? {
        Port::Link { peer, peer_port } => Some((*peer, peer_port)),
        Port::Edge => None,
    }
}

/// Whether the tables have a port or its link down, and an opening by hand may have brought that up.
pub(super) fn may_be_up<'a>(
    at @ (_, switch): (&Network, SwitchId),
    port: &Name,
    of: impl Fn(SwitchId) -> Ports<'a>,
) -> bool {
    let near = of(switch);
    let is_down = |port| {
        near.0.contains(port) || far_end(at, port).is_some_and(|it| of(it.0).0.contains(it.1))
    };
    if !is_down(port) {
        return false;
    }
    let far_ends = near.1.with_ports_beneath(port).filter_map(|it| far_end(at, it));
    let ends = far_ends.map(|(peer, port)| (of(peer), port)).chain([(near, port)]);
    let mut is_any_opened = false;
    for ((down, premises), port) in ends {
        for port in premises.with_ports_beneath(port) {
            if !down.contains(port) {
                is_any_opened |= premises.was_dumped_down(port);
            } else if premises.dumped_state(port) != Some(PortState::NoCarrier) {
                return false;
            }
        }
    }
    is_any_opened
}

impl Premises {
    /// The switch's ports that were dumped as down and still are, while the far end of their link was
    /// dumped as up and still is. That end's report may be on its way, or this one's, or a layer-2 switch lies between.
    pub fn disputed_ports<'a>(
        at @ (_, switch): (&Network, SwitchId),
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> Vec<Name> {
        of(switch).0.iter().filter(|it| Self::is_disputed(at, it, &of)).cloned().collect()
    }

    /// Whether it is one of those.
    pub fn is_disputed<'a>(
        at @ (_, switch): (&Network, SwitchId),
        port: &str,
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> bool {
        let (down, premises) = of(switch);
        down.contains(port)
            && far_end(at, port).is_some_and(|(peer, far)| {
                let (far_down, far_premises) = of(peer);
                !far_down.contains(far) && far_premises.dumped_state(far) == Some(PortState::Up)
            })
            && premises.was_dumped_down(port)
    }
}
