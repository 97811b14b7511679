//! Reads what earlier releases stored.

use std::collections::BTreeMap;

use hopcheck_model::Kind;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::alert::CLUSTER;
use super::{Alert, Entry, Outbox, Resync, Sightings, Webhook};
use crate::register::Register;

/// An outbox of any release. 0.5.0 had one `webhook`, and kept what it was owed among the alerts.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Stored {
    generation: u64,
    updated_ms: u64,
    kept_ms: BTreeMap<u64, u64>,
    /// Releases up to 0.8.0 have none.
    serials: Option<BTreeMap<u64, u64>>,
    resync: Option<Resync>,
    alerts: BTreeMap<String, StoredEntry>,
    /// 0.6.0 kept here the losses that were waived, and those that it had yet to take over.
    waived: Vec<Alert>,
    lost: Vec<Alert>,
    webhooks: BTreeMap<String, Webhook>,
    blind: Sightings,
    webhook: String,
}

#[derive(Deserialize)]
struct StoredEntry {
    #[serde(flatten)]
    entry: Entry,
    ended_ms: Option<u64>,
    #[serde(default)]
    is_due: bool,
    /// Up to 0.8.0, what a quiet one waited for.
    held: Option<IgnoredAny>,
}

impl From<Stored> for Outbox {
    fn from(stored: Stored) -> Self {
        let Stored {
            generation,
            updated_ms,
            kept_ms,
            serials,
            resync,
            alerts: entries,
            mut webhooks,
            blind,
            webhook,
            waived,
            lost,
        } = stored;
        let (mut alerts, mut ids, mut only) =
            (BTreeMap::new(), BTreeMap::new(), Webhook::default());
        let mut lost = Vec::from_iter(waived.into_iter().chain(lost));
        for (key, StoredEntry { mut entry, ended_ms, is_due, held }) in entries {
            if let Some(ended_ms) = ended_ms {
                only.owe_end(entry.alert, ended_ms);
                continue;
            }
            if is_due {
                only.owe_firing(&key);
            }
            if serials.is_none() {
                // In format 1, a lost alert kept that label among the others.
                let Alert { labels, cluster, .. } = &mut entry.alert;
                *cluster = cluster.take().or(labels.remove(CLUSTER));
                // The last leader may have fallen before it had stored what this owes.
                lost.extend(entry.is_lost.then(|| entry.alert.clone()));
                entry.is_quiet = held.is_some();
                entry.is_lost |= entry.is_quiet;
                entry.reason = reason_of(&entry.alert).filter(|_| !entry.is_lost);
            }
            ids.insert(key, entry.alert.id());
            alerts.insert(entry.alert.id(), entry);
        }
        webhooks.extend((!webhook.is_empty()).then_some((webhook, only)));
        webhooks.values_mut().for_each(|it| it.rename(&ids));
        Self {
            generation,
            updated_ms,
            kept_ms,
            serials: serials.unwrap_or_default(),
            resync,
            alerts,
            lost,
            webhooks,
            blind,
            ..Self::default()
        }
    }
}

impl Outbox {
    /// For a cluster that has stored none. Up to 0.4.0 the register said which alerts fired.
    pub fn inherited(register: &Register, urls: &[String]) -> Self {
        let firing = register.open.values().chain(&register.cleared).filter(|it| it.firing);
        let entries = firing.map(|it| {
            let is_mild = it.tracked.fault.witness.kind == Kind::Inconsistent;
            let alert = Alert::of_fault(&it.tracked, is_mild);
            (alert.id(), Entry { reason: reason_of(&alert), alert, ..Entry::default() })
        });
        Self {
            alerts: entries.collect(),
            webhooks: urls.iter().map(|url| (url.clone(), Webhook::default())).collect(),
            ..Self::default()
        }
    }
}

/// An outbox may have given an alert a `position` that the pages don't know of. Such an alert finds its reason
/// by its destinations.
fn reason_of(alert: &Alert) -> Option<String> {
    (!alert.is_apart()).then(|| alert.reason())
}
