//! `ip route`, as JSON or as text. Both are read as a list of fields, in the order that `ip` prints them.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;

use hopcheck_model::{Family, Prefix};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;

use super::routes::{IpNextHop, IpRoute};
use crate::device::gateway;
use crate::files;
use crate::special_addresses::is_forwarded;

const TYPES: [&str; 12] = [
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
    "xresolve",
    "unspec",
];
const FLAGS: [&str; 12] = [
    "dead",
    "onlink",
    "linkdown",
    "pervasive",
    "offload",
    "trap",
    "notify",
    "unresolved",
    "rt_offload",
    "rt_trap",
    "rt_offload_failed",
    "cache",
];
/// These say who added a route, count its use, or tune the router's own connections.
const HARMLESS: [&str; 30] = [
    "scope",
    "weight",
    "flow",
    "realm",
    "realms",
    "error",
    "users",
    "used",
    "age",
    "ipid",
    "ts",
    "tsage",
    "metrics",
    "mtu",
    "window",
    "rtt",
    "rttvar",
    "ssthresh",
    "cwnd",
    "advmss",
    "reordering",
    "hoplimit",
    "initcwnd",
    "features",
    "rto_min",
    "initrwnd",
    "quickack",
    "congctl",
    "fastopen_no_cookie",
    "ttl-propogate",
];

/// A JSON object in its order. `ip` 6.1 repeats keys such as `dst` for a route that encapsulates.
#[derive(Default)]
struct RouteFields(Vec<(String, Value)>);

/// From `ip -j nexthop`, for kernels that list a route with only its `nhid`.
#[derive(Default)]
pub(super) struct NextHopObjects(BTreeMap<u64, Value>);

/// Each route, or the text of one that can't be read. `family` is that of a default route which doesn't show its own.
pub(super) fn parse(
    text: &str,
    family: Family,
    objects: &NextHopObjects,
) -> anyhow::Result<Vec<Result<IpRoute, String>>> {
    let is_json = text.trim_start().starts_with(['[', '{']);
    let mut dumped = Vec::new();
    if is_json {
        for raw in serde_json::from_str::<Vec<&RawValue>>(text)? {
            dumped.push((raw.get(), files::json(raw.get()).unwrap_or_default()));
        }
    } else {
        if let Some(line) = text.lines().find(|it| has_numeric_type(it)) {
            anyhow::bail!(
                "{:?} has a number for its type; run `ip route` without `-N`",
                line.trim()
            );
        }
        text.lines().for_each(|line| add_line(line, &mut dumped));
    }
    let mut routes: Vec<Result<IpRoute, String>> = Vec::new();
    for (text, fields) in dumped.into_iter().filter(|it| !it.1.is_no_ip_route()) {
        match (route(&fields, family, objects).ok_or_else(|| text.to_owned()), routes.last_mut()) {
            (Ok(route), Some(Ok(last))) if !is_json && share_traffic(last, &route) => {
                last.hops.extend(route.hops)
            }
            (route, _) => routes.push(route),
        }
    }
    if let Some(Err(first)) = routes.first().filter(|_| routes.iter().all(Result::is_err)) {
        anyhow::bail!("{:?} is not a route; run `ip route` again", first.trim());
    }
    Ok(routes)
}

/// Such a line would pass for an MPLS label's, which has no prefix.
fn has_numeric_type(line: &str) -> bool {
    let mut words = line.split_whitespace();
    words.next().is_some_and(|it| it.parse::<u8>().is_ok())
        && words.next().is_some_and(|it| it == "default" || it.parse::<Prefix>().is_ok())
}

