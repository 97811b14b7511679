//! What a restore or a recovery does to the alerts.
//!
//! Any that fired before it may still stand, so it is *lost*: it goes on until the switches have sent their
//! tables again and a sweep has seen those, or until an alert of this log takes it over, with its labels.
//! One that may have ended meanwhile is *quiet* too, and isn't posted unless it is taken over.

use std::collections::BTreeMap;

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Match, Position};
use serde::{Deserialize, Serialize};

use super::alert::Witnessed;
use super::{
    Alert, BACKDATED_MS, Entry, Outbox, SHOWN_ADDRESSES, Situation, Webhook, current,
    is_alertmanager,
};
use crate::pages::{Loss, LostAlert};
use crate::probes::prefix_of;

/// What has come of age has fired by then.
const LOOK_MS: u64 = 1000;
/// An annotation, and its text.
const UNSURE: &str = "unsure";
const CUT_SHORT: &str = "hopcheck's log was restored, and not all of these destinations are known \
    any more; waive the first of them once all are back";
const LOST: &str = "hopcheck's log was restored, and has no such alert now";

type Unclaimed = BTreeMap<String, Vec<String>>;

/// The time after a restore in which the lost alerts go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Resync {
    /// When the last switch had sent its tables, and where.
    pub done: Option<(u64, Position)>,
    /// It has been over once, and only alerts that turned up later wait for it.
    #[serde(default)]
    is_late: bool,
}

fn is_restored(spot: &&BlindSpot) -> bool {
    spot.cause == BlindCause::Restored
}

impl Entry {
    /// Whether it is known only from an Alertmanager, which had no room for all its destinations.
    pub(super) fn is_cut_short(&self) -> bool {
        self.alert.annotations.contains_key(UNSURE)
    }

    fn lost(alert: Alert, is_quiet: bool) -> Self {
        let own = Self { alert, is_lost: true, ..Self::default() };
        Self { is_quiet: is_quiet && !own.is_cut_short(), ..own }
    }
}

