//! What one route does, in the model's terms. A next hop is followed only to a device that has its address.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::{
    Action, Family, Header, Name, PortSet, Prefix, Rewrite, TunnelEnd, management_reaches,
};

use super::bridges::DamagedBridges;
use super::directory::FarEnd;
use super::fib::{Exits, FibEntry, RouteEffect};
use super::gateways::NoNeighbours;
use super::{LinkPeer, Surroundings};
use crate::device::{
    Arp, DEFAULT_VRF, Device, DeviceRoute, Interface, InterfaceKind, NextHop, Resolution,
    RouteTarget, Tunnel,
};
use crate::device::{dead_port, host, is_dead, is_host, is_link_local};
use crate::special_addresses::UNNUMBERED;

/// The model counts no hops. It takes a packet with this TTL to outlast any path that has no loop.
const AMPLE_TTL: u8 = 16;

/// Lowers a device's routes for the packets of one VRF.
pub(super) struct NextHops<'a> {
    device: &'a Device,
    around: &'a Surroundings,
    vrf: &'a Name,
    /// Whether the VRF has ports that carry traffic, beside any management port.
    has_data_ports: bool,
    /// The ports that stand for neighbours on a shared segment, each after its interface.
    parts: BTreeSet<(&'a Name, &'a Name)>,
    damaged_bridges: DamagedBridges<'a>,
    no_neighbours: NoNeighbours,
}

pub(super) fn has_data_ports(device: &Device, vrf: &Name) -> bool {
    device.ports().any(|(_, it)| it.kind == InterfaceKind::Port && it.vrf() == *vrf)
}

/// Whether a link's subnet has more addresses than its two ends'.
pub(super) fn has_spare_addresses(subnet: Prefix) -> bool {
    subnet.length() + 1 < subnet.family().width()
}

/// How an IPv6 route names an IPv4 tunnel end.
fn mapped(end: IpAddr) -> Option<IpAddr> {
    if let IpAddr::V4(it) = end { Some(it.to_ipv6_mapped().into()) } else { None }
}

fn lacks_gateway(port: &str) -> String {
    format!("it has no gateway, and the neighbour on {port} may not answer for it")
}

impl LinkPeer {
    fn may_be(&self, dst: Prefix) -> bool {
        is_host(dst) && self.may_have(dst.family().address(dst.bits()))
    }

    /// Whether its settings may keep it from answering this interface for an address that it has.
    fn may_ignore(&self, asker: &Interface, address: IpAddr) -> bool {
        let is_near = || asker.addresses.iter().any(|it| it.subnet.covers(host(address)));
        self.unanswered.contains(&address)
            || address.is_ipv4()
                && address != UNNUMBERED
                && (self.arp >= Arp::ForItsOwn && !self.addresses.contains(&address)
                    || self.arp >= Arp::ByRouteBack && !is_near())
    }

    /// True too if its dumps may have left out the addresses of that sort.
    fn may_have(&self, address: IpAddr) -> bool {
        // ARP answers for any of a device's addresses, but IPv6 only for the port's own.
        if self.addresses.iter().any(|&it| is_link_local(it)) && address.is_ipv6() {
            return self.addresses.contains(&address);
        }
        let is_alike = |it: &IpAddr| {
            (it.is_ipv4(), is_link_local(*it)) == (address.is_ipv4(), is_link_local(address))
        };
        let is_known = self.all_addresses.iter().any(|it| is_alike(it) && !it.is_loopback());
        let is_listed = self.all_addresses.iter().any(|it| it.is_loopback() && is_alike(it));
        let is_elsewhere =
            address.is_ipv6() && self.vrf.is_some() && !self.addresses.contains(&address);
        self.all_addresses.contains(&address) && !is_elsewhere || !is_known && !is_listed
    }
}

impl<'a> NextHops<'a> {
    pub fn new(device: &'a Device, around: &'a Surroundings, vrf: &'a Name) -> Self {
        let has_data_ports = has_data_ports(device, vrf);
        let parts =
            device.interfaces.iter().filter_map(|(name, it)| Some((it.part_of.as_ref()?, name)));
        let damaged_bridges = DamagedBridges::of(device);
        let (parts, no_neighbours) = (parts.collect(), NoNeighbours::of(device, vrf));
        NextHops { device, around, vrf, has_data_ports, parts, damaged_bridges, no_neighbours }
    }

