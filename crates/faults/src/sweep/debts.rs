//! What sweeps remember, since the present tables don't say it: which destinations are owed, and
//! which faults were expected. It is stored in the log.

use std::collections::BTreeMap;

use hopcheck_ledger::{Entry, Ledger};
use hopcheck_model::{Name, Position, Scope};
use serde::{Deserialize, Serialize};

use super::accepted::{Accepted, Lapsed, Suspended};
use super::excuses::Excuses;
use super::headers::Headers;
use super::owed::{Owed, Part};
use super::ranges::as_prefixes;
use super::unseen::Unseen;

/// All that a sweep needs to know of the steps before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Debts {
    /// The load whose base it is about. `None` before the first sweep.
    pub(super) load: Option<u64>,
    pub(super) swept: Position,
    pub(super) swept_ms: u64,
    /// By id, since a restored log may number them otherwise.
    pub(super) vrfs: Vec<Name>,

    pub(super) owed: Vec<Owed>,
    /// The last sweep asked the engine what was lost. One of 0.7.0 left out what filters and rewrites lose.
    pub(crate) is_exact: bool,
    /// It owes what expected shuts have ended. Up to 0.8.0 they retired that.
    pub(super) has_shuts: bool,
    /// What is or has been owed, and may have been paid only by a change that isn't installed.
    #[serde(with = "as_prefixes")]
    pub(crate) repaid: Scope,
    /// By switch, what it gave up with an `expect`, by a change that may not be installed.
    pub(crate) given_up: BTreeMap<Name, Scope>,
    /// Every shard has all of them.
    pub(crate) unseen: Vec<Unseen>,
    /// By switch, what it claimed until an unmodelled route took over.
    pub(super) hidden: BTreeMap<Name, Vec<Part>>,
    /// By switch, what it didn't claim until then, and no switch has rerouted since.
    pub(super) unused: BTreeMap<Name, Vec<Part>>,
    /// Holds every destination that has a loss which counts, and isn't accepted.
    #[serde(with = "as_prefixes")]
    pub(super) losing: Scope,
    /// Only 0.8.0 and 0.7.0 stored these: what its own switch came to deny after it was lost on the way.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) denied: Vec<Headers>,

    pub(super) excuses: Excuses,
    /// What an earlier release had in place of those, until the first sweep.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) accepted: Vec<Accepted>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) provisional: Vec<Accepted>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) suspended: Vec<Suspended>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) lapsed: Vec<Lapsed>,
    /// The steps from here through `swept` have yet to be read for what they expected.
    pub(super) unread: Option<Position>,
}

impl Debts {
    /// Nothing is owed or accepted, and the steps through `swept` won't be looked at.
    pub fn starting_at(swept: Position) -> Self {
        Self { swept, ..Self::default() }
    }

    pub fn swept(&self) -> Position {
        self.swept
    }

    /// Whether it differs in more than how far it has got.
    pub fn has_news_for(&self, older: &Debts) -> bool {
        self.load != older.load || self.owes_otherwise(older) || self.excuses != older.excuses
    }

    /// Once this is in the log, retention keeps the steps that the next sweep needs, if it has room.
    pub fn hold(&self) -> Entry {
        Ledger::hold_for_sweeps(self.held_for_excuses().fold(self.swept, Position::min))
    }

    /// Adds another shard's part.
    pub(super) fn merge(&mut self, mut other: Debts) {
        self.merge_owed(&mut other);
        self.excuses.merge(std::mem::take(&mut other.excuses));
    }
}
