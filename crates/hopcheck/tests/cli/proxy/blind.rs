//! The gate passes nothing on a record that may lack what its switch has.
//!
//! Each test asks whether spine2 may turn rack 2's packets back to tor1. That is safe while tor1 sends
//! them only to spine1, as the record says, and a loop once tor1 sends them to spine2.

use std::thread::scope;

use hopcheck_proxy::gnmi::Notification;
use hopcheck_proxy::p4::PipelineAction;
use hopcheck_proxy::p4::UpdateKind::{Insert, Modify};
use hopcheck_proxy::simulated::Flaws;
use nix::sys::signal::Signal;
use serde_json::json;
use tonic::Code;

use super::lab::{Controller, Lab};
use super::sai::route;
use super::{ENFORCE, RACK2, TOR1, lab};
use crate::harness::{self, eventually};
use crate::webhooks::{back_up, restore};

fn lab_with_one_uplink(settings: &str) -> (Lab, Controller) {
    let (lab, controller) = lab(settings);
    assert_eq!(reroute(&controller, "up1"), Ok(Code::Ok));
    // An observing proxy reports a write after it has answered.
    if settings != ENFORCE {
        lab.agrees();
    }
    assert_eq!(firm_result(&lab), "safe");
    (lab, controller)
}

fn reroute(controller: &Controller, port: &str) -> Result<Code, Code> {
    Ok(controller.write(TOR1, &[(Modify, route(RACK2, port))])?[0].canonical_code.into())
}

fn result(lab: &Lab) -> String {
    let turn_back = json!({"switch": "spine2", "ops": [harness::route(RACK2, &["t1"])]});
    let run = lab.cluster.run("submit", &["--dry-run", "-"], &turn_back.to_string());
    run.json()[0]["result"].as_str().unwrap().into()
}

fn firm_result(lab: &Lab) -> String {
    eventually("the answer is firm", || Some(result(lab)).filter(|it| it != "unknown"))
}

#[test]
fn a_write_that_timed_out_may_still_land() {
    let (lab, controller) = lab_with_one_uplink(ENFORCE);
    let stall = lab.switches.stall_writes();
    assert_eq!(reroute(&controller, "up2"), Err(Code::DeadlineExceeded));
    lab.agrees();
    assert_eq!(result(&lab), "unknown");
    drop(stall);
    assert_eq!(firm_result(&lab), "unsafe");
}

#[test]
fn so_may_one_that_has_ended_in_a_status_which_says_nothing_of_its_updates() {
    let (lab, controller) = lab_with_one_uplink("late_write_ms = 600_000");
    lab.switches.set_flaws(Flaws { failures: 1.0, lost_answers: 1.0, ..Flaws::default() });
    assert_eq!(reroute(&controller, "up2"), Err(Code::Unavailable));
    lab.switches.set_flaws(Flaws::default());
    controller.insert(TOR1, [route("10.1.1.0/25", "h")]);
    lab.agrees();
    assert_eq!(result(&lab), "unknown");
}

#[test]
fn a_dead_proxys_switches_are_blind_until_its_last_write_can_land_no_more() {
    let (mut lab, controller) = lab_with_one_uplink("");
    let stall = lab.switches.stall_writes();
    scope(|scope| {
        scope.spawn(|| reroute(&controller, "up2").unwrap_err());
        eventually("the write has come", || stall.has_caught_one().then_some(()));
        lab.proxy = None;
    });
    eventually("all are blind", || (lab.blind_spots().len() == 4).then_some(()));
    let last_seq =
        |lab: &Lab| lab.cluster.run("history", &["--switch", "tor1"], "").json()[0]["seq"].as_u64();
    let before = last_seq(&lab);
    lab.start_proxy("late_write_ms = 600_000");
    eventually("tor1 has resynced", || (last_seq(&lab) > before).then_some(()));
    drop(stall);
    assert_ne!(result(&lab), "safe");
    lab.start_proxy("late_write_ms = 0");
    assert_eq!(firm_result(&lab), "unsafe");
}

/// A dead proxy's last change can wait at the gate until its successor reports progress.
#[test]
fn a_change_that_this_proxy_never_gated_is_taken_back() {
    let (lab, controller) = lab_with_one_uplink(ENFORCE);
    let stray = json!({"switch": "tor1", "ops": [harness::route(RACK2, &["up2"])]}).to_string();
    let own = [(Insert, route("10.1.1.0/25", "h"))];
    for is_followed_by_its_own in [false, true] {
        lab.await_trust();
        lab.cluster.run("submit", &["--if-safe", "-"], &stray).exits(0);
        if is_followed_by_its_own {
            eventually("it is written", || {
                (controller.codes(TOR1, &own) == [Code::Ok]).then_some(())
            });
        }
        lab.agrees();
    }
}

