//! APPL_DB's routes, and the groups that they name, as `routeorch.cpp` and `nhgorch.cpp` give them to the chip.
//!
//! A route that `orchagent` skips on purpose is left out, so a shorter one acts. One that it refuses or
//! holds back is unmodelled, since the chip may then keep the prefix's last route.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{Family, Name, Prefix};

use super::database::{Database, DatabaseRow};
use crate::device::{DEFAULT_VRF, Device, DeviceRoute, NextHop, RouteTarget, RoutingTable, Tunnel};
use crate::device::{gateway, host, is_host, octets};
use crate::{files, frr};

/// A route may name a group of groups, but no member of that may be one.
const DEEPEST_GROUP: usize = 2;
/// On a dual ToR, the kernel's tunnel to the other one.
const MUX_TUNNEL: &str = "tun0";
/// Those that are read, and those that only weigh next hops or say who added the route.
const KNOWN: [&str; 13] = [
    "nexthop",
    "ifname",
    "blackhole",
    "nexthop_group",
    "vni_label",
    "router_mac",
    "primary_nh_count",
    "fallback_to_default_route",
    "weight",
    "ifindex",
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
        let target = target(device, applied, row, dst)
            .unwrap_or_else(|why| Some(RouteTarget::Unmodelled(why)));
        routes.extend(target.map(|target| DeviceRoute::new(vrf, dst, target)));
    }
    routes.sort_by_key(|route| !matches!(route.target, RouteTarget::Connected(_)));
    routes.into_iter().for_each(|route| device.add_route(route));
}

/// Doubts each route that FRR's own dump shows not to have reached the chip.
pub fn doubt_refused(device: &mut Device, frrs: Vec<DeviceRoute>) {
    let doubts = [frr::REFUSED, frr::NOT_INSTALLED].map(RouteTarget::unmodelled);
    let refused = frrs.into_iter().filter(|it| doubts.contains(&it.target));
    let refused = BTreeMap::from_iter(refused.map(|it| ((it.table, it.dst), it.target)));
    for route in &mut device.routes {
        if let Some(doubt) = refused.get(&(route.table.clone(), route.dst)) {
            route.target = doubt.clone();
        }
    }
}

/// For routes that were read from FRR.
pub fn drop_skipped(device: &mut Device) {
    let mut routes = std::mem::take(&mut device.routes);
    routes.retain(|route| match &route.target {
        RouteTarget::Connected(name) => {
            !is_skipped(device, route.dst, &[NextHop { interface: name.clone(), gateway: None }])
        }
        RouteTarget::Forward(hops) => !is_skipped(device, route.dst, hops),
        _ => true,
    });
    device.routes = routes;
}

/// The chip has a host entry for each neighbour, which wins over every route but one for that very host.
pub fn add_neighbours(device: &mut Device, applied: &Database) {
    let routes = BTreeMap::from_iter(device.routes.iter().map(|it| ((&it.table, it.dst), it)));
    let entry = |(key, row): (&str, &DatabaseRow)| {
        let (name, address) =
            key.split_once(':').filter(|it| has_mac(row) && !is_the_cpus(it.0))?;
        let (interface, dst) = (device.interfaces.get(name)?, host(gateway(address)?));
        interface.addresses.iter().find(|it| it.subnet.covers(dst) && !is_link_scope(dst))?;
        let (table, target) =
            (RoutingTable::Vrf(interface.vrf()), RouteTarget::Connected(name.into()));
        let around = (0..=dst.length()).rev().map(|it| Prefix::new(dst.family(), dst.bits(), it));
        let longest = { around }.find_map(|it| routes.get(&(&table, it)));
        let is_needed = longest.is_none_or(|it| it.target != target && !is_host(it.dst));
        is_needed.then_some(DeviceRoute { table, dst, metric: 1, target })
    };
    let entries = Vec::from_iter(applied.rows("NEIGH_TABLE").filter_map(entry));
    device.routes.extend(entries);
}

/// A dual ToR lists a neighbour that doesn't answer, with an address of zeros.
fn has_mac(neighbour: &DatabaseRow) -> bool {
    octets(neighbour.get("neigh")) != [0; 6]
}

