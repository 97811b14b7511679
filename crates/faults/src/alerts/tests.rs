use hopcheck_ledger::{Base, Head};

use super::*;
use crate::register::id_of;
use crate::register::tests::{a_loop, at, network};
use crate::{Alarms, stored};

/// Sends what is due at a time, with the log at a position, and returns whether each alert fires.
fn send(outbox: &mut Outbox, register: &Register, (now_ms, stored): (u64, u64)) -> Vec<bool> {
    // Alarms that have read past every fault answer for none.
    let read =
        serde_json::json!({"base": Base::default(), "through": 99, "deferred": {"through": 99}});
    let alarms: Alarms = serde_json::from_value(read).unwrap();
    let mut register = register.clone();
    register.note_ages(&network());
    let register = &register;
    let (alarms, stored, waivers, blind_spots) = (&alarms, Position(stored), &[][..], &[][..]);
    outbox.handle_settings(&["w".into()], now_ms);
    outbox.update(&Situation {
        register,
        alarms,
        waivers,
        blind_spots,
        accepted: &[],
        placed: Default::default(),
        unmodelled: None,
        stored,
        after_ms: 10,
        now_ms,
    });
    let Some(due) = outbox.poll_notification("w", now_ms) else { return Vec::new() };
    let fires = due.alerts.iter().map(|alert| alert.1.is_none()).collect();
    outbox.handle_sent("w");
    fires
}

const LATER: (u64, u64) = (10, 0);

#[test]
fn an_alert_outlasts_clearings_that_no_audit_has_confirmed() {
    let (fault, mut register, outbox) = (a_loop(), Register::default(), &mut Outbox::default());
    register.sight(&fault, &at(1), None);
    assert_eq!(send(outbox, &register, LATER), [true]);
    for position in [2, 4] {
        register.sight(&fault, &at(position - 1), None);
        register.clear(&id_of(&fault), &at(position));
        assert!(send(outbox, &register, LATER).is_empty() && outbox.awaits_an_audit());
    }
    register.audited = Some(Position(4));
    assert_eq!(send(outbox, &register, LATER), [false]);
    assert!(send(outbox, &register, LATER).is_empty() && !outbox.awaits_an_audit());
}

#[test]
fn an_alert_is_resolved_by_a_new_base_unless_that_has_the_fault_too() {
    for (faults, sent) in [(&[][..], &[false][..]), (&[a_loop()], &[])] {
        let (mut register, outbox) = (Register::default(), &mut Outbox::default());
        register.sight(&a_loop(), &at(0), None);
        assert_eq!(send(outbox, &register, LATER), [true]);
        register = register.rebased(Base::Done { load: 2 }, 0);
        assert!(send(outbox, &register, LATER).is_empty());
        register.take_audit(faults, &[], &at(0), None);
        register.audited = Some(Position(0));
        assert_eq!(send(outbox, &register, LATER), sent);
        assert_eq!(outbox.alerts.len(), faults.len());
    }
}

#[test]
fn a_fault_pages_only_once_the_tracker_has_seen_it_last() {
    let (mut register, outbox) = (Register::default(), &mut Outbox::default());
    register.sight(&a_loop(), &at(1), None);
    assert!(send(outbox, &register, (9, 0)).is_empty());
    assert!(send(outbox, &register, (1000, 5)).is_empty());
    register.through_ms = 10;
    assert_eq!(send(outbox, &register, (1000, 5)), [true]);
}

#[test]
fn an_alert_that_an_older_release_fired_is_not_sent_again_but_is_resolved() {
    let mut register = Register::default();
    register.sight(&a_loop(), &at(1), None);
    let mut old = serde_json::to_value(&register).unwrap();
    let record = &mut old["open"][id_of(&a_loop()).as_str()];
    record.as_object_mut().unwrap().retain(|key, _| key != "meant" && key != "age");
    record["firing"] = true.into();
    for bytes in [[&[1], old.to_string().as_bytes()].concat(), stored::encode(&old)] {
        let mut register: Register = stored::decode(&bytes).unwrap();
        let outbox = &mut Outbox::inherited(&register, &["w".into()]);
        assert!(send(outbox, &register, LATER).is_empty());
        register.take_audit(&[], &[], &at(2), None);
        register.audited = Some(Position(2));
        assert_eq!(send(outbox, &register, LATER), [false]);
    }
}

fn blind(number: usize) -> Alert {
    Alert::of_blind_spot(&format!("s{number}"), "", 0)
}

