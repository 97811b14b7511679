//! Nodes come and go while changes stream in, and every verdict is still the one that `check` gives.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{self, Background, Cluster, Run, brief, change, eventually, hopcheck, route};

/// Runs `upset` while one client sends changes without a break, then checks their verdicts.
fn under_changes(cluster: &mut Cluster, upset: impl FnOnce(&mut Cluster)) {
    let (dir, server) = (cluster.dir.path().to_owned(), cluster.server.clone());
    let stop = AtomicBool::new(false);
    let stream = || {
        let (mut sent, mut verdicts) = (String::new(), Vec::new());
        while verdicts.is_empty() || !stop.load(Ordering::Relaxed) {
            let first = verdicts.len() as u64 + 1;
            let lines: String = (first..first + 60).map(reroute).collect();
            verdicts.extend(
                Run::new(&dir, &["submit", "--json", "--server", &server, "-"], &lines).json(),
            );
            assert_eq!(verdicts.len() as u64, first + 59);
            sent += &lines;
        }
        (sent, verdicts)
    };
    let (sent, verdicts) = std::thread::scope(|scope| {
        let stream = scope.spawn(stream);
        let upset = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| upset(cluster)));
        stop.store(true, Ordering::Relaxed);
        if let Err(panic) = upset {
            // The client would wait for ever on a cluster that is left broken.
            cluster.stop();
            cluster.resume();
            std::panic::resume_unwind(panic);
        }
        stream.join().unwrap()
    });
    let check = ["check", "--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    let right = Run::new(&dir, &check, &sent).exits(1).verdicts();
    assert_eq!(verdicts.iter().map(brief).collect::<Vec<_>>(), right);
    let last = verdicts.last().unwrap()["position"].to_string();
    assert_eq!(cluster.watch(&["--from", "0", "--until", &last]).verdicts(), right);
}

/// Sends each rack's prefix the right way, the wrong way and nowhere in turn.
fn reroute(seq: u64) -> String {
    let ports = [&["t1"][..], &["t2"], &[]][seq as usize % 3];
    change("spine1", seq, &[route(&format!("10.1.{}.0/24", seq % 2 + 1), ports)])
}

/// Waits until every replica is in place, and the verifiers that run them are as wanted.
fn await_hosts(cluster: &Cluster, wanted: impl Fn(&BTreeSet<&str>) -> bool) {
    eventually("the replicas are where they should be", || {
        let status = cluster.status();
        let replicas =
            status["shards"].as_array()?.iter().filter_map(|it| it["replicas"].as_array());
        let hosts = replicas.flatten().filter_map(|it| it["verifier"].as_str()).collect();
        (status["redundant"] == true && wanted(&hosts)).then_some(())
    });
}

fn await_all_caught_up(cluster: &Cluster) {
    let is_well = |node: &Value| node["up"] == true && node["caught_up"] == true;
    eventually("every node has caught up", || {
        let status = cluster.status();
        (status["redundant"] == true && status["nodes"].as_array()?.iter().all(is_well))
            .then_some(())
    });
}

#[test]
fn verifiers_join_retire_and_die() {
    let mut cluster = Cluster::fabric(&["--verifiers", "3", "--shards", "2"]);
    let (port, _claim) = harness::free_ports();
    under_changes(&mut cluster, |cluster| {
        let verifier = |args: &[&str]| {
            let config = ["--config", "cluster/cluster.toml"];
            Run::new(cluster.dir.path(), &[&["verifier"], args, &config].concat(), "")
        };
        let mut join = hopcheck();
        join.current_dir(cluster.dir.path()).stderr(Stdio::null());
        join.args(["verifier", "join", "extra", "--config", "cluster/cluster.toml"]);
        join.args(["--machine", "elsewhere", "--address", &format!("127.0.0.1:{port}")]);
        let _extra = Background::start(&mut join);
        await_hosts(cluster, |hosts| hosts.contains("extra"));

        assert!(verifier(&["retire", "nobody"]).exits(2).stderr.contains("no verifier is named"));
        verifier(&["retire", "verifier1"]).exits(0);
        await_hosts(cluster, |hosts| !hosts.contains("verifier1"));
        cluster.kill("verifier1");
        cluster.kill("verifier2");
        await_hosts(cluster, |hosts| *hosts == BTreeSet::from(["extra", "verifier3"]));
    });
}

