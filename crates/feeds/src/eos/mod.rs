//! Arista EOS: `show ip route vrf all | json`, `show interfaces | json` and `show running-config`.

mod config;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::Context;
use hopcheck_model::{Family, Name, Prefix};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use self::config::RunningConfig;
use crate::device::{
    Address, DEFAULT_VRF, Device, DeviceRoute, InterfaceKind, NextHop, RouteTarget, Tunnel,
};
use crate::device::{dead_port, gateway};
use crate::files::{self, Dumps, unknown_field};
use crate::missing::doubt_undumped_vrfs;

/// These say how a route was chosen, and where else it is.
const HARMLESS_IN_ROUTE: &[&str] =
    &["directlyConnected", "kernelProgrammed", "metric", "preference", "tag"];
const HARMLESS_IN_VIA: &[&str] =
    &["routerMac", "localInterface", "interfaceDescription", "vrf", "weight"];

/// Without `vrf all`, the IPv6 command prints the default VRF's object alone.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct EosRoutes<'a> {
    vrfs: Option<BTreeMap<Name, EosRoutes<'a>>>,
    #[serde(borrow)]
    routes: Option<BTreeMap<String, &'a RawValue>>,
    #[serde(default)]
    routing_disabled: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct EosRoute {
    route_type: String,
    route_action: String,
    #[serde(default)]
    route_leaked: bool,
    hardware_programmed: Option<bool>,
    #[serde(default)]
    vias: Vec<Via>,
    /// They take over once the others are down.
    #[serde(default)]
    backup_vias: Vec<Value>,
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Via {
    interface: Option<Name>,
    nexthop_addr: String,
    vtep_addr: Option<IpAddr>,
    vni: Option<u32>,
    /// Labels, tunnel descriptors and whatever else a later release adds.
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

#[derive(Deserialize)]
struct Interfaces {
    interfaces: BTreeMap<Name, EosInterface>,
}

/// Its other fields are counters and the settings of the link layer.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct EosInterface {
    line_protocol_status: String,
    forwarding_model: String,
    physical_address: String,
    interface_address: Vec<EosAddresses>,
    interface_address_ip6: Addresses6,
    interface_membership: String,
    src_ip_addr: String,
    src_ip_addr_v6: String,
    v_arp_vtep_addr: String,
    udp_port: Option<u16>,
    vrf_to_vni_map: BTreeMap<Name, u32>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct EosAddresses {
    primary_ip: Ip,
    virtual_ip: Ip,
    secondary_ips_ordered_list: Vec<Ip>,
    virtual_secondary_ips_ordered_list: Vec<Ip>,
    unnumbered_intf: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Addresses6 {
    link_local_ip6: Ip,
    global_unicast_ip6s: Vec<Ip>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Ip {
    address: String,
    mask_len: u8,
    /// For IPv6, in place of the length.
    subnet: Option<Prefix>,
    dadfailed: bool,
}

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut text = None;
    dumps.each(&["config.txt"], |it| {
        text = Some(it.to_owned());
        Ok(())
    })?;
    let config = text.as_deref().map(RunningConfig::parse).transpose().context("config.txt")?;
    dumps.each(&["interfaces.json"], |text| {
        for (name, mut dump) in files::json::<Interfaces>(text)?.interfaces {
            dump.udp_port = dump.udp_port.or_else(|| config.as_ref()?.vxlan_port(&name));
            add_interface(device, &name, dump);
        }
        Ok(())
    })?;
    // For each family and VRF that was dumped, whether it routes.
    let (mut routing, mut users, mut any) = (BTreeMap::new(), BTreeMap::new(), false);
    for (name, family) in [("routes.json", Family::V4), ("routes6.json", Family::V6)] {
        any |= dumps.each(&[name], |text| {
            let mut dump: EosRoutes = serde_json::from_str(text)?;
            for (vrf, table) in dump.vrfs.take().unwrap_or_else(|| [(DEFAULT_VRF, dump)].into()) {
                let routes = table.routes.context("it is not `show ip route vrf all | json`")?;
                let family =
                    routes.keys().find_map(|it| it.parse().ok()).map_or(family, Prefix::family);
                routing.insert((family, vrf.clone()), !table.routing_disabled);
                routes
                    .into_iter()
                    .for_each(|(dst, route)| add_route(device, &vrf, &dst, route, &mut users));
            }
            Ok(())
        })?;
    }
    anyhow::ensure!(any, "it has no routes.json or routes6.json");
    // Without the configuration, only routes tell which VRF an interface is in: its own subnet's, or else those of all that use it.
    for (name, vrfs) in users {
        let best =
            Vec::from_iter(vrfs.iter().filter(|it| Some(it.0) == vrfs.last().map(|it| it.0)));
        if let ([(_, vrf)], Some(interface)) = (&best[..], device.interfaces.get_mut(&name)) {
            interface.vrf = Some(vrf.clone());
        }
    }
    config.iter().for_each(|it| it.describe_interfaces(device));
    for interface in device.interfaces.values_mut() {
        let vrf = interface.vrf();
        let is_off = |it: &Family| routing.get(&(*it, vrf.clone())) == Some(&false);
        interface.does_not_forward.extend(Family::ALL.into_iter().filter(is_off));
    }
    doubt_undumped_vrfs(device, &routing.into_keys().collect());
    device.add_own_addresses();
    config.iter().for_each(|it| it.add_effects(device));
    Ok(())
}

/// `users` has the VRFs whose own routes use each interface, and whether by a connected route.
fn add_route(
    device: &mut Device,
    vrf: &Name,
    dst: &str,
    route: &RawValue,
    users: &mut BTreeMap<Name, BTreeSet<(bool, Name)>>,
) {
    let Ok(dst) = dst.parse() else { return files::add_unread(device, "routes", dst) };
    let route = files::json::<EosRoute>(route.get()).ok();
    let target = route.as_ref().ok_or("it can't be read".into()).and_then(|it| target(device, it));
    for route in route.iter().filter(|it| !it.route_leaked) {
        for interface in route
            .vias
            .iter()
            .filter(|it| !it.others.contains_key("vrf"))
            .filter_map(|it| it.interface.clone())
        {
            users
                .entry(interface)
                .or_default()
                .insert((route.route_type == "connected", vrf.clone()));
        }
    }
    device.add_route(DeviceRoute::new(
        vrf.clone(),
        dst,
        target.unwrap_or_else(RouteTarget::Unmodelled),
    ));
}

fn add_interface(device: &mut Device, name: &str, dump: EosInterface) {
    device.lists_interfaces = true;
    let ends = [&dump.src_ip_addr, &dump.src_ip_addr_v6, &dump.v_arp_vtep_addr].into_iter();
    for address in ends
        .filter_map(|it| gateway(it))
        .filter(|_| InterfaceKind::by_name(name) == InterfaceKind::Vxlan)
    {
        let any = Tunnel {
            interface: name.into(),
            address: Some(address),
            udp_port: dump.udp_port,
            ..Tunnel::default()
        };
        let mapped = dump.vrf_to_vni_map.iter().map(|(vrf, &vni)| Tunnel {
            vni: Some(vni),
            vrf: Some(vrf.clone()),
            ..any.clone()
        });
        device.tunnels.extend(mapped.chain(dump.vrf_to_vni_map.is_empty().then(|| any.clone())));
    }
    let interface = device.interface(name);
    interface.is_down = !matches!(dump.line_protocol_status.as_str(), "up" | "");
    interface.parent = name.split_once('.').map(|(parent, _)| parent.into());
    interface.has_unknown_vlan = interface.parent.is_some();
    interface.aliases.push(dump.physical_address.into());
    let bridge = (dump.forwarding_model == "bridged").then_some("the bridge");
    interface.master =
        dump.interface_membership.strip_prefix("Member of ").or(bridge).map(Name::new);
    let numbered = dump.interface_address.into_iter().filter(|it| it.unnumbered_intf.is_none());
    let ips = numbered.flat_map(|it| {
        let secondary =
            it.secondary_ips_ordered_list.into_iter().chain(it.virtual_secondary_ips_ordered_list);
        [it.primary_ip, it.virtual_ip].into_iter().chain(secondary)
    });
    let Addresses6 { link_local_ip6, global_unicast_ip6s } = dump.interface_address_ip6;
    for ip in ips
        .chain([link_local_ip6])
        .chain(global_unicast_ip6s)
        .filter(|ip| gateway(&ip.address).is_some() && !ip.dadfailed)
    {
        let length = ip.subnet.map_or(ip.mask_len, |it| it.length());
        interface.addresses.extend(Address::parse(&format!("{}/{length}", ip.address)));
    }
}

/// `directlyConnected` is no guide: it is also true of aggregates and unnumbered neighbours.
fn target(device: &mut Device, route: &EosRoute) -> Result<RouteTarget, String> {
    unknown_field(&route.others, HARMLESS_IN_ROUTE)?;
    unknown_field(route.vias.iter().flat_map(|via| &via.others), HARMLESS_IN_VIA)?;
    let is_management = |via: &Via| {
        via.interface.as_deref().map(InterfaceKind::by_name) == Some(InterfaceKind::Management)
    };
    if route.hardware_programmed == Some(false) && !route.vias.iter().any(is_management) {
        return Err("it isn't programmed in hardware".into());
    }
    let hop = |via: &Via| {
        let interface = via.interface.clone().filter(|_| via.vtep_addr.is_none())?;
        let interface = if interface == "Null0" { dead_port(&interface) } else { interface };
        Some(NextHop { interface, gateway: gateway(&via.nexthop_addr) })
    };
    let hops: Option<Vec<NextHop>> = route.vias.iter().map(hop).collect();
    let ends: Option<Vec<IpAddr>> = route.vias.iter().map(|via| via.vtep_addr).collect();
    let is_protected = !route.backup_vias.is_empty();
    if is_protected && hops.as_ref().is_some_and(|it| !device.watch_a_primary(it)) {
        return Err("its next hops are down, so its backup may be in use".into());
    }
    Ok(match (route.route_action.as_str(), hops, ends) {
        ("drop", ..) => RouteTarget::Discard,
        ("forward", Some(hops), _) => match &hops[..] {
            [] => RouteTarget::unmodelled("it has no next hop"),
            [hop] if hop.interface == dead_port("Null0") => RouteTarget::Discard,
            [hop] if route.route_type == "connected" => {
                RouteTarget::Connected(hop.interface.clone())
            }
            _ => RouteTarget::Forward(hops),
        },
        ("forward", _, Some(ends)) => {
            let vni = route.vias[0]
                .vni
                .filter(|_| route.vias.iter().all(|it| it.vni == route.vias[0].vni));
            let own = device
                .tunnels
                .iter()
                .find(|it| it.address.map(|it| it.is_ipv4()) == Some(ends[0].is_ipv4()));
            RouteTarget::Tunnel {
                ends,
                from: Tunnel { vni, ..own.cloned().unwrap_or_default() }.into(),
            }
        }
        ("forward", ..) => RouteTarget::unmodelled("it mixes tunnels and interfaces"),
        (action, ..) => RouteTarget::Unmodelled(format!("its action is {action:?}")),
    })
}