/// Takes every post that is due, and returns each one's status, alerts and truncated alerts.
fn drain(outbox: &mut Outbox, url: &str) -> Vec<(bool, usize, usize)> {
    let post = || {
        let due = outbox.poll_notification(url, 0)?;
        outbox.handle_sent(url);
        Some((due.for_receiver()["status"] == "firing", due.alerts.len(), due.left_out))
    };
    std::iter::from_fn(post).collect()
}

#[test]
fn a_group_too_large_for_a_post_is_firing_in_each_until_none_of_it_fires() {
    let outbox = &mut Outbox::default();
    outbox.handle_settings(&["w".into()], 0);
    (0..600).for_each(|number| _ = outbox.fire(blind(number)));
    assert_eq!(drain(outbox, "w"), [(true, 500, 100); 2]);
    while outbox.alerts.len() > 1 {
        let (_, Entry { alert, .. }) = outbox.alerts.pop_last().unwrap();
        current(&mut outbox.webhooks).for_each(|it| it.owe_end(alert.clone(), 0));
    }
    assert_eq!(drain(outbox, "w"), [(true, 500, 0), (true, 101, 0)]);
    outbox.handle_settings(&[], 0);
    assert_eq!(drain(outbox, "w"), [(false, 1, 0)]);
}

#[test]
fn a_receiver_under_a_new_url_hears_last_that_its_alerts_fire() {
    let outbox = &mut Outbox::default();
    outbox.handle_settings(&["old".into()], 0);
    outbox.fire(blind(0));
    outbox.handle_settings(&["new".into()], 0);
    assert!(outbox.poll_notification("new", 0).is_some());
    assert_eq!(drain(outbox, "old"), [(false, 1, 0)]);
    outbox.handle_sent("new");
    assert_eq!(drain(outbox, "new"), [(true, 1, 0)]);
}

#[test]
fn a_former_webhook_is_owed_its_ends_by_the_next_leader_for_a_day() {
    let mut outbox = Outbox::default();
    outbox.handle_settings(&["w".into()], 0);
    outbox.fire(blind(0));
    outbox.handle_settings(&[], 0);
    let mut outbox: Outbox = stored::decode(&stored::encode(&outbox)).unwrap();
    outbox.handle_settings(&[], FORMER_MS - 1);
    assert_eq!(drain(&mut outbox.clone(), "w"), [(false, 1, 0)]);
    outbox.handle_settings(&[], FORMER_MS);
    assert_eq!(outbox.addressees().count(), 0);
}

#[test]
fn the_outbox_of_release_0_5_0_keeps_what_fires_and_what_is_owed() {
    let entries = [(None, false), (None, true), (Some(7), true)].into_iter().enumerate();
    let entries = entries.map(|(number, (ended_ms, is_due)): (_, (Option<u64>, _))| {
        let (alert, over) = (blind(number), ended_ms.map(|it| (it, 3)));
        let entry =
            serde_json::json!({"alert": alert, "over": over, "ended_ms": ended_ms, "is_due": is_due});
        (alert.fingerprint(), entry)
    });
    let old = serde_json::json!({"webhook": "w", "alerts": BTreeMap::from_iter(entries)});
    let mut outbox: Outbox = stored::decode(&stored::encode(&old)).unwrap();
    outbox.handle_settings(&["w".into()], 8);
    assert_eq!(Vec::from_iter(outbox.addressees().map(|it| it.owed)), [2]);
    let mut due = outbox.poll_notification("w", 8).unwrap().alerts;
    due.sort_by_key(|it| it.0.labels["switch"].clone());
    assert_eq!(due, [(blind(0), None), (blind(1), None), (blind(2), Some(7))]);
}

#[test]
fn a_new_leader_pages_for_no_backlog_that_it_has_not_had_time_for_and_ends_none_that_stands() {
    let mut alarms = Alarms::default();
    alarms.handle_progress(&Head { stored: Position(5), ..Head::default() }, 0);
    let fires = |outbox: &mut Outbox, now_ms| {
        outbox.update(&Situation {
            register: &Register::default(),
            alarms: &alarms,
            waivers: &[],
            blind_spots: &[],
            accepted: &[],
            placed: Default::default(),
            unmodelled: None,
            stored: Position(5),
            after_ms: 0,
            now_ms,
        });
        outbox.alerts.contains_key(&Alert::of_backlog(0).fingerprint())
    };
    let mut outbox = Outbox::default();
    assert!(!fires(&mut outbox, 300_000) && !fires(&mut outbox, 359_000));
    assert!(fires(&mut outbox, 360_000));
    let stored = serde_json::to_string(&outbox).unwrap();
    assert!(fires(&mut serde_json::from_str(&stored).unwrap(), 361_000));
}

