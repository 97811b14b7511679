//! SONiC: its APPL_DB as JSON, or FRR's routes.

use std::collections::BTreeMap;

use anyhow::Context;
use hopcheck_model::{Match, Name, Prefix};
use serde_json::Value;

use crate::device::{
    Address, DEFAULT_VRF, Device, Gap, InterfaceKind, NextHop, Route, Target, gateway, host,
};
use crate::files::{self, Dumps};
use crate::frr;

type Database = BTreeMap<String, Value>;

/// Tables that act on packets, and that aren't translated.
const UNMODELLED: [&str; 5] = [
    "ACL_RULE_TABLE",
    "VNET_ROUTE_TABLE",
    "VNET_ROUTE_TUNNEL_TABLE",
    "TUNNEL_ROUTE_TABLE",
    "NAT_TABLE",
];

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let (mut database, mut ribs) = (Database::new(), Vec::new());
    for path in dumps
        .paths
        .iter()
        .filter(|path| files::name(path).ends_with(".json") && files::name(path) != "lldp.json")
    {
        let dump: Database = dumps.read(path, files::json)?;
        match dump
            .keys()
            .any(|key| key.split(':').next().is_some_and(|table| table.ends_with("_TABLE")))
        {
            true => database.extend(dump),
            false => ribs.push(path),
        }
    }
    anyhow::ensure!(
        !database.is_empty() || !ribs.is_empty(),
        "it has no JSON dump of APPL_DB or of routes"
    );
    let rows = || database.iter().filter_map(|(key, row)| Some((key.split_once(':')?, row)));
    rows().try_for_each(|((table, key), row)| {
        add_row(device, table, key, row).context(key.to_owned())
    })?;
    let mut routes = rows().filter(|((table, _), _)| *table == "ROUTE_TABLE").peekable();
    // APPL_DB is nearer to the hardware than FRR is.
    if routes.peek().is_none() {
        ribs.into_iter()
            .try_for_each(|path| dumps.read(path, |text| frr::add_routes(device, text)))?;
    }
    for ((_, key), row) in routes {
        let (vrf, dst) = route_key(key).with_context(|| format!("{key:?} is not [VRF:]PREFIX"))?;
        let target = target(device, &database, &vrf, row);
        device.add_route(Route { vrf, dst, metric: 0, target });
    }
    device.interfaces.entry("eth0".into()).and_modify(|it| it.kind = InterfaceKind::Management);
    device.add_own_addresses();
    Ok(())
}

/// `sonic-db-dump` wraps a row's fields in `value`.
fn field<'a>(row: &'a Value, name: &str) -> &'a str {
    row.get("value").unwrap_or(row)[name].as_str().unwrap_or_default()
}

/// IPv6 has colons of its own.
fn route_key(key: &str) -> Option<(Name, Prefix)> {
    let in_vrf =
        || key.split_once(':').and_then(|(vrf, dst)| Some((vrf.into(), dst.parse().ok()?)));
    key.parse().ok().map(|dst| (DEFAULT_VRF, dst)).or_else(in_vrf)
}

fn add_row(device: &mut Device, table: &str, key: &str, row: &Value) -> anyhow::Result<()> {
    match (table, key.split_once([':', '|'])) {
        ("PORT_TABLE" | "LAG_TABLE", None) if !matches!(key, "PortConfigDone" | "PortInitDone") => {
            device.interface(key).is_down =
                [field(row, "admin_status"), field(row, "oper_status")].contains(&"down");
        }
        ("LAG_MEMBER_TABLE" | "VLAN_MEMBER_TABLE", Some((master, port))) => {
            device.interface(port).master = Some(master.into())
        }
        ("INTF_TABLE", Some((name, address))) => {
            device.interface(name).addresses.push(Address::parse(address)?)
        }
        ("INTF_TABLE", None) => {
            let interface = device.interface(key);
            interface.vrf = Some(field(row, "vrf_name")).filter(|it| !it.is_empty()).map(Name::new);
            interface.parent = key.split_once('.').map(|(parent, _)| parent.into());
        }
        ("VXLAN_TUNNEL_TABLE", _) => device.tunnel_addresses.extend(gateway(field(row, "src_ip"))),
        ("LLDP_ENTRY_TABLE", None) => {
            device.neighbours.push((
                key.into(),
                field(row, "lldp_rem_sys_name").into(),
                field(row, "lldp_rem_port_id").into(),
            ));
        }
        _ if UNMODELLED.contains(&table) => {
            let matching = Match { dst: route_key(key).map(|(_, dst)| dst.into()), ..Match::ANY };
            device.gaps.push(Gap::new(
                format!("{table}:{key}"),
                matching,
                "this table isn't translated",
            ));
        }
        _ => {}
    }
    Ok(())
}

fn target(device: &Device, database: &Database, vrf: &Name, route: &Value) -> Target {
    let group = |table: &str, name: &str| database.get(&format!("{table}:{name}"));
    let row = match field(route, "nexthop_group") {
        "" => Some(route),
        name => group("NEXTHOP_GROUP_TABLE", name).or_else(|| {
            // With one member, the class of a packet makes no difference.
            group(
                "NEXTHOP_GROUP_TABLE",
                field(group("CLASS_BASED_NEXT_HOP_GROUP_TABLE", name)?, "members"),
            )
        }),
    };
    let Some(row) = row else {
        return Target::Unmodelled("its group is missing, or picks by class".into());
    };
    let list = |name| field(row, name).split(',').filter(|it| !it.is_empty()).collect::<Vec<_>>();
    let (addresses, interfaces) = (list("nexthop"), list("ifname"));
    let gateway_at = |index: usize| addresses.get(index).and_then(|it| gateway(it));
    let on_subnet = |index| {
        let wanted = host(gateway_at(index)?);
        let mut ports = device.ports().filter(|(_, it)| it.vrf() == *vrf);
        ports
            .find(|(_, it)| it.addresses.iter().any(|it| it.subnet.covers(wanted)))
            .map(|(name, _)| name.clone())
    };
    let hop = |index| {
        let interface = interfaces.get(index).map(Name::new).or_else(|| on_subnet(index))?;
        Some(NextHop { interface, gateway: gateway_at(index) })
    };
    match &interfaces[..] {
        _ if field(row, "blackhole") == "true" => Target::Discard,
        _ if !list("mpls_nh").is_empty() || !list("segment").is_empty() => {
            Target::Unmodelled("it uses MPLS or segment routing".into())
        }
        _ if !list("vni_label").is_empty() => {
            Target::Tunnel((0..addresses.len()).filter_map(gateway_at).collect())
        }
        [only] if gateway_at(0).is_none() => Target::Connected((*only).into()),
        _ => (0..addresses.len().max(interfaces.len())).map(hop).collect::<Option<_>>().map_or(
            Target::Unmodelled("it names no interface for a next hop".into()),
            Target::Forward,
        ),
    }
}
