//! The way back when a quorum of disks is gone: one stopped node's log, or a backup, becomes the
//! source for all.
//!
//! Both begin a new history. The node gets a term above any that the old history can reach, and
//! an entry that makes the cluster file's log nodes the members. Once their own files name the new
//! history, those nodes set their data aside and copy this one's.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_net::{Config, Transport};
use openraft::LogIdOptionExt;

use crate::chosen::{has_begun, store_given_up};
use crate::error::damaged;
use crate::folder::{Folder, Opened};
use crate::host::{LastJobs, RealHost};
use crate::raft::{Entry, GENERATION_SHIFT, LogId, Members, Payload, Vote, generation, node_id};
use crate::snapshot::Manifest;
use crate::store::{Contents, Record, Scan, numbered, numbers};
use crate::{Condition, History, Host, Index, LogError, Machine, backup};

/// What a stopped node's disk holds. Of two logs, the one with the greater value is more complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holdings {
    /// The Raft term of the last entry.
    pub last_term: u64,
    pub last_index: Index,
}

/// What the operator says of a new history.
#[derive(Clone, Default)]
pub struct Choice {
    /// The nodes that it may begin without, if they are a minority.
    pub gone: Vec<String>,
    /// Whether it is a copy for practice, which stops no node of the real log. Left open, a recovery
    /// is what its disk was.
    pub is_drill: Option<bool>,
    /// The machine's first entry in it.
    pub first: Option<Bytes>,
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

    /// Nothing, if the disk has no entry beyond the one that founded the cluster. A restore or a
    /// recovery adds nothing until its log has begun, so that it can be run again.
    pub fn holdings(&self) -> Option<Holdings> {
        let contents = &self.opened.contents;
        let last = match self.unbegun() {
            None => contents.last_id(),
            Some(History { is_recovery: false, .. }) => None,
            Some(_) => {
                let is_of_a_leader =
                    |id: &LogId| !id.leader_id.term.is_multiple_of(1 << GENERATION_SHIFT);
                let mut ids = contents.entries.values().rev().map(|entry| entry.id);
                ids.find(is_of_a_leader).or(contents.head.purged)
            }
        };
        let last = last.filter(|last| last.index > 0)?;
        Some(Holdings { last_term: last.leader_id.term, last_index: last.index })
    }

    /// The history that this disk was chosen as the source of, if that has had no leader.
    fn unbegun(&self) -> Option<History> {
        let (contents, history) = (&self.opened.contents, self.history()?);
        // A recovery's write may have been torn before its mark.
        let is_chosen = contents.head.condition == Condition::Chosen
            || history.is_recovery && history.generation != generation(contents.head.vote);
        Some(history).filter(|it| is_chosen && !has_begun(contents.last_id(), *it))
    }

    /// Whether [`Self::holdings`] can be compared with those of a disk of this history.
    pub fn can_compare_with(&self, other: History) -> bool {
        let is_source = |it: Holdings| it.last_term >> GENERATION_SHIFT == other.generation;
        self.history().is_none_or(|own| own == other)
            || self.unbegun().is_some() && self.holdings().is_none_or(is_source)
    }

    /// Which log the disk is of, if that is known.
    pub fn history(&self) -> Option<History> {
        self.opened.contents.history()
    }

    fn members(&self) -> Members {
        let in_snapshot = || Some(self.opened.snapshots.current()?.manifest.covers.members.clone());
        let logged = self.opened.contents.members().map(|(_, members)| members.clone());
        logged.or_else(in_snapshot).unwrap_or_default()
    }

    /// The names of the voters, as far as this disk knows.
    pub fn voters(&self) -> Vec<String> {
        let members = self.members();
        members.names(|id| members.voter_ids().any(|voter| voter == id))
    }

    /// Whether the cluster file has none of its log's addresses, so that the folder may be a copy.
    pub fn is_elsewhere(&self) -> bool {
        let logged = self.members().addresses();
        !logged.is_empty() && logged.is_disjoint(&Members::listed_in(&self.config).addresses())
    }

    /// Makes this node's log the cluster's. Whatever only other nodes had is given up.
    pub fn recover(&mut self, choice: Choice) -> Result<Holdings, LogError> {
        let Some(holdings) = self.holdings() else {
            let name = &self.folder.owner.name;
            return Err(LogError::Refused(format!("`{name}` has no data to recover from")));
        };
        let history = self.next_history(self.opened.contents.last_id(), true, &choice);
        self.choose(history, choice).map(|()| holdings)
    }

