//! Junos: `show route | display json`, `show interfaces | display json` and the configuration.

mod config;
mod routes;

use std::path::PathBuf;

use anyhow::Context;
use hopcheck_model::{Match, Name};
use serde_json::Value;

use self::config::Configuration;
use crate::device::{Address, Device, InterfaceKind, Neighbour};
use crate::files::{self, Dumps};
use crate::missing::doubt_routeless_vrfs;

const ROUTES: &str = "show_route.json";
const INTERFACES: [&str; 2] = ["show_interfaces.json", "show_interface.json"];

/// A lab's folder may have hosts and other vendors' routers too.
pub fn has_dumps(paths: &[PathBuf]) -> bool {
    paths.iter().map(|it| files::name(it)).any(|it| it == ROUTES || INTERFACES.contains(&it))
}

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut config = None;
    dumps.each(&["config.txt"], |text| Configuration::parse(text).map(|it| config = Some(it)))?;
    dumps.require(&INTERFACES, |text| {
        let dump = reply(text, "interface-information")?;
        children(&dump, "physical-interface").for_each(|it| add_interface(device, it));
        Ok(())
    })?;
    device.lists_interfaces = true;
    merge_lone_units(device);
    dumps.each(&["show_lldp_neighbors_detail.json"], |text| {
        for heard in
            children(&reply(text, "lldp-neighbors-information")?, "lldp-neighbor-information")
        {
            let field = |name| data(heard, name).unwrap_or_default();
            let port = data(heard, "lldp-local-interface").unwrap_or(field("lldp-local-port-id"));
            device.neighbours.push(Neighbour {
                port: port_name(device, port),
                system: field("lldp-remote-system-name").into(),
                port_id: field("lldp-remote-port-id").into(),
                description: field("lldp-remote-port-description").into(),
            });
        }
        Ok(())
    })?;
    dumps.require(&[ROUTES], |text| {
        routes::add(device, &reply(text, "route-information")?, config.as_ref())
    })?;
    doubt_routeless_vrfs(device);
    config.iter().for_each(|it| it.add_doubts(device));
    device.add_own_addresses();
    Ok(())
}

/// The command's answer. A prompt such as `{master:0}` may stand before or after it.
fn reply(text: &str, top: &str) -> anyhow::Result<Value> {
    let text = text.trim_start();
    let text =
        text.strip_prefix("{master").and_then(|it| it.split_once('}')).map_or(text, |it| it.1);
    let first = serde_json::Deserializer::from_str(text).into_iter::<Value>().next();
    let own = first.transpose()?.and_then(|mut it| Some(it.get_mut(top)?.get_mut(0)?.take()));
    own.with_context(|| format!("it has no `{top}`, so it isn't this command's `| display json`"))
}

/// Junos's JSON is XML in disguise: each element is a list.
fn children<'a>(parent: &'a Value, name: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
    parent[name].as_array().into_iter().flatten()
}

fn data<'a>(parent: &'a Value, name: &str) -> Option<&'a str> {
    parent[name][0]["data"].as_str().map(str::trim)
}

