//! Nodes whose clocks are wrong, or are set while they run.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use hopcheck_client::{Client, Target};
use hopcheck_needs::needs;
use serde_json::{Value, json};

use crate::harness::{Background, Cluster, PATIENCE, Run, change, eventually, fabric, route};
use crate::late_copies::post;
use crate::time::{names_of, now_us, settled, timed};

const FAKETIME: [(&str, &str); 3] = [
    ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
    ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ("FAKETIME_FORCE_MONOTONIC_FIX", "0"),
];

fn set_clocks(dir: &Path, offset: &str) {
    let next = dir.join("clock.next");
    fs::write(&next, offset).and_then(|()| fs::rename(&next, dir.join("clock"))).unwrap();
}

/// A loaded cluster whose clocks are so far off, and can be set.
fn with_clocks(offset: &str) -> Cluster {
    let dir = fabric();
    let file = dir.path().join("clock");
    set_clocks(dir.path(), offset);
    let more =
        [("FAKETIME_TIMESTAMP_FILE", file.to_str().unwrap()), ("FAKETIME_CACHE_DURATION", "1")];
    let cluster = Cluster::start_with(dir, &[], &[&FAKETIME[..], &more].concat());
    cluster.run("load", &["base.jsonl"], "").exits(0);
    cluster
}

/// The nodes start with clocks an hour off, which are then put right.
fn changes_are_dated_by_the_new_time(offset: &str) {
    let cluster = with_clocks(offset);
    let mut seq = 0;
    let mut seconds_off = || {
        seq += 1;
        cluster.submit(&change("tor1", seq, &[route("10.9.0.0/24", &["h"])]));
        let last = cluster.run("history", &[], "").exits(0).json();
        let last = last.iter().find(|it| it["seq"] == seq)?;
        let time = humantime::parse_rfc3339(last["time"].as_str().unwrap()).unwrap();
        Some(time.elapsed().unwrap_or_else(|ahead| ahead.duration()).as_secs())
    };
    assert!(eventually("a change is in the history", &mut seconds_off) > 3000);
    set_clocks(cluster.dir.path(), "+0");
    eventually("a change has the right time", || seconds_off().filter(|&it| it < 600));
}

#[needs("faketime")]
#[test]
fn a_leader_follows_its_clock_when_that_is_set_forward() {
    changes_are_dated_by_the_new_time("-3600");
}

#[needs("faketime")]
#[test]
fn and_when_it_is_set_back() {
    changes_are_dated_by_the_new_time("+3600");
}

#[needs("faketime")]
#[tokio::test]
async fn the_time_that_a_source_measures_outlasts_a_step_of_all_clocks_and_its_leader() {
    for step_s in [-3600i64, 3600] {
        let mut cluster = with_clocks("+0");
        let report = json!({"switch": "tor1", "seq": 0, "time_us": now_us(), "is_measured": true});
        eventually("it is a source", || {
            post(&cluster, "progress", &format!("{report}\n"));
            (cluster.status()["sources"] == 1).then_some(())
        });
        set_clocks(cluster.dir.path(), &format!("{step_s:+}"));
        eventually("the step is seen", || (cluster.status()["time"]["kept_us"] != 0).then_some(()));
        // Log nodes are pinged as often as gateways, so these leave them time to have heard of the source.
        (1..=5).for_each(|seq| _ = cluster.submit(&change("spine2", seq, &[])));
        cluster.kill(&cluster.leader());
        let kept_us = eventually("the next leader has seen it", || {
            cluster.status()["time"]["kept_us"].as_i64().filter(|&it| it != 0)
        });
        assert!(kept_us.abs_diff(-step_s * 1_000_000) < 1_000_000, "{kept_us} µs are kept");
        let client = Client::new(&Target::new(&cluster.server).unwrap());
        let offset_us = client.measure_clock().await.unwrap().offset_us;
        assert!(offset_us.abs() < 1_000_000, "the time has moved by {offset_us} µs");
    }
}

/// Starts a node again with its clock so far ahead, and waits until `status` says so.
fn skew(cluster: &mut Cluster, name: &str, ahead_s: i64) -> Background {
    let words: Vec<String> = serde_json::from_value(cluster.node(name)["command"].clone()).unwrap();
    cluster.kill(name);
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).envs(FAKETIME).env("FAKETIME", format!("{ahead_s:+}"));
    let node = Background::start(command.stderr(Stdio::null()));
    let off_us = eventually("the wrong clock is named", || {
        let status = cluster.status();
        let own = status["nodes"].as_array()?.iter().find(|it| it["name"] == name)?;
        own["clock_ahead_us"].as_i64().filter(|_| own["caught_up"] == true)
    });
    assert!(off_us.abs_diff(ahead_s * 1_000_000) < 1_000_000, "{name} is {off_us} µs off");
    node
}

