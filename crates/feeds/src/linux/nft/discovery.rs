//! Whether the chains let ARP and neighbour discovery through, without which nothing crosses a port.
//!
//! The chains are read once for each [`Message`], with the fields that it fixes as constants.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Family, Match, Name, Prefix, Stage, discovery_header};
use serde_json::Value;

use super::matching::NftComparison;
use super::{
    CT_MARK, CT_STATE, CT_STATUS, Hook, MARK, PacketSort, Ruleset, UNTRACKED, in_order, one_or_many,
};
use crate::device::{Address, Device, Interface, InterfaceKind, host};
use crate::policy::{Case, ChainExit, ChainRule, Condition, OWN, Packet, RuleStep, Test, Walk};

const ICMPV6: u16 = 58;

/// A question for a neighbour's link-layer address, or the answer.
#[derive(Clone, Copy)]
pub(super) struct Message {
    pub family: Family,
    is_question: bool,
}

impl Message {
    pub(super) fn new(family: Family, is_question: bool) -> Message {
        Message { family, is_question }
    }

    /// The headers of those that the hosts of a subnet send each other.
    pub(super) fn between_hosts(subnet: Prefix) -> Match {
        let hosts = Some(subnet.into());
        match subnet.family() {
            Family::V4 => Match { src: hosts, dst: hosts, ..Match::ANY },
            Family::V6 => Match { src: hosts, ..Case::protocol(ICMPV6).condition.matching },
        }
    }

    /// Whether it comes to the chains of this family of tables.
    pub(super) fn meets(self, tables: &str) -> bool {
        let own: &[&str] = if self.family == Family::V4 { &["arp"] } else { &["ip6", "inet"] };
        own.contains(&tables) || matches!(tables, "netdev" | "bridge")
    }

    /// Whether it has the header that an expression reads. `None` if it is like any other packet in that.
    pub(super) fn has(self, kind: &str, body: &Value) -> Option<bool> {
        let is_arp = self.family == Family::V4;
        match (kind, body["protocol"].as_str().or(body["key"].as_str()).unwrap_or_default()) {
            ("payload", "arp") => Some(is_arp),
            ("payload", "icmpv6") => Some(!is_arp),
            ("payload", "ether" | "vlan" | "") => None,
            ("payload" | "tcp option", _) | ("meta", "l4proto") if is_arp => Some(false),
            // The kernel sends them itself, from no user's socket.
            ("meta", "skuid" | "skgid") => Some(false),
            ("exthdr", _) if body.get("field").is_some() => Some(false),
            _ => None,
        }
    }

    /// `None` unless the comparison is of a field that is the same in all such messages.
    pub(super) fn passes(self, comparison: &NftComparison, hook: Hook) -> Option<bool> {
        let (kind, body) = comparison.left.as_object()?.iter().next()?;
        let field = match one_or_many(&body["flags"]) {
            [side] if kind == "fib" && body["result"] == "type" => side,
            _ => body.get("field").unwrap_or(&body["key"]),
        };
        let (field, arrives) = (field.as_str()?, hook < Hook::Forward);
        let of = body["protocol"].as_str().unwrap_or(kind);
        let (name, number): (_, u64) = match (of, field, self.family, self.is_question) {
            ("icmpv6", "type", _, true) => ("nd-neighbor-solicit", 135),
            ("icmpv6", "type", _, false) => ("nd-neighbor-advert", 136),
            ("icmpv6", "code", ..) => ("no-route", 0),
            ("ip6", "hoplimit", ..) => ("", 255),
            ("arp", "operation", _, true) => ("request", 1),
            ("arp", "operation", _, false) => ("reply", 2),
            ("arp", "htype", ..) => ("", 1),
            ("arp", "ptype", ..) => ("ip", 0x800),
            ("arp", "hlen", ..) => ("", 6),
            ("arp", "plen", ..) => ("", 4),
            ("ether", "type", Family::V4, _) | ("meta", "protocol", Family::V4, _) => {
                ("arp", 0x806)
            }
            ("meta", "pkttype", Family::V4, true) => ("broadcast", 1),
            ("meta", "pkttype", Family::V6, true) => ("multicast", 2),
            ("fib", "daddr", Family::V6, true) => ("multicast", 5),
            ("fib", "saddr" | "daddr", Family::V6, _) if arrives == (field == "daddr") => {
                ("local", 2)
            }
            ("fib", "saddr" | "daddr", Family::V6, _) => ("unicast", 1),
            _ => return None,
        };
        let is_it = |member: &&Value| match member["range"].as_array().map(Vec::as_slice) {
            Some([first, last]) => Some((first.as_u64()?..=last.as_u64()?).contains(&number)),
            _ => (member.is_string() || member.is_u64())
                .then(|| **member == name || **member == number),
        };
        let found =
            comparison.members.iter().map(is_it).collect::<Option<Vec<_>>>()?.contains(&true);
        let bound = || comparison.members.first()?.as_u64();
        match comparison.op {
            "==" | "in" => Some(found),
            "!=" => Some(!found),
            "<" => Some(number < bound()?),
            ">" => Some(number > bound()?),
            _ => None,
        }
    }

