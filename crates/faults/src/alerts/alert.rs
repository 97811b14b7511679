//! One alert, in Alertmanager's words.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use hopcheck_model::{Kind, TrackedFault};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub(crate) const SHOWN_ADDRESSES: usize = 8;
/// Alertmanager's spelling of "no end yet".
const NEVER: &str = "0001-01-01T00:00:00Z";
/// Alertmanager resolves an alert at its `endsAt`, or five minutes after it last heard of one with
/// none. So a firing alert ends this far ahead, and outlasts an outage of this service.
const VALID_MS: u64 = 30 * 86_400_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alert {
    /// They name the alert, so they hold nothing that changes while it fires.
    pub labels: BTreeMap<String, String>,
    pub annotations: BTreeMap<String, String>,
    pub starts_ms: u64,
    /// For an alarm, the position of its step.
    pub position: Option<u64>,
}

impl Alert {
    pub fn of_fault(tracked: &TrackedFault) -> Self {
        let witness = &tracked.fault.witness;
        let severity = if witness.kind == Kind::Inconsistent { "warning" } else { "critical" };
        let mut alert =
            Self::new("HopcheckFault", severity, &tracked.fault.cause, tracked.opened.unix_ms);
        let labels = [
            ("fault", Some(tracked.id.to_string())),
            ("kind", Some(witness.kind.to_string())),
            ("intent", witness.intent.as_ref().map(ToString::to_string)),
        ];
        let shown = &witness.addresses[..witness.addresses.len().min(SHOWN_ADDRESSES)];
        let annotations = [
            ("destinations", Some(shown.join(", "))),
            ("opened", Some(tracked.opened.to_string())),
            ("blame", witness.blame.clone()),
            ("blast", tracked.blast.map(|it| it.to_string())),
        ];
        let given = |(key, value): (&str, Option<String>)| Some((key.to_owned(), value?));
        alert.labels.extend(labels.into_iter().filter_map(given));
        alert.annotations.extend(annotations.into_iter().filter_map(given));
        alert
    }

    pub fn of_alarm(tracked: &TrackedFault) -> Self {
        Self { position: Some(tracked.opened.position.0), ..Self::of_fault(tracked) }
    }

    pub fn of_blind_spot(switch: &str, why: &str, since_ms: u64) -> Self {
        let summary = format!("the tables of {switch} aren't known");
        let mut alert = Self::new("HopcheckBlindSpot", "critical", &summary, since_ms);
        alert.labels.insert("switch".into(), switch.into());
        alert.annotations.insert("why".into(), why.into());
        alert
    }

    pub fn of_backlog(since_ms: u64) -> Self {
        let summary = "there are more unsafe changes than alerts can keep up with";
        Self::new("HopcheckBacklog", "critical", summary, since_ms)
    }

    fn new(name: &str, severity: &str, summary: &str, starts_ms: u64) -> Self {
        let labels =
            [("alertname", name), ("severity", severity)].map(|(a, b)| (a.into(), b.into()));
        let annotations = [("summary".into(), summary.into())].into();
        Self { labels: labels.into(), annotations, starts_ms, position: None }
    }

    /// The id of its root cause.
    pub fn fault(&self) -> Option<&str> {
        self.labels.get("fault").map(String::as_str)
    }

    /// Follows from the labels. For the first alert of a root cause, it is that cause's id.
    pub fn fingerprint(&self) -> String {
        match self.fault().filter(|_| !self.labels.contains_key("position")) {
            Some(id) => id.into(),
            None => format!(
                "{:016x}",
                xxhash_rust::xxh3::xxh3_64(json!(self.labels).to_string().as_bytes())
            ),
        }
    }
}

/// Alerts to send together, each with when it ended.
pub struct Notification {
    pub(super) alerts: Vec<(Alert, Option<u64>)>,
    pub(super) now_ms: u64,
}

impl Notification {
    /// As Alertmanager posts to a webhook receiver. All its alerts have one name.
    pub fn for_receiver(&self) -> Value {
        let status = |fires| if fires { "firing" } else { "resolved" };
        let alerts = self.alerts.iter().map(|(alert, ended_ms)| {
            let mut words = words(alert, ended_ms.map_or(NEVER.into(), time));
            words["status"] = status(ended_ms.is_none()).into();
            words["fingerprint"] = alert.fingerprint().into();
            words["generatorURL"] = "".into();
            words
        });
        let name = &self.alerts[0].0.labels["alertname"];
        json!({
            "version": "4",
            "groupKey": format!("{{}}:{{alertname=\"{name}\"}}"),
            "truncatedAlerts": 0,
            "status": status(self.alerts.iter().any(|(_, ended_ms)| ended_ms.is_none())),
            "receiver": "hopcheck",
            "groupLabels": {"alertname": name},
            "commonLabels": {"alertname": name},
            "commonAnnotations": {},
            "externalURL": "",
            "alerts": alerts.collect::<Vec<_>>(),
        })
    }

    /// As Alertmanager itself takes them.
    pub fn for_alertmanager(&self) -> Value {
        let ends = |ended_ms: Option<u64>| time(ended_ms.unwrap_or(self.now_ms + VALID_MS));
        self.alerts.iter().map(|(alert, ended_ms)| words(alert, ends(*ended_ms))).collect()
    }
}

fn words(Alert { labels, annotations, starts_ms, .. }: &Alert, ends: String) -> Value {
    json!({"labels": labels, "annotations": annotations, "startsAt": time(*starts_ms), "endsAt": ends})
}

fn time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}
