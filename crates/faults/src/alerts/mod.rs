//! Decides which alerts fire, and keeps what each webhook has yet to be told.
//!
//! A webhook that may have heard of an alert is owed its end, even if it is no longer in the settings.

mod alert;
mod blind;
mod earlier;
mod notification;
mod restore;
mod situation;
#[cfg(test)]
mod tests;
mod webhook;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Moment, Position};
use serde::{Deserialize, Serialize};

pub(crate) use self::alert::{Alert, SHOWN_ADDRESSES};
use self::blind::Sightings;
pub use self::notification::{Listed, Notification, is_alertmanager};
pub use self::restore::awaits_a_resync;
use self::restore::{Hold, Resync};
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
    /// When this leader began to update it.
    #[serde(skip)]
    led_ms: Option<u64>,
    /// Since when a fault may have been missing.
    #[serde(skip)]
    unchecked_ms: Option<u64>,
}

/// By fingerprint.
type Firing = BTreeMap<String, Entry>;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    alert: Alert,
    /// Since when it has had no reason to fire, and where that was seen.
    over: Option<(u64, Position)>,
    /// It fired in a part of the log that is lost, and hasn't again.
    #[serde(default)]
    is_lost: bool,
    #[serde(default)]
    held: Option<Hold>,
}

/// A webhook that is in the settings, or `is_former` and still owed something.
pub struct Addressee<'a> {
    pub url: &'a str,
    pub is_former: bool,
    /// How many alerts' beginnings and ends it has yet to take.
    pub owed: usize,
    /// It is to be asked which alerts it has. See [`Outbox::handle_listed`].
    pub must_be_listed: bool,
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
            (key, entry.is_lost, entry.held.is_some(), &entry.alert.loss)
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
        let mut due = self.told_apart(&paging.alerts);
        due.extend(self.blind.update(situation, self.alerts.values().map(|it| &it.alert), led_ms));
        due.extend(situation.of_unmodelled(self.firing()));
        due.extend(self.of_unchecked(situation));
        self.hold_namesakes(&mut due, situation, led_ms);
        let firing = BTreeSet::from_iter(due.into_iter().map(|alert| self.fire(alert)));
        let ended = self.alerts.extract_if(.., |key, entry| {
            if firing.contains(key) || entry.is_lost {
                return false;
            }
            let (since_ms, seen) = *entry.over.get_or_insert((now_ms, stored));
            let is_named = register.through >= seen || since_ms + NAMING_MS <= now_ms;
            entry.alert.fault().is_none() || is_named
        });
        for (_, Entry { mut alert, over, .. }) in ended {
            let mended = mending_of(&alert, register).map(|at| ("cleared".into(), at.to_string()));
            alert.annotations.extend(mended);
            let ended_ms = over.map_or(now_ms, |it| it.0);
            current(&mut self.webhooks).for_each(|it| it.owe_end(alert.clone(), ended_ms));
        }
        self.follow_resync(situation, led_ms);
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
        self.webhooks.get_mut(url)?.poll(&self.alerts, !is_alertmanager(url), true, now_ms)
    }

    /// The same, for one that has yet to be listed. Its ends stay owed.
    pub fn poll_without_ends(&mut self, url: &str, now_ms: u64) -> Option<Notification> {
        self.webhooks.get_mut(url)?.poll(&self.alerts, !is_alertmanager(url), false, now_ms)
    }

    /// The webhook has taken a post that didn't come from here.
    pub fn handle_proved(&mut self, url: &str) {
        self.webhooks.get_mut(url).into_iter().for_each(|it| it.is_proved = true);
    }

    /// The webhook has taken its last post.
    pub fn handle_sent(&mut self, url: &str) {
        let Some(webhook) = self.webhooks.get_mut(url) else { return };
        webhook.handle_sent();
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

    /// An alert keeps its labels, so a warning that has yet to end would hide a graver one. That gets a
    /// `position`, but none that another of them has, or it would hide that in turn.
    fn told_apart(&self, alerts: &[Alert]) -> Vec<Alert> {
        let taken = BTreeSet::from_iter(alerts.iter().map(Alert::fingerprint));
        let relabelled = |alert: &Alert| {
            let mut all =
                (alert.position.unwrap_or_default()..).map(|it| alert.clone().apart(Position(it)));
            let apart = all.find(|it| !taken.contains(&it.fingerprint())).expect("few are taken");
            let is_apart = match self.alerts.get(&alert.fingerprint()) {
                _ if alert.is_apart() => false,
                Some(earlier) => alert.is_graver_than(&earlier.alert),
                None => self.alerts.contains_key(&apart.fingerprint()),
            };
            if is_apart { apart } else { alert.clone() }
        };
        alerts.iter().map(relabelled).collect()
    }

    fn of_unchecked(&mut self, situation: &Situation) -> Option<Alert> {
        let earlier = self.alerts.get(&Alert::of_unchecked("", 0).fingerprint());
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

    fn fire(&mut self, alert: Alert) -> String {
        let key = alert.fingerprint();
        if self.alerts.get(&key).is_some_and(Entry::is_cut_short) {
            return key;
        }
        let earlier = self.alerts.remove(&key);
        // A receiver knows it by its labels.
        let alert = match earlier.as_ref().map(|it| &it.alert) {
            Some(&Alert { ref labels, ref cluster, starts_ms, .. }) => {
                Alert { labels: labels.clone(), cluster: cluster.clone(), starts_ms, ..alert }
            }
            None => Alert { cluster: self.cluster.clone(), ..alert },
        };
        if earlier.as_ref().is_none_or(|it| it.is_lost || alert.says_more_than(&it.alert)) {
            current(&mut self.webhooks).for_each(|it| it.owe_firing(&key, &alert));
        } else if earlier.as_ref().is_some_and(|it| it.alert.loss != alert.loss) {
            // Only an Alertmanager is told of that.
            let told = self
                .webhooks
                .iter_mut()
                .filter(|(url, it)| is_alertmanager(url) && it.left_ms.is_none());
            told.for_each(|(_, it)| it.owe_firing(&key, &alert));
        }
        let held = earlier.as_ref().map_or_else(|| self.hold_for(&alert), |it| it.held.clone());
        self.alerts.insert(key.clone(), Entry { alert, over: None, is_lost: false, held });
        key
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