    pub fn entry(&self, route: &DeviceRoute) -> FibEntry {
        let named = || Exits::By(route.target.interfaces().into_iter().cloned().collect());
        let (effect, exits) = match &route.target {
            RouteTarget::Deliver => (Ok(Action::Deliver), Exits::Local),
            RouteTarget::Discard => (Ok(Action::Discard), Exits::None),
            RouteTarget::Deny => (Ok(Action::Deny), Exits::None),
            RouteTarget::Missing => {
                return FibEntry { effect: RouteEffect::Missing, exits: Exits::None };
            }
            RouteTarget::Throw | RouteTarget::Selective(_) => return FibEntry::THROW,
            RouteTarget::Unmodelled(why) => (Err(why.clone()), Exits::Any),
            RouteTarget::Lookup(vrf) => (self.lookup(vrf), Exits::Any),
            RouteTarget::Tunnel { ends, from } => {
                (self.tunnel(ends, from), Exits::By([from.interface.clone()].into()))
            }
            RouteTarget::Forward(hops) if self.leaves_the_data_plane(hops) => {
                return FibEntry { effect: RouteEffect::Missing, exits: named() };
            }
            RouteTarget::Connected(port) if self.strays_into_management(route.dst, port) => {
                return FibEntry { effect: RouteEffect::Missing, exits: named() };
            }
            target => match (target, &target.interfaces()[..]) {
                (_, [only])
                    if self.device.kind_of(only) == InterfaceKind::Vrf && *only != self.vrf =>
                {
                    (self.lookup(only), Exits::Any)
                }
                (RouteTarget::Connected(own), _) if self.is_inside(own) => {
                    (Ok(Action::Deliver), Exits::Local)
                }
                (RouteTarget::Connected(port), _) => (self.connected(route.dst, port), named()),
                (RouteTarget::Forward(hops), _) => (self.through(route.dst, hops), named()),
                _ => unreachable!("every other target has its arm above"),
            },
        };
        let doubted = |why| match self.presumed(&route.target) {
            Some(action) => RouteEffect::Doubtful(action, why),
            None => RouteEffect::Unmodelled(why),
        };
        FibEntry { effect: effect.map_or_else(doubted, RouteEffect::Act), exits }
    }

    /// What a route over links does once its gateways answer. If it were taken to deliver until then,
    /// the addresses in it that lead nowhere would seem to be lost at that moment. Ports that the network
    /// has yet to get are left out.
    fn presumed(&self, target: &RouteTarget) -> Option<Action> {
        let RouteTarget::Forward(hops) = target else { return None };
        let port = |hop: &NextHop| {
            if is_dead(&hop.interface) {
                return Some(hop.interface.clone());
            }
            self.device.interfaces.get(&hop.interface).filter(|it| it.is_port())?;
            let gateway = hop.gateway?;
            self.links_of(&hop.interface)
                .find(|(port, peer)| **port == hop.interface || peer.addresses.contains(&gateway))
                .map(|it| it.0.clone())
        };
        let is_new = |hop: &&NextHop| {
            self.device.interfaces.get(&hop.interface).is_some_and(|it| it.is_port())
                && !self.around.has_port(&hop.interface)
        };
        let ports = hops.iter().filter(|it| !is_new(it)).map(port).collect::<Option<Vec<_>>>()?;
        ports.iter().any(|it| !is_dead(it)).then(|| self.forward(ports).ok())?
    }

    /// The neighbours' addresses that a connected route covers, each with the way to it.
    pub fn neighbours(&self, route: &DeviceRoute) -> Vec<(Prefix, FibEntry)> {
        let RouteTarget::Connected(interface) = &route.target else { return Vec::new() };
        let mut all = Vec::new();
        for (port, peer) in self.links_of(interface) {
            let effect =
                self.forward([port.clone()]).map_or_else(RouteEffect::Unmodelled, RouteEffect::Act);
            let entry = FibEntry { effect, exits: Exits::By([interface.clone()].into()) };
            let covered =
                peer.addresses.iter().map(|&it| host(it)).filter(|&it| route.dst.covers(it));
            // Only Linux takes the addresses of a port that is down for its own, and only IPv4's.
            let is_taken = |dst: &Prefix| {
                self.device.is_up(interface) || self.device.is_linux && dst.family() == Family::V4
            };
            all.extend(covered.filter(is_taken).map(|dst| (dst, entry.clone())));
        }
        all
    }

