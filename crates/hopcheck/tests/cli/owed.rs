//! Verdicts that are late, because every verifier is paused.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Background, Cluster, PATIENCE, brief, change, hopcheck, route};

/// A command whose lines are read as they come.
struct Running {
    process: Background,
    lines: Receiver<Value>,
}

impl Running {
    fn start(cluster: &Cluster, args: &[&str], stdin: &str) -> Self {
        let mut command = hopcheck();
        command.args(args).args(["--json", "--server", &cluster.server]);
        let mut process = Background::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
        process.stdin.take().unwrap().write_all(stdin.as_bytes()).unwrap();
        let (stdout, (tell, lines)) = (process.stdout.take().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let mut lines = BufReader::new(stdout).lines().map_while(Result::ok);
            lines.try_for_each(|it| tell.send(serde_json::from_str(&it).unwrap()))
        });
        Self { process, lines }
    }

    fn next(&self, count: usize) -> Vec<Value> {
        (0..count).map(|_| self.lines.recv_timeout(PATIENCE).unwrap()).collect()
    }

    fn exits(mut self, code: i32) {
        assert_eq!(self.lines.recv_timeout(PATIENCE), Err(mpsc::RecvTimeoutError::Disconnected));
        assert_eq!(self.process.wait().unwrap().code(), Some(code));
    }
}

fn signal_verifiers(cluster: &Cluster, signal: Signal) {
    for node in cluster.nodes().iter().filter(|it| it["role"] == "verifier") {
        cluster.signal(node["name"].as_str().unwrap(), signal);
    }
}

/// Spine 1 makes a loop, and mends it.
fn loop_and_repair() -> String {
    let own = |(seq, port)| change("spine1", seq, &[route("10.1.2.0/24", &[port])]);
    [(1, "t1"), (2, "t2")].map(own).concat()
}

/// Each like `1: spine1 1 safe settles`, sorted.
fn briefs(lines: &[Value]) -> Vec<String> {
    let mark = |it: &Value| if it["settles"] == true { " settles" } else { "" };
    let all = lines.iter().map(|it| format!("{}: {}{}", it["position"], brief(it), mark(it)));
    let mut all = Vec::from_iter(all);
    all.sort();
    all
}

const OWED: [&str; 2] = ["1: spine1 1 unknown owed", "2: spine1 2 unknown owed"];
const SETTLED: [&str; 2] = ["1: spine1 1 unsafe loop settles", "2: spine1 2 safe settles"];

#[test]
fn submit_and_replay_are_told_owed_and_exit_by_what_settles_it_after_a_failover() {
    let mut cluster = Cluster::fabric(&[]);
    signal_verifiers(&cluster, Signal::SIGSTOP);
    let trace = loop_and_repair().replace(r#""seq""#, r#""at_us":0,"seq""#);
    let all = [&["submit"][..], &["replay"], &["replay", "--processes=2"]].map(|command| {
        let running =
            Running::start(&cluster, &[command, &["--release-ms", "50", "-"]].concat(), &trace);
        assert_eq!(briefs(&running.next(2)), OWED, "{command:?}");
        running
    });
    let patient = Running::start(&cluster, &["submit", "-"], &trace);
    let hurried = ["--release-ms", "0", "--deadline-ms", "3000", "-"];
    for command in ["submit", "replay"] {
        let lines = cluster.run(command, &hurried, &trace).exits(3).json();
        assert_eq!(lines.len(), 2, "one that is owed gets no `deadline` too");
    }
    cluster.change_leader();
    signal_verifiers(&cluster, Signal::SIGCONT);
    for running in all {
        assert_eq!(briefs(&running.next(2)), SETTLED);
        running.exits(1);
    }
    assert_eq!(briefs(&patient.next(2)), ["1: spine1 1 unsafe loop", "2: spine1 2 safe"]);
    patient.exits(1);
}

#[test]
fn a_change_that_is_settled_as_safe_exits_with_0() {
    let cluster = Cluster::fabric(&[]);
    signal_verifiers(&cluster, Signal::SIGSTOP);
    let line = change("tor1", 1, &[route("10.1.2.0/24", &["up1"])]);
    let submit = Running::start(&cluster, &["submit", "--release-ms", "1", "-"], &line);
    assert_eq!(briefs(&submit.next(1)), ["1: tor1 1 unknown owed"]);
    signal_verifiers(&cluster, Signal::SIGCONT);
    assert_eq!(briefs(&submit.next(1)), ["1: tor1 1 safe settles"]);
    submit.exits(0);
}
