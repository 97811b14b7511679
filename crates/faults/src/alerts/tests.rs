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
    outbox.update(&Situation {
        paging,
        network: None,
        unswept_ms,
        register: &Register::default(),
        waivers: &[],
        accepted: &[],
        placed: Position(0),
        blind_spots: spots,
        unmodelled: None,
        stored: Position(0),
        after_ms: 10_000,
        now_ms,
    });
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
    (0..2).for_each(|number| _ = outbox.fire(blind(number)));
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
    Some(due.alerts[0].1.is_none())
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
            outbox.fire(blind(0));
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

/// An outbox with one fault's alert, whose witness passes s0, and its pages.
fn before_a_backup() -> (Outbox, Paging) {
    let (mut outbox, mut paging) = (Outbox::default(), Paging::default());
    paging.alerts.push(fault("old", 0));
    paging.switches.extend(["old", "young", "new"].map(|id| (id.into(), ["s0".into()].into())));
    paging.swept = Some((Base::default(), Position(0)));
    outbox.handle_settings(&["w".into()], 0);
    update(&mut outbox, &paging, None, &[], 0);
    assert_eq!(post(&mut outbox), Some(true));
    (outbox, paging)
}

fn restored() -> (Outbox, Paging) {
    let (mut outbox, paging) = before_a_backup();
    fail_over(&mut outbox);
    outbox.handle_generation(1, Position(0));
    (outbox, paging)
}

