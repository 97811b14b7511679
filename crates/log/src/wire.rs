//! What log nodes, and an operator's commands, ask of a log node. Replies come in the same order.

use hopcheck_net::HistoryId;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest,
};
use serde::{Deserialize, Serialize};

use crate::addresses::Addresses;
use crate::fork::Outline;
use crate::history::Branch;
use crate::raft::{Entry, LogId, Members, NodeId, Types, Vote};
use crate::snapshot::Manifest;
use crate::store::Tenure;
use crate::{Condition, History};

/// Each is answered with a [`Reply`] of the type named.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// [`Report`], for a node with this log. If there is a term, it follows an attempt to store that.
    /// Its [`hopcheck_net::Appendix`] says whether the node hears a peer that is reached.
    Report(Outline, Option<LeastTerm>),
    /// Declined by a node of another branch, or one that has a member at another address.
    Raft(Branch, Introduction, RaftRequest),
    /// `Vec<Entry>`: some of those that follow this one.
    Entries(History, LogId),
    /// [`crate::LogStatus`].
    Status,
    /// [`Manifest`], then the files come back.
    Backup,
    /// `()`, once the voters are exactly these.
    SetMembers(Members),
}

/// What a node checks before its Raft hears the sender. It is empty after the first of a stream.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub addresses: Addresses,
    pub outline: Box<Outline>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    /// [`Appended`]. Many can be under way on one link, which then carries nothing else.
    Append(Append),
    /// `VoteResponse`.
    Vote(VoteRequest<Types>),
    /// `VoteResponse`.
    PreVote(VoteRequest<Types>),
    /// `TransferLeaderResponse`.
    HandOver(TransferLeaderRequest<Types>),
    /// `()`, then the files go over, then `SnapshotResponse`.
    Snapshot(Vote, Manifest, Vec<Tenure>),
}

/// A node that has stored this helps no leader or candidate of a lower term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeastTerm {
    pub history: History,
    pub term: u64,
}

pub(crate) type Reply<T> = Result<T, Declined>;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Declined {
    #[error("it is still learning from its peers what it had promised")]
    Rejoining,
    #[error("its disk holds another log")]
    OtherHistory,
    #[error("its disk contradicts this one")]
    Forked,
    #[error("it has a log node at another address")]
    OtherAddresses,
    #[error("it doesn't lead the log")]
    NotLeading,
    #[error("{0}")]
    Failed(String),
}

impl Declined {
    pub fn failed(reason: impl ToString) -> Self {
        Declined::Failed(reason.to_string())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    vote: Vote,
    previous: Option<LogId>,
    committed: Option<LogId>,
    entries: Vec<Entry>,
}

impl From<AppendEntriesRequest<Types>> for Append {
    fn from(request: AppendEntriesRequest<Types>) -> Self {
        Self {
            vote: request.vote,
            previous: request.prev_log_id,
            committed: request.leader_commit,
            entries: request.entries.into_iter().map(Entry::from).collect(),
        }
    }
}

impl From<Append> for AppendEntriesRequest<Types> {
    fn from(append: Append) -> Self {
        Self {
            vote: append.vote,
            prev_log_id: append.previous,
            leader_commit: append.committed,
            entries: append.entries.into_iter().map(Entry::into).collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Appended {
    Durable(Option<LogId>),
    Conflict { at: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Appended::Durable(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Appended::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Durable(last) => Ok(last),
            Appended::Conflict { at, hint } => {
                Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// What a node holds. It gives this at any time, even before it takes part in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub history: Option<History>,
    pub vote: Option<Vote>,
    /// The term of the last vote that is synced.
    pub stored_term: u64,
    pub last: Option<LogId>,
    /// The last entry that it can have acknowledged or, as the leader, be counting copies of.
    pub promised: Option<LogId>,
    /// The log that its cluster file names.
    pub named: Option<HistoryId>,
    pub members: Option<Members>,
    pub addresses: Addresses,
    pub condition: Condition,
    /// Empty in a node's report to itself.
    pub outline: Outline,
    /// Whether its log and that of the node which asked contradict each other.
    pub is_forked: bool,
    pub caught_up: bool,
    /// Whether it has applied all that it knew, a moment ago, to be committed by a live leader.
    pub is_current: bool,
    /// Whether its writes make no progress.
    pub has_disk_trouble: bool,
    /// Whether it is waiting to stop and be [mended](crate::damage).
    pub has_damage: bool,
    /// See [`crate::Log::set_reached`].
    pub is_reached: bool,
}

impl Report {
    /// Every founder writes the first entry by itself, so that one is no loss.
    pub fn has_entries(&self) -> bool {
        self.last.is_some_and(|last| last.index > 0)
    }

    /// Whether node `id`, whose report this is, has been elected and hasn't restarted since.
    pub fn leads(&self, id: NodeId) -> bool {
        self.caught_up && self.vote.is_some_and(|it| it.committed && it.leader_id.node_id == id)
    }

    /// Whether it can be counted on for a quorum.
    pub fn can_vote(&self) -> bool {
        self.caught_up && !self.has_disk_trouble
    }

    /// Whether it is also fit to lead.
    pub fn is_healthy(&self) -> bool {
        self.can_vote() && !self.has_damage
    }

    pub fn is_rolled_back(&self) -> bool {
        self.condition == Condition::RolledBack
    }

    pub fn branch(&self) -> Option<Branch> {
        Some(Branch { history: self.history?, is_rolled_back: self.is_rolled_back() })
    }

    /// The history that the disk has something of. A node that holds none may join any.
    pub fn held(&self) -> Option<History> {
        self.history.filter(|_| self.has_entries())
    }
}
