//! One alert, in Alertmanager's words.

use std::collections::BTreeMap;

use hopcheck_model::{
    Fault, Kind, Name, NamedHeader, Prefix, Row, TrackedFault, Unmodelled, Violation,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::probes::prefix_of;

pub(crate) const SHOWN_ADDRESSES: usize = 8;
const SHOWN_RULES: usize = 8;
/// How the root cause ends when a port is neither linked nor an edge port.
const UNLINKED: &str = "sends out of an unlinked port";
const FAULT: &str = "HopcheckFault";
const BLIND_SPOT: &str = "HopcheckBlindSpot";
const UNMODELLED: &str = "HopcheckUnmodelled";
const BACKLOG: &str = "HopcheckBacklog";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alert {
    /// They name the alert, so they hold nothing that changes while it fires.
    pub labels: BTreeMap<String, String>,
    pub annotations: BTreeMap<String, String>,
    pub starts_ms: u64,
    /// For an alarm, the position of its step.
    pub position: Option<u64>,
    /// The witnesses of its alarms, by which a restored cluster tells whether it still stands.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
}

/// A header that is lost from these switches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub header: NamedHeader,
    pub from: Vec<Name>,
    /// As its witness lists them.
    pub destinations: Vec<String>,
    /// Lines of changes that take its step back, with what is excused as their `expect`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undo: Vec<String>,
}

pub(crate) fn is_of_an_unlinked_port(fault: &Fault) -> bool {
    fault.cause.ends_with(UNLINKED)
}

impl Alert {
    /// An audit's witness speaks for just one of its destinations.
    pub fn of_fault(tracked: &TrackedFault) -> Self {
        let fault = &tracked.fault;
        let is_undeclared =
            fault.witness.finding == Some(Row::DeadEnd) && is_of_an_unlinked_port(fault);
        Self::of(tracked, is_undeclared && fault.prefix_count() == 1)
    }

