//! The packets that one comparison in an nftables rule selects.

use hopcheck_model::{Family, Masked, Match, Name, Prefix};
use serde_json::Value;

use super::unasked::ESTABLISHED;
use super::values::{self, Type};
use super::{
    CT_MARK, CT_STATE, CT_STATUS, Hook, MARK, NEW, PacketSort, Ruleset, UNTRACKED, one_or_many,
};
use crate::device::{Device, DeviceRoute, LOCAL_TABLE, RouteTarget, host};
use crate::policy::ranges::{self, Number, holds};
use crate::policy::{Case, OWN, Test, both};
use crate::special_addresses::is_forwarded;

/// What the left side of a comparison reads.
enum LeftOperand {
    Address {
        is_source: bool,
        family: Family,
    },
    Number(Number),
    Family,
    State,
    Variable(Name),
    TcpFlags,
    Direction,
    /// What it is in the first packet of a flow.
    Constant(u128),
}

pub(super) struct NftComparison<'v> {
    pub left: &'v Value,
    pub op: &'v str,
    pub members: &'v [&'v Value],
    pub is_set: bool,
}

/// A name that ends in `*` stands for all that begin so.
pub(super) fn fits(pattern: &str, name: &str) -> bool {
    match (pattern.strip_suffix("\\*"), pattern.strip_suffix('*')) {
        (Some(start), _) => name.strip_suffix('*') == Some(start),
        (None, Some(start)) => name.starts_with(start),
        (None, None) => pattern == name,
    }
}

/// A bridge may track connections itself, and one that has left `postrouting` is confirmed.
fn tracks_as_routed(hook: Hook) -> bool {
    (Hook::Ingress..=Hook::Postrouting).contains(&hook)
}

fn field(left: &Value) -> Option<(LeftOperand, Type)> {
    let (payload, text) =
        (&left["payload"], |value: &Value| value.as_str().unwrap_or_default().to_owned());
    let protocol = text(&payload["protocol"]);
    let has_ports = matches!(protocol.as_str(), "th" | "tcp" | "udp" | "udplite" | "sctp" | "dccp");
    let (kind, object) = left.as_object()?.iter().next()?;
    let name = text(object.get("field").unwrap_or(&object["key"]));
    Some(match (kind.as_str(), name.as_str(), values::family(&protocol)) {
        _ if payload.get("tunnel").is_some() => return None,
        ("payload", "saddr" | "daddr", Some(family)) => {
            (LeftOperand::Address { is_source: name == "saddr", family }, Type::Address)
        }
        ("payload", "saddr ip" | "daddr ip", _) => (
            LeftOperand::Address { is_source: name == "saddr ip", family: Family::V4 },
            Type::Address,
        ),
        ("payload", "protocol" | "nexthdr", Some(_)) | ("meta", "l4proto", _) => {
            (LeftOperand::Number(Number::Proto), Type::Protocol)
        }
        ("payload", "dscp", Some(_)) => (LeftOperand::Number(Number::Dscp), Type::Dscp),
        ("payload", "sport", _) if has_ports => (LeftOperand::Number(Number::Sport), Type::Number),
        ("payload", "dport", _) if has_ports => (LeftOperand::Number(Number::Dport), Type::Number),
        ("payload", "flags", _) if protocol == "tcp" => (LeftOperand::TcpFlags, Type::TcpFlags),
        ("payload", "type", _) if protocol == "ether" => (LeftOperand::Family, Type::Ether),
        ("meta", "protocol", _) => (LeftOperand::Family, Type::Ether),
        ("meta", "nfproto", _) => (LeftOperand::Family, Type::Family),
        ("meta", "mark", _) => (LeftOperand::Variable(MARK), Type::Number),
        ("meta", "pkttype", _) => (LeftOperand::Constant(0), Type::Cast),
        ("ct", "state", _) => (LeftOperand::State, Type::State),
        ("ct", "status", _) => (LeftOperand::Variable(CT_STATUS), Type::Status),
        ("ct", "mark", _) => (LeftOperand::Variable(CT_MARK), Type::Number),
        ("ct", "direction", _) => (LeftOperand::Direction, Type::Direction),
        ("numgen", ..) if object["mod"] == 1 => {
            (LeftOperand::Constant(object["offset"].as_u64().unwrap_or(0).into()), Type::Number)
        }
        _ => return None,
    })
}

