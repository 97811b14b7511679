//! Verdicts that are late, because every verifier is paused.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::webhook::Pager;
use crate::harness::{Background, Cluster, PATIENCE, brief, change, eventually, hopcheck, route};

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

#[test]
fn a_file_of_steps_goes_on_past_one_that_is_owed() {
    let cluster = Cluster::fabric(&[]);
    signal_verifiers(&cluster, Signal::SIGSTOP);
    let steps = loop_and_repair().replace(r#""seq":1"#, r#""step":1,"seq":1"#);
    let steps = steps.replace(r#""seq":2"#, r#""step":2,"seq":2"#);
    let submit = Running::start(&cluster, &["submit", "--release-ms", "20", "-"], &steps);
    assert_eq!(briefs(&submit.next(2)), OWED);
    signal_verifiers(&cluster, Signal::SIGCONT);
    assert_eq!(briefs(&submit.next(2)), SETTLED);
    submit.exits(1);
}

#[test]
fn watch_and_history_pass_what_is_owed_and_a_restarted_cluster_settles_it_and_pages() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    signal_verifiers(&cluster, Signal::SIGSTOP);
    let lines = change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])
        + &change("spine1", 2, &[route("10.1.1.0/24", &["t1"])]);
    Running::start(&cluster, &["submit", "--release-ms", "0", "-"], &lines).next(2);
    let all = ["--from", "0", "--until", "2"];
    eventually("no replica works", || (cluster.status()["ready"] == false).then_some(()));
    assert_eq!(briefs(&cluster.run("watch", &all, "").exits(3).json()), OWED);
    assert_eq!(briefs(&cluster.run("history", &[], "").json()), OWED);
    assert!(cluster.run("history", &["--result", "unsafe"], "").exits(3).stdout.is_empty());
    let owed = &cluster.status()["owed"];
    assert!(owed["steps"] == 2 && owed["first"] == 1 && owed["age_us"].as_u64() > Some(999_999));

    signal_verifiers(&cluster, Signal::SIGKILL);
    cluster.stop();
    cluster.resume();
    eventually("all is settled", || (cluster.status()["lag"] == 0).then_some(()));
    pager.until("firing", "loop");
    let lines = eventually("watch has it", || {
        Some(cluster.run("watch", &all, "")).filter(|it| it.json().len() == 4)
    });
    let lines = lines.exits(1).json();
    assert_eq!([briefs(&lines[..2]), briefs(&lines[2..])], [OWED, SETTLED]);
    assert!(lines[2..].iter().all(|it| it["stands_at"] == 2));
    let alarm = lines.iter().find(|it| it["result"] == "unsafe").unwrap();
    let hops = alarm["violations"][0]["paths"][0]["hops"].as_array().unwrap();
    assert!(hops.iter().any(|it| it["switch"] == "spine1" && it["seq"] == 1), "{alarm}");
    let found = cluster.run("history", &["--result", "unsafe"], "").exits(0).json();
    assert_eq!(briefs(&found), ["1: spine1 1 unsafe loop"]);
}

#[test]
fn a_watch_with_an_end_prints_what_settles_its_lines_though_that_stands_later() {
    let cluster = Cluster::fabric(&[]);
    signal_verifiers(&cluster, Signal::SIGSTOP);
    let submit = Running::start(&cluster, &["submit", "-"], &loop_and_repair());
    eventually("both are owed", || (cluster.status()["owed"]["steps"] == 2).then_some(()));
    signal_verifiers(&cluster, Signal::SIGCONT);
    submit.next(2);
    let lines = cluster.run("watch", &["--from", "1", "--until", "1"], "").exits(1).json();
    assert_eq!(briefs(&lines), [OWED[0], SETTLED[0]]);
}
