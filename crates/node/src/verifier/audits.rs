//! Audits a shard on a copy of its tables, so that the replica goes on judging.
//!
//! An audit takes seconds, and must see one cut throughout. The ledger has every cut, so the copy is
//! built from there, on a thread that gets only the cores which verdicts leave idle. A sweep
//! reads its copy and its steps from there too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hopcheck_cluster::message::{Assignment, FromReplica, Question};
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_model::Position;
use tokio::sync::{Semaphore, mpsc};

use super::fetch::Fetcher;
use super::worker::Order;
use crate::process::spawn_in_background;

pub struct Auditor {
    /// Bounds the copies that a verifier holds.
    copies: Arc<Semaphore>,
    orders: mpsc::WeakUnboundedSender<Order>,
    /// Set once the last audit is no longer wanted.
    dropped: Arc<AtomicBool>,
}

/// An audit's answer, unless it has been given up since.
pub struct Audited(FromReplica, Arc<AtomicBool>);

impl Audited {
    pub fn answer(self) -> Option<FromReplica> {
        (!self.1.load(Ordering::Relaxed)).then_some(self.0)
    }
}

impl Auditor {
    pub fn new(copies: Arc<Semaphore>, orders: mpsc::WeakUnboundedSender<Order>) -> Self {
        Self { copies, orders, dropped: Arc::default() }
    }

    /// The leader has one audit out at a time, so this gives up any other.
    pub fn start(
        &mut self,
        fetcher: &Fetcher,
        assignment: Assignment,
        (id, at, question): (u64, Position, Question),
    ) -> std::io::Result<()> {
        self.give_up();
        let (copies, orders, dropped) =
            (self.copies.clone(), self.orders.clone(), self.dropped.clone());
        let fetcher = fetcher.clone().until(dropped.clone());
        let audit = async move {
            let _permit = copies.acquire().await;
            let answer = match &question {
                Question::Sweep(sweep) => (fetcher.sweep(assignment, sweep).await)
                    .map(|response| FromReplica::Respond { id, response: Some(response) }),
                _ => (fetcher.copy(assignment, at).await)
                    .map(|mut copy| copy.handle_question(id, at, &question)),
            };
            let answer = answer.unwrap_or(FromReplica::Respond { id, response: None });
            if let Some(orders) = orders.upgrade() {
                _ = orders.send(Order::Audited(Audited(answer, dropped)));
            }
        };
        spawn_in_background(format!("audit-{}", assignment.shard.0), STACK_BYTES, audit)
    }

    /// A new leader has other questions under the same ids.
    pub fn give_up(&mut self) {
        std::mem::take(&mut self.dropped).store(true, Ordering::Relaxed);
    }
}

impl Drop for Auditor {
    fn drop(&mut self) {
        self.give_up();
    }
}
