//! The packets that one nftables `match` statement selects.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Family, Interval, Masked, Match, Name, Prefix};
use serde_json::Value;

use super::nft::{Key, key};
use crate::device::Interface;
use crate::policy::{Condition, both};

pub struct Scope<'a> {
    pub ports: &'a BTreeSet<Name>,
    pub interfaces: &'a BTreeMap<Name, Interface>,
    pub sets: BTreeMap<Key<'a>, &'a Value>,
}

/// `None` if the model can't tell which packets those are.
pub fn conditions(statement: &Value, rule: &Value, scope: &Scope) -> Option<Vec<Condition>> {
    let (left, op) = (&statement["left"], statement["op"].as_str()?);
    let values = values(&statement["right"], rule, scope)?;
    let negated = op == "!=";
    let is_equality = matches!(op, "==" | "!=" | "in");
    let numeric = |any: Interval, set: fn(Interval) -> Match| {
        Some(
            intervals(&values, op, any)?
                .into_iter()
                .map(|it| Condition::from(set(it)))
                .collect::<Vec<_>>(),
        )
    };
    let proto = |proto| Match { proto, ..Match::ANY };
    let payload = &left["payload"];
    let protocol = payload["protocol"].as_str().unwrap_or_default();
    let selected = match payload["field"]
        .as_str()
        .or(left["meta"]["key"].as_str())
        .or(left["ct"]["key"].as_str())?
    {
        _ if payload.get("tunnel").is_some() => return None,
        _ if left.get("ct").is_some() && left["ct"]["key"] != "state" => return None,
        "state" => Vec::from_iter(
            (values.iter().any(|it| *it == "new") != negated).then(Condition::default),
        ),
        "l4proto" | "nexthdr" => numeric(Interval::ANY_PROTO, proto)?,
        "protocol" if protocol == "ip" => numeric(Interval::ANY_PROTO, proto)?,
        "sport" => numeric(Interval::ANY_PORT, |sport| Match { sport, ..Match::ANY })?,
        "dport" => numeric(Interval::ANY_PORT, |dport| Match { dport, ..Match::ANY })?,
        "dscp" => numeric(Interval::ANY_DSCP, |dscp| Match { dscp, ..Match::ANY })?,
        "nfproto" | "protocol" if is_equality => {
            let named = |family: &Family| {
                values
                    .iter()
                    .any(|it| family_named(it.as_str().unwrap_or_default()) == Some(*family))
            };
            Family::ALL
                .into_iter()
                .filter(|it| named(it) != negated)
                .map(Condition::family)
                .collect()
        }
        field @ ("saddr" | "daddr") if is_equality => {
            let matching = |it: Prefix| match field {
                "saddr" => Match { src: Some(Masked::from(it)), ..Match::ANY },
                _ => Match { dst: Some(Masked::from(it)), ..Match::ANY },
            };
            prefixes(&values, family_named(protocol)?, negated)?
                .into_iter()
                .map(|it| matching(it).into())
                .collect()
        }
        field @ ("iifname" | "iif" | "oifname" | "oif") if is_equality => {
            let names: Vec<&str> = values.iter().map(|it| it.as_str()).collect::<Option<_>>()?;
            let is_named = |name: &str| {
                names.iter().any(|it| {
                    it.strip_suffix('*').map_or(*it == name, |start| name.starts_with(start))
                })
            };
            // In a VRF, these hooks see the VRF's own device.
            let has_name = |port: &&Name| {
                is_named(port) || scope.interfaces[*port].vrf.as_deref().is_some_and(is_named)
            };
            let ports = Some(
                scope.ports.iter().filter(|port| has_name(port) != negated).cloned().collect(),
            );
            let (arrivals, departures) =
                if field.starts_with('i') { (ports, None) } else { (None, ports) };
            vec![Condition { matching: Match::ANY, arrivals, departures }]
        }
        _ => return None,
    };
    // Naming a protocol's field matches that protocol too.
    let implied = match (protocol, family_named(protocol)) {
        ("" | "th", _) => Condition::default(),
        (_, Some(family)) => Condition::family(family),
        _ => proto(Interval::only(number(&protocol.into())?)).into(),
    };
    Some(both(&selected, &[implied]))
}

fn family_named(name: &str) -> Option<Family> {
    match name {
        "ip" | "ipv4" => Some(Family::V4),
        "ip6" | "ipv6" => Some(Family::V6),
        _ => None,
    }
}

