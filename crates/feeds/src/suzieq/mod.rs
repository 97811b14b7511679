//! SuzieQ's store, which has one schema for nine platforms, and loses some facts of each.

mod interfaces;
mod routes;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{bail, ensure};
use hopcheck_model::{Family, Match, Name, Prefix};
use rayon::prelude::*;
use serde::Deserialize;

use self::interfaces::{InterfaceRow, LldpRow};
use self::routes::{RouteRow, TunnelEnds};
use self::store::Row;
use crate::device::{Device, DeviceRoute, Devices, Interface, RouteTarget, is_link_local};
use crate::import::note_some;
use crate::missing::doubt_routeless_vrfs;

#[derive(Default, PartialEq, Deserialize)]
#[serde(default)]
struct DeviceRow {
    os: Name,
    status: Name,
}

impl Row for DeviceRow {
    const TABLE: &str = "device";
    const REQUIRED: &[&str] = &["os"];
    const OPTIONAL: &[&str] = &["status"];
    type Key = ();

    fn key(&self) {}
}

/// All that the store has of one device.
#[derive(Default)]
struct Polled {
    device: DeviceRow,
    interfaces: Vec<InterfaceRow>,
    routes: Vec<RouteRow>,
    lldp: Vec<LldpRow>,
}

impl Polled {
    fn is_junos(&self) -> bool {
        self.device.os.starts_with("junos")
    }
}

pub fn read(dir: &Path, notes: &mut BTreeSet<String>) -> anyhow::Result<Devices> {
    let mut polled = read_store(dir)?;
    let described =
        polled.par_iter().map(|(name, it)| (name.clone(), interfaces::describe(name, it)));
    let mut devices: Devices = described.collect();
    let routes = polled.values().flat_map(|it| &it.routes);
    let gateways = BTreeSet::from_iter(routes.flat_map(RouteRow::routers));
    let hosts = devices.extract_if(.., |name, it| {
        is_a_host(it, &polled[name]) && it.addresses().all(|own| !gateways.contains(&own))
    });
    let hosts = BTreeSet::from_iter(hosts.map(|it| it.0));
    polled.retain(|name, _| !hosts.contains(name));
    note_some("are hosts with one routed port, and were passed over", &hosts, notes);
    interfaces::hear_neighbours(&mut devices, &polled);
    let ends = TunnelEnds::of(&devices, &polled);
    let has_ipv6 = polled.values().flat_map(|it| &it.routes).any(RouteRow::is_forwarded_ipv6);
    devices.par_iter_mut().for_each(|(name, device)| {
        routes::add(device, &polled[name], &ends);
        doubt_what_is_not_polled(device, &polled[name], has_ipv6);
        device.add_own_addresses();
    });
    notes.insert(
        "SuzieQ keeps no ACLs, NAT or policy routing, so verdicts are of the routes alone".into(),
    );
    let named =
        |is_it: fn(&Polled) -> bool| polled.iter().filter(move |it| is_it(it.1)).map(|it| it.0);
    let what = "switches run Junos, so each listed next hop is taken to be installed, and a tunnel has only its first far end";
    note_some(what, named(Polled::is_junos), notes);
    let what = "switches run NX-OS, so each listed next hop is taken to be a best path";
    note_some(what, named(|it| it.device.os == "nxos"), notes);
    let tunnelling = devices.values().filter(|it| !it.tunnels.is_empty()).map(|it| &it.name);
    let what =
        "switches' VXLAN routes have no VNI, so each is taken to end in the VRF of its own name";
    note_some(what, tunnelling, notes);
    Ok(devices)
}

/// A server's gateway often stands on several switches, behind a bond. As a switch it would seem to
/// deliver all that it sends there, and in a VRF of its own choosing.
fn is_a_host(device: &Device, polled: &Polled) -> bool {
    let is_numbered = |port: &Interface| port.addresses.iter().any(|it| !is_link_local(it.ip));
    // `eth0` is for management if there is another.
    let ports = device.ports().filter(|(name, it)| *name != "eth0" && is_numbered(it));
    polled.device.os == "linux"
        && ports.count() <= 1
        && !polled.routes.iter().any(RouteRow::is_learnt)
}

fn read_store(dir: &Path) -> anyhow::Result<BTreeMap<Name, Polled>> {
    let has_routes = |it: &Path| it.join("routes").is_dir() || it.join("coalesced/routes").is_dir();
    let inner = dir.join("parquet");
    let Some(dir) = [dir, &inner].into_iter().find(|it| has_routes(it)) else {
        bail!("{} has no folder `routes`; name SuzieQ's `data-directory`", dir.display());
    };
    let mut all = BTreeMap::<_, Polled>::new();
    for (host, rows) in store::read(dir)? {
        all.entry(host).or_default().routes = rows;
    }
    for (host, rows) in store::read(dir)? {
        all.entry(host).or_default().interfaces = rows;
    }
    let mut devices = store::read::<DeviceRow>(dir)?;
    let mut lldp = store::read(dir)?;
    ensure!(
        !devices.is_empty(),
        "{} has no table `device`, which names each platform",
        dir.display()
    );
    // One that was never reached has no other rows, and one that was deleted has no active ones.
    all.retain(|_, it| !it.routes.is_empty() || !it.interfaces.is_empty());
    ensure!(!all.is_empty(), "{} has no device with routes or interfaces", dir.display());
    let mut named = BTreeMap::new();
    for (host, mut polled) in all {
        polled.device = devices.remove(&host).and_then(|mut it| it.pop()).unwrap_or_default();
        polled.lldp = lldp.remove(&host).unwrap_or_default();
        ensure!(
            named.insert(host.1.clone(), polled).is_none(),
            "{} has {} in several namespaces, such as {}; import a copy that has one network's",
            dir.display(),
            host.1,
            host.0
        );
    }
    Ok(named)
}

fn doubt_what_is_not_polled(device: &mut Device, polled: &Polled, network_has_ipv6: bool) {
    let why = match polled.device.status.as_str() {
        _ if polled.device.os.is_empty() => "the store has no row for it in `device`",
        _ if polled.routes.is_empty() => "the store has none of its routes",
        _ if polled.interfaces.is_empty() => "the store has none of its interfaces",
        "alive" | "" => "",
        _ => "SuzieQ can't reach it, so its rows may be old",
    };
    if !why.is_empty() {
        return device.add_unmodelled("all its tables", Match::ANY, None, why);
    }
    doubt_routeless_vrfs(device);
    let is_numbered = |port: &Interface| port.addresses.iter().any(|it| it.ip.is_ipv6());
    let may_have_ipv6 =
        network_has_ipv6 || device.ports().any(|(_, it)| it.is_for_data() && is_numbered(it));
    let (families, why) = match polled.device.os.as_str() {
        "eos" | "nxos"
            if may_have_ipv6 && !polled.routes.iter().any(RouteRow::is_forwarded_ipv6) =>
        {
            (&[Family::V6][..], "SuzieQ polls only IPv4 routes on this platform")
        }
        os if polled.is_junos()
            && os != "junos-qfx"
            && polled.routes.iter().all(RouteRow::is_direct) =>
        {
            (&Family::ALL[..], "SuzieQ polls only direct routes on this platform")
        }
        _ => return,
    };
    for vrf in device.vrfs() {
        for &family in families {
            let unknown = RouteTarget::unmodelled(why);
            device.add_route(DeviceRoute::new(vrf.clone(), Prefix::all(family), unknown));
        }
    }
}