/// `tor1` stops sending a prefix to `spine2`, which a second later starts to send it to `tor1`.
/// Each is replayed through one of these servers. Returns all that `watch` has.
fn migrate(cluster: &Cluster, servers: [&str; 2]) -> Vec<Value> {
    let steps = [("tor1", 3000, "up1"), ("spine2", 4000, "t1")];
    std::thread::scope(|scope| {
        for ((switch, at_ms, port), server) in steps.into_iter().zip(servers) {
            let trace = timed(switch, 1, at_ms * 1000, at_ms, route("10.1.2.0/24", &[port]))
                + &timed(switch, 2, 6_000_000, 6000, route("10.1.2.0/24", &[port]));
            let (dir, args) = (cluster.dir.path(), ["replay", "--json", "--server", server, "-"]);
            scope.spawn(move || assert_eq!(Run::new(dir, &args, &trace).json().len(), 2));
            // Each counts from its own start, so the second mustn't start first.
            eventually("it has begun", || {
                let status = cluster.status();
                (status["sources"] != 0 || status["position"] != 0).then_some(())
            });
        }
    });
    settled(cluster, |lines| lines.len() >= 4)
}

#[needs("faketime")]
#[test]
fn a_gateways_wrong_clock_causes_no_phantom() {
    // A slow start puts the steps further apart than the smaller skews could swap.
    for ahead_s in [-2, 2, -30, 30] {
        let mut cluster = Cluster::fabric(&[]);
        let names = names_of(&cluster, "gateway");
        let _node = skew(&mut cluster, &names[0], ahead_s);
        let [wrong, right] = [0, 1].map(|it| cluster.node(&names[it])["address"].clone());
        let [wrong, right] = [&wrong, &right].map(|it| it.as_str().unwrap());
        // The second step looks early by a slow clock, and the first looks late by a fast one.
        let lines = migrate(&cluster, if ahead_s < 0 { [right, wrong] } else { [wrong, right] });
        assert!(lines.iter().all(|it| it["violations"] == Value::Array(Vec::new())), "{lines:?}");
        assert_eq!(cluster.status()["wrong_clocks"], Value::Array(Vec::new()));
        let status = cluster.status();
        let nodes = status["nodes"].as_array().unwrap();
        assert_eq!(nodes.iter().filter(|it| !it["clock_ahead_us"].is_null()).count(), 1);
    }
}

/// A waiver is given for an hour, and then a node leads whose clock is so far ahead.
fn waiver_under_a_wrong_leader(ahead_s: i64) -> (Cluster, Background) {
    let mut cluster = Cluster::fabric(&[]);
    cluster.run("waive", &["--kind", "loop", "--reason", "work", "--for", "1h"], "").exits(0);
    let leader = cluster.leader();
    let wrong = names_of(&cluster, "log").into_iter().find(|it| *it != leader).unwrap();
    let node = skew(&mut cluster, &wrong, ahead_s);
    eventually("that node leads", || {
        let status = Some(cluster.status()).filter(|it| it["redundant"] == true)?;
        (status["leader"] == *wrong).then_some(()).or_else(|| {
            cluster.change_leader();
            None
        })
    });
    (cluster, node)
}

#[needs("faketime")]
#[test]
fn a_leaders_wrong_clock_neither_ends_a_waiver_nor_moves_its_end() {
    for ahead_s in [7200, -7200] {
        let (cluster, _node) = waiver_under_a_wrong_leader(ahead_s);
        let waivers = cluster.run("waivers", &[], "").exits(0).json();
        assert_eq!(waivers.first().map(|it| &it["active"]), Some(&Value::Bool(true)));
        let end = humantime::parse_rfc3339(waivers[0]["expires"].as_str().unwrap()).unwrap();
        let left_s = end.duration_since(std::time::SystemTime::now()).unwrap_or_default().as_secs();
        assert!((3000..=3600).contains(&left_s), "{left_s} s are left");
    }
}

#[needs("faketime")]
#[test]
fn nodes_that_are_all_fast_cost_sources_that_measure_nothing() {
    let environment = [&FAKETIME[..], &[("FAKETIME", "+3600")]].concat();
    let cluster = Cluster::start_with(fabric(), &[], &environment);
    cluster.run("load", &["base.jsonl"], "").exits(0);
    let lines = migrate(&cluster, [&cluster.server; 2]);
    let is_clean =
        |it: &Value| it["violations"] == Value::Array(Vec::new()) && it["unchecked"] != true;
    assert!(lines.iter().all(is_clean), "{lines:?}");
}

#[tokio::test]
async fn the_sources_lead_is_told_to_others_and_outlasts_its_leader_while_they_are_silent() {
    const HOUR_US: i64 = 3_600_000_000;
    let mut cluster = Cluster::fabric(&[]);
    let is_ahead = |cluster: &Cluster| {
        let lead_us = cluster.status()["time"]["lead_us"].as_i64().unwrap();
        lead_us.abs_diff(HOUR_US) < 60_000_000
    };
    eventually("the time is the sources'", || {
        let report = |it| json!({"switch": it, "seq": 0, "time_us": now_us() + HOUR_US});
        let reports = ["tor1", "tor2", "spine1"].map(|it| format!("{}\n", report(it)));
        post(&cluster, "progress", &reports.concat());
        is_ahead(&cluster).then_some(())
    });
    let client = Client::new(&Target::new(&cluster.server).unwrap());
    let is_told = async || client.measure_clock().await.unwrap().offset_us > HOUR_US / 2;
    let told = async { while !is_told().await {} };
    tokio::time::timeout(PATIENCE, told).await.expect("gateways tell that time");
    // Log nodes are pinged as often as gateways, so these leave them time to have heard it too.
    (1..=5).for_each(|seq| _ = cluster.submit(&change("spine2", seq, &[])));
    cluster.kill(&cluster.leader());
    assert!(is_ahead(&cluster) && is_told().await);
}
