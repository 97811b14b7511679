//! Verdicts that depend on a rule that the model can't express.

use crate::harness::{Cluster, Run, base, change, eventually, fabric, route};
use serde_json::{Value, json};

fn unmodelled(dst: &str) -> Value {
    json!({"op": "set_unmodelled", "id": "nat", "why": "a NAT rule", "match": {"dst": dst, "proto": 6}})
}

/// Checks the changes with such a rule on one switch from the start.
fn check(switch: &str, dst: &str, changes: &[String]) -> Vec<Value> {
    let dir = fabric();
    std::fs::write(dir.path().join("base.jsonl"), base() + &change(switch, 0, &[unmodelled(dst)]))
        .unwrap();
    let args = ["check", "--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    Run::new(dir.path(), &args, &changes.concat()).json()
}

fn results(verdicts: &[Value]) -> Vec<&str> {
    verdicts.iter().map(|it| it["reason"].as_str().or(it["result"].as_str()).unwrap()).collect()
}

#[test]
fn safe_is_said_only_of_headers_that_stay_clear_of_it() {
    let changes = [
        change("tor1", 1, &[route("10.1.2.0/24", &["up1"])]),
        change("tor2", 1, &[route("10.1.1.0/24", &["up2"])]),
        change("tor2", 2, &[route("10.1.1.0/25", &["up2"])]),
        change("spine2", 1, &[route("10.1.1.0/25", &["t1"])]),
    ];
    assert_eq!(
        results(&check("spine1", "10.1.1.0/24", &changes)),
        ["safe", "unmodelled", "safe", "safe"]
    );
}

#[test]
fn a_witness_steps_round_it_or_is_only_suspected() {
    let bounce = [change("spine1", 1, &[route("10.1.1.0/24", &["t2"])])];
    let verdicts = check("tor2", "10.1.1.0/24", &bounce);
    assert_eq!(results(&verdicts), ["unsafe"]);
    assert_ne!(verdicts[0]["violations"][0]["header"]["proto"], 6);

    let only_tcp = json!({"op": "set_filter", "id": "f", "priority": 1,
        "match": {"dst": "10.1.1.0/24", "proto": 6}, "action": {"ports": ["t2"]}});
    let verdicts = check("tor2", "10.1.1.0/24", &[change("spine1", 1, &[only_tcp])]);
    assert_eq!(results(&verdicts), ["unmodelled"]);
    assert_eq!(verdicts[0]["suspected"][0]["kind"], "loop");
}

#[test]
fn an_expected_fault_carries_nothing_unknown_through_the_gate() {
    let meant = json!({"op": "set_route", "dst": "10.1.2.7", "action": "discard"});
    let expect = json!([{"kind": "black_hole", "match": {"dst": "10.1.2.7"}}]);
    let line = |ops: Value| json!({"switch": "tor2", "seq": 1, "ops": ops, "expect": expect});
    let both = line(json!([meant, route("10.1.1.0/24", &["up2"])])).to_string();
    let alone = line(json!([meant])).to_string();
    assert_eq!(
        results(&check("spine1", "10.1.1.0/24", std::slice::from_ref(&both))),
        ["unmodelled"]
    );

    let cluster = Cluster::fabric(&["--shards", "2"]);
    cluster.submit(&change("spine1", 1, &[unmodelled("10.1.1.0/24")])).exits(3);
    let gate = |line: &str| cluster.run("submit", &["--if-safe", "-"], line);
    assert_eq!(gate(&both).exits(3).json()[0]["recorded"], false);
    assert_eq!(gate(&alone).exits(0).json()[0]["expected"], true);
}

#[test]
fn changing_the_rule_itself_is_unknown_and_then_it_is_gone() {
    let changes = [
        change("spine1", 1, &[unmodelled("10.1.1.0/24")]),
        change("spine1", 2, &[json!({"op": "delete_unmodelled", "id": "nat"})]),
        change("tor2", 1, &[route("10.1.1.0/24", &["up2"])]),
    ];
    assert_eq!(results(&check("spine1", "10.1.1.0/24", &changes)), ["safe", "unmodelled", "safe"]);
}

#[test]
fn answers_that_take_no_account_of_it_say_so_and_exit_as_unknown() {
    let dir = fabric();
    let rule = change("spine1", 0, &[unmodelled("10.1.1.0/24")]);
    std::fs::write(dir.path().join("base.jsonl"), base() + &rule).unwrap();
    let harmless = change("tor2", 1, &[route("10.1.1.0/24", &["up1"])]);
    for words in ["audit", "audit --from-scratch", "check --from-scratch -", "diff -"] {
        let files = ["--network", "network.json", "--base", "base.jsonl"];
        let run = Run::new(dir.path(), &Vec::from_iter(words.split(' ').chain(files)), &harmless);
        assert!(run.exits(3).stderr.contains("no account of unmodelled rules"), "{words}");
    }
}

#[test]
fn a_cluster_says_so_too_and_a_trace_names_the_ones_that_it_meets() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&change("spine1", 1, &[unmodelled("10.1.1.0/24")])).exits(3);
    let trace = |proto| cluster.run("trace", &["--from=tor2", "--dst=10.1.1.1", proto], "");
    assert_eq!(
        trace("--proto=6").exits(3).json()[0]["unmodelled"],
        json!(["spine1: nat (a NAT rule)"])
    );
    assert_eq!(trace("--proto=17").exits(0).json()[0].get("unmodelled"), None);
    for (command, args) in [("audit", &[][..]), ("faults", &[]), ("diff", &["--from=0"])] {
        let run = cluster.run(command, args, "").exits(3);
        assert!(run.stderr.contains("no account of unmodelled rules"), "{command}");
    }
    eventually("it is counted", || (cluster.status()["unmodelled_switches"] == 1).then_some(()));
    cluster.run("faults", &["--quick"], "").exits(3);
}

