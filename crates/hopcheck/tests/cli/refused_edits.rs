//! What becomes of edits, undos and intents beside calls that failed or had the same number.

use serde_json::json;

use crate::harness::{Cluster, change, fabric, route};
use crate::late_copies::post;

const BLUE: &str = "{\"edits\": [{\"op\": \"add_vrf\", \"vrf\": \"blue\"}]}\n";

#[test]
fn the_switches_of_a_refused_edit_owe_its_reports_unless_those_are_recorded() {
    let mut cluster = Cluster::fabric(&[]);
    let blind = |cluster: &Cluster| cluster.status()["blind_spots"].as_array().map_or(0, Vec::len);
    let recorded = BLUE.to_owned() + &change("tor1", 1, &[]);
    cluster.run("edit", &["-"], &recorded).exits(0);
    // Only the ledger can then tell a repeat from a clash.
    cluster.change_leader();
    cluster.run("edit", &["-"], &recorded).exits(2);
    cluster.run("edit", &["--if-safe", "-"], &change("tor2", 2, &[])).exits(2);
    assert_eq!(blind(&cluster), 0);
    let files = [
        change("tor1", 1, &[route("10.9.0.0/24", &["h"])]),
        change("tor2", 2, &[]),
        change("spine1", 1, &[json!({"op": "typo"})]),
        String::from_iter((1..100_000).map(|seq| change("spine2", seq, &[]))),
    ];
    for (file, count) in files.iter().zip(1..) {
        cluster.run("edit", &["-"], file).exits(2);
        assert_eq!(blind(&cluster), count);
    }
}

#[test]
fn an_undo_under_an_edits_attempt_is_recorded_once() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&change("tor1", 1, &[route("10.1.2.0/24", &["up1"])])).exits(0);
    for _ in 0..2 {
        assert_eq!(post(&cluster, "edits?attempt=7", BLUE)[0]["position"], 2);
        assert_eq!(post(&cluster, "undo?switch=tor1&seq=1&attempt=7", "")[0]["position"], 3);
        cluster.change_leader();
    }
}

#[test]
fn intents_that_are_set_after_a_failed_load_outlast_a_restart_and_the_next_load() {
    let mut cluster = Cluster::start_in(fabric(), &[]);
    cluster.run("load", &["-"], &(crate::harness::base() + "{}")).exits(2);
    let intent = json!({"id": "web", "must": "reach", "match": {"dst": "10.1.1.0/24"}});
    cluster.run("intents", &["-"], &intent.to_string()).exits(0);
    for node in ["log1", "log2", "log3"] {
        cluster.kill(node);
        cluster.restart(node);
    }
    cluster.leader();
    cluster.run("load", &["base.jsonl"], "").exits(0);
    cluster.stop();
    cluster.resume();
    assert_eq!(cluster.run("intents", &[], "").exits(0).json()[0]["id"], "web");
    cluster.run("audit", &[], "").exits(0);
}
