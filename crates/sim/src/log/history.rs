//! A state machine that checks the log: every node must build the same chain of entries.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use hopcheck_log::{Index, Machine, SnapshotWriter, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Bug, Failures};

pub const BALLAST_BYTES: u64 = 80_000;
const BALLAST_FILES: u64 = 8;

/// What a leader proposes: its term's entry with this number, counting from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbered {
    pub term: Term,
    pub number: u64,
}

/// The state after an entry. The hash covers every entry so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct AppliedState {
    index: Index,
    last: Numbered,
    hash: u64,
}

/// All that any node has ever applied or acknowledged.
#[derive(Default)]
pub struct History {
    states: BTreeMap<Index, AppliedState>,
    pub last_acknowledged: Index,
    pub acknowledged: u64,
    pub reads: u64,
    pub restores: u64,
    /// Whether snapshots are padded to [`BALLAST_BYTES`].
    pub has_ballast: bool,
}

impl History {
    pub fn acknowledge(&mut self, index: Index, entry: Numbered, failures: &Failures) {
        if self.states.get(&index).map(|state| state.last) != Some(entry) {
            failures.report(format!("{entry:?} was acknowledged at {index}, and isn't there"));
        }
        self.last_acknowledged = self.last_acknowledged.max(index);
        self.acknowledged += 1;
    }

    pub fn terms(&self) -> u64 {
        self.states.values().filter(|state| state.last.number == 0).count() as u64
    }
}

#[derive(Clone)]
pub struct Chain {
    state: Arc<Mutex<AppliedState>>,
    history: Arc<Mutex<History>>,
    failures: Failures,
    bug: Option<Bug>,
    /// Whether an entry has been applied since the last restore, or the last term's beginning.
    is_in_term: bool,
}

impl Chain {
    pub fn new(history: Arc<Mutex<History>>, failures: Failures, bug: Option<Bug>) -> Self {
        Self { state: Arc::default(), history, failures, bug, is_in_term: false }
    }

    pub fn applied(&self) -> Index {
        self.state.lock().index
    }
}

impl Machine for Chain {
    fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.is_in_term = false;
        if snapshot.is_some_and(|it| fs::read(it.join("empty")).is_ok_and(|it| !it.is_empty())) {
            self.failures.report("restored a damaged file".into());
        }
        let bytes = snapshot.map(|folder| fs::read(folder.join("state"))).transpose()?;
        let state = bytes.map_or(Ok(AppliedState::default()), |bytes| postcard::from_bytes(&bytes));
        let mut history = self.history.lock();
        history.restores += u64::from(snapshot.is_some());
        match state {
            Ok(state) if state.index == 0 || history.states.get(&state.index) == Some(&state) => {
                *self.state.lock() = state;
            }
            other => self.failures.report(format!("restored a state that never was: {other:?}")),
        }
        Ok(())
    }

    fn begin_term(&mut self) {
        self.is_in_term = false;
    }

    fn apply(&mut self, index: Index, entry: Bytes) -> io::Result<()> {
        let (last, _padding) =
            postcard::take_from_bytes::<Numbered>(&entry).map_err(io::Error::other)?;
        let mut state = self.state.lock();
        let follows = Numbered { number: state.last.number + 1, ..state.last };
        if last != follows && (last.number != 0 || last.term <= state.last.term) {
            self.failures.report(format!("{last:?} came after {:?}", state.last));
        }
        if std::mem::replace(&mut self.is_in_term, true) && last.term != state.last.term {
            self.failures.report(format!("the machine wasn't told that {last:?} begins a term"));
        }
        let mut history = self.history.lock();
        if let Some((skipped, _)) =
            history.states.range(state.index + 1..).next().filter(|(at, _)| **at < index)
        {
            self.failures.report(format!("entry {skipped} was applied once, and is now lost"));
        }
        *state = AppliedState { index, last, hash: xxh3_64_with_seed(&entry, state.hash) };
        let first = *history.states.entry(index).or_insert(*state);
        if first != *state {
            self.failures
                .report(format!("entry {index} was {:?}, and is now {last:?}", first.last));
        }
        Ok(())
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        let (captured, live) = (*self.state.lock(), self.state.clone());
        let is_late = self.bug == Some(Bug::SnapshotCapturedLate);
        let files = if self.history.lock().has_ballast { BALLAST_FILES } else { 0 };
        Ok(Box::new(move |folder| {
            for number in 0..files {
                let ballast = [0; (BALLAST_BYTES / BALLAST_FILES) as usize];
                fs::write(folder.join(format!("{}-{number}", captured.index)), ballast)?;
            }
            let state = if is_late { *live.lock() } else { captured };
            fs::write(
                folder.join("state"),
                postcard::to_stdvec(&state).map_err(io::Error::other)?,
            )?;
            fs::write(folder.join("empty"), [])
        }))
    }
}