fn is_the_cpus(interface: &str) -> bool {
    matches!(interface, "eth0" | "docker0" | "usb0" | "lo") || interface.starts_with("Loopback")
}

fn is_link_scope(dst: Prefix) -> bool {
    Prefix::new(Family::V4, 0xa9fe << 112, 16).covers(dst) || !crate::is_forwarded(dst)
}

/// For a route that lists its own next hops.
fn is_skipped(device: &Device, dst: Prefix, hops: &[NextHop]) -> bool {
    // Where the dumps lack a loopback's addresses, only its routes show them.
    let shows_an_address = |name: &Name| {
        (name == "lo" || name.starts_with("Loopback"))
            && is_host(dst)
            && device.interfaces.get(name).is_none_or(|it| it.addresses.is_empty())
    };
    match hops {
        [NextHop { interface, gateway: None }] if shows_an_address(interface) => false,
        // Only a named group can have interfaces for members. This waits for neighbours that can't come.
        [first, ..]
            if hops.iter().all(|it| it.gateway.is_none()) && hops.iter().any(|it| it != first) =>
        {
            true
        }
        _ => hops.iter().any(|it| is_the_cpus(&it.interface)) || is_skipped_subnet(dst, hops),
    }
}

/// Whether it is one of the routes with no gateway that are skipped, in a group too.
fn is_skipped_subnet(dst: Prefix, hops: &[NextHop]) -> bool {
    let [NextHop { interface, gateway: None }] = hops else { return false };
    matches!(interface.as_str(), "unknown" | MUX_TUNNEL)
        || interface.starts_with("Vrf")
        || is_link_scope(dst)
}

/// The rows that list the next hops of a route or group.
fn leaves<'a>(
    applied: &'a Database,
    row: &'a DatabaseRow,
    depth: usize,
) -> Result<Vec<&'a DatabaseRow>, String> {
    let is_known = |(name, value): &(&String, &String)| {
        KNOWN.contains(&name.as_str()) || value.is_empty() || *value == "false"
    };
    if let Some((name, _)) = row.0.iter().find(|it| !is_known(it)) {
        return Err(format!("it has {name:?}"));
    }
    let groups = row.list("nexthop_group");
    if groups.is_empty() {
        return Ok(vec![row]);
    }
    if !row.get("nexthop").is_empty() || !row.get("ifname").is_empty() {
        return Err("it has both a group and next hops, which orchagent refuses".into());
    }
    let mut all = Vec::new();
    for name in groups {
        // With one member, the class of a packet makes no difference.
        let member = applied
            .row("CLASS_BASED_NEXT_HOP_GROUP_TABLE", name)
            .map_or(name, |it| it.get("members"));
        let group = applied.row("NEXTHOP_GROUP_TABLE", member).filter(|_| depth < DEEPEST_GROUP);
        let group = group.ok_or("its group is missing, picks by class, or is nested too deep")?;
        all.extend(leaves(applied, group, depth + 1)?);
    }
    Ok(all)
}

fn listed_hops(row: &DatabaseRow) -> Result<Vec<NextHop>, String> {
    let (addresses, interfaces) = (row.list("nexthop"), row.list("ifname"));
    if interfaces.len() < addresses.len() || interfaces.contains(&"") {
        return Err("it names no interface for a next hop".into());
    }
    if addresses.iter().any(|it| !it.is_empty() && it.parse::<IpAddr>().is_err()) {
        return Err("one of its next hops is no address".into());
    }
    let hop = |(index, name): (usize, &&str)| NextHop {
        interface: (*name).into(),
        gateway: addresses.get(index).and_then(|it| gateway(it)),
    };
    Ok(interfaces.iter().enumerate().map(hop).collect())
}

