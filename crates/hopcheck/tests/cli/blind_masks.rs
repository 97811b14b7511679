//! A finding that stands only by a blind switch's last tables excuses no new one at the gate.

use serde_json::{Value, json};

use crate::blind_causes::{bad, both_exit, line};
use crate::blind_senders::{loaded, proposal};
use crate::harness::*;

const DST: &str = "10.1.9.0/24";

fn out(ports: &[&str]) -> Value {
    json!({"ports": ports})
}

fn star(actions: &[(&str, Value)]) -> Cluster {
    star_with(actions, "")
}

/// `hub` has links to the neighbours `a` and `b`, and to `c`. Behind that lie `blind` and then `last`.
fn star_with(actions: &[(&str, Value)], more: &str) -> Cluster {
    let edges = ["hub", "lone"].map(|name| json!({"name": name, "edge_ports": ["h"]}));
    let others = ["a", "b", "c", "blind", "last"].map(|it| json!({"name": it, "transit": true}));
    let links =
        [("a", "b"), ("hub", "a"), ("hub", "b"), ("hub", "c"), ("c", "blind"), ("blind", "last")];
    let switches = [&edges[..], &others].concat();
    let network = json!({"switches": switches, "links": links.map(|(x, y)| [x, y, y, x])});
    let spread = [("hub", out(&["a", "b", "c"])), ("c", out(&["blind"]))];
    let base = spread.iter().chain(actions).map(|(at, action)| proposal(at, DST, action.clone()));
    let cluster = loaded(&network, &(base.collect::<String>() + more));
    cluster.submit(&bad("blind", 1)).exits(2);
    cluster
}

/// The blind switch turns out to have mended its part, and the change is then unsafe.
fn assert_rests_on_blind(cluster: &Cluster, gated: &str, mended: &str) {
    both_exit(cluster, gated, 3);
    let mended = json!({"op": "set_route", "dst": DST, "action": mended});
    cluster.submit(&change("blind", 1, &[mended]));
    cluster.run("submit", &["--if-safe", "-"], gated).exits(1);
}

#[test]
fn an_inconsistency() {
    let denies = proposal("b", DST, json!("deny"));
    let cluster =
        star(&[("a", json!("deliver")), ("b", json!("discard")), ("blind", json!("deny"))]);
    let meant = json!({"expect": [{"kind": "inconsistent", "match": {"dst": "10.1.9.0/25"}}]});
    let half = json!({"op": "set_route", "dst": "10.1.9.0/25", "action": "deny"});
    both_exit(&cluster, &line("b", meant, &[half]), 0);
    assert_rests_on_blind(&cluster, &denies, "deliver");
}

#[test]
fn a_dead_end() {
    let deletes = line("b", json!({}), &[json!({"op": "delete_route", "dst": DST})]);
    let actions = [("a", json!("discard")), ("b", json!("discard")), ("blind", out(&["last"]))];
    // No entry leads this one to `b`.
    both_exit(&star(&actions), &proposal("b", "10.1.8.0/24", out(&["a"])), 0);
    assert_rests_on_blind(&star(&actions), &deletes, "discard");
}

#[test]
fn nor_does_its_last_delivery_excuse_cutting_an_entry_off() {
    let into_hole = proposal("b", DST, out(&["a"]));
    let actions = [("a", json!("discard")), ("b", json!("deliver")), ("blind", json!("deliver"))];
    assert_rests_on_blind(&star(&actions), &into_hole, "discard");
}

#[test]
fn an_intent_may_come_to_it_by_a_port_that_it_last_said_was_down() {
    let down = line("blind", json!({}), &[json!({"op": "set_port", "port": "c", "up": false})]);
    let cluster = star_with(&[("blind", out(&["last"])), ("last", json!("discard"))], &down);
    let intent = json!({"id": "closed", "must": "not_reach", "from": [{"switch": "hub"}]});
    cluster.run("intents", &["-"], &intent.to_string());
    both_exit(&cluster, &proposal("last", DST, json!("deliver")), 3);
    both_exit(&cluster, &proposal("a", "10.1.8.0/24", json!("deliver")), 0);
}

#[test]
fn a_broken_agree() {
    let delivers = proposal("b", DST, json!("deliver"));
    let from = [json!({"switch": "hub"}), json!({"switch": "lone"})];
    let intent = json!({"id": "same", "must": "agree", "from": from}).to_string();
    let cluster =
        star(&[("a", json!("discard")), ("b", json!("discard")), ("blind", json!("deliver"))]);
    cluster.run("intents", &["-"], &intent);
    both_exit(&cluster, &proposal("b", "10.1.8.0/24", json!("deliver")), 0);
    assert_rests_on_blind(&cluster, &delivers, "discard");
}

#[test]
fn many_new_local_routes_pass_beside_a_blind_leaf() {
    // Its packets were delivered there already, or don't come there.
    gate_many_local_routes(out(&["leaf0"]), "deliver", 0);
    gate_many_local_routes(json!("deliver"), "discard", 0);
    // It may deny them on a path of its own.
    gate_many_local_routes(out(&["leaf0"]), "discard", 3);
}