impl Outbox {
    /// After a restore or a recovery, what the webhooks were last told is unknown.
    pub fn handle_generation(&mut self, generation: u64) {
        let left = std::mem::replace(&mut self.generation, generation);
        if left == generation {
            return;
        }
        self.kept_ms.insert(left, self.updated_ms);
        (self.resync, self.blind) = (Some(Resync::default()), Default::default());
        let mut kept = Vec::from_iter(self.alerts.values().map(|it| it.alert.clone()));
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            webhook.must_be_listed = is_alertmanager(url);
            // With no serial, an end may have the labels of an alert that began later.
            kept.extend(webhook.take_ends_without_serials());
        }
        self.alerts.extend(kept.into_iter().map(|it| (it.id(), Entry::lost(it, true))));
        current(&mut self.webhooks).for_each(|it| it.owe_all(&self.alerts));
    }

    /// Takes in a log node's copy from an earlier generation: what it had firing, or had yet to end.
    pub fn handle_lost(&mut self, copy: Self, now_ms: u64) {
        let kept_ms = self.kept_ms.get(&copy.generation);
        if kept_ms.is_some_and(|&it| (1..it).contains(&copy.updated_ms)) {
            return;
        }
        let fired = copy.alerts.values().filter(|it| !it.is_quiet && !self.has_ended(&it.alert));
        let fired = Vec::from_iter(fired.map(|it| it.alert.clone()));
        self.lost.extend(copy.lost.into_iter().chain(fired));
        for (url, webhook) in &copy.webhooks {
            for entry in copy.alerts.values().filter(|_| webhook.left_ms.is_none()) {
                self.take_lost(url, entry.clone(), now_ms);
            }
            webhook.owed_ends().for_each(|it| self.end_lost(url, it.clone(), now_ms));
        }
    }

    /// Takes in an alert that only an Alertmanager may know of.
    pub(super) fn take_listed(&mut self, url: &str, mut alert: Alert, now_ms: u64) {
        let is_cut_short = alert.loss.as_ref().is_some_and(|it| it.is_cut_short);
        if is_cut_short && self.alerts.get(&alert.id()).is_none_or(Entry::is_cut_short) {
            alert.annotations.insert(UNSURE.into(), CUT_SHORT.into());
        }
        self.lost.push(alert.clone());
        self.take_lost(url, Entry { alert, ..Entry::default() }, now_ms);
    }

    /// Whether this log had the alert, and has ended it.
    pub(super) fn has_ended(&self, alert: &Alert) -> bool {
        let has_begun = match alert.serial {
            Some(it) => self.serials.get(&it.generation).is_some_and(|&count| it.number <= count),
            None => self.generation == 0,
        };
        has_begun && !self.alerts.contains_key(&alert.id())
    }

    fn take_lost(&mut self, url: &str, Entry { alert, is_quiet, .. }: Entry, now_ms: u64) {
        if self.has_ended(&alert) || self.webhooks.get(url).is_none_or(|it| it.left_ms.is_some()) {
            return self.end_lost(url, alert, now_ms);
        }
        // Only disks that were all rolled back can make this log give that number again.
        if let Some(serial) = alert.serial.filter(|it| it.generation == self.generation) {
            let count = self.serials.entry(serial.generation).or_default();
            *count = serial.number.max(*count);
        }
        let known = self.alerts.get(&alert.id());
        // A disk has all the destinations that an Alertmanager may lack.
        if known.is_none_or(|it| it.is_quiet && !is_quiet || it.is_cut_short()) {
            let resync = self.resync.get_or_insert(Resync { done: None, is_late: true });
            resync.done = None;
            let entry = Entry::lost(alert, is_quiet || resync.is_late);
            self.alerts.insert(entry.alert.id(), entry);
        }
    }

    /// A webhook that isn't known was set after the backup, and is a former one.
    pub(super) fn end_lost(&mut self, url: &str, alert: Alert, now_ms: u64) {
        let webhook = self.webhooks.entry(url.into()).or_insert_with(|| Webhook::former(now_ms));
        if webhook.left_ms.is_some() || !self.alerts.contains_key(&alert.id()) {
            webhook.owe_end(alert.closed(LOST), now_ms.saturating_sub(BACKDATED_MS));
        }
    }

    /// What the lost alerts that it has been handed were about. It is for
    /// [`Pages::handle_lost_alerts`](crate::Pages::handle_lost_alerts), and isn't stored here.
    pub fn take_losses(&mut self, ledger: &Ledger) -> Result<Vec<LostAlert>, Error> {
        let mut all = Vec::new();
        for alert in self.lost.iter().filter(|it| it.fault().is_some()) {
            let generation = alert.serial.map_or(0, |it| it.generation);
            let own =
                |loss| LostAlert { generation, starts_ms: alert.starts_ms, loss, cause: None };
            for Witnessed { header, from, destinations, undo } in &alert.losses {
                let was_delivered =
                    alert.is_critical() && !alert.is_of_a_loop() && !from.is_empty();
                let shown = was_delivered.then_some((header, &destinations[..]));
                all.push(own(Loss::of_earlier(shown, undo, &[], ledger)?));
            }
            let is_whole = alert.named().count() < SHOWN_ADDRESSES;
            let named = alert.named().filter_map(prefix_of).filter(|_| is_whole);
            let cause = Some((alert.summary().into(), named.collect()));
            all.push(LostAlert { cause, ..own(alert.loss.clone().unwrap_or_default()) });
        }
        self.lost.clear();
        Ok(all)
    }

    /// Whether [`Self::take_losses`] has anything to take. That may read the ledger's files.
    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    /// The ids of the entries that may be taken over, by each of their [subjects](Alert::subjects).
    pub(super) fn unclaimed(&self) -> Unclaimed {
        let mut all = Unclaimed::new();
        for (id, Entry { alert, .. }) in self.alerts.iter().filter(|it| it.1.reason.is_none()) {
            alert.subjects().into_iter().for_each(|it| all.entry(it).or_default().push(id.clone()));
        }
        all
    }

    /// The one whose labels a new alert takes. If lost alerts have told of all its subjects, it would page
    /// again for the same outage. A quiet one may still fire at its webhooks.
    pub(super) fn forerunner(&self, alert: &Alert, unclaimed: &Unclaimed) -> Option<String> {
        let mut near = Vec::new();
        for subject in alert.subjects() {
            let all = unclaimed.get(&subject)?.iter().map(|id| (id, &self.alerts[id]));
            let mut alike =
                all.filter(|(_, it)| it.reason.is_none() && it.alert.is_of_the_sort_of(alert));
            near.push(alike.next()?);
            near.extend(alike);
        }
        let (id, _) = near.into_iter().min_by_key(|(_, Entry { alert: own, is_quiet, .. })| {
            let has_other_labels = (own.fault() != alert.fault(), own.labels != alert.labels);
            (*is_quiet, !own.names_all_of(alert), has_other_labels)
        })?;
        Some(id.clone())
    }

    /// Leaves out the warnings for unmodelled rules that were read from a backup's tables.
    pub(super) fn drop_the_backups_rules(&mut self, due: &mut Vec<Alert>, situation: &Situation) {
        let read = situation.unmodelled.map(|it| it.position());
        self.unsynced.retain(|_, resynced| read < Some(*resynced.get_or_insert(situation.placed)));
        let restored = situation.blind_spots.iter().filter(is_restored);
        self.unsynced.extend(restored.map(|it| (it.switch.clone(), None)));
        due.retain(|it| it.unmodelled_switch().is_none_or(|own| !self.unsynced.contains_key(own)));
    }

    /// Ends the lost alerts once whatever the resyncs brought has had its time to fire. A receiver that
    /// can't be asked then gets every group whole.
    pub(super) fn follow_resync(&mut self, situation: &Situation) {
        let Situation { paging, now_ms, .. } = *situation;
        if self.resync.take_if(|it| it.is_over(situation)).is_some() {
            let plain = self.webhooks.iter_mut().filter(|(url, _)| !is_alertmanager(url));
            for (_, webhook) in plain.filter(|(_, it)| it.left_ms.is_none()) {
                for alert in Alert::of_lost_groups(now_ms) {
                    let alert = Alert { cluster: self.cluster.clone(), ..alert };
                    webhook.owe_end(alert.closed(LOST), now_ms);
                }
            }
        }
        let ended = self.alerts.extract_if(.., |_, entry| match entry.is_cut_short() {
            true => is_waived(&entry.alert, situation),
            false => {
                (entry.is_lost && entry.reason.is_none() && self.resync.is_none())
                    && !entry.alert.named().any(|it| paging.pending.contains(it))
            }
        });
        for (_, entry) in ended {
            let alert = if entry.is_cut_short() { entry.alert } else { entry.alert.closed(LOST) };
            current(&mut self.webhooks).for_each(|it| it.owe_end(alert.clone(), now_ms));
        }
    }
}

