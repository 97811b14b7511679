//! Which log a disk belongs to.
//!
//! Two foundings, or two restores, give the same ids to different entries, and Raft would take one
//! for the other. So a node acknowledges and votes within one [`History`] only, and no message of
//! another reaches its Raft. Only its cluster file makes it leave one.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use hopcheck_net::HistoryId;
use serde::{Deserialize, Serialize};

use crate::raft::{GENERATION_SHIFT, LogId, NodeId};

/// All the entries that descend from one founding, restore or recovery. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    /// 0 for a founding. It is also the high half of each term.
    pub generation: u64,
    /// By the clock of the node that began it, unless that was behind. See [`HistoryId`].
    pub began_us: u64,
    /// Whether it began from a node's disk, whose last entries may never have been committed.
    pub is_recovery: bool,
    /// The node that began it, or [`Self::DRILL`].
    pub(crate) author: NodeId,
}

/// A history forks when most of its disks are rolled back. Raft runs within one branch only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub history: History,
    /// See [`crate::Condition::RolledBack`].
    pub is_rolled_back: bool,
}

impl History {
    /// The author of a copy for practice.
    pub(crate) const DRILL: NodeId = NodeId::MAX;

    /// That of a disk from a release which stored none. It matches only others of its kind.
    pub(crate) fn unnamed(generation: u64) -> Self {
        Self { generation, began_us: generation * 1_000_000, is_recovery: false, author: 0 }
    }

    /// The term of the entries that began it. No leader is elected in it.
    pub(crate) fn first_term(self) -> u64 {
        self.generation << GENERATION_SHIFT
    }

    /// Whether this entry was written in it, and not taken over from a backup or an earlier log.
    pub(crate) fn has_written(self, entry: Option<LogId>) -> bool {
        entry.is_some_and(|it| it.leader_id.term >= self.first_term())
    }

    pub(crate) fn is_drill(self) -> bool {
        self.author == Self::DRILL
    }

    /// What a cluster file calls it.
    pub fn id(self) -> HistoryId {
        HistoryId(self.began_us)
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at =
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(self.began_us));
        match self {
            Self { began_us: 0, .. } => write!(f, "the log founded by an earlier release"),
            Self { generation: 0, .. } => write!(f, "the log founded at {at}"),
            Self { is_recovery: true, .. } => {
                write!(f, "the log recovered at {at} (id {})", self.id())
            }
            _ => write!(f, "the log restored at {at} (id {})", self.id()),
        }
    }
}
