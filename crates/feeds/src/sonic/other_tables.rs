//! The tables that aren't translated: which packets each acts on, if any.

use std::collections::BTreeMap;

use hopcheck_model::{Hook, Interval, Masked, Match, Name, Stage};

use super::database::{Database, DatabaseRow};
use super::layers::Layers;
use super::routes::route_key;
use crate::device::Device;

/// APPL_DB's tables that other modules read.
const READ: [&str; 18] = [
    "PORT_TABLE",
    "LAG_TABLE",
    "LAG_MEMBER_TABLE",
    "VLAN_TABLE",
    "VLAN_MEMBER_TABLE",
    "INTF_TABLE",
    "NEIGH_TABLE",
    "ROUTE_TABLE",
    "NEXTHOP_GROUP_TABLE",
    "CLASS_BASED_NEXT_HOP_GROUP_TABLE",
    "LLDP_ENTRY_TABLE",
    "VRF_TABLE",
    "VXLAN_TUNNEL_TABLE",
    "SWITCH_TABLE",
    "ACL_TABLE_TABLE",
    "ACL_RULE_TABLE",
    "ACL_TABLE_TYPE_TABLE",
    "MUX_CABLE_TABLE",
];

/// How the names of APPL_DB's tables begin that have no say in where a routed packet goes.
const HARMLESS: [&str; 57] = [
    // Bridging within a VLAN.
    "FDB_",
    "STP_",
    "MCLAG_",
    "ISOLATION_GROUP",
    "VLAN_STACKING",
    "VLAN_TRANSLATION",
    "SUPPRESS_VLAN",
    "L2_NEXTHOP",
    "EVPN_",
    "VXLAN_",
    // The link layer, queues and counters.
    "GEARBOX",
    "FABRIC_",
    "SYSTEM_PORT",
    "MACSEC_",
    "LLR_",
    "BUFFER_",
    "PFC_",
    "SFLOW_",
    "FC_TO_NHG",
    "PORT_TABLE_PEER",
    "MGMT_PORT",
    "LLDP_",
    "DSCP_TO_TC_MAP",
    "DOT1P_TO_TC_MAP",
    "TC_TO_",
    "MAP_PFC_",
    "PORT_QOS_MAP",
    "QUEUE_TABLE",
    "SCHEDULER_",
    "WRED_",
    // Protocols, and packets for the switch itself.
    "COPP_",
    "BFD_",
    "ICMP_ECHO",
    "BGP_",
    "NEIGH_RESOLVE",
    "NEIGH_FAILED",
    "SEND_TO_INGRESS",
    "SAG_",
    "TUNNEL_DECAP",
    "MUX_CABLE_",
    "HW_MUX",
    "HW_FORWARDING",
    "FORWARDING_STATE",
    "WARM_RESTART",
    "DHCP_",
    "VRRP_",
    // These act only through a route, or through a table that is unmodelled.
    "STATIC_ROUTE",
    "LABEL_ROUTE",
    "SRV6_SID_LIST",
    "PIC_CONTEXT",
    "VNET_TABLE",
    "VNET_MONITOR",
    "NAT_GLOBAL",
    "NAPT_POOL",
    "NAT_DNAT_POOL",
    "MIRROR_",
    "TWAMP_",
];

/// CONFIG_DB's tables that reach the chip without passing through APPL_DB, and can steer a packet.
const DIRECT: [&str; 6] = [
    "FG_NHG_PREFIX",
    "NVGRE_TUNNEL_MAP",
    "PASS_THROUGH_ROUTE_TABLE",
    "NAT_BINDINGS",
    "VNET_ROUTE",
    "VNET_ROUTE_TUNNEL",
];

/// CONFIG_DB's tables that are otherwise seen in APPL_DB.
const INDIRECT: [&str; 4] = ["STATIC_NAT", "STATIC_NAPT", "SRV6_MY_SIDS", "MUX_CABLE"];

