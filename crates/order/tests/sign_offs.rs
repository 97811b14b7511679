//! What ends a source and what doesn't: sign-offs in any order, silence, and administrators.

use hopcheck_model::{Change, Position, Seq, SwitchId};
use hopcheck_order::{Marks, Progress, Roster, Sequencer, Settings, Trust};

const NOW_US: u64 = 1_800_000_000_000_000;
const SWITCH: SwitchId = SwitchId(0);

/// Whether the switch is a source after this report.
fn report(sequencer: &mut Sequencer<()>, time_us: u64, last_seq: u64, sign_off: bool) -> bool {
    let progress = Progress { sign_off, ..Progress::new(SWITCH, time_us, Seq(last_seq)) };
    sequencer.handle_progress(&[progress], NOW_US);
    sequencer.sources() == [SWITCH]
}

fn sequencer() -> Sequencer<()> {
    Sequencer::new(Settings::default(), [Seq(3)], Position(3))
}

#[test]
fn only_a_later_report_makes_a_switch_a_source_again() {
    for (time_us, last_seq) in [(NOW_US + 1, 3), (NOW_US - 500, 4)] {
        let mut sequencer = sequencer();
        assert!(report(&mut sequencer, NOW_US - 900, 2, false));
        assert!(!report(&mut sequencer, NOW_US, 3, true));
        assert!(!report(&mut sequencer, NOW_US - 800, 3, false));
        assert!(report(&mut sequencer, time_us, last_seq, false));
    }
}

#[test]
fn a_sign_off_that_waits_for_a_change_is_not_replaced_by_an_earlier_report() {
    let mut sequencer = sequencer();
    report(&mut sequencer, NOW_US - 900, 4, false);
    assert!(report(&mut sequencer, NOW_US, 4, true));
    report(&mut sequencer, NOW_US - 800, 4, false);
    sequencer.handle_change(Change::new(SWITCH, Seq(4), Vec::new()), (), NOW_US);
    assert_eq!(sequencer.sources(), []);
}

#[test]
fn a_sign_off_dated_far_ahead_does_not_silence_the_switch_until_then() {
    let mut sequencer = sequencer();
    report(&mut sequencer, NOW_US + 3_600_000_000, 3, true);
    assert!(report(&mut sequencer, NOW_US + 1_000_000, 3, false));
}

#[test]
fn a_switch_that_has_signed_off_is_unsure_until_its_changes_are_placed() {
    let (mut sequencer, silent) = (sequencer(), SwitchId(1));
    sequencer.resume(Roster::new([SWITCH, silent], []), None, NOW_US);
    let time_us = Some(NOW_US as i64 - 900_000);
    sequencer.handle_change(
        Change { time_us, ..Change::new(SWITCH, Seq(4), Vec::new()) },
        (),
        NOW_US,
    );
    report(&mut sequencer, NOW_US, 4, true);
    assert!(sequencer.poll(NOW_US).is_none());
    assert_eq!(sequencer.sources(), [silent]);
    assert_eq!(Vec::from_iter(sequencer.unsure(NOW_US)), [(SWITCH, NOW_US - 900_001), (silent, 0)]);
    assert!(sequencer.poll(NOW_US + 1_000_000).is_some());
    assert_eq!(Vec::from_iter(sequencer.unsure(NOW_US)), [(silent, 0)]);
}

const HOUR_US: u64 = 3_600_000_000;

fn is_stale_at(sequencer: &mut Sequencer<()>, now_us: u64) -> bool {
    while sequencer.poll(now_us).is_some() {}
    sequencer.stale().any(|(switch, _)| switch == SWITCH)
}

/// The next leader, from what this one and those before it have stored.
fn successor(old: &mut Sequencer<()>, stored: &mut Roster, now_us: u64) -> Sequencer<()> {
    while let Some((page, switches)) = old.poll_roster() {
        stored.insert_page(page, switches);
    }
    let mut new = sequencer();
    new.resume(stored.clone(), None, now_us);
    new
}

fn trust(until_us: Option<u64>) -> Option<Trust> {
    Some(Trust { reason: "a test".into(), by: None, since_us: NOW_US, until_us })
}

#[test]
fn a_silent_source_stays_stale_under_every_leader_and_keeps_its_age() {
    let (mut sequencer, mut stored) = (sequencer(), Roster::default());
    report(&mut sequencer, NOW_US, 3, false);
    for hours in 1..4 {
        assert!(is_stale_at(&mut sequencer, NOW_US + hours * HOUR_US));
        assert_eq!(sequencer.stale_since_us(SWITCH), Some(NOW_US));
        sequencer = successor(&mut sequencer, &mut stored, NOW_US + hours * HOUR_US);
    }
}

#[test]
fn a_switch_is_vouched_for_until_the_stated_time() {
    let mut sequencer = sequencer();
    report(&mut sequencer, NOW_US, 3, false);
    sequencer.set_trust(SWITCH, trust(Some(NOW_US + HOUR_US)), NOW_US);
    let mut sequencer = successor(&mut sequencer, &mut Roster::default(), NOW_US);
    assert!(!is_stale_at(&mut sequencer, NOW_US + HOUR_US - 1));
    assert_eq!(sequencer.unsure(u64::MAX).count(), 0);
    assert!(is_stale_at(&mut sequencer, NOW_US + HOUR_US));
}

