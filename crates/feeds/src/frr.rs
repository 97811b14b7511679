//! FRR's `show ip route json`, as on Cumulus and SONiC too.
//!
//! It is a RIB, and FRR's belief about the kernel. Where the kernel's own dump exists, prefer that.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Match, Name, Prefix};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::device::{DEFAULT_VRF, Device, InterfaceKind, NextHop, Route, Table, Target};
use crate::device::{RuleAction, dead_port, gateway};
use crate::files::{self, Dumps};
use crate::linux::{self, Links};

/// These say how a route was chosen, and how zebra keeps it.
const HARMLESS_IN_ENTRY: [&str; 30] = [
    "prefixLen",
    "destSelected",
    "metric",
    "instance",
    "tag",
    "uptime",
    "flags",
    "status",
    "offloaded",
    "trapped",
    "internalStatus",
    "internalFlags",
    "internalNextHopNum",
    "internalNextHopActiveNum",
    "internalNextHopFibInstalledNum",
    "ecmpCount",
    "fibInstalledCount",
    "nexthopGroupId",
    "installedNexthopGroupId",
    "receivedNexthopGroupId",
    "nexthopGroupFlags",
    "nexthopGroupValid",
    "backupNexthops",
    "asPath",
    "communities",
    "largeCommunities",
    "selectionReason",
    "ospfPathType",
    "ospfAreaId",
    "ospfTag",
];
const HARMLESS_IN_HOP: [&str; 14] = [
    "flags",
    "afi",
    "active",
    "duplicate",
    "resolver",
    "directlyConnected",
    "weight",
    "source",
    "rmapSource",
    "vrf",
    "reject",
    "blackhole",
    "backupIndex",
    "srteColor",
];
/// MPLS's implicit null, which pushes no label.
const NO_LABEL: u32 = 3;
/// A route at this distance is never installed.
const UNUSABLE: u32 = 255;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Entry {
    prefix: String,
    protocol: String,
    distance: u32,
    selected: bool,
    installed: bool,
    queued: bool,
    failed: bool,
    kernel_removed: bool,
    vrf_name: Option<Name>,
    vrf_id: i64,
    table: Option<u32>,
    nexthops: Vec<FrrHop>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct FrrHop {
    fib: bool,
    ip: String,
    interface_name: Option<Name>,
    interface_index: i64,
    recursive: bool,
    unreachable: bool,
    #[serde(rename = "admin-prohibited", alias = "adminProhibited")]
    prohibited: bool,
    on_link: bool,
    link_down: bool,
    labels: Vec<u32>,
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let links = linux::read_interfaces(device, dumps)?;
    let names = ["routes.json", "routes6.json", "frr-route4.json", "frr-route6.json"];
    dumps.require(&names, |text| add_routes(device, &links, text))?;
    device.add_own_addresses();
    linux::read_policy(device, &links, dumps)?;
    doubt_undumped_tables(device);
    Ok(())
}

/// FRR lists only the VRFs' own tables, unless it is asked for others. So one with no routes needn't be empty.
fn doubt_undumped_tables(device: &mut Device) {
    for (family, rules) in &mut device.route_rules {
        for rule in rules {
            let RuleAction::Lookup { table: table @ Table::Other(name), .. } = &rule.action else {
                continue;
            };
            let is_in_it = |it: &Route| it.table == *table && it.dst.family() == *family;
            if !matches!(name.as_str(), "local" | "default") && !device.routes.iter().any(is_in_it)
            {
                let why =
                    format!("FRR's dump lacks its table, {name}; import the router as `linux`");
                rule.action = RuleAction::Unmodelled(why);
            }
        }
    }
}

/// With `vrf all`, old releases print one document for each VRF, and new ones nest them.
fn entries(text: &str, unread: &mut Vec<String>) -> anyhow::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for document in
        serde_json::Deserializer::from_str(text).into_iter::<BTreeMap<String, &RawValue>>()
    {
        for (key, value) in document? {
            match value.get().as_bytes()[0] {
                b'{' => entries.extend(self::entries(value.get(), unread)?),
                _ => match files::json::<Vec<Entry>>(value.get()) {
                    Ok(own) => entries.extend(own),
                    Err(_) => unread.push(key),
                },
            }
        }
    }
    Ok(entries)
}