    fn of(tracked: &TrackedFault, is_mild: bool) -> Self {
        let witness = &tracked.fault.witness;
        let is_mild = is_mild || witness.kind == Kind::Inconsistent;
        let severity = if is_mild { "warning" } else { "critical" };
        let mut alert = Self::new(FAULT, severity, &tracked.fault.cause, tracked.opened.unix_ms);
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

    pub fn of_alarm(tracked: &TrackedFault, is_mild: bool) -> Self {
        Self { position: Some(tracked.opened.position.0), ..Self::of(tracked, is_mild) }
    }

    pub fn of_blind_spot(switch: &str, why: &str, since_ms: u64) -> Self {
        let summary = format!("the tables of {switch} aren't known");
        let mut alert = Self::new(BLIND_SPOT, "critical", &summary, since_ms);
        alert.labels.insert("switch".into(), switch.into());
        alert.annotations.insert("why".into(), why.into());
        alert
    }

    /// Its labels change with the rules, so that one more, or another under the same id, pages too.
    pub fn of_unmodelled(switch: &str, rules: &[&Unmodelled], since_ms: u64) -> Self {
        let summary = format!("{switch} has rules that can't be checked, and may lose traffic");
        let mut alert = Self::new(UNMODELLED, "warning", &summary, since_ms);
        let whole = serde_json::to_vec(rules).expect("they are plain data");
        let digest = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&whole));
        alert.labels.extend([("switch".into(), switch.into()), ("rules".into(), digest)]);
        let shown = rules.iter().take(SHOWN_RULES).map(|it| format!("{} ({})", it.id, it.why));
        let more = rules.len().checked_sub(SHOWN_RULES).filter(|&it| it > 0);
        let shown = Vec::from_iter(shown.chain(more.map(|it| format!("and {it} more"))));
        alert.annotations.insert("why".into(), shown.join("; "));
        alert
    }

    /// The switch whose unmodelled rules it is about.
    pub fn unmodelled_switch(&self) -> Option<&str> {
        self.labels.get("switch").filter(|_| self.name() == UNMODELLED).map(String::as_str)
    }

    /// The switch that it calls blind.
    pub fn blind_switch(&self) -> Option<&str> {
        self.labels.get("switch").filter(|_| self.name() == BLIND_SPOT).map(String::as_str)
    }

    pub fn of_backlog(since_ms: u64) -> Self {
        let summary = "there are more unsafe changes than alerts can keep up with";
        Self::new(BACKLOG, "critical", summary, since_ms)
    }

    /// One of each name. Its end carries a post of that whole group, even if nothing in it fires.
    pub fn of_lost_groups(now_ms: u64) -> [Self; 4] {
        let summary = "any alert of this name that isn't listed as firing is over";
        [FAULT, BLIND_SPOT, UNMODELLED, BACKLOG]
            .map(|name| Self::new(name, "critical", summary, now_ms))
    }

    fn new(name: &str, severity: &str, summary: &str, starts_ms: u64) -> Self {
        let labels =
            [("alertname", name), ("severity", severity)].map(|(a, b)| (a.into(), b.into()));
        let annotations = [("summary".into(), summary.into())].into();
        Self { labels: labels.into(), annotations, starts_ms, position: None, losses: Vec::new() }
    }

    /// Alerts are grouped by it.
    pub fn name(&self) -> &str {
        self.labels.get("alertname").map_or("", String::as_str)
    }

    /// Says why it ends, although its reason may stand.
    pub fn closed(mut self, why: &str) -> Self {
        self.annotations.insert("closed".into(), why.into());
        self
    }

    /// Whether it sends its reader to another rule, or to none of the destinations that it did.
    pub fn blames_otherwise_than(&self, older: &Self) -> bool {
        let has_moved = self.named().next().is_some()
            && self.named().all(|own| older.named().all(|it| it != own));
        self.annotations.get("blame") != older.annotations.get("blame")
            || self.position.is_some() && has_moved
    }

    pub fn is_critical(&self) -> bool {
        self.labels.get("severity").is_some_and(|it| it == "critical")
    }

    pub fn is_graver_than(&self, other: &Self) -> bool {
        self.is_critical() && !other.is_critical()
    }

    /// Whether it has the witness's topic.
    pub fn is_about(&self, witness: &Violation) -> bool {
        self.labels.get("kind") == Some(&witness.kind.to_string())
            && self.labels.get("intent").map(String::as_str) == witness.intent.as_deref()
    }

    /// The same, for only these destinations.
    pub fn naming(mut self, destinations: &[&str]) -> Self {
        let distinct = std::collections::BTreeSet::from_iter(destinations.iter().copied());
        let shown = Vec::from_iter(distinct.into_iter().take(SHOWN_ADDRESSES)).join(", ");
        self.annotations.insert("destinations".into(), shown);
        self
    }

    /// Its destinations, as witnesses word them.
    pub fn named(&self) -> impl Iterator<Item = &str> {
        self.annotations.get("destinations").into_iter().flat_map(|it| it.split(", "))
    }

    /// The prefixes that it names.
    pub fn destinations(&self) -> impl Iterator<Item = Prefix> {
        self.named().filter_map(prefix_of)
    }

    /// Whether one of its witnesses is for nothing that the other names.
    pub fn has_a_loss_beyond(&self, other: &Self) -> bool {
        // One that is named less its longer routes may lack any address.
        let whole = Vec::from_iter(other.named().filter_map(|it| it.parse::<Prefix>().ok()));
        self.losses.iter().any(|loss| {
            let own = prefix_of(&loss.header.dst.to_string());
            other.losses.iter().all(|it| it.header != loss.header)
                && !own.is_some_and(|own| whole.iter().any(|it| it.covers(own)))
        })
    }

    pub fn is_of_a_loop(&self) -> bool {
        self.labels.get("kind") == Some(&Kind::Loop.to_string())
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
