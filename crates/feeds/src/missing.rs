//! Dumps that a switch lacks.
//!
//! Nothing shows what such a dump would hold. If no switch of the import has it, the user is taken not
//! to use that feature, and a note says so. Otherwise it was missed, and what it could hold is unmodelled.

use std::collections::BTreeSet;

use hopcheck_model::{Family, Match, Name, Prefix};

use crate::device::{DEFAULT_VRF, Device, DeviceRoute, Devices, LOCAL_TABLE};
use crate::device::{RouteTarget, RoutingTable, RuleAction, is_link_local};
use crate::import::{Format, note_some};
use crate::{ovs, sonic};

/// What a dump could have a say in.
#[derive(Clone, Copy)]
enum DumpScope {
    Everything,
    Family(Family),
    Tunnels,
    Bridges,
}

struct Dump {
    /// Those of its forms, the usual one first.
    names: &'static [&'static str],
    /// Other dumps that have all that it would.
    or: &'static [&'static str],
    reach: DumpScope,
    /// What is assumed of switches where none has it, if that is worth a note.
    assumed: Option<&'static str>,
}

const fn dump(names: &'static [&'static str], reach: DumpScope) -> Dump {
    Dump { names, or: &[], reach, assumed: None }
}

impl Dump {
    const fn or(self, or: &'static [&'static str]) -> Dump {
        Dump { or, ..self }
    }

    const fn assuming(self, assumed: &'static str) -> Dump {
        Dump { assumed: Some(assumed), ..self }
    }

    fn is_lacked_by(&self, device: &Device) -> bool {
        !self.names.iter().chain(self.or).any(|it| device.dumps.contains(*it))
    }
}

const ALL: DumpScope = DumpScope::Everything;
const V4: DumpScope = DumpScope::Family(Family::V4);
const V6: DumpScope = DumpScope::Family(Family::V6);

/// This stands among a device's dumps for a `routes.txt` that may list both families.
pub const BOTH_FAMILIES: &str = "routes.txt (both families)";
const LINUX: &[Dump] = &[
    dump(&["route4.json", "route.json", "routes.txt"], V4),
    dump(&["route6.json", "route-6.json", "routes6.txt"], V6).or(&[BOTH_FAMILIES]),
];
const FRR: &[Dump] = &[
    dump(&["routes.json", "frr-route4.json"], V4),
    dump(&["routes6.json", "frr-route6.json"], V6),
];
/// These stand among a device's dumps for an `iptables.txt` and an `ip6tables.txt` of the legacy backend.
pub const LEGACY: [&str; 2] = ["iptables.txt (legacy)", "ip6tables.txt (legacy)"];
/// And these for those that may be of it.
pub const PERHAPS_LEGACY: [&str; 2] =
    ["iptables.txt (perhaps legacy)", "ip6tables.txt (perhaps legacy)"];
/// `iptables-save` lists the rules of one backend, and `nft` those of `iptables-nft` too.
const KERNEL: &[Dump] = &[
    dump(&["addr.json", "interfaces.txt", "link.json"], ALL),
    dump(&["rule4.json", "rules.txt"], V4).assuming("they have the standard `ip rule`s"),
    dump(&["rule6.json", "rules6.txt"], V6),
    dump(&["neigh.json"], ALL),
    dump(&["fdb.json"], DumpScope::Tunnels),
    dump(&["netconf.json"], ALL).assuming("they forward, and check no reverse path"),
    dump(&["sysctl4.txt"], V4),
    dump(&["sysctl6.txt"], V6),
    dump(&["nft.json"], ALL).assuming("they filter nothing"),
    dump(&["nftables-bytecode.txt"], ALL),
    dump(&["iptables.txt"], V4).or(&["nft.json"]),
    dump(&["ip6tables.txt"], V6).or(&["nft.json"]),
    dump(&["iptables-legacy.txt"], V4)
        .or(&[LEGACY[0]])
        .assuming("they have no `iptables-legacy` rules"),
    dump(&["ip6tables-legacy.txt"], V6).or(&[LEGACY[1]]),
    dump(&[PERHAPS_LEGACY[0]], V4).or(&["iptables.txt", "iptables-legacy.txt"]),
    dump(&[PERHAPS_LEGACY[1]], V6).or(&["ip6tables.txt", "ip6tables-legacy.txt"]),
    dump(&["ebtables-legacy.txt"], DumpScope::Bridges),
    dump(&["arptables-legacy.txt"], V4),
    dump(&["xfrm.txt"], ALL).assuming("they have no IPsec policies"),
    dump(&["xfrm-default.txt"], ALL),
    dump(&["qdisc.txt"], ALL).assuming("`tc` does nothing there"),
    dump(&["bpf.txt"], ALL),
    dump(&["ipvs.txt"], ALL),
    dump(&["ethtool.txt"], ALL),
];
const EOS: &[Dump] = &[
    dump(&["routes.json"], V4),
    dump(&["routes6.json"], V6),
    dump(&["interfaces.json"], ALL),
    dump(&["config.txt"], ALL).assuming("they have no ACLs, policies or NAT"),
];
const JUNOS: &[Dump] = &[dump(&["config.txt"], ALL)
    .assuming("they have no firewall filters, and install every next hop")];
