//! Decides which alerts fire, and keeps what the webhook has been told.

mod alert;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_cluster::message::BlindSpot;
use hopcheck_model::{Position, Waiver};
use serde::{Deserialize, Serialize};

pub use self::alert::Notification;
pub(crate) use self::alert::{Alert, SHOWN_ADDRESSES};
use crate::alarms::Alarms;
use crate::register::{Record, Register};

const MOST_IN_A_POST: usize = 500;
/// A switch that stalls for a moment pages no one, however short `after_ms` is.
const LEAST_BLIND_MS: u64 = 5000;
/// It is an alert of its own if verdicts wait this much longer than they should to be looked at.
const BACKLOG_MS: u64 = 60_000;
/// An alarm's end waits this long for the tracker to name the change that mended it.
const NAMING_MS: u64 = 3000;
/// Alertmanager may take an end for a future one, if its clock is behind. So ends are repeated too.
const ENDS_REPEATED_MS: u64 = 900_000;
const MOST_ENDS: usize = 10_000;

/// All that alerts follow from.
pub struct Situation<'a> {
    pub register: &'a Register,
    pub alarms: &'a Alarms,
    /// Those in force.
    pub waivers: &'a [Waiver],
    pub blind_spots: &'a [BlindSpot],
    /// The last position that has a verdict.
    pub stored: Position,
    pub after_ms: u64,
    pub now_ms: u64,
}

/// Store it before each post, so that a new leader knows every alert that it may have to resolve.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Outbox {
    /// Whom it is about.
    webhook: String,
    /// By fingerprint.
    alerts: BTreeMap<String, Entry>,
    #[serde(skip)]
    ends: VecDeque<(Alert, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    alert: Alert,
    /// Since when it has had no reason to fire, and where that was seen.
    over: Option<(u64, Position)>,
    ended_ms: Option<u64>,
    /// The webhook has yet to take it as it is now.
    is_due: bool,
}

impl Outbox {
    /// For a cluster that has stored none. Up to 0.4.0 the register said which alerts fired.
    pub fn inherited(register: &Register, webhook: &str) -> Self {
        let firing = register.open.values().chain(&register.cleared).filter(|it| it.firing);
        let entries =
            firing.map(|it| Entry { is_due: false, ..Entry::new(Alert::of_fault(&it.tracked)) });
        let alerts = entries.map(|it| (it.alert.fingerprint(), it)).collect();
        Self { webhook: webhook.into(), alerts, ..Self::default() }
    }

    /// Whether storing it would change anything.
    pub fn has_news_for(&self, older: &Self) -> bool {
        let brief = |(key, it): (&String, &Entry)| (key.clone(), it.ended_ms, it.is_due);
        self.webhook != older.webhook
            || !self.alerts.iter().map(brief).eq(older.alerts.iter().map(brief))
    }

    pub fn handle_off(&mut self) {
        self.webhook.clear();
    }

    /// Begins and ends alerts. A new webhook is told of all that fire.
    pub fn update(&mut self, webhook: &str, situation: &Situation) {
        if self.webhook != webhook {
            self.webhook = webhook.into();
            self.repeat(u64::MAX);
        }
        let Situation { register, alarms, now_ms, .. } = *situation;
        let mut firing = BTreeSet::new();
        for alert in self.of_causes(situation).into_iter().chain(Self::of_service(situation)) {
            firing.insert(self.fire(alert));
        }
        let of_alarms: BTreeMap<_, _> =
            alarms.alerts().map(|it| ((it.position, it.fault()), it)).collect();
        for ((position, _), alert) in of_alarms {
            // Another outage with the same root cause needs other labels, or it would page no one.
            let mut apart = alert.clone();
            apart.labels.extend(position.map(|it| ("position".into(), it.to_string())));
            let first = self.alerts.get(&alert.fingerprint());
            let is_taken =
                first.is_some_and(|it| it.alert.position != position && it.ended_ms.is_none());
            let is_apart = is_taken || self.alerts.contains_key(&apart.fingerprint());
            firing.insert(self.fire(if is_apart { apart } else { alert.clone() }));
        }
        let over = self
            .alerts
            .iter_mut()
            .filter(|(key, it)| !firing.contains(*key) && it.ended_ms.is_none());
        for (_, entry) in over {
            let (since_ms, seen) = *entry.over.get_or_insert((now_ms, alarms.looked()));
            if entry.alert.position.is_none()
                || register.through >= seen
                || since_ms + NAMING_MS <= now_ms
            {
                entry.end(register, since_ms);
            }
        }
    }

    /// Has every firing alert sent again, and the recent ends.
    pub fn repeat(&mut self, now_ms: u64) {
        self.alerts.values_mut().for_each(|it| it.is_due = true);
        self.ends.retain(|(_, ended_ms)| ended_ms + ENDS_REPEATED_MS > now_ms);
        for (alert, ended_ms) in std::mem::take(&mut self.ends) {
            let ended = Entry { ended_ms: Some(ended_ms), ..Entry::new(alert) };
            self.alerts.entry(ended.alert.fingerprint()).or_insert(ended);
        }
    }

