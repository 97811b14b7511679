//! One story each, on a small network: `in` reaches `out` by way of `a`, `b` or both.

use hopcheck_model::json::{parse_base_line, parse_change, parse_network};
use hopcheck_model::{Notice, Outcome, Seq, SwitchId};
use hopcheck_order::{ClockFault, Settings};
use hopcheck_truth::may_have_stood;

use crate::service::{Log, Trace};

const NETWORK: &str = r#"{
  "switches": [{"name": "in"}, {"name": "a", "transit": true}, {"name": "b", "transit": true},
               {"name": "out", "transit": true}, {"name": "idle", "transit": true}],
  "links": [["in", "a", "a", "in"], ["in", "b", "b", "in"], ["a", "b", "b", "a"],
            ["a", "out", "out", "a"], ["b", "out", "out", "b"]]}"#;
const HOUR_MS: f64 = 3_600_000.0;

/// `to` is ports with commas between them, or an action.
fn route(switch: &str, to: &str, more: &str) -> String {
    let action = match to {
        "deliver" | "discard" | "deny" => format!("{to:?}"),
        ports => format!(r#"{{"ports": {:?}}}"#, ports.split(',').collect::<Vec<_>>()),
    };
    format!(
        r#"{{"switch": "{switch}", {more} "ops": [{{"op": "set_route", "dst": "10.0.0.0/8", "action": {action}}}]}}"#
    )
}

/// Each change is (switch, where its route goes, when it is installed, when it is reported), in ms.
/// At first the way is `in`, `a`, `b`, `out`, unless `base` says otherwise.
pub fn trace(base: &[(&str, &str)], changes: &[(&str, &str, f64, f64)]) -> Trace {
    let network = parse_network(NETWORK.as_bytes()).unwrap();
    let mut trace = Trace::default();
    for (switch, to) in
        [("in", "a"), ("a", "b"), ("b", "out"), ("out", "deliver")].iter().chain(base)
    {
        trace.base.push(parse_base_line(&network, route(switch, to, "").as_bytes()).unwrap());
    }
    for (index, &(switch, to, time_ms, at_ms)) in changes.iter().enumerate() {
        let seq = 1 + changes[..index].iter().filter(|it| it.0 == switch).count();
        let (time_us, at_us) = ((time_ms * 1e3) as i64, (at_ms * 1e3) as u64);
        let line = route(switch, to, &format!(r#""seq": {seq}, "at_us": {at_us},"#));
        let mut change = parse_change(&network, line.as_bytes()).unwrap();
        change.time_us = Some(time_us);
        trace.changes.push((change, time_us.clamp(0, at_us as i64) as u64));
    }
    Trace { network: network.into(), ..trace }
}

/// The verdicts in the order of the trace, then the notices.
pub fn told(trace: &Trace, log: &Log) -> String {
    let verdicts = trace.changes.iter().map(|(change, _)| {
        let (placed, judgement) = (log.find(change), log.find(change).judgement());
        let reason = judgement.doubt.filter(|_| judgement.outcome() == Outcome::Unknown);
        let unchecked =
            if placed.stamp.is_some_and(|stamp| stamp.unchecked) { "+unchecked" } else { "" };
        reason.map_or(judgement.outcome().to_string(), |reason| reason.to_string()) + unchecked
    });
    let notices = log.notices.iter().map(|(it, _)| match it.late {
        false if it.unchecked => format!("unchecked:{}{}", it.switch, it.seq),
        true => format!(
            "{}:{}{}:{}",
            if it.audit { "audit" } else { "late" },
            it.switch,
            it.seq,
            it.violations[0].kind
        ),
        false => {
            format!("{}:{}{}", if it.expired { "expired" } else { "withdrawn" }, it.switch, it.seq)
        }
    });
    verdicts.chain(notices).collect::<Vec<_>>().join(" ")
}

fn run(trace: &Trace) -> String {
    let log = trace.run(Settings::default());
    let tally = trace.tally(&log, 1000);
    assert_eq!((tally.phantoms, tally.missed), (vec![], vec![]));
    told(trace, &log)
}

/// The phantoms and the misses of a checker that takes reports as they come.
fn naive(trace: &Trace) -> (usize, usize) {
    let tally = trace.tally(&trace.run_in_arrival_order(), 1000);
    (tally.phantoms.len(), tally.missed.len())
}

#[test]
fn a_safe_migration_that_is_reported_in_reverse_raises_no_alarm() {
    let quick = trace(&[], &[("a", "out", 100.0, 130.0), ("b", "a", 110.0, 111.0)]);
    assert_eq!((run(&quick), naive(&quick)), ("safe safe".into(), (1, 0)));
    let stalled = trace(&[], &[("a", "out", 100.0, 900.0), ("b", "a", 110.0, 111.0)]);
    assert_eq!((run(&stalled), naive(&stalled)), ("safe stale withdrawn:b1".into(), (1, 0)));
}

#[test]
fn with_no_progress_reports_an_alarm_waits_and_a_phantom_is_withdrawn() {
    let told = |changes: &[_], failovers_us| {
        let trace = Trace {
            without_progress: (0..5).map(SwitchId).collect(),
            failovers_us,
            ..trace(&[], changes)
        };
        told(&trace, &trace.run(Settings::default()))
    };
    let migration =
        |first_goes_to, at_ms| [("a", first_goes_to, 100.0, at_ms), ("b", "a", 110.0, 111.0)];
    assert_eq!(told(&migration("out", 150.0), vec![]), "safe stale withdrawn:b1");
    assert_eq!(told(&migration("out", 400.0), vec![]), "safe unsafe withdrawn:b1");
    // Here the loop is real, and is neither withdrawn nor told twice.
    assert_eq!(told(&migration("b", 400.0), vec![]), "safe unsafe");
    for at_ms in (200..700).step_by(7) {
        let after_failover = told(&migration("out", 400.0), vec![at_ms * 1000]);
        assert!(
            after_failover.starts_with("safe unsafe withdrawn:b1"),
            "{at_ms}: {after_failover}"
        );
        assert_eq!(told(&migration("b", 400.0), vec![at_ms * 1000]), "safe unsafe");
    }
    // The first report shows it to be a phantom, although it isn't late by the clocks.
    let close = [("a", "out", 110.5, 400.0), ("b", "a", 110.0, 111.0)];
    assert_eq!(told(&close, vec![]), "safe unsafe withdrawn:b1");
}

#[test]
fn only_an_alarm_that_rests_on_a_switch_with_no_progress_waits_for_it() {
    let wait_ms = |silent| {
        let trace = trace(&[], &[("b", "discard", 100.0, 101.0)]);
        let without_progress = vec![trace.network.switch_id(silent).unwrap()];
        let log = Trace { without_progress, ..trace }.run(Settings::default());
        let (judgement, at_us) = log.steps[0].answer.as_ref().unwrap();
        assert_eq!(judgement.outcome(), Outcome::Unsafe);
        at_us / 1000 - 100
    };
    // `out` isn't on the witness's path, but it alone makes the header wanted.
    assert!(wait_ms("idle") < 15 && wait_ms("a") > 50 && wait_ms("out") > 50);
}

#[test]
fn a_loop_of_20_ms_is_found_although_its_reports_hide_it() {
    let quick = trace(&[], &[("b", "a", 100.0, 130.0), ("a", "out", 120.0, 121.0)]);
    assert_eq!((run(&quick), naive(&quick)), ("unsafe safe".into(), (0, 1)));
    let stalled = trace(&[], &[("b", "a", 100.0, 900.0), ("a", "out", 120.0, 121.0)]);
    assert_eq!((run(&stalled), naive(&stalled)), ("safe safe late:b1:loop".into(), (0, 1)));
    let (notice, at_us) = &stalled.run(Settings::default()).notices[0];
    assert_eq!(format!("{:?}", notice.seqs), r#"{"b": Seq(1)}"#);
    assert!(*at_us < 1_100_000);
}

#[test]
fn a_late_report_that_no_rewind_gets_to_is_called_unchecked_and_let_go() {
    // The first one's rewind is stuck, and isn't given up while the shards are away.
    let changes = [
        ("idle", "deny", 50.0, 600.0),
        ("b", "a", 100.0, 900.0),
        ("a", "out", 120.0, 121.0),
        ("idle", "deny", 1000.0, 1001.0),
        ("idle", "deny", 33_000.0, 33_001.0),
    ];
    let trace = Trace {
        stuck_us: 0..800_000,
        away_us: 2_000_000..20_000_000,
        is_busy: true,
        ..trace(&[], &changes)
    };
    let log = trace.run(Settings::new(1000, 50, 1));
    assert!(
        log.notices
            .iter()
            .any(|(it, at_us)| it.unchecked && it.switch == "b" && *at_us > 31_000_000)
    );
}

#[test]
fn a_late_report_can_make_another_change_the_cause() {
    let trace = trace(
        &[("a", "out")],
        &[("a", "b", 100.0, 900.0), ("b", "a", 200.0, 201.0), ("b", "out", 300.0, 301.0)],
    );
    assert_eq!(run(&trace), "safe safe safe late:b1:loop");
}

#[test]
fn a_suspicion_is_confirmed_when_the_stale_switch_turns_out_to_have_changed_nothing() {
    let trace = trace(&[], &[("a", "b", 100.0, 900.0), ("b", "a", 200.0, 201.0)]);
    assert_eq!(run(&trace), "safe stale late:b1:loop");
}

#[test]
fn a_stale_switch_bears_only_on_the_witnesses_that_rest_on_it() {
    let elsewhere = trace(&[], &[("idle", "deny", 100.0, 900.0), ("b", "a", 200.0, 201.0)]);
    assert_eq!(run(&elsewhere), "safe unsafe");
    // The loss is firm by way of `b`, and `out` wanted the header.
    let one_way = trace(
        &[("in", "a,b"), ("a", "out")],
        &[("a", "out", 100.0, 900.0), ("out", "discard", 200.0, 201.0)],
    );
    assert_eq!(run(&one_way), "safe unsafe");
    // Only the stale switch says that anybody wants the header.
    let unwanted = trace(&[], &[("out", "deliver", 100.0, 900.0), ("b", "discard", 200.0, 201.0)]);
    assert_eq!(run(&unwanted), "safe stale late:b1:black_hole");
}

#[test]
fn changes_too_close_to_order_raise_only_what_every_order_shows() {
    let either_order = trace(&[], &[("b", "a", 100.0, 110.0), ("a", "out", 101.0, 110.0)]);
    assert_eq!(run(&either_order), "clock safe withdrawn:b1");
    let both_needed = trace(&[("a", "out")], &[("a", "b", 100.0, 110.0), ("b", "a", 100.5, 110.0)]);
    // Either may have come second and caused it.
    assert_eq!(run(&both_needed), "safe unsafe late:a1:loop");
    let one_switch = trace(&[], &[("b", "a", 100.0, 110.0), ("b", "out", 100.0, 110.0)]);
    assert_eq!(run(&one_switch), "unsafe safe");
    let outlasts = trace(&[], &[("b", "a", 100.0, 110.0), ("a", "b", 101.0, 110.0)]);
    assert_eq!(run(&outlasts), "clock safe late:b1:loop");

    let mut ordered = either_order;
    let first = &ordered.changes[0].0;
    ordered.changes[1].0.after = vec![(first.switch, first.seq)];
    assert_eq!(run(&ordered), "unsafe safe");
}

#[test]
fn the_answers_outlive_a_failover_at_any_moment() {
    let mut trace = trace(
        &[],
        &[("b", "a", 100.0, 500.0), ("a", "out", 120.0, 121.0), ("in", "discard", 300.0, 301.0)],
    );
    for at_ms in (90..700).step_by(7) {
        trace.failovers_us = vec![at_ms * 1000];
        assert_eq!(run(&trace), "safe safe unsafe late:b1:loop", "at {at_ms} ms");
    }
}

/// The verdict of a black hole that `a` makes at 100 ms and reports late, with its next changes.
fn late_black_hole(others: &[(&str, &str, f64, f64)]) -> String {
    let mut changes = [&[("a", "discard", 100.0, 400.0)], others].concat();
    changes.sort_by(|a, b| a.2.total_cmp(&b.2));
    run(&trace(&[], &changes)).split(' ').next().unwrap().into()
}

#[test]
fn a_change_that_is_not_close_to_a_late_report_casts_no_doubt_on_it() {
    // `idle` has no part in it, but takes the cut to within twice the clock error of the repair.
    let (idle, repair) = (("idle", "deliver", 101.5, 102.0), ("a", "b", 103.3, 400.0));
    assert_eq!(late_black_hole(&[idle, repair]), "unsafe");
    // Nor does one in the cut that the witness rests on, once the clocks have it before the repair.
    let (entry, repair) = (("in", "a", 103.0, 104.0), ("a", "b", 106.0, 400.0));
    assert_eq!(late_black_hole(&[entry, ("idle", "deliver", 105.0, 106.0), repair]), "unsafe");
}

#[test]
fn nor_does_one_that_after_has_brought_close() {
    // `a` follows `idle`, whose clock is ahead, and so has its stamp.
    let changes = [
        ("idle", "deliver", 101.5, 102.0),
        ("a", "discard", 100.0, 103.0),
        ("in", "b", 103.3, 104.0),
    ];
    let mut trace = trace(&[], &changes);
    trace.changes[1].0.after = vec![(trace.changes[0].0.switch, Seq(1))];
    (trace.changes[0].1, trace.changes[1].1) = (100_600, 100_900);
    assert_eq!(run(&trace), "safe unsafe safe");
}

#[test]
fn a_report_older_than_the_window_is_unchecked_and_starts_an_audit() {
    let settings = Settings::new(1000, 50, 1);
    let passed = trace(&[], &[("b", "a", 100.0, 2500.0), ("a", "out", 120.0, 121.0)]);
    assert_eq!(told(&passed, &passed.run(settings)), "safe+unchecked safe");
    let stands = trace(&[("in", "discard")], &[("b", "out", 100.0, 2500.0)]);
    assert_eq!(told(&stands, &stands.run(settings)), "safe+unchecked audit:b1:black_hole");
}

#[test]
fn a_suspicion_on_a_switch_that_never_catches_up_expires() {
    let trace = trace(&[], &[("a", "b", 100.0, 3500.0), ("b", "a", 200.0, 201.0)]);
    assert_eq!(
        told(&trace, &trace.run(Settings::new(1000, 50, 1))),
        "safe+unchecked stale expired:b1 audit:a1:loop"
    );
}

#[test]
fn one_that_only_a_rewind_had_leaves_its_change_unchecked() {
    // The order of the reports hides the black hole, and `out`, which wants the header, stays stale.
    let changes = [
        ("out", "deliver", 50.0, 3500.0),
        ("b", "discard", 100.0, 900.0),
        ("a", "out", 120.0, 121.0),
    ];
    let trace = trace(&[], &changes);
    let log = trace.run(Settings::new(1000, 50, 1));
    assert!(
        log.notices.iter().any(|(it, _)| it.switch == "b" && it.unchecked),
        "{}",
        told(&trace, &log)
    );
}

/// The longest wait of `in`'s changes, and the last status, while `idle` misbehaves.
fn beside(idle: &[(&str, &str, f64, f64)], skew_ms: f64) -> (u64, hopcheck_order::Status) {
    let mut changes: Vec<_> =
        (1..40).map(|n| ("in", "a", f64::from(n) * 25.0, f64::from(n) * 25.0 + 1.0)).collect();
    changes.extend(idle);
    let mut trace = trace(&[], &changes);
    trace.skews_us.insert(SwitchId(4), (skew_ms * 1e3) as i64);
    let mut log = trace.run(Settings::default());
    let wait_us =
        |(change, true_us): &(_, u64)| log.find(change).answer.as_ref().unwrap().1 - true_us;
    let own_us = trace.changes[39..]
        .iter()
        .map(|it| log.find(&it.0).answer.as_ref().unwrap().1 - it.0.at_us.unwrap());
    assert!(own_us.max().unwrap() <= 52_000);
    (trace.changes[4..39].iter().map(wait_us).max().unwrap(), log.statuses.swap_remove(9))
}

#[test]
fn a_wrong_clock_holds_up_nobody_and_is_named() {
    let (usual_us, status) = beside(&[("idle", "deny", 500.0, 500.0)], 0.0);
    assert!(usual_us <= 11_000 && status.wrong_clocks.is_empty() && status.stale.is_empty());

    let (wait_us, status) = beside(&[("idle", "deny", 500.0 + HOUR_MS, 500.0)], HOUR_MS);
    assert!(wait_us <= usual_us && status.wrong_clocks[0].switch == "idle");
    assert!(matches!(status.wrong_clocks[0].fault, ClockFault::Ahead { by_us: 3_599_000_000.. }));

    let (wait_us, status) =
        beside(&[("idle", "deny", 500.0 - 24.0 * HOUR_MS, 500.0)], -24.0 * HOUR_MS);
    assert!(wait_us <= usual_us && status.stale[0].switch == "idle");
    assert!(matches!(status.wrong_clocks[0].fault, ClockFault::Behind { .. }));

    let (wait_us, status) =
        beside(&[("idle", "deny", 500.0, 500.0), ("idle", "deny", -5000.0, 600.0)], 0.0);
    // Its progress is held back behind that report, which is a stall like any other.
    assert!(wait_us <= 52_000);
    assert!(matches!(status.wrong_clocks[0].fault, ClockFault::SteppedBack { .. }));
}

#[test]
fn a_clock_that_has_stepped_back_is_waited_for_only_once() {
    let (usual_us, _) = beside(&[("idle", "deny", 500.0, 500.0)], 0.0);
    let later = (2..9).map(|n| f64::from(n) * 100.0).map(|at| ("idle", "deny", at - 5000.0, at));
    let changes: Vec<_> = [("idle", "deny", 10.0, 10.0)].into_iter().chain(later).collect();
    let (wait_us, status) = beside(&changes, 0.0);
    assert!(wait_us <= usual_us, "{wait_us}");
    assert!(matches!(status.wrong_clocks[0].fault, ClockFault::SteppedBack { .. }));
}

#[test]
fn a_standing_fault_that_may_have_cleared_just_before_it_returned_is_a_late_finding() {
    let base = [("in", "a,b"), ("a", "discard")];
    let close = trace(&base, &[("b", "a,out", 100.0, 110.0), ("in", "b", 101.0, 110.0)]);
    assert_eq!(run(&close), "safe safe late:b1:black_hole");
    let apart = trace(&base, &[("b", "a,out", 100.0, 110.0), ("in", "b", 102.5, 110.0)]);
    assert_eq!(run(&apart), "safe safe");
    // The other order has a loop, but only until both are in.
    let migration = trace(&[], &[("a", "out", 100.0, 110.0), ("b", "a", 100.5, 110.0)]);
    assert_eq!(run(&migration), "safe safe");
}

#[test]
fn the_clock_error_excuses_only_a_finding_that_lasts_in_an_allowed_order() {
    // `b` turns back to `a`, on a cut without `a`'s change.
    let is_excused = |a_goes_to, a_ms, has_after: bool| {
        let mut trace = trace(&[], &[("a", a_goes_to, a_ms, 30.0), ("b", "a", 20.0, 30.0)]);
        let a = trace.changes[0].0.switch;
        trace.changes[1].0.after.extend(has_after.then_some((a, Seq(1))));
        let witness = trace.oracle().judge(&trace.changes[1].0.clone().into()).violations.remove(0);
        let seqs = [("b".into(), Seq(1))].into();
        let notice = Notice { switch: "b".into(), seq: Seq(1), seqs, ..Notice::default() };
        let changes = trace.changes.iter().map(|it| &it.0);
        may_have_stood(trace.oracle(), changes, (&notice, &witness), 1000)
    };
    assert!(is_excused("b,out", 18.0, false) && is_excused("out", 22.1, false));
    assert!(!is_excused("b,out", 17.9, false), "the clocks rule the cut out");
    assert!(!is_excused("b,out", 18.0, true), "`after` does");
    assert!(!is_excused("out", 22.0, false), "the loop passes");
}
