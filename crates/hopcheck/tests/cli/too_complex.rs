//! A network whose rewrites give one packet more headers than any memory holds.

use crate::faults::null;
use crate::harness::webhook::Pager;
use crate::harness::{Cluster, NETWORK, Run, base, change, route};
use serde_json::{Value, json};
use std::fs::write;

const FILES: [&str; 5] = ["--json", "--network", "network.json", "--base", "base.jsonl"];
const HOST: &str = "10.1.2.9";
const WAYS: u32 = 24;

fn onward() -> Value {
    let ports = Vec::from_iter((0..WAYS).map(|it| format!("out{it}")));
    json!({"op": "set_route", "dst": HOST, "action": {"ports": ports}})
}

/// `tor1` also sends the host's packets down a row of switches. Each sets another field, to the number
/// of the link that they came by. `m2` delivers them until [`join`] sends them on.
fn maze() -> tempfile::TempDir {
    let (mut network, mut base): (Value, _) = (NETWORK.parse().unwrap(), base());
    let mut add = |list: &str, item| network[list].as_array_mut().unwrap().push(item);
    add("links", json!(["tor1", "maze", "m0", "tor1"]));
    base += &change("tor1", 0, &[route(HOST, &["up1", "up2", "maze"])]);
    for (place, field) in ["", "src", "sport", "dport", "dscp", "proto"].into_iter().enumerate() {
        let name = format!("m{place}");
        add("switches", json!({"name": name, "transit": true}));
        let deliver = json!({"op": "set_route", "dst": HOST, "action": "deliver"});
        let mut ops = vec![if place % 3 == 2 { deliver } else { onward() }];
        for way in (0..WAYS).filter(|_| place > 0) {
            let port = format!("in{way}");
            add("links", json!([format!("m{}", place - 1), format!("out{way}"), name, port]));
            let value = if field == "src" { json!(format!("10.9.9.{way}")) } else { json!(way) };
            ops.push(json!({"op": "set_filter", "id": port, "priority": 1, "ports": [port],
                "match": {"dst": HOST}, "action": {"set": {field: value}}}));
        }
        base += &change(&name, 0, &ops);
    }
    let dir = tempfile::tempdir().unwrap();
    write(dir.path().join("network.json"), network.to_string()).unwrap();
    write(dir.path().join("base.jsonl"), base).unwrap();
    dir
}

fn join() -> String {
    change("m2", 1, &[onward()])
}

fn checks_and_audits(flags: &[&str]) -> Run {
    let (dir, changes) = (maze(), join() + &null("spine1", 1, "10.1.1.7"));
    let run =
        |command| Run::new(dir.path(), &[&[command], flags, &FILES, &["-"]].concat(), &changes);
    let verdicts = run("check").json();
    assert_eq!([&verdicts[0]["result"], &verdicts[0]["reason"]], ["unknown", "too_complex"]);
    assert_eq!(verdicts[1]["result"], "unsafe");
    let audit = run("audit");
    assert!(audit.stderr.contains("in default is too complex to audit"), "{audit:?}");
    audit
}

#[test]
fn a_step_is_too_complex_and_the_next_is_judged_and_an_audit_finds_the_other_faults() {
    let faults = checks_and_audits(&[]).json();
    assert_eq!(faults[0]["cause"], "spine1 has a null route for 10.1.1.7/32 in default");
}

#[test]
fn the_from_scratch_checker_says_that_it_has_reached_its_limit() {
    assert!(checks_and_audits(&["--from-scratch"]).stderr.contains("its limit on work or memory"));
}

#[test]
fn a_trace_ends_with_the_paths_that_it_has() {
    let args = [&["trace"], &FILES[..], &["--from", "tor1", "--dst", HOST, "-"]].concat();
    let trace = &Run::new(maze().path(), &args, &join()).exits(3).json()[0];
    assert_eq!([&trace["too_complex"], &trace["complete"]], [true, false]);
    assert_eq!(trace["paths"][0]["end"], "delivered");
}

#[test]
fn an_alert_goes_on_when_its_header_becomes_too_complex() {
    let dir = maze();
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &["-"], &base).exits(0);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine1", 1, HOST)).exits(1);
    pager.until("firing", HOST);
    assert_eq!(cluster.submit(&join()).exits(3).json()[0]["reason"], "too_complex");
    // The round that pages for this has looked at the first alarm again.
    cluster.submit(&null("spine2", 1, "10.1.1.7")).exits(1);
    pager.until("firing", "10.1.1.7");
    assert!(pager.alerts.iter().all(|it| it["status"] == "firing"), "{:#?}", pager.alerts);
}

#[test]
fn a_null_route_for_a_header_that_is_too_complex_already_is_suspected_and_pages() {
    let dir = maze();
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &["-"], &(base + &change("m2", 0, &[onward()]))).exits(0);
    let mut pager = Pager::of(&cluster, "0s");
    let verdict = &cluster.submit(&null("spine1", 1, HOST)).exits(3).json()[0];
    assert_eq!(
        [&verdict["reason"], &verdict["suspected"][0]["kind"]],
        ["too_complex", "black_hole"]
    );
    pager.until("firing", HOST);
}

#[test]
fn so_is_a_broken_intent() {
    let names_the_intent = |more: &str| {
        let dir = maze();
        let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap();
        let by_spine1 = change("tor1", 0, &[route(HOST, &["up1", "maze"])]);
        write(dir.path().join("base.jsonl"), base + &by_spine1 + more).unwrap();
        let intent = json!({"id": "not-by-spine2", "must": "avoid", "match": {"dst": HOST},
            "from": [{"switch": "tor1"}], "via": [{"switch": "spine2"}]});
        write(dir.path().join("intents.jsonl"), intent.to_string()).unwrap();
        let args = [&["check"], &FILES[..], &["--intents", "intents.jsonl", "-"]].concat();
        let by_both = change("tor1", 1, &[route(HOST, &["up1", "up2", "maze"])]);
        Run::new(dir.path(), &args, &by_both).json()[0].to_string().contains("not-by-spine2")
    };
    assert!(names_the_intent(""));
    assert!(names_the_intent(&change("m2", 0, &[onward()])), "the intent isn't suspected");
}

#[test]
fn and_it_pages() {
    let dir = maze();
    let base = std::fs::read_to_string(dir.path().join("base.jsonl")).unwrap()
        + &change("tor1", 0, &[route(HOST, &["up1", "maze"])])
        + &change("m2", 0, &[onward()]);
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &["-"], &base).exits(0);
    let intent = json!({"id": "not-by-spine2", "must": "avoid", "match": {"dst": HOST},
        "from": [{"switch": "tor1"}], "via": [{"switch": "spine2"}]});
    cluster.run("intents", &["-"], &intent.to_string());
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&change("tor1", 1, &[route(HOST, &["up1", "up2", "maze"])])).exits(3);
    pager.until("firing", "not-by-spine2");
}
