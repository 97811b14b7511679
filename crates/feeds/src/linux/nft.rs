//! The filters that `nft -j list ruleset` puts in a forwarded packet's way.
//!
//! Rules are read as they act on the first packet of a flow. Chains on the `input` and `output`
//! hooks guard the router's own services, and have no say in forwarding.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use hopcheck_model::{Action, Family, Match, Name, Stage};
use serde_json::Value;

use super::nft_match::{Scope, conditions};
use crate::device::{Device, Gap, Interface, host};
use crate::files;
use crate::policy::{self, Condition, Flat, Rule, Then};

const HOOKS: [&str; 5] = ["ingress", "prerouting", "forward", "postrouting", "egress"];

/// A chain's or set's family, table and name.
pub(super) type Key<'a> = [&'a str; 3];

pub(super) fn key<'a>(object: &'a Value, name: &'a Value) -> Key<'a> {
    [&object["family"], &object["table"], name].map(|it| it.as_str().unwrap_or_default())
}

/// Call it once the device has its interfaces.
pub fn add_ruleset(device: &mut Device, text: &str) -> anyhow::Result<()> {
    let dump: Value = files::json(text)?;
    let objects = dump["nftables"].as_array().context("it is not `nft -j list ruleset`")?;
    let all = |kind: &'static str| objects.iter().filter_map(move |object| object.get(kind));
    let ports: BTreeSet<Name> = device.ports().map(|(name, _)| name.clone()).collect();
    let sets = all("set").map(|set| (key(set, &set["name"]), set)).collect();
    let scope = Scope { ports: &ports, interfaces: &device.interfaces, sets };
    let bases = base_chains(objects, &device.interfaces, &mut device.gaps);

    // Accepting only leads on to the next base chain, so each has its own copy of every chain.
    let names: BTreeMap<Key, usize> =
        all("chain").map(|it| key(it, &it["name"])).zip(0..).collect();
    let stride = names.len() + 1;
    let mut chains: Vec<Vec<Rule>> = vec![Vec::new(); bases.len() * stride + 1];
    let always = |id: String, then| Rule { id, conditions: vec![Condition::default()], then };
    chains[bases.len() * stride].push(always("nft accepted".into(), Then::Act(Action::Permit)));
    for (number, base) in bases.iter().enumerate() {
        let (entry, accept) = (number * stride, Then::Goto((number + 1) * stride));
        let [family, table, name] = key(base, &base["name"]);
        let index = |chain: &Value| names.get(&key(base, chain)).map(|index| entry + 1 + index);
        for rule in all("rule").filter(|rule| rule["family"] == family && rule["table"] == table) {
            let chain = index(&rule["chain"]).context("a rule is in no chain")?;
            chains[chain].extend(read_rule(rule, &scope, &accept, index));
        }
        let id = format!("nft {table} {name} policy");
        let run = Then::Jump(index(&base["name"]).context("a chain has no name")?);
        let policy =
            if base["policy"] == "drop" { Then::Act(Action::Deny) } else { accept.clone() };
        let within = within(base, &ports);
        chains[entry] = [run, policy]
            .map(|then| Rule { conditions: within.clone(), ..always(id.clone(), then) })
            .into();
        chains[entry].push(always(id, accept));
    }
    let flat = policy::flatten(&chains, 0);
    install(device, flat, &ports, bases.iter().all(|chain| hook(chain) >= Some(2)));
    Ok(())
}

/// The chains that a forwarded packet meets, in order. Those that can't be placed make gaps.
fn base_chains<'a>(
    objects: &'a [Value],
    interfaces: &BTreeMap<Name, Interface>,
    gaps: &mut Vec<Gap>,
) -> Vec<&'a Value> {
    let all = |kind: &'static str| objects.iter().filter_map(move |object| object.get(kind));
    let mut bases: Vec<&Value> = all("chain").filter(|chain| hook(chain).is_some()).collect();
    for table in all("table") {
        let is_in_it =
            |chain: &&Value| chain["family"] == table["family"] && chain["table"] == table["name"];
        match is_dormant(table) {
            Some(false) => {}
            Some(true) => bases.retain(|chain| !is_in_it(chain)),
            None if !bases.iter().any(is_in_it) => {}
            None => {
                let [family, _, name] = key(table, &table["name"]);
                let why = "its flags can't be read, so it may be dormant; use a later nft";
                gaps.push(Gap::new(format!("nft table {family} {name}"), Match::ANY, why));
            }
        }
    }
    for chain in &bases {
        let is_beneath = |(name, it): (&Name, &Interface)| {
            it.master.is_some() && is_on(chain, name)
                || it.parent.as_ref().is_some_and(|parent| is_on(chain, parent))
        };
        if interfaces.iter().any(is_beneath) {
            let [_, table, name] = key(chain, &chain["name"]);
            let why = "it is on a member of a bond or bridge, or on the parent of a VLAN";
            gaps.push(Gap::new(format!("nft {table} {name}"), Match::ANY, why));
        }
    }
    bases.sort_by_key(|chain| (hook(chain), chain["prio"].as_i64()));
    bases
}

