//! The ACLs of CONFIG_DB and APPL_DB. A table has no implicit deny, and its highest priority acts.

use std::collections::BTreeMap;

use hopcheck_model::{Action, Family, Masked, Match, Name, Prefix};

use super::acl_table::AclTable;
use super::database::{Database, DatabaseRow};
use super::layers::Layers;
use crate::policy::ranges::Number;
use crate::policy::{self, Case, ChainRule, Hooks, RuleStep, both};

/// The first packet of a TCP flow has only this flag.
const SYN: u128 = 2;
const HIGHEST_PRIORITY: u128 = 999_999;

/// One for each way in which a chip may combine the tables.
pub fn orders(layers: &Layers, applied: &Database, configured: &Database) -> Vec<Hooks> {
    let mut rows = BTreeMap::<&str, Vec<(&str, &DatabaseRow)>>::new();
    for (key, row) in configured.rows("ACL_RULE").chain(applied.rows("ACL_RULE_TABLE")) {
        rows.entry(key.split([':', '|']).next().unwrap_or_default()).or_default().push((key, row));
    }
    let mut tables = BTreeMap::<(bool, &str), Vec<(i64, ChainRule)>>::new();
    for (name, rows) in rows {
        let table = AclTable::read(name, layers, applied, configured);
        let table = table.as_ref();
        let is_for_the_cpu = table.is_some_and(|it| it.kind.eq_ignore_ascii_case("CTRLPLANE"));
        let steers = |field: &String| field.ends_with("_action") && !only_watches(field);
        if is_for_the_cpu || !rows.iter().any(|it| it.1.0.keys().any(steers)) {
            continue;
        }
        let read = |(key, row): (&str, &DatabaseRow)| {
            // STATE_DB's keys have CONFIG_DB's form.
            let state = configured.row("ACL_RULE_TABLE", &key.replacen(':', "|", 1));
            let (priority, mut rule, doubt) =
                rule(layers, format!("ACL {key}").into(), row, table)?;
            let doubt = match state.map(|it| it.get("status")) {
                Some("Active") => None,
                Some("Inactive") => return None,
                Some(status) => Some(format!("its status is {status:?}")),
                None => doubt,
            };
            rule.cases = both(&[doubt.map_or(Case::default(), Case::maybe)], &rule.cases);
            Some((priority, rule))
        };
        let is_egress = table.is_some_and(|it| it.is_egress);
        tables.insert((is_egress, name), rows.into_iter().filter_map(read).collect());
    }
    tables.retain(|_, rules| !rules.is_empty());
    let stage = |rules| ChainRule::always("", [RuleStep::Stage(policy::by_priority(rules))]);
    let of = |is_egress| tables.iter().filter(move |it| it.0.0 == is_egress).map(|it| it.1.clone());
    let hooks = |stages: &dyn Fn(bool) -> Vec<ChainRule>| Hooks {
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

fn only_watches(field: &str) -> bool {
    field.starts_with("mirror_")
}

/// With its priority, and why the chip may lack it. `None` if every release refuses it.
fn rule(
    layers: &Layers,
    id: Name,
    row: &DatabaseRow,
    table: Option<&AclTable>,
) -> Option<(i64, ChainRule, Option<String>)> {
    let (kind, is_egress) = table.map_or(("", false), |it| (it.kind, it.is_egress));
    let on = |names: &[&str], is_leaving: bool| {
        let case = |ports| if is_leaving { Case::leaving(ports) } else { Case::arriving(ports) };
        let [sure, unsure] = layers.ports_above(names);
        vec![
            case(sure),
            Case { doubt: Some("it is on some members of a VLAN or LAG".into()), ..case(unsure) },
        ]
    };
    let mut cases = table
        .map_or(vec![Case::maybe("its table isn't in the dumps")], |it| on(&it.ports, is_egress));
    let mut doubts = Vec::from_iter(table.and_then(|it| it.doubt.clone()));
    let (mut priority, mut steps, mut has_match) = (0, Vec::new(), false);
    for (field, whole) in row.0.iter().map(|(field, value)| (field.as_str(), value)) {
        let (value, refusal) = (whole.trim(), format!("SONiC may refuse its {field} {whole:?}"));
        let mut is_sure = value == whole;
        if field == "priority" {
            priority = integer(value, u32::MAX.into())?;
            is_sure &= priority <= HIGHEST_PRIORITY && value.parse::<u32>().is_ok();
        } else if field.ends_with("_action") {
            steps.push(match (field, value.to_uppercase().as_str()) {
                ("packet_action", "DROP") => RuleStep::End(Action::Deny),
                ("packet_action", "FORWARD" | "DO_NOT_NAT") => RuleStep::Accept,
                // These hide the rules beneath them, where the chip has them.
                ("packet_action", "COPY" | "DISABLE_TRIM") => {
                    is_sure = false;
                    RuleStep::Accept
                }
                _ if only_watches(field) => {
                    is_sure = false;
                    RuleStep::Accept
                }
                _ => RuleStep::unmodelled(format!("it has the action {field} {value}")),
            });
        } else {
            let is_physical = |name: &&str| {
                let device = layers.device;
                name.starts_with("Ethernet")
                    && !name.contains('.')
                    && (!device.lists_interfaces || device.interfaces.contains_key(*name))
            };
            let selected = match field {
                "in_ports" | "out_port" | "out_ports" if is_egress || field == "in_ports" => {
                    let names = row.list(field);
                    is_sure &= !names.is_empty() && names.iter().all(is_physical);
                    is_sure &= !value.contains(' ') && (field != "out_port" || names.len() == 1);
                    Some(on(&names, field != "in_ports"))
                }
                _ if field.ends_with("_mask") => Some(vec![Case::default()]),
                _ => select(field, value, row, kind),
            };
            let unknown = || vec![Case::maybe(format!("it matches on {field} {value}"))];
            (cases, has_match) = (both(&cases, &selected.unwrap_or_else(unknown)), true);
        }
        doubts.extend(table.filter(|_| field != "priority").and_then(|it| it.doubt_of(field)));
        doubts.extend((!is_sure).then_some(refusal));
    }
    let step = match &steps[..] {
        [] => return None,
        _ if !has_match => return None,
        [only] => only.clone(),
        _ => RuleStep::unmodelled("it has several actions"),
    };
    let families = match kind {
        "L3" | "MCLAG" => only(Family::V4, "its table is for the other address family"),
        "L3V6" => only(Family::V6, "its table is for the other address family"),
        _ => vec![Case::default()],
    };
    let rule = ChainRule { id, cases: both(&cases, &families), steps: vec![step] };
    Some((priority as i64, rule, doubts.into_iter().next()))
}

/// Chips differ in whether what is meant for one family sees the other's packets.
fn only(own: Family, why: &str) -> Vec<Case> {
    let case = |it| Case { doubt: (it != own).then(|| why.into()), ..Case::from(it) };
    Family::ALL.map(case).into()
}

/// As C reads it, so in octal after a 0.
fn integer(text: &str, top: u128) -> Option<u128> {
    let (digits, radix) = match text.strip_prefix("0x").or(text.strip_prefix("0X")) {
        Some(digits) => (digits, 16),
        None => (text, if text.starts_with('0') { 8 } else { 10 }),
    };
    u128::from_str_radix(digits, radix).ok().filter(|it| *it <= top)
}

/// `None` for a field that the model lacks, or a value that SONiC may refuse.
fn select(field: &str, value: &str, row: &DatabaseRow, kind: &str) -> Option<Vec<Case>> {
    let between = |field: Number, first: u128, last: u128| {
        (first <= last && last <= field.top()).then_some(())?;
        // A packet with no ports has port 0 here, and may have anything in a chip.
        let has_ports = match field {
            Number::Sport | Number::Dport if first == 0 => {
                vec![Case::protocol(6), Case::protocol(17), Case::maybe("it may have no ports")]
            }
            _ => vec![Case::default()],
        };
        Some(both(&has_ports, &field.cases(u128::MAX, &[(first, last)])))
    };
    let equal = |field: Number| integer(value, field.top()).and_then(|it| between(field, it, it));
    let range = |field: Number| {
        let (first, last) = value.split_once('-')?;
        between(field, first.parse().ok()?, last.parse().ok()?)
    };
    let six_bits = || {
        let (bits, mask) = value.split_once('/').unwrap_or((value, "63"));
        integer(mask, 63).and_then(|mask| Some((integer(bits, 63)? & mask, mask)))
    };
    let address = || -> Option<Option<Masked>> {
        let masked: Masked = match row.0.get(&format!("{field}_mask")) {
            Some(mask) => format!("{value}/{mask}").parse().ok()?,
            None => value.parse::<Prefix>().ok()?.into(),
        };
        ((masked.family == Family::V6) == field.ends_with('6')).then_some(Some(masked))
    };
    Some(match field {
        "src_ip" | "src_ipv6" => vec![Match { src: address()?, ..Match::ANY }.into()],
        "dst_ip" | "dst_ipv6" => vec![Match { dst: address()?, ..Match::ANY }.into()],
        "ip_protocol" | "next_header" if kind == "L3V6" => equal(Number::Proto)?,
        "ip_protocol" | "next_header" => {
            let family = if field == "ip_protocol" { Family::V4 } else { Family::V6 };
            both(&equal(Number::Proto)?, &only(family, "its field is the other address family's"))
        }
        "l4_src_port" => equal(Number::Sport)?,
        "l4_dst_port" => equal(Number::Dport)?,
        "l4_src_port_range" => range(Number::Sport)?,
        "l4_dst_port_range" => range(Number::Dport)?,
        "dscp" => six_bits().map(|(bits, mask)| Number::Dscp.cases(mask, &[(bits, bits)]))?,
        "tcp_flags" => {
            let (flags, mask) = six_bits()?;
            let mut protocols = ["ip_protocol", "next_header"].into_iter();
            protocols.any(|it| integer(row.get(it), 6) == Some(6)).then_some(())?;
            Vec::from_iter((flags == SYN & mask).then(Case::default))
        }
        "ether_type" => match integer(value, u16::MAX.into())? {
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
