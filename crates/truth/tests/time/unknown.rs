//! Stories in which a part of the past is unknown, or was dated wrongly. They have the network of
//! [`crate::scripts`].

use std::collections::BTreeSet;
use std::ops::Range;

use hopcheck_model::json::parse_base_line;
use hopcheck_model::{Edit, Kind, Op, Seq, Step, SwitchId};
use hopcheck_order::Settings;

use crate::scripts::{told, trace};
use crate::service::Trace;

const A: SwitchId = SwitchId(1);
const HOUR_MS: f64 = 3_600_000.0;

/// Less the notices that a new leader repeats.
pub fn run(trace: &Trace, rewind_s: u64) -> String {
    let (mut log, mut seen) = (trace.run(Settings::new(1000, 50, rewind_s)), BTreeSet::new());
    log.notices.retain(|(it, _)| {
        seen.insert((it.switch.clone(), it.seq, it.late, it.unchecked, it.expired))
    });
    told(trace, &log)
}

pub fn silent(switches: Range<u32>, ms: Range<u64>) -> Vec<(SwitchId, Range<u64>)> {
    switches.map(|it| (SwitchId(it), ms.start * 1000..ms.end * 1000)).collect()
}

/// `a` has a controller that sends no times.
fn with_untimed_a(mut trace: Trace) -> Trace {
    trace.changes.iter_mut().filter(|it| it.0.switch == A).for_each(|it| it.0.time_us = None);
    Trace { without_progress: vec![A], ..trace }
}

/// `b` points at `a` for a while. `a` changes much later, and only then do `b`'s reports come.
fn overtaken(a_before: &str, a_after: &str, silence_ms: Range<u64>) -> Trace {
    let changes =
        [("b", "a", 300.0, 2000.0), ("b", "out", 500.0, 2000.0), ("a", a_after, 1500.0, 1500.0)];
    let trace = trace(&[("a", a_before)], &changes);
    with_untimed_a(Trace { silences_us: silent(0..5, silence_ms), ..trace })
}

#[test]
fn an_untimed_change_keeps_its_time_while_every_source_is_silent() {
    assert_eq!(run(&overtaken("b", "out", 100..2000), 60), "safe safe safe late:b1:loop");
    assert_eq!(run(&overtaken("out", "b", 100..2000), 60), "stale safe safe withdrawn:b1");
}

#[test]
fn and_while_every_source_is_behind() {
    let changes =
        [("b", "a", 4300.0, 6300.0), ("b", "out", 4500.0, 6500.0), ("a", "out", 5500.0, 5500.0)];
    let trace = Trace {
        skews_us: (0..5).map(|it| (SwitchId(it), -2_000_000)).collect(),
        skews_begin_us: 1_000_000,
        ..trace(&[], &changes)
    };
    assert_eq!(run(&with_untimed_a(trace), 60), "safe safe safe late:b1:loop");
}

#[test]
fn a_report_from_before_a_step_with_no_stamp_is_not_taken_to_follow_it() {
    for failovers_us in [vec![], vec![1_700_000], vec![2_003_000]] {
        let run = |before, after| {
            let failovers_us = failovers_us.clone();
            run(&Trace { failovers_us, ..overtaken(before, after, 0..2000) }, 60)
        };
        assert_eq!(run("b", "out"), "safe safe safe unchecked:b1 unchecked:b2");
        let phantom = run("out", "b");
        assert!(phantom.starts_with("stale safe safe") && !phantom.contains(":loop"), "{phantom}");
        assert!(phantom.contains("expired:b1") && phantom.contains("unchecked:b1"), "{phantom}");
    }
}

#[test]
fn a_report_from_after_such_a_step_is_judged_as_ever() {
    let changes = [("a", "b", 100.0, 100.0), ("b", "a", 110.0, 700.0)];
    for failovers_us in [vec![], vec![500_000]] {
        let trace = Trace { silences_us: silent(0..5, 0..700), ..trace(&[("a", "out")], &changes) };
        assert_eq!(run(&with_untimed_a(Trace { failovers_us, ..trace }), 60), "safe unsafe");
    }
}

#[test]
fn a_wider_window_does_not_bring_back_what_the_old_one_let_go() {
    let changes = [("b", "a", 100.0, 6000.0), ("a", "out", 600.0, 601.0)];
    let (first_rewind_us, failovers_us) = (Some(1_000_000), vec![5_000_000]);
    let widened = Trace { first_rewind_us, failovers_us, ..trace(&[], &changes) };
    assert_eq!(run(&widened, 60), "safe safe unchecked:b1");
}

#[test]
fn a_late_report_is_not_blamed_for_a_later_edit() {
    let changes = [("a", "out", 100.0, 1500.0), ("a", "b", 200.0, 1500.0)];
    let edits = vec![Edit::RemoveLink([(A, "out".into()), (SwitchId(3), "a".into())])];
    let edits = vec![(Step { edits, ..Step::default() }, 1_000_000)];
    assert_eq!(run(&Trace { edits, ..trace(&[], &changes) }, 60), "stale safe withdrawn:a1");
}