/// The members of a set, or the one value.
fn values<'a>(right: &'a Value, rule: &'a Value, scope: &Scope<'a>) -> Option<Vec<&'a Value>> {
    let members = match right.as_str().and_then(|name| name.strip_prefix('@')) {
        Some(name) => {
            let [family, table, _] = key(rule, right);
            let set = scope.sets.get(&[family, table, name])?;
            // The packets themselves fill such a set.
            let is_dynamic = set["flags"].to_string().contains("dynamic");
            return (!is_dynamic)
                .then(|| set["elem"].as_array().into_iter().flatten().map(bare).collect());
        }
        None => right.get("set").unwrap_or(right),
    };
    Some(members.as_array().map_or(vec![members], |all| all.iter().map(bare).collect()))
}

/// A member without its counter, comment or timeout.
fn bare(member: &Value) -> &Value {
    member.get("elem").map_or(member, |it| &it["val"])
}

fn number(value: &Value) -> Option<u16> {
    let Some(name) = value.as_str() else { return value.as_u64()?.try_into().ok() };
    let digit = |index: usize| name.chars().nth(index)?.to_digit(10).map(|it| it as u16);
    Some(match name {
        "icmp" => 1,
        "igmp" => 2,
        "ipencap" => 4,
        "tcp" => 6,
        "udp" => 17,
        "gre" => 47,
        "esp" => 50,
        "ah" => 51,
        "icmpv6" | "ipv6-icmp" => 58,
        "ospf" => 89,
        "vrrp" => 112,
        "sctp" => 132,
        "ef" => 46,
        _ if name.starts_with("cs") => 8 * digit(2)?,
        _ if name.starts_with("af") => 8 * digit(2)? + 2 * digit(3)?,
        _ => return None,
    })
}

fn intervals(values: &[&Value], op: &str, any: Interval) -> Option<Vec<Interval>> {
    let bounds = |value: &&Value| {
        let (first, last) = value.get("range").map_or((*value, *value), |it| (&it[0], &it[1]));
        Some((number(first)?.into(), number(last)?.into()))
    };
    let ranges = values.iter().map(bounds).collect::<Option<Vec<(u128, u128)>>>()?;
    let top = u128::from(any.last);
    let ranges = match (op, &ranges[..]) {
        ("==" | "in", _) => ranges,
        ("!=", _) => complement(ranges, top),
        ("<=", &[(value, _)]) => vec![(0, value)],
        (">=", &[(value, _)]) => vec![(value, top)],
        ("<", &[(value, _)]) => complement(vec![(value, top)], top),
        (">", &[(value, _)]) => complement(vec![(0, value)], top),
        _ => return None,
    };
    Some(
        ranges
            .into_iter()
            .map(|(first, last)| Interval::new(first as u16, last.min(top) as u16))
            .collect(),
    )
}

fn prefixes(values: &[&Value], family: Family, negated: bool) -> Option<Vec<Prefix>> {
    let prefix = |value: &Value| match value.get("prefix") {
        Some(it) => format!("{}/{}", it["addr"].as_str()?, it["len"]).parse::<Prefix>().ok(),
        None => value.as_str()?.parse().ok(),
    };
    let bounds = |value: &&Value| {
        let (first, last) = value.get("range").map_or((*value, *value), |it| (&it[0], &it[1]));
        Some((prefix(first)?.bits(), prefix(last)?.last()))
    };
    let ranges: Vec<(u128, u128)> = values.iter().map(bounds).collect::<Option<_>>()?;
    let mut prefixes = Vec::new();
    for (first, last) in if negated { complement(ranges, u128::MAX) } else { ranges } {
        let mut next = Some(first);
        while let Some(first) = next.filter(|first| *first <= last) {
            let widest = (0..=family.width())
                .map(|length| Prefix::new(family, first, length))
                .find(|it| it.bits() == first && it.last() <= last)?;
            prefixes.push(widest);
            next = widest.last().checked_add(1);
        }
    }
    Some(prefixes)
}

/// The values up to `top` that are in none of the inclusive ranges.
fn complement(mut ranges: Vec<(u128, u128)>, top: u128) -> Vec<(u128, u128)> {
    ranges.sort_unstable();
    let (mut gaps, mut next) = (Vec::new(), Some(0));
    for (first, last) in ranges {
        gaps.extend(next.filter(|next| *next < first).map(|next| (next, first - 1)));
        next = next.zip(last.checked_add(1)).map(|(next, after)| next.max(after));
    }
    gaps.extend(next.filter(|next| *next <= top).map(|next| (next, top)));
    gaps
}
