//! Builds a new replica beside one that is [wasteful](Replica::is_wasteful), which serves until that is ready.

use std::sync::Arc;

use hopcheck_cluster::Replica;
use hopcheck_cluster::message::Assignment;
use hopcheck_cluster::reads::STACK_BYTES;
use tokio::sync::Semaphore;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::fetch::Fetcher;
use crate::process::{contained, spawn_in_background};

pub struct Successor {
    assignment: Assignment,
    fetcher: Fetcher,
    builders: Arc<Semaphore>,
    coming: Option<oneshot::Receiver<Replica>>,
}

impl Successor {
    pub fn new(assignment: Assignment, fetcher: Fetcher, builders: Arc<Semaphore>) -> Self {
        Self { assignment, fetcher, builders, coming: None }
    }

    /// Says whether the replica has been replaced. The new one has yet to follow the leader.
    pub fn poll(&mut self, replica: &mut Replica) -> bool {
        match self.coming.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Err(TryRecvError::Empty)) => false,
            Some(ended) => {
                self.coming = None;
                ended.map(|new| *replica = new).is_ok()
            }
            None => {
                self.coming = replica.is_wasteful().then(|| self.start());
                false
            }
        }
    }

    /// If that fails, the old one goes on, and asks again.
    fn start(&self) -> oneshot::Receiver<Replica> {
        let (assignment, fetcher, builders) =
            (self.assignment, self.fetcher.clone(), self.builders.clone());
        let (give, coming) = oneshot::channel();
        let task = async move {
            let _permit = builders.acquire().await;
            if let Some(new) = contained(fetcher.build(assignment)).await.flatten() {
                drop(give.send(new));
            }
        };
        let shard = assignment.shard.0;
        tracing::info!(
            shard,
            "a replica is built again, to give up tables or names that it no longer needs"
        );
        drop(spawn_in_background(format!("build-{shard}"), STACK_BYTES, task));
        coming
    }
}