    /// Makes a backup the cluster's log. The node must have no data. Returns the backup's last index.
    pub fn restore(&mut self, backup: &Path, choice: Choice) -> Result<Index, LogError> {
        if self.holdings().is_some() {
            return Err(LogError::Refused(format!(
                "{} holds a log already; move it away to restore a backup in its place",
                self.folder.root().display()
            )));
        }
        let (last, manifest) = backup::open(backup, Manifest::read_and_check)?;
        let history = self.next_history(Some(last), false, &choice);
        if self.unbegun().is_some() {
            let emptied = self.folder.set_aside().and_then(|()| self.folder.open(|_| Ok(())));
            self.opened = emptied.map_err(LogError::disk(self.folder.root()))?;
        }
        // If this is cut short, the backup must not pass for part of what the folder was in before.
        self.write(&[Record::Condition(Condition::Blank), Record::History(history)])?;
        self.opened
            .snapshots
            .adopt(backup, manifest)
            .map_err(LogError::disk(self.folder.root()))?;
        self.write(&[Record::Truncate(0), Record::Purge(last)])?;
        self.choose(history, choice).map(|()| last.index)
    }

    /// Gives `machine` the snapshot and every entry since, as they will be committed if this node
    /// is chosen.
    pub fn replay(&self, machine: &mut impl Machine) -> Result<(), LogError> {
        let snapshot = self.opened.snapshots.current();
        let snapshot = snapshot.as_ref().map(|it| (&*it.place.path, &it.manifest));
        replay(snapshot, &self.opened.contents, machine).map_err(LogError::disk(self.folder.root()))
    }

    /// The clock puts it above generations that a backup, or a lagging disk, never heard of.
    fn next_history(&self, last: Option<LogId>, is_recovery: bool, choice: &Choice) -> History {
        const SECOND_US: u64 = 1_000_000;
        let of_last = last.map_or(0, |last| last.leader_id.term >> GENERATION_SHIFT);
        let of_disk = self.history().map_or(0, |it| it.generation);
        let known = generation(self.opened.contents.head.vote).max(of_last).max(of_disk);
        let now_us = self.folder.host.unix_us();
        // Even a clock that is behind tells two restores apart, by its fraction of a second.
        let replaced = self.config.log_id.get().max(self.history().map(History::id));
        let ahead = replaced.filter(|id| id.0 >= now_us);
        let began_us =
            ahead.map_or(now_us, |id| id.0.saturating_add(SECOND_US + now_us % SECOND_US));
        let generation = (began_us / SECOND_US + 1).max(known + 1);
        let was_drill = is_recovery && self.history().is_some_and(History::is_drill);
        let author = match choice.is_drill.unwrap_or(was_drill) {
            true => History::DRILL,
            false => node_id(&self.folder.owner.name),
        };
        History { generation, began_us, is_recovery, author }
    }

    fn choose(
        &mut self,
        history: History,
        Choice { gone, first, .. }: Choice,
    ) -> Result<(), LogError> {
        store_given_up(&self.folder, history, &gone.iter().map(|name| node_id(name)).collect())
            .map_err(LogError::disk(self.folder.root()))?;
        let vote = Vote::new(history.first_term(), node_id(&self.folder.owner.name));
        let members = Payload::Members(Members::listed_in(&self.config));
        let payloads = [members].into_iter().chain(first.map(Payload::Data));
        let ids = (self.opened.contents.last_id().next_index()..)
            .map(|index| LogId::new(vote.leader_id, index));
        let mut records = vec![Record::History(history)];
        records.extend(payloads.zip(ids).map(|(payload, id)| Record::Entry(Entry { id, payload })));
        // A restore with no vote counts as cut short, so a torn write must lose that first.
        records.extend([Record::Condition(Condition::Chosen), Record::Vote(vote)]);
        self.write(&records)
    }

    fn write(&mut self, records: &[Record]) -> Result<(), LogError> {
        records.iter().for_each(|record| drop(self.opened.contents.apply(record)));
        self.opened.segments.append(records).map_err(LogError::disk(self.folder.root()))
    }
}

/// Gives `machine` all that a log's folder holds, committed or not, and changes nothing there. The
/// folder is one that was set aside, or the `log` folder of a node that doesn't run.
pub fn replay_folder(folder: &Path, machine: &mut impl Machine) -> Result<(), LogError> {
    let mut read = || {
        let Scan { contents, is_damaged, .. } = Scan::of(&folder.join("segments"), |_| Ok(()))?;
        let snapshots = folder.join("snapshots");
        let latest = numbers(&snapshots)?.pop().map(|number| numbered(&snapshots, number));
        let manifest = latest.as_deref().map(Manifest::read_and_check).transpose()?;
        let covered = manifest.as_ref().and_then(|it| it.covers.last);
        let has_gap = contents.fit_to(covered).contains(&Record::Condition(Condition::Damaged));
        if is_damaged || has_gap || contents.head.purged > covered {
            return Err(damaged("this copy of the log is damaged; try another node's"));
        }
        replay(latest.as_deref().zip(manifest.as_ref()), &contents, machine)
    };
    read().map_err(LogError::disk(folder))
}

fn replay(
    snapshot: Option<(&Path, &Manifest)>,
    contents: &Contents,
    machine: &mut impl Machine,
) -> io::Result<()> {
    machine.restore(snapshot.map(|(folder, _)| folder.join("files")).as_deref())?;
    let covered = snapshot.and_then(|(_, manifest)| manifest.covers.last);
    contents.data_after(covered).try_for_each(|(index, bytes)| machine.apply(index, bytes.clone()))
}
