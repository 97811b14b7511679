//! The table `routes`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{Family, Name, Prefix};
use serde::Deserialize;

use super::Polled;
use super::store::Row;
use crate::device::{
    DEFAULT_VRF, Device, DeviceRoute, Devices, InterfaceKind, NextHop, RouteTarget, Tunnel,
    dead_port, gateway, host,
};
use crate::special_addresses::is_forwarded;
use crate::{files, junos};

/// In place of an interface, before the VRF in which the gateway is looked up.
const IN_VRF: &str = "_nexthopVrf:";
/// FRR gives each VRF an unreachable default with this metric, which SuzieQ lists as `forward`.
const UNREACHABLE_METRIC: i64 = 4_278_198_272;
const MOST_LOOKUPS: usize = 4;
/// The store doesn't always name the interface on which tunnels end.
const VTEP: Name = Name::new_static("vtep");

#[derive(Default, PartialEq, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct RouteRow {
    pub vrf: Name,
    prefix: Name,
    action: Name,
    protocol: Name,
    oifs: Vec<Name>,
    nexthop_ips: Vec<Name>,
    metric: i64,
    hardware_programmed: Name,
}

impl Row for RouteRow {
    const TABLE: &str = "routes";
    const REQUIRED: &[&str] = &["vrf", "prefix", "action", "protocol", "oifs", "nexthopIps"];
    const OPTIONAL: &[&str] = &["metric", "hardwareProgrammed"];
    type Key = (Name, Name);

    fn key(&self) -> (Name, Name) {
        (self.vrf.clone(), self.prefix.clone())
    }
}

impl RouteRow {
    pub fn is_forwarded_ipv6(&self) -> bool {
        self.prefix.contains(':')
            && self.oifs.iter().any(|it| !it.is_empty() && it != "lo")
            && self.prefix.parse().is_ok_and(is_forwarded)
    }

    pub fn is_direct(&self) -> bool {
        matches!(self.protocol.as_str(), "direct" | "local" | "connected")
    }

    /// On Linux, by a routing daemon.
    pub fn is_learnt(&self) -> bool {
        !matches!(self.protocol.as_str(), "" | "kernel" | "boot" | "static" | "dhcp" | "ra")
    }

    /// Junos has tables of labels and of tunnels' ends too.
    fn is_of_a_vrf(&self) -> bool {
        self.vrf != "mpls" && !self.vrf.starts_with(':') && !self.vrf.starts_with("__")
    }

    fn gateways(&self) -> impl Iterator<Item = IpAddr> {
        self.nexthop_ips.iter().filter_map(|it| gateway(it))
    }

    /// Its gateways, but for a host's own address on the route to it.
    pub fn routers(&self) -> impl Iterator<Item = IpAddr> {
        let dst = self.prefix.parse().ok();
        self.gateways().filter(move |&it| Some(host(it)) != dst)
    }

    fn is_by_the_underlay(&self) -> bool {
        let is_default = |it: &Name| it.strip_prefix(IN_VRF) == Some(DEFAULT_VRF.as_str());
        !self.oifs.is_empty() && self.oifs.iter().all(is_default)
    }
}

/// The addresses at which VXLAN ends, each with the VRFs that all its devices have.
pub(super) struct TunnelEnds(BTreeMap<IpAddr, BTreeSet<Name>>);

fn loopback_addresses(device: &Device) -> impl Iterator<Item = IpAddr> {
    let all = device.interfaces.values();
    let own = all.filter(|it| it.kind == InterfaceKind::Loopback && it.vrf() == DEFAULT_VRF);
    own.flat_map(|it| &it.addresses).map(|it| it.ip)
}

impl TunnelEnds {
    /// Only some platforms' rows give their own end. The others' show as the gateways of routes.
    pub fn of(devices: &Devices, polled: &BTreeMap<Name, Polled>) -> Self {
        let routes = polled.values().flat_map(|it| &it.routes);
        let used = routes.filter(|it| it.is_by_the_underlay()).flat_map(RouteRow::gateways);
        let declared = polled.values().flat_map(|it| &it.interfaces);
        let named =
            BTreeSet::from_iter(used.chain(declared.filter_map(|it| gateway(&it.src_vtep_ip))));
        let mut ends = BTreeMap::<_, BTreeSet<Name>>::new();
        for (name, own) in polled.iter().filter(|it| it.1.interfaces.iter().any(|it| it.is_vxlan()))
        {
            for address in loopback_addresses(&devices[name]).filter(|it| named.contains(it)) {
                let vrfs = BTreeSet::from_iter(own.routes.iter().map(|it| it.vrf.clone()));
                ends.entry(address).and_modify(|all| *all = &*all & &vrfs).or_insert(vrfs);
            }
        }
        Self(ends)
    }
}

