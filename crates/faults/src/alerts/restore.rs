//! What a restore or a recovery does to the alerts.
//!
//! Those that fired since the backup may still stand, so they go on until the switches have sent their
//! tables again. And a backup that is restored elsewhere may be a drill, which mustn't speak for the cluster.

use std::collections::BTreeSet;

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_model::Position;
use serde::{Deserialize, Serialize};

use super::{Alert, BACKDATED_MS, Entry, Listed, Outbox, Situation, Webhook, is_alertmanager};

const MOST_LOST: usize = 10_000;
const LOST: &str = "hopcheck's log was restored, and has no such alert now";

/// Where a cluster runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Home {
    pub cluster: String,
    /// Of its log nodes.
    pub addresses: BTreeSet<String>,
}

/// The time after a restore in which the lost alerts go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Resync {
    /// When the last switch had sent its tables, and where.
    pub done: Option<(u64, Position)>,
    /// Whatever they brought has had its time to fire.
    #[serde(skip)]
    is_settled: bool,
}

/// The lost alerts that have witnesses. See [`Alarms::adopt`](crate::Alarms::adopt).
pub struct Orphans {
    /// Differs with the log's generation, and with each alert that a log node hands over late.
    pub batch: u64,
    /// Those that go on, and that nothing has fired again.
    pub(crate) firing: Vec<Alert>,
    pub(crate) others: Vec<Alert>,
}

fn awaits_a_resync(spots: &[BlindSpot]) -> bool {
    spots.iter().any(|it| it.cause == BlindCause::Restored)
}

