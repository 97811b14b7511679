//! What a log node knows of itself and its peers.

use hopcheck_net::Node;
use serde::{Deserialize, Serialize};

use crate::raft::{GENERATION_SHIFT, Member, Members, NodeId};
use crate::replica::Replica;
use crate::{Condition, History, Index};

/// One leader's time in office. A later leader has a greater term.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term(pub u64);

/// Who leads the log, as far as this node knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeaderState {
    /// This node leads, and its machine has applied every entry of earlier terms.
    Leading(Term),
    /// Another node leads.
    Following(Node),
    /// An election is under way, or this node is cut off.
    Unknown,
}

/// The state of a log node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    /// The latest Raft term that this node knows of. It rises with each election.
    pub term: u64,
    /// Which log its disk is of. Terms and entries of two can't be compared.
    pub history: Option<History>,
    pub leader: Option<String>,
    /// Whether this node has learned what it may have promised before it started, and so votes.
    pub caught_up: bool,
    /// Whether its machine has applied all that was committed before the node started. Until then
    /// it may have only the last snapshot, which is older than what this node has shown before.
    pub has_recovered: bool,
    /// Why it can't take part yet.
    pub waiting_for: Option<String>,
    pub condition: Condition,
    /// The Raft term of the last entry.
    pub last_term: u64,
    pub last_index: Index,
    pub applied_index: Index,
    pub snapshot_index: Index,
    /// The size of the entries kept on disk, snapshots apart.
    pub log_bytes: u64,
    /// What is wrong with this node's disk: it is full or stalled, or has a damaged file.
    pub disk_trouble: Option<String>,
    /// The voters change only once that is committed. A node that has yet to hear from a leader
    /// can't tell what is, and lists those whom it is waiting for.
    pub members: Vec<MemberStatus>,
}

/// One node of the log, by a report that is a fraction of a second old.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: String,
    pub address: String,
    /// False for a node that is being added.
    pub voter: bool,
    /// Whether it has answered lately.
    pub reachable: bool,
    /// Whether it is reachable, votes, hears a leader, has a sound disk, and has applied nearly all of the log.
    pub caught_up: bool,
    /// The last entry that it has.
    pub durable_index: Option<Index>,
}

impl LogStatus {
    /// Rises with each recovery or restore.
    pub fn generation(&self) -> u64 {
        self.term >> GENERATION_SHIFT
    }

    /// The term within this generation.
    pub fn elections(&self) -> u64 {
        self.term - (self.generation() << GENERATION_SHIFT)
    }

    /// All that can be told without Raft, which a rejoining node has not started yet.
    pub(crate) fn of(replica: &Replica) -> Self {
        Self::with_members(replica, &replica.latest_members())
    }

    pub(crate) fn with_members(replica: &Replica, members: &Members) -> Self {
        let own = replica.report();
        let reports = replica.all_reports();
        let snapshot = replica.snapshots.current().and_then(|s| s.manifest.covers.last);
        let member_status = |(id, member): (&NodeId, &Member)| {
            let recent = replica.recent_report(*id);
            let voter = members.voters.iter().any(|voters| voters.contains(id));
            MemberStatus {
                name: member.name.clone(),
                address: replica.node_of(member).address,
                voter,
                reachable: recent.is_some(),
                caught_up: voter
                    && recent.is_some_and(|report| report.is_healthy() && report.is_current),
                durable_index: (reports.get(id).filter(|report| report.history == own.history))
                    .and_then(|report| Some(report.last?.index)),
            }
        };
        let mut listed: Vec<_> = members.nodes.iter().map(member_status).collect();
        listed.sort_by(|a, b| a.name.cmp(&b.name));
        let log_bytes = replica.store.contents().weight_bytes;
        Self {
            term: own.vote.map_or(0, |vote| vote.leader_id.term),
            history: own.history,
            leader: None,
            caught_up: own.caught_up,
            has_recovered: false,
            waiting_for: None,
            condition: own.condition,
            last_term: own.last.map_or(0, |last| last.leader_id.term),
            last_index: own.last.map_or(0, |last| last.index),
            applied_index: snapshot.map_or(0, |last| last.index),
            snapshot_index: snapshot.map_or(0, |last| last.index),
            log_bytes,
            disk_trouble: replica.disk_trouble().map(Into::into),
            members: listed,
        }
    }
}
