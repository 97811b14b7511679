//! One alert, in Alertmanager's words.

use std::collections::BTreeMap;
use std::fmt;

use hopcheck_model::{Kind, Name, NamedHeader, Position, Prefix, TrackedFault, Unmodelled};
use serde::{Deserialize, Serialize};

use crate::pages::Loss;

pub(crate) const SHOWN_ADDRESSES: usize = 8;
pub(super) const CLUSTER: &str = "cluster";
pub(super) const SERIAL: &str = "serial";
const SHOWN_RULES: usize = 8;
const FAULT: &str = "HopcheckFault";
const BLIND_SPOT: &str = "HopcheckBlindSpot";
const UNMODELLED: &str = "HopcheckUnmodelled";
const TRIAL: &str = "HopcheckTest";
const UNCHECKED: &str = "HopcheckUnchecked";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alert {
    /// They name the alert, so they hold nothing that changes while it fires.
    pub labels: BTreeMap<String, String>,
    /// Two more labels, which it gets as it begins to fire. Releases up to 0.8.0 gave no serial.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serial: Option<Serial>,
    pub annotations: BTreeMap<String, String>,
    pub starts_ms: u64,
    /// The step that it blames.
    pub position: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<Loss>,
    /// What 0.6.0 had in place of that.
    #[serde(default, skip_serializing)]
    pub losses: Vec<Witnessed>,
    /// Only a lost log speaks for it, so this log's own alert for its destinations may take its place.
    #[serde(skip)]
    pub is_inherited: bool,
    #[serde(skip)]
    pub source: Option<Source>,
}

/// What a fault's alert is weighed by against the maintenance windows.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Source {
    /// The one whose change opened it, if that is known for sure.
    pub switch: Option<Name>,
    pub vrf: Name,
    /// Empty unless they are all known.
    pub destinations: Vec<Prefix>,
}

/// No two alerts share one, even in logs that a restore has parted. So no post about one, however late, can
/// replace or resolve another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Serial {
    pub generation: u64,
    pub number: u64,
}

impl Serial {
    pub fn parse(text: &str) -> Option<Self> {
        let (generation, number) = text.split_once('-')?;
        Some(Self { generation: generation.parse().ok()?, number: number.parse().ok()? })
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.generation, self.number)
    }
}

/// A header that is lost, and lines of changes that take its step back.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub(crate) struct Witnessed {
    pub header: NamedHeader,
    /// Empty if it was mended, and only others of its step were left.
    pub from: Vec<Name>,
    pub destinations: Vec<String>,
    #[serde(default)]
    pub undo: Vec<String>,
}

impl Alert {
    pub fn of_fault(tracked: &TrackedFault, is_mild: bool) -> Self {
        let witness = &tracked.fault.witness;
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
        Self { position: Some(tracked.opened.position.0), ..alert }
    }

    /// Another outage with the same root cause needs other labels, or it would page no one.
    pub fn apart(mut self, position: Position) -> Self {
        self.labels.insert("position".into(), position.0.to_string());
        self
    }

    pub fn is_apart(&self) -> bool {
        self.labels.contains_key("position")
    }

