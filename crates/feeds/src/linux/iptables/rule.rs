//! One rule of `iptables-save`, as nftables's statements.
//!
//! An extension with an option that isn't known here becomes an `xt` statement, as nft lists it. Two
//! forms are beyond nftables: `any` holds matches of which one is enough, and a `mangle` may have `bits`.

use anyhow::{Context, ensure};
use hopcheck_model::Masked;
use serde_json::{Value, json};

use crate::policy::ranges::{masked_number, number};

struct Flag<'a> {
    name: &'a str,
    is_negated: bool,
    values: &'a [&'a str],
}

/// A word may be any text after these.
fn takes_text(flag: &str) -> bool {
    matches!(flag, "--comment" | "--string" | "--name") || flag.ends_with("-prefix")
}

fn flags<'a>(mut words: &'a [&'a str]) -> anyhow::Result<Vec<Flag<'a>>> {
    let mut all = Vec::new();
    while let Some(&first) = words.first() {
        let is_negated = first == "!";
        let (name, rest) = words[is_negated.into()..].split_first().context("it ends in `!`")?;
        ensure!(name.starts_with('-'), "{name:?} is not an option");
        let count = match takes_text(name) {
            true => rest.len().min(1),
            false => rest.iter().take_while(|it| !it.starts_with('-') && **it != "!").count(),
        };
        all.push(Flag { name, is_negated, values: &rest[..count] });
        words = &rest[count..];
    }
    Ok(all)
}

pub fn statements(
    words: &[&str],
    family: &str,
    is_chain: impl Fn(&str) -> bool,
) -> anyhow::Result<Vec<Value>> {
    let (mut all, mut last) = (Vec::new(), None);
    // An extension's own options are long, and follow it.
    for group in flags(words)?.chunk_by(|_, next| next.name.starts_with("--")) {
        let (flag, options) = group.split_first().expect("no chunk is empty");
        let extension = |kind, name| json!({"xt": {"type": kind, "name": name}});
        match (flag.name, flag.values, options) {
            ("-m", &[name], _) => {
                let known = options.iter().map(|it| matches(name, it, family));
                // Without options, these two hold for all that their `-p` does.
                let is_whole = |it: &Vec<_>| !it.is_empty() || matches!(name, "tcp" | "udp");
                let known = known.collect::<Option<Vec<_>>>().filter(is_whole);
                all.extend(known.map_or(vec![extension("match", name)], |it| it.concat()))
            }
            ("-j", &[name], []) if is_chain(name) => last = Some(json!({"jump": {"target": name}})),
            ("-g", &[name], []) => last = Some(json!({"goto": {"target": name}})),
            ("-j", &[name], _) => {
                last = Some(target(name, options, family).unwrap_or(extension("target", name)))
            }
            ("-s" | "-d", &[address], []) => {
                let masked = address.parse::<Masked>().ok();
                ensure!(
                    masked.is_some() && address.contains(':') == (family == "ip6"),
                    "{address:?} is no address of this table's family; save IPv6's rules as ip6tables.txt"
                );
                let field = payload(family, if flag.name == "-s" { "saddr" } else { "daddr" });
                all.push(match address.split_once('/') {
                    Some((bits, mask)) if number(mask).is_none() => {
                        flag.compare(json!({"&": [field, mask]}), json!(bits))
                    }
                    _ => flag.compare(field, json!(address)),
                })
            }
            ("-i" | "-o", &[name], []) => {
                let pattern = match (name.strip_suffix('+'), name.strip_suffix('*')) {
                    (Some(start), _) => format!("{start}*"),
                    (_, Some(start)) => format!("{start}\\*"),
                    _ => name.into(),
                };
                let key = if flag.name == "-i" { "iifname" } else { "oifname" };
                all.push(flag.compare(meta(key), json!(pattern)))
            }
            ("-p", ["all"], []) | ("-c", _, []) => {}
            ("-p", &[name], []) => all.push(flag.compare(meta("l4proto"), json!(name))),
            // A flow's first packet is no later fragment.
            ("-f", [], []) => all.extend((!flag.is_negated).then(|| json!({"any": []}))),
            _ => anyhow::bail!("{} is not as `iptables-save` prints it", flag.name),
        }
    }
    Ok(all.into_iter().chain(last).collect())
}

fn payload(protocol: &str, field: &str) -> Value {
    json!({"payload": {"protocol": protocol, "field": field}})
}

fn meta(key: &str) -> Value {
    json!({"meta": {"key": key}})
}

fn ct(key: &str) -> Value {
    json!({"ct": {"key": key}})
}

fn comparison(op: &str, left: Value, right: Value) -> Value {
    json!({"match": {"op": op, "left": left, "right": right}})
}

impl Flag<'_> {
    fn compare(&self, left: Value, right: Value) -> Value {
        comparison(if self.is_negated { "!=" } else { "==" }, left, right)
    }
}