impl Ruleset<'_> {
    /// The packets for which an expression has a value. For any other, its rule ends there.
    pub(super) fn having(&self, expression: &Value, hook: Hook) -> Vec<Case> {
        let all = |parts: &[Value]| {
            parts.iter().fold(vec![Case::default()], |all, it| both(&all, &self.having(it, hook)))
        };
        let Some((kind, body)) = expression.as_object().and_then(|it| it.iter().next()) else {
            return vec![Case::default()];
        };
        if let Some(has_it) = self.reading.message().and_then(|it| it.has(kind, body)) {
            return Vec::from_iter(has_it.then(Case::default));
        }
        let (key, has_field) = (
            body["key"].as_str().unwrap_or_default(),
            body.get("name").is_none() || body.get("field").is_some(),
        );
        let unsure =
            || Case::maybe(format!("it reads {}", expression.to_string().replace('"', "")));
        let tracked = Case::from(Test::equals(CT_STATE, u128::MAX, NEW));
        let protocol = body["protocol"].as_str().filter(|_| body.get("tunnel").is_none());
        let of = |case: Case| both(&[case], &[unsure()]);
        vec![match (kind.as_str(), key) {
            ("concat" | "&" | "|" | "^" | "<<" | ">>" | "range", _) => {
                return all(one_or_many(body));
            }
            ("jhash", _) => return self.having(&body["expr"], hook),
            ("prefix" | "numgen" | "symhash" | "fib", _) => Case::default(),
            ("ct", _) if !tracks_as_routed(hook) => unsure(),
            ("ct", "state") => Case::default(),
            ("ct", "status" | "mark" | "direction" | "zone" | "id" | "protocol" | "l3proto") => {
                tracked
            }
            ("ct", _) => return of(tracked),
            ("meta", "length" | "protocol" | "nfproto" | "l4proto" | "priority" | "mark")
            | ("meta", "iif" | "iifname" | "oif" | "oifname" | "pkttype" | "cpu" | "random")
            | ("meta", "time" | "day" | "hour" | "ipsec" | "secmark") => Case::default(),
            ("rt", "mtu") if matches!(hook, Hook::Forward | Hook::Postrouting) => Case::default(),
            // Asking whether it is there never fails.
            ("tcp option", _) if !has_field => Case::default(),
            ("tcp option", _) => return of(Case::protocol(6)),
            // A packet that is routed by its destination has no routing header.
            ("exthdr", _) if has_field && body["name"] == "rt" => return Vec::new(),
            ("exthdr", _) if has_field => return of(Family::V6.into()),
            ("payload", _) => match protocol.unwrap_or_default() {
                // Its frames are not IP.
                "arp" => return Vec::new(),
                "th" => Case::default(),
                // The router's own packets have no frame yet.
                "ether" if hook != Hook::Postrouting => Case::default(),
                name => match (values::family(name), ranges::protocol(name)) {
                    (Some(family), _) => family.into(),
                    // nft adds the family of these, and doesn't list it.
                    (_, Some(number @ (1 | 2 | 58))) => return of(Case::protocol(number as u16)),
                    (_, Some(number)) => Case::protocol(number as u16),
                    _ => unsure(),
                },
            },
            _ => unsure(),
        }]
    }

    /// Less the conditions that the left side implies.
    pub(super) fn compare(&self, comparison: &NftComparison, hook: Hook) -> Vec<Case> {
        if let Some(passes) = self.reading.message().and_then(|it| it.passes(comparison, hook)) {
            return Vec::from_iter(passes.then(Case::default));
        }
        let cases = match comparison.left["meta"]["key"].as_str() {
            Some(key @ ("iif" | "iifname" | "oif" | "oifname")) => {
                by_interface(self.device, key, comparison, hook)
            }
            _ if comparison.left.get("fib").is_some() => by_address_type(self.device, comparison),
            _ if !tracks_as_routed(hook) && comparison.left.to_string().contains("\"ct\"") => None,
            _ => by_number(comparison, self.reading),
        };
        cases.unwrap_or_else(|| {
            vec![Case::maybe(format!(
                "it matches on {}",
                comparison.left.to_string().replace('"', "")
            ))]
        })
    }
}

