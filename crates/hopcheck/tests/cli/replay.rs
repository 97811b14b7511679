//! `replay`, and clients that ride out the loss of a gateway or the leader.

mod outages;

use crate::harness::*;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

const SWITCHES: [&str; 4] = ["tor1", "tor2", "spine1", "spine2"];

/// `count` harmless changes, one each `gap_us`, from each switch in turn.
fn trace(count: u64, gap_us: u64, is_timed: bool) -> String {
    let line = |index: u64| {
        let (switch, at_us) = (SWITCHES[index as usize % 4], index * gap_us);
        let mut line = json!({"switch": switch, "seq": index / 4 + 1, "at_us": at_us, "ops": []});
        if is_timed {
            line["time_us"] = json!(at_us);
        }
        format!("{line}\n")
    };
    (0..count).map(line).collect()
}

/// Checks that each switch has all its verdicts, in order, and that none came before it was due.
#[track_caller]
fn assert_whole(verdicts: &[Value], count: usize) {
    assert_eq!(verdicts.len(), count);
    let mut last = BTreeMap::new();
    for verdict in verdicts {
        let [seq, position, at_us, acked_us, answered_us] =
            ["seq", "position", "at_us", "acked_us", "answered_us"].map(|it| verdict[it].as_u64());
        let before = last.insert(verdict["switch"].to_string(), (seq, position));
        let (last_seq, last_position) = before.unwrap_or((Some(0), None));
        assert_eq!((seq, &verdict["result"]), (last_seq.map(|it| it + 1), &json!("safe")));
        assert!(position > last_position, "{verdict}");
        assert!(at_us.is_some() && at_us <= acked_us && acked_us <= answered_us, "{verdict}");
    }
}

fn follow(cluster: &Cluster, args: &[&str]) -> (Background, impl Iterator<Item = Value> + use<>) {
    let mut command = hopcheck();
    command.current_dir(cluster.dir.path()).args(args);
    command.args(["--json", "--server", &cluster.server]);
    let mut child = Background::start(command.stdout(Stdio::piped()));
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()))
}

#[test]
fn several_processes_share_one_clock_and_their_switches_are_sources() {
    time_order_is_kept(&["--processes", "3", "-"]);
}

#[test]
fn progress_reports_may_travel_apart_from_their_changes() {
    time_order_is_kept(&["--most-lone-reports", "0", "-"]);
}

fn time_order_is_kept(args: &[&str]) {
    let cluster = Cluster::fabric(&["--max-wait-ms", "60000"]);
    // The first change is reported late, after one that was installed later.
    let late = json!({"switch": "tor1", "seq": 1, "time_us": 1000, "at_us": 300_000, "ops": []});
    let prompt = json!({"switch": "tor2", "seq": 1, "time_us": 90_000, "at_us": 90_000, "ops": []});
    let run = cluster.run("replay", args, &format!("{prompt}\n{late}\n"));
    let mut verdicts = run.exits(0).json();
    assert_whole(&verdicts, 2);
    verdicts.sort_by_key(|it| it["position"].as_u64());
    assert_eq!((&verdicts[0]["switch"], &verdicts[1]["at_us"]), (&json!("tor1"), &json!(90_000)));
    assert!(verdicts[1]["answered_us"].as_u64() >= Some(300_000));

    // They have signed off, so nobody waits the minute for them.
    let alone = json!({"switch": "spine1", "seq": 1, "time_us": 0, "at_us": 0, "ops": []});
    cluster.run("replay", &["--deadline-ms", "30000", "-"], &format!("{alone}\n")).exits(0);
}

#[test]
fn shares_cover_a_trace_between_them_and_bad_lines_lose_no_other() {
    let cluster = Cluster::fabric(&[]);
    let parts =
        ["0/2", "1/2"].map(|it| cluster.run("replay", &["--share", it, "-"], &trace(8, 1, false)));
    assert_whole(&parts.map(|run| run.exits(0).json()).concat(), 8);

    let lines = [
        json!({"switch": "tor1", "seq": 3, "at_us": 0, "ops": 7}),
        json!({"switch": "tor2", "seq": 3, "at_us": 1, "ops": [], "after": {"tor1": 3}}),
        json!({"switch": "spine1", "seq": 3, "at_us": 2, "ops": []}),
    ];
    let lines = lines.map(|line| format!("{line}\n")).concat();
    let mut verdicts =
        cluster.run("replay", &["--processes", "2", "-"], &lines).exits(2).verdicts();
    verdicts.sort();
    assert_eq!(verdicts, ["spine1 3 safe", "tor1 3 refused", "tor2 3 unknown held"]);
    let run = cluster.run("replay", &["-"], &change("tor1", 3, &[])).exits(2);
    assert!(run.stderr.contains("line 1: at_us"), "{}", run.stderr);
}

#[test]
fn replay_and_watch_ride_out_paused_and_killed_gateways_and_leaders() {
    const COUNT: usize = 6000;
    let mut cluster = Cluster::fabric(&[]);
    std::fs::write(cluster.dir.path().join("trace"), trace(COUNT as u64, 1000, true)).unwrap();
    let (mut watcher, watched) = follow(&cluster, &["watch", "--from", "0"]);
    let watched = std::thread::spawn(|| watched.take(COUNT).collect::<Vec<_>>());
    let (mut replay, mut answers) = follow(&cluster, &["replay", "--processes", "2", "trace"]);
    let mut verdicts = Vec::new();
    let mut advance = || verdicts.extend(answers.by_ref().take(COUNT / 6));

    advance();
    cluster.signal("gateway1", Signal::SIGSTOP);
    advance();
    // The gateway wakes up with old changes and reports still to deliver.
    cluster.signal("gateway1", Signal::SIGCONT);
    cluster.kill("gateway2");
    advance();
    let leader = cluster.leader();
    cluster.signal(&leader, Signal::SIGSTOP);
    advance();
    cluster.restart("gateway2");
    cluster.kill("gateway1");
    verdicts.extend(answers);
    cluster.signal(&leader, Signal::SIGCONT);

    assert!(replay.wait().unwrap().success());
    assert_whole(&verdicts, COUNT);
    verdicts.sort_by_key(|it| it["position"].as_u64());
    let key = |it: &Value| (brief(it), it["position"].clone());
    assert!(watched.join().unwrap().iter().map(key).eq(verdicts.iter().map(key)));
    watcher.kill().unwrap();
    watcher.wait().unwrap();
}