pub fn add_routes(device: &mut Device, links: &Links, text: &str) -> anyhow::Result<()> {
    let mut unread = Vec::new();
    let entries = entries(text, &mut unread)?;
    anyhow::ensure!(
        !entries.is_empty() || unread.is_empty(),
        "it is not FRR's `show ip route json`"
    );
    // Old releases name a VRF only by the index of its device.
    let hops = entries.iter().flat_map(|entry| {
        entry.nexthops.iter().filter(|hop| entry.vrf_id != 0 && hop.interface_index == entry.vrf_id)
    });
    let devices = links.0.values().filter(|it| device.kind_of(&it.ifname) == InterfaceKind::Vrf);
    let mut vrfs =
        BTreeMap::from_iter(devices.map(|it| (i64::from(it.ifindex), it.ifname.clone())));
    vrfs.extend(hops.filter_map(|hop| Some((hop.interface_index, hop.interface_name.clone()?))));
    vrfs.insert(0, DEFAULT_VRF);
    vrfs.extend(
        entries
            .iter()
            .filter_map(|it| Some((it.vrf_id, it.vrf_name.clone()?)))
            .filter(|it| it.0 != 0),
    );
    for vrf in vrfs.values().filter(|it| **it != DEFAULT_VRF) {
        let interface = device.interface(vrf);
        (interface.kind, interface.vrf) = (InterfaceKind::Vrf, Some(vrf.clone()));
    }
    let says_installed = entries.iter().any(|entry| entry.installed);
    let mut routes = Vec::new();
    for entry in entries.iter().filter(|entry| entry.selected) {
        let is_the_kernels = matches!(entry.protocol.as_str(), "kernel" | "connected" | "local");
        let is_installed = entry.installed || !says_installed || is_the_kernels;
        let vrf = entry.vrf_name.clone().or_else(|| vrfs.get(&entry.vrf_id).cloned());
        let table =
            match (vrf.unwrap_or_else(|| format!("vrf{}", entry.vrf_id).into()), entry.table) {
                (vrf, Some(table @ 1..)) if vrf == DEFAULT_VRF => links.table(&table.to_string()),
                (vrf, _) => Table::Vrf(vrf),
            };
        let (dst, from) = entry
            .prefix
            .split_once(" from ")
            .map_or((&*entry.prefix, None), |(dst, from)| (dst, Some(from)));
        let Ok(dst) = dst.parse::<Prefix>() else {
            unread.push(entry.prefix.clone());
            continue;
        };
        let target = match from {
            Some(from) => Target::Selective(vec![Match { src: from.parse().ok(), ..Match::ANY }]),
            None if !is_installed && entry.distance == UNUSABLE => continue,
            None if !is_installed || entry.queued || entry.failed || entry.kernel_removed => {
                Target::unmodelled("FRR has chosen it, but the kernel may hold another")
            }
            None => target(device, entry),
        };
        let ports = BTreeSet::from_iter(target.interfaces());
        let hops = if let Target::Forward(hops) = &target { &hops[..] } else { &[] };
        for hop in hops.iter().filter(|it| crate::lower::needs_arp(it.gateway)) {
            let is_static = is_the_kernels || entry.protocol == "static";
            *device.daemon_hops.entry(hop.interface.clone()).or_default() +=
                usize::from(!is_static);
        }
        if entry.protocol == "kernel" && ports.len() > 1 {
            device.static_choices.extend(ports.into_iter().map(|it| (it.clone(), dst.family())));
        }
        // Where nothing else does, an interface's own subnet shows its VRF. A leaked route doesn't.
        routes.push((entry.protocol != "connected", Route { table, dst, metric: 0, target }));
    }
    routes.sort_by_key(|it| it.0);
    routes.into_iter().for_each(|(_, route)| device.add_route(route));
    for key in unread {
        match key.parse::<Prefix>() {
            Ok(dst) => device.add_unmodelled(
                format!("route {dst}"),
                Match { dst: Some(dst.into()), ..Match::ANY },
                None,
                "it can't be read",
            ),
            Err(_) => files::add_unread(device, "routes", &key),
        }
    }
    Ok(())
}

fn target(device: &Device, entry: &Entry) -> Target {
    // A recursive next hop is followed by those that it resolves to.
    let used = |hop: &&FrrHop| hop.fib && (!hop.recursive || hop.unreachable);
    let hops: Vec<&FrrHop> = entry.nexthops.iter().filter(used).collect();
    match hops.iter().find(|hop| hop.unreachable) {
        Some(_) if !hops.iter().all(|hop| hop.unreachable) => {
            return Target::unmodelled("it mixes a null route with next hops");
        }
        Some(hop) => return if hop.prohibited { Target::Deny } else { Target::Discard },
        None if hops.is_empty() => {
            return Target::unmodelled("none of its next hops is marked `fib`");
        }
        None => {}
    }
    // An action of "unspec" is what a next hop without segment routing may show.
    let is_odd = |(key, value): &(&String, &Value)| {
        !HARMLESS_IN_HOP.contains(&key.as_str()) && value["action"] != "unspec"
    };
    let odd_in_hop = hops.iter().flat_map(|hop| &hop.others).find(is_odd).map(|it| it.0);
    if let Some(key) =
        odd_in_hop.or(entry.others.keys().find(|it| !HARMLESS_IN_ENTRY.contains(&it.as_str())))
    {
        return Target::Unmodelled(format!("it has {key:?}"));
    }
    if hops.iter().flat_map(|hop| &hop.labels).any(|&label| label != NO_LABEL) {
        return Target::unmodelled("it pushes a label");
    }
    let some_work = hops.iter().any(|hop| !hop.link_down);
    let next_hop = |hop: &&FrrHop| {
        let interface = hop.interface_name.clone().filter(|it| it != "unknown")?;
        Some(match some_work && hop.link_down {
            true => NextHop { interface: dead_port(&interface), gateway: None },
            false => NextHop { interface, gateway: gateway(&hop.ip) },
        })
    };
    let Some(next) = hops.iter().map(next_hop).collect::<Option<Vec<_>>>() else {
        return Target::unmodelled("one of its next hops has no interface");
    };
    let kind = |name: &Name| {
        device.interfaces.get(name).map_or(InterfaceKind::by_name(name), |it| it.kind)
    };
    match (entry.protocol.as_str(), &next[..]) {
        ("local", _) => Target::Deliver,
        ("connected", [only]) => Target::Connected(only.interface.clone()),
        (_, [NextHop { interface, gateway: None }])
            if kind(interface) == InterfaceKind::Port && !hops[0].on_link =>
        {
            Target::Connected(interface.clone())
        }
        (protocol, _) => {
            linux::tunnel_or_forward(device, next, protocol, hops.iter().all(|hop| hop.on_link))
        }
    }
}