fn fault(id: &str, position: u64) -> Alert {
    let labels = serde_json::json!({"alertname": "HopcheckFault", "fault": id});
    let own = serde_json::json!({"labels": labels, "annotations": {}, "starts_ms": 0, "position": position});
    serde_json::from_value(own).unwrap()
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

#[test]
fn a_fault_of_the_backup_pages_only_if_it_outlasts_its_own_switches_resyncs_however_late() {
    for is_mended in [true, false] {
        let (mut outbox, mut paging) = restored();
        outbox.repeat(50_000);
        assert_eq!(post(&mut outbox), None);
        let spots = ["s0", "s1"].map(unsynced);
        paging.alerts.push(fault("young", 0));
        for now_ms in [50_000, 52_000, 3_600_000] {
            update(&mut outbox, &paging, None, &spots, now_ms);
        }
        assert_eq!(paged(&mut outbox), ["s0", "s1"]);
        fail_over(&mut outbox);
        update(&mut outbox, &paging, None, &spots, 3_601_000);
        assert_eq!(post(&mut outbox), None);
        paging.alerts.retain(|_| !is_mended);
        update(&mut outbox, &paging, None, &spots[1..], 3_602_000);
        assert_eq!(paged(&mut outbox), if is_mended { &[][..] } else { &["old", "young"] });
    }
}

#[test]
fn a_restore_holds_up_neither_a_new_fault_nor_one_that_still_fired_when_the_log_was_lost() {
    let (mut outbox, mut paging) = restored();
    paging.alerts.push(fault("new", 1));
    update(&mut outbox, &paging, None, &[unsynced("s0")], 50_000);
    assert_eq!(paged(&mut outbox), ["new"]);
    outbox.handle_lost(before_a_backup().0, 50_000);
    assert_eq!(paged(&mut outbox), ["new", "old"]);
}

/// An outbox is stored only when it has news.
#[test]
fn a_wait_for_a_resync_once_over_holds_up_no_page_of_the_next_leader() {
    let (mut outbox, paging) = restored();
    let spots = ["s0", "s1"].map(unsynced);
    [50_000, 60_000].into_iter().for_each(|it| update(&mut outbox, &paging, None, &spots, it));
    let logged = outbox.clone();
    update(&mut outbox, &paging, None, &spots[1..], 61_000);
    assert!(outbox.has_news_for(&logged));
    fail_over(&mut outbox);
    update(&mut outbox, &paging, None, &spots[1..], 62_000);
    assert!(paged(&mut outbox).contains(&"old".into()));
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
        assert!(first.contains(&older));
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

const MANAGER: &str = "a/api/v2/alerts";

/// The labels of the alerts that an Alertmanager has firing.
#[derive(Default)]
struct Manager(BTreeSet<String>);

impl Manager {
    fn outbox() -> Outbox {
        let mut outbox = Outbox::default();
        outbox.handle_settings(&[MANAGER.into()], 0);
        outbox
    }

    /// Returns how many fire after the posts that are due.
    fn hear(&mut self, outbox: &mut Outbox) -> usize {
        while let Some(due) = outbox.poll_notification(MANAGER, 0) {
            for (index, (_, ended_ms)) in due.alerts.iter().enumerate() {
                let labels = due.for_alertmanager("c")[index]["labels"].to_string();
                self.0.remove(&labels);
                self.0.extend(ended_ms.is_none().then_some(labels));
            }
            outbox.handle_sent(MANAGER);
        }
        self.0.len()
    }
}

/// From now on just these fire.
fn page(outbox: &mut Outbox, severities: &[&str]) {
    let mut paging = Paging::default();
    paging.alerts.extend(severities.iter().map(|it| outage(it, "a")));
    [0, NAMING_MS].into_iter().for_each(|now_ms| update(outbox, &paging, None, &[], now_ms));
}

#[test]
fn two_clusters_share_no_alert_and_one_from_before_the_upgrade_gets_its_end() {
    let (mut manager, [mut east, mut west]) =
        (Manager::default(), [(); 2].map(|()| Manager::outbox()));
    page(&mut east, &["critical"]);
    assert_eq!(manager.hear(&mut east), 1);
    for _ in 0..2 {
        east.name_cluster("east");
        west.name_cluster("west");
        page(&mut east, &["critical"]);
        page(&mut west, &["critical"]);
        assert_eq!([manager.hear(&mut east), manager.hear(&mut west)], [1, 2]);
        for (outbox, left) in [(&mut west, 1), (&mut east, 0)] {
            fail_over(outbox);
            page(outbox, &[]);
            assert_eq!(manager.hear(outbox), left);
        }
    }
}

#[test]
fn an_end_is_still_owed_when_its_root_cause_fires_with_another_severity() {
    for later in [&["warning"][..], &["warning", "critical"], &["warning", "critical", "warning"]] {
        let (mut manager, outbox) = (Manager::default(), &mut Manager::outbox());
        page(outbox, &["critical"]);
        manager.hear(outbox);
        for severity in later {
            page(outbox, &[]);
            page(outbox, &[severity]);
        }
        fail_over(outbox);
        for _ in 0..2 {
            assert_eq!(manager.hear(outbox), 1, "{later:?}");
            assert!(manager.0.iter().all(|it| it.contains(later[later.len() - 1])));
            outbox.repeat(NAMING_MS);
        }
        page(outbox, &[]);
        assert_eq!(manager.hear(outbox), 0);
    }
}

#[test]
fn the_next_leader_ends_what_a_late_post_has_revived_but_a_backup_does_not() {
    for is_restored in [false, true] {
        let (mut manager, outbox) = (Manager::default(), &mut Manager::outbox());
        page(outbox, &["critical"]);
        let mut deposed = outbox.clone();
        page(outbox, &[]);
        assert_eq!([manager.hear(outbox), manager.hear(&mut deposed)], [0, 1]);
        fail_over(outbox);
        outbox.handle_generation(is_restored.into(), Position(0));
        outbox.repeat(60_000);
        assert_eq!(manager.hear(outbox), usize::from(is_restored));
    }
}

#[test]
fn a_new_fault_at_a_switch_that_has_the_backups_tables_waits_for_its_resync() {
    for is_real in [true, false] {
        let (mut outbox, mut paging) = restored();
        paging.alerts = vec![fault("new", 1)];
        paging.culprits = paging.switches.clone();
        update(&mut outbox, &paging, None, &[unsynced("s0")], 50_000);
        assert_eq!(paged(&mut outbox), [""; 0]);
        fail_over(&mut outbox);
        paging.alerts.retain(|_| is_real);
        update(&mut outbox, &paging, None, &[unsynced("s1")], 51_000);
        assert_eq!(paged(&mut outbox), ["new"][..is_real.into()]);
    }
}

#[test]
fn a_fault_of_the_backup_is_held_although_alerts_were_off_then() {
    let (mut outbox, paging) = (Outbox::default(), before_a_backup().1);
    outbox.handle_generation(1, Position(0));
    outbox.handle_settings(&[], 0);
    outbox.handle_settings(&["w".into()], 0);
    update(&mut outbox, &paging, None, &[unsynced("s0")], 0);
    assert_eq!(post(&mut outbox), None);
    update(&mut outbox, &paging, None, &[], 1);
    assert_eq!(paged(&mut outbox), ["old"]);
}

#[test]
fn only_a_copy_from_before_the_backup_is_known_already() {
    let (mut outbox, paging) = before_a_backup();
    // The clock goes back meanwhile.
    let [older, mut backup, later] = [5000, 6000, 1000].map(|now_ms| {
        update(&mut outbox, &paging, None, &[], now_ms);
        fail_over(&mut outbox);
        outbox.clone()
    });
    backup.handle_generation(1, Position(0));
    fail_over(&mut backup);
    let copies = [older, later, Outbox::default()];
    assert_eq!(copies.map(|it| backup.descends_from(&it)), [true, false, false]);
}

#[test]
fn a_lost_alert_gets_its_end_although_the_backup_has_its_root_cause_with_other_labels() {
    let (mut manager, outbox) = (Manager::default(), &mut Manager::outbox());
    page(outbox, &["warning"]);
    let backup = &mut outbox.clone();
    page(outbox, &[]);
    page(outbox, &["critical"]);
    assert_eq!(manager.hear(outbox), 1);
    backup.handle_generation(1, Position(8));
    backup.handle_lost(outbox.clone(), 0);
    page(backup, &["critical"]);
    assert_eq!(manager.hear(backup), 1);
    assert!(manager.0.iter().all(|it| it.contains("critical")));
    page(backup, &[]);
    assert_eq!(manager.hear(backup), 0);
}

/// A sweep has these alerts, whose root cause lies on s0. Returns the destinations that fire.
fn follow(outbox: &mut Outbox, alerts: &[Alert], spots: &[BlindSpot], now_ms: u64) -> Vec<String> {
    let mut paging = Paging::default();
    paging.alerts = alerts.into();
    paging.switches.insert("f".into(), ["s0".into()].into());
    paging.culprits = paging.switches.clone();
    (paging.swept, paging.has_inherited) = (Some((Base::default(), Position(0))), true);
    update(outbox, &paging, None, spots, now_ms);
    let posted = outbox.alerts.values().filter(|it| it.held.is_none());
    posted.flat_map(|it| it.alert.named()).map(String::from).collect()
}

#[test]
fn a_lost_alert_gives_way_to_a_namesake_only_once_that_rests_on_present_tables() {
    let [old, real] = ["old", "real"].map(|it| [outage("critical", it)]);
    let spots = ["s0", "s1"].map(unsynced);
    // The namesake is the backup's or a phantom, and comes before the lost alert or after it.
    for (kept_through, comes_first) in [(8, true), (8, false), (0, true), (0, false)] {
        let (mut lost, outbox) = (Manager::outbox(), &mut Manager::outbox());
        follow(&mut lost, &real, &[], 0);
        outbox.handle_generation(1, Position(kept_through));
        assert_eq!(follow(outbox, &old[..comes_first.into()], &spots, 0), [""; 0]);
        outbox.handle_lost(lost, 0);
        for (index, alerts) in [&old[..], &[], &[], &old].into_iter().enumerate() {
            assert_eq!(follow(outbox, alerts, &spots, index as u64 * NAMING_MS), ["real"]);
            fail_over(outbox);
        }
        assert_eq!(follow(outbox, &old, &spots[1..], 20_000), ["old"]);
    }
}

#[test]
fn an_alertmanager_that_is_set_after_a_restore_is_asked_what_it_has() {
    for generation in [0, 1] {
        let mut outbox = Outbox::default();
        outbox.handle_generation(generation, Position(0));
        outbox.handle_settings(&[MANAGER.into(), "w".into()], 0);
        let asked = Vec::from_iter(outbox.addressees().map(|it| it.must_be_listed));
        assert_eq!(asked, [generation > 0, false]);
    }
}

#[test]
fn a_log_of_the_first_format_keeps_no_label_that_release_0_7_0_would_drop() {
    for alert in [outage("critical", "a"), outage("critical", "a").apart(Position(8))] {
        let (mut manager, mut lost, alerts) = (Manager::default(), Manager::outbox(), [alert]);
        lost.name_cluster("east");
        follow(&mut lost, &alerts, &[], 0);
        assert_eq!(manager.hear(&mut lost), 1);
        let outbox = &mut Manager::outbox();
        outbox.handle_generation(1, Position(0));
        outbox.handle_lost(lost, 0);
        assert_eq!(manager.hear(outbox), 1);
        follow(outbox, &alerts, &[], 1);
        assert_eq!(manager.hear(outbox), 1);
        outbox.alerts.values_mut().for_each(|it| it.alert.cluster = None);
        [2, 2 + NAMING_MS].into_iter().for_each(|it| _ = follow(outbox, &[], &[], it));
        assert_eq!(manager.hear(outbox), 0);
    }
}

#[test]
fn an_alertmanager_that_answers_only_after_the_resyncs_keeps_its_alerts_for_a_sweep() {
    for is_cut_short in [false, true] {
        let (mut manager, mut lost) = (Manager::default(), Manager::outbox());
        let loss = Some(crate::pages::Loss { is_cut_short, ..Default::default() });
        lost.fire(Alert { loss, ..outage("critical", "a") });
        let listed = lost.clone().poll_notification(MANAGER, 0).unwrap().for_alertmanager("c");
        assert_eq!(manager.hear(&mut lost), 1);
        let (outbox, mut paging) = (&mut Manager::outbox(), Paging::default());
        (paging.swept, paging.has_inherited) = (Some((Base::default(), Position(0))), true);
        outbox.handle_generation(1, Position(0));
        [0, 20_000].into_iter().for_each(|it| update(outbox, &paging, None, &[], it));
        assert!(outbox.resync.is_none());
        outbox.handle_listed(MANAGER, serde_json::from_value(listed).unwrap(), "c", 20_000);
        fail_over(outbox);
        update(outbox, &paging, None, &[], 21_000);
        assert_eq!(manager.hear(outbox), 1);
        update(outbox, &paging, None, &[], 40_000);
        assert_eq!(manager.hear(outbox), usize::from(is_cut_short));
    }
}

#[test]
fn an_end_that_the_backup_owes_resolves_its_own_outage_and_no_later_one() {
    for (later, left) in [("a", 0), ("b", 1)] {
        let (mut manager, mut lost) = (Manager::default(), Manager::outbox());
        lost.fire(outage("critical", later));
        let listed = lost.clone().poll_notification(MANAGER, 0).unwrap().for_alertmanager("c");
        assert_eq!(manager.hear(&mut lost), 1);
        let backup = &mut Manager::outbox();
        page(backup, &["critical"]);
        page(backup, &[]);
        backup.handle_generation(1, Position(0));
        assert!(backup.poll_without_ends(MANAGER, 0).is_none());
        backup.fire(blind(0));
        let mut due = backup.clone().poll_without_ends(MANAGER, 0).unwrap().alerts;
        assert_eq!((due.pop(), due.len()), (Some((blind(0), None)), 0));
        backup.handle_listed(MANAGER, serde_json::from_value(listed).unwrap(), "c", 0);
        assert_eq!(backup.has_losses(), left == 1);
        for _ in 0..2 {
            assert_eq!(manager.hear(backup), 1 + left, "{later}");
            backup.repeat(NAMING_MS);
        }
    }
}

#[test]
fn a_fault_at_a_switch_that_is_added_again_after_the_resyncs_waits_for_its_own() {
    let (outbox, alerts) = (&mut Manager::outbox(), [outage("critical", "a")]);
    outbox.handle_generation(1, Position(0));
    [0, 20_000].into_iter().for_each(|it| _ = follow(outbox, &[], &[], it));
    assert!(outbox.resync.is_none());
    let [own, other] = ["s0", "s1"].map(|it| [unsynced(it)]);
    assert_eq!(follow(&mut outbox.clone(), &alerts, &other, 21_000), ["a"]);
    assert_eq!(follow(outbox, &alerts, &own, 21_000), [""; 0]);
    fail_over(outbox);
    assert_eq!(follow(outbox, &alerts, &own, 22_000), [""; 0]);
    assert_eq!(follow(outbox, &alerts, &other, 23_000), ["a"]);
}