struct Routes<'a> {
    device: &'a Device,
    polled: &'a Polled,
    ends: &'a TunnelEnds,
    by_prefix: BTreeMap<(&'a str, Prefix), &'a RouteRow>,
}

pub(super) fn add(device: &mut Device, polled: &Polled, ends: &TunnelEnds) {
    let own = Vec::from_iter(loopback_addresses(device).filter(|it| ends.0.contains_key(it)));
    for address in own {
        device.interface(&VTEP).kind = InterfaceKind::Vxlan;
        device.tunnels.push(Tunnel {
            interface: VTEP,
            address: Some(address),
            ..Tunnel::default()
        });
    }
    let mut rows = Vec::new();
    for row in polled.routes.iter().filter(|it| it.is_of_a_vrf()) {
        match row.prefix.parse() {
            Ok(dst) => rows.extend(is_forwarded(dst).then_some((dst, row))),
            Err(_) => files::add_unread(device, "routes", &row.prefix),
        }
    }
    let by_prefix = rows.iter().map(|&(dst, row)| ((row.vrf.as_str(), dst), row)).collect();
    let routes = Routes { device, polled, ends, by_prefix };
    let read = Vec::from_iter(rows.iter().map(|&(dst, row)| {
        let target = routes.target(dst, row).unwrap_or_else(RouteTarget::Unmodelled);
        DeviceRoute { metric: row.metric, ..DeviceRoute::new(row.vrf.clone(), dst, target) }
    }));
    read.into_iter().for_each(|it| device.add_route(it));
}

