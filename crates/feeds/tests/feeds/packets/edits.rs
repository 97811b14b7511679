//! Random edits of a router's nftables, each told in two ways before it is installed: as filters by
//! hand, and as an edited copy of its dump.

use std::collections::BTreeSet;

use hopcheck_feeds::{Format, Import, import};
use hopcheck_model::{Action, Filter, Match, Name, Op, Stage, Tables};
use hopcheck_needs::needs;
use serde_json::{Value, json};

use super::linux::{EDGE_PORTS, LINKS, Lab, ROUTERS, plain_routes};
use super::{Draw, Tally, nftables, seeds};
use crate::{Model, folder};

const EDITS: u32 = 4;
/// For each way of telling an edit. All of a lab's must be fewer than a thousand, to be new flows.
const PROBES: u32 = 120;

struct Edit {
    /// What installs it.
    command: String,
    /// The objects of `nft.json` as the operator would edit them.
    objects: Vec<Value>,
    /// What a controller would write, if there is a filter to name.
    by_hand: Vec<Op>,
}

/// A chain that no random rule runs before, or after.
const OUTERMOST: &str = "add table inet top
    add chain inet top first { type filter hook prerouting priority -500; }
    add chain inet top last { type filter hook postrouting priority 500; }";

fn is_named(object: &Value, kind: &str, chain: &Value) -> bool {
    let own = &object[kind];
    (&own["family"], &own["table"], &own["chain"])
        == (&chain["family"], &chain["table"], &chain["name"])
}

fn words(object: &Value, keys: &[&str]) -> String {
    Vec::from_iter(keys.iter().map(|&it| object[it].to_string().replace('"', ""))).join(" ")
}

fn deletion(draw: &mut Draw, objects: &[Value], tables: &Tables) -> Option<Edit> {
    let rules = Vec::from_iter(objects.iter().filter(|it| it["rule"].is_object()));
    let object = *rules.get(draw.below(rules.len().max(1)))?;
    let rule = &object["rule"];
    let id = format!("nft {}", words(rule, &["table", "chain", "handle"]));
    let is_a_piece = |own: &&Name| {
        own.strip_prefix(&id).is_some_and(|it| it.is_empty() || it.starts_with([' ', ',']))
    };
    let pieces = tables.filters.keys().filter(is_a_piece);
    Some(Edit {
        command: format!(
            "delete rule {} handle {}",
            words(rule, &["family", "table", "chain"]),
            rule["handle"]
        ),
        objects: objects.iter().filter(|it| *it != object).cloned().collect(),
        by_hand: pieces.map(|id| Op::DeleteFilter { id: id.clone() }).collect(),
    })
}

/// A rule for one prefix, and perhaps one port, at the head of a chain.
fn insertion(draw: &mut Draw, objects: &[Value], (chain, action): (&Value, Action)) -> Edit {
    let is_v6 = if chain["family"] == "inet" { draw.chance(0.4) } else { chain["family"] == "ip6" };
    let (ip, prefix) = (if is_v6 { "ip6" } else { "ip" }, draw.prefix(is_v6));
    let (stage, side) = match chain["hook"] == "postrouting" {
        true => (Stage::Out, "oifname"),
        false => (Stage::In, "iifname"),
    };
    let port = draw.chance(0.5).then(|| draw.one_of(&["e0", "e1", "br0", "l0"]));
    let verdict = if action == Action::Deny { "drop" } else { "accept" };

    let (address, length) = prefix.split_once('/').unwrap();
    let equals = |left, right| json!({"match": {"op": "==", "left": left, "right": right}});
    let on_port = port.map(|it| equals(json!({"meta": {"key": side}}), json!(it)));
    let to_prefix = equals(
        json!({"payload": {"protocol": ip, "field": "daddr"}}),
        json!({"prefix": {"addr": address, "len": length.parse::<u8>().unwrap()}}),
    );
    let expr = Vec::from_iter(on_port.into_iter().chain([to_prefix, json!({verdict: null})]));
    let rule = json!({"family": chain["family"], "table": chain["table"], "chain": chain["name"], "expr": expr});
    let mut objects = objects.to_vec();
    let head = objects.iter().position(|it| is_named(it, "rule", chain));
    objects.insert(head.unwrap_or(objects.len()), json!({"rule": rule}));

    let matching = Match { dst: Some(prefix.parse().unwrap()), ..Match::ANY };
    // With no `ports`, an `in` filter would stand for a rule in the output chain too.
    let all = [&EDGE_PORTS[..], &LINKS, &["down"]].concat();
    let ports = Some(port.map_or(all, |it| vec![it]).into_iter().collect());
    let filter = Filter { id: "by hand".into(), stage, priority: 0, ports, matching, action };
    let on_port = port.map_or(String::new(), |it| format!("{side} {it}"));
    let place = words(chain, &["family", "table", "name"]);
    Edit {
        command: format!("insert rule {place} {on_port} {ip} daddr {prefix} {verdict}"),
        objects,
        by_hand: vec![Op::SetFilter(filter.into())],
    }
}

