//! What a search of the history says of verdicts that came late, or aren't stored.

use crate::harness::{Cluster, brief, change, eventually, route};
use crate::time::{names_of, now_us, settled, timed};
use serde_json::json;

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

#[test]
fn a_judged_change_shows_its_verdict_behind_one_that_has_none_and_after_a_failover() {
    let mut cluster = Cluster::fabric(&[]);
    let verifiers = names_of(&cluster, "verifier");
    verifiers.iter().for_each(|it| cluster.kill(it));
    let stuck = change("tor1", 1, &[route("10.1.2.0/24", &["up1"])]);
    eventually("it is recorded", || {
        cluster.run("submit", &["--deadline-ms", "200", "-"], &stuck).exits(3);
        (cluster.status()["position"] == 1).then_some(())
    });
    // No shard has to look at this one.
    cluster.submit(&change("tor2", 1, &[])).exits(0);
    eventually("it is owed", || (cluster.status()["stored"] == 2).then_some(()));
    assert_eq!(found(&cluster, &[]), ["tor2 1 safe", "tor1 1 unknown owed"]);

    // A verdict that was told is in the log, so the new leader has it with no verifier.
    cluster.change_leader();
    assert_eq!(found(&cluster, &[]), ["tor2 1 safe", "tor1 1 unknown owed"]);

    verifiers.iter().for_each(|it| cluster.restart(it));
    cluster.submit(&stuck).exits(0);
    cluster.run("watch", &["--from", "1", "--until", "2"], "").exits(0);
    assert_eq!(found(&cluster, &[]), ["tor2 1 safe", "tor1 1 safe"]);
}
