//! Alerts on the wire: as Alertmanager takes and lists them, and as it posts them to a receiver.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::{Duration, UNIX_EPOCH};

use hopcheck_cluster::message::Ancestry;
use hopcheck_ledger::{Ledger, Placed, Query};
use hopcheck_model::{Moment, Name, Position};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Alert;
use super::alert::{CLUSTER, SERIAL, Serial};
use crate::moments::moment_of;
use crate::network_of;

/// A URL with this ending is Alertmanager itself.
const ALERTMANAGER_PATH: &str = "/api/v2/alerts";
/// Alertmanager's spelling of "no end yet".
const NEVER: &str = "0001-01-01T00:00:00Z";
/// Alertmanager resolves an alert at its `endsAt`, or five minutes after it last heard of one with
/// none. So a firing alert ends this far ahead, and outlasts an outage of this service.
const VALID_MS: u64 = 30 * 86_400_000;
/// An Alertmanager waits before it notifies, so a trial must outlast that.
const TRIAL_MS: u64 = 120_000;
/// The annotation that tells one cluster's alerts from another's in the same Alertmanager.
const SOURCE: &str = "source";
/// The one that has an alert's `loss`, which a restored cluster reads back, and the one that 0.6.0 had.
const OWED: &str = "owed";
const WITNESSES: &str = "witnesses";
const CONSOLE: &str = "console";
/// A step that was logged this long after an alert began has taken the position of one that a restore lost.
const CLOCK_SLACK_MS: u64 = 1000;

pub fn is_alertmanager(url: &str) -> bool {
    url.ends_with(ALERTMANAGER_PATH)
}

/// Alerts of one name to send together, each with when it ended.
pub struct Notification {
    pub(super) alerts: Vec<(Alert, Option<u64>)>,
    /// How many more of that name fire.
    pub(super) left_out: usize,
    pub(super) now_ms: u64,
}

impl Notification {
    /// The posts of a trial alert, which ends by itself. It has no `source`, so no restore takes it over.
    pub fn trial(is_alertmanager: bool, now_ms: u64) -> Vec<Value> {
        let alert = Alert::of_trial(now_ms);
        let post = |ended_ms| Self { alerts: vec![(alert.clone(), ended_ms)], left_out: 0, now_ms };
        match is_alertmanager {
            true => vec![json!([words(&alert, time(now_ms + TRIAL_MS))])],
            false => [None, Some(now_ms)].map(|it| post(it).for_receiver()).into(),
        }
    }

    /// Names the sender of each change that is blamed, and links to that change in the console.
    pub fn attribute(&mut self, ledger: &Ledger, log: &Ancestry, console: Option<&str>) {
        let restores = log.restores.iter().map(|it| format!(".{}-{}", it.unix_s, it.kept_through));
        let log = format!("{}{}", log.founded_us, String::from_iter(restores));
        for (alert, _) in &mut self.alerts {
            let (position, sender) = blamed_step(alert, ledger).unzip();
            let shown = position.map(|it| format!("#show=verdict&position={it}&log={log}"));
            let link =
                console.map(|it| (CONSOLE.into(), it.to_owned() + &shown.unwrap_or_default()));
            let sender = sender.flatten().map(|it| ("sender".into(), it.to_string()));
            alert.annotations.extend(link.into_iter().chain(sender));
        }
    }

    /// As Alertmanager posts a group to a webhook receiver: it is resolved only if none of it fires.
    pub fn for_receiver(&self) -> Value {
        let status = |fires| if fires { "firing" } else { "resolved" };
        let alerts = self.alerts.iter().map(|(alert, ended_ms)| {
            let mut words = words(alert, ended_ms.map_or(NEVER.into(), time));
            words["status"] = status(ended_ms.is_none()).into();
            words["fingerprint"] = alert.fingerprint().into();
            words
        });
        let name = self.alerts[0].0.name();
        json!({
            "version": "4",
            "groupKey": format!("{{}}:{{alertname=\"{name}\"}}"),
            "truncatedAlerts": self.left_out,
            "status": status(self.left_out > 0 || self.alerts.iter().any(|it| it.1.is_none())),
            "receiver": "hopcheck",
            "groupLabels": {"alertname": name},
            "commonLabels": self.common(Alert::all_labels),
            "commonAnnotations": self.common(|it| it.annotations.clone()),
            "externalURL": "",
            "sentAt": time(self.now_ms),
            "alerts": alerts.collect::<Vec<_>>(),
        })
    }

