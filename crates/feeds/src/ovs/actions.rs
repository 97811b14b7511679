//! What a flow's actions, and the groups that they name, do to a packet. See `ovs-actions(7)`.

use std::net::{IpAddr, Ipv4Addr};

use hopcheck_model::{Action, Family, Fields, Name, PortSet};

use super::switch::{GroupBucket, OpenFlowSwitch};
use super::{MISSED, TOUCHED};
use crate::device::dead_port;
use crate::policy::ranges::number;
use crate::policy::{Case, ChainRule, RuleStep, Value};

pub const DEEPEST_GROUP: usize = 32;
/// These act on the frame, on its queue, or on later packets.
const HARMLESS: [&str; 23] = [
    "drop",
    "dec_ttl",
    "mod_nw_ttl",
    "mod_nw_ecn",
    "mod_dl_src",
    "mod_dl_dst",
    "mod_vlan_vid",
    "mod_vlan_pcp",
    "set_vlan_vid",
    "set_vlan_pcp",
    "push_vlan",
    "pop_vlan",
    "strip_vlan",
    "set_queue",
    "pop_queue",
    "note",
    "sample",
    "learn",
    "fin_timeout",
    "clear_actions",
    "ct_clear",
    "set_nw_ttl",
    "set_nw_ecn",
];
/// Flows that match on these are in doubt anyway.
const FRAME_FIELDS: [&str; 12] = [
    "eth_src",
    "eth_dst",
    "vlan_vid",
    "vlan_pcp",
    "vlan_tci",
    "nw_ttl",
    "nw_ecn",
    "NXM_OF_ETH_SRC",
    "NXM_OF_ETH_DST",
    "NXM_OF_VLAN_TCI",
    "OXM_OF_VLAN_VID",
    "NXM_NX_IP_TTL",
];

#[derive(Default)]
pub struct FlowActions {
    pub steps: Vec<RuleStep>,
    /// The one action that they come to, if they only send the packet on or drop it.
    pub plain: Option<Action>,
    /// Whether they choose one of several ports.
    pub selects: bool,
}

/// The ports that a group sends by, and whether it picks one of them.
type Sent = (Vec<Name>, bool);

/// Splits at the commas that are outside parentheses and quotes.
pub fn split(text: &str) -> impl Iterator<Item = &str> {
    let (mut depth, mut is_quoted) = (0, false);
    let parts = text.split(move |c| {
        is_quoted ^= c == '"';
        depth += i32::from(c == '(') - i32::from(c == ')');
        (c == ',' || c == ' ') && depth == 0 && !is_quoted
    });
    parts.filter(|it| !it.is_empty())
}

pub fn verb(action: &str) -> (&str, &str) {
    action.split_once([':', '(']).unwrap_or((action, ""))
}

/// Flows are read as if no frame came from a group's address.
fn may_send_from_a_group(action: &str) -> bool {
    let (verb, rest) = verb(action);
    let (value, field) = rest.split_once("->").unwrap_or((rest, verb));
    let first_octet = match verb {
        "load" => number(value).map(|it| it >> 40),
        _ => value.get(..2).and_then(|it| number(&format!("0x{it}"))),
    };
    matches!(field.split('[').next(), Some("mod_dl_src" | "eth_src" | "NXM_OF_ETH_SRC"))
        && first_octet.is_some_and(|it| it & 1 == 1)
}

/// The actions that may decide a packet's fate.
fn acting(text: &str) -> impl Iterator<Item = &str> {
    split(text).filter(|it| !is_harmless(it))
}

fn is_harmless(action: &str) -> bool {
    let written = action.rsplit_once("->").map(|it| it.1.split('[').next().unwrap_or_default());
    match verb(action).0 {
        _ if may_send_from_a_group(action) => false,
        "set_field" | "load" | "move" => written.is_some_and(|it| FRAME_FIELDS.contains(&it)),
        "learn" if action.contains("result_dst") => false,
        verb => HARMLESS.contains(&verb),
    }
}