fn add_line<'a>(line: &'a str, dumped: &mut Vec<(&'a str, RouteFields)>) {
    // `ip -oneline` puts a backslash where the line would break.
    let words: Vec<&str> =
        line.split_whitespace().filter(|word| !matches!(*word, "\\" | "lock")).collect();
    let words = words.split(|word| *word == "nh_info").next().unwrap_or_default();
    let mut parts = words.split(|word| *word == "nexthop");
    match (parts.next().unwrap_or_default(), dumped.last_mut()) {
        ([], _) => {}
        (["cache", ..], Some((_, last))) => last.0.push(("cache".into(), Value::Null)),
        ([kind, dst, rest @ ..], _) if TYPES.contains(kind) => dumped
            .push((line, RouteFields::of_words(&[&["type", kind, "dst", dst], rest].concat()))),
        ([dst, rest @ ..], _) => {
            dumped.push((line, RouteFields::of_words(&[&["dst", dst], rest].concat())))
        }
    }
    for part in parts {
        if dumped.is_empty() {
            dumped.push((line, RouteFields::default()));
        }
        let (mut hop, (_, route)) =
            (RouteFields::of_words(part).0, dumped.last_mut().expect("there is one"));
        // Older releases print the route's preference after its last next hop.
        route.0.extend(hop.extract_if(.., |it| it.0 == "pref"));
        route.0.push(("nexthops".into(), Value::Array(vec![hop.into_iter().collect()])));
    }
}

impl RouteFields {
    fn of_words(mut words: &[&str]) -> RouteFields {
        let mut fields = Vec::new();
        loop {
            let (key, value, rest) = match words {
                [] => return RouteFields(fields),
                [flag, rest @ ..] if FLAGS.contains(flag) => (*flag, Value::Null, rest),
                ["encap", rest @ ..] => {
                    let end = rest
                        .iter()
                        .position(|it| matches!(*it, "via" | "dev"))
                        .unwrap_or(rest.len());
                    ("encap", Value::Null, &rest[end..])
                }
                ["via", "inet" | "inet6", host, rest @ ..] => {
                    ("via", serde_json::json!({"host": host}), rest)
                }
                ["via", address, rest @ ..] => ("gateway", (*address).into(), rest),
                ["proto", name, rest @ ..] => ("protocol", (*name).into(), rest),
                ["src", address, rest @ ..] => ("prefsrc", (*address).into(), rest),
                [key, value, rest @ ..] => (*key, (*value).into(), rest),
                [key] => (*key, Value::Null, &[][..]),
            };
            fields.push((key.to_owned(), value));
            words = rest;
        }
    }

    /// The route's own, without those of its encapsulation, which come before its next hop.
    fn own(&self) -> impl Iterator<Item = (&str, &Value)> {
        let encap = self.0.iter().position(|it| it.0 == "encap" && it.1.is_string());
        let hop = self.0.iter().position(|it| matches!(it.0.as_str(), "gateway" | "via" | "dev"));
        let inside = encap.zip(hop).map_or(0..0, |(encap, hop)| encap + 1..hop);
        self.0
            .iter()
            .enumerate()
            .filter(move |it| !inside.contains(&it.0))
            .map(|(_, it)| (it.0.as_str(), &it.1))
    }