    /// The pairs that all its alerts share.
    fn common(&self, of: fn(&Alert) -> BTreeMap<String, String>) -> BTreeMap<String, String> {
        let mut all = self.alerts.iter().map(|(alert, _)| of(alert));
        let mut shared = all.next().unwrap_or_default();
        all.for_each(|own| shared.retain(|key, value| own.get(key) == Some(value)));
        shared
    }

    /// As Alertmanager itself takes them. `source` names this cluster.
    pub fn for_alertmanager(&self, source: &str) -> Value {
        let alerts = self.alerts.iter().map(|(alert, ended_ms)| {
            let mut words = words(alert, time(ended_ms.unwrap_or(self.now_ms + VALID_MS)));
            words["annotations"][SOURCE] = source.into();
            if let Some(loss) = &alert.loss {
                words["annotations"][OWED] = json!(loss).to_string().into();
            }
            words
        });
        alerts.collect()
    }
}

/// One of the alerts that an Alertmanager has firing.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Listed {
    labels: BTreeMap<String, String>,
    annotations: BTreeMap<String, String>,
    starts_at: String,
}

impl Listed {
    /// `None` if it came from elsewhere.
    pub(super) fn of(self, source: &str) -> Option<Alert> {
        let Self { mut labels, mut annotations, starts_at } = self;
        let (cluster, serial) = (labels.remove(CLUSTER), labels.remove(SERIAL));
        let serial = serial.and_then(|it| Serial::parse(&it));
        let loss = annotations.remove(OWED).and_then(|it| serde_json::from_str(&it).ok());
        let losses = annotations.remove(WITNESSES).and_then(|it| serde_json::from_str(&it).ok());
        let losses = losses.unwrap_or_default();
        let starts = humantime::parse_rfc3339(&starts_at).ok();
        let starts = starts.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let starts_ms = starts.unwrap_or_default().as_millis() as u64;
        let is_own = annotations.remove(SOURCE).is_some_and(|it| it == source);
        is_own.then_some(Alert {
            labels,
            cluster,
            serial,
            annotations,
            starts_ms,
            loss,
            losses,
            ..Alert::default()
        })
    }
}

/// Its position and its sender, if the alert names one step, and the ledger still has that.
fn blamed_step(alert: &Alert, ledger: &Ledger) -> Option<(Position, Option<Name>)> {
    let (position, mut found) = (Position(alert.position?), None);
    let query = Query { positions: position..=position, ..Query::default() };
    let searched = ledger.search(&query, |_, record| {
        found = Some(record);
        ControlFlow::Break(())
    });
    let record = searched.ok().and(found)?;
    let placed = Placed { position, step: record.step.into(), stamp: None };
    let step = Moment { meta: None, ..moment_of(&placed, &*network_of(ledger).ok()?, 0) };
    let is_blamed = alert.annotations.get("opened")?.contains(&step.to_string())
        && record.unix_us? / 1000 <= alert.starts_ms + CLOCK_SLACK_MS;
    is_blamed.then_some((position, record.sender))
}

fn words(alert @ Alert { annotations, starts_ms, .. }: &Alert, ends: String) -> Value {
    let link = annotations.get(CONSOLE).map_or("", String::as_str);
    json!({"labels": alert.all_labels(), "annotations": annotations, "startsAt": time(*starts_ms), "endsAt": ends, "generatorURL": link})
}

fn time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}