fn by_number(
    &NftComparison { left, op, members, is_set }: &NftComparison,
    reading: PacketSort,
) -> Option<Vec<Case>> {
    let (field, kind) = field(left.get("&").map_or(left, |it| &it[0]))?;
    let (tested, ranges) = kind.compared(op, members, is_set)?;
    let mask = tested & left.get("&").map_or(Some(u128::MAX), |it| kind.number(&it[1]))?;
    let passes = |value: u128| holds(&ranges, value & mask);
    Some(match field {
        LeftOperand::Number(number) => number.cases(mask, &ranges),
        LeftOperand::Constant(value) => Vec::from_iter(passes(value).then(Case::default)),
        LeftOperand::Direction => {
            let direction = matches!(reading, PacketSort::Reply(_)).into();
            Vec::from_iter(passes(direction).then(Case::default))
        }
        LeftOperand::TcpFlags => {
            const SYN: u128 = 0x02;
            const ACK: u128 = 0x10;
            let flags = if matches!(reading, PacketSort::OneWay { .. }) { ACK } else { SYN };
            Vec::from_iter(passes(flags).then(Case::default))
        }
        LeftOperand::Family => Family::ALL
            .into_iter()
            .filter(|&it| passes(kind.of_family(it)))
            .map(Case::from)
            .collect(),
        LeftOperand::Variable(variable) => vec![Test { variable, mask, ranges }.into()],
        LeftOperand::State => {
            // In every reading, the variable has `NEW` for a packet that is tracked.
            let tracked = match reading {
                PacketSort::Later(state) => state,
                PacketSort::Reply(_) => ESTABLISHED,
                _ => NEW,
            };
            let states = [(0, 1), (NEW, tracked), (UNTRACKED, UNTRACKED)].into_iter();
            let states = states.filter(|it| passes(it.1)).map(|it| it.0);
            let ranges = Vec::from_iter(states.map(|it| (it, it)));
            Vec::from_iter(
                (!ranges.is_empty())
                    .then(|| Test { variable: CT_STATE, mask: u128::MAX, ranges }.into()),
            )
        }
        LeftOperand::Address { is_source, family } => {
            let all: Vec<Masked> = match (left.get("&"), op, members) {
                (None, ..) => ranges
                    .iter()
                    .flat_map(|&it| ranges::prefixes(family, it))
                    .map(Masked::from)
                    .collect(),
                (_, "==", [only]) => {
                    let bits = kind.number(only)?;
                    Vec::from_iter((bits & mask == bits).then(|| Masked::new(family, bits, mask)))
                }
                (_, "!=", [only]) => {
                    let bits = kind.number(only).filter(|&it| it & mask == it)?;
                    let differing = (0..128).map(|it| 1 << it).filter(|bit| mask & bit != 0);
                    differing.map(|bit| Masked::new(family, !bits, bit)).collect()
                }
                _ => return None,
            };
            all.into_iter().map(|it| address(is_source, it)).collect()
        }
    })
}

fn address(is_source: bool, masked: Masked) -> Case {
    let (dst, src) = if is_source { (None, Some(masked)) } else { (Some(masked), None) };
    Match { dst, src, ..Match::ANY }.into()
}

fn is_negated(op: &str) -> Option<bool> {
    matches!(op, "==" | "in" | "!=").then_some(op == "!=")
}

