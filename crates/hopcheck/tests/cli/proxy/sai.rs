//! Part of SAI's program, and a plain reading of its entries that shares nothing with the proxy's.

use hopcheck_model::{
    Action as Forward, Family, Filter, Interval, Match, Op, Prefix, Stage, VrfId,
};
use hopcheck_proxy::p4::*;

/// A name, and the names and widths of its match fields or parameters. Ids count from 1.
type Declared = (&'static str, &'static [(&'static str, i32)]);

const ACL: &[(&str, i32)] = &[("l4_dst_port", 16), ("ttl", 8)];
const TABLES: [Declared; 11] = [
    ("ipv4_table", &[("vrf_id", 0), ("ipv4_dst", 32)]),
    ("wcmp_group_table", &[("wcmp_group_id", 0)]),
    ("nexthop_table", &[("nexthop_id", 0)]),
    ("router_interface_table", &[("router_interface_id", 0)]),
    ("neighbor_table", &[("router_interface_id", 0), ("neighbor_id", 128)]),
    ("acl_pre_ingress_table", ACL),
    ("acl_ingress_table", ACL),
    ("acl_ingress_security_table", ACL),
    ("vendor_table", ACL),
    ("tunnel_table", &[("tunnel_id", 0)]),
    ("host_table", &[("ipv4_dst", 32)]),
];
const ACTIONS: [Declared; 13] = [
    ("drop", &[]),
    ("set_nexthop_id", &[("nexthop_id", 0)]),
    ("set_wcmp_group_id", &[("wcmp_group_id", 0)]),
    ("set_ip_nexthop", &[("router_interface_id", 0), ("neighbor_id", 128)]),
    ("set_port_and_src_mac", &[("port", 0)]),
    ("set_dst_mac", &[]),
    ("set_vrf", &[("vrf_id", 0)]),
    ("acl_drop", &[]),
    ("acl_forward", &[]),
    ("redirect_to_nexthop", &[("nexthop_id", 0)]),
    ("set_p2p_tunnel_encap_nexthop", &[("tunnel_id", 0)]),
    ("mark_for_p2p_tunnel_encap", &[("router_interface_id", 0)]),
    ("acl_trap", &[]),
];
/// The only ones that ACL entries name.
pub const SERVICES: [u8; 2] = [22, 80];

fn id_of(all: &[Declared], name: &str) -> u32 {
    all.iter().position(|it| it.0 == name).unwrap() as u32 + 1
}

pub fn table<'a>(program: &'a mut P4Info, name: &str) -> &'a mut TableInfo {
    &mut program.tables[id_of(&TABLES, name) as usize - 1]
}

pub fn p4info() -> P4Info {
    let declare = |((name, fields), id): (&Declared, u32)| {
        let field = |(&(name, bitwidth), id): (&(&str, i32), u32)| FieldInfo {
            id,
            name: name.into(),
            bitwidth,
        };
        let preamble = Preamble { id, name: format!("ingress.{name}"), alias: name.to_string() };
        (Some(preamble), Vec::from_iter(fields.iter().zip(1..).map(field)))
    };
    let table =
        |(preamble, match_fields)| TableInfo { preamble, match_fields, ..Default::default() };
    let action = |(preamble, params)| ActionInfo { preamble, params };
    P4Info {
        tables: TABLES.iter().zip(1..).map(declare).map(table).collect(),
        actions: ACTIONS.iter().zip(1..).map(declare).map(action).collect(),
    }
}

pub fn action(name: &str, values: &[&str]) -> Option<Action> {
    let param = |(value, param_id): (&&str, _)| Param { param_id, value: value.as_bytes().into() };
    Some(Action {
        action_id: id_of(&ACTIONS, name),
        params: values.iter().zip(1..).map(param).collect(),
    })
}

pub fn entry(table: &str, key: &[&str], action: Option<Action>) -> TableEntry {
    let exact = |(value, field_id): (&&str, _)| FieldMatch {
        field_id,
        exact: Some(Exact { value: value.as_bytes().into() }),
        ..Default::default()
    };
    TableEntry {
        table_id: id_of(&TABLES, table),
        matches: key.iter().zip(1..).map(exact).collect(),
        action: Some(action.into()),
        ..Default::default()
    }
}

/// An interface, a neighbour and a next hop, each named after the port.
pub fn port(name: &str) -> [TableEntry; 3] {
    [
        interface(name, name),
        entry("neighbor_table", &[name, "1"], action("set_dst_mac", &[])),
        next_hop(name, name),
    ]
}

pub fn interface(id: &str, port: &str) -> TableEntry {
    entry("router_interface_table", &[id], action("set_port_and_src_mac", &[port]))
}

/// It spells the neighbour's number with a leading zero.
pub fn next_hop(id: &str, interface: &str) -> TableEntry {
    entry("nexthop_table", &[id], action("set_ip_nexthop", &[interface, "\x001"]))
}

pub fn uplinks(next_hops: &[&str]) -> TableEntry {
    let member =
        |it: &&str| Member { action: action("set_nexthop_id", &[it]), watch_port: Vec::new() };
    let action_set = Some(ActionSet { members: next_hops.iter().map(member).collect() });
    TableEntry {
        action: Some(TableAction { action_set, ..Default::default() }),
        ..entry("wcmp_group_table", &["uplinks"], None)
    }
}

/// `via` is a next hop, `uplinks` or `drop`.
pub fn route(dst: &str, via: &str) -> TableEntry {
    let action = match via {
        "drop" => action("drop", &[]),
        "uplinks" => action("set_wcmp_group_id", &[via]),
        _ => action("set_nexthop_id", &[via]),
    };
    let (mut route, dst) = (entry("ipv4_table", &["main"], action), dst.parse::<Prefix>().unwrap());
    let lpm =
        Some(Lpm { value: dst.bits().to_be_bytes()[..4].into(), prefix_len: dst.length().into() });
    route.matches.extend((dst.length() > 0).then(|| FieldMatch {
        field_id: 2,
        lpm,
        ..Default::default()
    }));
    route
}

/// With the id of a field and its value, or for all packets.
pub fn acl(table: &str, priority: i32, field: Option<(u32, u8)>, name: &str) -> TableEntry {
    let ternary = |(field_id, value)| FieldMatch {
        field_id,
        ternary: Some(Ternary {
            value: vec![value],
            mask: vec![255; ACL[field_id as usize - 1].1 as usize / 8],
        }),
        ..Default::default()
    };
    let action = action(name, if name == "set_vrf" { &["main"] } else { &[] });
    TableEntry {
        priority,
        matches: Vec::from_iter(field.map(ternary)),
        ..entry(table, &[], action)
    }
}

/// Routes with their ports spelled out, and a filter for each service and one for the rest.
pub fn meaning(entries: &[TableEntry]) -> Vec<Op> {
    let of = |table| entries.iter().filter(move |it| it.table_id == id_of(&TABLES, table));
    let named_by = |table, action: &Action| {
        let has_id = |it: &&TableEntry| {
            it.matches[0].exact.as_ref().unwrap().value == action.params[0].value
        };
        of(table).find(has_id)?.action.clone()
    };
    let port_of = |action: &Action| {
        let interface =
            named_by("router_interface_table", &named_by("nexthop_table", action)?.action?);
        String::from_utf8(interface?.action?.params[0].value.clone()).ok()
    };
    let route = |entry: &TableEntry| {
        let own = entry.action.clone()?.action?;
        let ports = match ACTIONS[own.action_id as usize - 1].0 {
            "drop" => Vec::new(),
            "set_nexthop_id" => vec![port_of(&own)?],
            _ => (named_by("wcmp_group_table", &own)?.action_set?.members.iter())
                .map(|it| port_of(it.action.as_ref()?))
                .collect::<Option<_>>()?,
        };
        let dst = entry.matches.get(1).and_then(|it| it.lpm.clone()).map_or(
            Prefix::all(Family::V4),
            |it| {
                let bits = u128::from(u32::from_be_bytes(it.value.try_into().unwrap())) << 96;
                Prefix::new(Family::V4, bits, it.prefix_len as u8)
            },
        );
        let action = match ports.is_empty() {
            true => Forward::Discard,
            false => Forward::Ports(ports.iter().map(String::as_str).collect()),
        };
        Some(Op::SetRoute { vrf: VrfId(0), dst, action })
    };
    let filter = |service: Option<u8>| {
        let drops = |table| {
            let matches = |it: &&TableEntry| {
                it.matches.iter().all(|it| Some(it.ternary.as_ref().unwrap().value[0]) == service)
            };
            let acting = of(table).filter(matches).max_by_key(|it| it.priority);
            acting.is_some_and(|it| it.action.as_ref().unwrap().action == action("acl_drop", &[]))
        };
        let is_denied = drops("acl_ingress_table") || drops("acl_ingress_security_table");
        let dport = service.map_or(Interval::ANY_PORT, |it| Interval::only(it.into()));
        let filter = Filter {
            id: format!("{service:?}").into(),
            stage: Stage::In,
            priority: service.is_some().into(),
            ports: None,
            matching: Match { dport, ..Match::ANY },
            action: if is_denied { Forward::Deny } else { Forward::Permit },
        };
        Op::SetFilter(filter.into())
    };
    let filters = SERVICES.into_iter().map(Some).chain([None]).map(filter);
    of("ipv4_table").filter_map(route).chain(filters).collect()
}
