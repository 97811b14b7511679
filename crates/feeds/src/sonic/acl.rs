//! The ACLs of CONFIG_DB and APPL_DB. A table has no implicit deny, and its highest priority acts.

use std::collections::BTreeMap;

use hopcheck_model::{Action, Family, Masked, Match, Name};

use super::database::{Database, Row};
use super::ports_above;
use crate::device::Device;
use crate::policy::ranges::{Number, holds, masked_number, number};
use crate::policy::{self, Case, Hooks, Rule, Step, both};

/// The first packet of a TCP flow has only this flag.
const SYN: u128 = 2;

/// One for each way in which a chip may combine the tables.
pub fn orders(device: &Device, applied: &Database, configured: &Database) -> Vec<Hooks> {
    let mut tables = BTreeMap::<(bool, &str), Vec<(i64, Rule)>>::new();
    for (key, row) in configured.rows("ACL_RULE").chain(applied.rows("ACL_RULE_TABLE")) {
        let name = key.split([':', '|']).next().unwrap_or_default();
        let table = configured.row("ACL_TABLE", name).or(applied.row("ACL_TABLE_TABLE", name));
        let is_egress = table.is_some_and(|it| it.get("stage").eq_ignore_ascii_case("egress"));
        let rule = rule(device, format!("ACL {key}").into(), row, table, is_egress);
        let priority = row.get("priority").parse().unwrap_or_default();
        tables.entry((is_egress, name)).or_default().extend(rule.map(|it| (priority, it)));
    }
    tables.retain(|_, rules| !rules.is_empty());
    let stage = |rules| Rule::always("", [Step::Stage(policy::by_priority(rules))]);
    let of = |is_egress| tables.iter().filter(move |it| it.0.0 == is_egress).map(|it| it.1.clone());
    let hooks = |stages: &dyn Fn(bool) -> Vec<Rule>| Hooks {
        arriving: stages(false),
        leaving: stages(true),
        ..Hooks::default()
    };
    let mut orders = vec![hooks(&|is_egress| of(is_egress).map(stage).collect())];
    // Chips differ in whether any table's drop wins, or the highest priority of all.
    let has_rivals = |is_egress| {
        let all = Vec::from_iter(
            of(is_egress).map(|rules| Vec::from_iter(rules.into_iter().flat_map(|it| it.1.cases))),
        );
        let overlap =
            |a: &[Case], b: &[Case]| a.iter().any(|a| b.iter().any(|b| a.and(b).is_some()));
        all.iter().enumerate().any(|(index, a)| all[..index].iter().any(|b| overlap(a, b)))
    };
    if has_rivals(false) || has_rivals(true) {
        orders.push(hooks(&|is_egress| vec![stage(of(is_egress).flatten().collect())]));
    }
    orders
}

/// `None` if it doesn't act on forwarded packets.
fn rule(
    device: &Device,
    id: Name,
    row: &Row,
    table: Option<&Row>,
    is_egress: bool,
) -> Option<Rule> {
    let on = |names: &[&str], is_leaving: bool| {
        let case = |ports| if is_leaving { Case::leaving(ports) } else { Case::arriving(ports) };
        let [sure, unsure] = ports_above(device, names);
        vec![
            case(sure),
            Case { doubt: Some("it is on some members of a VLAN or LAG".into()), ..case(unsure) },
        ]
    };
    let kind = table.map(|it| it.get("type").to_uppercase()).unwrap_or_default();
    if kind == "CTRLPLANE" || kind.starts_with("MIRROR") || kind.starts_with("DTEL") {
        return None;
    }
    let mut cases = table.map_or(vec![Case::maybe("its table isn't in the dumps")], |it| {
        on(&it.list("ports"), is_egress)
    });
    let mut step = None;
    for (field, value) in row.0.iter().map(|(field, value)| (field.as_str(), value.trim())) {
        let selected = match (field, value.to_uppercase().as_str()) {
            ("packet_action", "DROP") => step.replace(Step::End(Action::Deny)).and(None),
            ("packet_action", "FORWARD" | "COPY" | "DO_NOT_NAT" | "DISABLE_TRIM") => {
                step.replace(Step::Accept).and(None)
            }
            (
                "priority"
                | "counter"
                | "mirror_action"
                | "mirror_ingress_action"
                | "mirror_egress_action",
                _,
            ) => None,
            _ if field.ends_with("_action") => step
                .replace(Step::unmodelled(format!("it has the action {field} {value}")))
                .and(None),
            ("in_ports", _) => Some(on(&row.list(field), false)),
            ("out_port" | "out_ports", _) if is_egress => Some(on(&row.list(field), true)),
            _ if field.ends_with("_mask") => None,
            _ => Some(
                select(field, value, row)
                    .unwrap_or_else(|| vec![Case::maybe(format!("it matches on {field}"))]),
            ),
        };
        cases = selected.map_or(cases.clone(), |selected| both(&cases, &selected));
    }
    // Chips differ in whether a table for one family sees the other's packets.
    let [own, other] = match kind.as_str() {
        "L3" => [Family::V4, Family::V6],
        "L3V6" => [Family::V6, Family::V4],
        _ => return Some(Rule { id, cases, steps: vec![step?] }),
    };
    let other =
        Case { doubt: Some("its table is for the other address family".into()), ..other.into() };
    Some(Rule { id, cases: both(&cases, &[own.into(), other]), steps: vec![step?] })
}

/// `None` for a field that the model lacks.
fn select(field: &str, value: &str, row: &Row) -> Option<Vec<Case>> {
    let range = |field: Number| {
        value.split_once('-').and_then(|(first, last)| {
            Some(field.cases(u128::MAX, &[(number(first)?, number(last)?)]))
        })
    };
    let address = || -> Option<Option<Masked>> {
        let mask = row.0.get(&format!("{field}_mask"));
        mask.map_or(value.to_owned(), |mask| {
            format!("{}/{mask}", value.split('/').next().unwrap_or_default())
        })
        .parse()
        .ok()
        .map(Some)
    };
    Some(match field {
        "src_ip" | "src_ipv6" => vec![Match { src: address()?, ..Match::ANY }.into()],
        "dst_ip" | "dst_ipv6" => vec![Match { dst: address()?, ..Match::ANY }.into()],
        "ip_protocol" | "next_header" => Number::Proto.equal_to(value)?,
        "l4_src_port" => Number::Sport.equal_to(value)?,
        "l4_dst_port" => Number::Dport.equal_to(value)?,
        "l4_src_port_range" => range(Number::Sport)?,
        "l4_dst_port_range" => range(Number::Dport)?,
        "dscp" => Number::Dscp.equal_to(value)?,
        "tcp_flags" => {
            let (flags, mask) = masked_number(value)?;
            let is_tcp = [row.get("ip_protocol"), row.get("next_header")].contains(&"6");
            is_tcp
                .then(|| Vec::from_iter(holds(&[(flags, flags)], SYN & mask).then(Case::default)))?
        }
        "ether_type" => match number(&value.to_lowercase())? {
            0x0800 => vec![Family::V4.into()],
            0x86dd => vec![Family::V6.into()],
            _ => Vec::new(),
        },
        "ip_type" => match value.to_uppercase().as_str() {
            "ANY" | "IP" => vec![Case::default()],
            "IPV4ANY" | "NON_IPV6" => vec![Family::V4.into()],
            "IPV6ANY" | "NON_IPV4" => vec![Family::V6.into()],
            "NON_IP" | "ARP" | "ARP_REQUEST" | "ARP_REPLY" => Vec::new(),
            _ => return None,
        },
        _ => return None,
    })
}