/// `None` for a route that the chip isn't given. An error says why it is unmodelled.
fn target(
    device: &mut Device,
    applied: &Database,
    route: &DatabaseRow,
    dst: Prefix,
) -> Result<Option<RouteTarget>, String> {
    let has_group = !route.get("nexthop_group").is_empty();
    if route.get("blackhole") == "true" && !has_group {
        let is_skipped = route.list("ifname").into_iter().any(is_the_cpus);
        return Ok((!is_skipped).then_some(RouteTarget::Discard));
    }
    let (mut hops, mut vnis, mut labels) = (Vec::new(), Vec::new(), Vec::new());
    for row in leaves(applied, route, 0)? {
        hops.extend(listed_hops(row)?);
        vnis.extend(row.list("vni_label"));
        labels.extend(row.list("mpls_nh"));
    }
    let standbys = match route.get("primary_nh_count") {
        count if count.is_empty() || has_group => Vec::new(),
        count => {
            let count = count.parse().ok().filter(|it| (1..=hops.len()).contains(it));
            let count = count.ok_or("orchagent refuses its count of primary next hops")?;
            vnis.truncate(count);
            labels.truncate(count);
            hops.split_off(count)
        }
    };
    if labels.iter().any(|it| !matches!(*it, "na" | "")) {
        return Err("it pushes a label".into());
    }
    if is_skipped_subnet(dst, &hops) || !has_group && is_skipped(device, dst, &hops) {
        return Ok(None);
    }
    if !vnis.is_empty() {
        return tunnel(device, &hops, &vnis).map(Some);
    }
    match &hops[..] {
        [] => return Err("it has no next hop".into()),
        [NextHop { interface, gateway: None }] if !has_group || !is_the_cpus(interface) => {
            let lacks_it = applied.0.contains_key("INTF_TABLE")
                && !is_the_cpus(interface)
                && device.interfaces.get(interface).is_none_or(|it| it.master.is_some());
            return match lacks_it {
                true => Err(format!("{interface} is no routed interface of the chip")),
                false => Ok(Some(RouteTarget::Connected(interface.clone()))),
            };
        }
        _ => {}
    }
    // A chip that can protect a route waits for the standbys too.
    hops.iter().chain(&standbys).try_for_each(|hop| check_resolved(applied, hop, has_group))?;
    if !hops.iter().any(|it| device.is_up(&it.interface)) {
        return Err("its next hops are all down, so the chip may use another route".into());
    }
    if !standbys.is_empty() || route.get("fallback_to_default_route") == "true" {
        device.watch_a_primary(&hops);
    }
    Ok(Some(RouteTarget::Forward(hops)))
}

/// Until each next hop has a neighbour, the chip has only some of the route, or none.
fn check_resolved(
    applied: &Database,
    hop: &NextHop,
    is_in_a_group: bool,
) -> Result<(), &'static str> {
    let NextHop { interface, gateway } = hop;
    // A dump with no neighbours at all says nothing of them.
    let has_neighbour = |ip: &IpAddr| {
        let all = applied.0.get("NEIGH_TABLE");
        all.is_none_or(|all| all.get(&format!("{interface}:{ip}")).is_some_and(has_mac))
    };
    let is_the_chips =
        !is_the_cpus(interface) && interface != "unknown" && !interface.starts_with("Vrf");
    match gateway {
        _ if interface == MUX_TUNNEL => Err("a next hop is a server that the other ToR serves"),
        Some(ip) if is_the_chips && has_neighbour(ip) => Ok(()),
        None if is_the_chips && is_in_a_group => Ok(()),
        _ => Err("a next hop has no neighbour, so the chip may lack the route"),
    }
}

fn tunnel(device: &Device, hops: &[NextHop], vnis: &[&str]) -> Result<RouteTarget, String> {
    let ends = hops.iter().map(|it| Some(it.gateway?.to_canonical())).collect::<Option<Vec<_>>>();
    let ends =
        ends.filter(|_| vnis.len() == hops.len()).ok_or("it mixes tunnels and interfaces")?;
    let vnis = BTreeSet::from_iter(vnis.iter().map(|it| it.parse::<u32>().ok()));
    let own = BTreeSet::from_iter(device.tunnels.iter().map(|it| it.vni).filter(Option::is_some));
    if !own.is_empty() && !vnis.is_subset(&own) {
        return Err("no VRF has its VNI, so orchagent holds it back".into());
    }
    let vni = vnis.first().copied().flatten().filter(|_| vnis.len() == 1);
    let from = Tunnel { vni, ..device.tunnels.first().cloned().unwrap_or_default() };
    Ok(RouteTarget::Tunnel { ends, from: from.into() })
}