#[test]
fn a_retired_switch_is_no_source_until_it_reports_something_new() {
    let mut sequencer = sequencer();
    report(&mut sequencer, NOW_US - 900, 5, false);
    sequencer.set_trust(SWITCH, trust(None), NOW_US);
    let mut sequencer = successor(&mut sequencer, &mut Roster::default(), NOW_US);
    assert!(!report(&mut sequencer, NOW_US - 900, 5, false));
    assert!(report(&mut sequencer, NOW_US + 1, 5, false));
}

#[test]
fn the_end_of_a_file_signs_off_only_a_switch_that_reports_no_progress() {
    for has_agent in [false, true] {
        let mut sequencer = sequencer();
        if has_agent {
            report(&mut sequencer, NOW_US - 900, 3, false);
        }
        let change = Change::new(SWITCH, Seq(4), Vec::new());
        sequencer.handle_change(Change { time_us: Some(NOW_US as i64), ..change }, (), NOW_US);
        sequencer.handle_progress(&[Progress::end_of_input(SWITCH, Seq(4))], NOW_US);
        assert_eq!(is_stale_at(&mut sequencer, NOW_US + HOUR_US), has_agent);
    }
}

#[test]
fn a_sign_off_that_a_leader_died_with_reaches_the_next_but_never_ends_a_later_session() {
    let (mut sequencer, mut stored, mut marks) = (sequencer(), Roster::default(), Marks::default());
    report(&mut sequencer, NOW_US - 900, 3, false);
    marks.insert(Progress { sign_off: true, ..Progress::new(SWITCH, NOW_US - 500, Seq(3)) });
    marks.take();
    marks.forget(SWITCH);
    for sources in [vec![], vec![SWITCH]] {
        sequencer = successor(&mut sequencer, &mut stored, NOW_US);
        marks.resend_all();
        sequencer.handle_progress(&marks.take(), NOW_US);
        assert_eq!(sequencer.sources(), sources);
        assert!(report(&mut sequencer, NOW_US, 3, false));
    }
}

#[test]
fn a_switch_stays_stale_until_its_late_report_has_a_position() {
    for sign_off in [false, true] {
        // A new leader waits for another source first.
        let mut sequencer = sequencer();
        sequencer.resume(Roster::new([SWITCH, SwitchId(1)], []), None, NOW_US);
        let change = Change::new(SWITCH, Seq(4), Vec::new());
        let time_us = Some(NOW_US as i64 - 2_000_000);
        sequencer.handle_change(Change { time_us, ..change }, (), NOW_US);
        report(&mut sequencer, NOW_US, 4, sign_off);
        assert!(is_stale_at(&mut sequencer, NOW_US + 20_000));
        assert_eq!(sequencer.placed_seq(SWITCH), Seq(3));
        let progress = Progress { sign_off, ..Progress::new(SWITCH, NOW_US + 500_000, Seq(4)) };
        sequencer.handle_progress(&[progress], NOW_US + 500_000);
        assert!(!is_stale_at(&mut sequencer, NOW_US + 500_000));
    }
}

#[test]
fn a_switch_whose_last_report_was_lost_with_the_leader_is_a_source_again() {
    for retired in [false, true] {
        let mut old = sequencer();
        report(&mut old, NOW_US - 900, 3, false);
        let change = || Change::new(SWITCH, Seq(4), Vec::new());
        old.handle_change(change(), (), NOW_US);
        assert!(!report(&mut old, NOW_US, 4, true));
        if retired {
            let reason = String::new();
            let trust = Trust { reason, by: None, since_us: NOW_US, until_us: None };
            old.set_trust(SWITCH, Some(trust), NOW_US);
        }
        // The roster was logged, and the change wasn't.
        let mut new = successor(&mut old, &mut Roster::default(), NOW_US);
        assert_eq!(is_stale_at(&mut new, NOW_US + 20_000), !retired);
        new.handle_change(change(), (), NOW_US + 30_000);
        assert!(!is_stale_at(&mut new, NOW_US + 1_000_000));
        assert_eq!((new.placed_seq(SWITCH), new.sources()), (Seq(4), vec![]));
    }
}

#[test]
fn an_administrators_word_says_nothing_of_the_silence_before_it() {
    for until_us in [None, Some(NOW_US + 2 * HOUR_US)] {
        let mut sequencer = sequencer();
        report(&mut sequencer, NOW_US, 3, false);
        sequencer.set_trust(SWITCH, trust(until_us), NOW_US + HOUR_US);
        let (_, gaps) = sequencer.poll_gaps().unwrap();
        let gaps = gaps.silences;
        assert!(gaps[0].known_us == NOW_US && gaps[0].until_us > NOW_US + HOUR_US - 100_000);
    }
}
