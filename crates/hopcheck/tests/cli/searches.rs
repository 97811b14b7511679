//! What a search of the history says of verdicts that came late, or aren't stored.

use crate::harness::{Cluster, Run, brief, change, eventually, route};
use crate::time::{names_of, now_us, settled, timed};
use serde_json::json;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

fn found(cluster: &Cluster, args: &[&str]) -> Vec<String> {
    cluster.run("history", args, "").exits(0).json().iter().map(brief).collect()
}

#[test]
fn a_search_for_unsafe_finds_a_change_with_a_late_finding() {
    let (mut cluster, time_us) = (Cluster::fabric(&["--rewind-s", "600"]), now_us());
    cluster.submit(&timed("tor1", 1, time_us, 0, route("10.1.2.0/24", &["up1"]))).exits(0);
    let looping = timed("spine2", 1, time_us - 500_000, 0, route("10.1.2.0/24", &["t1"]));
    cluster.submit(&looping).exits(0);
    let lines = settled(&cluster, |lines| lines.iter().any(|it| it["late"] == true));
    let late = lines.iter().find(|it| it["late"] == true).unwrap();
    cluster.submit(&change("tor2", 1, &[route("10.1.1.0/24", &["up2"])])).exits(0);
    for _ in 0..2 {
        for args in [&["--result", "unsafe"][..], &["--switch", "spine2", "--until", "2"]] {
            let lines = cluster.run("history", args, "").exits(0).json();
            assert_eq!(Vec::from_iter(lines.iter().map(brief)), ["spine2 1 safe"]);
            let shown = json!({"position": late["position"], "violations": late["violations"]});
            assert_eq!(lines[0]["late_findings"][0], shown);
        }
        assert_eq!(found(&cluster, &["--result", "unsafe", "--switch", "tor1"]), [""; 0]);
        assert_eq!(found(&cluster, &["--result", "unknown"]), [""; 0]);
        cluster.stop();
        cluster.resume();
    }
}

fn search_aside(cluster: &Cluster) -> mpsc::Receiver<Run> {
    let (dir, server) = (cluster.dir.path().to_owned(), cluster.server.clone());
    let (give, given) = mpsc::channel();
    thread::spawn(move || {
        give.send(Run::new(&dir, &["history", "--json", "--server", &server], ""))
    });
    given
}

/// A cluster with no verifiers, and a search under the leader that placed its two changes.
/// `None` if that has handed over, as it may when its verifiers go, and the search has no answer.
fn search_behind_a_stuck_change() -> Option<(Cluster, Run)> {
    let mut cluster = Cluster::fabric(&[]);
    let leader = cluster.leader();
    names_of(&cluster, "verifier").iter().for_each(|it| cluster.kill(it));
    let stuck = change("tor1", 1, &[route("10.1.2.0/24", &["up1"])]);
    eventually("it is recorded", || {
        cluster.run("submit", &["--deadline-ms", "200", "-"], &stuck).exits(3);
        (cluster.status()["position"] == 1).then_some(())
    });
    // No shard has to look at this one.
    cluster.submit(&change("tor2", 1, &[])).exits(0);
    let given = search_aside(&cluster);
    let run = eventually("it is answered, or another node leads", || match given.try_recv() {
        Ok(run) => Some(Some(run)),
        Err(_) => (cluster.leader() != leader).then_some(None),
    });
    Some((cluster, run?))
}

#[test]
fn a_judged_change_shows_its_verdict_behind_one_that_has_none_and_after_a_failover() {
    let scene = (0..5).find_map(|_| search_behind_a_stuck_change());
    let (mut cluster, run) = scene.expect("some leader stays");
    assert_eq!(run.exits(0).verdicts(), ["tor2 1 safe", "tor1 1 unknown deadline"]);

    let verifiers = names_of(&cluster, "verifier");
    cluster.change_leader();
    let given = search_aside(&cluster);
    // The new leader can't tell which of them had been judged, so it has no answer to give yet.
    let early = given.recv_timeout(Duration::from_secs(5));
    verifiers.iter().for_each(|it| cluster.restart(it));
    let run = early.or_else(|_| given.recv()).unwrap();
    assert_eq!(run.exits(0).verdicts(), ["tor2 1 safe", "tor1 1 safe"]);
}
