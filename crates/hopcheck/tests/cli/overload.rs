//! A cluster that is offered far more than it can hold.

use std::fs::{self, File};

use crate::harness::*;
use nix::sys::signal::Signal;
use serde_json::json;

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
