//! The handle through which a node reads its ledger.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hopcheck_model::{Position, Seq};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use crate::archive::total;
use crate::state::State;
use crate::{Base, Head, Progress, Settings, ShelfFilters};

/// Reads what has been applied. Cheap to clone.
///
/// Calls that return a `Result` may read files, so they block, but they never hold up the machine.
#[derive(Clone)]
pub struct Ledger(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
    settings: Settings,
    /// While a segment is being written, the time from which that counts as stuck.
    stuck_from: Mutex<Option<Instant>>,
    /// Where each [`HeldHistory`] begins.
    holds: Mutex<Vec<Weak<Position>>>,
    shelf_filters: ShelfFilters,
}

/// The blob that [`Ledger::hold_for_sweeps`] sets.
pub(crate) const SWEPT: &str = "swept";

/// While one lives, retention drops nothing after its position.
pub struct HeldHistory {
    _from: Arc<Position>,
}

/// What the ledger has on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub bytes: u64,
    pub changes: u64,
    pub segments: usize,
    pub checkpoints: usize,
    /// Segments that are waiting to be written, and a checkpoint if one is due.
    pub backlog: usize,
}

impl Ledger {
    pub(crate) fn new(settings: Settings) -> Self {
        Self(Arc::new(Shared {
            state: Mutex::default(),
            progress: Default::default(),
            settings,
            stuck_from: Mutex::default(),
            holds: Mutex::default(),
            shelf_filters: ShelfFilters::default(),
        }))
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub(crate) fn progress_sender(&self) -> &watch::Sender<Progress> {
        &self.0.progress
    }

    pub(crate) fn set_stuck_from(&self, from: Option<Instant>) {
        *self.0.stuck_from.lock() = from;
    }

    /// Whether the write of a segment fails or hangs. Reads of the tables wait for it.
    pub fn is_stuck(&self) -> bool {
        self.0.stuck_from.lock().is_some_and(|from| from <= Instant::now())
    }

    /// For a long read that can't do without what was retained when it began.
    pub fn hold_history(&self) -> HeldHistory {
        self.hold_from(Position(0))
    }

    /// For one that will read the cut at which a question is answered, and what follows. Older
    /// history still goes, however these overlap.
    pub fn hold_present(&self) -> HeldHistory {
        let stored = self.state().head.stored;
        self.hold_from(stored)
    }

    /// Once this is in the log, every node's retention keeps the history from this position on,
    /// unless that would pass `max_bytes`. It replaces the last one.
    pub fn hold_for_sweeps(position: Position) -> crate::Entry {
        crate::Entry::value(SWEPT, 1, &position)
    }

    fn hold_from(&self, position: Position) -> HeldHistory {
        let (from, mut holds) = (Arc::new(position), self.0.holds.lock());
        holds.retain(|it| it.strong_count() > 0);
        holds.push(Arc::downgrade(&from));
        HeldHistory { _from: from }
    }

    /// To be asked under the lock on the state, so that a holder's first read sees any last drop.
    pub(crate) fn held_from(&self) -> Option<Position> {
        self.0.holds.lock().iter().filter_map(|it| it.upgrade().map(|from| *from)).min()
    }

    pub fn head(&self) -> Head {
        self.state().head.clone()
    }

    /// The last position, or `None` while there is neither a base nor a step.
    pub fn reached(&self) -> Option<Position> {
        let head = &self.state().head;
        Some(head.position).filter(|it| *it > Position(0) || head.base != Base::Empty)
    }

    /// One of the head's blobs, without a copy of the rest.
    pub fn blob(&self, name: &str) -> Option<bytes::Bytes> {
        self.state().head.blobs.get(name).cloned()
    }

    /// The head, and each switch's latest `seq` at that same moment.
    pub fn head_and_cut(&self) -> (Head, Vec<Seq>) {
        let state = self.state();
        (state.head.clone(), state.cut.clone())
    }

    /// Steps and verdicts are retained after this position, and cuts and tables from it.
    pub fn oldest(&self) -> Position {
        self.state().archive.oldest
    }

    /// The number of the last step that the gate turned down.
    pub fn turned_down(&self) -> u64 {
        self.state().turned_down
    }

    pub fn shelf_filters(&self) -> &ShelfFilters {
        &self.0.shelf_filters
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.0.progress.subscribe()
    }

    /// Whether it holds half of what retention allows, or has dropped steps already.
    pub fn is_half_full(&self) -> bool {
        let (usage, settings) = (self.usage(), self.settings());
        self.oldest() > Position(0)
            || usage.bytes >= settings.max_bytes / 2
            || usage.changes >= settings.changes / 2
    }

    /// Whether history has been dropped that `changes` or `time` asks for, as `max_bytes` may have it.
    pub fn is_cut_short(&self) -> bool {
        let (state, settings) = (self.state(), self.settings());
        let Some(first) = state.archive.checkpoints.first() else { return false };
        let age_us = state.clock.elapsed_us.saturating_sub(first.summary.elapsed_us);
        state.archive.oldest > Position(0)
            && (Duration::from_micros(age_us) < settings.time
                || total(&state.archive.segments, |it| it.changes) < settings.changes)
    }

    pub fn usage(&self) -> Usage {
        let state = self.state();
        let archive = &state.archive;
        let due = state.checkpoint_is_due(self.settings());
        Usage {
            bytes: total(archive.parts(), |it| it.bytes),
            changes: total(&archive.segments, |it| it.changes),
            segments: archive.segments.len(),
            checkpoints: archive.checkpoints.len(),
            backlog: state.sealed.len() + usize::from(due),
        }
    }
}
