//! One entry of zebra's RIB: whether it is what forwards, and where to.
//!
//! Zebra's flags are its own belief. They are followed where they agree, and any contradiction among them
//! makes the prefix unmodelled. The fields are those of `zebra_vty.c` and `lib/nexthop.c`, from 4.0 to 10.8.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hopcheck_model::{Family, Name};
use serde::Deserialize;
use serde_json::Value;

use crate::device::{Device, InterfaceKind, NextHop, RouteTarget, dead_port, gateway};
use crate::files::unknown_field;
use crate::linux;

pub const NOT_INSTALLED: &str = "FRR has chosen it, but the kernel may hold another";
pub const REFUSED: &str = "FRR says that the chip refused it";

/// These say how a route was chosen, and how zebra keeps it. A trapped route is forwarded by the kernel.
const HARMLESS_IN_ENTRY: &[&str] = &[
    "prefixLen",
    "instance",
    "tag",
    "uptime",
    "flags",
    "status",
    "trapped",
    "internalStatus",
    "internalNextHopNum",
    "internalNextHopActiveNum",
    "internalNextHopFibInstalledNum",
    "ecmpCount",
    "fibInstalledCount",
    "nexthopGroupId",
    "installedNexthopGroupId",
    "receivedNexthopGroupId",
    "picNexthopId",
    "installedPicNexthopGroupId",
    "nexthopGroupFlags",
    "nexthopGroupValid",
    "opaque",
    "asPath",
    "communities",
    "largeCommunities",
    "selectionReason",
    "ospfPathType",
    "ospfAreaId",
    "ospfTag",
];
/// These say how a next hop was resolved, weigh it, or pick the source of the router's own packets.
const HARMLESS_IN_HOP: &[&str] = &[
    "afi",
    "duplicate",
    "resolver",
    "resolvedVia",
    "resolvedPrefix",
    "resolvedPrefixLen",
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
/// A daemon's route at this distance is never installed.
const UNUSABLE: u32 = 255;
/// What zebra gives the routes that it installs, and the kernel gives an IPv6 subnet.
const ZEBRAS_METRIC: u32 = 20;
const IPV6_SUBNET_METRIC: u32 = 256;

/// Bits of `internalFlags`. Before 7.0 they had other meanings, and `FIB_OVERRIDE`'s was "selected".
const SELECTED: u32 = 0x8;
const FIB_OVERRIDE: u32 = 0x10;
const OFFLOAD_FAILED: u32 = 0x200;
const OUT_OF_SYNC: u32 = 0x400;
/// A bit of a next hop's `flags`.
const ACTIVE: u32 = 0x1;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(super) struct RibEntry {
    pub prefix: String,
    pub protocol: String,
    pub vrf_name: Option<Name>,
    pub vrf_id: i64,
    pub table: Option<u32>,
    pub nexthops: Vec<FrrHop>,
    backup_nexthops: Vec<FrrHop>,
    distance: u32,
    metric: u32,
    selected: bool,
    /// Zebra has picked it for the FIB, where a daemon may override the selected entry.
    dest_selected: bool,
    installed: bool,
    queued: bool,
    failed: bool,
    kernel_removed: bool,
    /// `None` where no chip has answered.
    offloaded: Option<bool>,
    internal_flags: u32,
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(super) struct FrrHop {
    pub interface_name: Option<Name>,
    pub interface_index: i64,
    ip: String,
    flags: Option<u32>,
    fib: bool,
    active: bool,
    /// It is followed by those that it resolves to.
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

/// All the entries for one prefix of one table.
pub(super) struct Rivals<'a> {
    pub entries: Vec<&'a RibEntry>,
    pub family: Family,
    /// Whether this release marks entries `installed`. FRR 4.0 doesn't.
    pub says_installed: bool,
}

impl<'a> Rivals<'a> {
    /// The entry that forwards, and what it does. `None` if the FIB has none.
    pub fn resolve(&self, device: &Device) -> Option<(&'a RibEntry, RouteTarget)> {
        let find = |is_it: fn(&RibEntry) -> bool| self.entries.iter().copied().find(|it| is_it(it));
        let chosen = find(|it| it.dest_selected).or_else(|| find(|it| it.selected));
        let Some(chosen) = chosen.filter(|it| it.distance < UNUSABLE || self.holds(it)) else {
            let mut all = self.entries.iter().copied();
            let left = all.find(|it| it.may_be_held(device) && it.distance < UNUSABLE)?;
            return Some((
                left,
                RouteTarget::unmodelled("FRR hasn't selected it, but the kernel may hold it"),
            ));
        };
        let target = match () {
            () if !self.holds(chosen) => RouteTarget::unmodelled(NOT_INSTALLED),
            () => chosen.target(device).unwrap_or_else(RouteTarget::Unmodelled),
        };
        let may_win = |other: &&RibEntry| {
            !std::ptr::eq(*other, chosen)
                && other.may_be_held(device)
                && !other.is_an_interfaces()
                // Zebra's own routes replace each other.
                && (other.is_the_kernels() || chosen.is_the_kernels())
                && other.kernel_metric(self.family) <= chosen.kernel_metric(self.family)
                && other.target(device).as_ref() != Ok(&target)
        };
        let is_contested = self.entries.iter().any(may_win) && chosen.protocol != "local";
        let why = "the kernel may prefer another entry that FRR has installed";
        Some((chosen, if is_contested { RouteTarget::unmodelled(why) } else { target }))
    }

    fn holds(&self, entry: &RibEntry) -> bool {
        entry.installed || !self.says_installed || entry.is_the_kernels()
    }
}

impl RibEntry {
    /// Whether only a release that marks entries `installed` can have written it.
    pub fn shows_its_status(&self) -> bool {
        self.installed || self.dest_selected
    }

    /// Zebra has learnt it from the kernel, and not put it there.
    pub fn is_the_kernels(&self) -> bool {
        self.protocol == "kernel" || self.is_an_interfaces()
    }

    /// Each with the VRF in which it is resolved, if the dump names one.
    pub fn recursive_gateways(&self) -> impl Iterator<Item = (IpAddr, Option<&str>)> {
        let all = self.nexthops.iter().filter(|it| it.recursive);
        all.filter_map(|it| Some((gateway(&it.ip)?, it.others.get("vrf").and_then(Value::as_str))))
    }

    /// The kernel keeps its own routes whatever zebra thinks of them, until their ports go down.
    fn may_be_held(&self, device: &Device) -> bool {
        self.installed
            || self.protocol == "kernel" && self.nexthops.iter().any(|it| !it.is_down(device))
    }

    fn is_an_interfaces(&self) -> bool {
        matches!(self.protocol.as_str(), "connected" | "local")
    }

    /// The kernel goes by this, and not by zebra's choice. Zebra shows its top byte as the distance.
    fn kernel_metric(&self, family: Family) -> u32 {
        match self.protocol.as_str() {
            "connected" if family == Family::V6 && self.metric == 0 => IPV6_SUBNET_METRIC,
            _ if self.is_the_kernels() => self.distance << 24 | self.metric,
            _ => ZEBRAS_METRIC,
        }
    }

    fn has_flag(&self, flag: u32) -> bool {
        self.internal_flags & (SELECTED | FIB_OVERRIDE | flag) == SELECTED | flag
    }

    /// An error says why it is unmodelled.
    fn target(&self, device: &Device) -> Result<RouteTarget, String> {
        match () {
            () if self.offloaded == Some(false) || self.has_flag(OFFLOAD_FAILED) => Err(REFUSED),
            () if self.queued || self.failed || self.kernel_removed => Err(NOT_INSTALLED),
            () if self.has_flag(OUT_OF_SYNC) => Err("FRR says that the kernel has more than this"),
            () if self.backup_nexthops.iter().any(|it| it.fib) => Err("its backup may be in use"),
            () => Ok(()),
        }?;
        let hops = self.hops_in_use(device)?;
        if let Some(null) = hops.iter().find(|hop| hop.unreachable) {
            return match hops.iter().all(|hop| hop.unreachable) {
                true => Ok(if null.prohibited { RouteTarget::Deny } else { RouteTarget::Discard }),
                false => Err("it mixes a null route with next hops".into()),
            };
        }
        // An action of "unspec" is what a next hop without segment routing may show.
        let in_hops = hops.iter().flat_map(|it| &it.others).filter(|it| it.1["action"] != "unspec");
        unknown_field(in_hops, HARMLESS_IN_HOP)?;
        unknown_field(&self.others, HARMLESS_IN_ENTRY)?;
        let target = self.by(device, &hops)?;
        // On a device that carries many VNIs, an EVPN route names its own as a label.
        let vni = if let RouteTarget::Tunnel { from, .. } = &target { from.vni } else { None };
        let mut labels = hops.iter().flat_map(|hop| &hop.labels);
        match labels.all(|&label| label == NO_LABEL || Some(label) == vni) {
            true => Ok(target),
            false => Err("it pushes a label".into()),
        }
    }

    /// Zebra installs the next hops that are `active`, and then marks them `fib`. Either mark can lag.
    fn hops_in_use(&self, device: &Device) -> Result<Vec<&FrrHop>, &'static str> {
        let all = Vec::from_iter(self.nexthops.iter().filter(|it| !it.recursive || it.unreachable));
        let says_active = self.nexthops.iter().any(|it| it.active);
        let is_active =
            |it: &FrrHop| it.active || !says_active && it.flags.is_none_or(|it| it & ACTIVE != 0);
        let used = Vec::from_iter(all.iter().copied().filter(|it| it.fib && is_active(it)));
        let is_down = |hop: &FrrHop| hop.is_down(device);
        let makes_no_difference = |hop: &FrrHop| {
            used.iter().any(|it| it.leads_like(hop)) || is_down(hop) && !hop.link_down
        };
        match all.iter().find(|it| (it.fib || it.active) && !makes_no_difference(it)) {
            _ if used.is_empty() => Err("none of its next hops is marked `active` and `fib`"),
            Some(_) => Err("one of its next hops is marked only `active`, or only `fib`"),
            // The kernel keeps only those that it flags `linkdown`, and zebra may miss that.
            None if !self.is_an_interfaces()
                && used.iter().all(|it| is_down(it) && !it.link_down) =>
            {
                Err("its ports are down, so the kernel may have dropped it")
            }
            // It drops a next hop whose port is shut, but goes on using one that has only lost its carrier.
            None if self.protocol == "kernel"
                && used.iter().any(|it| is_down(it) && !it.link_down) =>
            {
                Err("one of its ports is down, and the kernel may still use that")
            }
            None if used.iter().all(|it| it.link_down && !is_down(it)) => {
                Err("FRR marks its links down, which no other dump does")
            }
            None => Ok(used),
        }
    }

    fn by(&self, device: &Device, hops: &[&FrrHop]) -> Result<RouteTarget, &'static str> {
        let some_work = hops.iter().any(|hop| !hop.link_down);
        let next_hop = |hop: &&FrrHop| {
            let interface = hop.interface_name.clone().filter(|it| it != "unknown")?;
            Some(match some_work && hop.link_down {
                true => NextHop { interface: dead_port(&interface), gateway: None },
                false => NextHop { interface, gateway: gateway(&hop.ip) },
            })
        };
        let next = hops.iter().map(next_hop).collect::<Option<Vec<_>>>();
        let next = next.ok_or("one of its next hops has no interface")?;
        let kind = |name: &Name| {
            device.interfaces.get(name).map_or(InterfaceKind::by_name(name), |it| it.kind)
        };
        Ok(match (self.protocol.as_str(), &next[..]) {
            ("local", _) => RouteTarget::Deliver,
            ("connected", [only]) => RouteTarget::Connected(only.interface.clone()),
            (_, [NextHop { interface, gateway: None }])
                if kind(interface) == InterfaceKind::Port && !hops[0].on_link =>
            {
                RouteTarget::Connected(interface.clone())
            }
            (protocol, _) => {
                linux::tunnel_or_forward(device, next, protocol, hops.iter().all(|hop| hop.on_link))
            }
        })
    }
}

impl FrrHop {
    fn is_down(&self, device: &Device) -> bool {
        self.interface_name.as_ref().is_some_and(|it| !device.is_up(it))
    }

    /// As a `duplicate` does, which zebra leaves out.
    fn leads_like(&self, other: &FrrHop) -> bool {
        (&self.interface_name, &self.ip, &self.labels, self.unreachable)
            == (&other.interface_name, &other.ip, &other.labels, other.unreachable)
    }
}
