//! The conditions that nft leaves out of its listings, from `nft --debug=netlink list ruleset`.
//!
//! nft hides a `meta protocol` that it takes to follow from the rest of its rule, even where it doesn't.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{key, one_or_many};

/// These only test a packet, so a condition after them could as well stand first.
const TESTS: [&str; 9] = [
    "meta load",
    "payload load",
    "ct load",
    "cmp",
    "range",
    "bitwise",
    "byteorder",
    "lookup",
    "counter",
];

/// Puts each hidden condition back into its rule.
pub(in crate::linux) fn restore_conditions(objects: &mut [Value], text: &str) {
    let programs = programs(text);
    for rule in objects.iter_mut().filter_map(|it| it.get_mut("rule")) {
        let [family, table, _] = key(rule, &rule["chain"]);
        let program = rule["handle"].as_u64().and_then(|it| programs.get(&(family, table, it)));
        let Some((op, protocol, is_first)) = program.and_then(|it| protocol_test(it)) else {
            continue;
        };
        let listed = rule["expr"].to_string();
        let is_implied =
            family == protocol || listed.contains(&format!(r#""protocol":"{protocol}""#));
        if op == "==" && is_implied || listed.contains(r#"{"meta":{"key":"protocol"}}"#) {
            continue;
        }
        // No reader knows the second key, so the rule is then in doubt.
        let name = if is_first { "protocol" } else { "protocol, which nft doesn't list" };
        let condition =
            json!({"match": {"op": op, "left": {"meta": {"key": name}}, "right": protocol}});
        rule["expr"] = [&[condition], one_or_many(&rule["expr"])].concat().into();
    }
}

/// Each rule's instructions, by its family, table and handle. They follow a line such as `ip t c 4 3`.
fn programs(text: &str) -> BTreeMap<(&str, &str, u64), Vec<&str>> {
    let (mut all, mut rule) = (BTreeMap::<_, Vec<&str>>::new(), None);
    for line in text.lines() {
        match (line.trim().strip_prefix("[ "), &Vec::from_iter(line.split(' '))[..]) {
            (Some(instruction), _) => {
                rule.into_iter().for_each(|it| all.entry(it).or_default().push(instruction))
            }
            (None, &[family, table, _, handle, ..]) => {
                rule = handle.parse().ok().map(|it| (family, table, it))
            }
            _ => rule = None,
        }
    }
    all
}

/// How a program compares `meta protocol` with IPv4's or IPv6's, and whether it only tests until then.
fn protocol_test(program: &[&str]) -> Option<(&'static str, &'static str, bool)> {
    let place = program.iter().position(|it| it.starts_with("meta load protocol "))?;
    let words = Vec::from_iter(program.get(place + 1)?.split(' '));
    let ["cmp", op @ ("eq" | "neq"), "reg", _, value, ..] = words[..] else { return None };
    // Older releases print a register as a number in the host's byte order.
    let protocol = match value {
        "0x00000008" | "0x08000000" | "0x0800" => "ip",
        "0x0000dd86" | "0x86dd0000" | "0x86dd" => "ip6",
        _ => return None,
    };
    let only_tests = |instruction: &&str| {
        TESTS.iter().any(|it| instruction.starts_with(it)) && !instruction.contains("dreg")
    };
    Some((if op == "eq" { "==" } else { "!=" }, protocol, program[..place].iter().all(only_tests)))
}
