//! The gate and plans pass only what is safe whatever a blind switch sends. `compare/tests/blind.rs` has the random test.

use serde_json::{Value, json};

use crate::blind_causes::{bad, both_exit, line};
use crate::harness::*;

pub fn proposal(switch: &str, dst: &str, action: Value) -> String {
    line(switch, json!({}), &[json!({"op": "set_route", "dst": dst, "action": action})])
}

pub fn loaded(network: &Value, base: &str) -> Cluster {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("network.json"), network.to_string()).unwrap();
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &["-"], base).exits(0);
    cluster
}

/// leaf1 has links to leaf2 and mid. far lies behind mid. All that is known goes straight to leaf2.
fn chain(more: &str) -> Cluster {
    let network = json!({
        "switches": [
            {"name": "leaf1", "edge_ports": ["h"]}, {"name": "leaf2", "edge_ports": ["h"]},
            {"name": "mid", "transit": true}, {"name": "far", "transit": true},
        ],
        "links": [
            ["leaf1", "leaf2", "leaf2", "leaf1"], ["leaf1", "mid", "mid", "leaf1"],
            ["mid", "leaf2", "leaf2", "mid"], ["mid", "far", "far", "mid"], ["far", "leaf2", "leaf2", "far"],
        ],
    });
    let base = [("leaf1", "leaf2"), ("mid", "leaf2"), ("leaf2", "h")]
        .map(|(switch, port)| proposal(switch, "10.1.2.0/24", json!({"ports": [port]})));
    let cluster = loaded(&network, &(base.concat() + more));
    cluster.submit(&bad("leaf1", 1)).exits(2);
    cluster
}

#[test]
fn the_gate_passes_no_harm_to_packets_that_a_blind_switch_could_send() {
    let cluster = Cluster::fabric(&[]);
    // Nothing that is known sends tor2's subnet by spine2.
    cluster.submit(&change("tor1", 1, &[route("10.1.2.0/24", &["up1"])])).exits(0);
    cluster.submit(&bad("tor1", 2)).exits(2);
    let act = |dst, action| [json!({"op": "set_route", "dst": dst, "action": action})];
    for action in ["discard", "deny"] {
        both_exit(&cluster, &line("spine2", json!({}), &act("10.1.2.0/25", action)), 3);
    }
    both_exit(&cluster, &line("spine2", json!({}), &[route("10.1.2.0/25", &["t2"])]), 0);
    both_exit(&cluster, &line("spine2", json!({}), &act("10.9.0.0/24", "discard")), 0);
    both_exit(&cluster, &line("spine2", json!({}), &act("10.8.0.0/24", "deliver")), 3);
    let meant = json!({"expect": [{"kind": "black_hole", "match": {"dst": "10.1.2.0/25"}}]});
    both_exit(&cluster, &line("spine2", meant.clone(), &act("10.1.2.0/25", "discard")), 0);
    // Its witness starts at the blind switch.
    both_exit(&cluster, &line("spine1", meant, &act("10.1.2.0/25", "discard")), 0);
}

#[test]
fn a_blind_switch_could_send_through_a_tunnel_if_the_network_has_any() {
    let via = |switch, dst, port| proposal(switch, dst, json!({"ports": [port]}));
    let harmful = proposal("far", "10.1.2.0/25", json!("discard"));
    let onward = via("far", "10.1.2.0/24", "leaf2");
    both_exit(&chain(&onward), &harmful, 0);

    let tunnels = [
        onward,
        proposal("leaf2", "10.255.0.2/32", json!("decap")),
        proposal("far", "10.255.0.3/32", json!("decap")),
        via("leaf1", "10.255.0.2/32", "leaf2"),
        via("mid", "10.255.0.3/32", "far"),
        proposal("leaf1", "10.7.0.0/24", json!({"encap": {"type": "vxlan", "dst": "10.255.0.2"}})),
    ];
    let cluster = chain(&tunnels.concat());
    both_exit(&cluster, &harmful, 3);
    both_exit(&cluster, &via("far", "10.1.2.0/25", "leaf2"), 0);
}

