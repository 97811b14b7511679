//! Reads what earlier releases stored.

use std::collections::BTreeMap;

use hopcheck_model::Kind;
use serde::Deserialize;

use super::{Alert, Entry, Outbox, Resync, Sightings, Webhook};
use crate::register::Register;

/// An outbox of any release. 0.5.0 had one `webhook`, and kept what it was owed among the alerts.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Stored {
    generation: u64,
    updated_ms: u64,
    kept_ms: BTreeMap<u64, u64>,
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
}

impl From<Stored> for Outbox {
    fn from(stored: Stored) -> Self {
        let Stored {
            generation,
            updated_ms,
            kept_ms,
            resync,
            alerts: entries,
            mut webhooks,
            blind,
            webhook,
            waived,
            lost,
        } = stored;
        let (mut alerts, mut only) = (BTreeMap::new(), Webhook::default());
        for (key, StoredEntry { entry, ended_ms, is_due }) in entries {
            if let Some(ended_ms) = ended_ms {
                only.owe_end(entry.alert, ended_ms);
                continue;
            }
            if is_due {
                only.owe_firing(&key, &entry.alert);
            }
            alerts.insert(key, entry);
        }
        // The last leader may have fallen before it had stored what these owe.
        let untaken = alerts.values().filter(|it| it.is_lost).map(|it| it.alert.clone());
        let lost = waived.into_iter().chain(lost).chain(untaken).collect();
        webhooks.extend((!webhook.is_empty()).then_some((webhook, only)));
        Self {
            generation,
            updated_ms,
            kept_ms,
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
        let entries = firing.map(|it| Entry {
            alert: Alert::of_fault(
                &it.tracked,
                it.tracked.fault.witness.kind == Kind::Inconsistent,
            ),
            over: None,
            is_lost: false,
            held: None,
        });
        Self {
            alerts: entries.map(|it| (it.alert.fingerprint(), it)).collect(),
            webhooks: urls.iter().map(|url| (url.clone(), Webhook::default())).collect(),
            ..Self::default()
        }
    }
}