/// `b` points at `a`, whose first three reports are lost. Its resync has this route.
pub fn resynced(a_goes_to: &str) -> Trace {
    let mut trace = trace(&[], &[("b", "a", 600.0, 601.0), ("a", a_goes_to, 1500.0, 1501.0)]);
    let resync = &mut trace.changes[1].0;
    (resync.seq, resync.resync) = (Seq(4), true);
    resync.ops.insert(0, Op::Clear);
    Trace { silences_us: silent(1..2, 100..1501), ..trace }
}

#[test]
fn a_resync_that_skips_reports_settles_no_suspicion() {
    for at_ms in (1400..1800).step_by(13).chain([10_000]) {
        let failovers_us = vec![at_ms * 1000];
        let told = run(&Trace { failovers_us, ..resynced("out") }, 60);
        assert!(told.starts_with("stale safe expired:b1"), "{at_ms}: {told}");
        assert!(!told.contains("withdrawn") && !told.contains(":loop"), "{at_ms}: {told}");
    }
    assert_eq!(run(&resynced("b"), 60), "stale safe expired:b1 audit:b1:loop");
}

#[test]
fn nor_does_a_new_leader_that_is_slow_to_recall_it_raise_an_alarm() {
    let (away_us, failovers_us) = (550_000..1_700_000, vec![1_700_000]);
    for recall_us in [0, 400_000] {
        let (away_us, failovers_us) = (away_us.clone(), failovers_us.clone());
        let told = run(&Trace { away_us, failovers_us, recall_us, ..resynced("out") }, 60);
        assert!(told.starts_with("stale safe"), "{recall_us}: {told}");
    }
}

#[test]
fn nor_does_one_that_takes_the_seq_of_a_lost_report_settle_any() {
    for at_ms in (1400..1800).step_by(13).chain([10_000]) {
        let (lost_us, failovers_us) = ([(A, 100_000)].into(), vec![at_ms * 1000]);
        let mut trace = Trace { lost_us, failovers_us, silences_us: Vec::new(), ..resynced("out") };
        trace.changes[1].0.seq = Seq(1);
        let told = run(&trace, 60);
        assert!(told.starts_with("stale safe expired:b1"), "{at_ms}: {told}");
        assert!(!told.contains("withdrawn") && !told.contains(":loop"), "{at_ms}: {told}");
    }
}

/// A sender that lost nothing, but dropped its progress from before the resync, sounds just the same.
#[test]
fn even_if_no_progress_report_has_told_of_that() {
    for at_ms in (1400..1800).step_by(13).chain([10_000]) {
        let mut trace = Trace { failovers_us: vec![at_ms * 1000], ..resynced("out") };
        trace.changes[1].0.seq = Seq(1);
        let told = run(&trace, 60);
        assert!(told.starts_with("stale safe expired:b1"), "{at_ms}: {told}");
    }
}

fn untimed_resync(failovers_us: Vec<u64>) -> String {
    let mut trace = Trace { failovers_us, ..resynced("out") };
    (trace.changes[1].0.seq, trace.changes[1].0.time_us) = (Seq(1), None);
    run(&trace, 60)
}

#[test]
fn or_if_the_resync_has_no_time() {
    let told = untimed_resync(Vec::new());
    assert!(told.starts_with("stale safe expired:b1"), "{told}");
}

#[test]
fn nor_does_the_next_leader_take_such_a_one_to_settle_any() {
    for at_ms in (1400..1800).step_by(13) {
        let told = untimed_resync(vec![at_ms * 1000]);
        assert!(told.starts_with("stale safe expired:b1"), "{at_ms}: {told}");
        assert!(!told.contains(":loop"), "{at_ms}: {told}");
    }
}

#[test]
fn a_stall_hides_no_loop_if_the_progress_from_before_the_resync_comes_first() {
    let mut trace = Trace { silences_us: silent(1..2, 100..1450), ..resynced("out") };
    trace.changes[1].0.seq = Seq(1);
    assert_eq!(run(&trace, 60), "stale safe late:b1:loop");
}

#[test]
fn a_prompt_sources_routine_resync_leaves_its_past_known_to_the_next_leader_too() {
    let changes =
        [("b", "a", 300.0, 3000.0), ("b", "out", 600.0, 3000.0), ("a", "b", 1500.0, 1501.0)];
    for failovers_us in [vec![], vec![2_000_000]] {
        let mut trace = Trace { failovers_us, ..trace(&[], &changes) };
        let resync = &mut trace.changes[2].0;
        resync.resync = true;
        resync.ops.insert(0, Op::Clear);
        assert_eq!(run(&trace, 60), "stale safe safe late:b1:loop");
    }
}

#[test]
fn it_leaves_the_time_before_the_last_report_known() {
    let mut trace = resynced("out");
    (trace.changes[0].0.at_us, trace.silences_us) = (Some(2_000_000), silent(1..2, 700..1501));
    assert_eq!(run(&trace, 60), "safe safe late:b1:loop");
}

