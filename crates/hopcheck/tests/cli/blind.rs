//! Every way for a switch to become a blind spot, and to be known again, on a running cluster.

use crate::harness::{Background, Cluster, Run, change, eventually, hopcheck, route};
use serde_json::{Value, json};
use std::process::Stdio;

fn spine(seq: u64, dst: &str) -> String {
    change("spine1", seq, &[route(dst, &["t2"])])
}

fn with(line: String, field: &str, value: Value) -> String {
    let mut line: Value = serde_json::from_str(&line).unwrap();
    line[field] = value;
    format!("{line}\n")
}

fn resync(seq: u64) -> String {
    let ops =
        [json!({"op": "clear"}), route("10.1.1.0/24", &["t1"]), route("10.1.2.0/24", &["t2"])];
    with(change("spine1", seq, &ops), "resync", json!(true))
}

fn is_blind(cluster: &Cluster) -> bool {
    let spots =
        eventually("there is a leader", || cluster.status()["blind_spots"].as_array().cloned());
    spots.iter().any(|spot| spot["switch"] == "spine1")
}

/// The verdict of a gated change of `tor1` whose paths lead through `spine1`.
fn through_it(cluster: &Cluster) -> Value {
    let line = change("tor1", 1, &[route("10.1.2.0/24", &["up1"])]);
    cluster.run("submit", &["--if-safe", "-"], &line).json().remove(0)
}

#[test]
fn a_refused_or_held_report_is_a_blind_spot_by_the_time_that_its_sender_hears() {
    let good = |seq| spine(seq, "10.1.2.1");
    let cases = [
        (String::new(), spine(1, "10.1.2.0/99"), good(1)),
        // Its `seq` is malformed, and the line before it mustn't pass for the mended one.
        (String::new(), good(1) + &with(good(2), "seq", json!("2")), good(2)),
        // A held report is given up only behind a refusal.
        (String::new(), good(2) + "{}\n", good(1) + &good(2)),
        (good(1), spine(1, "10.1.2.2"), spine(2, "10.1.2.2")),
        (String::new(), with(good(1), "after", json!({"spine1": 1})), resync(3)),
    ];
    for (earlier, report, mend) in cases {
        let mut cluster = Cluster::fabric(&[]);
        cluster.submit(&earlier).exits(0);
        let leader = cluster.leader();
        cluster.submit(&report).exits(2);
        cluster.kill(&leader);
        let verdict = through_it(&cluster);
        assert_eq!(verdict["reason"], "blind_spot", "{report}");
        assert_eq!(verdict["recorded"], false, "{report}");
        assert!(verdict["detail"].as_str().unwrap().contains("spine1"), "{verdict}");
        cluster.restart(&leader);
        cluster.submit(&mend).exits(0);
        assert!(!is_blind(&cluster), "{report}");
        assert_eq!(through_it(&cluster)["recorded"], true, "{report}");
    }
}

#[test]
fn only_what_was_missing_makes_a_switch_known_again() {
    let cluster = Cluster::fabric(&[]);
    let (first, other) = (|seq| spine(seq, "10.1.2.1"), |seq| spine(seq, "10.1.2.2"));
    // Right behind the original, and then as a switch that has started its numbers afresh.
    cluster.submit(&(first(1) + &other(1) + &first(2))).exits(2);
    assert!(is_blind(&cluster));
    cluster.run("submit", &["--if-safe", "-"], &other(3)).exits(0);
    assert!(!is_blind(&cluster));

    // Neither a proposal nor a report that a resync has replaced says anything about the tables.
    cluster.run("submit", &["--if-safe", "-"], &other(1)).exits(2);
    cluster.run("submit", &["--dry-run", "-"], &spine(4, "10.1.2.0/99")).exits(2);
    cluster.submit(&(resync(6) + &first(5))).exits(2);
    assert!(!is_blind(&cluster));

    // A resync below a held report leaves a gap.
    cluster.submit(&(first(10) + &resync(8) + "{}\n")).exits(2);
    assert!(is_blind(&cluster));
    cluster.submit(&first(9)).exits(0);
    assert!(!is_blind(&cluster));

    // While the original is still held.
    cluster.submit(&(first(12) + &other(12) + &first(11))).exits(2);
    assert!(is_blind(&cluster));
    cluster.submit(&resync(13)).exits(0);
    assert!(!is_blind(&cluster));
}