#[test]
fn a_blind_switch_could_use_a_new_tunnel_end() {
    let end = "10.255.0.2/32";
    let cluster = chain(&proposal("mid", end, json!("discard")));
    both_exit(&cluster, &proposal("mid", end, json!("decap")), 3);
    both_exit(&cluster, &proposal("mid", end, json!({"ports": ["far"]})), 3);
    let ends = [json!({"op": "set_route", "dst": end, "action": "decap"})];
    // It also delivers what is in no tunnel, which leaf1 may deny on another path.
    for (kinds, code) in [
        (&["black_hole"][..], 3),
        (&["black_hole", "loop"], 3),
        (&["black_hole", "loop", "inconsistent"], 0),
    ] {
        let expect = kinds.iter().map(|it| json!({"kind": it, "match": {"dst": end}}));
        both_exit(&cluster, &line("mid", json!({"expect": Value::from_iter(expect)}), &ends), code);
    }
}

#[test]
fn and_go_round_by_it_which_no_other_kind_of_expect_covers() {
    let (end, inner) = ("10.255.0.2/32", "10.1.9.0/24");
    let back = proposal("mid", inner, json!({"ports": ["leaf1"]}));
    let cluster = chain(&(proposal("mid", end, json!("discard")) + &back));
    let expect =
        ["black_hole", "inconsistent"].map(|it| json!({"kind": it, "match": {"dst": end}}));
    let ends = [json!({"op": "set_route", "dst": end, "action": "decap"})];
    let gated = line("mid", json!({"expect": expect}), &ends);
    let dry_run = || cluster.run("submit", &["--dry-run", "-"], &gated);
    let while_blind = dry_run();
    let action = json!({"encap": {"type": "vxlan", "dst": "10.255.0.2"}});
    let tunnel = json!({"op": "set_route", "dst": inner, "action": action});
    cluster.submit(&change("leaf1", 1, &[tunnel, route(end, &["mid"])]));
    assert!(dry_run().exits(1).stdout.contains(r#""loop""#));
    while_blind.exits(3);
}

#[test]
fn no_intent_is_broken_for_what_a_blind_switch_could_have_of_its_traffic() {
    // Both steps leave every packet from `mid` delivered, so only an intent can mind them.
    let to = |switch, dst, port| proposal(switch, dst, json!({"ports": [port]}));
    let (own, by_far) = ("10.1.9.0/24", to("far", "10.1.2.0/24", "leaf2"));
    let cluster =
        chain(&(to("leaf2", own, "h") + &proposal("mid", own, json!("deliver")) + &by_far));
    let (opens, detours) = (to("mid", own, "leaf2"), to("mid", "10.1.2.0/24", "far"));
    let hijacks = proposal("mid", "10.1.2.0/25", json!("deliver"));
    let [leaf1, leaf2, mid, far] =
        ["leaf1", "leaf2", "mid", "far"].map(|it| json!([{"switch": it}]));
    for (mut intent, step, code) in [
        (json!({"must": "not_reach", "from": leaf1, "to": leaf2}), &opens, 3),
        (json!({"must": "pass", "from": leaf1, "to": leaf2, "via": far}), &opens, 3),
        (json!({"must": "avoid", "from": leaf1, "via": leaf2}), &opens, 3),
        (json!({"must": "avoid", "from": leaf1, "via": far}), &detours, 3),
        (json!({"must": "reach", "from": leaf1, "to": leaf2}), &hijacks, 3),
        (json!({"must": "agree", "to": leaf2}), &hijacks, 3),
        (json!({"must": "agree", "to": leaf2}), &opens, 3),
        // Nothing of this traffic comes to leaf1, or it has done what the intent asks.
        (json!({"must": "not_reach", "from": leaf2, "to": leaf2}), &opens, 0),
        (json!({"must": "reach", "from": leaf2, "to": leaf2}), &hijacks, 0),
        (json!({"must": "pass", "from": leaf1, "to": leaf2, "via": mid}), &opens, 0),
        (json!({"must": "reach", "from": leaf1, "to": leaf2}), &detours, 0),
        (json!({"must": "agree", "to": leaf2}), &detours, 0),
    ] {
        intent["id"] = json!("policy");
        cluster.run("intents", &["-"], &intent.to_string()).exits(0);
        let run = cluster.run("submit", &["--dry-run", "-"], step);
        assert_eq!(run.code, code, "{intent}: {run:?}");
        assert_eq!(run.json()[0]["reason"] == "blind_spot", code == 3, "{intent}: {run:?}");
    }
}

#[test]
fn a_plans_round_spares_a_blind_switchs_packets_in_every_order() {
    let cluster = chain("");
    let via = |switch, port| proposal(switch, "10.1.2.0/24", json!({"ports": [port]}));
    // The longer file is planned by the command itself.
    let (far, mid) = (via("far", "leaf2"), via("mid", "far"));
    for (padding, lines) in [(0, [&far, &mid]), (300, [&far, &mid]), (0, [&mid, &far])] {
        let file = change("leaf2", 0, &[]).repeat(padding) + lines[0] + lines[1];
        let plan = cluster.run("plan", &["-"], &file).exits(0).json();
        let of = |switch| plan.iter().find(|it| it["switch"] == switch).unwrap();
        assert_eq!(of("mid")["after"], json!({"far": 1}), "{padding}");
        assert_eq!([&of("far")["meta"]["round"], &of("mid")["meta"]["round"]], [1, 2]);
    }
}

fn ban(switch: &str, op: &str) -> String {
    let mut op = json!({"op": op, "id": "ban"});
    if op["op"] == "set_filter" {
        (op["priority"], op["match"], op["action"]) =
            (json!(1), json!({"dst": "10.1.9.0/24"}), json!("deny"));
    }
    line(switch, json!({}), &[op])
}

#[test]
fn opening_one_of_a_blind_switchs_denied_paths_is_harm() {
    let to = |switch, action| proposal(switch, "10.1.9.0/24", action);
    let ends = [to("mid", json!("deliver")), to("leaf2", json!("deny")), ban("mid", "set_filter")];
    both_exit(&chain(&ends.concat()), &ban("mid", "delete_filter"), 3);
}

#[test]
fn so_is_differing_from_what_it_was_last_known_to_do_by_itself() {
    let to = |switch, action| proposal(switch, "10.1.9.0/24", action);
    let (delivers, closes) = (to("mid", json!("deliver")), ban("mid", "set_filter"));
    let own_port = to("leaf1", json!({"ports": ["h"]}));
    both_exit(&chain(&(own_port + &delivers)), &closes, 3);
    both_exit(&chain(&to("leaf1", json!("deny"))), &delivers, 3);
}

#[test]
fn a_new_prefix_passes_only_out_of_a_blind_switchs_reach() {
    let cluster = chain("");
    both_exit(&cluster, &proposal("mid", "10.1.9.0/24", json!("deliver")), 3);
    both_exit(&cluster, &proposal("far", "10.1.9.0/24", json!("deliver")), 0);
    let meant = json!({"expect": [{"kind": "inconsistent", "match": {"dst": "10.1.9.0/24"}}]});
    let delivers = [json!({"op": "set_route", "dst": "10.1.9.0/24", "action": "deliver"})];
    both_exit(&cluster, &line("mid", meant, &delivers), 0);
}

#[test]
fn but_the_acl_of_a_second_blind_switch_ends_just_one_of_its_paths() {
    let dst = "10.1.9.0/24";
    let acl = json!({"op": "set_filter", "id": "f", "priority": 1, "match": {"dst": dst}, "action": "deny"});
    let base = line("leaf1", json!({}), &[route(dst, &["mid"])]) + &line("mid", json!({}), &[acl]);
    let cluster = chain(&base);
    cluster.submit(&bad("mid", 1)).exits(2);
    both_exit(&cluster, &proposal("leaf2", dst, json!("deliver")), 3);
}

#[test]
fn a_blind_switchs_entries_must_agree_with_each_other() {
    let intent = json!({
        "id": "same", "must": "agree", "from": [{"switch": "leaf1"}], "match": {"dst": "10.1.9.0/24"},
    });
    let cluster = chain("");
    cluster.run("intents", &["-"], &intent.to_string()).exits(0);
    both_exit(&cluster, &proposal("mid", "10.1.9.0/24", json!("deliver")), 3);
    both_exit(&cluster, &proposal("far", "10.1.9.0/24", json!("deliver")), 0);
}

#[test]
fn the_end_of_a_tunnel_that_a_blind_switch_could_use_does_not_move() {
    let to = |switch, action| proposal(switch, "10.255.0.2/32", action);
    let via = |switch, port| to(switch, json!({"ports": [port]}));
    let cluster =
        chain(&[to("leaf2", json!("decap")), via("mid", "leaf2"), via("far", "leaf2")].concat());
    both_exit(&cluster, &to("mid", json!("decap")), 3);
    let filter = json!({
        "op": "set_filter", "id": "vtep", "priority": 1,
        "match": {"dst": "10.255.0.2", "proto": 17, "dport": 4789}, "action": "decap",
    });
    both_exit(&cluster, &line("mid", json!({}), std::slice::from_ref(&filter)), 3);
    both_exit(&cluster, &line("leaf2", json!({}), &[filter]), 0);
    // Another way to the same end is no harm.
    both_exit(&cluster, &via("mid", "far"), 0);
    both_exit(&cluster, &to("far", json!("decap")), 3);
}

/// Nothing here leads to `far` without a tunnel, and only one shard has the `decap` route.
#[test]
fn a_blind_switch_could_make_the_networks_first_tunnel() {
    let via = |switch, dst, port| proposal(switch, dst, json!({"ports": [port]}));
    let ready = via("far", "10.1.2.0/24", "leaf2") + &via("mid", "10.255.0.3/32", "far");
    let ends = |seq| {
        change("far", seq, &[json!({"op": "set_route", "dst": "10.255.0.3", "action": "decap"})])
    };
    let harmful = proposal("far", "10.1.2.0/25", json!("discard"));
    let mut cluster = chain(&(ends(0) + &ready));
    both_exit(&cluster, &harmful, 3);
    both_exit(&cluster, &via("far", "10.1.2.0/25", "leaf2"), 0);
    cluster.change_leader();
    both_exit(&cluster, &harmful, 3);

    let mut cluster = chain(&ready);
    cluster.run("submit", &["--dry-run", "-"], &harmful).exits(0);
    let both = cluster.run("submit", &["--dry-run", "-"], &(ends(1) + &harmful)).exits(3);
    assert_eq!(both.json()[1]["reason"], "blind_spot");
    cluster.submit(&ends(1)).exits(0);
    both_exit(&cluster, &harmful, 3);
    cluster.change_leader();
    both_exit(&cluster, &harmful, 3);
}

/// Its missing report may send the prefix out of its own edge port as well as to `mid`.
#[test]
fn a_blind_switch_could_have_begun_to_deliver_what_a_change_denies() {
    let cluster = chain(&proposal("mid", "10.1.9.0/24", json!("deliver")));
    let closes = ban("mid", "set_filter");
    both_exit(&cluster, &closes, 3);
    // Nothing that leaf1 can send comes to `far`.
    both_exit(&cluster, &ban("far", "set_filter"), 0);
    // leaf2 has no route, so a packet that is sent both ways would also be cut off.
    for (kinds, code) in [(&["inconsistent"][..], 3), (&["inconsistent", "black_hole"], 0)] {
        let expect = kinds.iter().map(|it| json!({"kind": it, "match": {"dst": "10.1.9.0/24"}}));
        let meant = format!(r#"{{"expect": {}, "#, Value::from_iter(expect));
        both_exit(&cluster, &closes.replacen('{', &meant, 1), code);
    }
}

#[test]
fn a_known_acl_counts_although_no_known_route_of_a_blind_switch_leads_to_it() {
    let delivers = proposal("leaf2", "10.1.9.0/24", json!("deliver"));
    let mut on_uplink: Value = ban("leaf1", "set_filter").parse().unwrap();
    (on_uplink["ops"][0]["stage"], on_uplink["ops"][0]["ports"]) = (json!("out"), json!(["mid"]));
    both_exit(&chain(&format!("{on_uplink}\n")), &delivers, 3);
    // The ACL is a second blind switch's, or lies behind that.
    let on_all_links =
        ban("mid", "set_filter").replace(r#""priority""#, r#""stage":"out","priority""#);
    for acl in [ban("mid", "set_filter"), on_all_links, ban("far", "set_filter")] {
        let cluster = chain(&acl);
        cluster.submit(&bad("mid", 1)).exits(2);
        both_exit(&cluster, &delivers, 3);
        both_exit(&cluster, &proposal("leaf2", "10.1.2.0/25", json!("deliver")), 0);
    }
}

#[test]
fn a_null_route_that_a_blind_switch_could_use_does_not_become_a_dead_end() {
    let dst = "10.1.9.0/24";
    let discards = |switch| proposal(switch, dst, json!("discard"));
    let (onward, delete) = (route(dst, &["far"]), [json!({"op": "delete_route", "dst": dst})]);
    let onward = line("mid", json!({}), &[onward]);
    let cluster = chain(&discards("mid"));
    both_exit(&cluster, &line("mid", json!({}), &delete), 3);
    both_exit(&cluster, &onward, 3);
    both_exit(&cluster, &discards("far"), 0);
    // They would be lost at another switch.
    both_exit(&cluster, &onward, 3);
    let meant = json!({"expect": [{"kind": "black_hole", "match": {"dst": dst}}]});
    both_exit(&cluster, &line("mid", meant, &delete), 0);
}

#[test]
fn a_blind_switch_could_have_begun_to_deliver_what_was_lost_and_is_now_denied() {
    let dst = "10.1.9.0/24";
    let cluster = chain(&proposal("mid", dst, json!("discard")));
    let gated = cluster.run("submit", &["--if-safe", "-"], &proposal("mid", dst, json!("deny")));
    let report = cluster.submit(&change("leaf1", 1, &[route(dst, &["h", "mid"])]));
    assert!(gated.code != 0 || !report.stdout.contains("inconsistent"), "the two are inconsistent");
}

#[test]
fn so_it_could_what_a_deletion_leaves_to_a_wider_deny() {
    let dst = "10.1.9.0/24";
    let routes = [(dst, "discard"), ("10.1.8.0/23", "deny")];
    let cluster = chain(&routes.map(|(dst, action)| proposal("mid", dst, json!(action))).concat());
    both_exit(&cluster, &line("mid", json!({}), &[json!({"op": "delete_route", "dst": dst})]), 3);
}

#[test]
fn so_it_could_what_a_new_acl_denies_by_its_translated_source() {
    let dst = "10.1.9.0/24";
    let filter = |switch, src: &str, action: Value| {
        let matching = json!({"dst": dst, "src": src});
        let op = json!({"op": "set_filter", "id": "f", "priority": 1, "match": matching, "action": action});
        line(switch, json!({}), &[op])
    };
    let nat =
        filter("mid", "192.168.0.0/16", json!({"set": {"src": "203.0.113.9"}, "ports": ["far"]}));
    let discards = ["mid", "far"].map(|switch| proposal(switch, dst, json!("discard")));
    both_exit(&chain(&(nat + &discards.concat())), &filter("far", "203.0.113.9", json!("deny")), 3);
}

#[test]
fn a_filter_for_other_addresses_has_no_say_in_a_new_routes_verdict() {
    let cluster = chain(&ban("far", "set_filter"));
    let onward = proposal("mid", "10.1.9.0/24", json!({"ports": ["far"]}));
    let permit = ban("leaf2", "set_filter").replace("10.1.9.", "10.7.7.").replace("deny", "permit");
    let code = |step: &str| cluster.run("submit", &["--dry-run", "--atomic", "-"], step).code;
    assert_eq!(code(&permit), 0);
    assert_eq!(code(&(permit + &onward)), code(&onward));
}

#[test]
fn so_it_could_what_a_new_acl_denies() {
    let cluster = chain(&ban("far", "set_filter"));
    let closes = ban("mid", "set_filter").replace("10.1.9.", "10.1.8.");
    both_exit(&cluster, &closes, 3);
    let meant = r#"{"expect": [{"kind": "inconsistent", "match": {"dst": "10.1.8.0/24"}}], "#;
    both_exit(&cluster, &closes.replacen('{', meant, 1), 0);
}

#[test]
fn and_what_a_new_route_leads_to_an_old_acl() {
    let dst = "10.1.9.0/24";
    let cluster = chain(&ban("far", "set_filter"));
    let onward = proposal("mid", dst, json!({"ports": ["far"]}));
    let gated = cluster.run("submit", &["--if-safe", "-"], &onward);
    let report = cluster.submit(&change("leaf1", 1, &[route(dst, &["h", "mid"])]));
    assert!(gated.code != 0 || !report.stdout.contains("inconsistent"), "the two are inconsistent");
}

#[test]
fn a_blind_switch_could_have_begun_to_deny_what_a_change_delivers() {
    let dst = "10.1.9.0/24";
    let cluster = chain("");
    let gated = cluster.run("submit", &["--if-safe", "-"], &proposal("mid", dst, json!("deliver")));
    let acl = json!({
        "op": "set_filter", "id": "f", "priority": 1, "stage": "out", "ports": ["leaf2"],
        "match": {"dst": dst}, "action": "deny",
    });
    let report = cluster.submit(&change("leaf1", 1, &[acl, route(dst, &["leaf2", "mid"])]));
    assert!(gated.code != 0 || !report.stdout.contains("inconsistent"), "the two are inconsistent");
}

/// `mid` lies between the two, and no known route of `far` leads to its ACL.
#[test]
fn a_second_blind_switchs_acl_counts_although_a_known_switch_lies_between() {
    let dst = "10.1.9.0/24";
    let on_all_links =
        ban("far", "set_filter").replace(r#""priority""#, r#""stage":"out","priority""#);
    let cluster = chain(&(on_all_links + &proposal("mid", dst, json!({"ports": ["far"]}))));
    cluster.submit(&bad("far", 1)).exits(2);
    let delivers = proposal("leaf2", dst, json!("deliver"));
    let gated = cluster.run("submit", &["--if-safe", "-"], &delivers);
    cluster.submit(&change("far", 1, &[route(dst, &["leaf2"])]));
    let report = cluster.submit(&change("leaf1", 1, &[route(dst, &["leaf2", "mid"])]));
    let is_inconsistent = report.stdout.contains("inconsistent");
    assert!(gated.code != 0 || !is_inconsistent, "the gate has passed an inconsistency");
}

fn set_port(port: &str, up: bool) -> Value {
    json!({"op": "set_port", "port": port, "up": up})
}

/// leaf1 last said that its port to `mid` is down.
#[test]
fn a_blind_switchs_port_may_have_come_up() {
    let down = line("leaf1", json!({}), &[set_port("mid", false)]);
    let by_both = |dst| line("mid", json!({}), &[route(dst, &["leaf1", "leaf2"])]);
    let cluster = chain(&down);
    both_exit(&cluster, &by_both("10.1.2.0/24"), 3);
    both_exit(&cluster, &line("mid", json!({}), &[route("10.1.2.0/25", &["leaf2"])]), 0);

    // While mid's own end is down too, nothing can come to leaf1.
    let cluster = chain(&(down + &line("mid", json!({}), &[set_port("leaf1", false)])));
    both_exit(&cluster, &by_both("10.1.2.0/24"), 0);
    both_exit(&cluster, &line("far", json!({}), &[route("10.1.2.0/25", &["mid"])]), 0);
    both_exit(&cluster, &line("mid", json!({}), &[set_port("leaf1", true)]), 3);
}

#[test]
fn so_a_loss_at_that_port_is_only_suspected() {
    let down = line("leaf1", json!({}), &[set_port("mid", false)]);
    let via = |switch, dst, port| proposal(switch, dst, json!({"ports": [port]}));
    let to_far = |dst| {
        via("leaf2", dst, "mid") + &via("mid", dst, "far") + &proposal("far", dst, json!("deliver"))
    };
    let (near, distant) = ("10.1.3.0/24", "200.1.0.0/24");
    let base = down + &to_far(near) + &to_far(distant) + &to_far("10.1.4.0/24");
    let cluster = chain(&base);
    both_exit(&cluster, &via("mid", near, "leaf1"), 3);
    let steers = json!({
        "op": "set_filter", "id": "f", "priority": 1, "match": {"dst": near}, "action": {"ports": ["leaf1"]},
    });
    both_exit(&cluster, &line("mid", json!({}), &[steers]), 3);
    for looping in [distant, "10.1.4.0/24"] {
        let both = [route(near, &["leaf1"]), route(looping, &["leaf2"])];
        both_exit(&cluster, &line("mid", json!({}), &both), 1);
    }
    // These losses rest on mid's own word.
    both_exit(&cluster, &line("mid", json!({}), &[set_port("far", false)]), 1);
    let cluster = chain(&(base + &line("mid", json!({}), &[set_port("leaf1", false)])));
    both_exit(&cluster, &via("mid", near, "leaf1"), 1);
}

#[test]
fn so_it_may_for_a_trace() {
    let down = line("leaf1", json!({}), &[set_port("mid", false)]);
    let cluster =
        chain(&(down + &line("mid", json!({}), &[route("10.1.2.0/24", &["leaf1", "leaf2"])])));
    let trace = |from, dst| cluster.run("trace", &["--from", from, "--dst", dst], "");
    let blind_spots = &trace("mid", "10.1.2.1").exits(3).json()[0]["blind_spots"];
    assert!(blind_spots[0].as_str().unwrap().starts_with("leaf1"), "{blind_spots}");
    cluster.submit(&change("mid", 1, &[route("10.1.2.0/25", &["leaf2"])])).exits(0);
    trace("mid", "10.1.2.1").exits(0);
}

/// leaf2 sends the prefix to `far`, which denies it, and to `mid`, which is blind and last did this.
fn beside_a_blind_path(action: &str) -> Cluster {
    let dst = "10.1.9.0/24";
    let network = json!({
        "switches": [
            {"name": "leaf2", "edge_ports": ["h"]}, {"name": "between", "transit": true},
            {"name": "mid", "transit": true}, {"name": "far", "transit": true},
        ],
        "links": [
            ["leaf2", "between", "between", "leaf2"], ["between", "mid", "mid", "between"],
            ["leaf2", "far", "far", "leaf2"],
        ],
    });
    let base = [
        line("leaf2", json!({}), &[route(dst, &["between", "far"])]),
        line("between", json!({}), &[route(dst, &["mid"])]),
        proposal("mid", dst, json!(action)),
        proposal("far", dst, json!("deny")),
    ];
    let cluster = loaded(&network, &base.concat());
    cluster.submit(&bad("mid", 1)).exits(2);
    cluster
}

#[test]
fn an_intent_that_is_broken_only_by_a_blind_switchs_last_tables_is_not_broken_again() {
    let cluster = beside_a_blind_path("deliver");
    let intent = json!({"id": "closed", "must": "not_reach", "from": [{"switch": "leaf2"}]});
    cluster.run("intents", &["-"], &intent.to_string());
    both_exit(&cluster, &proposal("far", "10.1.9.0/24", json!("deliver")), 3);
    both_exit(&cluster, &proposal("far", "10.1.8.0/24", json!("deliver")), 0);
}

#[test]
fn a_blind_switch_could_have_begun_to_deliver_what_a_change_discards() {
    let (cluster, dst) = (beside_a_blind_path("deny"), "10.1.9.0/24");
    let gated = cluster.run("submit", &["--if-safe", "-"], &proposal("far", dst, json!("discard")));
    assert!(gated.code != 0, "the gate has passed a black hole");
}

/// It stands by `mid`'s last tables, and so isn't new. But `mid` has begun to deny the prefix.
#[test]
fn an_inconsistency_that_a_blind_switch_has_ended_hides_no_new_one() {
    let (cluster, dst) = (beside_a_blind_path("deliver"), "10.1.9.0/24");
    let gated = cluster.run("submit", &["--if-safe", "-"], &proposal("far", dst, json!("deliver")));
    let denies = json!({"op": "set_route", "dst": dst, "action": "deny"});
    let report = cluster.submit(&change("mid", 1, &[denies]));
    assert!(gated.code != 0 || !report.stdout.contains("inconsistent"), "the two are inconsistent");
}

/// Once leaf1's missing report has come, the gate must say what it said before, or have said `unknown`.
fn assert_not_passed_in_vain(base: &str, gated: &str, missing: Value) {
    let cluster = chain(base);
    let code = || cluster.run("submit", &["--dry-run", "-"], gated).code;
    let while_blind = code();
    cluster.submit(&change("leaf1", 1, &[missing]));
    assert!(while_blind != 0 || code() == 0, "the gate has passed a black hole");
}

#[test]
fn a_blind_switchs_lost_packets_are_not_lost_elsewhere() {
    let dst = "10.1.9.0/24";
    let base = [("leaf2", "deliver"), ("mid", "discard"), ("far", "discard")];
    let base = base.map(|(switch, action)| proposal(switch, dst, json!(action))).concat();
    let onward = proposal("mid", dst, json!({"ports": ["far"]}));
    assert_not_passed_in_vain(&base, &onward, route(dst, &["mid"]));
}

#[test]
fn a_blind_switchs_port_may_have_gone_down_behind_an_acl() {
    let dst = "10.1.9.0/24";
    let via = |switch, port| proposal(switch, dst, json!({"ports": [port]}));
    let acl = ban("leaf2", "set_filter").replace(r#""priority""#, r#""stage":"out","priority""#);
    let base = via("leaf1", "h") + &via("leaf2", "far") + &acl;
    assert_not_passed_in_vain(&base, &via("leaf2", "leaf1"), set_port("leaf2", false));
}

/// leaf1 has stopped delivering the prefix, and passes on only what leaf2 sends it.
#[test]
fn a_blind_entry_of_an_agree_could_have_stopped_delivering() {
    let dst = "10.1.9.0/24";
    let base = [
        ("leaf2", json!({"ports": ["leaf1"]})),
        ("leaf1", json!("deliver")),
        ("mid", json!("discard")),
    ];
    let cluster = chain(&base.map(|(switch, action)| proposal(switch, dst, action)).concat());
    let intent = json!({"id": "same", "must": "agree", "from": [{"switch": "leaf*"}]});
    cluster.run("intents", &["-"], &intent.to_string());
    let code =
        || cluster.run("submit", &["--dry-run", "-"], &proposal("mid", dst, json!("deliver"))).code;
    let while_blind = code();
    let steers = json!({
        "op": "set_filter", "id": "f", "priority": 1, "ports": ["leaf2"], "match": {"dst": dst},
        "action": {"ports": ["mid"]},
    });
    let discards = json!({"op": "set_route", "dst": dst, "action": "discard"});
    cluster.submit(&change("leaf1", 1, &[discards, steers]));
    assert!(while_blind != 0 || code() == 0, "the gate has passed a broken intent");
}
