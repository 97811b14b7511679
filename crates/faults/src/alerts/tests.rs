mod managers;

use std::collections::BTreeSet;

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_ledger::Base;
use serde_json::json;

use super::*;
use crate::{Paging, stored};

/// What a round knows, with nothing in the way of a page.
fn update(
    outbox: &mut Outbox,
    paging: &Paging,
    unswept_ms: Option<u64>,
    spots: &[BlindSpot],
    now_ms: u64,
) {
    let register = &Register::default();
    outbox.update(&Situation {
        unswept_ms,
        blind_spots: spots,
        ..situation(paging, register, now_ms)
    });
}

fn situation<'a>(paging: &'a Paging, register: &'a Register, now_ms: u64) -> Situation<'a> {
    Situation {
        paging,
        network: None,
        unswept_ms: None,
        register,
        waivers: &[],
        windows: &[],
        accepted: &[],
        placed: Position(0),
        blind_spots: &[],
        unmodelled: None,
        stored: Position(0),
        after_ms: 10_000,
        now_ms,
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
    (0..600).for_each(|number| outbox.begin(blind(number)));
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
    outbox.begin(blind(0));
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
    outbox.begin(blind(0));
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
fn an_overdue_sweep_is_a_warning_that_only_a_sweep_ends() {
    let fires = |outbox: &mut Outbox, paging: &Paging, unswept_ms, now_ms| {
        update(outbox, paging, unswept_ms, &[], now_ms);
        outbox.firing().any(|it| it.name() == "HopcheckUnchecked" && !it.is_critical())
    };
    let (outbox, mut paging) = (&mut Outbox::default(), Paging::default());
    for (now_ms, is_due) in [(299_000, false), (300_000, false), (310_000, true)] {
        assert_eq!(fires(outbox, &paging, Some(0), now_ms), is_due, "at {now_ms}");
    }
    fail_over(outbox);
    assert!(fires(outbox, &paging, Some(311_000), 311_000));
    paging.swept = Some((Base::Empty, Position(0)));
    assert!(!fires(outbox, &paging, None, 312_000));
}

#[test]
fn a_receiver_is_told_what_all_alerts_of_a_post_share() {
    let outbox = &mut Outbox::default();
    outbox.handle_settings(&["w".into()], 0);
    (0..2).for_each(|number| outbox.begin(blind(number)));
    let post = outbox.poll_notification("w", 0).unwrap().for_receiver();
    let labels = serde_json::json!({"alertname": "HopcheckBlindSpot", "severity": "critical"});
    assert_eq!(post["commonLabels"], labels);
    assert_eq!(post["commonAnnotations"], serde_json::json!({"why": ""}));
}

#[test]
fn a_blind_spot_is_as_old_as_the_leaders_have_seen_it_whatever_its_own_date() {
    let fires = |outbox: &mut Outbox, now_ms: u64, since_ms: Option<u64>| {
        let spot = |since_ms: u64| {
            let own = serde_json::json!({"switch": "s0", "cause": "stale", "since_us": since_ms * 1000, "why": ""});
            serde_json::from_value(own).unwrap()
        };
        update(outbox, &Paging::default(), None, &Vec::from_iter(since_ms.map(spot)), now_ms);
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
    Some(due.alerts.last()?.1.is_none())
}

fn fail_over(outbox: &mut Outbox) {
    *outbox = stored::decode(&stored::encode(outbox)).unwrap();
}

/// A paused leader's post may arrive at any time, whichever leaders and repeats have come since.
#[test]
fn a_receiver_hears_each_group_whole_every_five_minutes_until_a_day_after_its_last_alert() {
    const MINUTE_MS: u64 = 60_000;
    for (is_firing, failovers) in [true, false].into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        let outbox = &mut Outbox::default();
        outbox.handle_settings(&["w".into()], 0);
        current(&mut outbox.webhooks).for_each(|it| it.owe_end(blind(0), 0));
        if is_firing {
            outbox.begin(blind(0));
        }
        assert_eq!(post(outbox), Some(is_firing));
        (0..failovers).for_each(|_| fail_over(outbox));
        for minute in 0..25 * 60 {
            outbox.repeat(minute * MINUTE_MS);
            let is_due = minute > 0 && minute % 5 == 0 && (is_firing || minute < 24 * 60);
            assert_eq!(post(outbox), is_due.then_some(is_firing), "in minute {minute}");
        }
    }
}

fn unsynced(switch: &str) -> BlindSpot {
    BlindSpot {
        switch: switch.into(),
        why: String::new(),
        cause: BlindCause::Restored,
        since_us: 0,
        known_us: None,
        keeps_its_lag: false,
    }
}

/// Takes every post that is due, and returns the faults and the switches that they have firing.
fn paged(outbox: &mut Outbox) -> Vec<String> {
    let mut all = BTreeSet::new();
    while let Some(due) = outbox.poll_notification("w", 0) {
        let firing = due.alerts.iter().filter(|it| it.1.is_none());
        all.extend(firing.filter_map(|it| it.0.fault().or(it.0.blind_switch())).map(String::from));
        outbox.handle_sent("w");
    }
    all.into_iter().collect()
}

/// All have one root cause, and blame one step.
fn outage(severity: &str, destinations: &str) -> Alert {
    let labels = json!({"alertname": "HopcheckFault", "fault": "f", "severity": severity});
    let about = json!({"destinations": destinations});
    let alert = json!({"labels": labels, "annotations": about, "starts_ms": 0, "position": 8});
    serde_json::from_value(alert).unwrap()
}

#[test]
fn no_outage_takes_the_labels_of_another_that_still_fires() {
    let (older, newer) = (outage("critical", "a").apart(Position(8)), outage("critical", "b"));
    for warning in [None, Some(outage("warning", "b"))] {
        let (outbox, paging) = (&mut Outbox::default(), &mut Paging::default());
        paging.alerts = warning.into_iter().chain([older.clone()]).collect();
        update(outbox, paging, None, &[], 0);
        paging.alerts = vec![older.clone(), newer.clone()];
        let [first, later] = [1, 2].map(|now_ms| {
            update(outbox, paging, None, &[], now_ms);
            Vec::from_iter(outbox.firing().cloned())
        });
        assert_eq!(first.iter().filter(|it| it.is_critical()).count(), 2, "{first:?}");
        assert!(first.iter().any(|it| Alert { serial: None, ..it.clone() } == older));
        assert_eq!(first, later);
    }
}

#[test]
fn a_stale_switch_pages_once_it_stays_further_behind_than_its_source_means_to() {
    for (kept_until_ms, pages) in [(u64::MAX, false), (110_000, true), (0, true)] {
        let mut outbox = Outbox::default();
        outbox.handle_settings(&["w".into()], 0);
        for now_ms in (100_000..130_000).step_by(500) {
            let keeps_its_lag = now_ms < kept_until_ms;
            let spot = BlindSpot { cause: BlindCause::Stale, keeps_its_lag, ..unsynced("s0") };
            update(&mut outbox, &Paging::default(), None, &[spot], now_ms);
        }
        assert_eq!(!paged(&mut outbox).is_empty(), pages, "{kept_until_ms}");
    }
}

#[test]
fn the_unmodelled_rules_of_a_backup_raise_no_warning() {
    let (outbox, spots) = (&mut Outbox::default(), [unsynced("s0")]);
    let (paging, register) = (&Paging::default(), &Register::default());
    let mut due = |blind_spots| {
        let mut due = ["s0", "s1"].map(|it| Alert::of_unmodelled(it, &[], 0)).to_vec();
        outbox.drop_the_backups_rules(
            &mut due,
            &Situation { blind_spots, ..situation(paging, register, 0) },
        );
        Vec::from_iter(due.iter().map(|it| it.labels["switch"].clone()))
    };
    assert_eq!(due(&spots), ["s1"]);
    assert_eq!(due(&[]), ["s1"], "the rules have yet to be read again");
}