impl Routes<'_> {
    fn target(&self, dst: Prefix, row: &RouteRow) -> Result<RouteTarget, String> {
        match row.action.as_str() {
            "forward" if row.metric == UNREACHABLE_METRIC => return Ok(RouteTarget::Missing),
            "forward" if row.protocol == "local" && dst.length() == dst.family().width() => {
                return Ok(RouteTarget::Deliver);
            }
            "forward" => {}
            "local" | "receive" => return Ok(RouteTarget::Deliver),
            "drop" | "discard" | "reject" | "blackhole" => return Ok(RouteTarget::Discard),
            "unreachable" => return Ok(RouteTarget::Missing),
            "prohibit" => return Ok(RouteTarget::Deny),
            action => return Err(format!("its action is {action:?}")),
        }
        let is_junos = self.polled.is_junos();
        if row.oifs.iter().any(|it| it.starts_with(IN_VRF)) {
            // On Junos, SuzieQ gives an EVPN prefix's tunnel to that prefix's routes in every VRF.
            return match row.protocol.as_str() {
                "direct" => self.port_with(&row.vrf, dst).map(RouteTarget::Connected),
                _ if !row.is_by_the_underlay() => Err("its gateway is in another VRF".into()),
                protocol if is_junos && protocol != "evpn" => {
                    Err("SuzieQ has put another VRF's tunnel in place of its next hops".into())
                }
                _ => self.tunnel(row),
            };
        }
        let hops = self.next_hops(row, MOST_LOOKUPS)?;
        let port = |hop: &NextHop| self.device.interfaces.get(&hop.interface);
        let is_management = |hop| port(hop).is_some_and(|it| it.kind == InterfaceKind::Management);
        if row.hardware_programmed == "False" && !hops.iter().any(is_management) {
            return Err("it isn't programmed in hardware".into());
        }
        // Linux lists an EVPN route by its VRF's VLAN, with the far end as the gateway.
        let is_to_an_end = |hop: &NextHop| {
            hop.gateway.is_some_and(|it| self.ends.0.contains_key(&it))
                && port(hop).is_some_and(|it| it.vrf() == row.vrf && row.vrf != DEFAULT_VRF)
        };
        let is_astray = |hop: &NextHop| port(hop).is_some_and(|it| it.vrf() != row.vrf);
        let is_own = |ip| host(ip) == dst || row.is_direct() && dst.covers(host(ip));
        match &hops[..] {
            _ if hops.iter().all(is_to_an_end) && !is_junos => self.tunnel(row),
            _ if is_junos && row.vrf != DEFAULT_VRF && hops.iter().any(is_astray) => {
                Err("it leaves its VRF, perhaps in a tunnel whose far end isn't in the store"
                    .into())
            }
            [hop] if hop.interface == dead_port("Null0") => Ok(RouteTarget::Discard),
            [hop]
                if hop.gateway.is_none_or(is_own) && (row.is_direct() || self.is_on(hop, dst)) =>
            {
                Ok(RouteTarget::Connected(hop.interface.clone()))
            }
            _ => Ok(RouteTarget::Forward(hops)),
        }
    }

    /// Whether the destination is in a subnet of the next hop's interface.
    fn is_on(&self, hop: &NextHop, dst: Prefix) -> bool {
        let port = self.device.interfaces.get(&hop.interface);
        port.is_some_and(|it| it.addresses.iter().any(|it| it.subnet.covers(dst)))
    }

    fn port_with(&self, vrf: &Name, subnet: Prefix) -> Result<Name, String> {
        let mut all = self.device.interfaces.iter().filter(|it| it.1.vrf() == *vrf);
        let found = all.find(|it| it.1.addresses.iter().any(|it| it.subnet == subnet));
        found.map(|it| it.0.clone()).ok_or_else(|| "no interface has its subnet".into())
    }

    fn tunnel(&self, row: &RouteRow) -> Result<RouteTarget, String> {
        let ends = Vec::from_iter(row.gateways());
        let is_known = |end: &&IpAddr| self.ends.0.get(end).is_some_and(|it| it.contains(&row.vrf));
        if let Some(end) = ends.iter().find(|it| !is_known(it)) {
            return Err(format!("the store shows no VXLAN at {end} for a VRF of this name"));
        }
        let unnamed = Tunnel { interface: VTEP, ..Tunnel::default() };
        Ok(RouteTarget::Tunnel {
            ends,
            from: self.device.tunnels.first().cloned().unwrap_or(unnamed).into(),
        })
    }

    /// Some platforms give only a gateway, which is then looked up in the same VRF.
    fn next_hops(&self, row: &RouteRow, lookups: usize) -> Result<Vec<NextHop>, String> {
        let count = row.oifs.len().max(row.nexthop_ips.len());
        let lengths = [row.oifs.len(), row.nexthop_ips.len()];
        if count == 0 || lengths.iter().any(|&it| it != 0 && it != count) {
            return Err("the store doesn't give its next hops".into());
        }
        let mut hops = Vec::new();
        for index in 0..count {
            let gateway = row.nexthop_ips.get(index).and_then(|it| gateway(it));
            let found = match (row.oifs.get(index).filter(|it| !it.is_empty()), gateway) {
                (Some(port), _) if port.starts_with(IN_VRF) => {
                    return Err("its gateway is behind a tunnel or in another VRF".into());
                }
                (Some(port), _) if port == "Null0" => {
                    vec![NextHop { interface: dead_port(port), gateway }]
                }
                (Some(port), _) => {
                    let interface = junos::port_name(self.device, port);
                    if !self.device.interfaces.contains_key(&interface) {
                        return Err(format!(
                            "it leaves by {port}, which the store has no port for"
                        ));
                    }
                    vec![NextHop { interface, gateway }]
                }
                (None, Some(gateway)) if lookups > 0 => {
                    self.hops_to(&row.vrf, gateway, lookups - 1)?
                }
                (None, _) => return Err("the store doesn't give its next hops".into()),
            };
            for hop in found {
                if !hops.contains(&hop) {
                    hops.push(hop);
                }
            }
        }
        Ok(hops)
    }

    fn hops_to(&self, vrf: &str, gateway: IpAddr, lookups: usize) -> Result<Vec<NextHop>, String> {
        let (family, bits) = Family::split(gateway);
        let mut around = (0..=family.width()).rev().map(|length| Prefix::new(family, bits, length));
        let row = around.find_map(|it| self.by_prefix.get(&(vrf, it)));
        let row = row.filter(|it| it.action == "forward");
        let row = row.ok_or_else(|| format!("its gateway, {gateway}, has no route"))?;
        let mut hops = self.next_hops(row, lookups)?;
        for hop in hops.iter_mut().filter(|it| it.gateway.is_none() || row.is_direct()) {
            hop.gateway = Some(gateway);
        }
        Ok(hops)
    }
}