fn hook(chain: &Value) -> Option<usize> {
    HOOKS.iter().position(|it| chain["hook"] == *it).filter(|_| chain["family"] != "arp")
}

/// `None` if it can't be told: nft 1.0.6 prints some other string in place of a lone flag.
fn is_dormant(table: &Value) -> Option<bool> {
    let flags = table.get("flags").map_or(&[][..], one_or_many);
    let is_known = |flag: &Value| matches!(flag.as_str(), Some("dormant" | "owner" | "persist"));
    flags.iter().all(is_known).then(|| flags.iter().any(|flag| flag == "dormant"))
}

/// The packets that a base chain sees.
fn within(chain: &Value, ports: &BTreeSet<Name>) -> Vec<Condition> {
    let mut condition = match chain["family"].as_str() {
        Some("ip") => Condition::family(Family::V4),
        Some("ip6") => Condition::family(Family::V6),
        // It sees only bridged frames.
        Some("bridge") => return Vec::new(),
        _ => Condition::default(),
    };
    let is_named = |port: &&Name| is_on(chain, port);
    let devices = chain.get("dev").map(|_| ports.iter().filter(is_named).cloned().collect());
    if chain["hook"] == "egress" {
        condition.departures = devices
    } else {
        condition.arrivals = devices
    }
    vec![condition]
}

/// Whether an `ingress` or `egress` chain names this interface.
fn is_on(chain: &Value, interface: &str) -> bool {
    one_or_many(&chain["dev"]).iter().any(|it| it == interface)
}

fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

/// `None` for a rule that only counts or logs.
fn read_rule(
    rule: &Value,
    scope: &Scope,
    accept: &Then,
    chain: impl Fn(&Value) -> Option<usize>,
) -> Option<Rule> {
    let [_, table, name] = key(rule, &rule["chain"]);
    let (mut met, mut then, mut problem) = (vec![Condition::default()], None, None);
    let unknown = |word: &str| format!("it has the statement {word:?}");
    let statements =
        rule["expr"].as_array().into_iter().flatten().filter_map(Value::as_object).flatten();
    for (word, body) in statements {
        match word.as_str() {
            "match" => match conditions(body, rule, scope) {
                Some(more) => met = policy::both(&met, &more),
                None => problem = Some(format!("it matches on {}", body["left"])),
            },
            "counter" | "log" | "continue" | "notrack" => {}
            "accept" => then = Some(accept.clone()),
            "drop" | "reject" => then = Some(Then::Act(Action::Deny)),
            "return" => then = Some(Then::Return),
            "jump" => then = chain(&body["target"]).map(Then::Jump),
            "goto" => then = chain(&body["target"]).map(Then::Goto),
            "limit" | "quota" => problem = Some(format!("it has a {word}")),
            // What iptables adds: a match, or a target that comes last.
            "xt" if body["name"] == "comment" => {}
            "xt" => then = Some(Then::Unmodelled(problem.insert(unknown(word)).clone())),
            // It acts on all that have matched so far, whatever the rest of the rule says.
            _ => {
                then = Some(Then::Unmodelled(unknown(word)));
                break;
            }
        }
    }
    let then = problem.map(Then::Unmodelled).filter(|_| then.is_some()).or(then)?;
    Some(Rule { id: format!("nft {table} {name} {}", rule["handle"]), conditions: met, then })
}

/// A filter knows its arrival port or its leaving port, but not both.
fn install(
    device: &mut Device,
    mut flat: Vec<Flat>,
    ports: &BTreeSet<Name>,
    spares_own_addresses: bool,
) {
    while flat.pop_if(|last| last.outcome == Ok(Action::Permit)).is_some() {}
    let names_departures = flat.iter().any(|it| it.condition.departures.is_some());
    if flat.is_empty() || names_departures && flat.iter().all(|it| it.condition.arrivals.is_none())
    {
        return policy::install(device, Stage::Out, flat);
    }
    for rule in &mut flat {
        if rule.condition.departures.is_some() {
            rule.outcome =
                Err("it names a leaving port, in a policy that names arrival ports too".into());
        }
        // What the router originates doesn't pass these hooks.
        rule.condition.arrivals.get_or_insert_with(|| ports.clone());
    }
    let own: BTreeSet<_> =
        device.interfaces.values().flat_map(|it| &it.addresses).map(|it| host(it.ip)).collect();
    let is_caught = |dst: &Match| {
        flat.iter().any(|it| it.outcome == Ok(Action::Deny) && it.condition.matching.overlaps(dst))
    };
    let own = own.into_iter().map(|dst| (dst, Match { dst: Some(dst.into()), ..Match::ANY }));
    let spared = own.filter(|(_, matching)| spares_own_addresses && is_caught(matching));
    let spared = spared.map(|(dst, matching)| Flat {
        id: format!("own address {dst}"),
        condition: matching.into(),
        outcome: Ok(Action::Permit),
    });
    let spared: Vec<Flat> = spared.collect();
    policy::install(device, Stage::In, spared.into_iter().chain(flat).collect());
}
