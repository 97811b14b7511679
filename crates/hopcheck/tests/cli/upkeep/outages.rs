//! Outages that the cluster must get round by itself, as none of them is mended.

use super::relays::Relays;
use super::{changes, history, wipe};
use crate::harness::{Cluster, Run, eventually};
use serde_json::json;
use std::fs;
use std::process::Command;
use std::time::Duration;

const GATEWAYS: [&str; 2] = ["gateway1", "gateway2"];
const VERIFIERS: [&str; 3] = ["verifier1", "verifier2", "verifier3"];
const LOGS: [&str; 5] = ["log1", "log2", "log3", "log4", "log5"];

/// Makes a loop and mends it.
#[track_caller]
fn assert_answers(cluster: &Cluster, seq: u64) {
    let run = cluster.run("submit", &["--deadline-ms", "60000", "-"], &changes(seq..=seq + 1));
    let expected = [format!("spine1 {seq} unsafe loop"), format!("spine1 {} safe", seq + 1)];
    assert_eq!(run.verdicts(), expected);
}

fn await_redundancy(cluster: &Cluster) {
    eventually("it is redundant", || (cluster.status()["redundant"] == true).then_some(()));
}

#[test]
fn five_log_nodes_ride_out_restarts_and_a_power_cut_with_one_gone() {
    let mut cluster = Cluster::fabric(&["--log-nodes", "5"]);
    cluster.kill("log2");
    let (disk, old) = (cluster.folder().join("log2"), cluster.dir.path().join("old"));
    assert!(Command::new("cp").arg("-r").args([&disk, &old]).status().unwrap().success());
    cluster.restart("log2");
    cluster.kill("log1");
    assert_answers(&cluster, 1);

    // With two down, each of the others is needed, the one that restarted too.
    cluster.kill("log3");
    cluster.restart("log3");
    eventually("log3 has rejoined", || {
        let status = cluster.status();
        let log3 = status["nodes"].as_array()?.iter().find(|it| it["name"] == "log3")?;
        (log3["caught_up"] == true).then_some(())
    });
    cluster.kill("log4");
    assert_answers(&cluster, 3);
    let before = history(&cluster);

    ["log2", "log3", "log5"].iter().for_each(|name| cluster.kill(name));
    wipe(&cluster, "log2");
    fs::rename(old, disk).unwrap();
    LOGS[1..].iter().for_each(|name| cluster.restart(name));
    assert_answers(&cluster, 5);
    assert_eq!(history(&cluster)[..4], before);

    cluster.stop();
    let args = ["up", "--dir=cluster", "--port=1", "--log-nodes=3"];
    assert!(Run::new(cluster.dir.path(), &args, "").exits(2).stderr.contains("with 5 log nodes"));
}

#[test]
fn a_cluster_is_not_redundant_while_a_log_node_is_down() {
    let mut cluster = Cluster::fabric(&[]);
    await_redundancy(&cluster);
    cluster.kill("log2");
    let status = eventually("it is missed", || {
        let status = cluster.status();
        let log2 = status["nodes"].as_array()?.iter().find(|it| it["name"] == "log2")?;
        (log2["up"] == false && status["ready"] == true).then_some(status)
    });
    assert_eq!(status["redundant"], false);
    cluster.restart("log2");
    await_redundancy(&cluster);
}

#[test]
fn a_leader_that_is_cut_off_from_gateways_verifiers_or_everything_is_replaced() {
    let mut cluster = Cluster::fabric(&[]);
    let relays = Relays::insert(&mut cluster, Duration::ZERO);
    let everything = [&GATEWAYS[..], &VERIFIERS, &LOGS].concat();
    for (peers, seq) in [&GATEWAYS[..], &VERIFIERS, &everything].into_iter().zip([1, 3, 5]) {
        await_redundancy(&cluster);
        relays.cut(&cluster.leader(), peers);
        assert_answers(&cluster, seq);
        relays.heal();
    }
}

#[test]
#[ignore = "a measurement: the longest wait at 1,000 changes a second, in each outage"]
fn longest_waits() {
    let everything = [&GATEWAYS[..], &VERIFIERS, &LOGS].concat();
    for (outage, delay_ms, peers) in [
        ("cut off", 0, &everything[..]),
        ("cut from the gateways", 0, &GATEWAYS),
        ("cut off, with sites 30 ms apart", 15, &everything),
    ] {
        let mut cluster = Cluster::fabric(&[]);
        let relays = Relays::insert(&mut cluster, Duration::from_millis(delay_ms));
        let mut longest_ms = Vec::new();
        for round in 0..12 {
            await_redundancy(&cluster);
            let line = |at: u64| {
                let ops = [crate::harness::route("10.1.1.0/24", &["t1"])];
                json!({"switch": "spine1", "seq": round * 3000 + at, "at_us": at * 1000, "ops": ops})
            };
            let trace: String = (1..=3000).map(|at| format!("{}\n", line(at))).collect();
            fs::write(cluster.dir.path().join("trace.jsonl"), trace).unwrap();
            let leader = cluster.leader();
            let run = std::thread::scope(|scope| {
                scope.spawn(|| {
                    std::thread::sleep(Duration::from_millis(1500));
                    relays.cut(&leader, peers);
                    std::thread::sleep(Duration::from_secs(3));
                    relays.heal();
                });
                cluster.run("replay", &["trace.jsonl"], "").exits(0)
            });
            let verdicts = run.json();
            let wait_ms = |it: &serde_json::Value| {
                Some((it["answered_us"].as_u64()? - it["at_us"].as_u64()?) / 1000)
            };
            longest_ms.extend(verdicts.iter().filter_map(wait_ms).max());
        }
        println!("the leader is {outage}: {longest_ms:?} ms");
    }
}
