//! One line of `dump-flows`. See `ovs-fields(7)`.

use hopcheck_model::{Action, Family, Match, Name};

use super::actions::{self, FlowActions, register};
use super::switch::OpenFlowSwitch;
use super::tags::Tags;
use crate::policy::ranges::{Number, masked_number, number};
use crate::policy::{Case, ChainRule, Test, both};

const DEFAULT_PRIORITY: u16 = 32768;
/// These count a flow's use, or say when it ends.
const NO_MATCH: [&str; 16] = [
    "cookie",
    "duration",
    "n_packets",
    "n_bytes",
    "n_offload_packets",
    "n_offload_bytes",
    "importance",
    "idle_timeout",
    "hard_timeout",
    "idle_age",
    "hard_age",
    "send_flow_rem",
    "check_overlap",
    "reset_counts",
    "no_packet_counts",
    "no_byte_counts",
];

pub struct FlowEntry {
    pub table: usize,
    pub priority: u16,
    pub rule: ChainRule,
    /// As in [`FlowActions`].
    pub plain: Option<Action>,
    pub selects: bool,
    pub tags: Tags,
}

/// Each flow, or the line of one that can't be read.
pub fn parse(
    text: &str,
    switch: &mut OpenFlowSwitch,
) -> anyhow::Result<Vec<Result<FlowEntry, String>>> {
    let lines =
        text.lines().filter(|line| !line.trim().is_empty() && !line.contains("_FLOW reply"));
    let flows =
        Vec::from_iter(lines.map(|line| parse_line(line, switch).ok_or_else(|| line.to_owned())));
    if let Some(Err(first)) = flows.first().filter(|_| flows.iter().all(Result::is_err)) {
        anyhow::bail!("{:?} is not a flow; run `dump-flows` again", first.trim());
    }
    Ok(flows)
}

fn parse_line(line: &str, switch: &mut OpenFlowSwitch) -> Option<FlowEntry> {
    let (head, actions) = line.split_once("actions=")?;
    let (mut table, mut priority) = ("0", DEFAULT_PRIORITY);
    let (mut cases, mut words) = (vec![Case::default()], Vec::new());
    for word in actions::split(head.trim()) {
        match word.split_once('=').unwrap_or((word, "")) {
            ("table" | "table_id", name) => table = name,
            ("priority", number) => priority = number.parse().ok()?,
            (field, _) if NO_MATCH.contains(&field) => {}
            (field, value) => {
                words.push(word);
                let unknown = || vec![Case::maybe(format!("it matches on {field}"))];
                cases = both(&cases, &select(field, value, switch).unwrap_or_else(unknown));
            }
        }
    }
    let id =
        Name::from(format!("table {table} priority {priority} {}", words.join(",")).trim_end());
    let FlowActions { steps, plain, selects } = actions::read(&id, actions.trim(), switch);
    let tags = Tags::of(actions.trim(), switch);
    let (steps, plain) = ([tags.steps(), steps].concat(), plain.filter(|_| !tags.stacks()));
    Some(FlowEntry {
        table: switch.table(table),
        priority,
        rule: ChainRule { id, cases, steps },
        plain,
        selects,
        tags,
    })
}

/// `None` for a field that the model lacks.
fn select(field: &str, value: &str, switch: &OpenFlowSwitch) -> Option<Vec<Case>> {
    let family = if field.ends_with('6') { Family::V6 } else { Family::V4 };
    let protocol = |number| both(&[family.into()], &[Case::protocol(number)]);
    Some(match field {
        "ip" | "ipv6" => vec![family.into()],
        "icmp" => protocol(1),
        "icmp6" => protocol(58),
        "tcp" | "tcp6" => protocol(6),
        "udp" | "udp6" => protocol(17),
        "sctp" | "sctp6" => protocol(132),
        // Only IP is modelled.
        "arp" | "rarp" | "mpls" | "mplsm" => Vec::new(),
        "dl_type" | "eth_type" => match number(value)? {
            0x0800 => vec![Family::V4.into()],
            0x86dd => vec![Family::V6.into()],
            _ => Vec::new(),
        },
        "eth" => vec![Case::default()],
        // No host sends from a group's address.
        "dl_src" | "eth_src" => match (number(&format!("0x{}", value.get(..2)?))? & 1, value) {
            (1, _) => Vec::new(),
            (_, "00:00:00:00:00:00/01:00:00:00:00:00") => vec![Case::default()],
            _ => return None,
        },
        "nw_src" | "ip_src" | "ipv6_src" => {
            vec![Match { src: Some(value.parse().ok()?), ..Match::ANY }.into()]
        }
        "nw_dst" | "ip_dst" | "ipv6_dst" => {
            vec![Match { dst: Some(value.parse().ok()?), ..Match::ANY }.into()]
        }
        "nw_proto" | "ip_proto" => Number::Proto.equal_to(value)?,
        "tp_src" | "tcp_src" | "udp_src" | "sctp_src" => Number::Sport.equal_to(value)?,
        "tp_dst" | "tcp_dst" | "udp_dst" | "sctp_dst" => Number::Dport.equal_to(value)?,
        "ip_dscp" => Number::Dscp.equal_to(value)?,
        "nw_tos" => number(value).map(|it| Number::Dscp.cases(63, &[(it >> 2, it >> 2)]))?,
        "in_port" | "in_port_oxm" => vec![Case::arriving([switch.port(value)])],
        // Before a `ct` action, a packet has none of the flags.
        "ct_state" if value.starts_with(['+', '-']) => {
            Vec::from_iter((!value.contains('+')).then(Case::default))
        }
        _ => {
            let ((variable, shift, width), (value, mask)) =
                (register(field)?, masked_number(value)?);
            vec![Test::equals(variable, (mask & width) << shift, value << shift).into()]
        }
    })
}
