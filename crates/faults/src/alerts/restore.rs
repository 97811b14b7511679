//! What a restore or a recovery does to the alerts.
//!
//! Those that fired since the backup may still stand, so they go on until the switches have sent their
//! tables again, and a sweep has seen those.
//!
//! Those of the backup may be over, so each is held back until the switches that it rests on have
//! done so. That hides no trouble, since a switch that doesn't resync pages as a blind spot.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Match, Position};
use serde::{Deserialize, Serialize};

use super::alert::Witnessed;
use super::{
    Alert, BACKDATED_MS, Entry, Listed, Outbox, Situation, Webhook, current, is_alertmanager,
};
use crate::pages::Loss;

/// What has come of age has fired by then.
const LOOK_MS: u64 = 1000;
/// An annotation, and its text.
const UNSURE: &str = "unsure";
const CUT_SHORT: &str = "hopcheck's log was restored, and not all of these destinations are known \
    any more; waive the first of them once all are back";
const LOST: &str = "hopcheck's log was restored, and has no such alert now";

/// The time after a restore in which the lost alerts go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Resync {
    /// When the last switch had sent its tables, and where.
    pub done: Option<(u64, Position)>,
    /// A fault that was opened by here is the backup's. Earlier releases didn't store it.
    #[serde(default)]
    pub kept_through: Option<Position>,
    /// By fingerprint, what waits to take a lost alert's place.
    #[serde(skip)]
    namesakes: BTreeMap<String, Hold>,
}

/// An alert that only the backup speaks for isn't posted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Hold {
    /// It was opened after the restore, so it waits only for the switches of its root cause.
    #[serde(default)]
    is_new: bool,
    /// If a new one needn't wait at all, it needs no sweep either.
    #[serde(default)]
    has_waited: bool,
    /// By here its switches had resynced.
    #[serde(skip)]
    resynced: Option<Position>,
}

pub fn awaits_a_resync(spots: &[BlindSpot]) -> bool {
    spots.iter().any(|it| it.cause == BlindCause::Restored)
}

/// Those that still have the backup's tables.
fn stale_switches<'a>(situation: &Situation<'a>) -> BTreeSet<&'a str> {
    let stale = situation.blind_spots.iter().filter(|it| it.cause == BlindCause::Restored);
    stale.map(|it| it.switch.as_str()).collect()
}

impl Hold {
    /// Call it in each round.
    fn is_released(
        &mut self,
        alert: &Alert,
        stale: &BTreeSet<&str>,
        situation: &Situation,
        led_ms: u64,
    ) -> bool {
        let Situation { paging, placed, .. } = *situation;
        let by_id = if self.is_new { &paging.culprits } else { &paging.switches };
        let on_paths = alert.fault().and_then(|id| by_id.get(id)).into_iter().flatten();
        let mut switches = on_paths.map(|it| it.as_str()).chain(alert.unmodelled_switch());
        let is_stale = switches.any(|it| stale.contains(it));
        if self.is_new && !is_stale && !self.has_waited {
            return true;
        }
        self.has_waited = true;
        let waits = paging.swept.is_none() || is_stale;
        self.resynced = (!waits).then(|| self.resynced.unwrap_or(placed));
        match alert.blind_switch() {
            // The restore has made every switch blind anew.
            Some(_) => situation.is_lasting(led_ms),
            None => paging.swept.zip(self.resynced).is_some_and(|((_, at), seen)| at >= seen),
        }
    }
}

impl Entry {
    /// Whether it is known only from an Alertmanager, which had no room for all its destinations.
    pub(super) fn is_cut_short(&self) -> bool {
        self.is_lost && self.alert.annotations.contains_key(UNSURE)
    }
}

