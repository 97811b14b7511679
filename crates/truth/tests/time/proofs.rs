//! Stories in which a review could say more than it has proved, or less. They have the network of
//! [`crate::scripts`].

use hopcheck_model::{
    Action, Change, Expect, KeyRange, Kind, Match, Op, Position, Seq, Step, SwitchId, VrfId,
};
use hopcheck_order::Settings;

use crate::scripts::trace;
use crate::service::Trace;
use crate::unknown::{run, silent};

const IN: SwitchId = SwitchId(0);
const A: SwitchId = SwitchId(1);
const IDLE: SwitchId = SwitchId(4);

fn route(dst: &str, action: Action) -> Op {
    Op::SetRoute { vrf: VrfId(0), dst: dst.parse().unwrap(), action }
}

fn to(dst: &str, port: &str) -> Op {
    route(dst, Action::Ports([port].into_iter().collect()))
}

fn expect(kind: Kind, dst: &str) -> Vec<Expect> {
    vec![Expect { kind, matching: Match::route(VrfId(0), dst.parse().unwrap()), intent: None }]
}

/// `b` pointed at `a` only before `a` pointed back. The suspicion of `in`, which rests on `out`, stays open.
#[test]
fn a_new_leader_has_the_past_of_every_late_report_that_it_reviews_again() {
    let changes = [
        ("b", "a", 200.0, 3000.0),
        ("b", "out", 400.0, 3000.0),
        ("a", "b", 600.0, 601.0),
        ("a", "b", 2500.0, 2501.0),
    ];
    let mut trace = trace(&[("a", "out")], &changes);
    trace.base.push(Change::new(SwitchId(3), Seq(0), vec![to("11.0.0.0/8", "a")]));
    trace.changes[3].0.ops = vec![to("11.0.0.0/8", "out")];
    let (silences_us, failovers_us) = (silent(3..4, 2000..8000), vec![7_000_000]);
    let told = run(&Trace { silences_us, failovers_us, ..trace }, 4);
    assert!(told.contains("withdrawn:b1") && !told.contains("late:b1"), "{told}");
}

#[test]
fn an_audit_waits_for_a_stale_switch_on_the_fault() {
    let trace = trace(&[], &[("b", "a", 200.0, 3000.0)]);
    for failovers_us in [vec![], vec![3_300_000]] {
        let silences_us = silent(1..2, 100..3500);
        let told = run(&Trace { silences_us, failovers_us, ..trace.clone() }, 2);
        assert!(told.ends_with("audit:b1:loop"), "{told}");
    }
}

#[test]
fn an_audit_tells_of_each_old_reports_loop_and_blames_no_bystander() {
    let mut trace = trace(&[], &[200.0, 300.0, 400.0].map(|ms| ("b", "a", ms, 3000.0)));
    trace.changes[0].0.ops = vec![to("10.1.0.0/16", "a")];
    trace.changes[1].0.ops = vec![to("10.2.0.0/16", "a")];
    trace.changes[2].0.ops = vec![Op::SetPort { port: "spare".into(), up: false }];
    trace.changes[2].0.expect = expect(Kind::Loop, "10.0.0.0/8");
    trace.silences_us = silent(1..3, 100..3500);
    let log = trace.run(Settings::new(1000, 50, 2));
    let audits = log.notices.iter().filter(|it| it.0.audit).map(|it| (it.0.seq.0, it.0.expected));
    assert_eq!(Vec::from_iter(audits), [(1, false), (2, false)]);
}

