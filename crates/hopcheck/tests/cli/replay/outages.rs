//! Commands that wait through an outage.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn a_command_goes_on_when_nobody_reads_its_standard_error() {
    let dir = fabric();
    let run = |args: &[&str]| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = hopcheck();
        command.current_dir(dir.path()).args(args).stdout(Stdio::null()).stderr(writer);
        command.status().unwrap().code()
    };
    assert_eq!(run(&["check", "--network", "missing.json", "-"]), Some(2));
    // It says that it is waiting for the cluster, and later why it has failed.
    fs::write(dir.path().join("change"), change("tor1", 1, &[])).unwrap();
    let (port, _claim) = free_ports();
    let server = format!("127.0.0.1:{port}");
    assert_eq!(run(&["submit", "--server", &server, "--deadline-ms", "3000", "change"]), Some(3));
}

fn signal_verifiers(cluster: &Cluster, signal: Signal) {
    let verifiers = cluster.nodes().into_iter().filter(|it| it["role"] == "verifier");
    verifiers.for_each(|it| cluster.signal(it["name"].as_str().unwrap(), signal));
}

/// With no operation, a line would need no verifier.
fn harmless() -> [Value; 1] {
    [json!({"op": "set_route", "dst": "10.9.0.0/24", "action": "discard"})]
}

fn after(switch: &str, awaited: &str, seq: u64, at_s: u64) -> String {
    let (at_us, after, ops) = (at_s * 1_000_000, json!({awaited: seq}), harmless());
    format!("{}\n", json!({"switch": switch, "seq": 1, "at_us": at_us, "after": after, "ops": ops}))
}

/// A gated line has no acknowledgement, so one that is being judged still looks held.
#[test]
fn a_gated_replay_waits_for_a_chain_while_the_verifiers_stall() {
    let cluster = Cluster::fabric(&[]);
    // The last line leaves this test time to release the first.
    let trace = [
        after("tor1", "spine1", 1, 0),
        after("tor2", "tor1", 1, 0),
        after("spine2", "tor2", 1, 10),
    ];
    fs::write(cluster.dir.path().join("trace"), trace.concat()).unwrap();
    signal_verifiers(&cluster, Signal::SIGSTOP);
    let (_replay, verdicts) = super::follow(&cluster, &["replay", "--if-safe", "trace"]);
    let (tell, answers) = std::sync::mpsc::channel();
    std::thread::spawn(move || verdicts.for_each(|it| _ = tell.send(it)));
    let mut early = None;
    eventually("two are held", || {
        early = answers.try_recv().ok();
        (early.is_some() || cluster.status()["held_count"].as_u64() >= Some(2)).then_some(())
    });
    cluster.run("submit", &["--deadline-ms", "1000", "-"], &change("spine1", 1, &[]));
    let early = early.or_else(|| answers.recv_timeout(Duration::from_secs(15)).ok());
    signal_verifiers(&cluster, Signal::SIGCONT);
    assert_eq!(early, None, "it was given up");
    assert_eq!(answers.iter().filter(|it| it["recorded"] == true).count(), 3);
}

#[test]
fn a_process_keeps_its_held_lines_while_another_of_the_replay_is_paused() {
    let cluster = Cluster::fabric(&[]);
    // The switches are dealt in turn. Nothing ever releases the second line.
    let trace = [after("tor1", "spine1", 1, 0), after("tor2", "spine2", 1, 0)].concat()
        + &format!("{}\n", json!({"switch": "spine1", "seq": 1, "at_us": 1_000_000, "ops": []}));
    fs::write(cluster.dir.path().join("trace"), trace).unwrap();
    let start = format!("--start-at-us={}", hopcheck_api::unix_us());
    let (mut replay, verdicts) =
        super::follow(&cluster, &["replay", "--processes=3", &start, "trace"]);
    let read = |path: String| fs::read_to_string(path).unwrap_or_default();
    let third = eventually("the third process runs, or all have ended", || {
        let children = read(format!("/proc/{0}/task/{0}/children", replay.id()));
        let is_third = |pid: &&str| read(format!("/proc/{pid}/cmdline")).contains("--share=2/3");
        let third = children.split_whitespace().find(is_third);
        let third = third.map(|pid| Pid::from_raw(pid.parse().unwrap()));
        (third.is_some() || replay.try_wait().unwrap().is_some()).then_some(third)
    });
    third.map(|pid| kill(pid, Signal::SIGSTOP));
    std::thread::sleep(Duration::from_secs(6));
    third.map(|pid| kill(pid, Signal::SIGCONT));
    let held = verdicts.filter(|it| it["reason"] == "held");
    assert_eq!(Vec::from_iter(held.map(|it| it["switch"].clone())), ["tor2"]);
}

#[test]
fn but_it_gives_up_what_no_verdict_releases() {
    let cluster = Cluster::fabric(&[]);
    let trace = after("tor2", "tor1", 2, 0) + &after("spine2", "spine1", 1, 0);
    fs::write(cluster.dir.path().join("trace"), trace).unwrap();
    signal_verifiers(&cluster, Signal::SIGSTOP);
    cluster
        .run(
            "submit",
            &["--if-safe", "--deadline-ms", "1000", "-"],
            &change("tor1", 1, &harmless()),
        )
        .exits(3);
    cluster
        .run("submit", &["--if-safe", "--deadline-ms", "100", "-"], &change("tor1", 3, &[]))
        .exits(3);
    let (_replay, mut verdicts) = super::follow(&cluster, &["replay", "--if-safe", "trace"]);
    let unrelated = verdicts.next().unwrap();
    signal_verifiers(&cluster, Signal::SIGCONT);
    let reasons = [unrelated].into_iter().chain(verdicts).map(|it| it["reason"].clone());
    assert_eq!(Vec::from_iter(reasons), ["held", "held"]);
}

#[test]
fn a_gated_replay_ends_although_a_rival_takes_the_seq_of_a_held_line() {
    let cluster = Cluster::fabric(&[]);
    let rival = json!({"switch": "tor1", "seq": 1, "at_us": 0, "ops": [route("10.1.1.7", &["h"])]});
    let trace = format!("{}{rival}\n", after("tor1", "spine1", 2, 0));
    fs::write(cluster.dir.path().join("trace"), trace).unwrap();
    let (_replay, verdicts) = super::follow(&cluster, &["replay", "--if-safe", "trace"]);
    let (tell, ended) = std::sync::mpsc::channel();
    std::thread::spawn(move || tell.send(Vec::from_iter(verdicts.map(|it| it["result"].clone()))));
    assert_eq!(ended.recv_timeout(PATIENCE).expect("the replay hangs"), ["refused", "safe"]);
}