pub fn read(id: &Name, text: &str, switch: &mut OpenFlowSwitch) -> FlowActions {
    let all = Vec::from_iter(acting(text));
    let mut actions =
        FlowActions { plain: all.is_empty().then_some(Action::Deny), ..FlowActions::default() };
    let touch = || RuleStep::assign(TOUCHED, 1);
    for (index, action) in all.iter().enumerate() {
        let mut send = |sent: Action| {
            actions.plain = (all.len() == 1).then(|| sent.clone());
            vec![RuleStep::Output(sent), touch()]
        };
        let unmodelled = |why: String| vec![RuleStep::unmodelled(why)];
        let steps = match verb(action) {
            ("output" | "enqueue", port) if !port.contains(['[', '(', '=']) => {
                let port = if action.starts_with("enqueue") {
                    port.split(':').next().unwrap_or(port)
                } else {
                    port
                };
                send(Action::Ports([switch.output(port, false)].into_iter().collect()))
            }
            ("LOCAL", _) => send(switch.local()),
            ("group", group) => match sent_by(group, switch, false, 0) {
                Ok((ports, selects)) => {
                    let ports = PortSet::from_iter(ports);
                    let plain = send(Action::Ports(ports.clone()));
                    actions.selects = selects && ports.len() > 1;
                    if actions.selects { with_lost_share(id, &ports, plain) } else { plain }
                }
                Err(why) => unmodelled(why),
            },
            ("goto_table", table) => vec![RuleStep::Goto(switch.table(table))],
            ("resubmit", arguments)
                if let Some(table) = arguments
                    .strip_prefix(',')
                    .and_then(|it| it.strip_suffix(')'))
                    .filter(|it| !it.contains(',')) =>
            {
                let call = RuleStep::Call(switch.table(table));
                if index + 1 == all.len() {
                    vec![call]
                } else {
                    vec![touch(), call, RuleStep::assign(MISSED, 0)]
                }
            }
            ("exit", _) => vec![RuleStep::Emit(Action::Deny)],
            _ => write(action).map_or_else(
                || unmodelled(format!("it has the action {action:?}")),
                |step| vec![step],
            ),
        };
        actions.steps.extend(steps);
    }
    actions.steps.push(RuleStep::Return);
    actions
}

/// OpenFlow skips output to the port that a packet came in on, so that bucket's share is lost.
fn with_lost_share(id: &Name, ports: &PortSet, otherwise: Vec<RuleStep>) -> Vec<RuleStep> {
    let arriving_by = |arrival: &str| {
        let ports = ports.iter().map(|it| if it == arrival { dead_port(it) } else { it.into() });
        let steps = [
            RuleStep::Output(Action::Ports(ports.collect())),
            RuleStep::assign(TOUCHED, 1),
            RuleStep::Break,
        ];
        ChainRule::new(id.clone(), Case::arriving([arrival.into()]), steps)
    };
    vec![RuleStep::Block(
        ports.iter().map(arriving_by).chain([ChainRule::always(id.clone(), otherwise)]).collect(),
    )]
}

fn output_of(bucket: &GroupBucket, switch: &OpenFlowSwitch) -> Option<Name> {
    acting(&bucket.actions).map(verb).find(|it| it.0 == "output").map(|it| switch.port(it.1))
}

fn sent_by(
    id: &str,
    switch: &OpenFlowSwitch,
    is_shared: bool,
    depth: usize,
) -> Result<Sent, String> {
    let group = switch
        .groups
        .get(id)
        .filter(|_| depth < DEEPEST_GROUP)
        .ok_or_else(|| format!("its group {id} isn't in the dump"))?;
    let (mut live, is_select) = (Vec::new(), group.kind == "select");
    for (bucket, count) in group.buckets.iter().zip(1..) {
        let is_watched = is_select || group.kind == "ff";
        let (watch, output) = (bucket.watch_port.clone(), output_of(bucket, switch));
        // The model leaves out a port that is down. So does a group that watches it, and has no spare.
        let follows = !is_shared
            && (bucket.is_live, &watch) == (Some(true), &output)
            && (is_select || count == group.buckets.len());
        let ports = [watch.filter(|_| is_watched), output.filter(|_| is_select || is_shared)];
        switch.watched.borrow_mut().extend(ports.into_iter().flatten().filter(|_| !follows));
        if !is_watched
            || bucket.is_live.ok_or("the dumps don't tell whether a bucket of its group is live")?
        {
            live.push(bucket);
        }
        if group.kind == "ff" && !live.is_empty() {
            break;
        }
    }
    match group.kind.as_str() {
        "select" if !live.is_empty() && !live.iter().any(|it| it.has_weight) => {
            return Err("no live bucket of its group has a weight".into());
        }
        "select" => live.retain(|it| it.has_weight),
        "all" | "indirect" | "ff" => {}
        other => return Err(format!("its group's type is {other:?}")),
    }
    let (mut ports, mut selects, is_shared) = (Vec::new(), is_select, is_shared || is_select);
    for bucket in live {
        let actions = Vec::from_iter(acting(&bucket.actions).map(verb));
        match actions[..] {
            [] => ports.extend(is_shared.then(|| dead_port("a bucket that drops"))),
            [("output", port)] if !port.contains(['[', '(']) => {
                ports.push(switch.output(port, is_shared))
            }
            [("group", inner)] => {
                let (inner, picks) = sent_by(inner, switch, is_shared, depth + 1)?;
                ports.extend((inner.is_empty() && is_shared).then(|| dead_port("an empty group")));
                ports.extend(inner);
                selects |= picks;
            }
            _ => return Err(format!("a bucket of its group does {:?}", bucket.actions)),
        }
    }
    Ok((ports, selects))
}