pub fn add(
    device: &mut Device,
    members: &BTreeMap<Name, Vec<Name>>,
    applied: &Database,
    configured: &Database,
) {
    let nat = applied.row("NAT_GLOBAL_TABLE", "Values").or(configured.row("NAT_GLOBAL", "Values"));
    let is_nat_off = nat.is_some_and(|it| it.get("admin_mode") == "disabled");
    let is_harmless = |table: &str| {
        // A leading `_` is a write that `orchagent` hasn't taken yet.
        let own = table.trim_start_matches('_');
        READ.contains(&own) && table != "_ROUTE_TABLE"
            || HARMLESS.iter().any(|it| own.starts_with(it))
    };
    let applied_tables = applied.0.iter().filter(|it| !is_harmless(it.0));
    let steers =
        |table: &str| DIRECT.contains(&table) || applied.0.is_empty() && INDIRECT.contains(&table);
    for (table, rows) in applied_tables.chain(configured.0.iter().filter(|it| steers(it.0))) {
        let why = "this table isn't translated";
        let narrow = rows.iter().map(|(key, row)| Some((key, packets(table, key, row)?)));
        match narrow.collect::<Option<Vec<_>>>() {
            _ if is_nat_off && table.split('_').any(|it| matches!(it, "NAT" | "NAPT")) => {}
            Some(all) => all.into_iter().for_each(|(key, (matching, hook))| {
                device.add_unmodelled(format!("{table}:{key}"), matching, hook, why)
            }),
            None => device.add_unmodelled(table.as_str(), Match::ANY, None, why),
        }
    }
    // On a dual ToR, such a port drops what its server sends, and the server's packets go to the other ToR.
    let standby = Vec::from_iter(
        applied.rows("MUX_CABLE_TABLE").filter(|it| it.1.get("state") != "active").map(|it| it.0),
    );
    let ports: Vec<Name> = Layers { device, members }.ports_above(&standby).concat();
    for (stage, word) in
        [(Stage::In, "from"), (Stage::Out, "to")].into_iter().filter(|_| !ports.is_empty())
    {
        let hook = Hook::Filter { stage, priority: i64::MAX, ports: Some(ports.iter().collect()) };
        device.add_unmodelled(
            format!("MUX_CABLE_TABLE {word} standby ports"),
            Match::ANY,
            Some(hook),
            "the other ToR serves some of their hosts",
        );
    }
}

/// `None` if the key doesn't tell.
fn packets(table: &str, key: &str, row: &DatabaseRow) -> Option<(Match, Option<Hook>)> {
    let address = |text: &str| text.parse::<Masked>().ok().map(Some);
    let port = |text: &str| text.parse().ok().map(Interval::only);
    let proto = |text: &str| {
        [("TCP", 6), ("UDP", 17)].into_iter().find(|it| it.0 == text).map(|it| Interval::only(it.1))
    };
    let (any, is_dnat) = (Match::ANY, row.get("nat_type") == "dnat");
    let matching = match (table, &Vec::from_iter(key.split(':'))[..]) {
        ("NAT_TABLE", [ip]) if is_dnat => Match { dst: address(ip)?, ..any },
        ("NAT_TABLE", [ip]) => Match { src: address(ip)?, ..any },
        ("NAPT_TABLE", [name, ip, number]) if is_dnat => {
            Match { proto: proto(name)?, dst: address(ip)?, dport: port(number)?, ..any }
        }
        ("NAPT_TABLE", [name, ip, number]) => {
            Match { proto: proto(name)?, src: address(ip)?, sport: port(number)?, ..any }
        }
        ("NAT_TWICE_TABLE", [src, dst]) => Match { src: address(src)?, dst: address(dst)?, ..any },
        ("NAPT_TWICE_TABLE", [name, src, sport, dst, dport]) => Match {
            proto: proto(name)?,
            src: address(src)?,
            sport: port(sport)?,
            dst: address(dst)?,
            dport: port(dport)?,
            ..any
        },
        // Its key begins with the lengths of the address's four parts.
        ("SRV6_MY_SID_TABLE", [block, node, function, _, address @ ..]) => {
            let length: u8 = [block, node, function]
                .into_iter()
                .try_fold(0u8, |sum, it| sum.checked_add(it.parse().ok()?))?;
            Match { dst: format!("{}/{length}", address.join(":")).parse().ok().map(Some)?, ..any }
        }
        _ if table.contains("ROUTE") && !table.starts_with("DASH") || table == "FG_NHG_PREFIX" => {
            let dst = route_key(key)?.1;
            // Only a route of the same table would lose to a longer one.
            let length = if table.starts_with("VNET") { 128 } else { dst.length() };
            return Some((Match { dst: Some(dst.into()), ..any }, Some(Hook::Route { length })));
        }
        _ => return None,
    };
    Some((matching, None))
}