    /// For the prefixes that a lost log owed in a VRF which the restored network lacks.
    pub fn of_missing_vrf(vrf: &str, loss: Loss, since_ms: u64) -> Self {
        let summary =
            format!("the restored network lacks the VRF {vrf}, which had lost destinations");
        let mut alert = Self::new(FAULT, "critical", &summary, since_ms);
        alert.labels.insert("fault".into(), digest(&summary));
        alert.labels.insert("kind".into(), Kind::BlackHole.to_string());
        let shown = loss.prefixes.values().flatten().take(SHOWN_ADDRESSES).map(ToString::to_string);
        alert.annotations.insert("destinations".into(), Vec::from_iter(shown).join(", "));
        Self { loss: Some(loss), is_inherited: true, ..alert }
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
        alert.labels.extend([("switch".into(), switch.into()), ("rules".into(), digest(&rules))]);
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

    pub fn of_unchecked(why: &str, since_ms: u64) -> Self {
        let summary = "a fault may stand that no alert tells of";
        let mut alert = Self::new(UNCHECKED, "warning", summary, since_ms);
        alert.annotations.insert("why".into(), why.into());
        alert
    }

    pub fn of_trial(now_ms: u64) -> Self {
        Self::new(TRIAL, "info", "a trial by `hopcheck alerts --test`; nothing is wrong", now_ms)
    }

    /// One of each name. Its end carries a post of that whole group, even if nothing in it fires.
    pub fn of_lost_groups(now_ms: u64) -> [Self; 4] {
        let summary = "any alert of this name that isn't listed as firing is over";
        [FAULT, BLIND_SPOT, UNMODELLED, UNCHECKED]
            .map(|name| Self::new(name, "critical", summary, now_ms))
    }

    fn new(name: &str, severity: &str, summary: &str, starts_ms: u64) -> Self {
        let labels =
            [("alertname", name), ("severity", severity)].map(|(a, b)| (a.into(), b.into()));
        let annotations = [("summary".into(), summary.into())].into();
        Self { labels: labels.into(), annotations, starts_ms, ..Self::default() }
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

    /// Whether it sends its reader to another cause or rule, or to other destinations.
    pub fn says_more_than(&self, older: &Self) -> bool {
        let differs = |key: &str| self.annotations.get(key) != older.annotations.get(key);
        ["blame", "suspected", "summary"].into_iter().any(differs) || !self.names_as(older)
    }

    fn names_as(&self, other: &Self) -> bool {
        self.names_all_of(other) && other.names_all_of(self)
    }

    pub fn names_all_of(&self, other: &Self) -> bool {
        other.named().all(|own| self.named().any(|it| it == own))
    }

    /// Whether their labels differ in nothing but a fault's root cause.
    pub fn is_of_the_sort_of(&self, other: &Self) -> bool {
        let is_of_sort = |it: &(&String, _)| it.0 != "fault" && it.0 != "position";
        self.labels.iter().filter(is_of_sort).eq(other.labels.iter().filter(is_of_sort))
    }

    pub fn summary(&self) -> &str {
        self.annotations.get("summary").map_or("", String::as_str)
    }

    pub fn is_critical(&self) -> bool {
        self.labels.get("severity").is_some_and(|it| it == "critical")
    }

    /// Its destinations, as witnesses word them.
    pub fn named(&self) -> impl Iterator<Item = &str> {
        self.annotations.get("destinations").into_iter().flat_map(|it| it.split(", "))
    }

    /// What it tells of: its destinations, or else all that its labels say.
    pub fn subjects(&self) -> Vec<String> {
        match self.fault() {
            Some(_) => self.named().map(String::from).collect(),
            None => vec![self.reason()],
        }
    }

    pub fn is_of_a_loop(&self) -> bool {
        self.labels.get("kind") == Some(&Kind::Loop.to_string())
    }

    /// The id of its root cause.
    pub fn fault(&self) -> Option<&str> {
        self.labels.get("fault").map(String::as_str)
    }

    /// As they are posted. An Alertmanager knows it by all of them.
    pub fn all_labels(&self) -> BTreeMap<String, String> {
        let cluster = self.cluster.clone().map(|it| (CLUSTER.into(), it));
        let serial = self.serial.map(|it| (SERIAL.into(), it.to_string()));
        self.labels.clone().into_iter().chain(cluster).chain(serial).collect()
    }

    /// Tells it from all others that an outbox ever has.
    pub fn id(&self) -> String {
        self.serial.map_or_else(|| digest(&self.all_labels()), |it| it.to_string())
    }

    /// Stays the same for as long as it has a reason to fire.
    pub fn reason(&self) -> String {
        digest(&self.labels)
    }

    /// By which a plain receiver may know it. One with no serial keeps what its release gave it.
    pub fn fingerprint(&self) -> String {
        match (self.serial, self.fault().filter(|_| !self.is_apart())) {
            (Some(_), _) => digest(&self.all_labels()),
            (None, Some(id)) => id.into(),
            (None, None) => self.reason(),
        }
    }
}

fn digest(value: &impl Serialize) -> String {
    let json = serde_json::to_vec(value).expect("it is plain data");
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&json))
}