/// A field's name as a match has it, and what is in its brackets.
fn field_and_bits(text: &str) -> (String, &str) {
    let (field, bits) = text
        .split_once('[')
        .map_or((text, ""), |(field, bits)| (field, bits.trim_end_matches(']')));
    let name = field.to_lowercase();
    let prefixes = ["nxm_nx_", "nxm_of_", "oxm_of_pkt_", "oxm_of_"];
    let name = prefixes.iter().find_map(|it| name.strip_prefix(it)).unwrap_or(&name);
    (if field.starts_with("OXM_OF_PKT_REG") { format!("x{name}") } else { name.to_owned() }, bits)
}

/// As [`register`], for some of a register's bits.
fn register_bits(text: &str) -> Option<(Name, u32, u128)> {
    let (name, bits) = field_and_bits(text);
    let (variable, shift, width) = register(&name)?;
    let (first, last) = match bits.split_once("..").unwrap_or((bits, bits)) {
        ("", _) => (0, 127),
        (first, last) => (first.parse().ok()?, last.parse().ok()?),
    };
    let mask = width & u128::MAX.checked_shl(first)? & u128::MAX >> 127u32.checked_sub(last)?;
    (mask != 0).then(|| (variable, shift + first, mask << shift))
}

/// An action that writes a register, or a constant into a field of the header.
fn write(action: &str) -> Option<RuleStep> {
    let (value, field) = match verb(action) {
        ("set_field" | "load" | "move", rest) => rest.split_once("->")?,
        ("write_metadata", value) => (value, "metadata"),
        (verb, value) => (value, verb.strip_prefix("mod_")?),
    };
    if let Some((variable, first, mask)) =
        register_bits(field).filter(|it| !it.0.starts_with("ct_"))
    {
        let (mask, value) = match (verb(action).0, value.split_once('/')) {
            ("move", _) => match register_bits(value) {
                Some((source, from, _)) => (mask, Value::Moved(source, (128 + first - from) % 128)),
                None => (mask, Value::Unknown),
            },
            (_, Some((value, own))) => {
                (mask & number(own)? << first, Value::Constant(number(value)? << first))
            }
            (_, None) => (mask, Value::Constant(number(value)? << first)),
        };
        return Some(RuleStep::Assign { variable, mask, value });
    }
    let (name, bits) = field_and_bits(field);
    bits.is_empty().then_some(())?;
    let v4 = || Some(IpAddr::from(Ipv4Addr::from(u32::try_from(number(value)?).ok()?)));
    let (address, port) = (value.parse().ok(), number(value).and_then(|it| u16::try_from(it).ok()));
    let none = Fields::default();
    let set = match name.as_str() {
        "nw_src" | "ip_src" => Fields { src: Some(address.or_else(v4)?), ..none },
        "nw_dst" | "ip_dst" => Fields { dst: Some(address.or_else(v4)?), ..none },
        "ipv6_src" => Fields { src: Some(address?), ..none },
        "ipv6_dst" => Fields { dst: Some(address?), ..none },
        "tp_src" | "tcp_src" | "udp_src" | "sctp_src" => Fields { sport: Some(port?), ..none },
        "tp_dst" | "tcp_dst" | "udp_dst" | "sctp_dst" => Fields { dport: Some(port?), ..none },
        "nw_tos" | "ip_tos" => Fields { dscp: Some((port? >> 2) as u8 & 63), ..none },
        "ip_dscp" => Fields { dscp: Some(port? as u8 & 63), ..none },
        _ => return None,
    };
    // The `mod_` actions need no match on what they write, and pass over a packet that lacks it.
    let having = match set.src.or(set.dst) {
        Some(address) => vec![Family::split(address).0.into()],
        None if set.dscp.is_some() => vec![Case::default()],
        None => [6, 17, 132].map(Case::protocol).into(),
    };
    Some(RuleStep::Block(vec![ChainRule {
        id: Name::default(),
        cases: having,
        steps: vec![RuleStep::Set(set), RuleStep::assign(TOUCHED, 1)],
    }]))
}

/// The variable that holds a register, its lowest bit there, and its mask. Each wider register is
/// made of narrower ones, the first highest.
pub fn register(name: &str) -> Option<(Name, u32, u128)> {
    let part = |prefix: &str, width: u32| {
        let (index, count) = (name.strip_prefix(prefix)?.parse::<u32>().ok()?, 128 / width);
        Some((
            format!("xxreg{}", index / count).into(),
            width * (count - 1 - index % count),
            u128::MAX >> (128 - width),
        ))
    };
    // Only `ct` and `conjunction` would write some of these, and both are unmodelled.
    let is_whole =
        matches!(name, "metadata" | "pkt_mark" | "conj_id" | "ct_zone" | "ct_mark" | "ct_label");
    is_whole
        .then(|| (name.into(), 0, u128::MAX))
        .or_else(|| part("reg", 32).or(part("xreg", 64)).or(part("xxreg", 128)))
}
