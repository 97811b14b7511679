//! Cisco NX-OS: the `| json` of its IPv4 routes and interfaces, and its configuration.

mod config;
mod routes;

use std::path::PathBuf;

use anyhow::ensure;
use hopcheck_model::{Family, Match, Name, Prefix, Stage};
use serde_json::Value;

use self::config::Configuration;
use crate::device::{Address, Device, DeviceRoute, InterfaceKind, Neighbour, RouteTarget};
use crate::files::{self, Dumps};
use crate::missing::doubt_routeless_vrfs;

const ROUTES: &str = "show_ip_route_vrf_all.json";
const IP_INTERFACES: &str = "show_ip_interface_vrf_all.json";
pub const IPV6_INTERFACES: &str = "show_ipv6_interface_vrf_all.json";
/// Routes and LLDP write these short.
const STEMS: [(&str, &str); 4] =
    [("Eth", "Ethernet"), ("Lo", "loopback"), ("Po", "port-channel"), ("Tu", "Tunnel")];

/// A lab's folder may have hosts and other vendors' routers too. Dumps as text get a message of their own.
pub fn has_dumps(paths: &[PathBuf]) -> bool {
    let is_own = |it: &str| it.starts_with("show_ip_route_vrf_all.") || it == IP_INTERFACES;
    paths.iter().map(|it| files::name(it)).any(is_own)
}

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut table = Value::Null;
    dumps.require(&[ROUTES], |text| reply(text, "vrf").map(|it| table = it))?;
    dumps.require(&["show_interface_brief.json"], |text| {
        rows(&reply(text, "interface")?, "interface").for_each(|it| add_interface(device, it));
        Ok(())
    })?;
    device.lists_interfaces = true;
    dumps.require(&[IP_INTERFACES], |text| add_addresses(device, &reply(text, "intf")?))?;
    dumps.each(&["show_lldp_neighbors.json"], |text| {
        for row in rows(&files::json(text)?, "nbor") {
            device.neighbours.push(Neighbour {
                port: whole_name(&field(row, "l_port_id")),
                system: field(row, "chassis_id"),
                port_id: field(row, "port_id"),
                description: Name::default(),
            });
        }
        Ok(())
    })?;
    let mut has_ipv6 = false;
    dumps.each(&[IPV6_INTERFACES], |text| {
        files::json(text).map(|dump| has_ipv6 = rows(&dump, "intf").next().is_some())
    })?;
    dumps.each(&["config.txt"], |text| {
        let text = config::without_banners(text)?;
        let config = Configuration::parse(&text)?;
        has_ipv6 |= config.has_ipv6();
        config.apply(device);
        Ok(())
    })?;
    routes::add(device, &table);
    doubt_routeless_vrfs(device);
    for vrf in device.vrfs().into_iter().filter(|_| has_ipv6) {
        let unknown = RouteTarget::unmodelled("NX-OS's IPv6 routes aren't read");
        device.add_route(DeviceRoute::new(vrf, Prefix::all(Family::V6), unknown));
    }
    device.add_own_addresses();
    Ok(())
}

fn reply(text: &str, table: &str) -> anyhow::Result<Value> {
    let dump: Value = files::json(text)?;
    let is_own = rows(&dump, table).next().is_some();
    ensure!(is_own, "it has no `TABLE_{table}`, so it isn't this command's `| json`");
    Ok(dump)
}

/// A table may be a list of tables, and a sole row needn't be in a list.
fn rows<'a>(parent: &'a Value, name: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
    fn listed(value: &Value) -> &[Value] {
        match value {
            Value::Array(all) => all,
            Value::Null => &[],
            sole => std::slice::from_ref(sole),
        }
    }
    let row = format!("ROW_{name}");
    listed(&parent[format!("TABLE_{name}")]).iter().flat_map(move |it| listed(&it[&row]))
}

/// Releases differ in which numbers and truth values they put in quotes.
fn field(row: &Value, name: &str) -> Name {
    match &row[name] {
        Value::Null => Name::default(),
        Value::String(text) => text.trim().into(),
        other => other.to_string().into(),
    }
}

fn whole_name(name: &str) -> Name {
    let (stem, number) = name.split_at(name.find(|it: char| it.is_ascii_digit()).unwrap_or(0));
    let long = STEMS.iter().find(|it| it.0 == stem).map_or(stem, |it| it.1);
    format!("{long}{number}").into()
}

fn add_interface(device: &mut Device, row: &Value) {
    let name = field(row, "interface");
    let own = device.interface(&name);
    own.kind = match name.trim_end_matches(|it: char| it.is_ascii_digit()) {
        "loopback" => InterfaceKind::Loopback,
        "nve" => InterfaceKind::Vxlan,
        _ => InterfaceKind::by_name(&name),
    };
    own.is_down = !["state", "svi_admin_state"].iter().any(|it| field(row, it) == "up");
    own.is_shut = ["state_rsn_desc", "svi_rsn_desc"]
        .iter()
        .any(|it| field(row, it) == "Administratively down");
    own.parent = name.split_once('.').map(|(parent, _)| parent.into());
    own.vlan = field(row, "vlan").parse().ok().filter(|_| own.parent.is_some());
    own.has_unknown_vlan = own.parent.is_some() && own.vlan.is_none();
    own.master = match (field(row, "portchan").parse::<u16>(), &*field(row, "portmode")) {
        (Ok(number), _) => Some(format!("port-channel{number}").into()),
        (_, "routed" | "") => None,
        _ => Some("the bridge".into()),
    };
}

fn add_addresses(device: &mut Device, dump: &Value) -> anyhow::Result<()> {
    // Older releases list the VRFs in a table of their own, in the same order.
    let mut vrfs = rows(dump, "vrf");
    for row in rows(dump, "intf") {
        let name = field(row, "intf-name");
        let vrf = field(vrfs.next().unwrap_or(row), "vrf-name-out");
        ensure!(!vrf.is_empty(), "it doesn't give the VRF of {name}");
        let address = |row: &Value, number: &str| {
            let [ip, length] = ["prefix", "masklen"].map(|it| field(row, &format!("{it}{number}")));
            Address::parse(&format!("{ip}/{length}"))
        };
        let own = device.interface(&name);
        own.vrf = Some(vrf);
        own.is_down = field(row, "proto-state") != "up";
        // The keys of a secondary address end in its number.
        let secondary = rows(row, "secondary_address").flat_map(|row| {
            let keys = row.as_object().into_iter().flat_map(|it| it.keys());
            keys.filter_map(|key| address(row, key.strip_prefix("prefix")?))
        });
        own.addresses.extend(address(row, "").into_iter().chain(secondary));
        for feature in ["urpf-mode", "acl-in", "acl-out", "wccp-inbound", "wccp-outbound"] {
            if !matches!(&*field(row, feature), "" | "none" | "disabled") {
                let stage = if feature.contains("out") { Stage::Out } else { Stage::In };
                let packets = Match { dst: Some(Prefix::all(Family::V4).into()), ..Match::ANY };
                device.doubt_port(
                    &name,
                    stage,
                    packets,
                    format!("{name} {feature}"),
                    "it isn't read",
                );
            }
        }
    }
    for row in rows(dump, "intf") {
        let lender = device.interfaces.get(&whole_name(&field(row, "unnum-intf")));
        let lent = lender.and_then(|it| it.addresses.first()).copied();
        device.interface(&field(row, "intf-name")).addresses.extend(lent);
    }
    Ok(())
}