fn add_interface(device: &mut Device, physical: &Value) {
    let Some(name) = data(physical, "name") else { return };
    let Some(kind) = kind_of(name) else { return };
    let is_shut = data(physical, "admin-status") == Some("down");
    let is_down = is_shut || data(physical, "oper-status") == Some("down");
    let port = device.interface(name);
    (port.kind, port.is_down, port.is_shut) = (kind, is_down, is_shut);
    let aliases = ["current-physical-address", "snmp-index"].map(|it| data(physical, it));
    port.aliases.extend(aliases.into_iter().flatten().map(Name::from));
    // These only hold units, and carry nothing themselves.
    if matches!(name, "irb" | "vlan") {
        device.interfaces.remove(name);
    }
    for logical in children(physical, "logical-interface") {
        let Some(own) = data(logical, "name").filter(|it| kind_of(it).is_some()) else { continue };
        if data(logical, "logical-interface-zone-name").is_some_and(|it| it != "Null") {
            config::doubt_security(device);
        }
        let flags = &logical["if-config-flags"][0];
        let has_flag = |flag| !flags[flag].is_null();
        let unit = device.interface(own);
        (unit.kind, unit.parent, unit.is_shut) = (kind, Some(name.into()), is_shut);
        unit.is_down = is_down
            || ["iff-down", "iff-device-down", "iff-hardware-down"].into_iter().any(has_flag);
        unit.aliases.extend(data(logical, "snmp-index").map(Name::from));
        // As in `[ 0x8100.10 ]`.
        let tags = data(logical, "link-address").filter(|it| it.contains("0x"));
        unit.vlan =
            tags.and_then(|it| it.split_once('.')?.1.trim_end_matches([' ', ']']).parse().ok());
        unit.has_unknown_vlan = unit.vlan.is_none();
        for family in children(logical, "address-family") {
            match data(family, "address-family-name").unwrap_or_default() {
                "inet" | "inet6" => {
                    unit.addresses
                        .extend(children(family, "interface-address").filter_map(address));
                }
                "aenet" => {
                    let bundle = data(family, "ae-bundle-name").unwrap_or("a bundle");
                    unit.master = bundle.split('.').next().map(Name::from);
                }
                "eth-switch" | "bridge" => unit.master = Some("the bridge".into()),
                _ => {}
            }
        }
    }
}

/// A subnet is written short, as `10.0.1/24`, and a loopback's not at all.
fn address(dump: &Value) -> Option<Address> {
    let local = data(dump, "ifa-local")?;
    match data(dump, "ifa-destination").and_then(|it| it.split_once('/')) {
        Some((_, length)) => Address::parse(&format!("{local}/{length}")),
        None => Address::parse(local),
    }
}

/// `None` for the interfaces inside the chassis, and those that only stand for a function.
pub(crate) fn kind_of(name: &str) -> Option<InterfaceKind> {
    let unit = name.split_once('.').and_then(|it| it.1.parse::<u16>().ok());
    let stem = name.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default();
    Some(match stem {
        _ if unit.is_some_and(|it| it >= 16384) => return None,
        "fe" | "ge" | "mge" | "xe" | "xle" | "et" | "ae" | "reth" | "eth" => InterfaceKind::Port,
        "irb" | "vlan" => InterfaceKind::Port,
        "lo" => InterfaceKind::Loopback,
        "em" | "fxp" | "me" | "vme" | "re" => InterfaceKind::Management,
        "gr" | "ip" | "st" | "lt" => InterfaceKind::OtherTunnel,
        _ => return None,
    })
}

/// Cables name a port, and routes its unit. So a port's only unit, if it has no tag, becomes the port.
pub(crate) fn merge_lone_units(device: &mut Device) {
    let units = device.interfaces.iter().filter(|it| it.0.ends_with(".0") && it.1.vlan.is_none());
    let units =
        Vec::from_iter(units.filter_map(|(name, it)| Some((name.clone(), it.parent.clone()?))));
    for (name, parent) in units {
        let siblings = device.interfaces.values().filter(|it| it.parent.as_ref() == Some(&parent));
        if siblings.count() > 1 || !device.interfaces.contains_key(&parent) {
            continue;
        }
        let unit = device.interfaces.remove(&name).expect("it was just listed");
        let port = device.interface(&parent);
        port.aliases.extend(unit.aliases.into_iter().chain([name]));
        (port.addresses, port.vrf) = (unit.addresses, unit.vrf);
        port.master = port.master.take().or(unit.master);
        port.is_down |= unit.is_down;
    }
}

/// What the device's interface of this name is called since [`merge_lone_units`].
pub(crate) fn port_name(device: &Device, name: &str) -> Name {
    let is_merged = |port: &&str| {
        device.interfaces.get(*port).is_some_and(|it| it.aliases.iter().any(|it| it == name))
    };
    name.strip_suffix(".0").filter(is_merged).unwrap_or(name).into()
}

fn doubt_all(device: &mut Device, id: &str, why: &str) {
    if device.unmodelled.iter().all(|it| it.id != id) {
        device.add_unmodelled(id, Match::ANY, None, why);
    }
}
