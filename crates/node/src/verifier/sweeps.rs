//! Sweeps a shard, on a thread that gets only the cores which verdicts leave idle.
//!
//! A sweep replays the steps since the last one, which no replica keeps. So it reads those, and the
//! tables from before them, from a log node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use hopcheck_cluster::message::{Assignment, FromReplica};
use hopcheck_cluster::reads::STACK_BYTES;
use tokio::sync::{Semaphore, mpsc};

use super::fetch::Fetcher;
use super::worker::Order;
use crate::process::spawn_in_background;

pub struct Sweeper {
    /// Bounds the copies of tables that a verifier holds.
    copies: Arc<Semaphore>,
    orders: mpsc::WeakUnboundedSender<Order>,
    /// Set once the last sweep is no longer wanted.
    dropped: Arc<AtomicBool>,
}

/// A sweep's answer, unless it has been given up since.
pub struct SweepEnd(FromReplica, Arc<AtomicBool>);

impl SweepEnd {
    pub fn answer(self) -> Option<FromReplica> {
        (!self.1.load(Ordering::Relaxed)).then_some(self.0)
    }
}

impl Sweeper {
    pub fn new(copies: Arc<Semaphore>, orders: mpsc::WeakUnboundedSender<Order>) -> Self {
        Self { copies, orders, dropped: Arc::default() }
    }

    /// The leader has one sweep out at a time, so this gives up any other.
    pub fn start(
        &mut self,
        fetcher: &Fetcher,
        assignment: Assignment,
        id: u64,
        sweep: Bytes,
    ) -> std::io::Result<()> {
        self.give_up();
        let (copies, orders, dropped) =
            (self.copies.clone(), self.orders.clone(), self.dropped.clone());
        let fetcher = fetcher.clone().until(dropped.clone());
        let task = async move {
            let _permit = copies.acquire().await;
            let response = fetcher.sweep(assignment, &sweep).await;
            if let Some(orders) = orders.upgrade() {
                _ = orders
                    .send(Order::Swept(SweepEnd(FromReplica::Respond { id, response }, dropped)));
            }
        };
        spawn_in_background(format!("sweep-{}", assignment.shard.0), STACK_BYTES, task)
    }

    /// A new leader has other questions under the same ids.
    pub fn give_up(&mut self) {
        std::mem::take(&mut self.dropped).store(true, Ordering::Relaxed);
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        self.give_up();
    }
}
