//! Decides which alerts fire, and keeps what each webhook has yet to be told.
//!
//! A webhook that may have heard of an alert is owed its end, even if it is no longer in the settings.

mod alert;
mod blind;
mod earlier;
mod listing;
mod notification;
mod restore;
mod situation;
#[cfg(test)]
mod tests;
mod webhook;

use std::collections::BTreeMap;
use std::mem::{replace, take};

use hopcheck_model::{Moment, Name, Position};
use serde::{Deserialize, Serialize};

use self::alert::Serial;
pub(crate) use self::alert::{Alert, SHOWN_ADDRESSES, Source};
use self::blind::Sightings;
pub use self::notification::{Listed, Notification, is_alertmanager};
use self::restore::Resync;
pub use self::situation::Situation;
use self::webhook::Webhook;
use crate::register::Register;

/// An alert's end waits this long for the tracker to name the change that mended it.
const NAMING_MS: u64 = 3000;
/// A former webhook is tried for this long. Past so many, the one that left first is given up.
const FORMER_MS: u64 = 86_400_000;
const MOST_FORMER: usize = 32;
/// A former webhook's ends aren't repeated, so they are dated this far back, for a clock that is behind.
const BACKDATED_MS: u64 = 10_000;

/// Store it before each post, so that a new leader knows every alert that it may have to resolve.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "earlier::Stored")]
pub struct Outbox {
    /// Of the log. In a later one, it may lack alerts that have fired.
    generation: u64,
    /// It never goes back. Releases up to 0.7.0 leave it at 0.
    updated_ms: u64,
    /// What that was when it left each earlier generation.
    kept_ms: BTreeMap<u64, u64>,
    /// How many alerts this log has begun in each generation.
    serials: BTreeMap<u64, u64>,
    /// For the alerts that begin from now on.
    #[serde(skip)]
    cluster: Option<String>,
    resync: Option<Resync>,
    alerts: Firing,
    /// Those that a lost part of the log had, until [`Outbox::take_losses`].
    #[serde(skip)]
    lost: Vec<Alert>,
    /// By URL.
    webhooks: BTreeMap<String, Webhook>,
    blind: Sightings,
    /// The switches whose unmodelled rules may still be a backup's, each with where it had resynced.
    #[serde(skip)]
    unsynced: BTreeMap<Name, Option<Position>>,
    /// When this leader began to update it.
    #[serde(skip)]
    led_ms: Option<u64>,
    /// Since when a fault may have been missing.
    #[serde(skip)]
    unchecked_ms: Option<u64>,
}

/// By [`Alert::id`].
type Firing = BTreeMap<String, Entry>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct Entry {
    alert: Alert,
    /// The [`Alert::reason`] of this log's own that it goes on for.
    reason: Option<String>,
    /// Since when it has had no reason to fire, and where that was seen.
    over: Option<(u64, Position)>,
    /// It fired before a restore, and this log has yet to find all that it names, or that it is over.
    is_lost: bool,
    /// Its webhooks may have heard of its end since, so it isn't posted.
    is_quiet: bool,
}

/// A webhook that is in the settings, or `is_former` and still owed something.
pub struct Addressee<'a> {
    pub url: &'a str,
    pub is_former: bool,
    /// How many alerts' beginnings and ends it has yet to take.
    pub owed: usize,
    /// It may have alerts of a lost log, so it is to be [listed](Outbox::begin_listing) before any post.
    pub must_be_listed: bool,
    /// A listing could show that it has dropped an alert, or kept one that is over.
    pub wants_listing: bool,
    /// How many alerts it keeps dropping, although it takes their posts.
    pub dropped: usize,
    /// It has taken a post.
    pub is_proved: bool,
}

impl Outbox {
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Has new alerts labelled with it. Those that fire keep their labels until they end.
    pub fn name_cluster(&mut self, name: &str) {
        self.cluster = Some(name.into());
    }

    /// Whether storing it would change anything.
    pub fn has_news_for(&self, older: &Self) -> bool {
        fn brief<'a>((key, entry): (&'a String, &'a Entry)) -> impl PartialEq + use<'a> {
            (key, &entry.reason, entry.is_lost, entry.is_quiet, &entry.alert.loss)
        }
        let mut pairs = self.webhooks.values().zip(older.webhooks.values());
        self.generation != older.generation
            || self.resync.is_some() != older.resync.is_some()
            || !self.alerts.iter().map(brief).eq(older.alerts.iter().map(brief))
            || self.blind.has_news_for(&older.blind)
            || !self.webhooks.keys().eq(older.webhooks.keys())
            || pairs.any(|(own, older)| own.has_news_for(older))
    }