/// `FIRST`, or `FIRST:LAST`.
fn ports(text: &str) -> Option<Value> {
    let (first, last) = text.split_once(':').unwrap_or((text, text));
    let [first, last] = [first, last].map(|it| it.parse::<u16>().ok());
    Some(json!({"range": [first?, last?]}))
}

fn mark_and_mask(text: &str) -> Option<(u32, u32)> {
    let (value, mask) = text.split_once('/').unwrap_or((text, "0xffffffff"));
    Some((number(value)?.try_into().ok()?, number(mask)?.try_into().ok()?))
}

/// The statements that all hold where one option of a match does.
fn matches(module: &str, flag: &Flag, family: &str) -> Option<Vec<Value>> {
    let is = |left, right| Some(vec![flag.compare(left, right)]);
    let list = |text: &str| Vec::from_iter(text.split(',').map(str::to_lowercase));
    let port = |name| payload("th", name);
    match (module, flag.name, flag.values) {
        ("comment", ..) | ("icmp", "--icmp-type", ["any"]) if !flag.is_negated => Some(Vec::new()),
        ("tcp" | "udp" | "sctp" | "dccp", name @ ("--sport" | "--dport"), [text]) => {
            is(port(&name[2..]), ports(text)?)
        }
        ("tcp", "--tcp-flags", &[mask, set]) => {
            let [mask, set] =
                [mask, set].map(|it| if it == "NONE" { json!(0) } else { json!(list(it)) });
            is(json!({"&": [payload("tcp", "flags"), mask]}), set)
        }
        ("multiport", name, [text]) => {
            let set = json!({"set": text.split(',').map(ports).collect::<Option<Vec<_>>>()?});
            let [sport, dport] = ["sport", "dport"].map(|it| flag.compare(port(it), set.clone()));
            match name {
                "--sports" => Some(vec![sport]),
                "--dports" => Some(vec![dport]),
                "--ports" if flag.is_negated => Some(vec![sport, dport]),
                "--ports" => Some(vec![json!({"any": [sport, dport]})]),
                _ => None,
            }
        }
        ("conntrack", "--ctstate", [text]) | ("state", "--state", [text]) => {
            Some(states(list(text), flag.is_negated))
        }
        ("mark" | "connmark", "--mark", [text]) => {
            let (value, mask) = mark_and_mask(text)?;
            let mark = if module == "mark" { meta("mark") } else { ct("mark") };
            is(json!({"&": [mark, mask]}), json!(value))
        }
        ("iprange", name @ ("--src-range" | "--dst-range"), [text]) => {
            let field = if name == "--src-range" { "saddr" } else { "daddr" };
            let (first, last) = text.split_once('-')?;
            (first.contains(':') == (family == "ip6")).then_some(())?;
            is(payload(family, field), json!({"range": [first, last]}))
        }
        ("dscp", "--dscp", [text]) => is(payload(family, "dscp"), json!(number(text)? as u8)),
        ("addrtype", name @ ("--src-type" | "--dst-type"), [text]) => {
            let side = if name == "--src-type" { "saddr" } else { "daddr" };
            // For IPv6, several types must all hold.
            (family == "ip" || !text.contains(',')).then_some(())?;
            is(json!({"fib": {"result": "type", "flags": [side]}}), json!({"set": list(text)}))
        }
        ("icmp6", "--icmpv6-type", [text]) => {
            is(payload("icmpv6", "type"), json!(number(text)? as u8))
        }
        ("hl", "--hl-eq", [text]) => is(payload("ip6", "hoplimit"), json!(number(text)? as u8)),
        // Negated, it holds for a packet with no owner, which nftables's comparison doesn't.
        ("owner", name @ ("--uid-owner" | "--gid-owner"), [text]) if !flag.is_negated => {
            is(meta(if name == "--uid-owner" { "skuid" } else { "skgid" }), json!(text))
        }
        ("pkttype", "--pkt-type", [text]) => is(meta("pkttype"), json!(text)),
        _ => None,
    }
}