#[test]
fn a_blind_spot_is_as_old_as_the_leaders_have_seen_it_whatever_its_own_date() {
    let fires = |outbox: &mut Outbox, now_ms: u64, since_ms: Option<u64>| {
        let spot = |since_ms: u64| {
            let own = serde_json::json!({"switch": "s0", "cause": "stale", "since_us": since_ms * 1000, "why": ""});
            serde_json::from_value(own).unwrap()
        };
        outbox.update(&Situation {
            register: &Register::default(),
            alarms: &Alarms::default(),
            waivers: &[],
            accepted: &[],
            placed: Default::default(),
            blind_spots: &Vec::from_iter(since_ms.map(spot)),
            unmodelled: None,
            stored: Position(0),
            after_ms: 10_000,
            now_ms,
        });
        !outbox.alerts.is_empty()
    };
    // Its date moves along, or is an hour ahead. Every third second has a new leader.
    for ahead_ms in [0, 3_600_000] {
        let (mut outbox, mut stored) = (Outbox::default(), Outbox::default());
        for second in 0..20 {
            let now_ms = 100_000 + second * 1000;
            assert_eq!(
                fires(&mut outbox, now_ms, Some(now_ms + ahead_ms)),
                second >= 10,
                "{second}"
            );
            if outbox.has_news_for(&stored) {
                stored = stored::decode(&stored::encode(&outbox)).unwrap();
            }
            if second % 3 == 2 {
                outbox = stored.clone();
            }
        }
        assert!(!fires(&mut outbox, 130_000, None) && !fires(&mut outbox, 131_000, Some(0)));
    }
}

/// Whether the alert fires, if a post is due.
fn post(outbox: &mut Outbox) -> Option<bool> {
    let due = outbox.poll_notification("w", 1)?;
    outbox.handle_sent("w");
    Some(due.alerts[0].1.is_none())
}

/// The former leader may have been paused just before it posted what it had stored.
#[test]
fn news_that_a_former_leader_may_post_late_is_put_right() {
    for (is_firing, has_turned) in [(true, true), (false, true), (true, false), (false, false)] {
        let (alert, mut outbox) = (Alert::of_backlog(0), Outbox::default());
        outbox.handle_settings(&["w".into()], 0);
        let tell = |outbox: &mut Outbox, is_firing: bool| match is_firing {
            true => _ = outbox.fire(alert.clone()),
            false => {
                outbox.alerts.clear();
                current(&mut outbox.webhooks).for_each(|it| it.owe_end(alert.clone(), 1));
            }
        };
        tell(&mut outbox, is_firing != has_turned);
        let next: &mut Outbox = &mut stored::decode(&stored::encode(&outbox)).unwrap();
        next.led_ms = Some(0);
        assert_eq!(post(next), Some(is_firing != has_turned));
        if has_turned {
            tell(next, is_firing);
            assert_eq!(post(next), Some(is_firing));
        }
        for (now_ms, is_due) in [(0, false), (60_000, has_turned), (120_000, false)] {
            next.repeat(now_ms);
            assert_eq!(post(next), is_due.then_some(is_firing), "at {now_ms}");
        }
    }
}

/// A leader stores an alert's end, and is paused before it posts that. The alert fires again under
/// its successor. The old post arrives after `meanwhile`. Returns whether the receiver is put right.
fn is_late_end_overruled(meanwhile: fn(&mut Outbox)) -> bool {
    let (alert, outbox) = (Alert::of_backlog(0), &mut Outbox::default());
    outbox.handle_settings(&["w".into()], 0);
    current(&mut outbox.webhooks).for_each(|it| it.owe_end(alert.clone(), 1));
    fail_over(outbox);
    assert_eq!(post(outbox), Some(false));
    outbox.fire(alert);
    assert_eq!(post(outbox), Some(true));
    meanwhile(outbox);
    outbox.repeat(120_000);
    post(outbox) == Some(true)
}

fn fail_over(outbox: &mut Outbox) {
    *outbox = stored::decode(&stored::encode(outbox)).unwrap();
    outbox.led_ms = Some(0);
}

#[test]
#[should_panic = "the receiver takes it for resolved"]
fn known_issue_so_is_a_post_that_comes_after_a_second_failover() {
    assert!(is_late_end_overruled(|_| ()));
    assert!(is_late_end_overruled(fail_over), "the receiver takes it for resolved");
}

#[test]
#[should_panic = "the receiver takes it for resolved"]
fn known_issue_and_one_that_comes_after_the_repeat() {
    let repeat = |outbox: &mut Outbox| {
        outbox.repeat(60_000);
        assert_eq!(post(outbox), Some(true));
    };
    assert!(is_late_end_overruled(repeat), "the receiver takes it for resolved");
}
