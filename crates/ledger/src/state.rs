//! What the machine, its background threads and the readers share.
//!
//! History is the archive's segments, then the sealed ones, then the open one, with no gap or
//! overlap. The lock is never held while a file is read, written or removed.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use hopcheck_model::{Outcome, Position, Seq};

use crate::archive::Archive;
use crate::head::Clock;
use crate::pages::{Pages, Stream, Streams};
use crate::part::{Part, Summary};
use crate::placings::Placing;
use crate::shelves::Shelved;
use crate::{Error, Head, Settings, Setup};

/// A segment's history in memory.
#[derive(Default)]
pub(crate) struct Recent {
    /// The latest position, and the cut, at its start.
    pub after: Position,
    pub cut_before: Vec<Seq>,
    /// By switch.
    pub placings: Vec<Vec<Placing>>,
    pub pages: Streams<Pages>,
    /// The outcome of each exception that isn't safe.
    pub results: Vec<(Position, Outcome)>,
    /// By their numbers.
    pub turned_down: Pages,
    pub shelved: Shelved,
}

impl Recent {
    pub fn records(&self, turned_down: bool) -> &Pages {
        if turned_down { &self.turned_down } else { &self.pages[Stream::Steps as usize] }
    }
}

/// A segment that takes no more entries, and is waiting for its file.
pub(crate) struct Sealed {
    pub recent: Recent,
    pub summary: Summary,
    /// The setup at its end, if it changed.
    pub setup: Option<Setup>,
    /// It has the network or part of a base, which unlike steps can be read only from the file.
    pub has_base: bool,
    pub file: Awaited,
}

/// A file that is yet to be written. It ends up `None` if the machine stops first.
#[derive(Clone, Default)]
pub(crate) struct Awaited(Arc<OnceLock<Option<Arc<Part>>>>);

impl Awaited {
    pub fn settle(&self, part: Option<Arc<Part>>) {
        self.0.get_or_init(|| part);
    }

    pub fn wait(&self) -> Result<Arc<Part>, Error> {
        self.0.wait().clone().ok_or(Error::Interrupted)
    }
}

#[derive(Default)]
pub(crate) struct State {
    pub head: Head,
    /// The latest `seq` of each switch.
    pub cut: Vec<Seq>,
    /// The steps whose verdicts are stored as owed, and not yet settled.
    pub owed: BTreeSet<Position>,
    /// When the latest step was logged, if that is known.
    pub logged_us: Option<u64>,
    pub clock: Clock,
    pub archive: Arc<Archive>,
    pub sealed: VecDeque<Arc<Sealed>>,
    pub open: Recent,
    /// The number of the last segment sealed.
    pub last_segment: u64,
    /// How many steps the gate has ever turned down.
    pub turned_down: u64,
    /// When values were last shelved, in Unix time. Refusals alone mustn't move `clock`, which also
    /// says when the history last changed.
    pub shelved_at_us: u64,
}

impl State {
    /// The segments that are in memory, oldest first.
    pub fn recent(&self) -> impl DoubleEndedIterator<Item = &Recent> {
        self.sealed.iter().map(|sealed| &sealed.recent).chain([&self.open])
    }

    /// Checks that the state at a position can be rebuilt.
    pub fn require(&self, position: Position) -> Result<(), Error> {
        let (oldest, latest) = (self.archive.oldest, self.head.position);
        if position < oldest {
            Err(Error::NotRetained { position, oldest })
        } else if position > latest {
            Err(Error::NotReached { position, latest })
        } else {
            Ok(())
        }
    }

    pub fn checkpoint_is_due(&self, settings: &Settings) -> bool {
        let loading = self.head.is_loading() || self.sealed.iter().any(|sealed| sealed.has_base);
        self.archive.checkpoint_is_due(loading, settings)
    }

    /// Starts a new open segment, and returns the last.
    pub fn reopen(&mut self) -> Recent {
        let (after, cut_before) = (self.head.position, self.cut.clone());
        std::mem::replace(&mut self.open, Recent { after, cut_before, ..Recent::default() })
    }
}