    /// Those that arrive by a port, or that the router sends by it.
    fn headers(self, port: &Interface, arrives: bool) -> Vec<Match> {
        let own = port.addresses.iter().filter(|it| it.subnet.family() == self.family);
        own.map(|it| discovery_header((it.ip, it.subnet), arrives, self.is_question)).collect()
    }
}

/// Those of IPv6's questions, or of its answers, that arrive by a port, or that the router sends by it.
pub fn discovery_headers(port: &Interface, arrives: bool, is_question: bool) -> Vec<Match> {
    Message { family: Family::V6, is_question }.headers(port, arrives)
}

/// Declares each port unmodelled for the families in which a chain may keep its neighbours from being found.
pub(super) fn doubt_ports(device: &mut Device, objects: &[Value]) -> anyhow::Result<()> {
    let mut blocked = BTreeMap::new();
    for (family, is_question) in Family::ALL.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for (port, rule) in dropping(device, objects, Message { family, is_question }, &[])? {
            blocked.entry((port, family)).or_insert(rule);
        }
    }
    for ((port, family), rule) in blocked {
        let what = if family == Family::V4 { "ARP" } else { "neighbour discovery" };
        let why = format!("{rule} may drop it, and then no packet crosses the port");
        device.doubt_neighbours(&port, family, &format!("{what} on {port}"), &why);
    }
    Ok(())
}

/// The ports on which the chains may give IPv6's questions or answers a mark, or drop them.
pub fn marking_discovery(device: &Device, objects: &[Value]) -> anyhow::Result<BTreeSet<Name>> {
    let mask = u32::MAX.into();
    let is_marked = Test { variable: MARK, mask, ranges: vec![(1, mask)] };
    let last = [ChainRule::new("mark", is_marked, [RuleStep::End(Action::Deny)])];
    let mut ports = BTreeSet::new();
    for is_question in [true, false] {
        let message = Message { family: Family::V6, is_question };
        ports.extend(dropping(device, objects, message, &last)?.into_iter().map(|it| it.0));
    }
    Ok(ports)
}

/// The ports on which a rule may drop the message, each with that rule. `last` come after the chains.
fn dropping(
    device: &Device,
    objects: &[Value],
    message: Message,
    last: &[ChainRule],
) -> anyhow::Result<Vec<(Name, Name)>> {
    let (mut bases, chains) = Ruleset::read(device, objects, PacketSort::Discovery(message))?;
    if bases.is_empty() {
        return Ok(Vec::new());
    }
    bases.retain(|it| it.hook != Hook::Forward);
    let hooks = in_order(&bases, PacketSort::Discovery(message), false);
    // The kernel tracks no connection for these.
    let untrack = [ChainRule::always("", [RuleStep::assign(CT_STATE, UNTRACKED)])];
    let ways = [(Stage::In, hooks.arriving), (Stage::Out, hooks.leaving)]
        .map(|(stage, rules)| (stage == Stage::In, [&untrack[..], &rules, last].concat()));
    let read = &BTreeSet::from([MARK, CT_MARK, CT_STATE, CT_STATUS]);
    let dropper = |name: &Name, port: &Interface| {
        let cases_tried = &Default::default();
        ways.iter().find_map(|(arrives, rules)| {
            let departure = (!arrives).then_some((name, &[][..]));
            let walk = Walk { chains: &chains, read, departure, cases_tried };
            let from = Case::arriving([if *arrives { name.clone() } else { OWN }]).condition;
            message.headers(port, *arrives).into_iter().find_map(|matching| {
                let packets = Condition { matching, ..from.clone() };
                let Ok(walked) = walk.run(rules, &packets, &Packet::default()) else {
                    return Some("the firewall".into());
                };
                let drops =
                    |exit: &ChainExit| matches!(exit, ChainExit::End(None | Some(Action::Deny)));
                // No neighbour sends from the router's own address.
                let own = port.addresses.iter().filter(|_| *arrives);
                let from_itself =
                    |it: &Address| Match { src: Some(host(it.ip).into()), ..Match::ANY };
                let mut passed = Vec::from_iter(own.map(from_itself).map(Condition::from));
                for entry in walked {
                    if !drops(&entry.then.0) {
                        passed.extend(entry.doubt.is_none().then_some(entry.condition));
                    } else if !passed.iter().any(|it| it.covers(&entry.condition)) {
                        return Some(entry.doubt.map_or(entry.id, |it| it.rule));
                    }
                }
                None
            })
        })
    };
    let ports = device.ports().filter(|(_, it)| it.kind == InterfaceKind::Port && !it.is_down);
    Ok(ports.filter_map(|(name, it)| Some((name.clone(), dropper(name, it)?))).collect())
}