    /// `table all` also lists MPLS labels and multicast flows, and old kernels list their cache.
    fn is_no_ip_route(&self) -> bool {
        let dst = self.own().find(|it| it.0 == "dst").map(|it| text(it.1)).unwrap_or_default();
        let is_for_unicast = dst == "default" || dst.parse().is_ok_and(is_forwarded);
        self.own().any(|(key, value)| match key {
            "dst" => text(value).parse::<u32>().is_ok() || text(value).starts_with('('),
            "type" => value == "multicast" && !is_for_unicast,
            "expires" => text(value).starts_with('-'),
            key => key == "cache",
        })
    }
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn route(fields: &RouteFields, family: Family, objects: &NextHopObjects) -> Option<IpRoute> {
    let get = |wanted: &str| fields.own().find(|it| it.0 == wanted).map(|it| text(it.1));
    let address = |key| get(key).and_then(|it| it.parse::<Prefix>().ok());
    let in_hops = || fields.own().find_map(|(_, hops)| hops[0]["gateway"].as_str()?.parse().ok());
    let named = ["gateway", "from", "prefsrc"].into_iter().find_map(address).or_else(in_hops);
    let shown = get("pref").map(|_| Family::V6).or(named.map(Prefix::family));
    let dst = if get("dst")? == "default" {
        Prefix::all(shown.unwrap_or(family))
    } else {
        address("dst")?
    };
    let (mut route, mut own) = (IpRoute::to(dst), Vec::new());
    for (key, value) in fields.own() {
        match key {
            "dst" | "expires" => {}
            "type" => route.kind = text(value),
            "table" => route.table = text(value),
            "protocol" => route.protocol = text(value),
            "from" => route.from = Some(address("from").unwrap_or(Prefix::all(dst.family()))),
            "tos" => route.tos = Some(text(value)),
            "metric" => route.metric = text(value).parse().ok()?,
            "pref" => route.preference = Some(text(value)),
            "prefsrc" => route.source = gateway(&text(value)),
            "nhid" => route.next_hop_id = text(value).parse().ok(),
            "nh_info" => {}
            "nexthops" => route.hops.extend(value.as_array()?.iter().map(|it| next_hop(pairs(it)))),
            key => own.push((key, value)),
        }
    }
    let own = next_hop(own.into_iter());
    match route.next_hop_id.filter(|_| own.dev.is_none()).and_then(|id| objects.resolve(id)) {
        _ if !route.hops.is_empty() => {
            route.hops.iter_mut().for_each(|it| it.oddity = it.oddity.take().or(own.oddity.clone()))
        }
        Some(hops) => route.hops = hops,
        None => route.hops.push(own),
    }
    Some(route)
}

fn pairs(object: &Value) -> impl Iterator<Item = (&str, &Value)> {
    object.as_object().into_iter().flatten().map(|(key, value)| (key.as_str(), value))
}

fn next_hop<'a>(fields: impl Iterator<Item = (&'a str, &'a Value)>) -> IpNextHop {
    let mut hop = IpNextHop::default();
    let flag = |hop: &mut IpNextHop, flag: &str| match flag {
        "dead" => hop.is_dead = true,
        "linkdown" => hop.lacks_carrier = true,
        "onlink" => hop.is_on_link = true,
        "rt_offload_failed" => hop.oddity = Some(IpNextHop::NOT_OFFLOADED.into()),
        "pervasive" | "offload" | "trap" | "notify" | "rt_offload" | "rt_trap" => {}
        other => _ = hop.oddity.get_or_insert(format!("it has {other:?}")),
    };
    for (key, value) in fields {
        match key {
            "dev" => hop.dev = Some(text(value).into()),
            "gateway" | "via" => match text(value.get("host").unwrap_or(value)) {
                address if address.parse::<IpAddr>().is_ok() => hop.gateway = gateway(&address),
                other => hop.oddity = Some(format!("its gateway {other:?} is no address")),
            },
            "encap" => hop.oddity = Some(IpNextHop::ENCAPSULATES.into()),
            "flags" => {
                value.as_array().into_iter().flatten().for_each(|it| flag(&mut hop, &text(it)))
            }
            key if HARMLESS.contains(&key) => {}
            key => flag(&mut hop, key),
        }
    }
    hop
}

/// Before Linux 4.11, as in Cumulus 3, each path of an IPv6 route is listed as a route.
fn share_traffic(a: &IpRoute, b: &IpRoute) -> bool {
    let may_share = |it: &IpRoute| {
        it.preference.is_some()
            && it.next_hop_id.is_none()
            && it.protocol != "ra"
            && it.hops.iter().all(|it| it.gateway.is_some())
    };
    may_share(a)
        && may_share(b)
        && (a.dst, a.from, &a.table, a.metric) == (b.dst, b.from, &b.table, b.metric)
}

impl NextHopObjects {
    pub fn read(&mut self, text: &str) -> anyhow::Result<()> {
        self.0.extend(
            files::json::<Vec<Value>>(text)?
                .into_iter()
                .filter_map(|it| Some((it["id"].as_u64()?, it))),
        );
        Ok(())
    }

    fn resolve(&self, id: u64) -> Option<Vec<IpNextHop>> {
        let object = self.0.get(&id)?;
        let single = |it| next_hop(pairs(it).filter(|it| !matches!(it.0, "id" | "protocol")));
        match object["group"].as_array() {
            Some(members) => {
                members.iter().map(|it| self.0.get(&it["id"].as_u64()?).map(single)).collect()
            }
            None => Some(vec![single(object)]),
        }
    }
}

impl<'de> Deserialize<'de> for RouteFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<RouteFields, D::Error> {
        deserializer.deserialize_map(RouteFields::default())
    }
}

impl<'de> Visitor<'de> for RouteFields {
    type Value = RouteFields;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a route")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<RouteFields, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}
