//! Outboxes against a model of an Alertmanager: through restores, upgrades, late posts and its limit.

use serde_json::Value;

use super::*;
use crate::pages::Loss;

const URL: &str = "a/api/v2/alerts";

#[derive(Default)]
struct Manager {
    /// By labels, the last post of each alert that fires.
    firing: BTreeMap<String, Value>,
    /// As its `--alerts.per-alertname-limit`. All alerts here have one name.
    limit: Option<usize>,
    wont_list: bool,
    /// How often an alert has begun to fire.
    pages: usize,
}

impl Manager {
    fn take(&mut self, due: &Notification) {
        for (index, (_, ended_ms)) in due.alerts.iter().enumerate() {
            let alert = due.for_alertmanager("c")[index].take();
            let labels = alert["labels"].to_string();
            let is_known = self.firing.remove(&labels).is_some();
            if ended_ms.is_none() && self.limit.is_none_or(|it| self.firing.len() < it) {
                self.pages += usize::from(!is_known);
                self.firing.insert(labels, alert);
            }
        }
    }

    /// Has the calls that are due, and returns the destinations of each alert that fires then.
    fn hear(&mut self, outbox: &mut Outbox) -> Vec<String> {
        for round in 0.. {
            assert!(round < 20, "the calls don't end");
            if !self.wont_list && outbox.addressees().any(|it| it.wants_listing) {
                outbox.begin_listing(URL);
                let listed = serde_json::from_value(self.firing.values().cloned().collect());
                outbox.handle_listed(URL, listed.unwrap(), "c", 0);
            }
            let Some(due) = outbox.poll_notification(URL, 0) else { break };
            self.take(&due);
            outbox.handle_sent(URL);
        }
        let all = self.firing.values().filter_map(|it| it["annotations"]["destinations"].as_str());
        let mut all = Vec::from_iter(all.map(String::from));
        all.sort();
        all
    }
}

fn outbox() -> Outbox {
    let mut outbox = Outbox::default();
    outbox.handle_settings(&[URL.into()], 0);
    outbox
}

fn critical(destinations: &str) -> Alert {
    outage("critical", destinations)
}

/// One with a root cause of its own.
fn other(severity: &str, destinations: &str) -> Alert {
    let mut own = outage(severity, destinations);
    own.labels.insert("fault".into(), destinations.into());
    own
}

/// From now on the pages have just these, for long enough that all others end if the switches have resynced.
fn page_beside(outbox: &mut Outbox, alerts: &[Alert], spots: &[BlindSpot]) {
    let mut paging = Paging::default();
    paging.alerts = alerts.into();
    (paging.swept, paging.has_inherited) = (Some((Base::default(), Position(0))), true);
    [0, 20_000].into_iter().for_each(|now_ms| update(outbox, &paging, None, spots, now_ms));
    fail_over(outbox);
}

fn page(outbox: &mut Outbox, alerts: &[Alert]) {
    page_beside(outbox, alerts, &[]);
}

fn page_before_the_resyncs(outbox: &mut Outbox, alerts: &[Alert]) {
    page_beside(outbox, alerts, &[unsynced("s0")]);
}

const NONE: [&str; 0] = [];

/// What 0.8.0 stored while these fired, each under its fingerprint, and it owed the ends of those.
fn of_0_8_0(firing: &[Alert], ended: &[Alert]) -> Outbox {
    let entry = |it: &Alert| json!({"alert": it, "over": null, "is_lost": false, "held": null});
    let alerts = BTreeMap::from_iter(firing.iter().map(|it| (it.fingerprint(), entry(it))));
    let news = firing.iter().map(|it| (it.fingerprint(), json!({"end": null})));
    let ends = ended.iter().map(|it| (format!("!{}", json!(it.labels)), json!({"end": [it, 5]})));
    let webhooks = json!({URL: {"news": BTreeMap::from_iter(news.chain(ends))}});
    serde_json::from_value(json!({"updated_ms": 9, "alerts": alerts, "webhooks": webhooks}))
        .unwrap()
}