/// `in` null-routes one host, as it says, and sends the rest to `a`, which only seems to discard it.
#[test]
fn a_phantom_does_not_make_an_expected_finding_an_alarm() {
    for (a_goes_to, is_real) in [("out", false), ("discard", true)] {
        for cuts in [vec![], vec![KeyRange::of(VrfId(0), "10.0.0.0/8".parse().unwrap()).first]] {
            let changes = [("a", a_goes_to, 200.0, 900.0), ("in", "a", 400.0, 401.0)];
            let mut trace = Trace { cuts, ..trace(&[("in", "b"), ("a", "discard")], &changes) };
            trace.base.push(Change::new(IDLE, Seq(0), vec![route("9.9.9.9/32", Action::Deliver)]));
            trace.base.push(Change::new(IN, Seq(0), vec![route("9.9.9.9/32", Action::Deliver)]));
            trace.changes[1].0.ops.push(route("9.9.9.9/32", Action::Discard));
            trace.changes[1].0.expect = expect(Kind::BlackHole, "9.9.9.9/32");
            let log = trace.run(Settings::default());
            assert_eq!(log.steps[0].judgement().kinds(), []);
            let told = Vec::from_iter(log.notices.iter().map(|it| (it.0.late, it.0.expected)));
            assert_eq!(told, [(true, !is_real)]);
        }
    }
}

/// When `b` discards the prefix, `a` has just turned away from it, and `in` to it.
#[test]
fn nothing_is_withdrawn_while_a_stale_switch_may_have_led_into_the_fault() {
    let changes =
        [("a", "out", 200.0, 900.0), ("out", "b", 250.0, 1800.0), ("b", "discard", 400.0, 401.0)];
    let told = run(&trace(&[("b", "deliver"), ("idle", "deliver")], &changes), 60);
    assert!(told.contains("late:b1:black_hole") && !told.contains("withdrawn:b1"), "{told}");
}

#[test]
fn after_counts_through_a_change_to_other_packets() {
    let changes = [
        ("a", "discard", 100.0, 101.0),
        ("b", "out", 100.1, 101.0),
        ("b", "discard", 100.2, 101.0),
    ];
    let mut trace = trace(&[], &changes);
    trace.changes[1].0.ops = vec![to("11.0.0.0/8", "out")];
    trace.changes[1].0.after = vec![(A, Seq(1))];
    for failovers_us in [vec![], vec![113_000], vec![120_000]] {
        let told = run(&Trace { failovers_us, ..trace.clone() }, 60);
        assert!(!told.contains("late:b2"), "{told}");
    }
}

/// `out` is blamed on a cut that lacks `b`'s close change, and so the atomic step between them too.
#[test]
fn a_late_findings_cut_has_all_of_an_atomic_step_or_none() {
    let changes = [("b", "discard", 300.0, 300.0), ("out", "discard", 440.0, 440.0)];
    let trace = trace(&[("idle", "deliver")], &changes);
    let own = |switch, dst| Change::new(switch, Seq(1), vec![route(dst, Action::Discard)]);
    let changes = vec![own(A, "10.0.0.0/8"), own(IDLE, "11.0.0.0/8")];
    let edits = vec![(Step { changes: changes.into(), ..Step::default() }, 370_000)];
    let log = Trace { edits, ..trace }.run(Settings::new(100_000, 50, 60));
    let (notice, _) = log.notices.iter().find(|it| it.0.late && it.0.switch == "out").unwrap();
    assert_eq!(format!("{:?}", notice.seqs), r#"{"out": Seq(1)}"#);
}

#[test]
fn unchecked_changes_with_no_line_of_their_own_are_named_by_position() {
    let mut changes = vec![("a", "b", 500.0, 500.0)];
    changes.extend((0..150).map(|it| ("b", "out", 100.0 + f64::from(it), 1000.0)));
    let mut trace = Trace { silences_us: silent(0..5, 0..1000), ..trace(&[], &changes) };
    trace.changes[0].0.time_us = None;
    let (last, _) = trace.run(Settings::default()).notices.pop().unwrap();
    assert_eq!((last.others, last.other_positions), (50, vec![[Position(102), Position(151)]]));
}

#[test]
fn an_audit_that_waited_for_the_shards_does_not_put_off_the_next() {
    let trace = trace(&[], &[("a", "b", 200.0, 3000.0), ("b", "a", 300.0, 7000.0)]);
    let (away_us, silences_us) = (2_900_000..6_000_000, silent(1..2, 100..7200));
    let told = run(&Trace { away_us, silences_us, ..trace }, 2);
    assert!(told.ends_with("audit:b1:loop"), "{told}");
}
