//! Neither a cluster nor a controller that hangs keeps a switch from being written.

use std::thread::scope;

use hopcheck_proxy::gnmi::Notification;
use hopcheck_proxy::grpc::{Method, encode};
use hopcheck_proxy::p4::UpdateKind::Modify;
use hopcheck_proxy::p4::{ReadRequest, TableEntry};
use tonic::Code;

use super::lab::Lab;
use super::sai::{action, entry, route};
use super::{ENFORCE, RACK2, TOR1, lab};
use crate::harness::eventually;

/// Runs `write` and then `meanwhile`, and waits for the first to end well.
fn ends_well(lab: Lab, write: impl FnOnce() -> Vec<Code> + Send, meanwhile: impl FnOnce(&Lab)) {
    scope(|scope| {
        // A failure drops the proxy, which ends the write.
        let (lab, codes) = (lab, scope.spawn(write));
        meanwhile(&lab);
        eventually("the write has ended", || codes.is_finished().then_some(()));
        assert_eq!(codes.join().unwrap(), [Code::Ok]);
    });
}

#[test]
fn a_write_that_waits_to_be_clear_outlasts_the_cluster() {
    let (lab, controller) = lab(&format!("{ENFORCE}\nunknown = 'forward'"));
    scope(|scope| {
        let stall = lab.switches.stall_writes();
        scope.spawn(|| controller.write(1, &[(Modify, super::sai::uplinks(&["up1"]))]));
        eventually("the first is being installed", || stall.has_caught_one().then_some(()));
        let before = lab.cluster.status()["position"].take();
        ends_well(
            lab,
            || controller.codes(TOR1, &[(Modify, route(RACK2, "up1"))]),
            |lab| {
                eventually("the second has passed", || {
                    (lab.cluster.status()["stored"].as_u64() > before.as_u64()).then_some(())
                });
                lab.pause_gateways();
                drop(stall);
            },
        );
    });
}

#[test]
fn reads_that_one_controller_leaves_unread_hold_up_no_other() {
    let (lab, controller) = lab("");
    let neighbour =
        |id| entry("neighbor_table", &[&format!("{id:8192}"), "1"], action("set_dst_mac", &[]));
    controller.insert(1, (0..2048).map(neighbour));
    let request =
        encode(&ReadRequest { device_id: 1, entities: vec![TableEntry::default().into()] });
    let _unread = [1, 2, 3, 4, 5, 6, 7, 8].map(|id| lab.controller(id)).map(|hung| {
        let request = futures::stream::iter([request.clone()]);
        let call =
            async move { hung.connection.open(Method::Read, Default::default(), request).await };
        let call = lab.runtime.spawn(call);
        eventually("the read has begun", || call.is_finished().then_some(()));
        call
    });
    let runtime = lab.runtime.handle().clone();
    let read_and_write = || {
        let read = controller.connection.call(Method::Read, Default::default(), request);
        assert!(runtime.block_on(read).unwrap().len() > 16 << 20);
        controller.codes(1, &[(Modify, route("10.1.1.0/24", "up1"))])
    };
    ends_well(lab, read_and_write, |_| {});
}

#[test]
fn a_proxy_that_starts_in_an_outage_relays_at_once() {
    let (mut lab, _) = lab("");
    let logs = ["log1", "log2", "log3"];
    logs.iter().for_each(|it| lab.cluster.kill(it));
    lab.start_proxy("late_write_ms = 0");
    assert_eq!(lab.controller(11).codes(TOR1, &[(Modify, route(RACK2, "up1"))]), [Code::Ok]);
    logs.iter().for_each(|it| lab.cluster.restart(it));
    lab.agrees();
    lab.await_trust();
}

#[test]
fn a_ports_change_and_an_open_write_do_not_wait_for_each_other() {
    let mut lab = Lab::with_gnmi(&["up1", "up2", "h", "t1", "t2"]);
    let controller = lab.program(&format!("{ENFORCE}\ndeadline_ms = 3000"));
    let logs = ["log1", "log2", "log3"];
    let reroute = || controller.codes(TOR1, &[(Modify, route(RACK2, "up2"))])[0];
    logs.iter().for_each(|it| lab.cluster.kill(it));
    assert_eq!(reroute(), Code::Unavailable);
    lab.switches.publish(Notification::of_port("h", false));
    logs.iter().for_each(|it| lab.cluster.restart(it));
    eventually("it is installed", || (reroute() == Code::Ok).then_some(()));
    let turned_down = lab.cluster.run("history", &["--turned-down"], "").json();
    assert!(turned_down.is_empty(), "{turned_down:?}");
}

#[test]
fn a_change_that_is_too_long_for_a_line_is_recorded_in_parts() {
    let (lab, controller) = lab("");
    controller.insert(TOR1, [super::sai::interface("long", &"p".repeat(1000))]);
    controller.insert(TOR1, super::sai::port("long").into_iter().skip(1));
    let dsts = (0..70_000).map(|it| format!("{}/32", std::net::Ipv4Addr::from(11 << 24 | it)));
    controller.insert(TOR1, dsts.map(|it| route(&it, "long")));
    lab.agrees_on(TOR1, "them all", |it| it.routes.len() > 70_000 && it.unmodelled.is_empty());
    lab.await_trust();
}

#[test]
fn output_that_nobody_reads_holds_up_nothing() {
    let mut lab = Lab::new(Box::new(|_, _| {}));
    let (mut full, _unread) = std::os::unix::net::UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while std::io::Write::write(&mut full, &[0; 4096]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    lab.output = Some(std::os::fd::OwnedFd::from(full).into());
    lab.start_proxy("");
    lab.agrees();
    let losses = || lab.cluster.run("history", &["--result", "unsafe"], "").json();
    eventually("it has a verdict to print", || losses().pop());
    let edit = r#"{"edits": [{"op": "add_vrf", "vrf": "blue"}]}"#;
    let edited = lab.cluster.run("edit", &["-"], edit).json()[0]["position"].as_u64();
    eventually("it has followed an edit", || {
        (lab.cluster.status()["position"].as_u64() >= edited.map(|it| it + 4)).then_some(())
    });
}
