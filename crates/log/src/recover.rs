//! The way back when a quorum of disks is gone: one stopped node's log, or a backup, becomes the
//! source for all.
//!
//! Both begin a new history. The node gets a term above any that the old history can reach, and
//! an entry that makes the cluster file's log nodes the members. Those nodes then set their own
//! data aside and copy this one's, unless they have gone on since: see [`History::is_replaced`].

use std::io;
use std::path::Path;
use std::sync::Arc;

use hopcheck_net::{Config, Transport};
use openraft::LogIdOptionExt;

use crate::folder::{Folder, Opened};
use crate::host::{LastJobs, RealHost};
use crate::raft::{Entry, GENERATION_SHIFT, LogId, Members, Payload, Vote, generation, node_id};
use crate::snapshot::Manifest;
use crate::store::Record;
use crate::{Condition, History, Host, Index, LogError, Machine};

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
    _last_jobs: Option<LastJobs>,
}

impl StoppedNode {
    /// Checks the folder as a start of the node would. Must be called inside a tokio runtime.
    pub fn open(config: &Config, name: &str) -> Result<Self, LogError> {
        // Nothing here connects to a peer, so it needs no credential.
        let offline = Transport::new(&Config { tls: None, ..config.clone() }, name)?;
        let (host, last_jobs) = RealHost::start_awaited(offline).map_err(LogError::stopped)?;
        let mut node = Self::open_on(host, config, name)?;
        node._last_jobs = Some(last_jobs);
        Ok(node)
    }

    /// Like [`Self::open`], on a simulated host.
    pub fn open_on(host: Arc<dyn Host>, config: &Config, name: &str) -> Result<Self, LogError> {
        let folder = Folder::lock(config, name, host)?;
        let opened = folder.open(|_| Ok(())).map_err(LogError::disk(folder.root()))?;
        Ok(Self { config: config.clone(), folder, opened, _last_jobs: None })
    }

    /// Nothing, if the disk has no entry beyond the one that founded the cluster.
    pub fn holdings(&self) -> Option<Holdings> {
        let last = self.opened.contents.last_id().filter(|last| last.index > 0)?;
        Some(Holdings { last_term: last.leader_id.term, last_index: last.index })
    }

    /// Which log the disk is of, if that is known.
    pub fn history(&self) -> Option<History> {
        self.opened.contents.history()
    }

    /// The names of the voters, as far as this disk knows.
    pub fn voters(&self) -> Vec<String> {
        let snapshot = self.opened.snapshots.current();
        let in_snapshot = snapshot.as_ref().map(|it| &it.manifest.covers.members);
        let members = self.opened.contents.members().or(in_snapshot);
        members.map(|it| it.names(|id| it.voter_ids().any(|voter| voter == id))).unwrap_or_default()
    }

    /// Makes this node's log the cluster's. Whatever only other nodes had is given up.
    pub fn recover(&mut self) -> Result<Holdings, LogError> {
        let Some(holdings) = self.holdings() else {
            let name = &self.folder.owner.name;
            return Err(LogError::Refused(format!("`{name}` has no data to recover from")));
        };
        self.choose(self.next_history(self.opened.contents.last_id(), true)).map(|()| holdings)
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
        let history = self.next_history(Some(last), false);
        // If this is cut short, the backup must not pass for part of what the folder was in before.
        self.write(&[Record::Condition(Condition::Blank), Record::History(history)])?;
        self.opened
            .snapshots
            .adopt(backup, manifest)
            .map_err(LogError::disk(self.folder.root()))?;
        self.write(&[Record::Truncate(0), Record::Purge(last)])?;
        self.folder.note_restore(history).map_err(LogError::disk(self.folder.root()))?;
        self.choose(history).map(|()| last.index)
    }

    /// Gives `machine` the snapshot and every entry since, as they will be committed if this node
    /// is chosen.
    pub fn replay(&self, machine: &mut impl Machine) -> Result<(), LogError> {
        let snapshot = self.opened.snapshots.current();
        let mut replay = || {
            machine.restore(snapshot.as_ref().map(|it| it.files()).as_deref())?;
            self.opened.unapplied().try_for_each(|(index, it)| machine.apply(index, it.clone()))
        };
        replay().map_err(LogError::disk(self.folder.root()))
    }

    /// The clock puts it above generations that a backup, or a lagging disk, never heard of.
    fn next_history(&self, last: Option<LogId>, is_recovery: bool) -> History {
        let of_last = last.map_or(0, |last| last.leader_id.term >> GENERATION_SHIFT);
        let known = generation(self.opened.contents.head.vote).max(of_last);
        let began_us = self.folder.host.unix_us();
        let generation = (began_us / 1_000_000 + 1).max(known + 1);
        History { generation, began_us, is_recovery, author: node_id(&self.folder.owner.name) }
    }

    fn choose(&mut self, history: History) -> Result<(), LogError> {
        let vote = Vote::new(history.generation << GENERATION_SHIFT, history.author);
        let id = LogId::new(vote.leader_id, self.opened.contents.last_id().next_index());
        let payload = Payload::Members(Members::listed_in(&self.config));
        // The vote is what makes peers start over, so a torn write must lose it first.
        self.write(&[
            Record::History(history),
            Record::Entry(Entry { id, payload }),
            Record::Condition(Condition::Chosen),
            Record::Vote(vote),
        ])
    }

    fn write(&mut self, records: &[Record]) -> Result<(), LogError> {
        records.iter().for_each(|record| drop(self.opened.contents.apply(record)));
        self.opened.segments.append(records).map_err(LogError::disk(self.folder.root()))
    }
}
