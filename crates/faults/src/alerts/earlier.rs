//! Reads what earlier releases stored.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{Alert, Entry, Home, Outbox, Resync, Sightings, Webhook};
use crate::register::Register;

/// An outbox of any release. 0.5.0 had one `webhook`, and kept what it was owed among the alerts.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Stored {
    generation: u64,
    home: Option<Home>,
    resync: Option<Resync>,
    alerts: BTreeMap<String, StoredEntry>,
    waived: Vec<Alert>,
    lost: Vec<Alert>,
    lost_count: u64,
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
            home,
            resync,
            alerts: entries,
            mut webhooks,
            blind,
            webhook,
            waived,
            lost,
            lost_count,
        } = stored;
        let (mut alerts, mut only) = (BTreeMap::new(), Webhook::default());
        for (key, StoredEntry { entry, ended_ms, is_due }) in entries {
            if let Some(ended_ms) = ended_ms {
                only.owe_end(entry.alert, ended_ms);
                continue;
            }
            if is_due {
                only.owe_firing(&key);
            }
            alerts.insert(key, entry);
        }
        webhooks.extend((!webhook.is_empty()).then_some((webhook, only)));
        webhooks.values_mut().for_each(Webhook::handle_takeover);
        Self {
            generation,
            home,
            resync,
            alerts,
            waived,
            lost,
            lost_count,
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
            alert: Alert::of_fault(&it.tracked),
            over: None,
            is_lost: false,
        });
        Self {
            alerts: entries.map(|it| (it.alert.fingerprint(), it)).collect(),
            webhooks: urls.iter().map(|url| (url.clone(), Webhook::default())).collect(),
            ..Self::default()
        }
    }
}
