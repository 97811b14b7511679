//! The way back when a quorum of disks is gone: one stopped node's log, or a backup, becomes the
//! source for all.
//!
//! Both start a new generation. The node gets a term above any that the old history can reach, and
//! an entry that makes the cluster file's log nodes the members. Every node of an older generation
//! then sets its own data aside and copies this one's, so two histories are never mixed.

use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hopcheck_net::{Config, Transport};
use openraft::LogIdOptionExt;

use crate::folder::{Folder, Opened};
use crate::host::{LastJobs, RealHost};
use crate::raft::{Entry, GENERATION_SHIFT, LogId, Members, Payload, Vote, generation, node_id};
use crate::snapshot::Manifest;
use crate::store::Record;
use crate::{Condition, Index, LogError, Machine};

/// What a stopped node's disk holds. Of two logs, the one with the greater value is more complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holdings {
    /// The Raft term of the last entry.
    pub last_term: u64,
    pub last_index: Index,
}

/// A stopped log node's folder, locked against the node starting.
pub struct StoppedNode {
    config: Config,
    folder: Folder,
    opened: Opened,
    /// Dropped after all that holds the host.
    _last_jobs: LastJobs,
}

impl StoppedNode {
    /// Checks the folder as a start of the node would. Must be called inside a tokio runtime.
    pub fn open(config: &Config, name: &str) -> Result<Self, LogError> {
        // Nothing here connects to a peer, so it needs no credential.
        let offline = Transport::new(&Config { tls: None, ..config.clone() }, name)?;
        let (host, last_jobs) = RealHost::start_awaited(offline).map_err(LogError::stopped)?;
        let folder = Folder::lock(config, name, host)?;
        let opened = folder.open(|_| Ok(())).map_err(LogError::disk(folder.root()))?;
        Ok(Self { config: config.clone(), folder, opened, _last_jobs: last_jobs })
    }

    /// Nothing, if the disk has no entry beyond the one that founded the cluster.
    pub fn holdings(&self) -> Option<Holdings> {
        let last = self.opened.contents.last_id().filter(|last| last.index > 0)?;
        Some(Holdings { last_term: last.leader_id.term, last_index: last.index })
    }

    /// Makes this node's log the cluster's. Whatever only other nodes had is given up.
    pub fn recover(&mut self) -> Result<Holdings, LogError> {
        let Some(holdings) = self.holdings() else {
            let name = &self.folder.owner.name;
            return Err(LogError::Refused(format!("`{name}` has no data to recover from")));
        };
        self.choose(Vec::new()).map(|()| holdings)
    }

    /// Makes a backup the cluster's log. The node must have no data. Returns the last index.
    pub fn restore(&mut self, backup: &Path) -> Result<Index, LogError> {
        if self.holdings().is_some() {
            return Err(LogError::Refused(format!(
                "{} holds a log already; move it away to restore a backup in its place",
                self.folder.root().display()
            )));
        }
        let incomplete = || io::Error::other("this is not a complete backup: it has no manifest");
        let check = || {
            backup.join("manifest").exists().then_some(()).ok_or_else(incomplete)?;
            let manifest = Manifest::read_and_check(backup)?;
            Ok((manifest.covers.last.ok_or_else(incomplete)?, manifest))
        };
        let (last, manifest) = check().map_err(LogError::disk(backup))?;
        self.opened
            .snapshots
            .adopt(backup, manifest)
            .map_err(LogError::disk(self.folder.root()))?;
        self.choose(vec![Record::Truncate(0), Record::Purge(last)]).map(|()| last.index)
    }

    /// Gives `machine` the snapshot and every entry since, as they will be committed if this node
    /// is chosen.
    pub fn replay(&self, machine: &mut impl Machine) -> Result<(), LogError> {
        let snapshot = self.opened.snapshots.current();
        let first = snapshot.as_ref().and_then(|it| it.manifest.covers.last).next_index();
        let mut replay = || {
            machine.restore(snapshot.as_ref().map(|it| it.files()).as_deref())?;
            let mut entries = self.opened.contents.entries.range(first..);
            entries.try_for_each(|(index, entry)| match &entry.payload {
                Payload::Data(bytes) => machine.apply(*index, bytes.clone()),
                Payload::Blank | Payload::Members(_) => Ok(()),
            })
        };
        replay().map_err(LogError::disk(self.folder.root()))
    }

    fn choose(&mut self, mut records: Vec<Record>) -> Result<(), LogError> {
        let contents = &mut self.opened.contents;
        records.iter().for_each(|record| drop(contents.apply(record)));
        let last = contents.last_id();
        // The clock puts this above generations that a backup, or a lagging disk, never heard of.
        // Waiting for the next second puts it above one that was chosen a moment ago, too.
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let now_s = now.as_secs() + 1;
        std::thread::sleep(Duration::from_secs(now_s) - now);
        let of_last = last.map_or(0, |last| last.leader_id.term >> GENERATION_SHIFT);
        let generation = now_s.max(generation(contents.head.vote).max(of_last) + 1);
        let vote = Vote::new(generation << GENERATION_SHIFT, node_id(&self.folder.owner.name));
        let id = LogId::new(vote.leader_id, last.next_index());
        let payload = Payload::Members(Members::listed_in(&self.config));
        // The vote is what makes peers start over, so a torn write must lose it first.
        records
            .extend([Record::Entry(Entry { id, payload }), Record::Condition(Condition::Chosen)]);
        records.push(Record::Vote(vote));
        self.opened.segments.append(&records).map_err(LogError::disk(self.folder.root()))
    }
}
