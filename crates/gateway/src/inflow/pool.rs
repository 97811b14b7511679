//! A count of bytes that many holders add to, each with a little for free.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub(super) struct Pool {
    used: AtomicUsize,
    /// How often a share has been too much.
    refusals: AtomicUsize,
    limit: usize,
    /// What each share may have without it being counted.
    free: usize,
}

impl Pool {
    pub fn new(limit: usize, free: usize) -> Arc<Self> {
        Arc::new(Self { used: 0.into(), refusals: 0.into(), limit, free })
    }

    pub fn used_bytes(&self) -> usize {
        self.used.load(Relaxed)
    }
}

pub(super) struct Share {
    pool: Arc<Pool>,
    bytes: usize,
}

impl Share {
    pub fn of(pool: &Arc<Pool>) -> Self {
        Self { pool: pool.clone(), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        let old = std::mem::replace(&mut self.bytes, bytes);
        let [old, new] = [old, bytes].map(|it| it.saturating_sub(self.pool.free));
        if old != new {
            self.pool.used.fetch_add(new.wrapping_sub(old), Relaxed);
        }
    }

    pub fn note_refusal(&self) {
        self.pool.refusals.fetch_add(1, Relaxed);
    }

    /// The pool's count of refusals, if this share takes any of its room.
    pub fn refusals_beside(&self) -> Option<usize> {
        (self.bytes > self.pool.free).then(|| self.pool.refusals.load(Relaxed))
    }

    pub fn is_too_much(&self) -> bool {
        self.bytes > self.pool.free && self.pool.used_bytes() > self.pool.limit
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}