fn any_edit(draw: &mut Draw, objects: &[Value], tables: &Tables) -> Option<Edit> {
    let chain = |name: &str| {
        objects
            .iter()
            .map(|it| &it["chain"])
            .find(|it| it["name"] == name && (it["table"] == "top") != (name == "transit"))
    };
    let new = match draw.below(6) {
        0 => (chain("first")?, Action::Deny),
        1 => (chain("last")?, Action::Deny),
        2 => (chain("transit")?, Action::Permit),
        _ => return deletion(draw, objects, tables),
    };
    Some(insertion(draw, objects, new))
}

/// All that acts on packets, without the ids.
fn effects(tables: &Tables) -> BTreeSet<String> {
    let filters = tables.filters.values().map(|it| Filter { id: "".into(), ..Filter::clone(it) });
    let doubts = tables.unmodelled.values().map(|it| format!("{:?} {:?}", it.matching, it.hook));
    let routes = tables.routes.iter().map(|it| format!("{it:?}"));
    filters.map(|it| format!("{it:?}")).chain(doubts).chain(routes).collect()
}

fn copy_of(model: &Model) -> Model {
    let (network, base) = (model.import.network.clone(), model.import.base.clone());
    Model::of(Import {
        network,
        base,
        changes: Vec::new(),
        step_sizes: Vec::new(),
        notes: BTreeSet::new(),
    })
}

#[derive(Default)]
struct Tallies {
    /// The probes after each kind of change.
    proposed: Tally,
    denied_by_hand: Tally,
    edited_by_hand: Tally,
    edits_by_hand: usize,
}

fn try_seed(seed: u64, tallies: &mut Tallies) {
    let (draw, mut lab) = (&mut Draw::new(seed), Lab::new());
    let rules = nftables::ruleset(draw, false).into_iter().chain([OUTERMOST.into()]);
    let mut lines = plain_routes(draw, 0);
    lines.extend(rules.map(|it| format!("nft '{it}'")));
    let checks_sources = "echo 1 > /proc/sys/net/ipv4/conf/e0/rp_filter";
    lines.extend(draw.chance(0.25).then(|| checks_sources.into()));
    lab.install(0, &lines);
    lab.install(1, &plain_routes(draw, 1));
    let mut files = lab.dump(false);
    let imported = |files: &[_]| Model::of_folder(Format::Linux, folder(files).path()).unwrap();
    let mut present = imported(&files);
    for round in 0..EDITS {
        let before = folder(&files);
        let listing = &mut files.iter_mut().find(|it| it.0 == "r1/nft.json").unwrap().1;
        let objects = serde_json::from_str::<Value>(listing).unwrap()["nftables"].take();
        let Some(edit) = any_edit(draw, objects.as_array().unwrap(), present.tables()) else {
            continue;
        };
        *listing = json!({"nftables": edit.objects}).to_string();
        let both = import(Format::Linux, &[before.path(), folder(&files).path()]).unwrap();
        let proposal = Vec::from_iter(both.changes.into_iter().flat_map(|it| it.ops));
        let [proposed, by_hand] =
            [&proposal, &edit.by_hand].map(|it| copy_of(&present).after_on(ROUTERS[0], it));

        lab.install(0, &[format!("nft '{}'", edit.command)]);
        files = lab.dump(false);
        present = imported(&files);
        let story = format!("{}seed {seed}", lab.installed);
        assert!(story.contains(&edit.command), "{story}: the kernel refused {}", edit.command);
        assert_eq!(effects(proposed.tables()), effects(present.tables()), "{story}");
        let first = 2 * round * PROBES;
        let sent = lab.probe(draw, &proposed, first..first + PROBES, &mut tallies.proposed);
        sent.unwrap_or_else(|it| panic!("{story}, as proposed: {it}"));

        let is_a_deny =
            matches!(&edit.by_hand[..], [Op::SetFilter(it)] if it.action == Action::Deny);
        let doubts = |model: &Model| {
            let Tables { premises, filters, .. } = model.tables();
            premises.broken_by_edits(filters.values().map(|it| &**it), |_| true).len()
        };
        assert_eq!(doubts(&proposed), 0, "{story}");
        if edit.by_hand.is_empty() {
            continue;
        }
        let tally =
            if is_a_deny { &mut tallies.denied_by_hand } else { &mut tallies.edited_by_hand };
        let sent = lab.probe(draw, &by_hand, first + PROBES..first + 2 * PROBES, tally);
        sent.unwrap_or_else(|it| panic!("{story}, by hand: {it}"));
        assert_eq!(doubts(&by_hand) == 0, is_a_deny, "{story}");
        tallies.edits_by_hand += usize::from(!is_a_deny);
    }
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn the_kernel_agrees_with_every_firm_answer_after_an_edit_of_its_rules() {
    let mut tallies = Tallies::default();
    seeds(16).for_each(|seed| try_seed(seed, &mut tallies));
    tallies.proposed.report("as proposed");
    tallies.denied_by_hand.report("with a deny by hand");
    let Tally { delivered, dropped, unknown, .. } = tallies.edited_by_hand;
    println!(
        "after {} other edits by hand, {unknown} probes are unknown and {} firm",
        tallies.edits_by_hand,
        delivered + dropped
    );
    assert!(delivered + dropped > unknown, "the doubt is wider than the edits");
}
