//! `show ip route vrf all | json`. Only a route's best paths forward.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hopcheck_model::{Name, Prefix};
use serde_json::Value;

use super::{field, rows, whole_name};
use crate::device::{
    DEFAULT_VRF, Device, DeviceRoute, NextHop, RouteTarget, Tunnel, dead_port, gateway, host,
    is_host, prefixes_of,
};
use crate::files::{add_unread, unknown_field};
use crate::special_addresses::is_forwarded;

const MOST_LOOKUPS: usize = 4;
/// The fields of a path that are read, or say only where it was learnt. Any other may be a label or a backup.
const KNOWN: &[&str] = &[
    "ipnexthop",
    "ifname",
    "nexthop-vrf-name",
    "ubest",
    "mbest",
    "clientname",
    "segid",
    "tunnelid",
    "encap",
    "uptime",
    "pref",
    "metric",
    "type",
    "tag",
];

struct Routes<'a> {
    device: &'a Device,
    vrf: &'a Name,
    by_prefix: BTreeMap<Prefix, &'a Value>,
}

pub(super) fn add(device: &mut Device, dump: &Value) {
    for table in rows(dump, "vrf") {
        let (vrf, mut by_prefix) = (field(table, "vrf-name-out"), BTreeMap::new());
        for row in rows(table, "addrf").flat_map(|it| rows(it, "prefix")) {
            match field(row, "ipprefix").parse() {
                // It is for multicast's check of sources.
                Ok(_) if field(row, "ucast-nhops") == "0" && field(row, "mcast-nhops") != "0" => {}
                Ok(dst) => by_prefix.extend(is_forwarded(dst).then_some((dst, row))),
                Err(_) => add_unread(device, "routes", &field(row, "ipprefix")),
            }
        }
        let routes = Routes { device, vrf: &vrf, by_prefix };
        let read = Vec::from_iter(routes.by_prefix.iter().map(|(&dst, row)| {
            let target = routes.target(dst, row).unwrap_or_else(RouteTarget::Unmodelled);
            DeviceRoute::new(vrf.clone(), dst, target)
        }));
        read.into_iter().for_each(|it| device.add_route(it));
    }
}

fn best_paths(row: &Value) -> Result<Vec<&Value>, String> {
    let best = rows(row, "path").filter(|it| field(it, "ubest").eq_ignore_ascii_case("true"));
    let best = Vec::from_iter(best);
    if best.is_empty() || field(row, "ucast-nhops").parse() != Ok(best.len()) {
        return Err("the dump doesn't have all its best paths".into());
    }
    let is_set = |it: &(&String, &Value)| !matches!(it.1.as_str(), Some("false" | "FALSE"));
    unknown_field(best.iter().filter_map(|it| it.as_object()).flatten().filter(is_set), KNOWN)?;
    Ok(best)
}

impl Routes<'_> {
    fn target(&self, dst: Prefix, row: &Value) -> Result<RouteTarget, String> {
        let paths = best_paths(row)?;
        let is_from = |client| paths.iter().any(|it| field(it, "clientname") == client);
        if is_from("local") && is_host(dst) {
            return Ok(RouteTarget::Deliver);
        }
        if paths.iter().any(|it| self.leaves_the_vrf(it)) {
            return self.tunnel(&paths);
        }
        let hops = self.next_hops(&paths, MOST_LOOKUPS)?;
        Ok(match &hops[..] {
            [hop] if hop.interface == dead_port("Null0") => RouteTarget::Discard,
            // A host that the switch has heard is its own gateway.
            [hop] if is_from("direct") || self.is_attached(hop, dst) => {
                RouteTarget::Connected(hop.interface.clone())
            }
            _ => RouteTarget::Forward(hops.into()),
        })
    }

    fn is_attached(&self, hop: &NextHop, dst: Prefix) -> bool {
        let subnets =
            self.device.interfaces.get(&hop.interface).map_or(&[][..], |it| &it.addresses);
        hop.gateway.map(host) == Some(dst) && subnets.iter().any(|it| it.subnet.covers(dst))
    }

    fn leaves_the_vrf(&self, path: &Value) -> bool {
        let other = field(path, "nexthop-vrf-name");
        !other.is_empty() && other != *self.vrf || !field(path, "encap").is_empty()
    }

    /// Some releases don't mark an EVPN route. It is one by BGP, to the default VRF from a VRF with a VNI.
    fn tunnel(&self, paths: &[&Value]) -> Result<RouteTarget, String> {
        let end = |path: &&Value| {
            let is_vxlan = field(path, "nexthop-vrf-name") == DEFAULT_VRF
                && field(path, "clientname").starts_with("bgp")
                && field(path, "ifname").is_empty()
                && matches!(&*field(path, "encap").to_lowercase(), "" | "vxlan")
                && field(path, "segid") == field(paths[0], "segid");
            gateway(&field(path, "ipnexthop")).filter(|_| is_vxlan)
        };
        let ends = paths.iter().map(end).collect::<Option<_>>();
        let own = self.device.tunnels.iter().find(|it| it.vrf.as_ref() == Some(self.vrf));
        let (ends, own) =
            ends.zip(own).ok_or("it leaves its VRF, and not by a VNI of config.txt's")?;
        let vni = field(paths[0], "segid").parse().ok().or(own.vni);
        Ok(RouteTarget::Tunnel { ends, from: Tunnel { vni, vrf: None, ..own.clone() }.into() })
    }

    fn next_hops(&self, paths: &[&Value], lookups: usize) -> Result<Vec<NextHop>, String> {
        let mut hops = Vec::new();
        for path in paths {
            let (interface, gateway) =
                (whole_name(&field(path, "ifname")), gateway(&field(path, "ipnexthop")));
            let found = match (interface.as_str(), gateway) {
                _ if self.leaves_the_vrf(path) => {
                    return Err("its gateway is behind a tunnel or in another VRF".into());
                }
                ("Null0", _) => vec![NextHop { interface: dead_port(&interface), gateway: None }],
                ("", Some(gateway)) if lookups > 0 => self.hops_to(gateway, lookups - 1)?,
                ("", _) => return Err("the dump doesn't give its next hops".into()),
                _ => match self.device.interfaces.get(&interface) {
                    Some(own) if own.vrf() == *self.vrf => vec![NextHop { interface, gateway }],
                    _ => return Err(format!("it leaves by {interface}, which its VRF lacks")),
                },
            };
            for hop in found {
                if !hops.contains(&hop) {
                    hops.push(hop);
                }
            }
        }
        Ok(hops)
    }

    fn hops_to(&self, gateway: IpAddr, lookups: usize) -> Result<Vec<NextHop>, String> {
        let row = prefixes_of(gateway).find_map(|it| self.by_prefix.get(&it));
        let paths =
            best_paths(row.ok_or_else(|| format!("its gateway, {gateway}, has no route"))?)?;
        // A connected route has the switch's own address in place of a gateway.
        let is_direct = paths.iter().any(|it| field(it, "clientname") == "direct");
        let mut hops = self.next_hops(&paths, lookups)?;
        for hop in hops.iter_mut().filter(|it| it.gateway.is_none() || is_direct) {
            hop.gateway = Some(gateway);
        }
        Ok(hops)
    }
}
