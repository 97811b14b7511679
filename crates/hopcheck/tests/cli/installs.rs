//! `wait` and `confirm` put gated changes in a safe order.

use hopcheck_api::InstallState;
use hopcheck_client::{Client, Target};
use hopcheck_model::Seq;

use crate::harness::{Cluster, change, route};

#[test]
fn a_wait_outlasts_a_leader_and_a_gateway_and_ends_with_a_confirmation_or_an_undo() {
    let mut cluster = Cluster::fabric(&[]);
    let lines = (1..).zip(["up1", "up2", "up1"]);
    let lines = lines.map(|(seq, it)| change("tor1", seq, &[route("10.1.2.0/25", &[it])]));
    cluster.run("submit", &["--if-safe", "-"], &lines.collect::<String>()).exits(0);
    let told = |cluster: &Cluster, command, seq, status| {
        cluster.run(command, &["tor1", seq], "").exits(status).json()[0]["install"].take()
    };
    assert_eq!(told(&cluster, "wait", "1", 0), "clear");

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let installer = Client::new(&Target::new(&cluster.server).unwrap()).installer();
    let second = runtime.spawn(installer.wait("tor1", Seq(2)));
    cluster.change_leader();
    cluster.kill("gateway1");
    let first = runtime.block_on(installer.wait("tor1", Seq(1))).unwrap();
    assert!(first.state() == InstallState::Clear && !second.is_finished());
    assert_eq!(told(&cluster, "confirm", "1", 0), "confirmed");
    assert_eq!(runtime.block_on(second).unwrap().unwrap().state(), InstallState::Clear);

    cluster.run("undo", &["tor1", "2"], "").exits(0);
    assert_eq!(told(&cluster, "wait", "3", 3), "gate_again");
    assert_eq!(told(&cluster, "wait", "1", 3), "not_pending");
    cluster.run("confirm", &["tor1", "9"], "").exits(2);
}

#[test]
fn the_commands_say_whether_their_sender_will_confirm() {
    let cluster = Cluster::fabric(&[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(&Target::new(&cluster.server).unwrap());
    let lineage = runtime.block_on(client.lineage()).unwrap();
    let flags: [&[&str]; 5] = [
        &[],
        &["--atomic"],
        &["--will-confirm"],
        &["--will-confirm", "--atomic"],
        &["--lineage", &lineage],
    ];
    for (seq, flags) in (1..).zip(flags) {
        let line = change("tor1", seq, &[route(&format!("10.1.2.{seq}"), &["up1"])]);
        cluster.run("submit", &[&["--if-safe", "-"], flags].concat(), &line).exits(0);
    }
    let undos: [&[&str]; 3] = [&["1"], &["2", "--will-confirm"], &["3"]];
    for more in undos {
        cluster.run("undo", &[&["tor1"], more].concat(), "").exits(0);
    }
    let read = runtime.block_on(client.changes_and_claim("tor1", Some(Seq(0)))).unwrap();
    assert_eq!(read.awaited, [4, 5, 7, 8]);
}
