//! A node's times in office: turning proposals into entries, and confirming reads.
//!
//! Raft turns proposals away whenever the leader has not heard from a quorum for a moment, and
//! takes later ones again. So that a term's entries have no gap, each batch is offered until it is
//! in the log, and the next one waits for that. It doesn't wait for the disk or the peers.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use openraft::ReadPolicy;
use openraft::alias::LeaderIdOf;
use openraft::raft::WriteOption;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::applier::Waiting;
use crate::raft::{Data, LogId, Raft, Types};
use crate::replica::Replica;
use crate::{Index, LeaderState, Term};

const RETRY: Duration = Duration::from_millis(1);
const BATCH: usize = 1024;

/// A proposal or, with no entry, a read. Dropping it tells the caller that the term is over.
pub(crate) struct Order {
    pub term: Term,
    pub entry: Option<Bytes>,
    pub done: oneshot::Sender<Index>,
}

pub(crate) async fn lead(
    replica: &Replica,
    raft: &Raft,
    waiting: Waiting,
    orders: &mut mpsc::UnboundedReceiver<Order>,
) -> Infallible {
    let mut office = replica.office.subscribe();
    loop {
        let held = *office.borrow_and_update();
        let working = async {
            if let Some(leader) = held {
                Office { replica, raft, waiting: &waiting, leader }.hold(orders).await;
            }
            while orders.recv().await.is_some() {}
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = office.changed() => {}
            () = working => {}
        }
        if matches!(*replica.shared.leadership.borrow(), LeaderState::Leading(_)) {
            tracing::info!("no longer leading the log");
        }
        replica.shared.resign();
        waiting.lock().clear();
    }
}

struct Office<'a> {
    replica: &'a Replica,
    raft: &'a Raft,
    waiting: &'a Waiting,
    leader: LeaderIdOf<Types>,
}

impl Office<'_> {
    async fn hold(&self, orders: &mut mpsc::UnboundedReceiver<Order>) {
        let term = self.begin().await;
        tracing::info!(term = term.0, "leading the log");
        self.replica.shared.announce(LeaderState::Leading(term));
        let mut reads = JoinSet::new();
        let mut batch = Vec::new();
        while orders.recv_many(&mut batch, BATCH).await > 0 {
            let mut proposals = Vec::new();
            for order in batch.drain(..).filter(|order| order.term == term) {
                match order.entry {
                    Some(entry) => proposals.push((entry, order.done)),
                    None => _ = reads.spawn(confirm(self.raft.clone(), self.leader, order.done)),
                }
            }
            while reads.try_join_next().is_some() {}
            if !proposals.is_empty() {
                self.append(proposals).await;
            }
        }
    }

    /// A term is named by the index of a blank entry, and begins once that is applied. So terms
    /// are unique, and whatever an earlier one left in the log is settled first.
    async fn begin(&self) -> Term {
        loop {
            let _tail = self.replica.tail.lock().await;
            match self.raft.write_blank().await {
                Ok(blank) if blank.log_id.leader_id == self.leader => {
                    return Term(blank.log_id.index);
                }
                _ => sleep(RETRY).await,
            }
        }
    }

    async fn append(&self, proposals: Vec<(Bytes, oneshot::Sender<Index>)>) {
        let _tail = self.replica.tail.lock().await;
        let Some(before) = self.last_id().await else { return };
        let (entries, proposers): (Vec<_>, Vec<_>) = proposals.into_iter().unzip();
        let ids = (before.index + 1..).map(|index| LogId::new(self.leader, index));
        self.waiting.lock().extend(ids.zip(proposers));
        let after = LogId::new(self.leader, before.index + entries.len() as u64);
        loop {
            if !self.replica.store.is_disk_full() {
                let writes = entries.iter().map(|entry| (Data(entry.clone()), None));
                let fence = WriteOption::expect_leader(self.leader).with_last_log_id(before);
                _ = self.raft.write_many(writes).with_option(fence).await;
                if self.last_id().await == Some(after) {
                    return;
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Raft answers in turn, so this sees the effect of every write offered before it.
    async fn last_id(&self) -> Option<LogId> {
        self.raft.with_raft_state(|state| state.log_ids.last().copied()).await.ok().flatten()
    }
}

async fn confirm(raft: Raft, leader: LeaderIdOf<Types>, done: oneshot::Sender<Index>) {
    loop {
        match raft.ensure_linearizable(ReadPolicy::ReadIndex).await {
            Ok(read) if read.log_id().leader_id == leader => {
                return done.send(read.index()).unwrap_or(());
            }
            Ok(_) => return,
            Err(_) => sleep(RETRY).await,
        }
    }
}