    pub fn poll_notification(&self, now_ms: u64) -> Option<Notification> {
        let due = || self.alerts.values().filter(|it| it.is_due);
        let name = &due().next()?.alert.labels["alertname"];
        let alike = due().filter(|it| it.alert.labels["alertname"] == *name).take(MOST_IN_A_POST);
        Some(Notification {
            alerts: alike.map(|it| (it.alert.clone(), it.ended_ms)).collect(),
            now_ms,
        })
    }

    /// The webhook has taken it.
    pub fn handle_sent(&mut self, sent: Notification) {
        for (alert, ended_ms) in sent.alerts {
            let Some(ended_ms) = ended_ms else {
                self.alerts.entry(alert.fingerprint()).and_modify(|it| it.is_due = false);
                continue;
            };
            self.alerts.remove(&alert.fingerprint());
            self.ends.push_back((alert, ended_ms));
        }
        self.ends.drain(..self.ends.len().saturating_sub(MOST_ENDS));
    }

    /// Whether an alert waits for an audit, to be resolved.
    pub fn awaits_an_audit(&self, register: &Register) -> bool {
        register.cleared.iter().any(|it| register.is_unconfirmed(it) && self.has_alert_of(it))
    }

    fn has_alert_of(&self, record: &Record) -> bool {
        let entry = self.alerts.get(record.tracked.id.as_str());
        entry.is_some_and(|it| it.alert.position.is_none() && it.ended_ms.is_none())
    }

    fn fire(&mut self, alert: Alert) -> String {
        let key = alert.fingerprint();
        match self.alerts.get_mut(&key).filter(|it| it.ended_ms.is_none()) {
            Some(entry) => (entry.alert.annotations, entry.over) = (alert.annotations, None),
            None => _ = self.alerts.insert(key.clone(), Entry::new(alert)),
        }
        key
    }

    /// The root causes that no alarm answers for, as those of the base. One is resolved only once
    /// an audit has confirmed that it cleared.
    fn of_causes(&self, situation: &Situation) -> Vec<Alert> {
        let Situation { register, alarms, waivers, stored, after_ms, now_ms, .. } = *situation;
        // A tracker that is behind may not know yet that a fault has cleared.
        let known_ms = if register.through >= stored { now_ms } else { register.through_ms };
        let alarmed: BTreeSet<&str> = alarms.alerts().filter_map(Alert::fault).collect();
        let begins = |Record { tracked, is_reported, .. }: &Record| {
            let position = tracked.opened.position;
            let is_theirs = alarms.awaits(position)
                || *is_reported && alarms.answers_for(position)
                || alarmed.contains(tracked.id.as_str());
            tracked.opened.unix_ms.saturating_add(after_ms) <= known_ms && !is_theirs
        };
        let open = register.open.values().filter(|it| self.has_alert_of(it) || begins(it));
        let unsure = register
            .cleared
            .iter()
            .filter(|it| register.is_unconfirmed(it) && self.has_alert_of(it));
        let meant = |it: &&Record| it.tracked.expected || it.waiver(waivers).is_some();
        unsure
            .chain(open)
            .filter(|it| !meant(it))
            .map(|it| Alert::of_fault(&it.shown(&[])))
            .collect()
    }

    /// What keeps the service from seeing faults.
    fn of_service(situation: &Situation) -> Vec<Alert> {
        let Situation { alarms, blind_spots, after_ms, now_ms, .. } = *situation;
        let is_old = |since_ms: u64, age_ms: u64| since_ms.saturating_add(age_ms) <= now_ms;
        let blind = blind_spots.iter().map(|it| (it, it.since_us / 1000));
        let blind = blind.filter(|it| is_old(it.1, after_ms.max(LEAST_BLIND_MS)));
        let blind = blind.map(|(it, since_ms)| Alert::of_blind_spot(&it.switch, &it.why, since_ms));
        let most_ms = after_ms.saturating_add(BACKLOG_MS);
        let backlog = alarms.waiting_since_ms().filter(|&it| is_old(it, most_ms));
        blind.chain(backlog.map(Alert::of_backlog)).collect()
    }
}

impl Entry {
    fn new(alert: Alert) -> Self {
        Self { alert, over: None, ended_ms: None, is_due: true }
    }

    fn end(&mut self, register: &Register, ended_ms: u64) {
        let cleared = register.cleared.iter().rev().map(|it| &it.tracked);
        let mut own = cleared.filter(|it| Some(it.id.as_str()) == self.alert.fault());
        let is_later = |at: &&hopcheck_model::Moment| Some(at.position.0) > self.alert.position;
        let is_open = self.alert.fault().is_some_and(|id| register.open.contains_key(id));
        let mended =
            own.next().and_then(|it| it.cleared.as_ref()).filter(|at| is_later(at) && !is_open);
        self.alert.annotations.extend(mended.map(|at| ("cleared".into(), at.to_string())));
        (self.ended_ms, self.is_due) = (Some(ended_ms.max(self.alert.starts_ms)), true);
    }
}
