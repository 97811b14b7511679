//! What the gate must have read from the ledger, which it can't wait for.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use hopcheck_messages::Attempt;
use hopcheck_model::{
    Change, Inventory, Inverse, Network, Position, Seq, ShelfKey, Step, SwitchId, UnknownPorts,
    Verdict,
};
use serde::{Deserialize, Serialize};

use crate::{EditId, InheritedInstalls, InstallTable};

#[derive(Debug)]
pub enum Lookup {
    Ports {
        unknown: UnknownPorts,
        wants_inventory: bool,
    },
    Retries(Retried),
    Shelved(Vec<ShelfKey>),
    Installs(InheritedInstalls),
    /// What takes a change back, as of a position.
    Inverse {
        id: EditId,
        change: (SwitchId, Seq),
        through: Position,
    },
}

#[derive(Debug)]
pub struct Retried {
    /// The copies that are one line with a `seq`.
    pub numbered: Vec<(SwitchId, Seq)>,
    /// Numbers in the history of turned-down steps.
    pub turned_down: Vec<u64>,
    /// Steps whose `seq`s are used up, each with whether it came with them.
    pub recorded: Vec<(Arc<Step>, Attempt, bool)>,
    /// By position, the latest gated steps. The others are shelved.
    pub lines: HashMap<u64, KeyedLine>,
    /// Nothing later counts.
    pub through: Position,
}

/// One line of a submission, whose key is a user's or a random one. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedLine {
    pub key: u64,
    pub line: u64,
}

/// Answers a [`Lookup`].
#[derive(Debug)]
pub enum LookedUp {
    /// Those that the tables don't know either, and the inventory if it was wanted. `None` while a
    /// base is being loaded.
    Ports(Option<(UnknownPorts, Inventory)>),
    /// One for each that was asked about. A verdict is absent if it is no longer retained.
    Retries {
        verdicts: Vec<Option<Verdict>>,
        undoings: Vec<Option<Undoing>>,
        /// The numbered lines that first came before the `seq` below them, in one submission.
        ahead: HashSet<(SwitchId, Seq)>,
    },
    Shelved(Vec<Option<Bytes>>),
    Installs(Box<InstallTable>),
    /// With the change itself. `None` if that isn't recorded, or is no longer retained.
    Inverse(EditId, Option<(Inverse, Change)>),
}

/// A change of a switch has altered something that an earlier one wrote.
#[derive(Clone, Debug)]
pub struct Undoing {
    pub switch: SwitchId,
    pub undone: Seq,
    /// Where that was recorded.
    pub position: Position,
    pub by: Seq,
    /// It doesn't count if all of these pass again behind the copy. With none, nothing excuses it.
    pub sequels: Vec<Sequel>,
}

/// A later line of a step's first submission, which has undone it.
#[derive(Clone, Copy, Debug)]
pub struct Sequel {
    pub switch: SwitchId,
    pub seq: Seq,
    /// Of its operations.
    pub digest: u64,
    /// It stood further up in that submission, which went by `seq`. So it may in the copy's too.
    pub was_ahead: bool,
}

impl Undoing {
    pub fn describe(&self, network: &Network) -> String {
        let (name, Seq(undone), Seq(by)) = (network.switch_name(self.switch), self.undone, self.by);
        format!(
            "it was recorded as {name} seq {undone}, which seq {by} has since undone or replaced"
        )
    }
}

impl From<Attempt> for KeyedLine {
    fn from(attempt: Attempt) -> Self {
        Self { key: attempt.submission, line: attempt.line }
    }
}

impl KeyedLine {
    /// Whether it comes further on in the same submission.
    pub fn follows(self, earlier: Self) -> bool {
        self.key == earlier.key && self.line > earlier.line
    }
}
