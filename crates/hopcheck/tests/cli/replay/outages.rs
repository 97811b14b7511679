//! Commands that wait through an outage.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::json;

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

/// A gated line has no acknowledgement, so one that is being judged still looks held.
#[test]
#[should_panic = "it was given up"]
fn known_issue_a_gated_replay_waits_for_a_chain_while_the_verifiers_stall() {
    let cluster = Cluster::fabric(&[]);
    let signal_verifiers = |signal| {
        let verifiers = cluster.nodes().into_iter().filter(|it| it["role"] == "verifier");
        verifiers.for_each(|it| cluster.signal(it["name"].as_str().unwrap(), signal));
    };
    let trace = [("tor1", "spine1"), ("tor2", "tor1")].map(|(switch, awaited)| {
        let line =
            json!({"switch": switch, "seq": 1, "at_us": 0, "after": {awaited: 1}, "ops": []});
        format!("{line}\n")
    });
    fs::write(cluster.dir.path().join("trace"), trace.concat()).unwrap();
    signal_verifiers(Signal::SIGSTOP);
    let (_replay, verdicts) = super::follow(&cluster, &["replay", "--if-safe", "trace"]);
    let (tell, answers) = std::sync::mpsc::channel();
    std::thread::spawn(move || verdicts.for_each(|it| _ = tell.send(it)));
    let mut early = None;
    eventually("both are held", || {
        early = answers.try_recv().ok();
        (early.is_some() || cluster.status()["held_count"] == 2).then_some(())
    });
    cluster.run("submit", &["--deadline-ms", "1000", "-"], &change("spine1", 1, &[]));
    let early = early.or_else(|| answers.recv_timeout(Duration::from_secs(60)).ok());
    signal_verifiers(Signal::SIGCONT);
    assert_eq!(early, None, "it was given up");
    assert_eq!(answers.iter().filter(|it| it["recorded"] == true).count(), 2);
}
