//! What the kernel's routes do.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::{Family, Interval, Match, Name, Prefix, Stage};

use super::IpLinks;
use crate::device::{
    Address, Device, DeviceRoute, InterfaceKind, NextHop, RouteTarget, RoutingTable, Tunnel,
};
use crate::device::{LOCAL_TABLE, dead_port, host, is_host};
use crate::policy::ranges;
use crate::special_addresses::{is_forwarded, needs_arp};

/// That of a VRF's last resort, which only stops the lookup from going on to the main table.
const UNREACHABLE_DEFAULT_METRIC: i64 = 4_278_198_272;

/// A route, in the words that `ip` has for it.
#[derive(Clone, Debug, PartialEq)]
pub struct IpRoute {
    pub kind: String,
    pub dst: Prefix,
    pub from: Option<Prefix>,
    pub tos: Option<String>,
    pub table: String,
    pub protocol: String,
    pub metric: i64,
    /// Only IPv6 routes have one.
    pub preference: Option<String>,
    pub source: Option<IpAddr>,
    pub next_hop_id: Option<u64>,
    pub hops: Vec<IpNextHop>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct IpNextHop {
    pub dev: Option<Name>,
    pub gateway: Option<IpAddr>,
    pub is_dead: bool,
    pub is_on_link: bool,
    pub lacks_carrier: bool,
    /// Something of it that the model can't express.
    pub oddity: Option<String>,
}

impl IpNextHop {
    pub const ENCAPSULATES: &str = "it encapsulates by a lightweight tunnel";
    pub const NOT_OFFLOADED: &str = "the hardware hasn't taken it";
}

impl IpRoute {
    pub(super) fn is_plain(&self, links: &IpLinks) -> bool {
        let is_in_a_vrf = matches!(links.table(&self.table), RoutingTable::Vrf(_));
        is_in_a_vrf
            && self.from.is_none()
            && self.tos.is_none()
            && !matches!(self.kind.as_str(), "local" | "anycast" | "throw")
    }

    /// The interfaces on which it finds its next hops by ARP.
    pub fn arp_ports(&self) -> impl Iterator<Item = &Name> {
        let hops = self.hops.iter().filter(|_| self.dst.family() == Family::V4);
        hops.filter(|it| needs_arp(it.gateway)).filter_map(|it| it.dev.as_ref())
    }

    /// The ports of the next hops that the kernel passes over, and will use again once they have a carrier.
    pub fn ports_in_reserve(&self) -> impl Iterator<Item = &Name> {
        let is_kept = self.protocol != "kernel" && !self.is_mended();
        self.hops.iter().filter(move |it| is_kept && it.is_dead).filter_map(|it| it.dev.as_ref())
    }