const SONIC: &[Dump] = &[
    dump(&[sonic::CONFIG_DB], ALL).assuming("they have none of its ACLs"),
    dump(&[sonic::APPL_DB], ALL),
    dump(&[sonic::IPV4_ROUTES], V4),
    dump(&[sonic::IPV6_ROUTES], V6),
];
const OVS: &[Dump] = &[dump(&[ovs::SPANNING_TREE], ALL).assuming("spanning tree blocks no port")];

/// Looks at all folders at once. Otherwise a dump that was collected on one day alone would seem to
/// come or go with all its rules.
pub fn doubt(format: Format, folders: &mut [Devices], notes: &mut BTreeSet<String>) {
    let wanted: &[&[Dump]] = match format {
        Format::Linux => &[LINUX, KERNEL],
        Format::Frr => &[FRR, KERNEL],
        Format::Eos => &[EOS],
        Format::Sonic => &[SONIC],
        Format::Ovs => &[OVS],
        Format::Junos => &[JUNOS],
        Format::Suzieq => &[],
    };
    for dump in wanted.iter().copied().flatten() {
        let has_it = |device: &Device| dump.names.iter().any(|it| device.dumps.contains(*it));
        let is_collected = folders.iter().flat_map(Devices::values).any(has_it);
        let devices = folders.iter_mut().flat_map(Devices::values_mut);
        let lacking = devices.filter(|it| dump.is_lacked_by(it));
        if is_collected {
            lacking.for_each(|device| doubt_reach(device, dump));
        } else if let Some(assumed) = dump.assumed {
            let what = format!("switches have no {}, so {assumed}", dump.names[0]);
            note_some(&what, BTreeSet::from_iter(lacking.map(|it| it.name.clone())), notes);
        }
    }
}

fn doubt_reach(device: &mut Device, dump: &Dump) {
    let dst = match dump.reach {
        DumpScope::Family(family) => Some(Prefix::all(family).into()),
        DumpScope::Tunnels if device.tunnels.is_empty() => return,
        DumpScope::Bridges if device.interfaces.values().all(|it| it.master.is_none()) => return,
        DumpScope::Everything | DumpScope::Tunnels | DumpScope::Bridges => None,
    };
    let why = "the import has this dump elsewhere; collect it here too, even if it lists nothing";
    device.add_unmodelled(dump.names[0], Match { dst, ..Match::ANY }, None, why);
}

/// Routes may have been dumped for the default VRF alone. Call it before the device gets routes for its own addresses.
pub fn doubt_undumped_vrfs(device: &mut Device, dumped: &BTreeSet<(Family, Name)>) {
    let ports = device.ports().map(|it| it.1).filter(|it| it.is_for_data() && !it.is_down);
    let in_use = BTreeSet::from_iter(ports.flat_map(|port| {
        let addresses = port.addresses.iter().filter(|it| !is_link_local(it.ip));
        addresses.map(|it| (it.subnet.family(), port.vrf()))
    }));
    for (family, vrf) in &in_use - dumped {
        // The dump of a default VRF that has no routes shows no family.
        let is_unseen = vrf != DEFAULT_VRF && dumped.iter().all(|it| it.1 != vrf);
        if is_unseen || dumped.iter().any(|it| it.0 == family) {
            let why = "the dump lacks this VRF; add `vrf all`, or on Linux `table all`";
            let target = RouteTarget::unmodelled(why);
            device.add_route(DeviceRoute::new(vrf, Prefix::all(family), target));
        }
    }
}

/// The same for dumps that show a VRF only by its routes. A live, numbered port gives it at least one.
pub fn doubt_routeless_vrfs(device: &mut Device) {
    let mut dumped = BTreeSet::new();
    for route in &device.routes {
        if let RoutingTable::Vrf(vrf) = &route.table {
            dumped.insert((route.dst.family(), vrf.clone()));
        } else if route.table == LOCAL_TABLE {
            dumped.insert((route.dst.family(), DEFAULT_VRF));
        }
    }
    doubt_undumped_vrfs(device, &dumped);
}

/// For the families whose dumps leave tables out, so that one with no routes needn't be empty.
pub fn doubt_undumped_tables(device: &mut Device, families: &[Family], advice: &str) {
    for (family, rules) in device.route_rules.iter_mut().filter(|it| families.contains(it.0)) {
        for rule in rules {
            let RuleAction::Lookup { table: table @ RoutingTable::Other(name), .. } = &rule.action
            else {
                continue;
            };
            let is_in_it = |it: &DeviceRoute| it.table == *table && it.dst.family() == *family;
            if !matches!(name.as_str(), "local" | "default") && !device.routes.iter().any(is_in_it)
            {
                let why = format!("the dump lacks its table, {name}; {advice}");
                rule.action = RuleAction::Unmodelled(why);
            }
        }
    }
}
