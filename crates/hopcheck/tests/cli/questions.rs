//! `trace`, `diff`, `show`, `export` and `plan`, on files and at a cluster's past positions.

use crate::harness::{Cluster, Run, change, fabric, route};
use hopcheck_api::{NetworkRequest, TablesRequest};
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
fn a_loop_through_the_start_of_a_trace_ends_there() {
    let start = ["--from", "spine2", "--port", "t1", "--dst", "10.1.2.7", "-"];
    let bounce = change("spine2", 1, &[route("10.1.2.0/24", &["t1"])]);
    let trace = Run::new(fabric().path(), &[&["trace"], &FILES[..], &start].concat(), &bounce);
    assert!(paths(&trace).contains(&"spine2#1 tor1#0 spine2#1 loop".into()), "{:?}", paths(&trace));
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
    // The link that was removed takes a share of both racks' packets.
    let degraded = |from, to| json!(["degraded", [from], [to], false]);
    let back = degraded("tor2", "10.1.1.0/24");
    let gained = json!(["gained", ["tor1"], ["10.1.2.0/25"], false]);
    let rest = degraded("tor1", "10.1.2.128/25 less its longer routes");
    assert_eq!(diff("1", "3"), [rest, back.clone(), gained]);
    assert_eq!(diff("0", "3"), [degraded("tor1", "10.1.2.0/24"), back]);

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

#[test]
fn an_export_keeps_what_names_a_removed_switch_or_vrf() {
    let cluster = Cluster::fabric(&[]);
    let edit = |edits: Value| cluster.run("edit", &["-"], &json!({"edits": edits}).to_string());
    edit(json!([{"op": "add_vrf", "vrf": "red"}])).exits(0);
    let tenant = [
        json!({"op": "set_route", "dst": "10.9.0.0/24", "action": {"lookup": "red"}}),
        json!({"op": "set_route", "vrf": "red", "dst": "10.9.0.0/24", "action": "deliver"}),
    ];
    cluster.submit(&change("tor1", 1, &tenant)).exits(0);
    let intent = json!({"id": "apart", "must": "avoid", "via": [{"switch": "spine2"}],
        "match": {"vrf": "red"}});
    cluster.run("intents", &["-"], &intent.to_string()).exits(0);
    edit(json!([{"op": "remove_vrf", "vrf": "red"}, {"op": "remove_switch", "switch": "spine2"}]));

    assert!(cluster.run("show", &["tor1"], "").exits(0).stdout.contains(r#""lookup":"red""#));
    let lost = cluster.run("diff", &["--from", "3", "--to", "4", "--dst", "10.9.0.0/24"], "");
    let vrfs = Vec::from_iter(lost.json().iter().map(|it| it["header"]["vrf"].clone()));
    assert!(vrfs.contains(&json!("red")) && vrfs.contains(&json!("default")), "{lost:?}");

    cluster.run("export", &["--out", "cut"], "").exits(0);
    let ends = [["tor1", "up2", "spine2", "t1"], ["tor2", "up2", "spine2", "t2"]];
    let links = ends.map(|link| json!({"op": "add_link", "link": link}));
    let back =
        json!([{"op": "add_switch", "switch": "spine2", "transit": true}, links[0], links[1]]);
    let check = [&["check", "--from-scratch", "--intents", "intents.jsonl"], &FILES[..], &["-"]];
    let line = json!({"edits": back}).to_string();
    // The spine comes back with its routes, so nothing is lost on it.
    Run::new(&cluster.dir.path().join("cut"), &check.concat(), &line).exits(0);
    edit(back).exits(0);
}

/// As an agent or a command of the last release, which refuses a network with unknown fields.
#[test]
fn a_client_that_does_not_ask_is_told_nothing_of_removed_switches_or_vrfs() {
    let cluster = Cluster::fabric(&[]);
    let edit = |edits: Value| cluster.run("edit", &["-"], &json!({"edits": edits}).to_string());
    edit(json!([{"op": "add_vrf", "vrf": "red"}])).exits(0);
    let tenant = json!({"op": "set_route", "vrf": "red", "dst": "10.9.0.0/24", "action": "deny"});
    cluster.submit(&change("tor1", 1, &[tenant])).exits(0);
    edit(json!([{"op": "remove_vrf", "vrf": "red"}, {"op": "remove_switch", "switch": "spine2"}]));

    let (network, tables) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut client = crate::overload::sizes::stock_client(&cluster).await;
        let mut network = client.network(NetworkRequest::default()).await.unwrap().into_inner();
        let mut tables = client.tables(TablesRequest::default()).await.unwrap().into_inner();
        (network.message().await.unwrap().unwrap(), tables.message().await.unwrap().unwrap())
    });
    assert_eq!(network.lines, [tables.network.as_str()]);
    assert!(!tables.network.contains("removed"), "{}", tables.network);
    assert!(tables.complete && !tables.base.is_empty());
    let network = hopcheck_model::json::parse_network(tables.network.as_bytes()).unwrap();
    for line in tables.base {
        hopcheck_model::json::parse_base_line(&network, line.as_bytes()).unwrap();
    }
}

#[test]
fn a_trace_into_a_tunnel_that_is_routed_into_itself_ends_and_shows_the_loop() {
    let ends = (1..=100).map(|it| json!({"type": "vxlan", "dst": format!("10.255.0.{it}")}));
    let tunnel = json!({"encap": Vec::from_iter(ends)});
    let op = json!({"op": "set_route", "dst": "0.0.0.0/0", "action": tunnel});
    let args = [&["trace"], &FILES[..], &["--from", "tor1", "--dst", "192.0.2.1", "-"]].concat();
    let trace = Run::new(fabric().path(), &args, &change("tor1", 1, &[op])).exits(3).json();
    assert_eq!(
        (&trace[0]["too_complex"], &trace[0]["paths"][0]["end"]),
        (&json!(true), &json!("loop"))
    );
}

#[test]
fn narrowed_drafts_follow_a_rewrite_out_of_their_prefix() {
    let cluster = Cluster::fabric(&[]);
    let nat =
        json!({"op": "set_route", "dst": "10.9.0.0/24", "action": {"set": {"dst": "10.1.2.7"}}});
    let changes = change("tor2", 1, &[route("10.9.0.0/24", &["h"])]) + &change("tor1", 1, &[nat]);
    cluster.submit(&changes).exits(0);
    cluster.run("export", &["--out", "cut"], "").exits(0);
    for source in [&["--server", &cluster.server], &FILES[..]] {
        let args = [&["intents", "suggest", "--dst", "10.9.0.0/24"], source].concat();
        let drafts = Run::new(&cluster.dir.path().join("cut"), &args, "").exits(0).json();
        let ids = Vec::from_iter(drafts.iter().map(|it| it["id"].as_str().unwrap()));
        assert_eq!(ids, ["owner of 10.9.0.0/24 in default", "reach 10.9.0.0/24 in default"]);
    }
}