    /// With no next hop yet.
    pub fn to(dst: Prefix) -> IpRoute {
        let [kind, table, protocol] = ["unicast", "main", "boot"].map(String::from);
        let (from, tos, preference, source, next_hop_id, hops) = Default::default();
        IpRoute {
            kind,
            dst,
            from,
            tos,
            table,
            protocol,
            metric: 0,
            preference,
            source,
            next_hop_id,
            hops,
        }
    }
}

pub fn add_route(device: &mut Device, links: &IpLinks, route: &IpRoute) {
    device.static_choices.extend(route.static_choice());
    device.has_mended_routes |= route.is_mended();
    device.static_prefixes.extend((!route.is_mended()).then_some(route.dst));
    let by_objects = route.hops.iter().filter(|_| route.next_hop_id.is_some() && route.is_static());
    device.next_hop_object_ports.extend(by_objects.filter_map(|it| it.dev.clone()));
    let in_reserve = route.ports_in_reserve().filter(|it| !device.is_up(it));
    device.watched_ports.extend(Vec::from_iter(in_reserve.cloned()));
    let asked = route.hops.iter().filter(|it| it.gateway.is_some() && needs_arp(it.gateway));
    for port in asked.filter_map(|it| it.dev.clone()) {
        *device.daemon_hops.entry(port).or_default() += usize::from(!route.is_static());
    }
    let Some(mut target) = target(device, route) else { return };
    // The kernel's route for an address shows the address, if nothing else does.
    if let (RouteTarget::Connected(name), Some(ip), "kernel", false) =
        (&target, route.source, route.protocol.as_str(), device.lists_interfaces)
    {
        device.interface(name).addresses.push(Address { ip, subnet: route.dst });
    }
    if route.from.is_some() || route.tos.is_some() {
        let dscps = route.tos.as_deref().map_or(vec![Interval::ANY_DSCP], dscps_of_tos);
        let matching = |dscp| Match { src: route.from.map(Into::into), dscp, ..Match::ANY };
        target = RouteTarget::Selective(dscps.into_iter().map(matching).collect());
    }
    // Of IPv6 routes with one metric, the kernel takes the most preferred.
    let rank =
        ["high", "medium", "low"].iter().position(|it| route.preference.as_deref() == Some(it));
    let metric = route.metric.saturating_mul(3) + rank.unwrap_or(1) as i64;
    let route = DeviceRoute { table: links.table(&route.table), dst: route.dst, metric, target };
    let mut earlier = device.routes.iter_mut().rev().take_while(|it| it.dst == route.dst);
    match earlier.find(|it| are_rivals(it, &route)) {
        Some(rival) => {
            rival.target = RouteTarget::unmodelled(
                "it has a rival of the same metric, and their gateways' state decides",
            )
        }
        None => device.add_route(route),
    }
}

/// A dump of the main table alone lacks their routes. In one that has others of the `local` table, an
/// address with none isn't the router's to take.
pub(super) fn add_own_addresses(device: &mut Device, links: &IpLinks) {
    let local = device.routes.iter().filter(|it| it.target == RouteTarget::Deliver);
    let local = BTreeSet::from_iter(local.map(|it| (it.table.clone(), it.dst)));
    let is_listed = Family::ALL.map(|family| {
        local
            .iter()
            .any(|(table, dst)| *table == LOCAL_TABLE && dst.family() == family)
            .then_some(family)
    });
    let (mut mute, mut unanswered, mut answered) =
        <(BTreeSet<_>, BTreeSet<_>, BTreeSet<_>)>::default();
    let down = device.interfaces.iter().filter(|it| it.1.is_down);
    let down = BTreeSet::from_iter(down.map(|it| it.0.clone()));
    device.route_own_addresses(|interface, table, address| {
        let dst = host(address.ip);
        if down.contains(interface) {
            return (!is_listed.contains(&Some(dst.family()))).then_some(RouteTarget::Deliver);
        }
        let is_deleted = is_listed.contains(&Some(dst.family()))
            && !local.contains(&(table.clone(), dst))
            && !links.is_tentative(interface, address.ip);
        if is_deleted { &mut unanswered } else { &mut answered }.insert(address.ip);
        match is_deleted {
            false => Some(RouteTarget::Deliver),
            true if is_host(address.subnet) => None,
            true => {
                mute.extend(address.ip.is_ipv4().then(|| interface.clone()));
                Some(RouteTarget::unmodelled(
                    "the router has the address, but no `local` route for it",
                ))
            }
        }
    });
    device.unanswered = unanswered.difference(&answered).copied().filter(IpAddr::is_ipv4).collect();
    mute.retain(|it| device.interfaces[it].is_port());
    for port in mute {
        let packets = Match { dst: Some(Prefix::all(Family::V4).into()), ..Match::ANY };
        let why = "it answers no ARP for an address that has no `local` route";
        device.doubt_port(&port, Stage::In, packets, format!("ARP on {port}"), why);
    }
}

/// The first listed forwards, except in IPv6 and among IPv4's default routes. There the kernel
/// prefers a gateway that it has heard from.
fn are_rivals(a: &DeviceRoute, b: &DeviceRoute) -> bool {
    let gateways =
        [a, b].into_iter().filter(|it| matches!(it.target, RouteTarget::Forward(_))).count();
    let is_selective = [a, b].iter().any(|it| matches!(it.target, RouteTarget::Selective(_)));
    let may_choose = match a.dst.family() {
        Family::V4 => a.dst.length() == 0 && gateways == 2,
        Family::V6 => {
            !is_selective && ![a, b].iter().all(|it| matches!(it.target, RouteTarget::Connected(_)))
        }
    };
    may_choose && (&a.table, a.metric) == (&b.table, b.metric) && a.target != b.target
}

/// Those that may match. Some kernels compare only the lower three bits of a DSCP.
pub(super) fn dscps_of_tos(tos: &str) -> Vec<Interval> {
    let Some(dscp) = ranges::dscp(tos).or(ranges::number(tos).map(|it| it >> 2)) else {
        return vec![Interval::ANY_DSCP];
    };
    (0..8).map(|high| Interval::only(high << 3 | dscp as u16 & 7)).collect()
}

/// `None` for what doesn't act on a forwarded packet.
fn target(device: &Device, route: &IpRoute) -> Option<RouteTarget> {
    // The type comes first: an IPv6 null route also has the device `lo`.
    Some(match route.kind.as_str() {
        "broadcast" if device.lists_interfaces && !ends_a_subnet(device, route) => {
            RouteTarget::unmodelled("it makes a broadcast address of one that a host may have")
        }
        "broadcast" => return None,
        "multicast" if !is_forwarded(route.dst) => return None,
        // Old kernels list an entry like this in each IPv6 table.
        "unreachable" | "unspec" if matches!(route.metric, 0xffff_ffff | -1) => return None,
        "unreachable" if route.metric == UNREACHABLE_DEFAULT_METRIC => RouteTarget::Missing,
        "local" => RouteTarget::Deliver,
        "anycast" if route.dst.family() == Family::V6 => RouteTarget::Deliver,
        "blackhole" | "unreachable" => RouteTarget::Discard,
        "prohibit" => RouteTarget::Deny,
        "throw" => RouteTarget::Throw,
        "unicast" => unicast(device, route)?,
        kind => RouteTarget::Unmodelled(format!("its type is {kind}")),
    })
}

/// Whether it is for the first or last address of one of its port's subnets.
fn ends_a_subnet(device: &Device, route: &IpRoute) -> bool {
    let ports = route.hops.iter().filter_map(|it| device.interfaces.get(it.dev.as_ref()?));
    let addresses = Vec::from_iter(ports.flat_map(|it| &it.addresses));
    let is_its = |it: &&Address| {
        it.subnet.bits() == route.dst.bits() || it.subnet.last() == route.dst.last()
    };
    addresses.is_empty() || addresses.iter().any(is_its)
}

/// A next hop with no carrier is `linkdown`. The kernel goes on using it unless it is also `dead`,
/// and passes over a route whose next hops all are.
fn unicast(device: &Device, route: &IpRoute) -> Option<RouteTarget> {
    let used: Vec<&IpNextHop> = route.hops.iter().filter(|hop| !hop.is_dead).collect();
    if let Some(why) = used.iter().find_map(|hop| hop.oddity.clone()) {
        return Some(RouteTarget::Unmodelled(why));
    }
    let some_work = used.iter().any(|hop| !hop.lacks_carrier);
    let next_hop = |hop: &&IpNextHop| {
        let interface = hop.dev.clone()?;
        Some(match some_work && hop.lacks_carrier {
            true => NextHop { interface: dead_port(&interface), gateway: None },
            false => NextHop { interface, gateway: hop.gateway },
        })
    };
    let Some(hops) = used.iter().map(next_hop).collect::<Option<Vec<_>>>() else {
        return Some(RouteTarget::unmodelled("it names no device; dump `ip -j nexthop` too"));
    };
    let kind = |name: &Name| {
        device.interfaces.get(name).map_or(InterfaceKind::by_name(name), |it| it.kind)
    };
    let is_own = route.protocol == "kernel" && route.source.is_none_or(|it| host(it) == route.dst);
    Some(match &hops[..] {
        [] => return None,
        [only] if kind(&only.interface) == InterfaceKind::Loopback => {
            match (only.interface.as_str(), route.dst.family()) {
                _ if is_own && is_host(route.dst) => RouteTarget::Deliver,
                ("lo", Family::V4) => {
                    RouteTarget::unmodelled("it sends packets round `lo`, where they loop")
                }
                // A dummy device drops what it is sent, and IPv6 takes a route by `lo` for a null route.
                _ => RouteTarget::Discard,
            }
        }
        // Through its own VRF's device, only a subnet of that device is delivered.
        [NextHop { interface, gateway: None }]
            if kind(interface) != InterfaceKind::Vrf || route.protocol == "kernel" =>
        {
            RouteTarget::Connected(interface.clone())
        }
        _ => {
            tunnel_or_forward(device, hops, &route.protocol, used.iter().all(|hop| hop.is_on_link))
        }
    })
}

/// FRR gives an EVPN route the far tunnel end as an on-link gateway, on a VXLAN device, a bridge
/// that has one, or a VLAN of such a bridge. Other overlays' gateways only pick a MAC address.
pub(crate) fn tunnel_or_forward(
    device: &Device,
    hops: Vec<NextHop>,
    protocol: &str,
    are_on_link: bool,
) -> RouteTarget {
    let tunnels_of = |hop: &NextHop| Vec::from_iter(device.tunnels_beneath(&hop.interface));
    let tunnels = Vec::from_iter(hops.iter().map(tunnels_of));
    let Some(first) = tunnels.iter().flatten().next().filter(|_| are_on_link) else {
        return RouteTarget::Forward(hops);
    };
    let ends = hops.iter().map(|hop| Some(hop.gateway?.to_canonical()));
    let ends = ends
        .collect::<Option<Vec<_>>>()
        .filter(|_| matches!(protocol, "bgp" | "zebra" | "186" | "11"));
    let are_alike = tunnels.iter().all(|own| !own.is_empty())
        && tunnels
            .iter()
            .flatten()
            .all(|it| (it.address, it.udp_port) == (first.address, first.udp_port));
    let all = || tunnels.iter().flatten();
    let lacks_source = |it| device.lists_interfaces && !device.addresses().any(|own| own == it);
    match ends.filter(|_| are_alike) {
        Some(_) if all().all(|it| device.is_down(it)) => RouteTarget::Discard,
        Some(_) if all().any(|it| device.is_down(it)) => {
            RouteTarget::unmodelled("it may enter a VXLAN device that is down")
        }
        Some(_) if first.address.is_some_and(lacks_source) => {
            RouteTarget::unmodelled("the router doesn't have its tunnel's source address")
        }
        Some(ends) => {
            let vni = first.vni.filter(|_| tunnels.iter().flatten().all(|it| it.vni == first.vni));
            let ttl = all().filter_map(|it| it.ttl).min();
            let from =
                Tunnel { interface: hops[0].interface.clone(), vni, ttl, ..(*first).clone() };
            RouteTarget::Tunnel { ends, from: from.into() }
        }
        None => {
            RouteTarget::unmodelled("it enters a VXLAN tunnel whose far end isn't in the dumps")
        }
    }
}