impl Outbox {
    /// After a restore or a recovery, what the webhooks were last told is unknown. Each is told all
    /// that fires, and an Alertmanager is asked what else it has. The log was `kept_through` here.
    pub fn handle_generation(&mut self, generation: u64, kept_through: Position) {
        let left = std::mem::replace(&mut self.generation, generation);
        if left == generation {
            return;
        }
        self.kept_ms.insert(left, self.updated_ms);
        self.resync = Some(Resync { kept_through: Some(kept_through), ..Resync::default() });
        self.alerts.values_mut().for_each(|it| it.held = Some(Hold::default()));
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            webhook.must_be_listed = is_alertmanager(url);
            webhook.forget_sent_ends();
            webhook.owe_all(&self.alerts);
        }
    }

    /// Whether a log node's copy is from this one's own past, and so no part of what was lost.
    pub fn descends_from(&self, copy: &Self) -> bool {
        self.kept_ms.get(&copy.generation).is_some_and(|&it| (1..it).contains(&copy.updated_ms))
    }

    /// Takes in what an outbox of an earlier generation had firing or had yet to end.
    pub fn handle_lost(&mut self, lost: Self, now_ms: u64) {
        self.lost.extend(lost.lost);
        for (url, webhook) in &lost.webhooks {
            let firing =
                lost.alerts.values().filter(|it| it.held.is_none() && webhook.left_ms.is_none());
            self.take_lost(url, firing.map(|it| it.alert.clone()).collect(), now_ms);
            self.end_lost(url, webhook.owed_ends().cloned(), now_ms);
        }
    }

    /// Takes in the alerts that an Alertmanager has from `source`.
    pub fn handle_listed(&mut self, url: &str, listed: Vec<Listed>, source: &str, now_ms: u64) {
        let mut alerts = Vec::from_iter(listed.into_iter().filter_map(|it| it.of(source)));
        for alert in
            alerts.iter_mut().filter(|it| it.loss.as_ref().is_some_and(|it| it.is_cut_short))
        {
            alert.annotations.insert(UNSURE.into(), CUT_SHORT.into());
        }
        if let Some(webhook) = self.webhooks.get_mut(url) {
            alerts.retain(|it| !webhook.settle_end_of(it));
        }
        // However late it answers, what only it knows of goes on until a sweep has taken that in.
        let is_known = |it: &Alert| self.alerts.contains_key(&it.fingerprint());
        let (known, news): (Vec<_>, Vec<_>) = alerts.into_iter().partition(is_known);
        self.take_lost(url, known, now_ms);
        if !news.is_empty() && self.webhooks.get(url).is_some_and(|it| it.left_ms.is_none()) {
            self.resync.get_or_insert_default().done = None;
        }
        self.take_lost(url, news, now_ms);
        self.webhooks.entry(url.into()).and_modify(|it| it.must_be_listed = false);
    }

    /// What the lost alerts that it has been handed were about, each with when it began. It is for
    /// [`Pages::handle_lost_alert`](crate::Pages::handle_lost_alert), and isn't stored here.
    pub fn take_losses(&mut self, ledger: &Ledger) -> Result<Vec<(Loss, u64)>, Error> {
        let mut losses = Vec::new();
        for alert in &self.lost {
            for Witnessed { header, from, destinations, undo } in &alert.losses {
                let was_delivered =
                    alert.is_critical() && !alert.is_of_a_loop() && !from.is_empty();
                let shown = was_delivered.then_some((header, &destinations[..]));
                losses.push((Loss::of_earlier(shown, undo, &[], ledger)?, alert.starts_ms));
            }
            losses.extend(alert.loss.clone().map(|it| (it, alert.starts_ms)));
        }
        self.lost.clear();
        Ok(losses)
    }

    /// Whether [`Self::take_losses`] has anything to take. That may read the ledger's files.
    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    /// For an alert that begins: its fault may have been too young to page when the backup was made,
    /// or come of mixing the backup's tables with present ones. A switch that is added again can lack
    /// its own long after the others have resynced.
    pub(super) fn hold_for(&self, alert: &Alert) -> Option<Hold> {
        let position = alert.position.filter(|_| self.generation > 0)?;
        let kept_through = self.resync.as_ref().and_then(|it| it.kept_through);
        let is_new = kept_through.is_none_or(|it| position > it.0);
        Some(Hold { is_new, ..Hold::default() })
    }

    /// Keeps back those that have a lost alert's fingerprint and other destinations, for as long as they
    /// would be held by themselves.
    pub(super) fn hold_namesakes(
        &mut self,
        due: &mut Vec<Alert>,
        situation: &Situation,
        led_ms: u64,
    ) {
        let Some(resync) = &mut self.resync else { return };
        let (mut earlier, mut waiting) = (std::mem::take(&mut resync.namesakes), BTreeMap::new());
        let stale = stale_switches(situation);
        due.retain(|alert| {
            let key = alert.fingerprint();
            let lost = self.alerts.get(&key).filter(|it| it.is_lost && !it.alert.names_as(alert));
            let Some(hold) = lost.and_then(|_| self.hold_for(alert)) else { return true };
            // It may have waited under the last leader.
            let mut hold = earlier.remove(&key).unwrap_or(Hold { has_waited: true, ..hold });
            let is_released = hold.is_released(alert, &stale, situation, led_ms);
            waiting.extend((!is_released).then_some((key, hold)));
            is_released
        });
        self.resync.iter_mut().for_each(|it| it.namesakes.append(&mut waiting));
    }

    fn release_held(&mut self, situation: &Situation, led_ms: u64) {
        let stale = stale_switches(situation);
        for Entry { alert, over, held, .. } in self.alerts.values_mut() {
            held.take_if(|it| it.is_released(alert, &stale, situation, led_ms) && over.is_none());
        }
    }

    /// Ends the lost alerts once whatever the resyncs brought has had its time to fire. A receiver that
    /// can't be asked then gets every group whole.
    pub(super) fn follow_resync(&mut self, situation: &Situation, led_ms: u64) {
        let Situation { paging, placed, after_ms, now_ms, .. } = *situation;
        self.end_waived_losses(situation);
        self.release_held(situation, led_ms);
        let Some(resync) = &mut self.resync else { return };
        if awaits_a_resync(situation.blind_spots) {
            resync.done = None;
            return;
        }
        let (since_ms, seen) = *resync.done.get_or_insert((now_ms, placed));
        let is_swept = paging.has_inherited && paging.swept.is_some_and(|(_, at)| at >= seen);
        // A sweep dates what it finds by its own time.
        resync.done = Some((if is_swept { since_ms } else { now_ms }, seen));
        if !is_swept || now_ms < since_ms.saturating_add(after_ms).saturating_add(LOOK_MS) {
            return;
        }
        // These go on as their namesakes.
        let kept = self.alerts.iter_mut().filter(|it| resync.namesakes.contains_key(it.0));
        kept.for_each(|(_, it)| it.is_lost = it.is_cut_short());
        self.resync = None;
        let lost = self.alerts.extract_if(.., |_, it| it.is_lost && !it.is_cut_short());
        let lost = Vec::from_iter(lost.map(|(_, it)| it.alert));
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            let groups =
                Alert::of_lost_groups(now_ms).into_iter().filter(|_| !is_alertmanager(url));
            let groups = groups.map(|it| Alert { cluster: self.cluster.clone(), ..it });
            lost.iter()
                .cloned()
                .chain(groups)
                .for_each(|it| webhook.owe_end(it.closed(LOST), now_ms));
        }
    }

    /// Nothing can show that an alert is over if its destinations aren't all known, so a waiver ends it.
    fn end_waived_losses(&mut self, &Situation { waivers, network, now_ms, .. }: &Situation) {
        let is_waived = |entry: &Entry| {
            let mut all = entry.alert.loss.iter().flat_map(|it| &it.prefixes);
            let first = all.find_map(|(vrf, prefixes)| {
                // A VRF that the restored log lacks is covered only by a waiver for all VRFs.
                let vrf = network.and_then(|it| it.past_vrf_id(vrf));
                Some(Match { vrf, dst: Some((*prefixes.first()?).into()), ..Match::ANY })
            });
            let mut waived = waivers.iter().filter(|it| it.expect.kind == Kind::BlackHole);
            first.is_some_and(|first| waived.any(|it| it.expect.matching.covers(&first)))
        };
        let ended = self.alerts.extract_if(.., |_, it| it.is_cut_short() && is_waived(it));
        for (_, Entry { alert, .. }) in ended {
            current(&mut self.webhooks).for_each(|it| it.owe_end(alert.clone(), now_ms));
        }
    }

    fn take_lost(&mut self, url: &str, alerts: Vec<Alert>, now_ms: u64) {
        self.lost.extend(alerts.iter().cloned());
        if self.resync.is_some() && self.webhooks.get(url).is_some_and(|it| it.left_ms.is_none()) {
            for alert in alerts {
                let alert = self.in_this_format(url, alert, now_ms);
                self.go_on_with(alert, now_ms);
            }
        } else {
            self.end_lost(url, alerts.into_iter(), now_ms);
        }
    }

    /// While a leader of 0.7.0 may follow, which would drop [`Alert::cluster`], that goes among the other
    /// labels. If this would alter its fingerprint, the alert ends and goes on without that label.
    fn in_this_format(&mut self, url: &str, alert: Alert, now_ms: u64) -> Alert {
        if self.cluster.is_some() {
            return alert;
        }
        let key = alert.fingerprint();
        let whole = Alert { labels: alert.all_labels(), cluster: None, ..alert.clone() };
        if whole.fingerprint() == key {
            return whole;
        }
        let bare = Alert { cluster: None, ..alert.clone() };
        let webhook = self.webhooks.get_mut(url).expect("it is a current one");
        webhook.owe_end(alert.closed(LOST), now_ms);
        webhook.owe_firing(&key, &bare);
        bare
    }

    /// It takes the place of a held one with its fingerprint, unless that is the same outage. If their labels
    /// differ, the one that gives way ends.
    fn go_on_with(&mut self, alert: Alert, now_ms: u64) {
        let key = alert.fingerprint();
        let lost = Entry { alert, over: None, is_lost: true, held: None };
        let own = self.alerts.entry(key.clone()).or_insert_with(|| lost.clone());
        let is_labelled_alike = own.alert.is_labelled_as(&lost.alert);
        let has_lasted = is_labelled_alike && own.alert.names_as(&lost.alert) && own.over.is_none();
        let gives_way = own.held.take().is_some() && !has_lasted;
        let other = if gives_way { std::mem::replace(own, lost) } else { lost };
        if !is_labelled_alike {
            for webhook in current(&mut self.webhooks) {
                webhook.owe_end(other.alert.clone().closed(LOST), now_ms);
                webhook.owe_firing(&key, &own.alert);
            }
        }
    }

    /// A webhook that isn't known was set after the backup, and is a former one.
    fn end_lost(&mut self, url: &str, alerts: impl Iterator<Item = Alert>, now_ms: u64) {
        let webhook = self.webhooks.entry(url.into()).or_insert_with(|| Webhook::former(now_ms));
        for alert in alerts {
            // Any other receiver may go by the fingerprint.
            let is_replaced = webhook.left_ms.is_none()
                && !is_alertmanager(url)
                && self.alerts.contains_key(&alert.fingerprint());
            if !is_replaced {
                let ended_ms = now_ms.saturating_sub(BACKDATED_MS);
                webhook.owe_past_end(alert.closed(LOST), ended_ms, &self.alerts);
            }
        }
    }
}
