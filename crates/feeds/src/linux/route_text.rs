//! The text of `ip route show table all`, read into the form of its JSON.

use anyhow::{Context, ensure};

use super::routes::{IpNextHop, IpRoute};
use crate::device::prefix;

const TYPES: [&str; 11] = [
    "unicast",
    "local",
    "broadcast",
    "anycast",
    "multicast",
    "blackhole",
    "unreachable",
    "prohibit",
    "throw",
    "nat",
    "unspec",
];

pub fn parse(text: &str) -> anyhow::Result<Vec<IpRoute>> {
    let mut routes = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        parse_line(line, &mut routes).with_context(|| format!("line {number} is not a route"))?;
    }
    Ok(routes)
}

fn parse_line(line: &str, routes: &mut Vec<IpRoute>) -> anyhow::Result<()> {
    // `ip -oneline` puts a backslash where the line would break.
    let words: Vec<&str> = line.split_whitespace().filter(|word| *word != "\\").collect();
    let mut parts = words.split(|word| *word == "nexthop");
    if let Some(head @ [first, ..]) = parts.next() {
        let kind = TYPES.contains(first).then(|| (*first).to_owned());
        let dst = *head.get(usize::from(kind.is_some())).context("it has no destination")?;
        ensure!(dst == "default" || prefix(dst).is_ok(), "{dst:?} is not a destination");
        let rest = &head[usize::from(kind.is_some()) + 1..];
        let value = |key| after(rest, key).map(str::to_owned);
        let route = IpRoute {
            kind,
            dst: dst.into(),
            from: value("from"),
            tos: value("tos"),
            table: value("table"),
            metric: after(rest, "metric").map_or(Ok(0), str::parse)?,
            pref: value("pref"),
            own: next_hop(rest),
            nexthops: Vec::new(),
        };
        let may_share = value("nhid").is_none() && after(rest, "proto") != Some("ra");
        match routes.last_mut() {
            Some(last) if may_share && share_traffic(last, &route) => {
                if last.nexthops.is_empty() {
                    last.nexthops.push(last.own.clone());
                }
                last.nexthops.push(route.own);
            }
            _ => routes.push(route),
        }
    }
    for part in parts {
        routes
            .last_mut()
            .context("a next hop comes before any route")?
            .nexthops
            .push(next_hop(part));
    }
    Ok(())
}

/// Before Linux 4.11, as in Cumulus 3, each path of an IPv6 route is listed as a route.
fn share_traffic(a: &IpRoute, b: &IpRoute) -> bool {
    let key = |it: &IpRoute| (it.dst.clone(), it.from.clone(), it.table.clone(), it.metric);
    [a, b].iter().all(|it| it.pref.is_some() && !it.own.gateway.is_empty()) && key(a) == key(b)
}

fn after<'a>(words: &[&'a str], key: &str) -> Option<&'a str> {
    words.iter().skip_while(|word| **word != key).nth(1).copied()
}

fn next_hop(words: &[&str]) -> IpNextHop {
    let via = after(words, "via")
        .map(|via| after(words, via).filter(|_| via.starts_with("inet")).unwrap_or(via));
    IpNextHop {
        dev: after(words, "dev").map(Into::into),
        gateway: via.unwrap_or_default().into(),
        flags: ["onlink", "dead", "linkdown"]
            .into_iter()
            .filter(|it| words.contains(it))
            .map(Into::into)
            .collect(),
        encap: after(words, "encap").map(Into::into),
        ..IpNextHop::default()
    }
}
