//! The rules of voting that this crate adds to Raft's, for the sake of disks that forget.

use openraft::raft::{VoteRequest, VoteResponse};
use tokio::sync::watch;

use crate::raft::{LogId, Raft, Types, Vote};
use crate::replica::Replica;
use crate::store::Record;
use crate::wire::{Declined, LeastTerm, Reply};

/// A vote for no node. It is lower than any other vote of its term.
pub(crate) fn abstention(term: u64) -> Vote {
    Vote::new(term, 0)
}

/// A node that may have forgotten entries judges a candidate by its floor, as well as by its log.
pub(crate) fn refusal(
    replica: &Replica,
    request: &VoteRequest<Types>,
) -> Option<VoteResponse<Types>> {
    let floor = *replica.floor.lock();
    let own = replica.report();
    let vote = own.vote.unwrap_or(Vote::new(0, replica.id));
    (request.last_log_id < floor).then(|| VoteResponse::new(vote, own.last, false))
}

/// Before it grants a pre-vote, a node stores the asker's term. So however often a candidate has
/// campaigned unseen, some quorum is at most one term behind it.
pub(crate) async fn pre_vote(
    replica: &Replica,
    raft: &Raft,
    request: VoteRequest<Types>,
) -> Reply<VoteResponse<Types>> {
    if let Some(refusal) = refusal(replica, &request) {
        return Ok(refusal);
    }
    let askers_term = request.vote.leader_id.term.saturating_sub(1);
    let response = raft.pre_vote(request).await.map_err(Declined::failed)?;
    if response.vote_granted && !has_stored(replica, askers_term) {
        abstain(replica, raft, askers_term).await?;
        if !has_stored(replica, askers_term) {
            return Ok(VoteResponse { vote_granted: false, ..response });
        }
    }
    Ok(response)
}

/// Tries once. The node's report shows whether it has worked.
pub(crate) async fn store_term(
    replica: &Replica,
    started: &watch::Receiver<Option<Raft>>,
    LeastTerm { history, term }: LeastTerm,
) {
    let starting = replica.starting.lock().await;
    if replica.history() != Some(history) || has_stored(replica, term) {
        return;
    }
    let raft = started.borrow().clone();
    let vote = replica.store.contents().head.vote;
    match raft {
        Some(raft) => {
            drop(starting);
            _ = abstain(replica, &raft, term).await;
        }
        None if vote.is_none_or(|vote| vote.leader_id.term < term) => {
            _ = replica.store.write(vec![Record::Vote(abstention(term))]).await;
        }
        None => {}
    }
}

fn has_stored(replica: &Replica, term: u64) -> bool {
    replica.store.synced().head.vote.is_some_and(|vote| vote.leader_id.term >= term)
}

/// Raft has no call that just raises its term. So this is a request that it can't refuse: of a
/// candidate with the longest log, to which the present leader has handed over.
async fn abstain(replica: &Replica, raft: &Raft, term: u64) -> Reply<()> {
    let longest = LogId::new(abstention(u64::MAX).leader_id, 0);
    let leadership_transfer_from = replica.store.contents().head.vote;
    let request = VoteRequest {
        vote: abstention(term),
        last_log_id: Some(longest),
        leadership_transfer_from,
    };
    raft.vote(request).await.map(drop).map_err(Declined::failed)
}
