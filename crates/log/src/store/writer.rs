//! Group commit: whatever records are queued go to disk in one write and one sync.
//!
//! A full disk holds the queue, and so every acknowledgement, until there is room. Any other
//! failure stops the node, since a sync that failed once says nothing when it is tried again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::contents::Record;
use super::overwritten;
use super::segments::{Segment, Segments};
use crate::delays::{Delays, STALL};
use crate::folder::Folder;
use crate::host::{Lane, is_disk_full};
use crate::raft::Entry;

const WRITE_BYTES: u64 = 8 << 20;
const RETRY: Duration = Duration::from_millis(100);
/// How long a note of what is committed waits to share the next write. Under load, a sync of its own
/// would hold up entries.
const LINGER: Duration = Duration::from_millis(10);
/// Zeroing doubles the bytes written. It pays for small writes, not for a bulk load.
const BULK_FILL: Duration = Duration::from_millis(250);

/// Records, and what to call once they and all before them are durable.
pub(super) struct Submission {
    /// What they drop, which is set aside first.
    pub overwritten: Vec<Entry>,
    pub records: Vec<Record>,
    pub durable: Box<dyn FnOnce() + Send>,
}

/// How the writing goes.
#[derive(Default)]
pub(super) struct Health {
    pub is_full: AtomicBool,
    pub delays: Delays,
    writing_since: Mutex<Option<Instant>>,
}

impl Health {
    pub fn is_stalled(&self) -> bool {
        self.writing_since.lock().is_some_and(|since| since.elapsed() > STALL)
    }
}

pub(super) struct Writer {
    folder: Folder,
    segments: Arc<Mutex<Segments>>,
    health: Arc<Health>,
    spare: Option<BoxFuture<'static, io::Result<Segment>>>,
    rolled_at: Instant,
}

impl Writer {
    pub fn new(folder: Folder, segments: Arc<Mutex<Segments>>, health: Arc<Health>) -> Self {
        Self { folder, segments, health, spare: None, rolled_at: Instant::now() }
    }

    pub async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Submission>) -> io::Result<()> {
        while let Some(first) = queue.recv().await {
            let (mut records, mut callbacks, mut bytes) = (Vec::new(), Vec::new(), 0);
            let mut next = Some(first);
            while let Some(submission) = next {
                if !submission.overwritten.is_empty() {
                    self.set_aside(submission.overwritten.into()).await?;
                }
                bytes += submission.records.iter().map(weight_bytes).sum::<u64>();
                records.extend(submission.records);
                callbacks.push(submission.durable);
                next = if bytes < WRITE_BYTES { queue.try_recv().ok() } else { None };
                let is_note = |record: &Record| matches!(record, Record::Committed(_));
                if next.is_none() && !records.is_empty() && records.iter().all(is_note) {
                    next = timeout(LINGER, queue.recv()).await.ok().flatten();
                }
            }
            let records: Arc<[Record]> = records.into();
            self.persist(|| {
                let records = records.clone();
                move |segments: &mut Segments| segments.append(&records)
            })
            .await?;
            callbacks.into_iter().for_each(|durable| durable());
            self.make_room().await?;
        }
        Ok(())
    }

    async fn set_aside(&mut self, entries: Arc<[Entry]>) -> io::Result<()> {
        tracing::info!(
            count = entries.len(),
            "a later leader overwrites entries, which are set aside"
        );
        let folder = self.folder.clone();
        self.persist(|| {
            let (folder, entries) = (folder.clone(), entries.clone());
            move |_: &mut Segments| overwritten::keep(&folder, &entries)
        })
        .await
    }

    async fn make_room(&mut self) -> io::Result<()> {
        let size = self.folder.segment_bytes;
        let (filled, number) = {
            let segments = self.segments.lock();
            (segments.live_bytes(), segments.next_number())
        };
        if filled >= size {
            *self.health.writing_since.lock() = Some(Instant::now());
            let spare = OptionFuture::from(self.spare.take()).await;
            let mut spare = spare.and_then(Result::ok);
            self.persist(|| {
                let spare = spare.take();
                move |segments: &mut Segments| segments.roll(spare)
            })
            .await?;
            self.rolled_at = Instant::now();
        } else if (size / 2..size * 3 / 4).contains(&filled)
            && self.spare.is_none()
            && self.rolled_at.elapsed() > BULK_FILL
        {
            let folder = self.folder.clone();
            let create = move || Segment::create(&folder, number, size);
            self.spare = Some(self.folder.host.offload(Lane::Background, create));
        }
        Ok(())
    }

    /// Runs an attempt on the writing thread, again and again while the disk is full.
    async fn persist<F>(&mut self, mut attempt: impl FnMut() -> F) -> io::Result<()>
    where
        F: FnOnce(&mut Segments) -> io::Result<()> + Send + 'static,
    {
        loop {
            let (segments, attempt) = (self.segments.clone(), attempt());
            let work = move || attempt(&mut segments.lock());
            *self.health.writing_since.lock() = Some(Instant::now());
            let result = self.folder.host.offload(Lane::Write, work).await;
            self.health.writing_since.lock().take().inspect(|it| self.health.delays.note(*it));
            let is_full = result.as_ref().is_err_and(is_disk_full);
            match (self.health.is_full.swap(is_full, Ordering::Relaxed), is_full) {
                (false, true) => tracing::error!("the disk is full; waiting for room"),
                (true, false) => tracing::info!("the disk has room again"),
                _ => {}
            }
            if !is_full {
                return result;
            }
            sleep(RETRY).await;
        }
    }
}

fn weight_bytes(record: &Record) -> u64 {
    match record {
        Record::Entry(entry) => entry.weight_bytes(),
        _ => 0,
    }
}
