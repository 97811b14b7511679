//! What the table knows of one pending change.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hopcheck_model::{Change, Name, Network, Op, Origin, Seq, SwitchId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::state::State;

#[derive(Debug)]
pub struct PendingInstall {
    pub switch: SwitchId,
    pub seq: Seq,
    /// The hash of its sender's name.
    pub sender: u64,
    pub origin: Origin,
    pub writes: SmallVec<[Write; 1]>,
    /// The change whose inverse it is.
    pub undoes: Option<Seq>,
    pub since_us: u64,
    pub deadline_us: u64,
    pub setback: Option<Box<Setback>>,
    /// It is a rollback, and has been called unchecked.
    pub is_unchecked: bool,
    pub state: State,
}

/// An operation, as hashes. Two rules that have the same only get a change gated again.
#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub rule: u64,
    pub value: u64,
    /// The latest report of that rule has another value.
    pub is_replaced: bool,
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
    /// Its undo waits for the later changes of its rules to end.
    ToBeUndone {
        switch: SwitchId,
        seq: Seq,
    },
}

impl PendingInstall {
    /// One of which nothing else is known.
    pub fn named(switch: SwitchId, seq: Seq) -> Self {
        let (sender, writes, undoes, since_us, deadline_us, setback, state) = Default::default();
        Self {
            switch,
            seq,
            sender,
            origin: Origin::Unstated,
            is_unchecked: false,
            writes,
            undoes,
            since_us,
            deadline_us,
            setback,
            state,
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
            origin: change.origin,
            writes,
            undoes,
            ..Self::named(change.switch, change.seq)
        }
    }

    pub fn has_the_sender_of(&self, change: &Change) -> bool {
        self.sender == hash(&change.sender)
    }
}

fn hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

pub fn rule_of(switch: SwitchId, op: &Op) -> u64 {
    hash((switch, op.written()))
}

pub fn writes_of(change: &Change) -> impl Iterator<Item = Write> {
    change.ops.iter().map(|op| Write {
        rule: rule_of(change.switch, op),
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
            Self::ToBeUndone { switch, seq } => (switch, seq, "is being undone"),
            Self::Overwritten { switch, seq } => (switch, seq, "a report has since overwritten"),
            Self::OutOfTime { switch, seq } => (switch, seq, "wasn't confirmed in time"),
            Self::Untracked => {
                return "too many changes were pending to tell which its verdict counts on".into();
            }
        };
        format!("its verdict counts on {} seq {seq}, which {what}", network.switch_name(switch))
    }
}