impl Resync {
    fn is_over(&mut self, situation: &Situation) -> bool {
        let Situation { paging, placed, after_ms, now_ms, .. } = *situation;
        if situation.blind_spots.iter().any(|it| is_restored(&it)) {
            self.done = None;
            return false;
        }
        let (since_ms, seen) = *self.done.get_or_insert((now_ms, placed));
        let is_swept = paging.has_inherited && paging.swept.is_some_and(|(_, at)| at >= seen);
        // A sweep dates what it finds by its own time.
        self.done = Some((if is_swept { since_ms } else { now_ms }, seen));
        is_swept && since_ms.saturating_add(after_ms).saturating_add(LOOK_MS) <= now_ms
    }
}

/// Nothing can show that an alert is over if its destinations aren't all known, so a waiver of the first ends it.
fn is_waived(alert: &Alert, &Situation { waivers, network, .. }: &Situation) -> bool {
    let first = alert.loss.iter().flat_map(|it| &it.prefixes).find_map(|(vrf, prefixes)| {
        // A VRF that the restored log lacks is covered only by a waiver for all VRFs.
        let vrf = network.and_then(|it| it.past_vrf_id(vrf));
        Some(Match { vrf, dst: Some((*prefixes.first()?).into()), ..Match::ANY })
    });
    let mut waived = waivers.iter().filter(|it| it.expect.kind == Kind::BlackHole);
    first.is_some_and(|first| waived.any(|it| it.expect.matching.covers(&first)))
}
