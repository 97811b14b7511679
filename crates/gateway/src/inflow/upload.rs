//! A message or a file must be whole before anything can be done with it. Past the limit one is
//! refused, since uploads that waited for each other would never end. So is one that has stalled
//! while others are refused, or whose answers have.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::pool::{Pool, Share};

pub(crate) const BUSY: &str = "the gateway has too many large requests under way; try again";

/// About what a gateway keeps for a line until it is answered.
const ENTRY_BYTES: usize = 256;
const FREE_ENTRIES: usize = 1024;
/// An upload has stalled if it keeps its reader waiting this long for so many more bytes.
pub(super) const STALL: Duration = Duration::from_secs(5);
const STALL_BYTES: usize = 64 << 10;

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
        if share.is_too_much() {
            share.note_refusal();
            return Err(Status::unavailable(BUSY));
        }
        Ok(())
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

    /// For the answers to a file, which counts until they are read. Nothing polls the stream of a client
    /// that has stopped reading, so a task has to watch for that.
    pub fn until_read<T: Send + 'static>(
        self,
        answers: impl Stream<Item = Result<T, Status>> + Send + 'static,
    ) -> impl Stream<Item = Result<T, Status>> + Send {
        let (sender, receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let stalled = tokio::select! {
                passed = self.pass_on(answers, &sender) => passed.err(),
                () = sender.closed() => None,
            };
            if let Some(failure) = stalled {
                drop(sender.send(Err(failure)).await);
            }
        });
        ReceiverStream::new(receiver)
    }

    async fn pass_on<T>(
        self,
        answers: impl Stream<Item = T>,
        sender: &mpsc::Sender<T>,
    ) -> Result<(), Status> {
        let mut answers = pin!(answers);
        loop {
            let mut watch = StallWatch::default();
            let stall = poll_fn(|context| match watch.check(&self, context) {
                Ok(()) => Poll::Pending,
                Err(failure) => Poll::Ready(failure),
            });
            let room = tokio::select! {
                biased;
                room = sender.reserve() => room,
                failure = stall => return Err(failure),
            };
            let (Ok(room), Some(answer)) = (room, answers.next().await) else { return Ok(()) };
            room.send(answer);
        }
    }
}

/// Watches one upload for a stall.
#[derive(Default)]
pub(crate) struct StallWatch(Option<Stall>);

struct Stall {
    end: Pin<Box<Sleep>>,
    /// The upload's size, and the pool's refusals, when it began.
    bytes: usize,
    refusals: usize,
}

impl StallWatch {
    /// Call this whenever the reader has to wait. It fails if the upload is to give its room back.
    pub fn check(&mut self, upload: &Upload, context: &mut Context) -> Result<(), Status> {
        let (bytes, refusals) = {
            let share = upload.0.lock();
            (share.bytes(), share.refusals_beside())
        };
        self.0.take_if(|it| refusals.is_none() || it.bytes.abs_diff(bytes) >= STALL_BYTES);
        let Some(refusals) = refusals else { return Ok(()) };
        loop {
            let stall = self.0.get_or_insert_with(|| Stall {
                end: Box::pin(sleep(STALL)),
                bytes,
                refusals,
            });
            if stall.end.as_mut().poll(context).is_pending() {
                return Ok(());
            } else if stall.refusals != refusals {
                return Err(Status::unavailable(BUSY));
            }
            self.0 = None;
        }
    }
}
