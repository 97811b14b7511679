//! `show route`, which is the RIB: it has the routes that lost too, and next hops that aren't installed.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::Name;
use serde_json::Value;

use super::config::Configuration;
use super::{children, data, port_name};
use crate::device::{DEFAULT_VRF, Device, DeviceRoute, NextHop, RouteTarget, gateway};
use crate::files;
use crate::special_addresses::is_forwarded;

const HARMLESS_IN_HOP: &[&str] = &["selected-next-hop", "to", "via", "nh-local-interface"];

/// The VRF whose unicast routes a table has, if any's.
fn vrf_of(table: &str) -> Option<Name> {
    let instance = table.strip_suffix("inet.0").or_else(|| table.strip_suffix("inet6.0"))?;
    match instance.strip_suffix('.') {
        None => instance.is_empty().then_some(DEFAULT_VRF),
        Some(own) => (!own.starts_with(':') && !own.starts_with("__")).then(|| own.into()),
    }
}

/// `@` marks the entry that the protocols use, where `#` marks another that forwards.
fn forwarding_entry(route: &Value) -> Option<&Value> {
    let tagged = |tag| children(route, "rt-entry").find(|it| data(it, "active-tag") == Some(tag));
    ["#", "*", "+", "@"].into_iter().find_map(tagged)
}

pub(super) fn add(
    device: &mut Device,
    dump: &Value,
    config: Option<&Configuration>,
) -> anyhow::Result<()> {
    let mut routes = Vec::new();
    for table in children(dump, "route-table") {
        let name = data(table, "table-name").unwrap_or_default();
        let Some(vrf) = vrf_of(name) else { continue };
        let listed = Vec::from_iter(
            children(table, "rt").filter_map(|it| Some((it, forwarding_entry(it)?))),
        );
        let active = data(table, "active-route-count").and_then(|it| it.parse().ok());
        anyhow::ensure!(
            active.is_none_or(|it: usize| it <= listed.len()),
            "it lists only some routes of {name}; save all of `show route | display json`"
        );
        routes.extend(listed.into_iter().map(|(route, entry)| (vrf.clone(), route, entry)));
    }
    anyhow::ensure!(!routes.is_empty(), "it lists no IP routes");
    place_interfaces(device, &routes, config);
    let balances = config.is_none_or(Configuration::may_balance_load);
    for (vrf, route, entry) in routes {
        let length = data(route, "rt-prefix-length").map(|it| format!("/{it}")).unwrap_or_default();
        let text = format!("{}{length}", data(route, "rt-destination").unwrap_or_default());
        match text.parse() {
            Ok(dst) if is_forwarded(dst) => {
                let target =
                    target(device, route, entry, balances).unwrap_or_else(RouteTarget::Unmodelled);
                device.add_route(DeviceRoute::new(vrf, dst, target));
            }
            Ok(_) => {}
            Err(_) => files::add_unread(device, "routes", &text),
        }
    }
    Ok(())
}

/// An interface is in the VRF that the configuration gives, or else in the one that has its own routes.
fn place_interfaces(
    device: &mut Device,
    routes: &[(Name, &Value, &Value)],
    config: Option<&Configuration>,
) {
    let mut vrfs = BTreeMap::<Name, BTreeSet<&str>>::new();
    for (vrf, _, entry) in routes {
        if matches!(data(entry, "protocol-name"), Some("Local" | "Direct")) {
            for name in children(entry, "nh")
                .filter_map(|it| data(it, "nh-local-interface").or(data(it, "via")))
            {
                vrfs.entry(port_name(device, name)).or_default().insert(vrf);
            }
        }
    }
    for (vrf, name) in config.into_iter().flat_map(Configuration::members_of_instances) {
        vrfs.insert(port_name(device, name), [vrf].into());
    }
    for (name, all) in vrfs {
        // With several, its routes are leaked, and one of an instance would have been configured.
        let own = all.first().filter(|_| all.len() == 1);
        match (device.interfaces.get_mut(&name).filter(|it| it.master.is_none()), own) {
            (Some(interface), Some(&vrf)) => interface.vrf = Some(vrf.into()),
            (Some(_), None) if config.is_none() => {
                super::doubt_all(
                    device,
                    "its VRFs",
                    "only config.txt can say which its ports are in",
                );
            }
            _ => {}
        }
    }
}

fn target(
    device: &Device,
    route: &Value,
    entry: &Value,
    balances: bool,
) -> Result<RouteTarget, String> {
    if data(entry, "active-tag") == Some("@") {
        return Err("the dump lacks the entry that forwards".into());
    }
    match data(entry, "nh-type") {
        Some("Local" | "Receive") => return Ok(RouteTarget::Deliver),
        Some("Discard" | "Reject") => return Ok(RouteTarget::Discard),
        None | Some("Router" | "Interface" | "Indirect") => {}
        Some(other) => return Err(format!("its next hop is of the type {other:?}")),
    }
    let mut listed = Vec::from_iter(children(entry, "nh"));
    if let Some(table) = listed.iter().chain([&entry]).find_map(|it| data(it, "nh-table")) {
        return vrf_of(table)
            .map(RouteTarget::Lookup)
            .ok_or(format!("it goes on to the table {table}"));
    }
    if !balances && listed.iter().any(|it| !it["selected-next-hop"].is_null()) {
        listed.retain(|it| !it["selected-next-hop"].is_null());
    }
    let mut hops = Vec::new();
    for hop in listed {
        if !hop["mpls-label"].is_null() || !hop["lsp-name"].is_null() {
            return Err("it is forwarded by MPLS".into());
        }
        files::unknown_field(hop.as_object().into_iter().flatten(), HARMLESS_IN_HOP)?;
        let name = data(hop, "via").ok_or("a next hop has no interface")?;
        let hop = NextHop {
            interface: port_name(device, name),
            gateway: data(hop, "to").and_then(gateway),
        };
        if !device.interfaces.contains_key(&hop.interface) {
            return Err(format!("it leaves by {name}, which is no port"));
        }
        if !hops.contains(&hop) {
            hops.push(hop);
        }
    }
    // The next hops that it lists are those of the underlay.
    let is_evpn = |it: &Value| {
        data(it, "protocol-name") == Some("EVPN")
            && matches!(data(it, "active-tag"), Some("*" | "@" | "#" | "+"))
    };
    if children(route, "rt-entry").any(is_evpn) && hops.iter().any(|it| it.gateway.is_some()) {
        return Err("it enters an EVPN tunnel, whose far end `show route` doesn't give".into());
    }
    match &hops[..] {
        [] => Err("it has no next hop".into()),
        [NextHop { interface, gateway: None }]
            if matches!(data(entry, "protocol-name"), Some("Direct" | "EVPN")) =>
        {
            Ok(RouteTarget::Connected(interface.clone()))
        }
        _ => Ok(RouteTarget::Forward(hops)),
    }
}