impl Outbox {
    /// Why it must neither be updated nor post, if it has been restored away from its home. At other
    /// addresses that ends once one of the network's `switches` is no longer blind.
    pub fn hold(
        &self,
        (home, generation): (&Home, u64),
        spots: &[BlindSpot],
        switches: usize,
    ) -> Option<&'static str> {
        let is_unused = awaits_a_resync(spots) && spots.len() >= switches;
        match &self.home {
            _ if self.generation == generation => None,
            Some(own) if own.cluster != home.cluster => Some(
                "nothing is posted, since the log was restored under another cluster name; \
                 unless this is a drill, set the webhooks again",
            ),
            Some(own) if !own.addresses.is_disjoint(&home.addresses) => None,
            _ => is_unused.then_some(
                "nothing is posted, since the log may have been restored elsewhere; \
                 unless this is a drill, have a switch resync or set the webhooks again",
            ),
        }
    }

    /// The addresses of the log nodes that it was copied from, while it has yet to post from others and
    /// some switch has yet to resync. If that cluster still runs, this one is a drill.
    pub fn original(
        &self,
        (home, generation): (&Home, u64),
        spots: &[BlindSpot],
    ) -> Option<&BTreeSet<String>> {
        let own = &self.home.as_ref()?.addresses;
        let is_away = self.generation != generation && own.is_disjoint(&home.addresses);
        (is_away && awaits_a_resync(spots)).then_some(own)
    }

    /// Ends a hold. The other webhooks may be the original cluster's, and are told nothing.
    pub fn release_to(&mut self, urls: &[String]) {
        self.webhooks.retain(|url, _| urls.contains(url));
    }

    /// After a restore or a recovery, what the webhooks were last told is unknown. Each is told all
    /// that fires, and an Alertmanager is asked what else it has.
    pub fn handle_generation(&mut self, home: Home, generation: u64) {
        self.home = Some(home);
        if std::mem::replace(&mut self.generation, generation) == generation {
            return;
        }
        self.resync = Some(Resync::default());
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            webhook.must_be_listed = is_alertmanager(url);
            self.alerts.keys().for_each(|key| webhook.owe_firing(key));
        }
    }

    /// Takes in what an outbox of an earlier generation had firing or had yet to end.
    pub fn handle_lost(&mut self, lost: Self, now_ms: u64) {
        self.keep_lost(lost.waived.iter().chain(&lost.lost));
        for (url, webhook) in &lost.webhooks {
            let firing = lost.alerts.values().filter(|_| webhook.left_ms.is_none());
            self.take_lost(url, firing.map(|it| it.alert.clone()).collect(), now_ms);
            self.end_lost(url, webhook.owed_ends().cloned(), now_ms);
        }
    }

    /// Takes in the alerts that an Alertmanager has from `source`.
    pub fn handle_listed(&mut self, url: &str, listed: Vec<Listed>, source: &str, now_ms: u64) {
        self.take_lost(url, listed.into_iter().filter_map(|it| it.of(source)).collect(), now_ms);
        self.webhooks.entry(url.into()).and_modify(|it| it.must_be_listed = false);
    }

    /// They end only once the alarms have had them.
    pub fn orphans(&self) -> Option<Orphans> {
        self.resync.as_ref().filter(|it| it.is_settled)?;
        let lost = self.alerts.values().filter(|it| it.is_lost && !it.alert.losses.is_empty());
        let firing = Vec::from_iter(lost.map(|it| it.alert.clone()));
        let goes_on = |own: &Alert| {
            self.alerts
                .get(&own.fingerprint())
                .is_some_and(|it| it.is_lost && it.alert.losses == own.losses)
        };
        let others = Vec::from_iter(self.lost.iter().filter(|it| !goes_on(it)).cloned());
        let orphans = Orphans { batch: self.batch(), firing, others };
        Some(orphans).filter(|it| !it.firing.is_empty() || !it.others.is_empty())
    }

    /// Ends the lost alerts once whatever the resyncs brought has had its time to fire. A receiver that
    /// can't be asked then gets every group whole.
    pub(super) fn follow_resync(&mut self, situation: &Situation) {
        let Situation { register, alarms, placed, after_ms, now_ms, .. } = *situation;
        if alarms.adopted() == self.batch() {
            self.lost.clear();
        } else if !self.lost.is_empty() {
            // They came late, or the backup is from before alerts were turned on.
            self.resync.get_or_insert_default();
        }
        let Some(resync) = &mut self.resync else { return };
        if awaits_a_resync(situation.blind_spots) {
            *resync = Resync::default();
            return;
        }
        let (since_ms, seen) = *resync.done.get_or_insert((now_ms, placed));
        let is_audited = register.audited >= Some(seen);
        self.awaits_an_audit |= !is_audited;
        // An audit dates what it finds by its own time.
        resync.done = Some((if is_audited { since_ms } else { now_ms }, seen));
        let is_known = is_audited && alarms.settled(situation.waivers)(seen);
        if !is_known || now_ms < since_ms.saturating_add(after_ms) {
            return;
        }
        resync.is_settled = true;
        if alarms.adopted() != self.batch() && self.orphans().is_some()
            || alarms.is_adopting(situation.waivers)
        {
            return;
        }
        self.resync = None;
        let lost =
            Vec::from_iter(self.alerts.extract_if(.., |_, it| it.is_lost).map(|it| it.1.alert));
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            let groups =
                Alert::of_lost_groups(now_ms).into_iter().filter(|_| !is_alertmanager(url));
            lost.iter()
                .cloned()
                .chain(groups)
                .for_each(|it| webhook.owe_end(it.closed(LOST), now_ms));
        }
    }

    fn batch(&self) -> u64 {
        self.generation.wrapping_add(self.lost_count << 32)
    }

    /// Their losses may stand, whichever webhook had them, and whatever has their labels now.
    fn keep_lost<'a>(&mut self, alerts: impl Iterator<Item = &'a Alert>) {
        for alert in alerts.filter(|it| !it.losses.is_empty()) {
            if self.lost.len() < MOST_LOST && self.lost.iter().all(|it| it.losses != alert.losses) {
                self.lost.push(alert.clone());
                self.lost_count += 1;
            }
        }
    }

    fn take_lost(&mut self, url: &str, alerts: Vec<Alert>, now_ms: u64) {
        self.keep_lost(alerts.iter());
        if self.resync.is_some() && self.webhooks.get(url).is_some_and(|it| it.left_ms.is_none()) {
            for alert in alerts {
                let entry = Entry { alert, over: None, is_lost: true };
                self.alerts.entry(entry.alert.fingerprint()).or_insert(entry);
            }
        } else {
            self.end_lost(url, alerts.into_iter(), now_ms);
        }
    }

    /// A webhook that isn't known was set after the backup, and is a former one.
    fn end_lost(&mut self, url: &str, alerts: impl Iterator<Item = Alert>, now_ms: u64) {
        let webhook = self.webhooks.entry(url.into()).or_insert_with(|| Webhook::former(now_ms));
        for alert in alerts {
            if webhook.left_ms.is_some() || !self.alerts.contains_key(&alert.fingerprint()) {
                webhook.owe_end(alert.closed(LOST), now_ms.saturating_sub(BACKDATED_MS));
            }
        }
    }
}
