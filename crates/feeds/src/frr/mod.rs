//! FRR's `show ip route json`, as on Cumulus and SONiC too.
//!
//! It is a RIB, and FRR's belief about the kernel. Where the kernel's own dump exists, prefer that.

mod entry;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Family, Match, Prefix};
use serde_json::value::RawValue;

pub use self::entry::{NOT_INSTALLED, REFUSED};
use self::entry::{RibEntry, Rivals};
use crate::device::{
    DEFAULT_VRF, Device, DeviceRoute, InterfaceKind, RouteTarget, RoutingTable, around,
};
use crate::files::{self, Dumps};
use crate::linux::{self, IpLinks};
use crate::missing::{doubt_routeless_vrfs, doubt_undumped_tables};
use crate::special_addresses::needs_arp;

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let links = linux::read_interfaces(device, dumps)?;
    let names = ["routes.json", "routes6.json", "frr-route4.json", "frr-route6.json"];
    dumps.require(&names, |text| add_routes(device, &links, text))?;
    doubt_routeless_vrfs(device);
    device.add_own_addresses();
    linux::read_policy(device, &links, dumps)?;
    // FRR lists only the VRFs' own tables, unless it is asked for others.
    doubt_undumped_tables(device, &Family::ALL, "import the router as `linux`");
    Ok(())
}

/// With `vrf all`, old releases print one document for each VRF, and new ones nest them.
fn entries(text: &str, unread: &mut Vec<String>) -> anyhow::Result<Vec<RibEntry>> {
    let mut entries = Vec::new();
    for document in
        serde_json::Deserializer::from_str(text).into_iter::<BTreeMap<String, &RawValue>>()
    {
        for (key, value) in document? {
            match value.get().as_bytes()[0] {
                b'{' => entries.extend(self::entries(value.get(), unread)?),
                _ => match files::json::<Vec<RibEntry>>(value.get()) {
                    Ok(own) => entries.extend(own),
                    Err(_) => unread.push(key),
                },
            }
        }
    }
    Ok(entries)
}

pub fn add_routes(device: &mut Device, links: &IpLinks, text: &str) -> anyhow::Result<()> {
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
    let mut by_key = BTreeMap::<(RoutingTable, Prefix, Option<&str>), Vec<&RibEntry>>::new();
    for entry in &entries {
        let vrf = entry.vrf_name.clone().or_else(|| vrfs.get(&entry.vrf_id).cloned());
        let table =
            match (vrf.unwrap_or_else(|| format!("vrf{}", entry.vrf_id).into()), entry.table) {
                (vrf, Some(table @ 1..)) if vrf == DEFAULT_VRF => links.table(&table.to_string()),
                (vrf, _) => RoutingTable::Vrf(vrf),
            };
        let (dst, from) = entry
            .prefix
            .split_once(" from ")
            .map_or((&*entry.prefix, None), |(dst, from)| (dst, Some(from)));
        match dst.parse() {
            Ok(dst) => by_key.entry((table, dst, from)).or_default().push(entry),
            Err(_) => unread.push(entry.prefix.clone()),
        }
    }
    let (says_installed, mut routes) = (entries.iter().any(RibEntry::shows_its_status), Vec::new());
    for ((table, dst, from), entries) in by_key {
        let has_rivals = entries.len() > 1;
        let rivals = Rivals { entries, family: dst.family(), says_installed };
        let Some((entry, target)) = rivals.resolve(device) else { continue };
        // An IGP lists the router's own subnets too, and its routes go with those.
        if has_rivals && !matches!(entry.protocol.as_str(), "connected" | "local") {
            device.floating.insert((table.clone(), dst));
        }
        for (gateway, vrf) in entry.recursive_gateways() {
            let resolved_in = vrf.map_or(table.clone(), |it| RoutingTable::Vrf(it.into()));
            let key = (resolved_in, gateway, table.clone(), dst.family());
            let users = device.recursive_gateways.entry(key);
            users.and_modify(|it| *it = around(*it, dst)).or_insert(dst);
        }
        let target = from.map_or(target, |from| {
            RouteTarget::Selective(vec![Match { src: from.parse().ok(), ..Match::ANY }])
        });
        let ports = BTreeSet::from_iter(target.interfaces());
        let hops = if let RouteTarget::Forward(hops) = &target { &hops[..] } else { &[] };
        for hop in hops.iter().filter(|it| needs_arp(it.gateway)) {
            let is_static = entry.is_the_kernels() || entry.protocol == "static";
            *device.daemon_hops.entry(hop.interface.clone()).or_default() +=
                usize::from(!is_static);
        }
        if entry.protocol == "kernel" && ports.len() > 1 {
            device.static_choices.extend(ports.into_iter().map(|it| (it.clone(), dst.family())));
        }
        // Where nothing else does, an interface's own subnet shows its VRF. A leaked route doesn't.
        routes.push((entry.protocol != "connected", DeviceRoute { table, dst, metric: 0, target }));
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
