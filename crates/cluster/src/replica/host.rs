//! What a replica gets from its shell, and how results come back to it from the pool.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_pool::Pool;
use parking_lot::Mutex;

/// The time since any fixed moment.
pub type Clock = fn() -> Duration;

#[derive(Clone)]
pub struct Host {
    pub pool: Pool,
    /// It only times steps, for operators.
    pub clock: Clock,
    /// Called on any thread, once [`Replica::poll_pool`](super::Replica::poll_pool) has something to do.
    pub wake: Arc<dyn Fn() + Send + Sync>,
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
