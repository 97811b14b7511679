//! An observed write counts from when its switch made it, as nearly as the proxy can tell.

use hopcheck_proxy::gnmi::Notification;
use hopcheck_proxy::p4::UpdateKind::Modify;
use nix::sys::signal::Signal;
use serde_json::Value;
use tonic::Code;

use super::lab::Lab;
use super::sai::route;
use super::{RACK2, SPINE1, SPINE2, TOR1, lab};
use crate::harness::eventually;

pub fn watched(lab: &Lab) -> Vec<Value> {
    let until = lab.cluster.status()["stored"].to_string();
    lab.cluster.watch(&["--from", "0", "--until", &until]).json()
}

pub fn finds_a_loop(line: &Value) -> bool {
    line["violations"].as_array().is_some_and(|all| all.iter().any(|it| it["kind"] == "loop"))
}

#[test]
fn a_slow_answer_confirms_no_phantom() {
    let (lab, controller) = lab("");
    std::thread::scope(|scope| {
        let stall = lab.switches.stall_answers(TOR1);
        scope.spawn(|| controller.codes(TOR1, &[(Modify, route(RACK2, "up2"))]));
        eventually("it is installed", || stall.has_caught_one().then_some(()));
        eventually("it is stale", || lab.blind_spots().contains(&"tor1".into()).then_some(()));
        assert_eq!(controller.codes(SPINE1, &[(Modify, route(RACK2, "t1"))]), [Code::Ok]);
        eventually("a loop is suspected", || {
            watched(&lab).into_iter().find(|it| it["suspected"][0]["kind"] == "loop")
        });
        // The delay itself is the fault, and has to be a long one.
        std::thread::sleep(std::time::Duration::from_millis(100));
    });
    lab.agrees();
    let end = eventually("the suspicion ends", || {
        let is_its_end =
            |it: &Value| finds_a_loop(it) || it["withdrawn"].to_string().contains("loop");
        watched(&lab).into_iter().find(is_its_end)
    });
    assert!(!watched(&lab).iter().any(finds_a_loop), "{end}");
}

#[test]
fn nor_does_one_that_takes_less_than_the_longest_wait() {
    let (lab, controller) = lab("");
    let reroute = |device, port| controller.codes(device, &[(Modify, route(RACK2, port))]);
    for _ in 0..5 {
        std::thread::scope(|scope| {
            let stall = lab.switches.stall_answers(TOR1);
            scope.spawn(|| reroute(TOR1, "up2"));
            while !stall.has_caught_one() {
                std::thread::yield_now();
            }
            assert_eq!(reroute(SPINE1, "t1"), [Code::Ok]);
            // The delay itself is the fault, and the phantom has to outlast the clock error.
            std::thread::sleep(std::time::Duration::from_millis(10));
        });
        assert_eq!([reroute(SPINE1, "t2"), reroute(TOR1, "up1")], [[Code::Ok]; 2]);
        lab.agrees();
    }
    assert_eq!(watched(&lab).into_iter().find(finds_a_loop), None);
}

#[test]
fn a_port_may_have_changed_at_any_time_since_its_notifications_timestamp() {
    for mode in ["observe", "enforce"] {
        let mut lab = Lab::with_gnmi(&["up1", "up2", "h", "t1", "t2"]);
        let _controller = lab.program(&format!("mode = '{mode}'"));
        let mut is_up = true;
        // A proxy that has just been held up gives no time at all.
        let (report, made_us) = eventually("a report has a time", || {
            is_up = !is_up;
            let mut news = Notification::of_port("up2", is_up);
            news.timestamp_ns -= 300_000_000;
            let made_us = news.timestamp_ns / 1000;
            lab.switches.publish(news);
            lab.agrees_on(TOR1, "the news", |it| it.down.contains("up2") != is_up);
            let report = super::changes_after(&lab.cluster, "tor1", 0).pop()?;
            report["time_us"].is_i64().then_some((report, made_us))
        });
        let [time_us, span_us] = ["time_us", "span_us"].map(|it| report[it].as_i64().unwrap_or(0));
        assert!(time_us - span_us < made_us + 100_000, "{report}");
    }
}

#[test]
fn a_report_that_arrives_late_has_the_time_of_its_write() {
    let (lab, controller) = lab("");
    lab.pause_gateways();
    assert_eq!(controller.codes(TOR1, &[(Modify, route(RACK2, "up2"))]), [Code::Ok]);
    let written_us = hopcheck_api::unix_us();
    std::thread::sleep(std::time::Duration::from_secs(1));
    ["gateway1", "gateway2"].iter().for_each(|it| lab.cluster.signal(it, Signal::SIGCONT));
    lab.agrees();
    let mut all = super::changes_after(&lab.cluster, "tor1", 0).into_iter();
    let report = all.rfind(|it| it["ops"][0]["action"]["ports"][0] == "up2").unwrap();
    assert!(report["time_us"].as_i64().is_some_and(|it| it < written_us + 500_000), "{report}");
}