#[test]
fn writes_that_an_outage_kept_from_the_record_are_missed() {
    let (lab, controller) = lab_with_one_uplink("");
    let signal = |signal| ["gateway1", "gateway2"].map(|it| lab.cluster.signal(it, signal));
    signal(Signal::SIGSTOP);
    // These are more than the proxy keeps, so only a reading can tell of the last.
    controller.insert(TOR1, [route("10.9.0.0/16", "h")]);
    for via in ["drop", "h"].repeat(501) {
        controller.write(TOR1, &[(Modify, route("10.9.0.0/16", via))]).unwrap();
    }
    assert_eq!(reroute(&controller, "up2"), Ok(Code::Ok));
    let stall = lab.switches.stall_reads();
    signal(Signal::SIGCONT);
    eventually("the switch is being read", || stall.has_caught_one().then_some(()));
    assert_eq!(result(&lab), "unknown");
    drop(stall);
    assert_eq!(firm_result(&lab), "unsafe");
}

#[test]
fn a_ports_change_waits_for_no_write_and_a_write_under_way_blinds_its_switch() {
    let mut lab = Lab::with_gnmi(&["up1", "up2", "h", "t1", "t2"]);
    let controller = lab.program("");
    scope(|scope| {
        let stall = lab.switches.stall_writes();
        scope.spawn(|| reroute(&controller, "up2").unwrap());
        eventually("the write has come", || stall.has_caught_one().then_some(()));
        lab.switches.publish(Notification::of_port("up1", false));
        lab.agrees_on(TOR1, "a port down", |it| !it.down.is_empty());
        eventually("tor1 is blind", || (lab.blind_spots() == ["tor1"]).then_some(()));
        lab.switches.publish(Notification::of_port("up1", true));
    });
    lab.agrees();
    assert_eq!(firm_result(&lab), "unsafe");
}

#[test]
fn what_a_restore_has_lost_is_read_again() {
    let (mut lab, controller) = lab_with_one_uplink(ENFORCE);
    back_up(&lab.cluster);
    assert_eq!(reroute(&controller, "up2"), Ok(Code::Ok));
    restore(&mut lab.cluster, &["log1", "log2", "log3"]);
    assert_eq!(firm_result(&lab), "unsafe");
    lab.agrees();
    lab.await_trust();
    assert_eq!(reroute(&controller, "up1"), Ok(Code::Ok));
    assert_eq!(firm_result(&lab), "safe");
}

#[test]
fn a_new_proxy_knows_that_a_pipeline_is_only_saved() {
    let (mut lab, controller) = lab_with_one_uplink("");
    controller.send_pipeline(TOR1, PipelineAction::VerifyAndSave).unwrap();
    lab.agrees_on(TOR1, "an unmodelled rule", |it| it.unmodelled.len() == 1);
    lab.proxy = None;
    eventually("all are blind", || (lab.blind_spots().len() == 4).then_some(()));
    lab.start_proxy("late_write_ms = 0");
    lab.await_trust();
    assert!(lab.cluster.run("show", &["tor1"], "").stdout.contains("set_unmodelled"));
    lab.controller(11).send_pipeline(TOR1, PipelineAction::Commit).unwrap();
    lab.agrees_on(TOR1, "its new tables", |it| it.unmodelled.is_empty() && it.routes.is_empty());
}

/// The proxy that forwards it is gone before the cluster is back.
fn send_in_an_outage(lab: &mut Lab, controller: &Controller, action: PipelineAction) {
    let logs = ["log1", "log2", "log3"];
    lab.pause_gateways();
    logs.iter().for_each(|it| lab.cluster.kill(it));
    controller.send_pipeline(TOR1, action).unwrap();
    lab.proxy = None;
    ["gateway1", "gateway2"].iter().for_each(|it| lab.cluster.kill(it));
    logs.iter().chain(&["gateway1", "gateway2"]).for_each(|it| lab.cluster.restart(it));
    lab.start_proxy("late_write_ms = 0");
}

#[test]
fn and_knows_of_a_save_that_the_cluster_never_heard_of() {
    let (mut lab, controller) = lab_with_one_uplink("");
    send_in_an_outage(&mut lab, &controller, PipelineAction::VerifyAndSave);
    lab.agrees_on(TOR1, "been resynced", |it| it.routes.is_empty());
    assert!(lab.cluster.run("show", &["tor1"], "").stdout.contains("set_unmodelled"));
}

#[test]
fn a_pipeline_that_is_committed_in_an_outage_does_not_stay_staged() {
    let (mut lab, controller) = lab_with_one_uplink("");
    controller.send_pipeline(TOR1, PipelineAction::VerifyAndSave).unwrap();
    lab.agrees_on(TOR1, "an unmodelled rule", |it| it.unmodelled.len() == 1);
    send_in_an_outage(&mut lab, &controller, PipelineAction::Commit);
    lab.agrees_on(TOR1, "its new tables", |it| it.unmodelled.is_empty() && !it.filters.is_empty());
}

