//! Times, gaps and resyncs, with no controller.

mod pending;
mod random;
mod scene;
mod turns;

use hopcheck_model::{Tables, limits};

use self::scene::*;
use super::backlog::MOST_WAITING_OPS;
use super::*;
use crate::doubts::Doubt;

fn unchecked() -> [Vec<Op>; 2] {
    [vec![Doubt::Unseen.begin()], vec![Doubt::Unseen.end()]]
}

fn observe_at(scene: &mut Scene, time_us: i64, ops: Vec<Op>) {
    scene.now_us = time_us - 100;
    scene.observe(ops, false);
}

fn times(changes: &[Change]) -> Vec<i64> {
    changes.iter().filter_map(|it| it.time_us).collect()
}

#[test]
fn a_brief_fault_during_a_reading_is_reported_at_its_own_time() {
    let mut scene = Scene::new();
    scene.reporter.handle_reading_due();
    assert!(scene.reporter.poll_fetch().is_some());
    observe_at(&mut scene, 1000, vec![deleted(0)]);
    observe_at(&mut scene, 2000, vec![added(0)]);
    assert!(scene.sent().is_empty() && scene.reporter.progress().unwrap().time_us < 1000);
    scene.reporter.handle_read(Seq(1), &[], true, 2000);
    assert_eq!(scene.settle(), [[deleted(0)], [added(0)]]);
    assert_eq!(times(&scene.log[1..]), [1001, 2001]);
}

#[test]
fn progress_stays_before_a_span_and_never_goes_back_for_one() {
    let mut scene = Scene::new();
    observe_at(&mut scene, 10_000, Vec::new());
    // The second is read with the first, and the third is found by a poll.
    for (number, time_us, earliest_us) in
        [(1, 40_000, 12_000), (2, 41_000, 12_000), (3, 50_000, 5000)]
    {
        let (span_us, ops) = ((time_us - earliest_us) as u32, vec![added(number)]);
        scene.reporter.handle_observed(Observed { time_us, span_us, ops, ..Observed::default() });
        // Settling would add word that nothing more has happened, which lets progress go on.
        scene.sent().into_iter().for_each(|it| assert!(scene.deliver(it)));
        assert_eq!(scene.log.last().unwrap().ops, [added(number)]);
        assert_eq!(scene.log.last().unwrap().earliest_us(), Some(earliest_us));
        assert_eq!(scene.reporter.progress().unwrap().time_us, 11_999);
    }
    observe_at(&mut scene, 60_000, Vec::new());
    scene.settle();
    assert_eq!(scene.reporter.progress().unwrap().time_us, 60_000);
}

#[test]
fn each_resync_ends_the_local_prefixes_that_a_restore_may_have_brought_back() {
    let (mut scene, end) = (Scene::new(), Op::DeleteLocal { id: "default 10.0.0.9/32".into() });
    scene.write(end.clone());
    assert_eq!(scene.settle(), [[end.clone()]]);
    scene.reporter.handle_resync_needed();
    assert!(scene.settle()[0].contains(&end));
}

