//! SONiC: its APPL_DB and CONFIG_DB as JSON, or FRR's routes. What each table does is from `orchagent`.

mod acl;
mod acl_table;
mod database;
mod layers;
mod other_tables;
mod routes;

use std::collections::BTreeMap;
use std::path::PathBuf;

use hopcheck_model::{Action, Family, Name};
use serde_json::Value;

use self::database::{Database, DatabaseRow};
use self::layers::Layers;
use crate::device::{Address, Device, InterfaceKind, Neighbour, Tunnel, gateway};
use crate::files::{self, Dumps};
use crate::frr;
use crate::linux::IpLinks;
use crate::missing::doubt_routeless_vrfs;
use crate::policy::{Case, ChainRule, Policy, RuleStep, both};

/// Stands in [`Dumps::used`] for a CONFIG_DB, whatever its file is called.
pub const CONFIG_DB: &str = "CONFIG_DB";
/// Likewise for APPL_DB, and for each family's routes, from there or from FRR.
pub const APPL_DB: &str = "APPL_DB";
pub const IPV4_ROUTES: &str = "the dump of IPv4 routes";
pub const IPV6_ROUTES: &str = "the dump of IPv6 routes";
/// CONFIG_DB's tables of routed interfaces.
const INTERFACES: [&str; 5] = [
    "INTERFACE",
    "PORTCHANNEL_INTERFACE",
    "VLAN_INTERFACE",
    "VLAN_SUB_INTERFACE",
    "LOOPBACK_INTERFACE",
];

pub fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let (mut applied, mut configured, mut ribs) =
        (Database::default(), Database::default(), Vec::new());
    for path in dumps
        .paths
        .iter()
        .filter(|path| files::name(path).ends_with(".json") && files::name(path) != "lldp.json")
    {
        // FRR's old releases print several documents.
        let dump =
            dumps.read(path, |text| Ok(files::json::<BTreeMap<String, Value>>(text).ok()))?;
        if !dump.is_some_and(|dump| database::add(&mut applied, &mut configured, &dump)) {
            ribs.push(path);
        }
    }
    anyhow::ensure!(
        !applied.0.is_empty() || !ribs.is_empty(),
        "it has no JSON dump of APPL_DB or of routes"
    );
    // STATE_DB's keys have the same form, and none of these tables.
    let has_config =
        ["PORT", "ACL_TABLE", "ACL_RULE"].iter().any(|it| configured.0.contains_key(*it));
    dumps.used.borrow_mut().extend(has_config.then(|| CONFIG_DB.into()));
    dumps.used.borrow_mut().extend((!applied.0.is_empty()).then(|| APPL_DB.into()));
    let members = &add_interfaces(device, &applied, &configured);
    add_tunnels(device, &applied);
    // APPL_DB is nearer to the hardware than FRR is, but only FRR hears what the chip has refused.
    if applied.0.contains_key("ROUTE_TABLE") {
        let mut frrs = Device::default();
        add_ribs(&mut frrs, dumps, &ribs)?;
        routes::add(device, &applied);
        routes::doubt_refused(device, frrs.routes);
        (device.floating, device.recursive_gateways) = (frrs.floating, frrs.recursive_gateways);
        dumps.used.borrow_mut().extend([IPV4_ROUTES, IPV6_ROUTES].map(String::from));
    } else {
        add_ribs(device, dumps, &ribs)?;
        doubt_routeless_vrfs(device);
        routes::drop_skipped(device);
    }
    for (key, row) in configured.rows("STATIC_ROUTE") {
        let (vrf, dst) = key.split_once('|').unwrap_or(("default", key));
        row.list("distance").iter().for_each(|it| device.note_static_route(vrf, dst, it));
    }
    routes::add_neighbours(device, &applied);
    device.interfaces.entry("eth0".into()).and_modify(|it| it.kind = InterfaceKind::Management);
    device.add_own_addresses();
    let mut orders = acl::orders(&Layers { device, members }, &applied, &configured);
    let interfaces = rows((&applied, &["INTF_TABLE"]), (&configured, &INTERFACES));
    for (port, _) in interfaces.into_iter().filter(|it| it.1.get("loopback_action") == "drop") {
        let cases = both(&[Case::arriving([port.into()])], &[Case::leaving([port.into()])]);
        let rule = ChainRule {
            id: format!("loopback_action {port}").into(),
            cases,
            steps: vec![RuleStep::End(Action::Deny)],
        };
        orders.iter_mut().for_each(|hooks| hooks.forwarding.push(rule.clone()));
    }
    device.policy = Policy { chains: Vec::new(), orders }.into();
    other_tables::add(device, members, &applied, &configured);
    Ok(())
}

/// Reads FRR's dumps, and records which families they are of.
fn add_ribs(device: &mut Device, dumps: &Dumps, paths: &[&PathBuf]) -> anyhow::Result<()> {
    let mut empty = 0;
    for path in paths {
        let earlier = device.routes.len();
        dumps.read(path, |text| frr::add_routes(device, &IpLinks::default(), text))?;
        empty += usize::from(device.routes.len() == earlier);
    }
    let (shown, others): (Vec<_>, Vec<_>) = [(Family::V4, IPV4_ROUTES), (Family::V6, IPV6_ROUTES)]
        .into_iter()
        .partition(|(family, _)| device.routes.iter().any(|it| it.dst.family() == *family));
    // A dump that lists nothing is taken for that of a family which no other shows.
    let dumped = shown.into_iter().chain(others.into_iter().take(empty));
    dumps.used.borrow_mut().extend(dumped.map(|it| it.1.to_owned()));
    Ok(())
}

