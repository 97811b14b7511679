//! The small part of the state, which is always in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Intent, Name, Network, Position, Step, Targets};
use hopcheck_order::Stamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;

/// The leader's value about reviews of the past. It begins with the first step that they may take
/// back, if there is one, and retention keeps the steps from there on.
pub const REVIEWS: &str = "time.memory";

/// The state as of the last entry applied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// `None` before [`Entry::Start`](crate::Entry::Start). Files keep it with the tables.
    #[serde(skip)]
    pub setup: Option<Setup>,
    pub base: Base,
    /// The latest step's position, or 0.
    pub position: Position,
    /// The latest step's stamp.
    pub last_stamp: Option<Stamp>,
    /// Verdicts are stored up to and including this position, though some may be stored as owed.
    pub stored: Position,
    /// The first of those. Files keep it with the others.
    #[serde(skip)]
    pub first_owed: Option<Position>,
    /// How many notices there have ever been.
    pub notices: u64,
    pub blobs: BTreeMap<Name, Bytes>,
    /// Where any rewrite since the start of the base sends packets.
    pub targets: Targets,
}

impl Head {
    /// Every step through here has its real verdict stored.
    pub fn settled(&self) -> Position {
        self.first_owed.map_or(self.stored, |it| Position(it.0 - 1))
    }

    /// The format of a value that [`Entry::value`](crate::Entry::value) has set.
    pub fn version_of(&self, name: &str) -> Option<u8> {
        self.blobs.get(name)?.first().copied()
    }

    /// Reads such a value. One of another format stops the node, since to go on without it, or with
    /// a misreading, could give wrong answers.
    pub fn value<T: DeserializeOwned>(&self, name: &str, version: u8) -> Option<T> {
        let (&found, bytes) = self.blobs.get(name)?.split_first()?;
        assert!(
            found == version,
            "the log's `{name}` has format {found}, which this release can't read; run a newer one"
        );
        Some(postcard::from_bytes(bytes).expect("the log's entries are checksummed"))
    }

    /// The position just before the first step that a review may take back.
    pub(crate) fn reviewed_from(&self) -> Option<Position> {
        let (_, bytes) = self.blobs.get(REVIEWS)?.split_first().filter(|it| *it.0 == 1)?;
        let floor: Option<Position> = postcard::from_bytes(bytes).ok()?;
        floor.map(|it| Position(it.0.saturating_sub(1)))
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.base, Base::Loading { .. })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    #[default]
    Empty,
    /// `chunks` counts the [`Entry::BaseRules`](crate::Entry::BaseRules) of this load.
    Loading {
        load: u64,
        chunks: u64,
    },
    Done {
        load: u64,
    },
}

/// The network and its intents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setup {
    pub network: Arc<Network>,
    pub intents: Arc<[Intent]>,
    /// The step that last altered either, or 0.
    pub since: Position,
}

impl Setup {
    pub(crate) fn apply(&mut self, position: Position, step: &Step) -> Result<(), Error> {
        for edit in &step.edits {
            Arc::make_mut(&mut self.network).apply(edit).map_err(Error::bad_entry)?;
            self.since = position;
        }
        if let Some(intents) = &step.intents {
            self.intents = intents.clone();
            self.since = position;
        }
        Ok(())
    }
}

/// What a follower of the ledger waits on. The numbers are those of [`Head`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub position: Position,
    /// When the step at that position was logged, as [`Ledger::logged_us`](crate::Ledger::logged_us) gives it.
    pub logged_us: Option<u64>,
    pub stored: Position,
    pub settled: Position,
    pub notices: u64,
    /// A file has failed a check. Entries are still applied, but no snapshot is taken.
    pub damaged: bool,
}

/// A clock for retention that counts the time between the batches of one term. A leader's time runs
/// evenly within its term, but the next leader's may be any amount ahead or behind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub elapsed_us: u64,
    pub last_unix_us: Option<u64>,
    /// Whether the last time is known to be of this term. A snapshot doesn't say.
    #[serde(skip)]
    pub is_running: bool,
}

impl Clock {
    pub fn observe(&mut self, unix_us: u64) {
        let last_us = self.last_unix_us.filter(|_| self.is_running);
        let passed_us = unix_us.saturating_sub(last_us.unwrap_or(unix_us));
        self.elapsed_us = self.elapsed_us.saturating_add(passed_us);
        (self.last_unix_us, self.is_running) = (Some(unix_us), true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entry;

    #[test]
    #[should_panic = "`waivers` has format 3, which this release can't read"]
    fn a_value_is_read_in_its_own_format_and_no_other() {
        let Entry::Blob { name, value } = Entry::value("waivers", 3, &7u64) else { return };
        let head = Head { blobs: [(name, value.unwrap())].into(), ..Head::default() };
        assert_eq!(head.value("waivers", 3), Some(7u64));
        head.value::<u64>("waivers", 2);
    }
}