#[test]
fn a_resync_skips_a_report_that_is_held() {
    let mut scene = Scene::new();
    scene.write(added(1));
    assert_eq!(scene.sent()[0].1.seq, Seq(2));
    scene.reporter.handle_resync_needed();
    scene.settle();
    let resync = &scene.log[1];
    assert!(resync.may_skip() && resync.seq == Seq(3) && resync.ops.last() == Some(&claim()));
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn after_a_restore_the_resync_skips_what_was_lost() {
    let mut scene = Scene::new();
    scene.write(added(1));
    scene.settle();
    scene.log.pop();
    scene.write(added(2));
    scene.settle();
    assert!(scene.log[1].may_skip() && scene.log[1].seq == Seq(3));
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn a_resync_that_is_dated_before_a_backlog_is_followed_by_a_review() {
    let mut scene = Scene::new();
    scene.write(added(1));
    scene.reporter.handle_resync_needed();
    let mut sent = scene.sent();
    assert!(sent[0].1.resync && sent[0].1.time_us < Some(scene.now_us));
    while !sent.is_empty() {
        sent.drain(..).for_each(|it| assert!(scene.deliver(it)));
        while let Some((id, change)) = scene.reporter.poll_change() {
            sent.push((id, change.clone()));
        }
    }
    assert!(scene.reporter.poll_fetch().is_some_and(|it| it.asks_if_blind));
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn a_review_that_falls_due_before_the_first_resync_is_recorded_follows_it() {
    let mut scene = Scene::unreported();
    scene.reporter.handle_review_due();
    assert!(scene.reporter.poll_fetch().is_none());
    scene.write(added(0));
    let resync = scene.sent().remove(0);
    assert!(resync.1.resync && scene.deliver(resync));
    assert!(scene.reporter.poll_fetch().is_some_and(|it| it.asks_if_blind));
    scene.reporter.handle_read(Seq(1), &[], true, 0);
    assert!(scene.reporter.poll_fetch().is_none());
}

#[test]
fn changes_that_had_to_be_merged_are_called_unchecked() {
    let mut scene = Scene::new();
    scene.now_us = 900;
    for number in 1..=MOST_WAITING_OPS as u32 / 2 + 2 {
        [added(number), deleted(number)].into_iter().for_each(|it| scene.write(it));
    }
    scene.write(added(1));
    let reports = scene.settle();
    assert_eq!(reports[..2], unchecked());
    assert_eq!(reports[2], [added(3)], "only the difference follows");
    assert!(scene.log[1].meta.is_some());
    assert_eq!(times(&scene.log[1..4]), [1000, 1401, 1402]);
    assert_eq!(reports.len(), 3 + MOST_WAITING_OPS);
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn the_time_that_no_agent_saw_is_unchecked_until_the_resync() {
    let mut scene = Scene::unreported();
    scene.reporter.handle_unseen_since(100);
    observe_at(&mut scene, 500, vec![added(0)]);
    assert_eq!(scene.reporter.progress(), Some(SentThrough { time_us: 99, seq: Seq(0) }));
    assert_eq!(scene.settle()[..2], unchecked());
    assert_eq!(times(&scene.log), [100, 501, 502]);
    assert!(scene.log[2].resync);
}

#[test]
fn no_progress_vouches_for_the_time_before_that_if_it_may_have_been_longer() {
    let mut scene = Scene::unreported();
    scene.reporter.handle_unseen_at_least_since(100);
    observe_at(&mut scene, 500, vec![added(0)]);
    assert_eq!(scene.reporter.progress(), None);
    assert_eq!(scene.settle()[..2], unchecked());
    assert_eq!(scene.reporter.progress().map(|it| it.seq), Some(Seq(3)));
}

#[test]
fn a_resync_that_is_refused_after_a_gap_is_sent_again() {
    let mut scene = Scene::unreported();
    scene.reporter.handle_unseen_since(100);
    observe_at(&mut scene, 500, vec![added(0)]);
    for _ in 0..2 {
        let [gap] = scene.sent().try_into().expect("the claim waits for the reports before it");
        assert!(!gap.1.resync && scene.deliver(gap));
    }
    let (resync, _) = scene.sent().remove(0);
    scene.reporter.handle_refused(resync);
    assert_eq!(scene.settle()[..2], unchecked());
    assert!(scene.log[4].may_skip());
}

#[test]
fn a_resync_that_is_too_large_for_a_line_goes_in_pieces_under_a_rule() {
    const OP_BYTES: usize = 1 << 16;
    let reporter = reporter(Seq(0), Mirror::new(Tables::default(), 0), OP_BYTES);
    let mut scene = Scene { reporter, ..Scene::unreported() };
    let interfaces = serde_json::from_str(r#"[{"name": "lo"}]"#).unwrap();
    let ops = Vec::from_iter((0..2000).map(added).chain([Op::SetInterfaces(interfaces)]));
    scene.observe(ops.clone(), false);
    scene.settle();
    let changes = &scene.log;
    assert!(changes[0].is_an_agents_resync() && changes[0].may_skip());
    assert!(changes[0].ops.contains(&claim()) && changes[1..].iter().all(|it| !it.resync));
    let mut recorded = Tables::default();
    for (place, change) in changes.iter().enumerate() {
        assert!(change.ops.len() * OP_BYTES < limits::LINE_BYTES);
        change.ops.iter().for_each(|op| recorded.apply(op));
        assert_eq!(recorded.unmodelled.is_empty(), place == changes.len() - 1);
    }
    assert_eq!(recorded, Tables::from_iter(&ops));
}

#[test]
fn progress_does_not_pass_the_end_of_a_rule_until_the_tables_under_it_are_sent() {
    let mut scene = Scene::unreported();
    observe_at(&mut scene, 10, vec![Doubt::Zebra.begin()]);
    scene.sent().into_iter().for_each(|it| assert!(scene.deliver(it)));
    observe_at(&mut scene, 5000, vec![Doubt::Zebra.end()]);
    observe_at(&mut scene, 5000, vec![added(0)]);
    let [end] = scene.sent().try_into().unwrap();
    assert!(scene.reporter.progress().unwrap().time_us < 100);
    scene.deliver(end);
    assert!(scene.sent()[0].1.resync);
    assert!(matches!(
        scene.reporter.progress(),
        Some(SentThrough { time_us: 5000.., seq: Seq(3) })
    ));
}

#[test]
fn progress_goes_on_while_a_report_is_under_way() {
    let mut scene = Scene::new();
    scene.write(added(1));
    assert_eq!(scene.sent().len(), 1);
    observe_at(&mut scene, 5000, Vec::new());
    assert!(scene.sent().is_empty());
    assert_eq!(scene.reporter.progress().unwrap().time_us, 5000, "all other switches wait for it");
}

#[test]
fn a_held_typo_is_not_followed() {
    let mut scene = Scene::new();
    scene.reporter.handle_held(Seq(1 << 62));
    scene.write(added(1));
    assert_eq!(scene.sent()[0].1.seq, Seq(2));
}