    /// The links over which a route of this family would be in doubt, since the neighbour may not answer.
    pub fn unanswered_links(&self, family: Family) -> Vec<&'a Name> {
        let is_unanswered = |&(port, peer): &(&Name, &LinkPeer)| {
            let interface =
                self.device.interfaces.get(port).and_then(|it| it.part_of.as_ref()).unwrap_or(port);
            let own = self.device.interfaces.get(interface);
            let Some(own) = own
                .filter(|it| !it.is_down && it.kind == InterfaceKind::Port && it.master.is_none())
            else {
                return false;
            };
            // An IPv4 route over an unnumbered link has an IPv6 gateway.
            let is_ipv4 = family == Family::V4 && peer.addresses.iter().any(IpAddr::is_ipv4);
            let gateways =
                Vec::from_iter(peer.addresses.iter().filter(|it| it.is_ipv4() == is_ipv4));
            let is_in_doubt = |&&gateway: &&IpAddr| {
                let hop = NextHop { interface: interface.clone(), gateway: Some(gateway) };
                self.must_discover(Prefix::all(family), &hop)
                    .and_then(|()| self.port(&hop))
                    .is_err()
            };
            gateways.iter().any(|it| own.resolutions.get(it) == Some(&Resolution::Failed))
                || !gateways.is_empty() && gateways.iter().all(is_in_doubt)
        };
        self.around.peers.iter().filter(is_unanswered).map(|it| it.0).collect()
    }

    fn is_inside(&self, interface: &str) -> bool {
        matches!(self.device.kind_of(interface), InterfaceKind::Loopback | InterfaceKind::Vrf)
    }

    fn is_management(&self, port: &str) -> bool {
        self.has_data_ports && self.device.kind_of(port) == InterfaceKind::Management
    }

    /// Whether a route with no gateway sends more than a management port's own subnet out of it.
    fn strays_into_management(&self, dst: Prefix, port: &str) -> bool {
        let own = self.device.interfaces.get(port).map_or(&[][..], |it| &it.addresses);
        self.is_management(port) && !management_reaches(own.iter().map(|it| it.subnet), dst)
    }

    /// A route by the management port carries the switch's own sessions, and none of the network's traffic.
    fn leaves_the_data_plane(&self, hops: &[NextHop]) -> bool {
        !hops.is_empty() && hops.iter().all(|hop| self.is_management(&hop.interface))
    }

    fn links_of<'s>(
        &'s self,
        interface: &'s Name,
    ) -> impl Iterator<Item = (&'s Name, &'s LinkPeer)> {
        let parts = self.parts.iter().filter(move |it| it.0 == interface).map(|it| it.1);
        [interface]
            .into_iter()
            .chain(parts)
            .filter_map(|port| Some((port, self.around.peers.get(port)?)))
    }

    fn lookup(&self, vrf: &str) -> Result<Action, String> {
        Ok(Rewrite::lookup(self.around.vrf(vrf)?).into())
    }

    fn connected(&self, dst: Prefix, port: &Name) -> Result<Action, String> {
        let hop = NextHop { interface: port.clone(), gateway: None };
        let Some(peer) = self.around.peers.get(port) else {
            self.must_discover(dst, &hop)?;
            return self.forward([self.port(&hop)?]);
        };
        let own = self.device.interfaces.get(port);
        let subnets = own.map_or(&[][..], |it| &it.addresses);
        let is_its_subnet = subnets.iter().any(|it| it.subnet.covers(dst))
            || self.device.addresses().next().is_none();
        let is_down = own.is_some_and(|it| it.is_down);
        match is_its_subnet {
            // Sent over a link, a subnet's unused addresses would bounce between its two ends.
            true if has_spare_addresses(dst) && !is_down => Ok(Action::Deliver),
            // Nor may they cross it once it is opened by hand, since the far end then lacks the subnet.
            true if is_down && !self.device.is_openflow => Ok(Action::Ports(PortSet::default())),
            false if !peer.may_be(dst) => Err(lacks_gateway(port)),
            _ => self.forward([port.clone()]),
        }
    }

    fn through(&self, dst: Prefix, hops: &[NextHop]) -> Result<Action, String> {
        let is_a_stranger = |port: &Name| {
            !self.device.is_openflow
                && self.around.peers.get(port).is_some_and(|it| !it.may_be(dst))
        };
        let port = |hop: &NextHop| match self.is_management(&hop.interface) {
            true => Ok(dead_port(&hop.interface)),
            false if hop.gateway.is_none() && is_a_stranger(&hop.interface) => {
                Err(lacks_gateway(&hop.interface))
            }
            false => self.must_discover(dst, hop).and_then(|()| self.port(hop)),
        };
        let ports = hops.iter().map(port).collect::<Result<Vec<_>, _>>()?;
        if hops.len() > 1 {
            hops.iter()
                .zip(&ports)
                .try_for_each(|(hop, port)| self.must_have_far_end(hop, port))?;
        }
        self.forward(ports)
    }

    /// The model leaves a link with a dead far end out of a choice, but a router with a carrier goes on using it.
    fn must_have_far_end(&self, hop: &NextHop, port: &Name) -> Result<(), String> {
        let has_carrier = || self.device.lists_interfaces && self.device.is_up(&hop.interface);
        match hop.gateway.filter(|_| self.around.cut_off.contains(port) && has_carrier()) {
            Some(gateway) => Err(format!("its gateway, {gateway}, is on a port that is down")),
            None => Ok(()),
        }
    }

    /// Fails if the next hop is found by IPv6's neighbour discovery, and that may not work.
    fn must_discover(
        &self,
        dst: Prefix,
        NextHop { interface, gateway }: &NextHop,
    ) -> Result<(), String> {
        let needs_it = gateway.map_or(dst.family() == Family::V6, |it| it.is_ipv6());
        let own = self.device.interfaces.get(interface).filter(|it| needs_it && !it.is_down);
        let is_fixed = |own: &&Interface| {
            matches!(
                gateway.and_then(|it| own.resolutions.get(&it)),
                Some(Resolution::Fixed { .. })
            )
        };
        let Some(own) = own.filter(|it| it.kind == InterfaceKind::Port && !is_fixed(it)) else {
            return Ok(());
        };
        // For IPv6's own packets the port itself is in doubt.
        let may_drop = dst.family() == Family::V4
            && (own.may_drop_discovery
                || self.links_of(interface).any(|it| it.1.may_drop_discovery));
        match () {
            () if own.cannot_solicit => {
                Err(format!("{interface} has no link-local address, so it asks for no neighbour"))
            }
            () if may_drop => Err(format!("neighbour discovery may be dropped on {interface}")),
            () => Ok(()),
        }
    }

    /// The model's port for a next hop.
    fn port(&self, NextHop { interface, gateway }: &NextHop) -> Result<Name, String> {
        let own = self.device.interfaces.get(interface);
        match self.device.kind_of(interface) {
            InterfaceKind::Port if own.is_none_or(|it| it.master.is_none()) => {}
            InterfaceKind::Management => return Ok(interface.clone()),
            InterfaceKind::Vxlan | InterfaceKind::OtherTunnel => {
                return Err(format!(
                    "it enters the tunnel {interface}, whose far end isn't in the dumps"
                ));
            }
            _ => return Err(format!("it leaves by {interface}, which is no routed port")),
        }
        if own.is_some_and(|it| !it.is_down) && !self.around.has_port(interface) {
            return Err(format!(
                "the network has no port {interface}; add it with `hopcheck edit`"
            ));
        }
        let Some(gateway) = *gateway else { return Ok(interface.clone()) };
        let has_it = |(port, peer): &(&Name, &LinkPeer)| match *port == interface {
            // Nothing gets over a link that is down, and its far end may have lost its addresses with it.
            true if own.is_some_and(|it| it.is_down) => true,
            true => gateway == UNNUMBERED || peer.may_have(gateway),
            false => peer.addresses.contains(&gateway),
        };
        let link = self.links_of(interface).find(has_it);
        let live = own.filter(|it| !it.is_down);
        match live.and_then(|it| it.resolutions.get(&gateway)) {
            // Over a link too: a layer-2 switch in it may have lost the far end, or its frames.
            Some(Resolution::Failed) => {
                return Err(format!("its gateway, {gateway}, doesn't answer"));
            }
            _ if self.damaged_bridges.may_have_lost(interface, gateway) => {
                return Err(format!(
                    "its gateway, {gateway}, may be on a member of its bridge that is down"
                ));
            }
            Some(Resolution::MayBeCutOff(how)) => {
                return Err(format!("its gateway, {gateway}, {how}"));
            }
            Some(Resolution::Fixed { mac, .. })
                if live.is_some_and(|it| it.asks_nobody && it.mac().as_ref() == Some(mac)) => {}
            Some(Resolution::Fixed { mac, is_by_hand })
                if gateway != UNNUMBERED
                    && match link.map(|it| &it.1.macs).filter(|it| !it.is_empty()) {
                        Some(macs) => !macs.contains(mac),
                        None => *is_by_hand,
                    } =>
            {
                return Err(format!(
                    "its gateway, {gateway}, has a static entry that may be wrong"
                ));
            }
            None if let Some(mac) = live.and_then(|it| it.learnt.get(&gateway))
                && self.around.is_misled(interface, gateway, mac) =>
            {
                return Err(format!(
                    "its gateway, {gateway}, has an entry with another's MAC address"
                ));
            }
            None if live.is_some() && self.is_disputed(interface, gateway, link.map(|it| it.0)) => {
                return Err(format!(
                    "the dumps disagree on who answers for its gateway, {gateway}"
                ));
            }
            None if link.zip(live).is_some_and(|(it, own)| it.1.may_ignore(own, gateway)) => {
                return Err(format!("the neighbour on {interface} may not answer for {gateway}"));
            }
            _ => {}
        }
        if let Some((port, _)) = link {
            return Ok(port.clone());
        }
        if self.around.peers.contains_key(interface) {
            return Err(format!(
                "the neighbour on {interface} doesn't have its next hop's address, {gateway}"
            ));
        }
        let directory = &self.around.directory;
        let is_unnumbered = gateway == UNNUMBERED || is_link_local(gateway);
        let may_be_inside = gateway == UNNUMBERED
            || is_link_local(gateway) && directory.lacks_link_local_addresses
            || directory.addresses.contains_key(&gateway);
        if !directory.may_lack_links
            || !may_be_inside
            || is_unnumbered && own.is_some_and(|it| it.leads_outside)
        {
            Ok(interface.clone())
        } else if is_unnumbered {
            Err(format!(
                "its next hop on {interface} is unnumbered, and no cabling says where that leads"
            ))
        } else {
            Err(format!("its next hop on {interface} is in the network, but no link leads there"))
        }
    }

    /// `link` is the port that leads to the switch which has the gateway's address.
    fn is_disputed(&self, interface: &Name, gateway: IpAddr, link: Option<&Name>) -> bool {
        let answerers = || self.around.directory.answerers();
        self.no_neighbours.has(gateway)
            || link != Some(interface) && answerers().elsewhere.contains(&gateway)
            || link.is_none() && answerers().unusable.contains(&gateway)
    }

    /// A packet takes the VRF of the interface that it arrives on, so the sender changes it.
    fn forward(&self, ports: impl IntoIterator<Item = Name>) -> Result<Action, String> {
        let ports: PortSet = ports.into_iter().collect();
        let arrives_in = |port: &str| {
            let own = || self.device.interfaces.get(port).map_or(self.vrf.clone(), |it| it.vrf());
            Some(self.around.peers.get(port)?.vrf.clone().unwrap_or_else(own))
        };
        let vrfs: BTreeSet<Name> = ports.iter().filter_map(arrives_in).collect();
        let action = Action::Ports(ports);
        match vrfs.first() {
            _ if vrfs.len() > 1 => Err("its next hops are in different VRFs".into()),
            Some(other) if other != self.vrf => {
                Ok(Rewrite { then: Some(action), ..Rewrite::lookup(self.around.vrf(other)?) }
                    .into())
            }
            _ => Ok(action),
        }
    }

    fn tunnel(&self, ends: &[IpAddr], from: &Tunnel) -> Result<Action, String> {
        fn agree<T: PartialEq>(a: Option<T>, b: Option<T>) -> bool {
            a.zip(b).is_none_or(|(a, b)| a == b)
        }
        let (directory, underlay) = (&self.around.directory, self.around.vrf(&DEFAULT_VRF)?);
        let (mut outers, mut vrfs) = (BTreeSet::new(), BTreeSet::new());
        for &end in ends {
            let entries = self.device.interfaces.get(&from.interface).map(|it| &it.resolutions);
            let spellings = [end].into_iter().chain(mapped(end));
            let entries = Vec::from_iter(spellings.filter_map(|it| entries?.get(&it)));
            let is_sent = |mac: &[u8]| {
                let own = self.device.tunnels_beneath(&from.interface).map(|it| &*it.interface);
                let vlan = self.device.interfaces.get(&from.interface).and_then(|it| it.vlan);
                let all = self.device.forwarding.as_ref();
                all.is_none_or(|all| all.carry((&Vec::from_iter(own), vlan), mac, end))
            };
            let lacks = entries.iter().find_map(|it| match it {
                Resolution::Failed | Resolution::MayBeCutOff(_) => Some("neighbour entry"),
                Resolution::Fixed { mac, .. } => {
                    (!is_sent(mac)).then_some("forwarding entry with its VNI and UDP port")
                }
            });
            if let Some(what) = lacks {
                return Err(format!("its tunnel's end, {end}, has no {what}"));
            }
            // A path may pass every switch but the ends.
            let ends = 1 + usize::from(directory.addresses.contains_key(&end));
            let may_expire = |&ttl: &u8| {
                ttl < AMPLE_TTL && usize::from(ttl) + ends <= self.around.network.switches().count()
            };
            if let Some(ttl) = from.ttl.filter(may_expire) {
                return Err(format!("its tunnel's TTL, {ttl}, may end before {end}"));
            }
            if directory.overlay.contains(&end) {
                return Err(format!(
                    "its next hop {end} is inside the tunnel, whose far end isn't in the dumps"
                ));
            }
            if let Some(far) = directory.addresses.get(&end) {
                let fitting = far.iter().filter(|FarEnd { tunnel, .. }| {
                    agree(tunnel.vni, from.vni) && agree(tunnel.udp_port, from.udp_port)
                });
                let fitting = Vec::from_iter(fitting);
                if fitting.is_empty() {
                    return Err(format!(
                        "the dumps show no tunnel at {end} with its VNI and UDP port"
                    ));
                }
                let is_astray = |entry: &&Resolution| match entry {
                    Resolution::Fixed { mac, .. } => {
                        !fitting.iter().any(|it| it.may_take_frames_for(mac))
                    }
                    _ => false,
                };
                if entries.iter().any(is_astray) {
                    return Err(format!(
                        "its tunnel's end, {end}, doesn't have the MAC address of its neighbour entry"
                    ));
                }
                let own = self.device.interfaces.get(&from.interface).and_then(Interface::mac);
                if own.is_some_and(|own| {
                    fitting.iter().any(|it| it.drops_frames_from(&own))
                        || entries.iter().any(|it| it.mac() == Some(&own))
                }) {
                    return Err(format!("its tunnel's end, {end}, has this end's MAC address"));
                }
                let is_named = |it: &&TunnelEnd| from.vni.is_some() && it.vni == from.vni;
                let vrf = |it: &TunnelEnd| {
                    it.vrf.clone().filter(|_| is_named(&it)).unwrap_or(self.vrf.clone())
                };
                vrfs.extend(fitting.into_iter().map(|it| vrf(&it.tunnel)));
            }
            let (family, dst) = Family::split(end);
            let src =
                from.address.map(Family::split).filter(|it| it.0 == family).map_or(0, |it| it.1);
            let outer = Header {
                src,
                sport: from.sport,
                dscp: from.dscp,
                ..Header::to(underlay, family, dst).vxlan()
            };
            outers.insert(Header { dport: from.udp_port.unwrap_or(outer.dport), ..outer });
        }
        let mut rewrite = Rewrite::encap(outers);
        match vrfs.first() {
            _ if ends.is_empty() => return Err("it names no tunnel end".into()),
            _ if vrfs.len() > 1 => return Err("its tunnels end in different VRFs".into()),
            Some(other) if other != self.vrf => rewrite.set.vrf = Some(self.around.vrf(other)?),
            _ => {}
        }
        Ok(rewrite.into())
    }
}
