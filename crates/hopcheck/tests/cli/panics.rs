//! A panic in the engine costs its step a verdict, and stops no node. Filters with certain ids plant them in
//! a debug build.

use std::io::Write;

use serde_json::{Value, json};

use crate::faults::null;
use crate::harness::webhook::Pager;
use crate::harness::{Cluster, Run, change, eventually};

/// It matches no packet that is delivered.
fn plant(place: &str) -> Value {
    json!({"op": "set_filter", "id": format!("planted-panic-in-{place}"), "priority": 1,
        "match": {"dst": "192.0.2.1"}, "action": "deny"})
}

fn uproot(place: &str) -> Value {
    json!({"op": "delete_filter", "id": format!("planted-panic-in-{place}")})
}

fn is_given_up(run: Run) {
    assert_eq!(run.exits(3).json()[0]["reason"], "too_complex");
}

fn panics_of(node: &Value) -> f64 {
    let mut socket = std::net::TcpStream::connect(node["http"].as_str().unwrap()).unwrap();
    write!(socket, "GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let page = std::io::read_to_string(socket).unwrap();
    let count = page.lines().find_map(|it| it.strip_prefix("hopcheck_contained_panics "));
    count.expect(&page).parse().unwrap()
}

/// Afterwards every node is there, some tell of a panic, and a real fault is judged, listed and paged.
fn outlasts(trouble: impl Fn(&Cluster)) {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    trouble(&cluster);
    cluster.submit(&null("spine2", 1, "192.0.2.9")).exits(0);
    cluster.submit(&null("spine2", 2, "10.1.1.7")).exits(1);
    pager.until("firing", "10.1.1.7");
    eventually("it is listed", || cluster.run("faults", &[], "").stdout.find("10.1.1.7"));
    let nodes = cluster.nodes();
    assert!(nodes.iter().filter(|it| it["role"] != "gateway").map(panics_of).sum::<f64>() > 0.0);
}

#[test]
fn in_the_upkeep_of_the_proof_and_its_step_still_counts() {
    outlasts(|cluster| {
        let host = |action| json!({"op": "set_route", "dst": "10.1.2.5", "action": action});
        let ops = [plant("upkeep"), host(json!("discard"))];
        is_given_up(cluster.submit(&change("spine1", 1, &ops)));
        assert!(cluster.run("audit", &[], "").exits(1).stdout.contains("10.1.2.5"));
        cluster.submit(&change("spine1", 2, &[host(json!({"ports": ["t2"]}))])).exits(0);
    });
}

#[test]
fn in_judging_a_brief_step_or_a_deferred_one() {
    outlasts(|cluster| {
        is_given_up(cluster.submit(&change("spine1", 1, &[plant("judging")])));
        let down = json!({"op": "set_port", "port": "h", "up": false});
        is_given_up(cluster.submit(&change("tor2", 1, &[plant("judging"), down])));
    });
}

#[test]
fn in_a_proposal_which_the_gate_turns_down() {
    outlasts(|cluster| {
        let proposal = change("spine1", 1, &[plant("upkeep")]);
        is_given_up(cluster.run("submit", &["--if-safe", "-"], &proposal));
        cluster.submit(&null("spine1", 1, "192.0.2.8")).exits(0);
    });
}

#[test]
fn in_audits_which_fail_until_the_cause_has_gone() {
    outlasts(|cluster| {
        cluster.submit(&change("spine1", 1, &[plant("audits")])).exits(0);
        assert!(cluster.run("audit", &[], "").exits(2).stderr.contains("a bug of its own"));
        cluster.submit(&change("spine1", 2, &[uproot("audits")])).exits(0);
    });
}

#[test]
fn in_proving_the_tables_and_nothing_is_safe_until_the_cause_has_gone() {
    outlasts(|cluster| {
        is_given_up(cluster.submit(&change("spine1", 1, &[plant("upkeep"), plant("proving")])));
        is_given_up(cluster.submit(&null("tor1", 1, "192.0.2.1")));
        is_given_up(cluster.submit(&change("spine1", 2, &[uproot("proving")])));
    });
}
