//! Stories in which something other than its own source speaks for a silent switch, or a new leader
//! has to know how far that source had got. They have the network of [`crate::scripts`].

use hopcheck_model::json::parse_base_line;
use hopcheck_model::{Change, Edit, Kind, Op, Seq, Step, SwitchId};

use crate::scripts::trace;
use crate::service::Trace;
use crate::unknown::{resynced, run, silent};

pub fn ops(trace: &Trace, text: &str) -> Vec<Op> {
    let line = format!(r#"{{"switch": "a", "ops": [{text}]}}"#);
    parse_base_line(&trace.network, line.as_bytes()).unwrap().ops
}

/// `b`'s loop through `a` can't be proved, with any change of leader or none.
fn assert_expires(trace: Trace) {
    for at_ms in (950..1800).step_by(53).chain([10_000]) {
        let told = run(&Trace { failovers_us: vec![at_ms * 1000], ..trace.clone() }, 60);
        assert!(told.contains("expired:b1") && !told.contains(":loop"), "{at_ms}: {told}");
    }
}

/// After a second, `a` gets its first change from someone else, as from an undo.
fn with_undo(trace: Trace) -> Trace {
    let ops = ops(&trace, r#"{"op": "delete_route", "dst": "192.0.2.0/24"}"#);
    Trace { edits: vec![(Change::new(SwitchId(1), Seq(1), ops).into(), 1_000_000)], ..trace }
}

/// The last change comes in an atomic step.
fn with_last_in_a_step(mut trace: Trace) -> Trace {
    let (change, _) = trace.changes.pop().unwrap();
    let at_us = change.at_us.unwrap();
    Trace { edits: vec![(change.into(), at_us - 1000)], ..trace }
}

/// `a` turns away from `b` before `b` turns to it, and says so late.
fn migration() -> Trace {
    let trace = trace(&[], &[("b", "a", 600.0, 601.0), ("a", "out", 200.0, 1501.0)]);
    Trace { silences_us: silent(1..2, 100..1501), ..trace }
}

#[test]
fn an_undo_does_not_shorten_the_gap_before_a_resync() {
    assert_expires(with_undo(resynced("out")));
}

#[test]
fn a_report_that_has_to_follow_an_undo_leaves_a_gap() {
    let mut trace = with_undo(migration());
    trace.changes[1].0.seq = Seq(2);
    assert_expires(trace);
}

#[test]
fn a_loop_that_came_and_went_in_that_gap_is_not_passed_over_in_silence() {
    let mut trace = with_undo(trace(&[], &[("a", "in", 200.0, 1501.0), ("a", "b", 700.0, 1501.0)]));
    trace.changes.iter_mut().for_each(|it| it.0.seq = it.0.seq.next());
    for failovers_us in [vec![], vec![1_503_000]] {
        let told = run(&Trace { failovers_us, ..trace.clone() }, 60);
        assert!(told.contains("unchecked:a2"), "{told}");
    }
}

#[test]
fn a_resync_in_an_atomic_step_leaves_a_gap() {
    let mut trace = resynced("out");
    trace.changes[1].0.seq = Seq(1);
    assert_expires(with_last_in_a_step(trace));
}

#[test]
fn so_does_a_late_report_in_one() {
    assert_expires(with_last_in_a_step(migration()));
}

#[test]
fn removing_a_silent_switch_says_nothing_of_the_time_before() {
    let mut trace = migration();
    trace.changes.pop();
    let removal = Step { edits: vec![Edit::RemoveSwitch(SwitchId(1))], ..Step::default() };
    let trace =
        Trace { edits: vec![(removal, 1_000_000)], unstored_us: 4_000_000..4_000_000, ..trace };
    for failovers_us in [vec![], vec![1_001_000]] {
        let told = run(&Trace { failovers_us, ..trace.clone() }, 2);
        assert!(told.contains("expired:b1") && !told.contains(":loop"), "{told}");
    }
}

#[test]
fn a_source_that_lost_sight_of_its_switch_did_so_when_its_reports_broke_off() {
    let changes =
        [("b", "a", 600.0, 601.0), ("a", "b", 900.0, 1501.0), ("a", "out", 1500.0, 1501.0)];
    let mut trace = Trace { silences_us: silent(1..2, 100..1501), ..trace(&[], &changes) };
    let rule = ops(&trace, r#"{"op": "set_unmodelled", "id": "u", "match": {}, "why": "unseen"}"#);
    trace.changes[1].0.ops = rule;
    trace.changes[2].0.ops.push(Op::DeleteUnmodelled { id: "u".into() });
    assert_expires(trace);
}

#[test]
fn a_gap_is_kept_while_a_step_in_it_awaits_its_verdict() {
    let mut trace = Trace { away_us: 500_000..5_000_000, ..resynced("out") };
    trace.changes.iter_mut().for_each(|it| it.0.time_us = None);
    assert_eq!(run(&trace, 1), "stale safe expired:b1");
}

#[test]
fn a_new_leader_knows_how_far_a_silent_switch_had_reported() {
    let changes = [("b", "a", 300.0, 3000.0), ("b", "out", 600.0, 3000.0)];
    let trace = Trace { silences_us: silent(1..2, 1500..4000), ..trace(&[], &changes) };
    for (failovers_us, restarts) in
        [(vec![], false), (vec![2_500_000], false), (vec![2_500_000], true)]
    {
        let log = Trace { failovers_us, restarts, ..trace.clone() }.run(Default::default());
        assert_eq!(log.steps[0].judgement().kinds(), [Kind::Loop], "{restarts}");
    }
}

/// `b` seems to loop one prefix with `a`, which reports no progress, and does loop another with `out`.
#[test]
fn a_new_leader_knows_that_an_alarm_was_withdrawn() {
    let changes = [
        ("a", "out", 100.0, 700.0),
        ("out", "b", 150.0, 2500.0),
        ("b", "a", 300.0, 301.0),
        ("b", "a", 600.0, 601.0),
    ];
    let mut trace = Trace { without_progress: vec![SwitchId(1)], ..trace(&[], &changes) };
    let other =
        |action| format!(r#"{{"op": "set_route", "dst": "11.0.0.0/8", "action": {action}}}"#);
    let [back, there, gone] = [r#"{"ports": ["b"]}"#, r#"{"ports": ["out"]}"#, r#""deny""#]
        .map(|it| ops(&trace, &other(it)));
    trace.changes[0].0.ops =
        ops(&trace, r#"{"op": "set_route", "dst": "10.0.0.0/8", "action": "deliver"}"#);
    trace.changes[1].0.ops = back;
    trace.changes[2].0.ops.extend(there);
    trace.changes[3].0.ops = gone;
    trace.base.push(Change { switch: SwitchId(2), ..trace.changes[0].0.clone() });
    for failovers_us in [vec![], vec![2_000_000]] {
        let told = run(&Trace { failovers_us, ..trace.clone() }, 60);
        assert!(told.ends_with("withdrawn:b1 late:b1:loop"), "{told}");
    }
}