fn gate_many_local_routes(at_spine: Value, at_leaf: &str, code: i32) {
    let leaves = Vec::from_iter((0..64).map(|it| format!("leaf{it}")));
    let switches = leaves.iter().map(|it| json!({"name": it, "edge_ports": ["h"]}));
    let switches = Vec::from_iter(switches.chain([json!({"name": "spine", "transit": true})]));
    let links = Vec::from_iter(leaves.iter().map(|it| json!([it, "up", "spine", it])));
    let up = leaves[1..].iter().map(|it| (it.as_str(), out(&["up"])));
    let base = up.chain([("spine", at_spine), ("leaf0", json!(at_leaf))]);
    let base = String::from_iter(base.map(|(at, action)| proposal(at, "10.1.0.0/16", action)));
    let cluster = loaded(&json!({"switches": switches, "links": links}), &base);
    cluster.submit(&bad("leaf1", 1)).exits(2);
    let routes = (0..600).map(|it| route(&format!("10.1.{}.{}", it / 256, it % 256), &["h"]));
    both_exit(&cluster, &line("leaf0", json!({}), &Vec::from_iter(routes)), code);
}

/// `hub` turns to the `mids`, and they to `last`, which must first stop discarding. Each passes alone.
#[test]
fn a_large_round_moves_no_loss_of_what_it_may_deliver() {
    let mids = Vec::from_iter((0..20).map(|it| format!("mid{it}")));
    let mids = Vec::from_iter(mids.iter().map(String::as_str));
    let edges = ["hub", "blind"].map(|name| json!({"name": name, "edge_ports": ["h"]}));
    let others =
        mids.iter().chain(&["sink", "last"]).map(|it| json!({"name": it, "transit": true}));
    let links = mids.iter().flat_map(|&mid| ["hub", "sink", "last"].map(|it| (mid, it)));
    let links = links.chain([("hub", "sink"), ("last", "sink"), ("hub", "blind")]);
    let network = json!({
        "switches": Vec::from_iter(edges.into_iter().chain(others)),
        "links": Vec::from_iter(links.map(|(x, y)| [x, y, y, x])),
    });
    let each = |switches: &[&str], action: Value| {
        String::from_iter(switches.iter().map(|it| proposal(it, DST, action.clone())))
    };
    let base = [
        each(&["hub"], out(&["sink"])),
        each(&mids, out(&["sink"])),
        each(&["sink", "last"], json!("discard")),
    ];
    let changes =
        [each(&["last"], out(&["sink"])), each(&mids, out(&["last"])), each(&["hub"], out(&mids))];
    let cluster = loaded(&network, &base.concat());
    let rounds = || {
        let lines = cluster.run("plan", &["-"], &changes.concat()).exits(0).json();
        ["last", "hub"].map(|switch| {
            let line = lines.iter().find(|it| it["switch"] == switch).unwrap();
            line["meta"]["round"].as_u64().unwrap()
        })
    };
    assert_eq!(rounds(), [1, 1]);
    cluster.submit(&bad("blind", 1)).exits(2);
    let [last, hub] = rounds();
    assert!(last < hub, "`last` is in round {last}, and `hub` in {hub}");
}

/// Ending the last delivery makes the old losses at `a` and `b` a new finding, whose witness avoids `blind`.
#[test]
fn an_alarm_about_its_own_change_rests_on_it_wherever_the_witnesses_go() {
    let cluster =
        star(&[("a", json!("discard")), ("b", json!("discard")), ("blind", json!("deliver"))]);
    let turns_back = proposal("blind", DST, out(&["c"]));
    both_exit(&cluster, &turns_back, 3);
    // A loop between known switches is one whatever else the step does.
    let loops = [("a", "b"), ("b", "a")].map(|(at, to)| proposal(at, "10.1.8.0/24", out(&[to])));
    let enters = proposal("hub", "10.1.8.0/24", out(&["a"]));
    let step = loops.concat() + &enters + &proposal("blind", "10.1.7.0/24", json!("discard"));
    for mode in ["--dry-run", "--if-safe"] {
        cluster.run("submit", &[mode, "--atomic", "-"], &step).exits(1);
    }
    cluster.submit(&change("blind", 1, &[])).exits(0);
    both_exit(&cluster, &turns_back, 1);
}

#[test]
fn so_does_an_old_loss_that_cuts_an_entry_off_only_by_its_last_tables() {
    let lost = [("a", json!("discard")), ("b", json!("discard"))];
    let with = |more: &[(&str, Value)]| star(&[&lost, more].concat());
    // It may have stopped delivering already.
    let cluster = with(&[("blind", json!("deliver"))]);
    let leaves = proposal("hub", DST, out(&["a", "b"]));
    both_exit(&cluster, &leaves, 3);
    cluster.submit(&change("blind", 1, &[])).exits(0);
    both_exit(&cluster, &leaves, 1);
    // It may have begun to. But the end of `c`'s own delivery is sure.
    let cluster = with(&[("c", json!("deliver")), ("blind", json!("deny"))]);
    both_exit(&cluster, &proposal("c", DST, out(&["blind"])), 3);
    both_exit(&cluster, &leaves, 1);
}
