//! Neither a cluster nor a controller that hangs keeps a switch from being written.

use std::thread::scope;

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