#[test]
fn a_write_whose_loop_may_have_ended_before_its_slow_answer_is_unchecked() {
    let (lab, controller) = lab("");
    let reroute = |device, port| controller.codes(device, &[(Modify, route(RACK2, port))]);
    assert_eq!([reroute(TOR1, "up2"), reroute(SPINE1, "t1")], [[Code::Ok]; 2]);
    lab.agrees();
    let seqs = lab.cluster.run("cut", &[], "").json()[0]["seqs"].clone();
    let before = seqs["spine1"].as_u64();
    std::thread::scope(|scope| {
        let stall = lab.switches.stall_answers(TOR1);
        scope.spawn(|| reroute(TOR1, "up1"));
        eventually("it loops", || stall.has_caught_one().then_some(()));
        assert_eq!(reroute(SPINE1, "t2"), [Code::Ok]);
        eventually("the repair has a verdict", || {
            let is_it = |it: &Value| it["switch"] == "spine1" && it["seq"].as_u64() > before;
            watched(&lab).into_iter().find(is_it)
        });
        std::thread::sleep(std::time::Duration::from_millis(100));
    });
    eventually("watch says so", || {
        let is_it =
            |it: &Value| it["switch"] == "tor1" && it["seq"].as_u64() > seqs["tor1"].as_u64();
        watched(&lab).into_iter().find(|it| is_it(it) && it["unchecked"] == true)
    });
}

#[test]
fn the_time_that_a_resync_stands_for_is_unchecked() {
    for restarts in [false, true] {
        let (mut lab, mut controller) = lab("late_write_ms = 0");
        lab.await_trust();
        let before = lab.cluster.run("cut", &[], "").json()[0]["seqs"]["spine1"].as_u64();
        lab.pause_gateways();
        if restarts {
            lab.start_proxy("late_write_ms = 0");
            controller = lab.controller(11);
        } else {
            // These are more than the proxy keeps.
            controller.insert(SPINE1, [route("10.1.2.0/25", "t2")]);
            for _ in 0..500 {
                for via in ["drop", "t2"] {
                    controller.write(SPINE1, &[(Modify, route("10.1.2.0/25", via))]).unwrap();
                }
            }
        }
        for port in ["t1", "t2"] {
            assert_eq!(controller.codes(SPINE1, &[(Modify, route(RACK2, port))]), [Code::Ok]);
            // The loop has to outlast the clock error.
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        ["gateway1", "gateway2"].iter().for_each(|it| lab.cluster.signal(it, Signal::SIGCONT));
        let resync = eventually("it has resynced", || {
            let changes = super::changes_after(&lab.cluster, "spine1", before?);
            changes.into_iter().find(|it| it["resync"] == true)?["seq"].as_u64()
        });
        eventually("watch says so", || {
            let is_it = |it: &Value| it["switch"] == "spine1" && it["seq"].as_u64() >= Some(resync);
            watched(&lab).into_iter().find(|it| is_it(it) && it["unchecked"] == true)
        });
    }
}

/// The cluster is up as the new proxy starts, so its resync comes at once.
#[test]
fn so_is_that_of_the_writes_which_a_proxy_has_taken_to_its_grave() {
    for mode in ["observe", "enforce"] {
        let (mut lab, controller) = lab("late_write_ms = 0");
        lab.await_trust();
        let before = lab.cluster.run("cut", &[], "").json()[0]["seqs"]["spine1"].as_u64();
        lab.pause_gateways();
        for port in ["t1", "t2"] {
            assert_eq!(controller.codes(SPINE1, &[(Modify, route(RACK2, port))]), [Code::Ok]);
        }
        lab.proxy = None;
        ["gateway1", "gateway2"].iter().for_each(|it| lab.cluster.signal(it, Signal::SIGCONT));
        eventually("it is missed", || (lab.blind_spots().len() == 4).then_some(()));
        lab.start_proxy(&format!("late_write_ms = 0\nmode = '{mode}'"));
        let resync = eventually("it has resynced", || {
            let changes = super::changes_after(&lab.cluster, "spine1", before?);
            changes.into_iter().find(|it| it["resync"] == true)?["seq"].as_u64()
        });
        eventually("watch says so", || {
            let is_it = |it: &Value| it["switch"] == "spine1" && it["seq"] == resync;
            watched(&lab).into_iter().find(|it| is_it(it) && it["unchecked"] == true)
        });
    }
}

/// A third switch is slow to answer, so the observed write's report waits for its turn.
#[test]
fn an_enforced_write_is_judged_with_the_observed_writes_before_it() {
    let mut lab = Lab::new(Box::new(|_, _| {}));
    lab.enforced = Some("spine1");
    let controller = lab.program("");
    let reroute = |device, port| controller.codes(device, &[(Modify, route(RACK2, port))]);
    for _ in 0..5 {
        assert_eq!(reroute(TOR1, "up2"), [Code::Ok]);
        lab.agrees();
        std::thread::scope(|scope| {
            let stall = lab.switches.stall_answers(SPINE2);
            scope.spawn(|| reroute(SPINE2, "t2"));
            eventually("it is slow", || stall.has_caught_one().then_some(()));
            assert_eq!(reroute(TOR1, "up1"), [Code::Ok]);
            assert_ne!(reroute(SPINE1, "t1"), [Code::Ok]);
        });
    }
}
