//! A fault's life: when it opened and cleared, and how much it affects.

use crate::report::is_default;
use crate::{Fault, Meta, Name, Position, Seq};
use serde::{Deserialize, Serialize};
use std::fmt;

/// In JSON the fault's fields are its own, so a line is also a line of an audit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackedFault {
    /// Follows from the root cause alone.
    pub id: Name,
    #[serde(flatten)]
    pub fault: Fault,
    pub opened: Moment,
    #[serde(default, skip_serializing_if = "is_default")]
    pub cleared: Option<Moment>,
    /// `None` until it has been worked out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub blast: Option<Blast>,
    /// Every change that is known to have added to it was expected.
    #[serde(default, skip_serializing_if = "is_default")]
    pub expected: bool,
    /// A waiver in force that covers it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub waiver: Option<Name>,
    /// An alert with its id fires.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pages: bool,
    /// An audit doesn't list it, as when nothing delivers its destinations any more.
    #[serde(default, skip_serializing_if = "is_default")]
    pub beyond_audit: bool,
}

/// The step at which a fault opened or cleared. Position 0 is the base.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Moment {
    pub position: Position,
    /// `None` for a step that belongs to no switch.
    #[serde(skip_serializing_if = "is_default")]
    pub switch: Option<Name>,
    #[serde(skip_serializing_if = "is_default")]
    pub seq: Option<Seq>,
    /// The change's own, as text.
    #[serde(skip_serializing_if = "is_default")]
    pub meta: Option<String>,
    /// The step isn't known: it was at this position or before.
    #[serde(skip_serializing_if = "is_default")]
    pub or_before: bool,
    /// The step did this for some headers, but others weren't looked at, so it may be the wrong one.
    #[serde(skip_serializing_if = "is_default")]
    pub unsure: bool,
    /// When the service noticed.
    pub unix_ms: u64,
}

impl Moment {
    /// Longer `meta` is left out, since moments are kept in memory.
    const MOST_META_BYTES: usize = 256;

    pub fn meta_of(meta: Option<&Meta>) -> Option<String> {
        meta.map(Meta::json).filter(|it| it.len() <= Self::MOST_META_BYTES).map(str::to_owned)
    }
}

/// Entries are counted for the witness's header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blast {
    /// How many prefixes it affects.
    pub prefixes: u64,
    /// Those with a path to the fault.
    pub entries: u64,
    /// Those of them that have no good path left.
    pub cut_off: u64,
}

impl Blast {
    /// Higher is worse.
    pub fn rank(&self) -> (u64, u64) {
        (self.cut_off * self.prefixes, self.entries * self.prefixes)
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let position = self.position;
        if self.unsure {
            f.write_str("perhaps ")?;
        }
        match (&self.switch, self.seq) {
            _ if position == Position(0) => f.write_str("in the base"),
            _ if self.or_before => write!(f, "at position {position} or before"),
            (Some(switch), Some(seq)) => write!(f, "by {switch} #{seq} at position {position}"),
            _ => write!(f, "by the edit of the network or the intents at position {position}"),
        }?;
        self.meta.iter().try_for_each(|meta| write!(f, " {meta}"))
    }
}

impl fmt::Display for Blast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Blast { prefixes, entries, cut_off } = *self;
        let keep = entries - cut_off;
        write!(
            f,
            "prefixes: {prefixes}, entries cut off: {cut_off}, entries that keep a path: {keep}"
        )
    }
}