fn by_interface(
    device: &Device,
    key: &str,
    comparison: &NftComparison,
    hook: Hook,
) -> Option<Vec<Case>> {
    let (is_negated, is_arrival) = (is_negated(comparison.op)?, key.starts_with('i'));
    // A number is that of a device which is gone.
    let present = comparison.members.iter().filter(|it| !it.is_number());
    let patterns: Vec<&str> = present.map(|it| it.as_str()).collect::<Option<_>>()?;
    let passes = |name: &str| patterns.iter().any(|it| fits(it, name)) != is_negated;
    let is_bridged = matches!(
        hook,
        Hook::BridgePrerouting
            | Hook::BridgeInput
            | Hook::BridgeForward
            | Hook::BridgeOutput
            | Hook::BridgePostrouting
    );
    match (is_arrival, hook) {
        (true, Hook::Output) => return Some(Vec::from_iter(is_negated.then(Case::default))),
        (_, Hook::BridgeForward) => {}
        // Kernels differ in whether they still know it.
        (true, _) if hook > Hook::Forward => return None,
        (false, _) if hook < Hook::Forward => {
            return Some(Vec::from_iter(is_negated.then(Case::default)));
        }
        _ => {}
    }
    let (mut sure, mut unsure) = (Vec::new(), Vec::new());
    for (name, interface) in &device.interfaces {
        let names: Vec<&Name> = match hook {
            _ if is_bridged => device.members(interface.parent.as_ref().unwrap_or(name)).collect(),
            Hook::Ingress | Hook::InetIngress | Hook::Egress => {
                [name].into_iter().chain(device.members(name)).chain(&interface.parent).collect()
            }
            // In a VRF, some hooks see the VRF's own device, and some are passed twice.
            _ => [name]
                .into_iter()
                .chain(interface.vrf.as_ref().filter(|it| device.interfaces.contains_key(*it)))
                .collect(),
        };
        match names.iter().filter(|it| passes(it)).count() {
            0 => {}
            count if count == names.len() => sure.push(name.clone()),
            _ => unsure.push(name.clone()),
        }
    }
    sure.extend((is_arrival && is_negated).then_some(OWN));
    let case = |ports| if is_arrival { Case::arriving(ports) } else { Case::leaving(ports) };
    let doubt = Some("it names a device above or beneath the routed port".into());
    Some(both(&[case(sure), Case { doubt, ..case(unsure) }], &[Case::default()]))
}

/// `fib daddr type local` asks whether the packet is for the router itself.
fn by_address_type(device: &Device, comparison: &NftComparison) -> Option<Vec<Case>> {
    let fib = &comparison.left["fib"];
    let is_source = match one_or_many(&fib["flags"]) {
        [only] if fib["result"] == "type" && device.vrfs().len() == 1 => only == "saddr",
        _ => return None,
    };
    let is_local = |it: &&Value| {
        it.as_str()
            .filter(|it| matches!(*it, "local" | "broadcast" | "multicast"))
            .map(|it| it == "local")
    };
    let names_local =
        comparison.members.iter().map(is_local).collect::<Option<Vec<bool>>>()?.contains(&true);
    // IPv4 asks only the table `local`, and IPv6 makes a whole lookup.
    let is_odd = |it: &DeviceRoute| {
        (it.table == LOCAL_TABLE) != (it.target == RouteTarget::Deliver) && is_forwarded(it.dst)
    };
    let has_rules = device
        .route_rules
        .get(&Family::V6)
        .is_some_and(|it| it.len() != 2 || !it.iter().all(|it| it.is_for_all()));
    (!has_rules && !device.routes.iter().any(is_odd)).then_some(())?;
    let routes = device.routes.iter().filter(|it| it.table == LOCAL_TABLE);
    let local = Vec::from_iter(
        routes.map(|it| it.dst).chain(device.addresses().map(host)).filter(|_| names_local),
    );
    let mut cases = Vec::new();
    for family in Family::ALL {
        let mut own = Vec::from_iter(
            local.iter().filter(|it| it.family() == family).map(|it| (it.bits(), it.last())),
        );
        own.sort_unstable();
        own.dedup();
        let own = if is_negated(comparison.op)? { ranges::complement(own, u128::MAX) } else { own };
        cases.extend(
            own.into_iter()
                .flat_map(|it| ranges::prefixes(family, it))
                .map(|it: Prefix| address(is_source, it.into())),
        );
    }
    Some(cases)
}
