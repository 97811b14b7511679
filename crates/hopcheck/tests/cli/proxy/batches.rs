//! Batches whose updates mustn't all share one fate.

use std::thread::scope;

use hopcheck_proxy::p4::UpdateKind::{Delete, Insert, Modify};
use hopcheck_proxy::p4::{Atomicity, Exact, TableEntry, UpdateKind, UpdateStatus};
use serde_json::{Value, json};
use tonic::Code;

use super::lab::{Controller, Lab};
use super::sai::route;
use super::{ENFORCE, RACK2, SPINE1, TOR1, lab};
use crate::harness::eventually;

#[test]
fn an_unsafe_update_is_not_forwarded_with_one_that_gets_no_verdict() {
    let (lab, controller) = lab(&format!("{ENFORCE}\nunknown = 'forward'\ndeadline_ms = 20_000"));
    let updates = [(Modify, route(RACK2, "t1")), (Insert, route("10.1.1.0/25", "t1"))];
    scope(|scope| {
        let stall = lab.switches.stall_writes();
        let codes = scope.spawn(|| controller.codes(SPINE1, &updates));
        eventually("the safe one has come", || stall.has_caught_one().then_some(()));
        // The unsafe one is gated again after it, and gets no answer then.
        lab.pause_gateways();
        drop(stall);
        assert_eq!(codes.join().unwrap(), [Code::FailedPrecondition, Code::Ok]);
    });
    assert!(lab.switches.entries(SPINE1).contains(&route(RACK2, "t2")));
}

fn add_vrf(lab: &Lab, vrf: &str) {
    let edit = json!({"edits": [{"op": "add_vrf", "vrf": vrf}]});
    lab.cluster.run("edit", &["-"], &edit.to_string()).exits(0);
}

#[test]
fn routes_for_one_prefix_in_two_vrfs_do_not_commute() {
    let (mut lab, _) = lab("");
    add_vrf(&lab, "blue");
    lab.start_proxy(&format!("{ENFORCE}\nlate_write_ms = 0\ndeadline_ms = 60_000"));
    let mut controller = lab.controller(11);
    controller.atomicity = Atomicity::RollbackOnError;
    let [main, mut blue] = [(); 2].map(|()| route("10.1.1.0/25", "h"));
    blue.matches[0].exact = Some(Exact { value: "blue".into() });
    assert_eq!(controller.write(TOR1, &[(Insert, main), (Insert, blue)]), Err(Code::Unimplemented));
}

/// A new VRF outdates every switch's record.
#[test]
fn a_whole_batch_is_gated_again_if_the_record_is_outdated_before_its_verdict() {
    let (mut lab, _) = lab("");
    add_vrf(&lab, "blue");
    lab.start_proxy(&format!("{ENFORCE}\nlate_write_ms = 0\ndeadline_ms = 60_000"));
    let mut controller = lab.controller(11);
    controller.atomicity = Atomicity::RollbackOnError;
    controller.insert(TOR1, [route("10.1.1.7/32", "h")]);
    lab.await_trust();
    scope(|scope| {
        let edits = scope.spawn(|| {
            for vrf in 0..12 {
                add_vrf(&lab, &format!("v{vrf}"));
                lab.await_trust();
            }
        });
        while !edits.is_finished() {
            for kind in [Insert, Delete] {
                let updates = ["10.1.1.8/32", "10.1.1.9/32"].map(|dst| (kind, route(dst, "h")));
                let statuses = controller.write(TOR1, &updates).unwrap();
                assert!(statuses.iter().all(UpdateStatus::is_ok), "{statuses:?}");
            }
        }
    });
}

/// spine1 is changed by hand, and the controller's batches are `ROLLBACK_ON_ERROR`.
fn lab_beside_spine1() -> (Lab, Controller) {
    let (mut lab, _) = lab("");
    (lab.proxy, lab.unproxied) = (None, Some("spine1"));
    lab.cluster.run("switch retire", &["spine1", "--reason=by hand"], "").exits(0);
    lab.start_proxy(&format!("{ENFORCE}\nlate_write_ms = 0\ndeadline_ms = 60_000"));
    let mut controller = lab.controller(11);
    controller.atomicity = Atomicity::RollbackOnError;
    (lab, controller)
}

fn install_on_spine1(lab: &Lab, op: Value) {
    let change = json!({"switch": "spine1", "ops": [op]}).to_string();
    let passed = eventually("it has passed", || {
        lab.cluster
            .run("submit", &["--if-safe", "-"], &change)
            .json()
            .pop_if(|it| it["result"] == "safe" && it["seq"].is_u64())
    });
    lab.cluster.run("confirm", &["spine1", &passed["seq"].to_string()], "");
}

fn translation() -> Value {
    json!({"op": "set_route", "dst": "10.9.0.1/32", "action": {"set": {"dst": "10.1.1.7"}}})
}

fn before_and_after_translation() -> [(UpdateKind, TableEntry); 2] {
    [(Insert, route("10.9.0.1/32", "up1")), (Insert, route("10.1.1.7/32", "h"))]
}

/// spine1 translates one address into another, and sends the packet back.
#[test]
fn nor_do_routes_that_a_packet_meets_before_and_after_a_translation() {
    let (lab, controller) = lab_beside_spine1();
    install_on_spine1(&lab, translation());
    let both = before_and_after_translation();
    assert_eq!(controller.write(TOR1, &both), Err(Code::Unimplemented), "a packet meets both");
    controller.insert(TOR1, [route("10.1.1.8/32", "h"), route("10.1.1.9/32", "h")]);
    assert!(!lab.cluster.run("show", &["tor1"], "").stdout.contains("10.1.1.7"));
}

#[test]
fn nor_if_that_address_is_leaked_into_its_vrf_too() {
    let (lab, controller) = lab_beside_spine1();
    add_vrf(&lab, "blue");
    let action = json!({"lookup": "default"});
    let leak = json!({"op": "set_route", "vrf": "blue", "dst": "10.1.1.0/24", "action": action});
    install_on_spine1(&lab, leak);
    controller.insert(TOR1, [route("10.1.1.8/32", "h"), route("10.1.1.9/32", "h")]);
    install_on_spine1(&lab, translation());
    assert_eq!(controller.write(TOR1, &before_and_after_translation()), Err(Code::Unimplemented));
}

#[test]
fn a_translation_that_has_been_deleted_refuses_no_batch() {
    let (lab, controller) = lab_beside_spine1();
    install_on_spine1(&lab, translation());
    install_on_spine1(&lab, json!({"op": "delete_route", "dst": "10.9.0.1/32"}));
    let two = [(Insert, route("10.1.1.7/32", "h")), (Insert, route("10.1.1.9/32", "h"))];
    assert_eq!(controller.codes(TOR1, &two), [Code::Ok; 2]);
}
