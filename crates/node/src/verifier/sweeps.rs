//! Sweeps a shard, on a thread that gives way to verdicts unless that starves it.
//!
//! It works on two snapshots of the replica: where it ends, and where the last one did. The steps
//! between them, which no replica keeps, come from a log node.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use bytes::Bytes;
use hopcheck_cluster::Replica;
use hopcheck_cluster::message::{Assignment, FromReplica, Response};
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_engine::PANICKED;
use hopcheck_faults::sweep::Snapshot;
use hopcheck_model::Position;
use tokio::sync::{Semaphore, mpsc};

use super::fetch::Fetcher;
use super::worker::Order;
use crate::process::{contained, spawn_in_background};

/// A snapshot comes to hold a copy of every page that is written. So after this many steps it is
/// dropped, and the next sweep reads the log instead. While alerts are on, sweeps come sooner.
const MOST_STEPS_KEPT: u64 = 2_000_000;

pub struct Sweeper {
    /// Bounds the sweeps that a verifier makes at once.
    copies: Arc<Semaphore>,
    orders: mpsc::WeakUnboundedSender<Order>,
    /// Set once the last sweep is no longer wanted.
    dropped: Arc<AtomicBool>,
    /// Where the last sweep ended, and where the next will.
    last: Option<Snapshot>,
    next: Option<Snapshot>,
}

/// A sweep's answer, unless it has been given up since.
pub struct SweepEnd(FromReplica, Arc<AtomicBool>);

impl Sweeper {
    pub fn new(copies: Arc<Semaphore>, orders: mpsc::WeakUnboundedSender<Order>) -> Self {
        Self { copies, orders, dropped: Arc::default(), last: None, next: None }
    }

    /// Takes the snapshot for the next sweep.
    pub fn prepare(&mut self, replica: &mut Replica, id: u64, at: Position) -> FromReplica {
        self.give_up();
        self.next = replica.snapshot_at(at).map(|engine| Snapshot { at, engine });
        FromReplica::Respond { id, response: self.next.is_some().then_some(Response::Kept) }
    }

    pub fn handle_progress(&mut self, through: Position) {
        for snapshot in [&mut self.last, &mut self.next] {
            snapshot.take_if(|it| through.0 > it.at.0 + MOST_STEPS_KEPT);
        }
    }

    pub fn handle_end(&mut self, SweepEnd(answer, dropped): SweepEnd) -> Option<FromReplica> {
        (!dropped.load(Ordering::Relaxed)).then(|| {
            self.last = self.next.take();
            answer
        })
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
        let snapshots = self.last.iter().chain(&self.next).map(Snapshot::share).collect();
        let task = async move {
            let _permit = copies.acquire().await;
            let sweeping = fetcher.sweep(assignment, &sweep, snapshots);
            let response = contained(unless_dropped(&dropped, sweeping)).await;
            let response = response.unwrap_or_else(|| Some(Response::Failed(PANICKED.into())));
            if let Some(orders) = orders.upgrade() {
                _ = orders
                    .send(Order::Swept(SweepEnd(FromReplica::Respond { id, response }, dropped)));
            }
        };
        spawn_in_background(format!("sweep-{}", assignment.shard.0), STACK_BYTES, task)
    }

    /// A new leader has other questions under the same ids, and may ask another replica.
    pub fn reset(&mut self) {
        self.give_up();
        (self.last, self.next) = (None, None);
    }

    fn give_up(&mut self) {
        std::mem::take(&mut self.dropped).store(true, Ordering::Relaxed);
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        self.give_up();
    }
}

/// Ends a sweep that was given up when it next yields, since the next one may wait for its permit.
async fn unless_dropped(
    dropped: &AtomicBool,
    sweeping: impl Future<Output = Option<Response>>,
) -> Option<Response> {
    let mut sweeping = pin!(sweeping);
    poll_fn(|context| match dropped.load(Ordering::Relaxed) {
        true => Poll::Ready(None),
        false => sweeping.as_mut().poll(context),
    })
    .await
}