    pub fn addressees(&self) -> impl Iterator<Item = Addressee<'_>> {
        self.webhooks.iter().map(|(url, it)| Addressee {
            url,
            is_former: it.left_ms.is_some(),
            owed: it.owed(&self.alerts),
            must_be_listed: it.must_be_listed,
            wants_listing: is_alertmanager(url) && it.wants_listing(),
            dropped: it.checks.dropped(&self.alerts).count(),
            is_proved: it.is_proved,
        })
    }

    /// A new webhook is told of all that fire, and one that has left that they are over for it. With
    /// none, nothing fires.
    pub fn handle_settings(&mut self, urls: &[String], now_ms: u64) {
        let why = match urls {
            [] => "hopcheck's alerts were turned off",
            _ => "hopcheck's alerts now go elsewhere",
        };
        let current = self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none());
        for (_, webhook) in current.filter(|(url, _)| !urls.contains(url)) {
            webhook.left_ms = Some(now_ms);
            for Entry { alert, .. } in self.alerts.values() {
                webhook.owe_end(alert.clone().closed(why), now_ms.saturating_sub(BACKDATED_MS));
            }
        }
        for url in urls {
            if self.webhooks.get(url).is_none_or(|it| it.left_ms.is_some()) {
                let webhook = self.webhooks.entry(url.clone()).or_default();
                webhook.left_ms = None;
                // It may have been set in a part of the log that is lost.
                webhook.must_be_listed |= self.generation > 0 && is_alertmanager(url);
                webhook.owe_all(&self.alerts);
            }
        }
        if urls.is_empty() {
            (self.alerts, self.blind) = Default::default();
        }
        let mut left = Vec::from_iter(self.webhooks.values().filter_map(|it| it.left_ms));
        left.sort_unstable();
        let first_kept = left.iter().rev().nth(MOST_FORMER - 1).copied().unwrap_or(0);
        self.webhooks.values_mut().for_each(Webhook::trim);
        self.webhooks.retain(|_, it| {
            let is_owed = it.owed(&self.alerts) > 0 || it.must_be_listed;
            it.left_ms.is_none_or(|at| is_owed && at >= first_kept && at + FORMER_MS > now_ms)
        });
    }

    /// Begins and ends alerts.
    pub fn update(&mut self, situation: &Situation) {
        let Situation { paging, register, stored, now_ms, .. } = *situation;
        self.take_back(now_ms);
        self.updated_ms = now_ms.max(self.updated_ms + 1);
        let led_ms = *self.led_ms.get_or_insert(now_ms);
        let own = self.alerts.values().filter(|it| !it.is_lost).map(|it| &it.alert);
        let mut due = paging.alerts.clone();
        due.extend(self.blind.update(situation, own.clone(), led_ms));
        due.extend(situation.of_unmodelled(own));
        due.extend(self.of_unchecked(situation));
        self.drop_the_backups_rules(&mut due, situation);
        // One that fires already goes on, since its end would say that it is mended.
        let fires = |it: &Alert| self.alerts.values().any(|own| own.reason == Some(it.reason()));
        due.retain(|it| !situation.is_of_maintenance(it) || fires(it));
        self.fire(due, (now_ms, stored));
        let ended = self.alerts.extract_if(.., |_, entry| {
            let Some((since_ms, seen)) = entry.over else { return false };
            let is_named = register.through >= seen || since_ms + NAMING_MS <= now_ms;
            entry.alert.fault().is_none() || is_named
        });
        for (_, Entry { mut alert, over, .. }) in ended {
            let mended = mending_of(&alert, register).map(|at| ("cleared".into(), at.to_string()));
            alert.annotations.extend(mended);
            let ended_ms = over.map_or(now_ms, |it| it.0);
            current(&mut self.webhooks).for_each(|it| it.owe_end(alert.clone(), ended_ms));
        }
        self.follow_resync(situation);
    }

    /// Has what fires and what has just ended sent again: to an Alertmanager, which forgets them when
    /// it restarts, and less often to any other webhook, which a paused leader's post may have reached late.
    pub fn repeat(&mut self, now_ms: u64) {
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            webhook.repeat(&self.alerts, is_alertmanager(url), now_ms);
        }
    }

    /// The next post to a webhook, which has one under way at most.
    pub fn poll_notification(&mut self, url: &str, now_ms: u64) -> Option<Notification> {
        self.webhooks.get_mut(url)?.poll(&self.alerts, !is_alertmanager(url), now_ms)
    }

    /// The webhook has taken a post that didn't come from here.
    pub fn handle_proved(&mut self, url: &str) {
        self.webhooks.get_mut(url).into_iter().for_each(|it| it.is_proved = true);
    }

    /// The webhook has taken its last post.
    pub fn handle_sent(&mut self, url: &str) {
        let Some(webhook) = self.webhooks.get_mut(url) else { return };
        webhook.handle_sent(&self.alerts, is_alertmanager(url));
        // It may be a current one under another URL, which must hear last that they still fire.
        if webhook.left_ms.is_some() {
            for webhook in current(&mut self.webhooks) {
                webhook.owe_all(&self.alerts);
            }
        }
    }

    pub(crate) fn firing(&self) -> impl Iterator<Item = &Alert> {
        self.alerts.values().map(|it| &it.alert)
    }

    fn of_unchecked(&mut self, situation: &Situation) -> Option<Alert> {
        let reason = Some(Alert::of_unchecked("", 0).reason());
        let earlier = self.alerts.values().find(|it| it.reason == reason);
        let Some(why) = situation.why_unchecked() else {
            self.unchecked_ms = None;
            // A new leader can't tell until its own sweep has ended.
            return earlier.filter(|_| situation.paging.swept.is_none()).map(|it| it.alert.clone());
        };
        let since_ms = *self.unchecked_ms.get_or_insert(situation.now_ms);
        let fires = earlier.is_some() || situation.is_lasting(since_ms);
        fires.then(|| Alert::of_unchecked(&why, since_ms))
    }

    /// What a clock that was ahead has dated after this time counts from now.
    fn take_back(&mut self, now_ms: u64) {
        let entries = self.alerts.values_mut().flat_map(|Entry { alert, over, .. }| {
            over.iter_mut().map(|it| &mut it.0).chain([&mut alert.starts_ms])
        });
        let resync = self.resync.iter_mut().flat_map(|it| &mut it.done).map(|it| &mut it.0);
        let all = entries.chain(resync).chain(self.blind.times_ms()).chain(&mut self.led_ms);
        all.chain(&mut self.unchecked_ms).for_each(|it| *it = now_ms.min(*it));
    }

    /// Gives each of these an entry, and notes that the others of this log's own are `over`.
    fn fire(&mut self, due: Vec<Alert>, over: (u64, Position)) {
        let mut due = BTreeMap::from_iter(due.into_iter().map(|it| (it.reason(), it)));
        let mut lasting = Vec::new();
        for (id, entry) in &mut self.alerts {
            match entry.reason.as_ref().and_then(|it| due.remove(it)) {
                Some(alert) => lasting.push((id.clone(), alert)),
                None if entry.is_lost => entry.reason = None,
                None => _ = entry.over.get_or_insert(over),
            }
        }
        lasting.into_iter().for_each(|(id, alert)| self.go_on(id, alert));
        let unclaimed = if due.is_empty() { BTreeMap::new() } else { self.unclaimed() };
        for alert in due.into_values() {
            match self.forerunner(&alert, &unclaimed) {
                Some(id) => self.go_on(id, alert),
                None => self.begin(alert),
            }
        }
    }

    fn begin(&mut self, alert: Alert) {
        let count = self.serials.entry(self.generation).or_default();
        *count += 1;
        let serial = Some(Serial { generation: self.generation, number: *count });
        let alert = Alert { cluster: self.cluster.clone(), serial, ..alert };
        current(&mut self.webhooks).for_each(|it| it.owe_firing(&alert.id()));
        let (reason, is_lost) = (Some(alert.reason()), alert.is_inherited);
        self.alerts.insert(alert.id(), Entry { alert, reason, is_lost, ..Entry::default() });
    }

    fn go_on(&mut self, id: String, alert: Alert) {
        let entry = self.alerts.get_mut(&id).expect("it was just found");
        (entry.reason, entry.over) = (Some(alert.reason()), None);
        let was_lost = entry.is_lost;
        // What it leaves out may stand on a switch that has yet to resync.
        let is_partial =
            self.resync.is_some() && !entry.is_quiet && !alert.names_all_of(&entry.alert);
        entry.is_lost &= is_partial || entry.is_cut_short();
        if entry.is_cut_short() || entry.is_lost && entry.alert.names_all_of(&alert) {
            return;
        }
        entry.is_lost |= alert.is_inherited;
        // A receiver knows it by its labels.
        let Alert { labels, cluster, serial, starts_ms, .. } = entry.alert.clone();
        let earlier =
            replace(&mut entry.alert, Alert { labels, cluster, serial, starts_ms, ..alert });
        let is_news = take(&mut entry.is_quiet)
            || was_lost && !entry.is_lost
            || entry.alert.says_more_than(&earlier);
        for (url, webhook) in self.webhooks.iter_mut().filter(|(_, it)| it.left_ms.is_none()) {
            // Only an Alertmanager is told what is owed.
            if is_news || is_alertmanager(url) && entry.alert.loss != earlier.loss {
                webhook.owe_firing(&id);
            }
        }
    }
}

fn current(webhooks: &mut BTreeMap<String, Webhook>) -> impl Iterator<Item = &mut Webhook> {
    webhooks.values_mut().filter(|it| it.left_ms.is_none())
}

/// The step that mended an alert's root cause, if one has since the alert's own.
fn mending_of<'a>(alert: &Alert, register: &'a Register) -> Option<&'a Moment> {
    let id = alert.fault().filter(|&id| !register.open.contains_key(id))?;
    let last = register.cleared.iter().rev().find(|it| it.tracked.id == id)?;
    last.tracked.cleared.as_ref().filter(|at| Some(at.position.0) > alert.position)
}