#[test]
fn a_suspicion_that_an_unmodelled_rule_covers_is_not_called_disproved() {
    let changes = [("a", "b", 100.0, 1500.0), ("b", "a", 600.0, 601.0), ("a", "b", 1400.0, 1500.0)];
    let mut trace = trace(&[], &changes);
    let ops = [r#""set_unmodelled", "match": {}, "why": "unseen""#, r#""delete_unmodelled""#];
    for (index, op) in [0, 2].into_iter().zip(ops) {
        let line = format!(r#"{{"switch": "a", "ops": [{{"id": "gap", "op": {op}}}]}}"#);
        trace.changes[index].0.ops = parse_base_line(&trace.network, line.as_bytes()).unwrap().ops;
    }
    let told = run(&trace, 60);
    assert!(told.contains("expired:b1") && told.ends_with("audit:b1:loop"), "{told}");
    assert!(!told.contains("withdrawn"), "{told}");
}

#[test]
fn the_suspicion_of_a_report_from_before_the_window_ends() {
    let changes =
        [("b", "a", 100.0, 2500.0), ("b", "out", 600.0, 2500.0), ("idle", "deny", 2400.0, 2401.0)];
    for failovers_us in [vec![], vec![2_520_000]] {
        let told = run(&Trace { failovers_us, ..trace(&[], &changes) }, 1);
        assert!(told.starts_with("stale+unchecked safe+unchecked safe expired:b1"), "{told}");
    }
}

#[test]
fn a_new_leader_lets_a_switch_say_that_it_has_caught_up() {
    let trace = Trace {
        silences_us: [silent(1..2, 100..500), silent(1..2, 3900..4800)].concat(),
        away_us: 450_000..4_000_000,
        failovers_us: vec![4_000_000],
        ..trace(&[], &[("b", "a", 300.0, 301.0)])
    };
    assert_eq!(run(&trace, 1), "stale late:b1:loop");
    let gone = Trace { silences_us: silent(1..2, 100..7000), ..trace };
    assert_eq!(run(&gone, 1), "stale expired:b1");
}

#[test]
fn two_fast_clocks_of_five_do_not_set_the_time_while_the_others_are_silent() {
    let changes = [("b", "a", 1100.0, 4100.0), ("a", "out", 1600.0, 4000.0)];
    let skews_us = [3, 4].map(|it| (SwitchId(it), (HOUR_MS * 1e3) as i64)).into();
    let trace = Trace { skews_us, silences_us: silent(0..3, 1000..4000), ..trace(&[], &changes) };
    assert_eq!(run(&trace, 60), "safe safe late:b1:loop");
}

#[test]
fn a_new_leader_whose_clock_is_wrong_keeps_the_times_of_the_last() {
    let changes = [("b", "a", HOUR_MS + 300.0, 1500.0), ("a", "out", HOUR_MS + 600.0, 601.0)];
    let skews_us = (0..5).map(|it| (SwitchId(it), (HOUR_MS * 1e3) as i64)).collect();
    let trace = Trace { skews_us, failovers_us: vec![1_000_000], ..trace(&[], &changes) };
    assert_eq!(run(&trace, 60), "safe safe late:b1:loop");
}

#[test]
fn once_all_clocks_are_put_right_nothing_waits_for_their_old_time() {
    let changes = [
        ("b", "out", HOUR_MS + 500.0, 501.0),
        ("a", "b", HOUR_MS + 510.0, 511.0),
        ("b", "a", 5000.0, 5500.0),
        ("a", "out", 5100.0, 5101.0),
    ];
    let mut trace = trace(&[], &changes);
    trace.skews_us = (0..5).map(|it| (SwitchId(it), (HOUR_MS * 1e3) as i64)).collect();
    trace.skews_end_us = Some(1_000_000);
    let run = |failovers_us| run(&Trace { failovers_us, ..trace.clone() }, 60);
    assert_eq!(run(vec![]), "safe safe safe safe late:b2:loop");
    assert_eq!(run(vec![4_000_000]), "safe safe safe safe late:b2:loop");
    // A leader can't tell when an earlier one took the time back.
    assert_eq!(run(vec![5_300_000]), "safe safe safe safe unchecked:b2");
}

/// `a`'s reports come in the order 1, 3, 2. `b` turns between the second and the third.
#[test]
fn a_report_that_a_resync_has_overtaken_keeps_its_time() {
    for ([a0, b0], [a1, b1]) in [(["out", "a"], ["b", "out"]), (["b", "out"], ["out", "a"])] {
        let changes = [
            ("a", a0, 1001.0, 1026.0),
            ("a", a1, 1004.0, 1026.0),
            ("a", a1, 1025.0, 1026.0),
            ("b", b1, 1016.0, 1026.0),
        ];
        let mut trace = trace(&[("a", a0), ("b", b0)], &changes);
        trace.changes[2].0.resync = true;
        trace.changes[2].0.ops.insert(0, Op::Clear);
        trace.changes.swap(1, 2);
        let log = trace.run(Settings::default());
        let has_loop = trace.alarms(&log).iter().any(|it| it.witness.kind == Kind::Loop);
        let told = told(&trace, &log);
        assert_eq!(has_loop, a1 == "b", "{told}");
        assert!(has_loop || told == "safe safe safe safe", "{told}");
    }
}