#[test]
fn every_node_restarts_in_turn() {
    let mut cluster = Cluster::fabric(&["--verifiers", "2", "--shards", "2"]);
    under_changes(&mut cluster, |cluster| {
        for node in cluster.nodes() {
            let name = node["name"].as_str().unwrap();
            cluster.kill(name);
            cluster.restart(name);
            await_all_caught_up(cluster);
        }
    });
}

#[test]
fn paused_nodes_are_passed_over_and_catch_up() {
    let mut cluster = Cluster::fabric(&["--verifiers", "2", "--shards", "2"]);
    under_changes(&mut cluster, |cluster| {
        for name in ["verifier1".into(), "gateway1".into(), cluster.leader()] {
            cluster.signal(&name, Signal::SIGSTOP);
            let stored = || cluster.status()["stored"].as_u64();
            let before = eventually("the cluster answers", stored);
            eventually("verdicts go on", || stored().filter(|&now| now > before + 200));
            cluster.signal(&name, Signal::SIGCONT);
            await_all_caught_up(cluster);
        }
    });
}

#[test]
fn a_leak_into_a_large_vrf_is_judged_exactly_however_it_is_sent() {
    let host = |it: u32| format!("10.2.{}.{}/32", it / 256, it % 256);
    let (dir, mut base) = (harness::fabric(), String::new());
    for (switch, port) in [("tor1", "up1"), ("spine1", "t2"), ("spine2", "t2"), ("tor2", "h")] {
        // The first host loops, far from the range of the shard that has `red`.
        let port = |it| if (switch, it) == ("spine1", 0) { "t1" } else { port };
        let routes = Vec::from_iter((0..6_000).map(|it| route(&host(it), &[port(it)])));
        base += &change(switch, 0, &routes);
    }
    let network = harness::NETWORK.replacen('{', r#"{"vrfs": ["default", "red"], "#, 1);
    std::fs::write(dir.path().join("network.json"), network).unwrap();
    std::fs::write(dir.path().join("base.jsonl"), base).unwrap();
    let cluster = Cluster::start_in(dir, &["--shards", "2"]);
    cluster.run("load", &["base.jsonl"], "").exits(0);

    let leak = [serde_json::json!({"op": "set_route", "vrf": "red", "dst": "0.0.0.0/0",
        "action": {"lookup": "default"}})];
    let unleak = [serde_json::json!({"op": "delete_route", "vrf": "red", "dst": "0.0.0.0/0"})];
    let changes = [
        change("tor1", 1, &leak),
        change("tor1", 2, &unleak),
        change("tor1", 3, &[route(&host(0), &["up2"])]),
        change("tor1", 4, &leak),
    ]
    .concat();
    let check = ["check", "--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    let right = Run::new(cluster.dir.path(), &check, &changes).exits(1).verdicts();
    assert!(right[0].contains("loop") && right[3] == "tor1 4 safe", "{right:?}");
    let dry_run = cluster.run("submit", &["--dry-run", "-"], &changes);
    assert_eq!(dry_run.exits(1).verdicts(), right);
    let gated = cluster.run("submit", &["--if-safe", "-"], &change("tor1", 1, &leak));
    assert_eq!(gated.exits(1).verdicts(), right[..1]);
    cluster.run("plan", &["-"], &change("tor1", 1, &leak)).exits(1);

    // The shard of `red` isn't sent this, so a fork that is kept has to get it from the log.
    cluster.submit(&change("spine1", 1, &[route(&host(0), &["t2"])])).exits(0);
    cluster.run("submit", &["--dry-run", "-"], &change("tor1", 1, &leak)).exits(0);
    cluster.run("plan", &["-"], &change("tor1", 1, &leak)).exits(0);
    cluster.submit(&change("spine1", 2, &[route(&host(0), &["t1"])])).exits(1);

    assert_eq!(cluster.submit(&changes).verdicts(), right);
    eventually("a verifier says that it fetched for a question", || {
        let logs = std::fs::read_dir(cluster.folder().join("logs")).unwrap();
        let mut texts = logs.filter_map(|it| std::fs::read_to_string(it.ok()?.path()).ok());
        texts.find(|it| it.contains("fetched a proposed rewrite's routes"))
    });
}
