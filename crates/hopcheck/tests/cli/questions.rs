//! `trace`, `diff`, `show`, `export` and `plan`, on files and at a cluster's past positions.

use crate::harness::{Cluster, Run, change, fabric, route};
use serde_json::{Value, json};

const FILES: [&str; 5] = ["--json", "--network", "network.json", "--base", "base.jsonl"];
const PACKET: [&str; 6] = ["--from", "tor1", "--port", "h", "--dst", "10.1.2.7"];

/// Each path as its switches with their `seq`s, and its end.
fn paths(trace: &Run) -> Vec<String> {
    let words = |path: &Value| {
        let hops = path["hops"].as_array().unwrap().iter();
        let hops: String = hops
            .map(|hop| format!("{}#{} ", hop["switch"].as_str().unwrap(), hop["seq"]))
            .collect();
        hops + path["end"].as_str().unwrap()
    };
    trace.json()[0]["paths"].as_array().unwrap().iter().map(words).collect()
}

fn shifts(diff: &Run) -> Vec<Value> {
    diff.json()
        .iter()
        .map(|it| json!([it["reachability"], it["from"], it["addresses"], it["partly"]]))
        .collect()
}

#[test]
fn a_trace_of_files_lists_every_path_or_one_for_each_ending() {
    let dir = fabric();
    let trace = |more: &[&str], stdin: &str| {
        Run::new(dir.path(), &[&["trace"], &FILES[..], &PACKET, more].concat(), stdin)
    };
    let healthy = trace(&[], "").exits(0);
    assert_eq!(
        paths(&healthy),
        ["tor1#0 spine1#0 tor2#0 delivered", "tor1#0 spine2#0 tor2#0 delivered"]
    );
    assert_eq!(
        healthy.json()[0]["paths"][0]["hops"][2],
        json!({"switch": "tor2", "seq": 0, "in": "up1", "out": "h", "rule": "route 10.1.2.0/24"})
    );

    let bounce = change("spine2", 1, &[route("10.1.2.0/24", &["t1"])]);
    assert_eq!(paths(&trace(&["-"], &bounce)).len(), 3);
    let few = trace(&["--most-paths", "1", "-"], &bounce);
    assert_eq!(
        paths(&few),
        ["tor1#0 spine1#0 tor2#0 delivered", "tor1#0 spine2#1 tor1#0 spine2#1 loop"]
    );
    assert_eq!(few.json()[0]["complete"], false);
    assert!(trace(&["--vrf", "red"], "").exits(2).stderr.contains("red"));
}

#[test]
fn past_cuts_can_be_traced_compared_shown_and_exported() {
    let cluster = Cluster::fabric(&[]);
    let dir = cluster.dir.path();
    let null =
        change("tor1", 1, &[json!({"op": "set_route", "dst": "10.1.2.0/25", "action": "discard"})]);
    let lost = json!(["lost", ["tor1"], ["10.1.2.0/25"], false]);
    assert_eq!(shifts(&cluster.run("diff", &["-"], &null).exits(0)), std::slice::from_ref(&lost));
    assert_eq!(
        shifts(&Run::new(dir, &[&["diff", "-"], &FILES[..]].concat(), &null)),
        std::slice::from_ref(&lost)
    );
    cluster.submit(&null).exits(1);
    cluster.run(
        "edit",
        &["-"],
        r#"{"edits": [{"op": "remove_link", "link": ["tor1", "up2", "spine2", "t1"]}]}"#,
    );
    cluster.submit(&change("tor1", 2, &[json!({"op": "delete_route", "dst": "10.1.2.0/25"})]));

    let trace = |at: &str| cluster.run("trace", &[&PACKET[..], &["--at", at]].concat(), "");
    assert_eq!(paths(&trace("0")).len(), 2);
    assert_eq!(paths(&trace("1")), ["tor1#1 discard"]);
    assert_eq!(paths(&trace("3")), ["tor1#2 spine1#0 tor2#0 delivered", "tor1#2 unlinked_port"]);
    trace("4").exits(2);

    let diff = |from, to| shifts(&cluster.run("diff", &["--from", from, "--to", to], "").exits(0));
    assert_eq!(diff("0", "1"), [lost]);
    assert_eq!(diff("1", "3"), [json!(["gained", ["tor1"], ["10.1.2.0/25"], false])]);
    assert!(diff("0", "3").is_empty());

    let routes = |at| {
        cluster.run("show", &["tor1", "--at", at], "").exits(0).json()[0]["ops"]
            .as_array()
            .unwrap()
            .len()
    };
    assert_eq!([routes("0"), routes("1"), routes("3")], [2, 3, 2]);
    cluster.run("show", &["tor9"], "").exits(2);

    let cut = cluster.run("export", &["--at", "1", "--out", "cut"], "").exits(0);
    assert_eq!(cut.json(), [json!({"position": 1, "seqs": {"tor1": 1}})]);
    cluster.run("export", &["--at", "1", "--out", "cut"], "").exits(0);
    cluster.run("export", &["--out", "."], "").exits(2);
    assert_eq!(cluster.run("cut", &[], "").exits(0).json()[0]["position"], 3);
    let audit = Run::new(
        &dir.join("cut"),
        &[&["audit", "--from-scratch", "--intents", "intents.jsonl"], &FILES[..]].concat(),
        "",
    );
    assert_eq!(audit.exits(1).json()[0]["header"]["dst"], "10.1.2.0");
    std::fs::write(dir.join("cut/intents.jsonl"), "edited").unwrap();
    assert!(cluster.run("export", &["--out", "cut"], "").exits(2).stderr.contains("was edited"));
    assert!(cluster.run("audit", &FILES[1..], "").exits(2).stderr.contains("not both"));
}

#[test]
fn a_plan_for_a_cluster_starts_from_its_cut() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&change("tor1", 1, &[])).exits(0);
    let wanted = [("tor1", "up1"), ("spine1", "t2"), ("tor2", "h")].map(|(switch, port)| {
        format!("{}\n", json!({"switch": switch, "ops": [route("10.9.0.0/24", &[port])]}))
    });
    let numbered = cluster.run("plan", &["-"], &change("spine2", 7, &[])).exits(0);
    assert_eq!(numbered.json()[0]["seq"], 1);
    let plan = cluster.run("plan", &["-"], &wanted.concat()).exits(0);
    cluster.run("submit", &["--if-safe", "--dry-run", "-"], &plan.stdout).exits(0);
    assert_eq!(cluster.status()["position"], 1);
    assert!(
        plan.json().iter().any(|it| it["switch"] == "tor1" && it["seq"] == 2),
        "{}",
        plan.stdout
    );
    cluster.run("submit", &["--if-safe", "-"], &plan.stdout).exits(0);
}