#[test]
fn alerts_that_fire_across_an_upgrade_keep_their_labels_and_get_their_ends() {
    let own = [critical("a"), other("critical", "b"), other("warning", "c").apart(Position(3))];
    // The outbox had relabelled the second.
    let posted = [own[0].clone(), own[1].clone().apart(Position(8)), own[2].clone()];
    let (mut manager, ended) = (Manager::default(), [outage("warning", "d")]);
    manager.hear(&mut of_0_8_0(&ended, &[]));
    let outbox = &mut of_0_8_0(&posted, &ended);
    assert_eq!(manager.hear(outbox), ["a", "b", "c"]);
    let labels = Vec::from_iter(manager.firing.keys().cloned());
    outbox.name_cluster("east");
    page(outbox, &own);
    outbox.repeat(0);
    assert_eq!(manager.hear(outbox), ["a", "b", "c"]);
    assert!(manager.firing.keys().eq(&labels) && manager.pages == 4);
    assert_eq!(outbox.firing().filter(|it| it.fingerprint() == "f").count(), 1);
    page(outbox, &[]);
    assert_eq!(manager.hear(outbox), NONE);
}

#[test]
fn two_clusters_share_no_alert() {
    let (mut manager, mut both) =
        (Manager { wont_list: true, ..Manager::default() }, [outbox(), outbox()]);
    for (outbox, name) in both.iter_mut().zip(["east", "west"]) {
        outbox.name_cluster(name);
        page(outbox, &[critical("a")]);
        manager.hear(outbox);
    }
    for (outbox, left) in both.iter_mut().zip([1, 0]) {
        page(outbox, &[]);
        assert_eq!(manager.hear(outbox).len(), left);
    }
}

#[test]
fn an_end_is_still_owed_when_its_root_cause_fires_again() {
    for later in [&["warning"][..], &["warning", "critical"], &["warning", "critical", "warning"]] {
        let (mut manager, outbox) =
            (Manager { wont_list: true, ..Manager::default() }, &mut outbox());
        page(outbox, &[critical("a")]);
        manager.hear(outbox);
        for severity in later {
            page(outbox, &[]);
            page(outbox, &[outage(severity, severity)]);
        }
        for _ in 0..2 {
            assert_eq!(manager.hear(outbox), later[later.len() - 1..]);
            outbox.repeat(20_000);
        }
        page(outbox, &[]);
        assert_eq!(manager.hear(outbox), NONE);
    }
}

#[test]
fn what_a_late_post_has_revived_ends_with_the_next_repeat() {
    for (wont_list, now_ms) in [(true, 60_000), (false, 86_400_000)] {
        for is_restored in [false, true] {
            let (mut manager, outbox) =
                (Manager { wont_list, ..Manager::default() }, &mut outbox());
            page(outbox, &[critical("a")]);
            let late = outbox.clone().poll_notification(URL, 0).unwrap();
            page(outbox, &[]);
            manager.hear(outbox);
            outbox.handle_generation(is_restored.into());
            page(outbox, &[]);
            manager.hear(outbox);
            manager.take(&late);
            outbox.repeat(now_ms);
            assert_eq!(manager.hear(outbox), NONE);
            assert!(!outbox.has_losses());
        }
    }
}

#[test]
fn nothing_of_a_backup_replaces_or_resolves_a_later_alert_with_its_root_cause() {
    for (backup_has_ended, stands) in [(true, false), (false, false), (false, true)] {
        let (mut manager, lost) =
            (Manager { wont_list: true, ..Manager::default() }, &mut outbox());
        page(lost, &[critical("old")]);
        manager.hear(lost);
        page(lost, &[critical("old")][..usize::from(!backup_has_ended)]);
        let backup = &mut lost.clone();
        page(lost, &[]);
        page(lost, &[critical("new")]);
        assert_eq!(manager.hear(lost), ["new"]);
        backup.handle_generation(1);
        assert_eq!(manager.hear(backup), ["new"]);
        page(backup, &[critical("old")][..stands.into()]);
        assert_eq!(manager.hear(backup), ["new", "old"][..1 + usize::from(stands)]);
        page(backup, &[]);
        assert_eq!(manager.hear(backup), ["new"]);
    }
}

#[test]
fn nor_does_an_end_that_a_backup_of_0_8_0_owes() {
    let mut manager = Manager::default();
    manager.hear(&mut of_0_8_0(&[critical("new")], &[]));
    let backup = &mut of_0_8_0(&[], &[critical("old")]);
    backup.handle_generation(1);
    assert!(backup.clone().poll_notification(URL, 0).is_none());
    assert_eq!(manager.hear(backup), ["new"]);
    assert!(backup.has_losses());
    page(backup, &[]);
    assert_eq!(manager.hear(backup), NONE);
}

