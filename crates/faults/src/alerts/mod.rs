//! Decides which alerts fire, and keeps what each webhook has yet to be told.
//!
//! A webhook that may have heard of an alert is owed its end, even if it is no longer in the settings.

mod alert;
mod blind;
mod causes;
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

pub(crate) use self::alert::{Alert, Loss, SHOWN_ADDRESSES, is_of_an_unlinked_port};
use self::blind::Sightings;
pub use self::notification::{Listed, Notification, is_alertmanager};
use self::restore::Resync;
pub use self::restore::{Home, Orphans};
pub use self::situation::Situation;
use self::webhook::Webhook;
use crate::register::Register;

/// An alarm's end waits this long for the tracker to name the change that mended it.
const NAMING_MS: u64 = 3000;
/// A post that the last leader had begun has timed out by then.
const LATE_POST_MS: u64 = 30_000;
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
    /// Where that generation runs. `None` from 0.5.0 or before.
    home: Option<Home>,
    resync: Option<Resync>,
    alerts: Firing,
    /// Those of lost prefixes that waivers have silenced. A restore may lose the waivers.
    waived: Vec<Alert>,
    /// The alerts with witnesses that a lost part of the log had, until the alarms have had them.
    lost: Vec<Alert>,
    /// How many it has ever taken in.
    lost_count: u64,
    /// By URL.
    webhooks: BTreeMap<String, Webhook>,
    blind: Sightings,
    /// When this leader began to update it.
    #[serde(skip)]
    led_ms: Option<u64>,
    #[serde(skip)]
    awaits_an_audit: bool,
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
}

/// A webhook that is in the settings, or `is_former` and still owed something.
pub struct Addressee<'a> {
    pub url: &'a str,
    pub is_former: bool,
    /// How many alerts' beginnings and ends it has yet to take.
    pub owed: usize,
    /// It is to be asked which alerts it has. See [`Outbox::handle_listed`].
    pub must_be_listed: bool,
}