#[test]
fn an_old_note_does_not_outlast_a_commit_through_another_proxy() {
    let (mut lab, controller) = lab_with_one_uplink("");
    controller.send_pipeline(TOR1, PipelineAction::VerifyAndSave).unwrap();
    let note = lab.cluster.dir.path().join("proxy.data/tor1.pipeline");
    eventually("the proxy knows that it is recorded", || {
        std::fs::read_to_string(&note).ok().filter(|it| !it.contains("false"))
    });
    lab.start_proxy("late_write_ms = 0\ndata = 'standby'");
    lab.controller(11).send_pipeline(TOR1, PipelineAction::Commit).unwrap();
    lab.agrees_on(TOR1, "its new tables", |it| it.unmodelled.is_empty() && it.routes.is_empty());
    lab.start_proxy("late_write_ms = 0");
    lab.controller(12).insert(TOR1, [route(RACK2, "drop")]);
    lab.agrees_on(TOR1, "a new route", |it| it.routes.len() == 1);
}

#[test]
fn enforcing_does_not_keep_a_saved_pipeline_from_being_committed() {
    let (mut lab, controller) = lab_with_one_uplink("");
    controller.send_pipeline(TOR1, PipelineAction::VerifyAndSave).unwrap();
    lab.agrees_on(TOR1, "an unmodelled rule", |it| it.unmodelled.len() == 1);
    lab.start_proxy(&format!("{ENFORCE}\nlate_write_ms = 0\ndeadline_ms = 60_000"));
    lab.controller(11).send_pipeline(TOR1, PipelineAction::Commit).unwrap();
    lab.agrees_on(TOR1, "its new tables", |it| it.unmodelled.is_empty() && !it.filters.is_empty());
}

#[test]
fn a_vouch_after_a_restore_does_not_stop_the_resync() {
    let (mut lab, controller) = lab_with_one_uplink("");
    back_up(&lab.cluster);
    assert_eq!(reroute(&controller, "up2"), Ok(Code::Ok));
    lab.agrees();
    let proxy = nix::unistd::Pid::from_raw(lab.proxy.as_ref().unwrap().id() as i32);
    harness::send_signal(proxy, Signal::SIGSTOP);
    restore(&mut lab.cluster, &["log1", "log2", "log3"]);
    lab.cluster.run("switch vouch", &["tor1", "--reason=known", "--for=1h"], "").exits(0);
    harness::send_signal(proxy, Signal::SIGCONT);
    lab.agrees();
}

#[test]
fn a_switch_that_falls_silent_with_its_connection_open_is_blind() {
    let (lab, _controller) = lab_with_one_uplink("");
    let silence = lab.switches.stall_reads();
    eventually("it is asked", || silence.has_caught_one().then_some(()));
    eventually("all are blind", || (lab.blind_spots().len() == 4).then_some(()));
    drop(silence);
    lab.await_trust();
}

#[test]
fn a_write_that_only_a_resync_tells_of_keeps_its_expect() {
    let (lab, mut controller) = lab("late_write_ms = 0");
    let expect = json!([{"kind": "loop", "match": {"dst": RACK2}}]).to_string();
    controller.metadata.insert("hopcheck-expect", expect.parse().unwrap());
    lab.switches.set_flaws(Flaws { lost_answers: 1.0, ..Flaws::default() });
    controller.write(super::SPINE1, &[(Modify, route(RACK2, "t1"))]).unwrap_err();
    let verdict = eventually("it has its verdict", || {
        let all = lab.cluster.run("history", &["--switch", "spine1"], "").json();
        all.into_iter().find(|it| it["violations"][0]["kind"] == "loop")
    });
    assert_eq!(verdict["expected"], true, "{verdict}");
}

#[test]
fn but_not_that_of_a_write_which_failed() {
    let (mut lab, _) = lab("");
    lab.pause_gateways();
    lab.start_proxy("late_write_ms = 0");
    let (mut controller, turn_back) = (lab.controller(11), [(Modify, route(RACK2, "t1"))]);
    lab.switches.set_flaws(Flaws { failures: 1.0, ..Flaws::default() });
    let expect = json!([{"kind": "loop", "match": {"dst": RACK2}}]).to_string();
    controller.metadata.insert("hopcheck-expect", expect.parse().unwrap());
    assert_ne!(controller.codes(super::SPINE1, &turn_back), [Code::Ok]);
    lab.switches.set_flaws(Flaws::default());
    controller.metadata.clear();
    assert_eq!(controller.codes(super::SPINE1, &turn_back), [Code::Ok]);
    ["gateway1", "gateway2"].iter().for_each(|it| lab.cluster.signal(it, Signal::SIGCONT));
    lab.agrees();
    // The loop may be only suspected, since the other switches come back in any order.
    let is_the_resync = |it: &serde_json::Value| {
        let mut ops = it["ops"].as_array().into_iter().flatten();
        ops.any(|op| op["dst"] == RACK2 && op["action"]["ports"][0] == "t1")
    };
    let resync = eventually("the resync has its verdict", || {
        let all = lab.cluster.run("history", &["--switch", "spine1"], "").json();
        all.into_iter().rfind(is_the_resync)
    });
    assert!(resync["expect"].is_null() && resync["expected"] != true, "{resync}");
}
