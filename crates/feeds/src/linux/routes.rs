//! What the kernel's routes do.

use hopcheck_model::{Family, Match, Name, Prefix};
use serde::Deserialize;

use super::{Links, forward_or_tunnel};
use crate::device::{DEFAULT_VRF, Device, Gap, InterfaceKind, NextHop, Route, Target};
use crate::device::{dead_port, gateway, prefix};

/// A VRF's last resort, which only stops the lookup from going on to the main table.
const UNREACHABLE_DEFAULT_METRIC: i64 = 4_278_198_272;
/// The local table is consulted first, and the table `default` last.
const TABLE_WEIGHT: i64 = 1 << 33;

/// A route as iproute2's JSON has it.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct IpRoute {
    #[serde(rename = "type")]
    pub kind: Option<String>,
    pub dst: String,
    pub from: Option<String>,
    pub tos: Option<String>,
    pub table: Option<String>,
    pub metric: i64,
    /// Only IPv6 routes have one.
    pub pref: Option<String>,
    #[serde(flatten)]
    pub own: IpNextHop,
    pub nexthops: Vec<IpNextHop>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct IpNextHop {
    pub dev: Option<Name>,
    pub gateway: String,
    /// A gateway of the other family.
    pub via: IpVia,
    pub flags: Vec<String>,
    pub encap: Option<IpEncap>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct IpVia {
    pub host: String,
}

/// A lightweight tunnel. Releases spell it in several ways, and none is translated.
pub type IpEncap = serde_json::Value;

/// `family` is that of a default route, unless the route itself shows that it is IPv6.
pub fn add_route(
    device: &mut Device,
    links: &Links,
    route: &IpRoute,
    family: Family,
) -> anyhow::Result<()> {
    let dst = match route.dst.as_str() {
        "default" => Prefix::all(if route.pref.is_some() { Family::V6 } else { family }),
        dst => prefix(dst)?,
    };
    let table = route.table.as_deref().unwrap_or("main");
    if route.kind.as_deref() == Some("unreachable")
        && matches!(route.metric, UNREACHABLE_DEFAULT_METRIC | 0xffff_ffff | -1)
    {
        let closed = links.vrf_of_table(table).filter(|_| dst.length() == 0);
        device.closed_vrfs.extend(closed.map(|vrf| (vrf, dst.family())));
        return Ok(());
    }
    let Some(target) = target(device, route) else { return Ok(()) };
    let (vrf, weight) = match table {
        "main" | "254" => (DEFAULT_VRF, 0),
        "local" | "255" => (DEFAULT_VRF, -TABLE_WEIGHT),
        "default" | "253" => (DEFAULT_VRF, TABLE_WEIGHT),
        table => {
            let Some(vrf) = links.vrf_of_table(table) else {
                let why = "it is in no VRF's table; if it is, dump the links with `ip -d`";
                let matching = Match { dst: Some(dst.into()), ..Match::ANY };
                device.gaps.push(Gap::new(format!("route {dst} in table {table}"), matching, why));
                return Ok(());
            };
            (vrf, 0)
        }
    };
    if route.from.is_some() || route.tos.is_some() {
        let matching = Match { dst: Some(dst.into()), ..Match::ANY };
        device.gaps.push(Gap::new(
            format!("selective route {vrf} {dst}"),
            matching,
            "it selects by source or TOS",
        ));
        return Ok(());
    }
    let weight = if target == Target::Deliver { -TABLE_WEIGHT } else { weight };
    device.add_route(Route { vrf, dst, metric: route.metric + weight, target });
    Ok(())
}

/// A lookup that finds nothing in a VRF goes on to the main table, unless the VRF has a route to
/// stop it. Call this once the device has all of the kernel's routes for `0.0.0.0/0` or `::/0`.
pub fn add_ways_out_of_vrfs(device: &mut Device, family: Family) {
    for (vrf, _) in device.interfaces.iter().filter(|(_, it)| it.kind == InterfaceKind::Vrf) {
        if !device.closed_vrfs.contains(&(vrf.clone(), family)) {
            let (dst, target) = (Prefix::all(family), Target::Lookup(DEFAULT_VRF));
            device.routes.push(Route { vrf: vrf.clone(), dst, metric: i64::MAX, target });
        }
    }
}

/// `None` for what doesn't act on a forwarded packet.
fn target(device: &Device, route: &IpRoute) -> Option<Target> {
    // The type comes first: an IPv6 null route also has the device `lo`.
    Some(match route.kind.as_deref().unwrap_or("unicast") {
        "broadcast" | "multicast" | "unspec" => return None,
        "local" | "anycast" => Target::Deliver,
        "blackhole" | "unreachable" => Target::Discard,
        "prohibit" => Target::Deny,
        "unicast" => unicast(device, route)?,
        kind => Target::Unmodelled(format!("its type is {kind}")),
    })
}

/// A next hop with no carrier is `linkdown`. The kernel goes on using it unless it is also `dead`,
/// and passes over a route whose next hops all are.
fn unicast(device: &Device, route: &IpRoute) -> Option<Target> {
    let all =
        if route.nexthops.is_empty() { std::slice::from_ref(&route.own) } else { &route.nexthops };
    let has = |hop: &IpNextHop, flag: &str| hop.flags.iter().any(|it| it == flag);
    let used: Vec<&IpNextHop> = all.iter().filter(|hop| !has(hop, "dead")).collect();
    if used.iter().any(|hop| hop.encap.is_some()) {
        return Some(Target::Unmodelled("it encapsulates by a lightweight tunnel".into()));
    }
    let some_work = used.iter().any(|hop| !has(hop, "linkdown"));
    let next_hop = |hop: &&IpNextHop| {
        let interface = hop.dev.clone()?;
        Some(if some_work && has(hop, "linkdown") {
            NextHop { interface: dead_port(&interface), gateway: None }
        } else {
            NextHop { interface, gateway: gateway(&hop.gateway).or(gateway(&hop.via.host)) }
        })
    };
    let Some(hops) = used.iter().map(next_hop).collect::<Option<Vec<_>>>() else {
        let why = "it names no device; set net.ipv4.nexthop_compat_mode to 1";
        return Some(Target::Unmodelled(why.into()));
    };
    match &hops[..] {
        [] => None,
        [NextHop { interface, gateway: None }] => Some(Target::Connected(interface.clone())),
        _ => Some(forward_or_tunnel(device, hops, used.iter().all(|hop| has(hop, "onlink")))),
    }
}
