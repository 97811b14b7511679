//! APPL_DB's routes, and the groups that they name.

use std::net::IpAddr;

use hopcheck_model::{Name, Prefix};

use super::database::{Database, Row};
use crate::device::{DEFAULT_VRF, Device, InterfaceKind, NextHop, Route, Table, Target, Tunnel};
use crate::device::{gateway, host, is_host};
use crate::files;

const DEEPEST_GROUP: usize = 8;
/// Those that are read, and those that only weigh next hops or say who added the route.
const KNOWN: [&str; 10] = [
    "nexthop",
    "ifname",
    "blackhole",
    "nexthop_group",
    "vni_label",
    "router_mac",
    "weight",
    "protocol",
    "mpls_nh",
    "null",
];

/// A key is `[VRF:]PREFIX`, and IPv6 has colons of its own.
pub fn route_key(key: &str) -> Option<(Name, Prefix)> {
    let in_vrf =
        || key.split_once([':', '|']).and_then(|(vrf, dst)| Some((vrf.into(), dst.parse().ok()?)));
    key.parse().ok().map(|dst| (DEFAULT_VRF, dst)).or_else(in_vrf)
}

pub fn add(device: &mut Device, applied: &Database) {
    let mut routes = Vec::new();
    for (key, row) in applied.rows("ROUTE_TABLE") {
        let Some((vrf, dst)) = route_key(key) else {
            files::add_unread(device, "ROUTE_TABLE", key);
            continue;
        };
        let target =
            target(device, applied, row, dst).unwrap_or_else(|why| Some(Target::Unmodelled(why)));
        routes.extend(target.map(|target| Route::new(vrf, dst, target)));
    }
    routes.sort_by_key(|route| !matches!(route.target, Target::Connected(_)));
    // The chip has a host entry for each neighbour, which wins over a route that lies inside its subnet.
    for (name, address) in applied.rows("NEIGH_TABLE").filter_map(|(key, _)| key.split_once(':')) {
        let (Some(interface), Some(dst)) =
            (device.interfaces.get(name), gateway(address).map(host))
        else {
            continue;
        };
        let Some(subnet) = interface.addresses.iter().map(|it| it.subnet).find(|it| it.covers(dst))
        else {
            continue;
        };
        let table = Table::Vrf(interface.vrf());
        let diverts = |it: &Route| {
            it.dst.covers(dst)
                && it.dst.length() > subnet.length()
                && !is_host(it.dst)
                && it.table == table
        };
        if routes.iter().any(diverts) {
            routes.push(Route { table, dst, metric: 1, target: Target::Connected(name.into()) });
        }
    }
    routes.into_iter().for_each(|route| device.add_route(route));
}

/// The rows that list the next hops of a route or group.
fn leaves<'a>(applied: &'a Database, row: &'a Row, depth: usize) -> Result<Vec<&'a Row>, String> {
    let is_known = |(name, value): &(&String, &String)| {
        KNOWN.contains(&name.as_str()) || value.is_empty() || *value == "false"
    };
    if let Some((name, _)) = row.0.iter().find(|it| !is_known(it)) {
        return Err(format!("it has {name:?}"));
    }
    if row.list("mpls_nh").iter().any(|it| !matches!(*it, "na" | "")) {
        return Err("it pushes a label".into());
    }
    let mut all = Vec::from_iter(row.get("nexthop_group").is_empty().then_some(row));
    for name in row.list("nexthop_group") {
        // With one member, the class of a packet makes no difference.
        let member = applied
            .row("CLASS_BASED_NEXT_HOP_GROUP_TABLE", name)
            .map_or(name, |it| it.get("members"));
        let group = applied.row("NEXTHOP_GROUP_TABLE", member).filter(|_| depth < DEEPEST_GROUP);
        all.extend(leaves(
            applied,
            group.ok_or("its group is missing, or picks by class")?,
            depth + 1,
        )?);
    }
    Ok(all)
}

/// `None` for a route that the chip isn't given.
fn target(
    device: &Device,
    applied: &Database,
    route: &Row,
    dst: Prefix,
) -> Result<Option<Target>, String> {
    if route.get("blackhole") == "true" {
        return Ok(Some(Target::Discard));
    }
    let (mut hops, mut vnis) = (Vec::new(), Vec::new());
    for row in leaves(applied, route, 0)? {
        let (addresses, interfaces) = (row.list("nexthop"), row.list("ifname"));
        if interfaces.is_empty()
            || interfaces.len() < addresses.len()
            || interfaces.iter().any(|it| matches!(*it, "" | "unknown"))
        {
            return Err("it names no interface for a next hop".into());
        }
        if addresses.iter().any(|it| !it.is_empty() && it.parse::<IpAddr>().is_err()) {
            return Err("one of its next hops is no address".into());
        }
        let hop = |(index, name): (usize, &&str)| NextHop {
            interface: (*name).into(),
            gateway: addresses.get(index).and_then(|it| gateway(it)),
        };
        hops.extend(interfaces.iter().enumerate().map(hop));
        vnis.extend(row.list("vni_label"));
    }
    let is_loopback =
        |hop: &NextHop| InterfaceKind::by_name(&hop.interface) == InterfaceKind::Loopback;
    let is_in_the_cpu = |hop: &NextHop| {
        is_loopback(hop) || matches!(hop.interface.as_str(), "eth0" | "docker0" | "usb0" | "tun0")
    };
    // A dump with no neighbours at all says nothing of them.
    let is_resolved = |NextHop { interface, gateway }: &NextHop| {
        let neighbours = gateway.zip(applied.0.get("NEIGH_TABLE"));
        neighbours.is_none_or(|(ip, all)| all.contains_key(&format!("{interface}:{ip}")))
    };
    Ok(Some(match &hops[..] {
        [only] if is_loopback(only) && is_host(dst) => Target::Connected(only.interface.clone()),
        _ if hops.iter().any(is_in_the_cpu) => return Ok(None),
        _ if hops.iter().any(|it| it.interface.starts_with("Vrf")) => {
            return Err("it leads into a VRF's device, which the chip may not follow".into());
        }
        _ if !vnis.is_empty() => {
            let ends =
                hops.iter().map(|it| Some(it.gateway?.to_canonical())).collect::<Option<Vec<_>>>();
            let ends = ends
                .filter(|_| vnis.len() == hops.len())
                .ok_or("it mixes tunnels and interfaces")?;
            let vni = vnis[0].parse().ok().filter(|_| vnis.iter().all(|it| *it == vnis[0]));
            Target::Tunnel {
                ends,
                from: Tunnel { vni, ..device.tunnels.first().cloned().unwrap_or_default() }.into(),
            }
        }
        _ if !hops.iter().all(is_resolved) => {
            return Err("a next hop has no neighbour, so the chip may lack the route".into());
        }
        [NextHop { interface, gateway: None }] => Target::Connected(interface.clone()),
        _ => Target::Forward(hops),
    }))
}
