//! Stories in which something other than its own source speaks for a silent switch, or a new leader
//! has to know how far that source had got. They have the network of [`crate::scripts`].

use hopcheck_model::json::{parse_base_line, parse_change};
use hopcheck_model::{
    Change, Claim, Edit, Kind, Leads, Op, Premise, Seq, Step, Subject, SwitchId, VrfId,
};
use hopcheck_order::Settings;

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

/// Both of `b`'s reports are older than the window, and touch every packet.
#[test]
fn in_an_audit_a_harmless_steps_expect_excuses_no_other_step() {
    let mut trace = trace(&[], &[("b", "a", 200.0, 3000.0), ("b", "a", 400.0, 3000.0)]);
    let port = ops(&trace, r#"{"op": "set_port", "port": "in", "up": true}"#);
    trace.changes[0].0.ops.extend(port.clone());
    let line = br#"{"switch": "b", "seq": 2, "ops": [], "expect": [{"kind": "loop"}]}"#;
    let expect = parse_change(&trace.network, line).unwrap().expect;
    (trace.changes[1].0.ops, trace.changes[1].0.expect) = (port, expect);
    trace.silences_us = silent(1..3, 100..3200);
    let log = trace.run(Settings::new(1000, 50, 1));
    let audits = log.notices.iter().map(|it| &it.0).filter(|it| it.audit);
    assert_eq!(Vec::from_iter(audits.map(|it| (it.seq, it.expected))), [(Seq(1), false)]);
}

/// For a while, a route of `a` for other addresses puts the prefix in doubt.
#[test]
fn a_rewind_is_not_sure_of_a_switch_while_a_route_had_broken_a_premise_about_other_packets() {
    let story = |from_ms: f64| {
        let changes = [
            ("a", "b", 400.0, 401.0),
            ("a", "b", 900.0, 901.0),
            ("b", "a", from_ms, 1500.0),
            ("b", "out", from_ms + 100.0, 1500.0),
        ];
        let mut trace = Trace { silences_us: silent(1..2, 950..1700), ..trace(&[], &changes) };
        trace.silences_us.extend(silent(0..1, 50..1700));
        let never = ["in"].into_iter().collect();
        let claim = Claim::Routes {
            subject: Subject::Prefix("10.0.0.0/8".parse().unwrap()),
            vrf: VrfId(0),
            dst: "192.0.2.0/24".parse().unwrap(),
            arrivals: None,
            leads: Leads::By { each: Vec::new(), never, unrouted: true },
        };
        let premise = Premise { id: "p".into(), claim, why: String::new() };
        trace.base[1].ops.push(Op::SetPremise(premise.into()));
        trace.changes[0].0.ops = ops(
            &trace,
            r#"{"op": "set_route", "dst": "192.0.2.0/24", "action": {"ports": ["in"]}}"#,
        );
        trace.changes[1].0.ops = ops(&trace, r#"{"op": "delete_route", "dst": "192.0.2.0/24"}"#);
        run(&trace, 60)
    };
    let [before, amid, after] = [100.0, 600.0, 1100.0].map(story);
    let has_alarm = |told: &str| told.contains(":loop") || told.contains("unsafe");
    assert!(has_alarm(&before) && has_alarm(&after), "{before}; {after}");
    assert!(!has_alarm(&amid) && amid.contains("expired:b1"), "{amid}");
}
