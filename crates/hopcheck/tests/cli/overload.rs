//! A cluster that is offered far more than it can hold.

mod lists;
pub mod sizes;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::*;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

/// What a gateway takes from one call while no verdict comes.
const WINDOW: u64 = 16 << 10;

#[test]
fn three_times_what_fits_is_pushed_back_and_then_all_answered() {
    let cluster = Cluster::fabric(&[]);
    let signal_verifiers = |signal| {
        (1..=3).for_each(|number| cluster.signal(&format!("verifier{number}"), signal));
    };
    let position = || cluster.status()["position"].as_u64().unwrap();
    let ops = [json!({"op": "delete_route", "dst": "10.9.0.0/24"})];
    let flood: String = (1..=3 * WINDOW).map(|seq| change("tor1", seq, &ops)).collect();
    let other = change("tor2", 1, &ops);
    signal_verifiers(Signal::SIGSTOP);
    let (sent, answers) = (cluster.dir.path().join("flood"), cluster.dir.path().join("answers"));
    fs::write(&sent, flood).unwrap();
    let mut submit = hopcheck();
    submit.args(["submit", "--json", "--server", &cluster.server, "-"]);
    submit.stdin(File::open(sent).unwrap()).stdout(File::create(&answers).unwrap());
    let mut flooding = Background::start(&mut submit);
    eventually("the window to fill", || (position() >= WINDOW).then_some(()));
    let late = cluster.run("submit", &["--deadline-ms", "1000", "-"], &other).exits(3);
    assert_eq!(late.verdicts(), ["tor2 1 unknown deadline"]);
    // A gateway looks for room only between requests.
    assert!(position() < WINDOW + 1000, "it took {}", position());

    signal_verifiers(Signal::SIGCONT);
    let wanted = (1..=3 * WINDOW).map(|seq| format!("tor1 {seq} safe"));
    assert!(flooding.wait().unwrap().success());
    let answers = fs::read_to_string(answers).unwrap();
    assert!(answers.lines().map(|line| brief(&serde_json::from_str(line).unwrap())).eq(wanted));
    cluster.submit(&other).exits(0);
}

/// A gateway's thread holds a quarter of these.
const HELD_CHANGES: u64 = 2000;
const SWITCHES: [&str; 4] = ["tor1", "tor2", "spine1", "spine2"];

fn cluster_with_little_room() -> Cluster {
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    let path = cluster.folder().join("cluster.toml");
    let config = hopcheck_net::Config::load(&path).unwrap();
    let held_changes = (HELD_CHANGES as usize).try_into().unwrap();
    hopcheck_net::Config { held_changes, ..config }.save(&path).unwrap();
    cluster.resume();
    cluster
}

/// Changes of the switches in turn, each `after` the one before.
fn chain(numbers: impl Iterator<Item = u64>) -> String {
    let named = |number: u64| (SWITCHES[number as usize % 4], number / 4 + 1);
    let line = |number| {
        let (switch, seq) = named(number);
        let after = Value::from_iter(number.checked_sub(1).map(named));
        let ops = [json!({"op": "delete_route", "dst": "10.9.0.0/24"})];
        format!(
            "{}\n",
            json!({"switch": switch, "seq": seq, "after": after, "ops": ops, "at_us": 0})
        )
    };
    numbers.map(line).collect()
}

#[track_caller]
fn assert_all_safe(verdicts: &[Value], count: usize) {
    let others: Vec<_> = verdicts.iter().filter(|it| it["result"] != "safe").take(3).collect();
    assert_eq!((verdicts.len(), others), (count, Vec::new()));
}

/// Sends an HTTP request to one gateway, even a frozen one. The function reads the answer.
fn post(
    cluster: &Cluster,
    gateway: &str,
    query: &str,
    body: &str,
) -> impl FnOnce() -> Vec<Value> + use<> {
    let address = cluster.node(gateway)["address"].as_str().unwrap().to_owned();
    let mut socket = TcpStream::connect(&address).unwrap();
    let length = body.len();
    let head = format!("POST /v1/changes?{query} HTTP/1.1\r\nhost: {address}\r\nconnection: close");
    write!(socket, "{head}\r\ncontent-length: {length}\r\n\r\n{body}").unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    move || {
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        let (_, body) = answer.split_once("\r\n\r\n").unwrap();
        body.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }
}

