//! The lines of `watch` that aren't verdicts.

use crate::report::{is_default, json_even_in_binary};
use crate::{Kind, Name, Position, Seq, Violation};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What was learnt about a change after its verdict: a late finding, which is a violation that
/// really existed, the withdrawal of a suspicion, or that its past couldn't be judged in full.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default)]
pub struct Notice {
    /// True in a late finding, and left out of the others.
    #[serde(skip_serializing_if = "is_default")]
    pub late: bool,
    /// The kinds that the change's verdict had under `suspected`, and that it didn't cause.
    #[serde(skip_serializing_if = "is_default")]
    pub withdrawn: Vec<Kind>,
    /// Where it stands among the verdicts.
    pub position: Position,
    /// The change that it is about.
    pub switch: Name,
    pub seq: Seq,
    /// If it is about an edit or new intents instead, their position.
    #[serde(skip_serializing_if = "is_default")]
    pub edit: Option<Position>,
    /// In a late finding, the cut that was judged. An absent switch is at 0.
    pub seqs: BTreeMap<Name, Seq>,
    pub violations: Vec<Violation>,
    /// The change's `expect` covers all that it caused.
    #[serde(skip_serializing_if = "is_default")]
    pub expected: bool,
    /// Found by auditing what the change touches, since its past couldn't be judged, so it may have
    /// another cause.
    #[serde(skip_serializing_if = "is_default")]
    pub audit: bool,
    /// The loop lasts while its cycle changes, and the clocks leave open whether the one shown existed.
    #[serde(skip_serializing_if = "is_default")]
    pub unsure_cycle: bool,
    /// Withdrawn without proof, because a switch that it rests on never caught up, or it is unchecked.
    #[serde(skip_serializing_if = "is_default")]
    pub expired: bool,
    /// The change's past couldn't be judged in full, as when it was close to too many others. It may
    /// have caused a violation that no line reports.
    #[serde(skip_serializing_if = "is_default")]
    pub unchecked: bool,
    /// How many more changes that is true of, which have no line of their own.
    #[serde(skip_serializing_if = "is_default")]
    pub others: usize,
    /// Their positions, as runs from a first to a last.
    #[serde(skip_serializing_if = "is_default")]
    pub other_positions: Vec<[Position; 2]>,
    /// The verdicts of these steps were owed, and are now stored. It is about no other change, and a watch
    /// gives those verdicts in its place.
    #[serde(skip_serializing_if = "is_default")]
    pub settled: Vec<Position>,
    /// The log has been replaced by one that is the same only through `position`. This is about no
    /// change, and is never stored.
    #[serde(skip_serializing_if = "is_default")]
    pub restored: Option<Box<Restored>>,
}
json_even_in_binary!(Notice);

/// What a restore, a recovery or a new log means for one watch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// The watch had got this far in the old log, if that is past what was kept.
    #[serde(default, skip_serializing_if = "is_default")]
    pub void_through: Option<Position>,
    pub resume: Resume,
}

/// The parameters with which a watch goes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    pub from: Position,
    pub skip: u64,
    pub log: String,
}

impl Notice {
    /// Calls its change unchecked, and those at these runs of positions too.
    pub fn unchecked_with(self, other_positions: Vec<[Position; 2]>) -> Self {
        let others =
            other_positions.iter().map(|[first, last]| (last.0 - first.0) as usize + 1).sum();
        Self { unchecked: true, others, other_positions, ..self }
    }
}
