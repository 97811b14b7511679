//! A message or a file must be whole before anything can be done with it. Past the limit one is
//! refused, since uploads that waited for each other would never end.

use std::sync::Arc;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tonic::Status;

use super::pool::{Pool, Share};

pub(crate) const BUSY: &str = "the gateway has too many large requests under way; try again";

/// About what a gateway keeps for a line until it is answered.
const ENTRY_BYTES: usize = 256;
const FREE_ENTRIES: usize = 1024;

/// What has been taken from one request's body. It counts until the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Upload(Arc<Mutex<Share>>);

impl Upload {
    pub(super) fn of(pool: &Arc<Pool>) -> Self {
        Self(Arc::new(Mutex::new(Share::of(pool))))
    }

    /// Sets how much there is, and fails if that is too much.
    pub fn count(&self, bytes: usize) -> Result<(), Status> {
        let mut share = self.0.lock();
        share.set(bytes);
        if share.is_too_much() { Err(Status::unavailable(BUSY)) } else { Ok(()) }
    }

    /// Counts this much more.
    pub(super) fn add(&self, bytes: usize) -> Result<(), Status> {
        let bytes = self.0.lock().bytes() + bytes;
        self.count(bytes)
    }

    /// Counts what so many lines or reports take beside their text. A small request is spared the lock.
    pub fn add_entries(&self, count: usize) -> Result<(), Status> {
        if count > FREE_ENTRIES { self.add(count * ENTRY_BYTES) } else { Ok(()) }
    }

    /// For a body that is a stream of messages: each counts only until the next is asked for.
    pub fn by_message<S: Stream + Unpin>(self, mut messages: S) -> impl Stream<Item = S::Item> {
        let mut has_given = false;
        futures::stream::poll_fn(move |context| {
            if has_given {
                self.0.lock().set(0);
            }
            let polled = messages.poll_next_unpin(context);
            has_given = polled.is_ready();
            polled
        })
    }
}