#[test]
fn an_end_that_a_backup_owes_holds_though_the_alertmanager_has_missed_an_update() {
    let (mut manager, backup) = (Manager::default(), &mut outbox());
    let loss = Some(Loss { is_cut_short: true, ..Default::default() });
    page(backup, &[Alert { loss, ..critical("a, b") }]);
    manager.hear(backup);
    page(backup, &[critical("b")]);
    page(backup, &[]);
    backup.handle_generation(1);
    assert_eq!(manager.hear(backup), NONE);
    assert!(!backup.has_losses());
}

#[test]
fn an_alert_of_the_backup_is_posted_only_once_something_confirms_it() {
    for (by_a_copy, by_the_pages) in [(false, false), (true, false), (false, true)] {
        let (mut manager, backup) = (Manager::default(), &mut outbox());
        page(backup, &[critical("a")]);
        let lost = &mut backup.clone();
        page(lost, &[critical("a")]);
        backup.handle_generation(1);
        if by_a_copy {
            backup.handle_lost(lost.clone(), 0);
        }
        page_before_the_resyncs(backup, &[critical("a")][..by_the_pages.into()]);
        backup.repeat(0);
        assert_eq!(manager.hear(backup), ["a"][..usize::from(by_a_copy || by_the_pages)]);
        assert!(manager.firing.keys().all(|it| !it.contains("Fault") || it.contains("0-1")));
        page(backup, &[]);
        assert_eq!(manager.hear(backup), NONE);
    }
}

/// An Alertmanager, and an empty backup that has heard of these alerts from it or from a disk.
fn restored_with(alerts: &[Alert], by_a_copy: bool) -> (Manager, Outbox) {
    let (mut manager, mut lost, mut backup) = (Manager::default(), outbox(), outbox());
    page(&mut lost, alerts);
    manager.hear(&mut lost);
    manager.wont_list = by_a_copy;
    backup.handle_generation(1);
    if by_a_copy {
        backup.handle_lost(lost, 0);
    }
    manager.hear(&mut backup);
    (manager, backup)
}

#[test]
fn an_outage_that_has_lasted_through_a_restore_pages_nobody_again() {
    for by_a_copy in [true, false] {
        for (lost, own, meanwhile) in [
            (&["a, b"][..], "b, a", &["b, a"][..]),
            (&["a, b"], "a", &["a, b"]),
            (&["a", "b"], "a, b", &["a, b", "b"]),
        ] {
            let lost = Vec::from_iter(lost.iter().map(|it| other("critical", it)));
            let (mut manager, mut backup) = restored_with(&lost, by_a_copy);
            let mut paging = Paging::default();
            paging.alerts = vec![critical(own)];
            update(&mut backup, &paging, None, &[unsynced("s0")], 0);
            let heard = manager.hear(&mut backup);
            assert!(heard == meanwhile || heard == ["a", "a, b"], "{heard:?}");
            page(&mut backup, &[critical(own)]);
            page(&mut backup, &[critical(own)]);
            assert_eq!((manager.hear(&mut backup), manager.pages), (vec![own.into()], lost.len()));
            page(&mut backup, &[]);
            assert_eq!(manager.hear(&mut backup), NONE);
        }
    }
}

#[test]
fn a_lost_alert_outlasts_any_other_of_its_root_cause_until_the_resyncs() {
    for by_a_copy in [true, false] {
        for own in [critical("a"), critical("c"), critical("a, b, c"), outage("warning", "a, b")] {
            let (mut manager, mut backup) = restored_with(&[critical("a, b")], by_a_copy);
            let is_news = own != critical("a");
            page_before_the_resyncs(&mut backup, &[own]);
            assert_eq!(manager.hear(&mut backup).len(), 1 + usize::from(is_news));
            page_before_the_resyncs(&mut backup, &[]);
            assert_eq!(manager.hear(&mut backup), ["a, b"]);
            page(&mut backup, &[]);
            assert_eq!(manager.hear(&mut backup), NONE);
        }
    }
}

