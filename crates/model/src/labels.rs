//! What operators call their switches: a pod, a role, a site. Labels name incidents and route alerts,
//! and alter no verdict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Name, Network, fits_pattern};

const MOST_LINES: usize = 100_000;
/// Each is tried on every switch.
const MOST_PATTERNS: usize = 4096;
const MOST_ON_A_LINE: usize = 16;
const MOST_BYTES: usize = 128;
/// Alerts have these of their own.
const TAKEN: [&str; 11] = [
    "alertname",
    "cluster",
    "fault",
    "incident",
    "intent",
    "kind",
    "position",
    "rules",
    "serial",
    "severity",
    "switch",
];

pub type LabelSet = BTreeMap<String, String>;

/// One line of a labels file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Labelling {
    /// A name or a pattern. A pattern also labels the switches that are added later.
    pub switch: Name,
    pub labels: LabelSet,
}

/// Where two lines give a switch the same label, the later wins. This is stored as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(pub Vec<Labelling>);

impl Labels {
    /// Reads one JSON object a line. The error names the line and the cause.
    pub fn parse(network: &Network, text: &[u8]) -> Result<Self, String> {
        let (mut all, mut patterns) = (Vec::new(), 0);
        let lines = (1..).zip(text.split(|&it| it == b'\n'));
        for (number, line) in lines.filter(|it| !it.1.trim_ascii().is_empty()) {
            let own = Labelling::parse(network, line)
                .map_err(|problem| format!("the labels, line {number}: {problem}"))?;
            patterns += usize::from(own.switch.contains('*'));
            if all.len() == MOST_LINES || patterns > MOST_PATTERNS {
                return Err(format!(
                    "the labels may have {MOST_LINES} lines, and {MOST_PATTERNS} patterns among them"
                ));
            }
            all.push(own);
        }
        Ok(Self(all))
    }

    /// By name, for the switches that have any.
    pub fn by_switch(&self, network: &Network) -> BTreeMap<Name, LabelSet> {
        let mut all = BTreeMap::<Name, LabelSet>::new();
        for line in &self.0 {
            for name in line.switches(network) {
                all.entry(name.clone()).or_default().extend(line.labels.clone());
            }
        }
        all
    }
}

impl Labelling {
    fn parse(network: &Network, line: &[u8]) -> Result<Self, String> {
        let example = r#"{"switch": "pod3-*", "labels": {"pod": "3"}}"#;
        let own: Self = serde_json::from_slice(line).map_err(|error| {
            let text = error.to_string();
            let problem = text.rsplit_once(" at line ").map_or(&*text, |it| it.0);
            format!("{problem}; write {example}")
        })?;
        check_labels(&own.labels)?;
        if own.switches(network).is_empty() {
            return Err(format!("there is no switch {:?}", own.switch));
        }
        Ok(own)
    }

    fn switches<'a>(&self, network: &'a Network) -> Vec<&'a Name> {
        if !self.switch.contains('*') {
            return Vec::from_iter(
                network.switch_id(&self.switch).map(|it| network.switch_name(it)),
            );
        }
        let names = network.switches().map(|(_, it)| &it.name);
        names.filter(|it| fits_pattern(&self.switch, it)).collect()
    }
}

/// They must be fit for Prometheus and Alertmanager.
pub(crate) fn check_labels(labels: &LabelSet) -> Result<(), String> {
    if labels.len() > MOST_ON_A_LINE {
        return Err(format!("a switch may be given {MOST_ON_A_LINE} labels at once"));
    }
    for (name, value) in labels {
        let is_word = name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        if name.len() > MOST_BYTES || value.len() > MOST_BYTES {
            return Err(format!("a label's name and value may have {MOST_BYTES} bytes each"));
        } else if !is_word {
            return Err(format!(
                "the label {name:?} must begin with a letter, and have only letters, digits and _"
            ));
        } else if TAKEN.contains(&name.as_str()) {
            return Err(format!("alerts have a label {name:?} of their own; choose another name"));
        } else if value.is_empty() || value.contains(char::is_control) {
            return Err(format!("the label {name:?} needs a value, with no control characters"));
        }
    }
    Ok(())
}