#[test]
fn a_trace_names_a_rule_only_if_the_packet_comes_to_it() {
    let dir = fabric();
    let rule = |id: &str, mut rule: Value| {
        (rule["op"], rule["id"], rule["why"]) = ("set_unmodelled".into(), id.into(), "".into());
        rule
    };
    let ops = [
        json!({"op": "set_filter", "id": "dns", "priority": 5, "match": {"proto": 17}, "action": "permit"}),
        json!({"op": "set_filter", "id": "gre", "priority": 5, "match": {"proto": 47}, "action": "deny"}),
        rule("miss", json!({"priority": 0})),
        rule("arrival", json!({"ports": ["t1"]})),
        rule("nat", json!({"stage": "out", "ports": ["t1"]})),
        rule("mpls", json!({"stage": "route", "priority": 16})),
    ];
    std::fs::write(dir.path().join("base.jsonl"), base() + &change("spine1", 0, &ops)).unwrap();
    for (packet, met) in [
        ("--port=t2 --dst=10.1.1.1 --proto=6", &["miss", "nat"][..]),
        ("--port=t1 --dst=10.1.2.1 --proto=17", &["arrival"]),
        ("--port=t2 --dst=10.9.0.1 --proto=17", &["mpls"]),
        ("--port=t2 --dst=10.9.0.1 --proto=47", &[]),
    ] {
        let words =
            format!("trace --json --network network.json --base base.jsonl --from=spine1 {packet}");
        let trace = Run::new(dir.path(), &Vec::from_iter(words.split(' ')), "").json().remove(0);
        let wanted = Vec::from_iter(met.iter().map(|id| format!("spine1: {id} ()")));
        assert_eq!(trace.get("unmodelled").unwrap_or(&json!([])), &json!(wanted), "{packet}");
    }
}

#[test]
fn each_unmodelled_rule_that_lasts_pages_until_it_is_gone_or_waived() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = crate::harness::webhook::Pager::of(&cluster, "0s");
    cluster.submit(&change("spine1", 1, &[unmodelled("10.1.1.0/24")])).exits(3);
    let first = pager.until("firing", "nat (a NAT rule)");
    assert_eq!(first["labels"]["alertname"], "HopcheckUnmodelled");
    assert_eq!(first["labels"]["switch"], "spine1");

    cluster.kill(&cluster.leader());
    let mut other = unmodelled("10.1.2.0/24");
    other["id"] = "other".into();
    cluster.submit(&change("spine1", 2, &[other])).exits(3);
    let second = pager.until("firing", "other (a NAT rule)");
    assert_ne!(second["labels"], first["labels"]);

    cluster.submit(&change("spine1", 3, &[json!({"op": "delete_unmodelled", "id": "nat"})]));
    let rack = r#"{"dst": "10.1.2.0/24"}"#;
    let flags = ["--kind", "unmodelled", "--match", rack, "--reason", "known", "--for", "1h"];
    let third = pager.until("firing", r#""why":"other"#);
    cluster.run("waive", &flags, "").exits(0);
    assert_eq!(pager.until("resolved", r#""why":"other"#)["labels"], third["labels"]);
}

#[test]
fn a_rule_pages_anew_when_it_is_replaced_or_its_switch_comes_back() {
    let cluster = Cluster::fabric(&[]);
    let edit = |op| cluster.run("edit", &["-"], &json!({"edits": [op]}).to_string()).json();
    let add = json!({"op": "add_switch", "switch": "spare", "transit": true});
    edit(add.clone());
    let mut pager = crate::harness::webhook::Pager::of(&cluster, "0s");
    cluster.submit(&change("spare", 1, &[unmodelled("10.1.1.0/24")]));
    let first = pager.until("firing", "nat (a NAT rule)");
    cluster.submit(&change("spare", 2, &[unmodelled("10.0.0.0/8")]));
    assert_eq!(pager.until("resolved", "nat (a NAT rule)")["labels"], first["labels"]);
    let is_next = |it: &&Value| it["status"] == "firing" && it["labels"] != first["labels"];
    let second = pager.alerts.iter().find(is_next).unwrap().clone();
    edit(json!({"op": "remove_switch", "switch": "spare"}));
    pager.until("resolved", second["labels"]["rules"].as_str().unwrap());
    pager.alerts.clear();
    edit(add);
    let mut third = pager.until("firing", "nat (a NAT rule)");
    third["labels"]["serial"] = second["labels"]["serial"].clone();
    assert_eq!(third["labels"], second["labels"]);
}

#[test]
fn the_waiver_that_ends_a_rules_warning_silences_no_outage() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = crate::harness::webhook::Pager::of(&cluster, "0s");
    let waive = |kind| {
        let flags = ["--kind", kind, "--reason", "known", "--for", "1h"];
        cluster.run("waive", &flags, "").exits(0).json().remove(0)
    };
    let other = waive("black_hole");
    cluster.submit(&change("spine1", 1, &[unmodelled("10.1.1.0/24")]));
    pager.until("firing", "nat (a NAT rule)");
    cluster.run("waivers", &["--withdraw", other["id"].as_str().unwrap()], "").exits(0);
    assert_eq!(waive("unmodelled")["expect"]["kind"], "unmodelled");
    pager.until("resolved", "nat (a NAT rule)");
    cluster.submit(&crate::faults::null("spine2", 1, "10.1.1.0/24")).exits(1);
    pager.until("firing", "spine2 has a null route");
}
