//! A node's votes and entries: in memory for reading, and in segment files for durability.

mod contents;
pub(crate) mod frame;
mod lineage;
mod overwritten;
mod scan;
mod segments;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub use contents::Condition;
pub(crate) use contents::{Contents, Head, Record};
pub(crate) use lineage::{Digest, Tenure};
use openraft::alias::EntryOf;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{LogIdOptionExt, RaftLogReader};
pub use overwritten::overwritten_in;
use parking_lot::{Mutex, MutexGuard};
pub(crate) use scan::{Scan, is_intact};
pub(crate) use segments::{Extent, Segments, numbered, numbers};
use tokio::sync::{mpsc, oneshot};
use writer::{Health, Submission, Writer};

use crate::delays::Delays;
use crate::folder::Folder;
use crate::host::{Lane, SharedHost};
use crate::raft::{Entry, LogId, Types, Vote};

/// What one request to a follower carries at most, unless a single entry is larger.
const REQUEST_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct Store {
    host: SharedHost,
    contents: Arc<Mutex<Contents>>,
    /// Bounded by its users: the leader's proposals and each stream of appends have a window.
    queue: mpsc::UnboundedSender<Submission>,
    health: Arc<Health>,
    synced: Arc<Mutex<Synced>>,
    /// Locked only on the writing thread, or between its jobs.
    segments: Arc<Mutex<Segments>>,
}

/// What a restart would find.
#[derive(Clone, Copy)]
pub(crate) struct Synced {
    pub head: Head,
    pub last: Option<LogId>,
}

impl Synced {
    fn of(contents: &Contents) -> Self {
        Self { head: contents.head, last: contents.last_id() }
    }
}

impl Store {
    /// The future does the writing, and must be run for as long as the store is used.
    pub fn new(
        folder: &Folder,
        segments: Segments,
        contents: Contents,
    ) -> (Self, impl Future<Output = io::Result<()>> + use<>) {
        let (queue, queued) = mpsc::unbounded_channel();
        let health = Arc::<Health>::default();
        let mut synced = Synced::of(&contents);
        // On a full disk, the last vote that was read may not be stored until the next write.
        synced.head.vote = synced.head.vote.filter(|_| segments.is_settled());
        let (synced, segments) = (Arc::new(Mutex::new(synced)), Arc::new(Mutex::new(segments)));
        let writing = Writer::new(folder.clone(), segments.clone(), health.clone()).run(queued);
        let contents = Arc::new(Mutex::new(contents));
        (Self { host: folder.host.clone(), contents, queue, health, synced, segments }, writing)
    }

    /// See [`Segments::extents`].
    pub async fn extents(&self) -> io::Result<Vec<(Extent, bool)>> {
        let segments = self.segments.clone();
        self.host.offload(Lane::Write, move || Ok(segments.lock().extents())).await
    }

    /// Makes all durable, for a clean stop.
    pub async fn close(&self) -> io::Result<()> {
        self.write(Vec::new()).await?;
        let segments = self.segments.clone();
        self.host.offload(Lane::Write, move || segments.lock().note_end()).await
    }

    /// Includes what is not durable yet.
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock()
    }

    /// It has all that the node has acknowledged.
    pub fn synced(&self) -> Synced {
        *self.synced.lock()
    }

    pub fn is_disk_full(&self) -> bool {
        self.health.is_full.load(Ordering::Relaxed)
    }

    pub fn delays(&self) -> &Delays {
        &self.health.delays
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.health.is_stalled()
    }

    /// Applies `records` now, and resolves once they and all before them are durable.
    pub fn write(&self, records: Vec<Record>) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, durable) = oneshot::channel();
        self.submit(records, move || _ = done.send(()));
        async { durable.await.map_err(|_| io::Error::other("the log can no longer be written")) }
    }

    fn submit(&self, records: Vec<Record>, durable: impl FnOnce() + Send + 'static) {
        let mut contents = self.contents.lock();
        let mut overwritten = Vec::new();
        for record in &records {
            overwritten.extend(overwritten::doomed_by(record, &contents));
            let dropped = contents.apply(record);
            if !dropped.is_empty() {
                self.host.run(Lane::Background, Box::new(move || drop(dropped)));
            }
        }
        let (synced, then) = (self.synced.clone(), Synced::of(&contents));
        let durable = move || {
            *synced.lock() = then;
            durable();
        };
        // If the writer has failed, the node is stopping, and nothing more is acknowledged.
        _ = self.queue.send(Submission { overwritten, records, durable: Box::new(durable) });
    }

    /// As many as one message carries. There are none if this log lacks that entry.
    pub fn entries_after(&self, id: LogId) -> Vec<Entry> {
        let contents = self.contents();
        if contents.has(id) { contents.read(id.index + 1.., REQUEST_BYTES) } else { Vec::new() }
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.contents().read(range, u64::MAX))
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.contents().read(start..end, REQUEST_BYTES))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().head.vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        Ok(LogState { last_purged_log_id: contents.head.purged, last_log_id: contents.last_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(vec![Record::Vote(*vote)]).await
    }

    /// Not waited for, nor given back to Raft at a start. It only serves to show a fork.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let leader = self.contents().head.vote.map(|vote| vote.leader_id);
        if let Some(id) = committed.filter(|id| Some(id.leader_id) == leader) {
            self.submit(vec![Record::Committed(id)], || {});
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let records = entries.into_iter().map(|entry| Record::Entry(entry.into())).collect();
        self.submit(records, || callback.io_completed(Ok(())));
        Ok(())
    }

    /// Not waited for: records keep their order, so it is durable before any later entry is.
    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.submit(vec![Record::Truncate(last.next_index())], || {});
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.submit(vec![Record::Purge(last)], || {});
        Ok(())
    }
}
