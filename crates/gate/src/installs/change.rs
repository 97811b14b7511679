//! What the table knows of one pending change.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hopcheck_model::{Change, Name, Network, Op, Seq, SwitchId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[derive(Debug)]
pub struct PendingInstall {
    pub switch: SwitchId,
    pub seq: Seq,
    /// The hash of its sender's name.
    pub sender: u64,
    /// A proxy has gated it, and installs it.
    pub is_a_proxys: bool,
    pub writes: SmallVec<[Write; 1]>,
    /// The change whose inverse it is.
    pub undoes: Option<Seq>,
    pub since_us: u64,
    pub deadline_us: u64,
    pub setback: Option<Box<Setback>>,
    /// It is a rollback, and has been called unchecked.
    pub is_unchecked: bool,
    pub facts: Facts,
}

/// An operation, as hashes. Two rules that have the same only get a change gated again.
#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub rule: u64,
    pub value: u64,
    /// The latest report of that rule has another value.
    pub is_replaced: bool,
}

/// What has happened to a change since it was recorded. This is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// Its sender has begun to wait for it, and no resync has come since. Or it is the rollback of a
    /// change that has been confirmed since.
    pub is_awaited: bool,
    pub was_clear: bool,
    /// A report has given one of its rules another value since it was clear.
    pub is_overwritten: bool,
    pub is_rollback: bool,
    /// A rollback has left it some rules. So its own inverse has to take that change back too. Or it is
    /// a rollback that its sender takes to be needless, though the change counted as installed.
    pub follows_a_rollback: bool,
    /// A leader of 0.7.0, which notes nothing here, has had it. It is stored apart.
    #[serde(skip)]
    pub may_have_been_clear: bool,
    /// It is a rollback of a change that counted as installed, so the switch can stay as it is. It is
    /// stored apart too.
    #[serde(skip)]
    pub undoes_an_install: bool,
}

/// Why a change's verdict can't be relied on. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    Undone {
        switch: SwitchId,
        seq: Seq,
    },
    /// By a report, which is how an agent gives up on an install.
    Overwritten {
        switch: SwitchId,
        seq: Seq,
    },
    OutOfTime {
        switch: SwitchId,
        seq: Seq,
    },
    Untracked,
}

impl PendingInstall {
    /// One of which nothing else is known.
    pub fn named(switch: SwitchId, seq: Seq) -> Self {
        let (sender, writes, undoes, since_us, deadline_us, setback, facts) = Default::default();
        Self {
            switch,
            seq,
            sender,
            is_a_proxys: false,
            is_unchecked: false,
            writes,
            undoes,
            since_us,
            deadline_us,
            setback,
            facts,
        }
    }

    pub fn of(change: &Change) -> Self {
        let shut = change.ops.iter().filter_map(|op| match op {
            Op::SetPort { port, up: false } => {
                Some(Write { rule: shutting(change.switch, port), value: 0, is_replaced: false })
            }
            _ => None,
        });
        let writes = writes_of(change).chain(shut).collect();
        let undoes = super::steps::note_of(change).map(|it| it.undoes);
        Self {
            sender: hash(&change.sender),
            is_a_proxys: super::steps::is_a_proxys(change),
            writes,
            undoes,
            ..Self::named(change.switch, change.seq)
        }
    }

    pub fn has_the_sender_of(&self, change: &Change) -> bool {
        self.sender == hash(&change.sender)
    }
}

impl Facts {
    /// Whether its sender is known to have had no leave to install it.
    pub fn was_held_back(self) -> bool {
        self.is_awaited && !self.was_clear && !self.may_have_been_clear
    }

    /// Whether the switch may lack the values that its inverse brings back, even if it isn't installed.
    pub fn needs_its_inverse(self) -> bool {
        self.is_rollback || self.follows_a_rollback
    }

    /// Whether it is clear although a change that it counted on has failed. The switch may have values that
    /// only it takes away. To undo it in turn would bring in others, which that may never have had.
    pub fn goes_ahead_anyway(self) -> bool {
        self.is_rollback && !self.undoes_an_install
    }

    /// Nobody may expect to have to install a rollback that finishes an earlier one.
    pub fn needs_evidence(self) -> bool {
        self.is_awaited || self.is_rollback && self.follows_a_rollback
    }

    /// Whether its sender has leave to install values that the record no longer has.
    pub fn may_land_unrecorded(self) -> bool {
        self.was_clear && self.is_overwritten
    }
}

fn hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

pub fn writes_of(change: &Change) -> impl Iterator<Item = Write> {
    change.ops.iter().map(|op| Write {
        rule: hash((change.switch, op.written())),
        value: hash(op),
        is_replaced: false,
    })
}

pub fn shutting(switch: SwitchId, port: &Name) -> u64 {
    hash((switch, "down", port))
}

impl Setback {
    pub fn describe(self, network: &Network) -> String {
        let (switch, seq, what) = match self {
            Self::Undone { switch, seq } => (switch, seq, "has been undone"),
            Self::Overwritten { switch, seq } => (switch, seq, "a report has since overwritten"),
            Self::OutOfTime { switch, seq } => (switch, seq, "wasn't confirmed in time"),
            Self::Untracked => {
                return "too many changes were pending to tell which its verdict counts on".into();
            }
        };
        format!("its verdict counts on {} seq {seq}, which {what}", network.switch_name(switch))
    }
}
