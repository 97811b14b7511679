//! The constants of nftables's JSON, as numbers.

use std::net::IpAddr;

use hopcheck_model::{Family, Prefix};
use serde_json::Value;

use crate::policy::ranges::{self, Ranges};

/// Says what the names of a field's values stand for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Type {
    Address,
    Protocol,
    Dscp,
    Number,
    Family,
    Ether,
    State,
    Status,
    Direction,
    TcpFlags,
    Cast,
}

pub(super) fn family(name: &str) -> Option<Family> {
    match name {
        "ip" | "ipv4" => Some(Family::V4),
        "ip6" | "ipv6" => Some(Family::V6),
        _ => None,
    }
}

pub(super) fn ip(value: &Value) -> Option<IpAddr> {
    value.as_str()?.parse().ok()
}

/// A member of a set, without its counter, comment or timeout.
pub(super) fn bare(member: &Value) -> &Value {
    member.get("elem").map_or(member, |it| &it["val"])
}

impl Type {
    /// A list, or an expression with `|`, is the union of some flags.
    pub fn number(self, value: &Value) -> Option<u128> {
        if let Some(flags) = value.as_array().or(value["|"].as_array()) {
            return flags.iter().try_fold(0, |all, flag| Some(all | self.number(flag)?));
        }
        let Some(name) = value.as_str() else {
            return value.as_u64().map(Into::into).filter(|_| self != Type::Address);
        };
        let place = |names: &[&str]| names.iter().position(|it| *it == name).map(|it| it as u128);
        let bit = |names: &[&str]| place(names).map(|it| 1 << it);
        match self {
            Type::Address => name.parse().ok().map(|it| Family::split(it).1),
            Type::Protocol => ranges::protocol(name),
            Type::Dscp => ranges::dscp(name),
            Type::Number => ranges::number(name),
            Type::Family | Type::Ether => match name {
                "arp" => Some(0x0806),
                "vlan" | "8021q" => Some(0x8100),
                "8021ad" => Some(0x88a8),
                _ => family(name).map(|it| self.of_family(it)),
            },
            Type::State => bit(&["invalid", "established", "related", "new", "", "", "untracked"]),
            Type::Status => bit(&[
                "expected",
                "seen-reply",
                "assured",
                "confirmed",
                "snat",
                "dnat",
                "",
                "",
                "",
                "dying",
            ]),
            Type::Direction => place(&["original", "reply"]),
            Type::TcpFlags => bit(&["fin", "syn", "rst", "psh", "ack", "urg", "ecn", "cwr"]),
            Type::Cast => {
                place(&["host", "broadcast", "multicast", "other"]).or(place(&["unicast"]))
            }
        }
    }

    pub fn of_family(self, family: Family) -> u128 {
        match (self, family) {
            (Type::Family, Family::V4) => 2,
            (Type::Family, Family::V6) => 10,
            (_, Family::V4) => 0x0800,
            (_, Family::V6) => 0x86dd,
        }
    }

    /// The first and last number that a value, a range or a prefix holds.
    pub fn range(self, value: &Value) -> Option<(u128, u128)> {
        if let Some(ends) = value.get("range") {
            return Some((self.range(&ends[0])?.0, self.range(&ends[1])?.1));
        }
        let prefix = match value.get("prefix") {
            Some(it) => format!("{}/{}", it["addr"].as_str()?, it["len"]),
            None if self == Type::Address => value.as_str()?.to_owned(),
            None => return self.number(value).map(|it| (it, it)),
        };
        prefix.parse::<Prefix>().ok().map(|it| (it.bits(), it.last()))
    }

    /// The values that compare so with the members, and the bits that are compared.
    pub fn compared(self, op: &str, members: &[&Value], is_set: bool) -> Option<(u128, Ranges)> {
        let all: Ranges = members.iter().map(|it| self.range(it)).collect::<Option<_>>()?;
        let is_flags = matches!(self, Type::State | Type::Status | Type::TcpFlags);
        let ranges = match (op, &all[..]) {
            ("in", &[(flags, _)]) if is_flags && !is_set => {
                return Some((flags, vec![(1, u128::MAX)]));
            }
            ("!", &[(flags, _)]) => return Some((flags, vec![(0, 0)])),
            ("==" | "in", _) => all,
            ("!=", _) => ranges::complement(all, u128::MAX),
            ("<=", &[(_, last)]) => vec![(0, last)],
            (">=", &[(first, _)]) => vec![(first, u128::MAX)],
            ("<", &[(first, _)]) => ranges::complement(vec![(first, u128::MAX)], u128::MAX),
            (">", &[(_, last)]) => ranges::complement(vec![(0, last)], u128::MAX),
            _ => return None,
        };
        Some((u128::MAX, ranges))
    }
}
