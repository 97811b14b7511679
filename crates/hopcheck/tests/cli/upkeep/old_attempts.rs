//! An attempt keeps its outcome for as long as the history, however many others have come since.

use serde_json::{Value, json};

use super::{replace_log, upkeep, wipe};
use crate::harness::*;
use crate::late_copies::{edits, post, via};

/// More than the leader keeps in memory.
const OTHERS: usize = 67_000;

/// Makes the calls, then `meanwhile`, and then the calls again under each kind of new leader.
fn keep_their_answers(calls: &[(&str, String)], meanwhile: impl FnOnce(&Cluster)) -> Vec<Value> {
    let mut cluster = Cluster::fabric(&[]);
    let ask = |cluster: &Cluster| {
        let answers = calls.iter().flat_map(|(path, body)| post(cluster, path, body));
        Vec::from_iter(answers.map(|it| {
            json!([
                it["result"],
                it["recorded"],
                it["position"],
                it["seq"].as_u64().unwrap_or(0),
                it["undone"]
            ])
        }))
    };
    let first = ask(&cluster);
    meanwhile(&cluster);
    let cut = cluster.run("cut", &[], "").json();
    assert_eq!(ask(&cluster), first);
    cluster.change_leader();
    assert_eq!(ask(&cluster), first, "after a failover");
    upkeep(&cluster, "log backup saved").exits(0);
    replace_log(&mut cluster, |cluster| {
        wipe(cluster, "log1");
        upkeep(cluster, "log restore saved --name log1").exits(0);
    });
    // A gateway ends the calls that it has when it hears of the new log.
    let is_taken = |it: &Value| !it[0].is_null();
    let again =
        eventually("all are taken", || Some(ask(&cluster)).filter(|it| it.iter().all(is_taken)));
    assert_eq!(again, first, "after a restore");
    assert_eq!(cluster.run("cut", &[], "").json(), cut);
    first
}

#[test]
fn a_key_lasts_as_long_as_its_history() {
    let port = edits(json!({"op": "add_edge_port", "switch": "tor1", "port": "spare"}));
    let calls = [
        // The second line replaces the first, so the log must also know that they came together.
        ("changes?if_safe=true&key=lines", via(0, "up1") + &via(0, "up2")),
        ("changes?if_safe=true&atomic=true&key=step", change("spine1", 0, &[]).repeat(2)),
        ("edits?if_safe=true&attempt=1", port),
    ];
    let first = keep_their_answers(&calls, |cluster| {
        cluster.run("submit", &["--if-safe", "-"], &change("tor2", 0, &[]).repeat(OTHERS)).exits(0);
    });
    assert!(first.iter().all(|it| it[0] == "safe"), "{first:?}");
}

#[test]
fn a_turn_down_lasts_as_long_as_its_history() {
    // It is a loop only until spine1 delivers the prefix itself.
    let back = change("tor2", 0, &[route("10.1.2.0/25", &["up1"])]);
    let first = keep_their_answers(&[("changes?if_safe=true&key=k", back.clone())], |cluster| {
        // Attempts at one `seq` share a verdict, so they are quick.
        let lost = change("tor1", 1, &[route("10.1.2.0/24", &["nowhere"])]);
        cluster.run("submit", &["--if-safe", "-"], &lost.repeat(OTHERS)).exits(1);
        let deliver = json!({"op": "set_route", "dst": "10.1.2.0/25", "action": "deliver"});
        cluster.submit(&change("spine1", 1, &[deliver])).exits(0);
        cluster.run("submit", &["--dry-run", "-"], &back).exits(0);
    });
    assert_eq!(first, [json!(["unsafe", false, 0, 0, null])]);
}

#[test]
fn a_refusal_lasts_as_long_as_its_history() {
    let calls = [
        ("changes?sending=7", change("new", 1, &[])),
        ("changes?if_safe=true&key=k", change("new", 0, &[])),
    ];
    let first = keep_their_answers(&calls, |cluster| {
        cluster.submit(&change("absent", 1, &[]).repeat(OTHERS)).exits(2);
        let add = edits(json!({"op": "add_switch", "switch": "new", "transit": true}));
        cluster.run("edit", &["-"], &add).exits(0);
    });
    assert!(first.iter().all(|it| it[0] == "refused"), "{first:?}");
}