#[test]
fn a_stale_switch_closes_the_gate_under_any_leader() {
    let mut cluster = Cluster::fabric(&[]);
    let stalled =
        with(with(spine(1, "10.1.2.1"), "time_us", json!(1000)), "at_us", json!(600e6 as u64));
    let prompt = |seq, us: u64| json!({"switch": "spine2", "seq": seq, "time_us": us, "at_us": us, "ops": []});
    let (early, last) = (prompt(1, 1_000_000), prompt(2, 600_000_000));
    let trace = cluster.dir.path().join("trace.jsonl");
    std::fs::write(&trace, format!("{early}\n{stalled}{last}\n")).unwrap();
    let mut replay = hopcheck();
    replay.args(["replay", "--processes", "1", "--server", &cluster.server]).arg(trace);
    let _replay = Background::start(replay.stdout(Stdio::null()).stderr(Stdio::null()));
    // Before the trace starts, a slow `replay` makes spine1 stale too, but then catches up.
    eventually("the stall has begun", || (cluster.status()["position"] == 1).then_some(()));
    eventually("spine1 is stale", || is_blind(&cluster).then_some(()));
    let (before, leader) = (through_it(&cluster), cluster.leader());
    cluster.kill(&leader);
    let after = through_it(&cluster);
    for verdict in [before, after] {
        assert_eq!(verdict["reason"], "blind_spot", "{verdict}");
        assert_eq!(verdict["recorded"], false, "{verdict}");
    }
}

#[test]
fn whatever_speaks_of_the_present_is_unknown_if_it_rests_on_a_blind_switch() {
    let mut cluster = Cluster::fabric(&[]);
    cluster.submit(&spine(1, "10.1.2.0/99")).exits(2);
    cluster.stop();
    cluster.resume();
    let via = |port| change("tor1", 0, &[route("10.1.2.0/24", &[port])]);
    let trace = |from| ["--from", from, "--dst", "10.1.2.1"];
    // This would be a loop if spine1 had the tables that we know of.
    let back = change("tor2", 0, &[route("10.1.2.0/24", &["up1"])]);
    let ask = |code| {
        for line in [&via("up1"), &back] {
            let dry_run = cluster.run("submit", &["--dry-run", "-"], line);
            let dry_run = dry_run.exits(if code == 0 && *line == back { 1 } else { code });
            assert_eq!(dry_run.json()[0]["reason"] == "blind_spot", code == 3);
        }
        for (command, args) in [
            ("audit", &[][..]),
            ("faults", &[]),
            ("faults", &["--quick"]),
            ("trace", &trace("tor1")),
            ("diff", &["-"]),
            ("plan", &["-"]),
        ] {
            let run = cluster.run(command, args, &via("up1")).exits(code);
            assert_eq!(
                (run.stderr + &run.stdout).contains("a report was refused"),
                code == 3,
                "{command}"
            );
        }
    };
    ask(3);
    // These rest on other switches, or speak of a cut.
    let local = change("tor1", 0, &[route("10.1.1.7", &["h"])]);
    cluster.run("submit", &["--dry-run", "-"], &local).exits(0);
    cluster.run("plan", &["-"], &local).exits(0);
    cluster.run("trace", &trace("spine2"), "").exits(0);
    cluster.run("trace", &[&trace("tor1")[..], &["--at", "0"]].concat(), "").exits(0);
    // A dry run may begin with what is missing, but a change with no seq doesn't stand in for it.
    cluster.run("submit", &["--dry-run", "-"], &(resync(1) + &via("up1"))).exits(0);
    cluster.run("submit", &["--if-safe", "-"], &spine(0, "10.1.2.1")).exits(3);
    cluster.submit(&spine(1, "10.1.2.1")).exits(0);
    ask(0);
}

#[test]
fn status_sums_up_the_held_changes_by_what_they_wait_for() {
    let cluster = Cluster::fabric(&[]);
    let held: String = (2..300).map(|seq| spine(seq, "10.1.2.1")).collect();
    let behind = with(change("tor1", 1, &[]), "after", json!({"spine1": 7}));
    cluster.submit(&(held + &behind + &change("tor2", 2, &[]) + "{}\n")).exits(2);
    let run = Run::new(cluster.dir.path(), &["status", "--server", &cluster.server], "").exits(0);
    let held = run.stdout.split_once("Held changes: 300.").unwrap().1;
    assert_eq!(
        held,
        "\n  101 of 2 switches wait for spine1 seq 1\n  tor2 seq 2 waits for tor2 seq 1\n"
    );
}
