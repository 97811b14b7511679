//! A replica's way to the leader.
//!
//! Nothing is dropped while the link lasts. After a lost answer the replica would have to follow
//! afresh, and be sent feeds that it already has. The link's queue is full only under overload, which that
//! would make worse.

use std::collections::VecDeque;

use hopcheck_cluster::ShardId;
use hopcheck_cluster::message::{FromReplica, FromVerifier};
use tokio::sync::mpsc;

pub struct Upstream {
    shard: ShardId,
    leader: Option<mpsc::Sender<FromVerifier>>,
    /// What the link has had no room for. The leader bounds what it leaves unanswered, and so this.
    waiting: VecDeque<FromReplica>,
}

impl Upstream {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, leader: None, waiting: VecDeque::new() }
    }

    /// The new leader knows nothing of what was meant for the last.
    pub fn follow(&mut self, leader: mpsc::Sender<FromVerifier>) {
        self.leader = Some(leader);
        self.waiting.clear();
    }

    /// Whether a message would go out at once.
    pub fn is_clear(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Never waits, since the leader may be paused and its successor in need of this thread.
    pub fn send(&mut self, message: FromReplica) {
        let Some(leader) = self.leader.as_ref().filter(|it| !it.is_closed()) else { return };
        self.waiting.push_back(message);
        while !self.waiting.is_empty()
            && let Ok(room) = leader.try_reserve()
        {
            let message = self.waiting.pop_front().expect("there is one");
            room.send(FromVerifier::Replica(self.shard, message));
        }
    }

    /// Sends what waits, as the link gets room. Can be cancelled, and loses nothing.
    pub async fn flush(&mut self) {
        while !self.waiting.is_empty()
            && let Some(leader) = &self.leader
            && let Ok(room) = leader.reserve().await
        {
            let message = self.waiting.pop_front().expect("there is one");
            room.send(FromVerifier::Replica(self.shard, message));
        }
        self.waiting.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn response(id: u64) -> FromReplica {
        FromReplica::Respond { id, response: None }
    }

    async fn next_id(queued: &mut mpsc::Receiver<FromVerifier>) -> u64 {
        match queued.recv().await {
            Some(FromVerifier::Replica(_, FromReplica::Respond { id, .. })) => id,
            other => panic!("{other:?}"),
        }
    }

    #[tokio::test]
    async fn a_full_link_loses_nothing_and_keeps_the_order() {
        let (queue, mut queued) = mpsc::channel(1);
        let mut upstream = Upstream::new(ShardId(1));
        upstream.follow(queue);
        (0..3).for_each(|id| upstream.send(response(id)));
        assert_eq!(next_id(&mut queued).await, 0);
        upstream.send(response(3));
        assert!(!upstream.is_clear());
        let read = async {
            for id in 1..=3 {
                assert_eq!(next_id(&mut queued).await, id);
            }
        };
        tokio::join!(upstream.flush(), read);
        assert!(upstream.is_clear());
    }

    #[tokio::test]
    async fn a_new_leader_is_sent_nothing_that_waited_for_the_last() {
        let ((old, _paused), (new, mut queued)) = (mpsc::channel(1), mpsc::channel(1));
        let mut upstream = Upstream::new(ShardId(1));
        upstream.follow(old);
        (0..3).for_each(|id| upstream.send(response(id)));
        upstream.follow(new);
        upstream.send(response(7));
        assert_eq!(next_id(&mut queued).await, 7);
    }
}