/// CONFIG_DB says what is meant, so it counts only where APPL_DB has no such table.
fn rows<'a>(
    applied: (&'a Database, &[&str]),
    configured: (&'a Database, &[&str]),
) -> Vec<(&'a str, &'a DatabaseRow)> {
    let [applied, configured] = [applied, configured]
        .map(|(database, tables)| Vec::from_iter(tables.iter().flat_map(|it| database.rows(it))));
    if applied.is_empty() { configured } else { applied }
}

/// Returns the members of each VLAN and LAG.
fn add_interfaces(
    device: &mut Device,
    applied: &Database,
    configured: &Database,
) -> BTreeMap<Name, Vec<Name>> {
    let is_down =
        |row: &DatabaseRow| [row.get("admin_status"), row.get("oper_status")].contains(&"down");
    for (name, row) in rows(
        (applied, &["PORT_TABLE", "LAG_TABLE", "VLAN_TABLE"]),
        (configured, &["PORT", "PORTCHANNEL"]),
    ) {
        if !matches!(name, "PortConfigDone" | "PortInitDone") {
            device.lists_interfaces = true;
            let interface = device.interface(name);
            interface.is_down = is_down(row);
            interface.is_bridge = Some(name.starts_with("Vlan"));
            interface
                .aliases
                .extend(Some(row.get("alias")).filter(|it| !it.is_empty()).map(Name::new));
        }
    }
    let members = rows(
        (applied, &["LAG_MEMBER_TABLE", "VLAN_MEMBER_TABLE"]),
        (configured, &["PORTCHANNEL_MEMBER", "VLAN_MEMBER"]),
    );
    let mut by_master = BTreeMap::<Name, Vec<Name>>::new();
    let mut has_live_member = BTreeMap::<&str, bool>::new();
    for (master, port, row) in members
        .into_iter()
        .filter_map(|(key, row)| key.split_once([':', '|']).map(|it| (it.0, it.1, row)))
    {
        device.interface(port).master = Some(master.into());
        by_master.entry(master.into()).or_default().push(port.into());
        *has_live_member.entry(master).or_default() |= row.get("status") != "disabled";
    }
    has_live_member
        .into_iter()
        .for_each(|(master, is_live)| device.interface(master).is_down |= !is_live);
    for (key, row) in rows((applied, &["INTF_TABLE"]), (configured, &INTERFACES)) {
        let (name, address) = key.split_once([':', '|']).unwrap_or((key, ""));
        let interface = device.interface(name);
        interface.addresses.extend(Address::parse(address));
        if address.is_empty() {
            interface.vrf = [row.get("vrf_name"), row.get("vnet_name")]
                .into_iter()
                .find(|it| !it.is_empty())
                .map(Name::new);
            interface.is_down |= is_down(row);
            interface.vlan = row.get("vlan").parse().ok();
            let vrf = interface
                .vrf
                .as_ref()
                .and_then(|it| applied.row("VRF_TABLE", it).or(configured.row("VRF", it)));
            for (field, family) in [("v4", Family::V4), ("v6", Family::V6)] {
                let is_off = vrf.is_some_and(|it| it.get(field) == "false");
                interface.does_not_forward.extend(is_off.then_some(family));
            }
        }
        interface.parent = name.split_once('.').map(|(parent, _)| spelled_out(parent));
    }
    let down =
        Vec::from_iter(device.interfaces.iter().filter(|it| it.1.is_down).map(|it| it.0.clone()));
    device
        .interfaces
        .values_mut()
        .for_each(|it| it.is_down |= it.parent.as_ref().is_some_and(|it| down.contains(it)));
    for (port, row) in applied.rows("LLDP_ENTRY_TABLE") {
        let [system, port_id, description] = ["sys_name", "port_id", "port_desc"]
            .map(|it| row.get(&format!("lldp_rem_{it}")).into());
        device.neighbours.push(Neighbour { port: port.into(), system, port_id, description });
    }
    by_master
}

/// A subinterface may shorten its parent's name.
fn spelled_out(parent: &str) -> Name {
    let long = |(short, long): (&str, &str)| {
        let number =
            parent.strip_prefix(short).filter(|it| it.starts_with(|c: char| c.is_ascii_digit()))?;
        Some(format!("{long}{number}").into())
    };
    [("Eth", "Ethernet"), ("Po", "PortChannel")].into_iter().find_map(long).unwrap_or(parent.into())
}

fn add_tunnels(device: &mut Device, applied: &Database) {
    let udp_port =
        applied.row("SWITCH_TABLE", "switch").and_then(|it| it.get("vxlan_port").parse().ok());
    let vnis = applied
        .rows("VRF_TABLE")
        .filter_map(|(vrf, row)| Some((vrf, row.get("vni").parse().ok().filter(|&it| it != 0)?)));
    let vnis: Vec<(&str, u32)> = vnis.collect();
    for (name, row) in applied.rows("VXLAN_TUNNEL_TABLE") {
        let any = Tunnel {
            interface: name.into(),
            address: gateway(row.get("src_ip")),
            udp_port,
            ..Tunnel::default()
        };
        let mapped = vnis.iter().map(|&(vrf, vni)| Tunnel {
            vni: Some(vni),
            vrf: Some(vrf.into()),
            ..any.clone()
        });
        device.tunnels.extend(mapped.chain(vnis.is_empty().then(|| any.clone())));
    }
}