#[test]
fn a_file_in_reverse_that_is_too_long_to_hold_is_recorded_whole() {
    let cluster = cluster_with_little_room();
    let over_grpc = cluster.submit(&chain((0..24_000).rev())).exits(0).json();
    assert_all_safe(&over_grpc, 24_000);
    for switch in SWITCHES {
        let own = over_grpc.iter().filter(|it| it["switch"] == switch);
        assert!(own.map(|it| it["seq"].as_u64().unwrap()).eq(1..=6000));
    }
    assert_all_safe(&post(&cluster, "gateway1", "", &chain((24_000..48_000).rev()))(), 24_000);
}

#[test]
fn switches_that_wait_for_a_late_one_are_slowed_and_then_all_recorded() {
    let cluster = cluster_with_little_room();
    let count = 12 * WINDOW;
    let (trace, answers) = (cluster.dir.path().join("trace"), cluster.dir.path().join("answers"));
    let lines = chain(0..count);
    let (late, early): (Vec<_>, Vec<_>) =
        lines.lines().partition(|it| it.contains(r#""switch":"tor1""#));
    // Once its trace is over, a replay gives up held lines at a short pause. So this one never is.
    let tomorrow =
        |it| json!({"switch": it, "seq": count / 4 + 1, "ops": [], "at_us": 86_400_000_000u64});
    let ending = String::from_iter(SWITCHES[1..].iter().map(|it| format!("\n{}", tomorrow(it))));
    fs::write(&trace, early.join("\n") + &ending).unwrap();
    let mut replay = hopcheck();
    replay.args(["replay", "--json", "--server", &cluster.server]).arg(trace);
    let mut replay = Background::start(replay.stdout(File::create(&answers).unwrap()));
    let held = || cluster.status()["held_count"].as_u64().unwrap_or(0);
    eventually("the cluster is crowded", || (held() > HELD_CHANGES).then_some(()));
    assert_all_safe(&cluster.submit(&late.join("\n")).exits(0).json(), late.len());
    let answers = eventually("the replay has its answers", || {
        assert_eq!(replay.try_wait().unwrap(), None);
        let answers = fs::read_to_string(&answers).unwrap();
        (answers.matches('\n').count() >= early.len()).then_some(answers)
    });
    let answers: Vec<_> = answers.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_all_safe(&answers, early.len());
    assert_eq!((cluster.status()["position"].as_u64(), held()), (Some(count), 0));
}

#[test]
fn a_copy_in_a_frozen_gateway_is_not_recorded_after_a_refusal() {
    let mut cluster = Cluster::fabric(&[]);
    let queries = ["sending=7", "sending=8&if_safe=true", "sending=9&if_safe=true&atomic=true"];
    let line = change("tor3", 1, &[]);
    cluster.signal("gateway1", Signal::SIGSTOP);
    let copies = queries.map(|query| post(&cluster, "gateway1", query, &line));
    for query in queries {
        assert_eq!(brief(&post(&cluster, "gateway2", query, &line)()[0]), "tor3 1 refused");
    }
    let addition = r#"{"edits": [{"op": "add_switch", "switch": "tor3", "transit": true}]}"#;
    cluster.run("edit", &["-"], addition).exits(0);
    cluster.kill(&cluster.leader());
    cluster.signal("gateway1", Signal::SIGCONT);
    assert_eq!(copies.map(|answer| brief(&answer()[0])), ["tor3 1 refused"; 3]);
    assert_eq!(cluster.status()["position"], 1);

    // Nor is a copy of a recorded change refused, once its switch has gone.
    let recorded = cluster.submit(&line).exits(0).json();
    cluster
        .run("edit", &["-"], r#"{"edits": [{"op": "remove_switch", "switch": "tor3"}]}"#)
        .exits(0);
    assert_eq!(cluster.submit(&line).exits(0).json(), recorded);
    cluster.run("submit", &["--if-safe", "-"], &line).exits(0);
    assert_eq!(cluster.submit(&change("tor3", 2, &[])).exits(2).verdicts(), ["tor3 2 refused"]);
}
