//! Scripted traces in which a fault stands for long and all its reports come in time.

use hopcheck_model::json::{parse_base_line, parse_change, parse_network};
use hopcheck_model::{Position, Step};
use hopcheck_order::Settings;

use crate::service::{Log, Trace};

const NETWORK: &str = r#"{"vrfs": ["default", "blue"],
  "switches": [{"name": "in"}, {"name": "x", "transit": true}, {"name": "y", "transit": true},
               {"name": "mid", "transit": true}, {"name": "out", "transit": true}],
  "links": [["in", "x", "x", "in"], ["in", "y", "y", "in"], ["x", "mid", "mid", "x"],
            ["y", "mid", "mid", "y"], ["mid", "out", "out", "mid"]]}"#;

fn route(vrf: &str, dst: &str, action: &str) -> String {
    format!(r#"{{"op": "set_route", "vrf": "{vrf}", "dst": "{dst}", "action": {action}}}"#)
}

fn to(dst: &str, port: &str) -> String {
    route("default", dst, &format!(r#"{{"ports": ["{port}"]}}"#))
}

/// Each change is (switch, operation, when it is installed, when it is reported), in ms.
fn trace(base: &[(&str, String)], changes: &[(&str, String, u64, u64)]) -> Trace {
    let (network, mut trace) = (parse_network(NETWORK.as_bytes()).unwrap(), Trace::default());
    for (switch, op) in base {
        let line = format!(r#"{{"switch": "{switch}", "ops": [{op}]}}"#);
        trace.base.push(parse_base_line(&network, line.as_bytes()).unwrap());
    }
    for (index, (switch, op, time_ms, at_ms)) in changes.iter().enumerate() {
        let seq = 1 + changes[..index].iter().filter(|it| it.0 == *switch).count();
        let (time_us, at_us) = (time_ms * 1000, at_ms * 1000);
        let line = format!(
            r#"{{"switch": "{switch}", "seq": {seq}, "time_us": {time_us}, "at_us": {at_us}, "ops": [{op}]}}"#
        );
        trace.changes.push((parse_change(&network, line.as_bytes()).unwrap(), time_us));
    }
    Trace { network: network.into(), ..trace }
}

fn none_missed(trace: &Trace, settings: Settings) -> Log {
    let log = trace.run(settings);
    let tally = trace.tally(&log, 1000);
    let verdicts: Vec<_> = log.steps.iter().map(|it| it.judgement().outcome()).collect();
    assert!(tally.violations > 0);
    assert_eq!((tally.phantoms, tally.missed), (vec![], vec![]), "{verdicts:?} {:?}", log.notices);
    log
}

/// `mid` drops two prefixes, which come by way of `x` and of `y`. Both are stale, and `y` catches up at 0.5 s.
fn two_stale(x_back_ms: u64) -> Trace {
    two_stale_for(["10.0.0.0/16", "10.1.0.0/16", "10.0.0.0/15"], x_back_ms)
}

fn two_stale_for([by_x, by_y, both]: [&str; 3], x_back_ms: u64) -> Trace {
    let elsewhere = || route("default", "192.0.2.0/24", r#""deny""#);
    trace(
        &[
            ("in", to(by_x, "x")),
            ("in", to(by_y, "y")),
            ("x", to(by_x, "mid")),
            ("y", to(by_y, "mid")),
            ("mid", to(both, "out")),
            ("out", route("default", both, r#""deliver""#)),
        ],
        &[
            ("x", elsewhere(), 100, x_back_ms),
            ("y", elsewhere(), 110, 500),
            ("mid", route("default", both, r#""discard""#), 200, 201),
        ],
    )
}

#[test]
fn a_switch_that_stays_stale_does_not_hide_a_fault_that_rests_on_another() {
    none_missed(&two_stale(4000), Settings::new(1000, 50, 1));
}

#[test]
fn nor_hold_its_late_finding_up() {
    let log = none_missed(&two_stale(4000), Settings::default());
    assert!(log.notices[0].1 < 1_500_000, "{}", log.notices[0].1);
}

#[test]
fn in_a_wave_the_other_witness_is_sought_after_six_seconds_or_as_the_window_ends() {
    let trace = Trace { is_busy: true, ..two_stale(9000) };
    let found_ms =
        |rewind_s| none_missed(&trace, Settings::new(1000, 50, rewind_s)).notices[0].1 / 1000;
    assert!(found_ms(60) < 6500 && found_ms(1) < 2500);
}

#[test]
#[should_panic = "it is overdue"]
fn known_issue_in_a_wave_the_other_witness_of_a_wide_change_is_due_in_a_second_too() {
    let prefixes = ["10.0.0.0/8", "11.0.0.0/8", "10.0.0.0/7"];
    let trace = Trace { is_busy: true, ..two_stale_for(prefixes, 9000) };
    let log = none_missed(&trace, Settings::default());
    assert!(log.notices[0].1 < 1_500_000, "it is overdue, at {} µs", log.notices[0].1);
}

/// `y` starts a look at 0.5 s, and `x` catches up at 0.9 s. From 0.3 s no verdict is stored.
#[test]
fn a_look_does_not_wait_for_the_verdicts_of_steps_that_it_says_nothing_of() {
    let elsewhere = || route("default", "192.0.2.0/24", r#""deny""#);
    let trace = dropped(&[("x", elsewhere(), 100, 900), ("y", elsewhere(), 110, 500)], 200);
    for is_busy in [false, true] {
        let trace = Trace { is_busy, unstored_us: 300_000..2_000_000, ..trace.clone() };
        let log = none_missed(&trace, Settings::default());
        assert!(trace.longest_delay_us(&log, 1000) <= 1_000_000, "{:?}", log.notices);
    }
}

#[test]
fn but_no_line_comes_before_its_own_steps_verdict_is_stored() {
    let trace = Trace { unstored_us: 0..2_000_000, ..rewritten(900) };
    assert!(none_missed(&trace, Settings::default()).notices.iter().all(|it| it.1 >= 2_000_000));
}

/// The first step is owed for 3 s, and so is `mid`'s in the second trace.
#[test]
fn a_late_finding_waits_for_its_own_step_if_that_is_owed_and_for_no_other() {
    let elsewhere = || route("default", "192.0.2.0/24", r#""deny""#);
    let trace = dropped(&[("in", elsewhere(), 60, 61), ("x", elsewhere(), 100, 900)], 200);
    let first_us = |trace: &Trace, last: u64| {
        let owed_us = (1..=last).map(|it| (Position(it), 3_000_000)).collect();
        let log = none_missed(&Trace { owed_us, ..trace.clone() }, Settings::default());
        log.notices.iter().map(|it| it.1).min().unwrap()
    };
    assert!(first_us(&trace, 1) < 1_900_000);
    assert!(first_us(&trace, 2) >= 3_000_000);
    assert!(first_us(&rewritten(900), 3) >= 3_000_000);
}

/// For 200 ms `mid` drops what `x` rewrites, and then the rewrite goes.
fn rewritten(mid_reports_ms: u64) -> Trace {
    let nat = r#"{"set": {"dst": "10.9.0.1"}, "ports": ["mid"]}"#;
    trace(
        &[
            ("in", route("default", "10.0.0.0/16", r#""deny""#)),
            ("x", route("default", "10.0.0.0/16", nat)),
            ("mid", route("default", "10.9.0.0/16", r#""deliver""#)),
            ("out", route("default", "10.0.0.0/16", r#""deliver""#)),
        ],
        &[
            ("in", to("10.0.0.0/16", "x"), 50, 51),
            ("mid", route("default", "10.9.0.0/16", r#""discard""#), 100, mid_reports_ms),
            ("x", route("default", "10.0.0.0/16", r#""deny""#), 300, 301),
        ],
    )
}

#[test]
fn a_late_report_bears_on_packets_that_were_rewritten_at_its_time() {
    none_missed(&rewritten(101), Settings::default());
    none_missed(&rewritten(900), Settings::default());
}

/// `mid` drops a prefix for 20 ms, and says so late. A replica is missing for 8 s, and the switches sign off at 1 s.
#[test]
fn a_deferred_report_outlives_the_last_source() {
    let deliver = route("default", "10.0.0.0/8", r#""deliver""#);
    let mut trace = trace(
        &[
            ("in", to("10.0.0.0/8", "x")),
            ("x", to("10.0.0.0/8", "mid")),
            ("mid", deliver.clone()),
            ("out", deliver.clone()),
        ],
        &[
            ("mid", route("default", "10.0.0.0/8", r#""discard""#), 100, 900),
            ("x", deliver, 120, 121),
        ],
    );
    (trace.away_us, trace.sign_off_us) = (500_000..8_000_000, Some(1_000_000));
    none_missed(&trace, Settings::new(1000, 50, 2));
    // Any untimed step will do.
    trace.edits = vec![(Step::default(), 6_000_000)];
    none_missed(&Trace { away_us: 0..0, ..trace.clone() }, Settings::new(1000, 50, 2));
    none_missed(&trace, Settings::new(1000, 50, 2));
}

#[test]
fn so_does_a_deferred_close_step() {
    let does = |action| route("default", "10.0.0.0/8", action);
    let mut trace = trace(
        &[("in", does(r#""deny""#)), ("out", does(r#""deny""#))],
        &[("out", does(r#""deliver""#), 10, 10), ("in", does(r#""discard""#), 11, 11)],
    );
    (trace.changes[0].0.time_us, trace.changes[1].0.time_us) = (Some(10_900), Some(10_100));
    for (change, true_us) in &trace.changes {
        trace.skews_us.insert(change.switch, change.time_us.unwrap() - *true_us as i64);
    }
    trace.sign_off_us = Some(1_000_000);
    none_missed(&trace, Settings::new(1000, 50, 2));
    trace.away_us = 0..8_000_000;
    none_missed(&trace, Settings::new(1000, 50, 2));
}

/// `mid`'s change is placed while no rule is known to rewrite.
#[test]
fn a_late_rewrite_widens_the_changes_that_overtook_it() {
    let nat = r#"{"set": {"dst": "10.9.0.1"}, "ports": ["mid"]}"#;
    for x_reports_ms in [101, 900] {
        let trace = trace(
            &[
                ("in", to("10.0.0.0/16", "x")),
                ("x", route("default", "10.0.0.0/16", r#""deliver""#)),
                ("mid", route("default", "10.9.0.0/16", r#""deliver""#)),
            ],
            &[
                ("x", route("default", "10.0.0.0/16", nat), 100, x_reports_ms),
                ("mid", route("default", "10.9.0.0/16", r#""discard""#), 300, 301),
                ("mid", route("default", "10.9.0.0/16", r#""deliver""#), 500, 501),
            ],
        );
        none_missed(&trace, Settings::default());
    }
}

/// `mid` drops what comes by way of `x`.
fn dropped(more: &[(&str, String, u64, u64)], at_ms: u64) -> Trace {
    let does = |action| route("default", "10.0.0.0/8", action);
    let base = [
        ("in", to("10.0.0.0/8", "x")),
        ("x", to("10.0.0.0/8", "mid")),
        ("mid", to("10.0.0.0/8", "out")),
        ("out", does(r#""deliver""#)),
    ];
    trace(&base, &[more, &[("mid", does(r#""discard""#), at_ms, at_ms + 1)]].concat())
}

/// `y` starts a look at 0.5 s, `x` catches up at 0.9 s, and the look ends after the window.
#[test]
fn a_look_that_began_in_time_does_not_let_a_suspicion_expire() {
    let elsewhere = || route("default", "192.0.2.0/24", r#""deny""#);
    let trace = dropped(&[("x", elsewhere(), 100, 900), ("y", elsewhere(), 110, 500)], 200);
    for from_us in (480_000..880_000).step_by(20_000) {
        let trace = Trace { away_us: from_us..4_000_000, ..trace.clone() };
        none_missed(&trace, Settings::new(1000, 50, 1));
    }
}

#[test]
fn an_alarm_stays_one_if_stamps_end_before_it_is_judged() {
    for is_timed in [false, true] {
        let mut trace = dropped(&[], if is_timed { 50 } else { 1000 });
        trace.changes[0].0.time_us.take_if(|_| !is_timed);
        (trace.sign_off_us, trace.away_us) = (Some(100_000), 40_000..5_000_000);
        let for_every_shard = Step { intents: Some([].into()), ..Step::default() };
        trace.edits = vec![(for_every_shard, 4_000_000)];
        let mut with_a_new_source = trace.clone();
        let deny = route("default", "192.0.2.0/24", r#""deny""#);
        with_a_new_source.changes.push(dropped(&[("y", deny, 4500, 4501)], 0).changes.remove(0));
        let with_a_new_leader = Trace { failovers_us: vec![4_500_000], ..trace.clone() };
        for trace in [trace, with_a_new_source, with_a_new_leader] {
            let log = none_missed(&trace, Settings::new(1000, 50, 1));
            assert_eq!(log.steps[0].judgement().violations.len(), 1);
        }
    }
}

#[test]
fn nor_is_a_fault_missed_while_the_shards_are_away() {
    let trace = |seed: u64| Trace {
        away_us: seed % 5 * 60_000..300_000 + seed % 7 * 100_000,
        is_busy: !seed.is_multiple_of(3),
        ..crate::random::trace(seed, if seed % 4 < 2 { 3000 } else { 700 }, 1000)
    };
    let counts = crate::random::run_traces(crate::random::seeds(150), 1000, trace);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
    assert!(counts.late > 0 && counts.withdrawn > 0);
}

#[test]
fn nor_while_verdicts_are_slow_to_be_stored() {
    let trace = |seed: u64| Trace {
        unstored_us: seed % 5 * 60_000..300_000 + seed % 7 * 70_000,
        is_busy: !seed.is_multiple_of(3),
        ..crate::random::trace(seed, if seed % 4 < 2 { 3000 } else { 700 }, 1000)
    };
    let counts = crate::random::run_traces(crate::random::seeds(150), 1000, trace);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
    assert!(counts.late > 0 && counts.withdrawn > 0);
}