/// `SNAT` and `DNAT` are among iptables's states, and are statuses to the kernel.
fn states(names: Vec<String>, is_negated: bool) -> Vec<Value> {
    let (statuses, states): (Vec<_>, Vec<_>) = names.iter().partition(|it| it.ends_with("nat"));
    let op = if is_negated { "!" } else { "in" };
    let state = (!states.is_empty()).then(|| comparison(op, ct("state"), json!(states)));
    let status = (!statuses.is_empty()).then(|| comparison(op, ct("status"), json!(statuses)));
    if !is_negated {
        return vec![json!({"any": Vec::from_iter(state.into_iter().chain(status))})];
    }
    let has_no_status = comparison("in", ct("state"), json!(["invalid", "untracked"]));
    state.into_iter().chain(status.map(|it| json!({"any": [has_no_status, it]}))).collect()
}

fn target(name: &str, options: &[Flag], family: &str) -> Option<Value> {
    let set = |key, value| Some(json!({"mangle": {"key": key, "value": value}}));
    let set_bits = |mark: Value, text| {
        let (value, mask) = mark_and_mask(text)?;
        set(mark.clone(), json!({"^": [{"&": [mark, !mask]}, value]}))
    };
    let words = options.iter().flat_map(|it| [&it.name].into_iter().chain(it.values).copied());
    match (name, &Vec::from_iter(words)[..]) {
        ("ACCEPT" | "DROP" | "RETURN", []) => Some(json!({name.to_lowercase(): null})),
        ("MARK", ["--set-xmark", text]) => set_bits(meta("mark"), text),
        ("CONNMARK", ["--set-xmark", text]) => set_bits(ct("mark"), text),
        ("CONNMARK", &[way, "--nfmask", bits, "--ctmask", other]) if bits == other => {
            let (key, value) = match way {
                "--save-mark" => (ct("mark"), meta("mark")),
                "--restore-mark" => (meta("mark"), ct("mark")),
                _ => return None,
            };
            Some(
                json!({"mangle": {"key": key, "value": value, "bits": masked_number(bits)?.0 as u32}}),
            )
        }
        ("DSCP", ["--set-dscp", text]) => set(payload(family, "dscp"), json!(number(text)? as u8)),
        ("CT", ["--notrack"]) => Some(json!({"notrack": null})),
        ("DNAT" | "SNAT" | "MASQUERADE" | "REDIRECT", _) => {
            Some(json!({name.to_lowercase(): translation(options, family)?}))
        }
        _ => None,
    }
}

/// A range stays text, which is no one address or port.
fn translation(options: &[Flag], family: &str) -> Option<Value> {
    let (mut body, mut flags) = (json!({"family": family}), Vec::new());
    for option in options {
        let (address, port) = match (option.name, option.values) {
            ("--to-destination" | "--to-source", &[to]) => match to.strip_prefix('[') {
                Some(rest) => rest.split_once("]:").or(rest.split_once(']'))?,
                None if to.matches(':').count() > 1 => (to, ""),
                None => to.split_once(':').unwrap_or((to, "")),
            },
            ("--to-ports", &[port]) => ("", port),
            (name @ ("--random" | "--random-fully" | "--persistent"), []) => {
                flags.push(&name[2..]);
                continue;
            }
            _ => return None,
        };
        if !address.is_empty() {
            body["addr"] = json!(address);
        }
        if !port.is_empty() {
            body["port"] = port.parse::<u16>().map_or(json!(port), Into::into);
        }
    }
    body["flags"] = json!(flags);
    Some(body)
}
