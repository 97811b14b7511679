//! Arista EOS: `show ip route vrf all | json` and `show interfaces | json`.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hopcheck_model::Name;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::device::{Address, Device, InterfaceKind, NextHop, Route, Target, gateway, prefix};
use crate::files::{self, Dumps};

#[derive(Deserialize)]
struct Routes {
    vrfs: BTreeMap<Name, Vrf>,
}

#[derive(Deserialize)]
struct Vrf {
    routes: BTreeMap<String, EosRoute>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct EosRoute {
    route_type: String,
    route_action: String,
    hardware_programmed: Option<bool>,
    #[serde(default)]
    vias: Vec<Via>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Via {
    interface: Option<Name>,
    nexthop_addr: String,
    vtep_addr: Option<IpAddr>,
    /// Labels, tunnel descriptors and whatever else a later release adds.
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

#[derive(Deserialize)]
struct Interfaces {
    interfaces: BTreeMap<Name, EosInterface>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct EosInterface {
    line_protocol_status: String,
    forwarding_model: String,
    interface_address: Vec<Addresses>,
    interface_address_ip6: Addresses6,
    interface_membership: String,
    src_ip_addr: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Addresses {
    primary_ip: Ip,
    virtual_ip: Ip,
    secondary_ips_ordered_list: Vec<Ip>,
    unnumbered_intf: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Addresses6 {
    global_unicast_ip6s: Vec<Ip>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Ip {
    address: String,
    mask_len: u8,
    /// For IPv6, in place of the length.
    subnet: Option<String>,
}

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    dumps.each(&["interfaces.json"], |text| {
        files::json::<Interfaces>(text)?
            .interfaces
            .into_iter()
            .try_for_each(|(name, it)| add_interface(device, &name, it))
    })?;
    dumps.require(&["routes.json", "routes6.json"], |text| {
        for (vrf, table) in files::json::<Routes>(text)?.vrfs {
            for (dst, route) in table.routes {
                let target = target(route);
                // Only routes tell which VRF an interface is in.
                if let Target::Connected(name) = &target {
                    device.interface(name).vrf.get_or_insert(vrf.clone());
                }
                device.add_route(Route { vrf: vrf.clone(), dst: prefix(&dst)?, metric: 0, target });
            }
        }
        Ok(())
    })?;
    device.add_own_addresses();
    Ok(())
}

fn add_interface(device: &mut Device, name: &str, dump: EosInterface) -> anyhow::Result<()> {
    device.tunnel_addresses.extend(gateway(&dump.src_ip_addr));
    let interface = device.interface(name);
    interface.is_down = dump.line_protocol_status != "up";
    interface.parent = name.split_once('.').map(|(parent, _)| parent.into());
    let bridge = (dump.forwarding_model == "bridged").then_some("the bridge");
    interface.master =
        dump.interface_membership.strip_prefix("Member of ").or(bridge).map(Name::new);
    let numbered = dump.interface_address.into_iter().filter(|it| it.unnumbered_intf.is_none());
    let ips = numbered.flat_map(|it| {
        [it.primary_ip, it.virtual_ip].into_iter().chain(it.secondary_ips_ordered_list)
    });
    for ip in ips
        .chain(dump.interface_address_ip6.global_unicast_ip6s)
        .filter(|ip| gateway(&ip.address).is_some())
    {
        let length =
            ip.subnet.as_deref().map(prefix).transpose()?.map_or(ip.mask_len, |it| it.length());
        interface.addresses.push(Address::parse(&format!("{}/{length}", ip.address))?);
    }
    Ok(())
}

/// `directlyConnected` is no guide: it is also true of aggregates and unnumbered neighbours.
fn target(route: EosRoute) -> Target {
    const HARMLESS: [&str; 5] =
        ["routerMac", "vni", "localInterface", "interfaceDescription", "vrf"];
    let mut keys = route.vias.iter().flat_map(|via| via.others.keys());
    if let Some(key) = keys.find(|key| !HARMLESS.contains(&key.as_str())) {
        return Target::Unmodelled(format!("its next hop has {key:?}"));
    }
    let is_management = |via: &Via| {
        via.interface.as_deref().map(InterfaceKind::by_name) == Some(InterfaceKind::Management)
    };
    if route.hardware_programmed == Some(false) && !route.vias.iter().any(is_management) {
        return Target::Unmodelled("it isn't programmed in hardware".into());
    }
    let ends: Option<Vec<IpAddr>> = route.vias.iter().map(|via| via.vtep_addr).collect();
    let hop = |via: &Via| {
        Some(NextHop { interface: via.interface.clone()?, gateway: gateway(&via.nexthop_addr) })
    };
    let hops: Option<Vec<NextHop>> = route.vias.iter().map(hop).collect();
    match (route.route_action.as_str(), hops, ends) {
        ("drop", ..) => Target::Discard,
        ("forward", Some(hops), _) => match &hops[..] {
            [hop] if hop.interface == "Null0" => Target::Discard,
            [hop] if route.route_type == "connected" => Target::Connected(hop.interface.clone()),
            _ => Target::Forward(hops),
        },
        ("forward", _, Some(ends)) => Target::Tunnel(ends),
        ("forward", ..) => Target::Unmodelled("it mixes tunnels and interfaces".into()),
        (action, ..) => Target::Unmodelled(format!("its action is {action:?}")),
    }
}
