//! The administrators' orders, on switches and alerts, that have been dealt with, so that a late copy does nothing.

use crate::blobs::{Blob, Blobs};
use crate::ring::Ring;

pub struct Orders(Ring<bool>);

impl Orders {
    pub fn new(blobs: &Blobs) -> Self {
        Self(Ring::read(blobs, "gate.orders"))
    }

    /// `None` for a new attempt.
    pub fn was_obeyed(&self, attempt: u64) -> Option<bool> {
        self.0.index.get(&attempt).copied()
    }

    /// Returns what to log.
    pub fn insert(&mut self, attempt: u64, is_obeyed: bool) -> Vec<Blob> {
        self.0.insert(attempt, is_obeyed, 1);
        self.0.take_blobs()
    }
}