#[test]
fn only_a_copy_from_before_the_backup_is_known_already() {
    let mut outbox = of_0_8_0(&[critical("a")], &[]);
    let older = outbox.clone();
    page(&mut outbox, &[critical("a")]);
    page(&mut outbox, &[]);
    // The clock has gone back meanwhile.
    let mut later = outbox.clone();
    update(&mut later, &Paging::default(), None, &[], 0);
    later.begin(critical("b"));
    outbox.handle_generation(1);
    outbox.handle_lost(older, 0);
    assert!(!outbox.has_losses());
    outbox.handle_lost(later, 0);
    assert!(outbox.has_losses());
}

#[test]
fn an_alertmanager_that_is_set_after_a_restore_is_asked_what_it_has() {
    for generation in [0, 1] {
        let mut outbox = Outbox::default();
        outbox.handle_generation(generation);
        outbox.handle_settings(&[URL.into(), "w".into()], 0);
        let asked = Vec::from_iter(outbox.addressees().map(|it| it.must_be_listed));
        assert_eq!(asked, [generation > 0, false]);
    }
}

#[test]
fn an_alertmanager_that_answers_only_after_the_resyncs_keeps_its_alerts_for_a_sweep() {
    for (is_cut_short, has_a_disk) in [(false, false), (true, false), (true, true)] {
        let (mut manager, mut lost, backup) = (Manager::default(), outbox(), &mut outbox());
        let loss = Some(Loss { is_cut_short, ..Default::default() });
        page(&mut lost, &[Alert { loss, ..critical("a") }]);
        manager.hear(&mut lost);
        backup.handle_generation(1);
        page(backup, &[]);
        assert_eq!(manager.hear(backup), ["a"]);
        assert!(backup.has_losses());
        if has_a_disk {
            backup.handle_lost(lost, 0);
        }
        update(backup, &Paging::default(), None, &[], 30_000);
        assert_eq!(manager.hear(backup), ["a"]);
        page(backup, &[]);
        assert_eq!(manager.hear(backup).len(), usize::from(is_cut_short && !has_a_disk));
    }
}

#[test]
fn a_disk_that_turns_up_after_the_resyncs_revives_no_alert() {
    let (mut manager, mut lost, backup) = (Manager::default(), outbox(), &mut outbox());
    page(&mut lost, &[critical("a")]);
    backup.handle_generation(1);
    page(backup, &[]);
    backup.handle_lost(lost, 0);
    backup.repeat(0);
    assert_eq!(manager.hear(backup), NONE);
}

fn dropped(outbox: &Outbox) -> usize {
    outbox.addressees().map(|it| it.dropped).sum()
}

#[test]
fn warnings_give_way_to_critical_alerts_at_a_limit_and_what_is_dropped_is_counted() {
    let (mut manager, outbox) = (Manager { limit: Some(2), ..Manager::default() }, &mut outbox());
    let mut fire = |warnings: &[&str], criticals: &[&str]| {
        let mut paging = Paging::default();
        paging.alerts.extend(warnings.iter().map(|it| other("warning", it)));
        paging.alerts.extend(criticals.iter().map(|it| other("critical", it)));
        [0, NAMING_MS].into_iter().for_each(|now_ms| update(outbox, &paging, None, &[], now_ms));
        let heard = manager.hear(outbox);
        outbox.repeat(0);
        assert_eq!(manager.hear(outbox), heard, "a repeat changes nothing");
        (heard.iter().filter(|it| it.starts_with('c')).count(), heard.len(), dropped(outbox))
    };
    assert_eq!(fire(&["w1", "w2"], &[]), (0, 2, 0));
    assert_eq!(fire(&["w1", "w2"], &["c1"]), (1, 2, 1));
    assert_eq!(fire(&["w1", "w2"], &["c1", "c2", "c3"]), (2, 2, 3));
    assert_eq!(fire(&["w1", "w2"], &["c2", "c3"]), (2, 2, 2));
    assert_eq!(fire(&["w1", "w2"], &[]), (0, 2, 0));
}

#[test]
fn an_alertmanager_that_restarts_between_a_post_and_its_listing_has_dropped_nothing() {
    let (mut manager, outbox) = (Manager::default(), &mut outbox());
    page(outbox, &[other("warning", "w"), other("critical", "c")]);
    outbox.poll_notification(URL, 0).unwrap();
    outbox.handle_sent(URL);
    assert_eq!(manager.hear(outbox), ["c", "w"]);
    assert_eq!((dropped(outbox), manager.pages), (0, 2));
}