impl Outbox {
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Whether storing it would change anything.
    pub fn has_news_for(&self, older: &Self) -> bool {
        fn brief<'a>((key, entry): (&'a String, &'a Entry)) -> (&'a String, bool, &'a [Loss]) {
            (key, entry.is_lost, &entry.alert.losses)
        }
        let mut pairs = self.webhooks.values().zip(older.webhooks.values());
        (self.generation, &self.home) != (older.generation, &older.home)
            || self.resync.is_some() != older.resync.is_some()
            || !self.alerts.iter().map(brief).eq(older.alerts.iter().map(brief))
            || (&self.waived, &self.lost) != (&older.waived, &older.lost)
            || self.blind.has_news_for(&older.blind)
            || !self.webhooks.keys().eq(older.webhooks.keys())
            || pairs.any(|(own, older)| own.has_news_for(older))
    }

    pub fn addressees(&self) -> impl Iterator<Item = Addressee<'_>> {
        self.webhooks.iter().map(|(url, it)| Addressee {
            url,
            is_former: it.left_ms.is_some(),
            owed: it.owed(),
            must_be_listed: it.must_be_listed,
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
                self.alerts.keys().for_each(|key| webhook.owe_firing(key));
            }
        }
        if urls.is_empty() {
            (self.alerts, self.waived, self.blind, self.resync) = Default::default();
        }
        let mut left = Vec::from_iter(self.webhooks.values().filter_map(|it| it.left_ms));
        left.sort_unstable();
        let first_kept = left.iter().rev().nth(MOST_FORMER - 1).copied().unwrap_or(0);
        self.webhooks.values_mut().for_each(Webhook::trim);
        self.webhooks.retain(|_, it| {
            let is_owed = it.owed() > 0 || it.must_be_listed;
            it.left_ms.is_none_or(|at| is_owed && at >= first_kept && at + FORMER_MS > now_ms)
        });
    }

    /// Begins and ends alerts.
    pub fn update(&mut self, situation: &Situation) {
        let Situation { register, alarms, stored, now_ms, .. } = *situation;
        self.take_back(now_ms);
        let mut firing = BTreeSet::new();
        let additions = situation.of_additions(&self.alerts);
        let waived = alarms.with_losses(true).into_values().chain(alarms.unheard_losses());
        self.waived = waived.filter(|it| !it.losses.is_empty()).collect();
        let additions = additions.iter().map(|it| ((it.position, it.fault()), it.clone()));
        let of_alarms = BTreeMap::from_iter(additions.chain(alarms.with_losses(false)));
        for ((position, _), alert) in of_alarms {
            // Another outage with the same root cause needs other labels, or it would page no one.
            let mut apart = alert.clone();
            apart.labels.extend(position.map(|it| ("position".into(), it.to_string())));
            let first = self.alerts.get(&alert.fingerprint());
            // An overdue alarm goes on as the alert of the cause that its step opened.
            let record = alert.fault().and_then(|it| register.open.get(it));
            let opened = record.map(|it| it.tracked.opened.position.0);
            let is_taken = first.is_some_and(|it| match it.alert.position {
                // With no root cause, only a lost alert's witnesses tell of its outage.
                _ if it.is_lost => {
                    alert.is_graver_than(&it.alert)
                        || record.is_none() && it.alert.has_a_loss_beyond(&alert)
                }
                None if alert.is_graver_than(&it.alert) => true,
                Some(_) => it.alert.position != position,
                None => opened != position,
            });
            let is_apart = is_taken || self.alerts.contains_key(&apart.fingerprint());
            firing.insert(self.fire(if is_apart { apart } else { alert }));
        }
        let unheld = self.alerts.iter().filter(|(key, it)| !firing.contains(*key) && !it.is_lost);
        let causes = situation.of_causes(unheld.map(|(_, entry)| entry));
        // A stored copy still lists verdicts that the last leader had looked at, so a new one counts afresh.
        let led_ms = *self.led_ms.get_or_insert(now_ms);
        let has_backlog = self.alerts.contains_key(&Alert::of_backlog(0).fingerprint());
        let mut of_service =
            self.blind.update(situation, self.alerts.values().map(|it| &it.alert), led_ms);
        of_service.extend(situation.of_backlog(if has_backlog { 0 } else { led_ms }));
        let of_unmodelled = situation.of_unmodelled(self.alerts.values().map(|it| &it.alert));
        for alert in causes.firing.into_iter().chain(of_service).chain(of_unmodelled) {
            firing.insert(self.fire(alert));
        }
        let told = firing.iter().filter_map(|key| self.alerts[key].alert.fault());
        let told: BTreeSet<String> = told.map(str::to_owned).collect();
        let mut awaits_an_audit = causes.await_an_audit;
        let ended = self.alerts.extract_if(.., |key, entry| {
            let cause = entry.alert.fault();
            if firing.contains(key) || entry.is_lost {
                return false;
            }
            let (since_ms, seen) = *entry.over.get_or_insert((now_ms, stored));
            if cause.is_some_and(|it| causes.undecided.contains(it)) {
                entry.over = Some((now_ms, seen));
                return false;
            }
            if entry.alert.position.is_none() {
                return true;
            }
            if cause.is_some_and(|it| told.contains(it)) {
                return register.through >= seen || since_ms + NAMING_MS <= now_ms;
            }
            let is_confirmed = register.audited >= Some(seen);
            awaits_an_audit |= !is_confirmed;
            is_confirmed
        });
        for (_, Entry { mut alert, over, .. }) in ended {
            let mended = mending_of(&alert, register).map(|at| ("cleared".into(), at.to_string()));
            alert.annotations.extend(mended);
            let ended_ms = over.map_or(now_ms, |it| it.0);
            current(&mut self.webhooks).for_each(|it| it.owe_end(alert.clone(), ended_ms));
        }
        self.awaits_an_audit = awaits_an_audit;
        self.follow_resync(situation);
    }

    /// Has every firing alert sent again to each Alertmanager, which forgets them when it restarts.
    /// Any webhook is told again of what a late post of the last leader would have undone.
    pub fn repeat(&mut self, now_ms: u64) {
        if self.led_ms.is_some_and(|it| it + LATE_POST_MS <= now_ms) {
            current(&mut self.webhooks).for_each(|it| it.overrule_inherited(&self.alerts));
        }
        let all = self.webhooks.iter_mut().filter(|(url, _)| is_alertmanager(url));
        for (_, webhook) in all.filter(|(_, it)| it.left_ms.is_none()) {
            self.alerts.keys().for_each(|key| webhook.owe_firing(key));
            webhook.repeat_ends(now_ms);
        }
    }

    /// The next post to a webhook, which has one under way at most.
    pub fn poll_notification(&mut self, url: &str, now_ms: u64) -> Option<Notification> {
        self.webhooks.get_mut(url)?.poll(&self.alerts, !is_alertmanager(url), now_ms)
    }

    /// The webhook has taken its last post.
    pub fn handle_sent(&mut self, url: &str) {
        let Some(webhook) = self.webhooks.get_mut(url) else { return };
        webhook.handle_sent();
        // It may be a current one under another URL, which must hear last that they still fire.
        if webhook.left_ms.is_some() {
            for webhook in current(&mut self.webhooks) {
                self.alerts.keys().for_each(|key| webhook.owe_firing(key));
            }
        }
    }

    /// Whether an alert waits for an audit, to begin or to end, as of the last update.
    pub fn awaits_an_audit(&self) -> bool {
        self.awaits_an_audit
    }

    /// What a clock that was ahead has dated after this time counts from now.
    fn take_back(&mut self, now_ms: u64) {
        let entries = self.alerts.values_mut().flat_map(|Entry { alert, over, .. }| {
            over.iter_mut().map(|it| &mut it.0).chain([&mut alert.starts_ms])
        });
        let resync = self.resync.iter_mut().flat_map(|it| &mut it.done).map(|it| &mut it.0);
        let all = entries.chain(resync).chain(self.blind.times_ms()).chain(&mut self.led_ms);
        all.for_each(|it| *it = now_ms.min(*it));
    }

    fn fire(&mut self, alert: Alert) -> String {
        let key = alert.fingerprint();
        let earlier = self.alerts.remove(&key);
        if earlier.as_ref().is_none_or(|it| it.is_lost || alert.blames_otherwise_than(&it.alert)) {
            current(&mut self.webhooks).for_each(|it| it.owe_firing(&key));
        }
        // A receiver knows it by its labels.
        let alert = match earlier {
            Some(Entry { alert: Alert { labels, starts_ms, .. }, .. }) => {
                Alert { labels, starts_ms, ..alert }
            }
            None => alert,
        };
        self.alerts.insert(key.clone(), Entry { alert, over: None, is_lost: false });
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
