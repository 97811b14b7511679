//! What a bad day amounts to: faults, grouped by what caused them.

use crate::report::is_default;
use crate::{LabelSet, Moment, Name};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Incident {
    /// Its alerts have this as their label `incident`.
    pub id: Name,
    pub summary: String,
    pub since: Moment,
    /// The first of the switches that have no live link to the rest of the network.
    pub cut_off: Vec<Name>,
    pub cut_off_count: u64,
    /// Those that all its switches share.
    pub labels: LabelSet,
    /// The subnets and entries of the switches that are cut off, or else those of its faults. `None` while
    /// they haven't been counted.
    pub prefixes: Option<u64>,
    pub entries: Option<u64>,
    /// The ids of the widest of its faults.
    pub faults: Vec<Name>,
    pub fault_count: u64,
    /// An alert fires for one of them.
    #[serde(skip_serializing_if = "is_default")]
    pub pages: bool,
    /// All its faults are expected or waived, or a maintenance window has all its switches.
    #[serde(skip_serializing_if = "is_default")]
    pub expected: bool,
}

/// One line.
impl fmt::Display for Incident {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = UNIX_EPOCH + Duration::from_millis(self.since.unix_ms);
        let time = humantime::format_rfc3339_seconds(time);
        write!(f, "{}, since ", self.summary)?;
        match self.since.position.0 {
            0 => write!(f, "the base")?,
            _ if self.since.or_before => write!(f, "{time} or before")?,
            _ => write!(f, "{time}")?,
        }
        let counts = [
            ("switches", Some(self.cut_off_count).filter(|&it| it > 1)),
            ("prefixes", self.prefixes),
            ("entries", self.entries),
            ("faults", Some(self.fault_count)),
        ];
        let counts =
            counts.iter().filter_map(|(what, count)| Some(format!("{what}: {}", (*count)?)));
        write!(f, " ({})", Vec::from_iter(counts).join(", "))?;
        f.write_str(if self.expected { ", as expected" } else { "" })
    }
}
