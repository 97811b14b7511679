//! How the agent and the gate take turns at the switch's `seq`s.

use super::*;

/// The first of three changes is under way.
fn in_a_burst() -> (Scene, (u64, Change)) {
    let mut scene = Scene::new();
    scene.write(added(1));
    let [first] = scene.sent().try_into().unwrap();
    assert_eq!(scene.reporter.poll_lookup(), None, "it holds up no other");
    (2..4).for_each(|it| scene.write(added(it)));
    assert!(scene.sent().is_empty() && !scene.reporter.is_quiet());
    assert_eq!([scene.reporter.poll_lookup(), scene.reporter.poll_lookup()], [Some(first.0), None]);
    (scene, first)
}

#[test]
fn a_burst_goes_on_once_its_first_seq_is_found_free() {
    for (last_seq, followers) in [(1, 2), (2, 0)] {
        let (mut scene, (first, _)) = in_a_burst();
        scene.reporter.handle_lookup(first, Seq(last_seq));
        assert_eq!(scene.sent().len(), followers);
    }
}

#[test]
fn beside_a_controller_a_burst_takes_one_reading_and_keeps_the_gate_closed() {
    let mut scene = Scene::new();
    for round in [10, 20] {
        scene.gate(&[added(round), deny("ban", 5, round)]);
        let readings = scene.readings;
        (1..=5).for_each(|it| scene.write(added(round + it)));
        let [first] = scene.sent().try_into().expect("it goes alone");
        assert!(scene.deliver(first) && !scene.reporter.is_quiet());
        let rest = scene.sent();
        assert_eq!(rest.len(), 4, "the others don't wait for each other");
        assert_eq!(scene.readings, readings + 1);
        scene.observe(Vec::new(), false);
        assert!(scene.sent().is_empty() && !scene.reporter.is_quiet());
        rest.into_iter().for_each(|it| assert!(scene.deliver(it)));
        scene.settle();
    }
}

#[test]
fn a_lone_report_that_meets_a_gated_change_is_sent_again_as_it_was() {
    let (mut scene, first) = in_a_burst();
    let gated = scene.gate(&[added(9)]);
    assert!(scene.reporter.installed() < gated);
    assert!(!scene.deliver(first.clone()));
    assert_eq!(scene.settle(), [[added(1)], [added(2)], [added(3)]]);
    assert_eq!(scene.log[2], Change { seq: gated.next(), ..first.1 });
    assert!(scene.reporter.installed() < gated);
}

#[test]
fn one_that_writes_the_gated_key_gives_way_to_a_resync() {
    let (mut scene, first) = in_a_burst();
    let gated = route(1, Some(hopcheck_model::Action::Deny));
    scene.gate(std::slice::from_ref(&gated));
    scene.deliver(first);
    let reports = scene.settle();
    assert!(reports[..2] == unchecked() && reports[2][0] == Op::Clear);
    scene.router.apply(&gated);
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn a_change_that_bypasses_the_gate_amid_a_burst_is_mended_by_a_resync() {
    let (mut scene, first) = in_a_burst();
    scene.deliver(first);
    scene.gate(&[added(9)]);
    let recorded = Vec::from_iter(scene.sent().into_iter().map(|it| scene.deliver(it)));
    assert_eq!(recorded, [false, true]);
    scene.settle();
    scene.router.apply(&added(9));
    assert_eq!(scene.record(), scene.router);
}

#[test]
fn anothers_report_or_clear_is_mended_by_a_resync_with_no_complaint() {
    for (ops, time_us) in [(vec![Op::Clear], None), (vec![deleted(0), added(7)], Some(1))] {
        let mut scene = Scene::new();
        scene.gate(&ops);
        scene.log[1].time_us = time_us;
        scene.settle();
        assert_eq!(scene.record(), scene.router);
        assert!(scene.wait().is_empty() && scene.flagged() == 0);
    }
}

#[test]
fn progress_names_no_report_behind_a_lone_one_since_a_refusal_would_renumber_them() {
    let mut scene = Scene::new();
    scene.gate(&[added(1)]);
    scene.settle();
    scene.now_us += WITHIN_US;
    scene.write(added(2));
    let [(_, lone)] = scene.sent().try_into().expect("the correction waits");
    let (time_us, seq) = (lone.time_us.unwrap(), lone.seq);
    assert_eq!(scene.reporter.progress(), Some(SentThrough { time_us, seq }));
}

#[test]
fn a_change_is_left_behind_only_once_the_report_that_overwrites_it_is_recorded() {
    for rival in [added(9), deleted(1)] {
        let mut scene = Scene::new();
        let gated = scene.gate(&[route(1, Some(hopcheck_model::Action::Deny))]);
        scene.write(added(1));
        let [lone] = scene.sent().try_into().unwrap();
        scene.gate(&[rival]);
        assert!(!scene.deliver(lone) && scene.reporter.installed() < gated);
        let [again] = scene.sent().try_into().unwrap();
        assert!(scene.reporter.installed() < gated && scene.deliver(again));
        scene.settle();
        assert!(scene.reporter.installed() >= gated);
    }
}

#[test]
fn the_time_from_a_refused_report_to_the_resync_is_unchecked() {
    let (mut scene, first) = in_a_burst();
    scene.deliver(first);
    scene.gate(&[added(9)]);
    let sent = scene.sent();
    let refused_us = sent[0].1.time_us;
    sent.into_iter().for_each(|it| _ = scene.deliver(it));
    let before = scene.log.len();
    assert_eq!(scene.settle()[..2], unchecked());
    assert_eq!(scene.log[before].time_us, refused_us);
}
