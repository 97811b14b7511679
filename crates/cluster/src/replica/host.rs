//! What a replica gets from its shell, and how results come back to it from the pool.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_pool::{Pool, Ticket};
use parking_lot::Mutex;

use super::Room;

/// The time since any fixed moment.
pub type Clock = fn() -> Duration;

#[derive(Clone)]
pub struct Host {
    pub pool: Pool,
    pub room: Room,
    /// It times steps, for operators and to tell which are slow. No verdict depends on it.
    pub clock: Clock,
    /// Called on any thread, once [`Replica::poll_pool`](super::Replica::poll_pool) has something to do.
    pub wake: Arc<dyn Fn() + Send + Sync>,
}

/// Work in the pool, which is cancelled when this is dropped.
pub struct Job(pub Ticket);

impl Drop for Job {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

pub struct Mailbox<T> {
    results: Mutex<Vec<T>>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl<T> Mailbox<T> {
    pub fn new(host: &Host) -> Arc<Self> {
        Arc::new(Self { results: Mutex::default(), wake: host.wake.clone() })
    }

    pub fn post(&self, result: T) {
        self.results.lock().push(result);
        (self.wake)();
    }

    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.results.lock())
    }
}
