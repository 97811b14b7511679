//! What a log node keeps, and the records that change it, both live and when read back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use bytes::Bytes;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::lineage::{Lineage, Tenure};
use crate::History;
use crate::raft::{Entry, LogId, Members, Payload, Vote, generation};

/// What a node knows about its own disk. It can never know that the disk is not an old copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It was empty, and hasn't caught up since.
    #[default]
    Blank,
    /// It failed a checksum, and hasn't caught up since.
    Damaged,
    /// It has caught up, and nothing is known to be lost.
    Whole,
    /// An operator has made it the source of the log, whatever the other disks held.
    Chosen,
    /// Its log has halted, since it lacks acknowledged entries. It works only with disks that are
    /// marked so too: its later terms would otherwise win over those that have the entries.
    RolledBack,
}

/// Everything but the entries. Each segment begins with a copy, so older ones can be deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub condition: Condition,
    /// A segment has it after the others, and only if there is one.
    #[serde(skip)]
    pub history: Option<History>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Record {
    Entry(Entry),
    Vote(Vote),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one, which a snapshot covers.
    Purge(LogId),
    Condition(Condition),
    /// Ends a segment, to tell a complete one from one that has lost its tail.
    Seal,
    /// All that follows is of this history.
    History(History),
    /// See [`Lineage::committed`].
    Committed(LogId),
    /// Follows a segment's opening, so that older segments can be deleted.
    Lineage(Box<Lineage>),
    /// The tenures within a snapshot that has arrived from the leader.
    Offered(Vec<Tenure>),
}

impl Head {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::Purge(id) => self.purged = self.purged.max(Some(*id)),
            Record::Condition(condition) => self.condition = *condition,
            Record::History(history) => self.history = Some(*history),
            _ => {}
        }
    }
}

/// The whole log, in memory. Snapshots keep it small, so the files are read only at the start.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Contents {
    pub head: Head,
    pub entries: BTreeMap<u64, Entry>,
    pub weight_bytes: u64,
    pub lineage: Lineage,
    /// Every index that has held members. Some may since have been dropped or reused.
    members_at: BTreeSet<u64>,
}

impl Contents {
    /// Returns the entries that the record drops, since freeing many of them takes a while.
    pub fn apply(&mut self, record: &Record) -> BTreeMap<u64, Entry> {
        self.lineage.apply(record, &self.head);
        self.head.apply(record);
        let dropped = match record {
            Record::Entry(entry) => {
                if let Payload::Members(_) = entry.payload {
                    self.members_at.insert(entry.id.index);
                }
                let replaced = self.entries.insert(entry.id.index, entry.clone());
                self.weight_bytes += entry.weight_bytes();
                replaced.map(|old| (old.id.index, old)).into_iter().collect()
            }
            Record::Truncate(from) => self.entries.split_off(from),
            Record::Purge(id) => {
                let kept = self.entries.split_off(&(id.index + 1));
                std::mem::replace(&mut self.entries, kept)
            }
            _ => BTreeMap::new(),
        };
        self.weight_bytes -= dropped.values().map(Entry::weight_bytes).sum::<u64>();
        dropped
    }

    pub fn last_id(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|entry| entry.id).or(self.head.purged)
    }

    /// Whether it has this entry, or begins right after it.
    pub fn has(&self, id: LogId) -> bool {
        self.entries.get(&id.index).is_some_and(|entry| entry.id == id)
            || self.head.purged == Some(id)
    }

    /// The machine's entries that come after a snapshot.
    pub fn data_after(&self, covered: Option<LogId>) -> impl Iterator<Item = (u64, &Bytes)> {
        self.entries.range(covered.next_index()..).filter_map(|(index, it)| match &it.payload {
            Payload::Data(bytes) => Some((*index, bytes)),
            Payload::Blank | Payload::Members(_) => None,
        })
    }

    /// The last entry may go over the budget.
    pub fn read<T: From<Entry>>(
        &self,
        range: impl RangeBounds<u64>,
        mut budget_bytes: u64,
    ) -> Vec<T> {
        let from_start = self.entries.range((range.start_bound(), Bound::Unbounded));
        let entries = from_start.take_while(|(index, entry)| {
            let fits = budget_bytes > 0;
            budget_bytes = budget_bytes.saturating_sub(entry.weight_bytes());
            fits && range.contains(index)
        });
        entries.map(|(_, entry)| entry.clone().into()).collect()
    }

    /// Earlier releases stored none. But a snapshot has only lost the segments that said which, if it
    /// has no vote, or if damage has taken all that followed the vote.
    pub fn history(&self) -> Option<History> {
        let has_entries = || self.last_id().is_some_and(|last| last.index > 0);
        let is_cut = self.head.condition == Condition::Damaged && self.entries.is_empty();
        let earlier = || self.head.vote.filter(|_| has_entries() && !is_cut);
        self.head.history.or_else(|| Some(History::unnamed(generation(Some(earlier()?)))))
    }

    /// A restore names its history first, and writes its vote last.
    pub fn is_restore_unfinished(&self) -> bool {
        let is_restore = |it: &History| it.generation > 0 && !it.is_recovery;
        self.head
            .history
            .filter(is_restore)
            .is_some_and(|it| it.generation != generation(self.head.vote))
    }

    /// The latest members among the entries, committed or not, and their entry.
    pub fn members(&self) -> Option<(Option<LogId>, &Members)> {
        let mut entries = self.members_at.iter().rev().filter_map(|index| self.entries.get(index));
        entries.find_map(|entry| match &entry.payload {
            Payload::Members(members) => Some((Some(entry.id), members)),
            Payload::Blank | Payload::Data(_) => None,
        })
    }

    /// The last index that can be purged while about `keep_bytes` of entries up to `last` stay.
    pub fn purge_point(&self, last: u64, mut keep_bytes: u64) -> Option<u64> {
        let mut older = self.entries.range(..=last).rev().skip_while(|(_, entry)| {
            keep_bytes = keep_bytes.saturating_sub(entry.weight_bytes());
            keep_bytes > 0
        });
        older.next().map(|(index, _)| *index)
    }

    /// The records that make the log start within, or right after, the node's snapshot. A crash
    /// while a snapshot is installed, or damage, can leave the two apart.
    pub fn fit_to(&self, snapshot: Option<LogId>) -> Vec<Record> {
        let first = self.entries.keys().next().copied();
        let purge = snapshot.map(Record::Purge);
        let Some(first) = first else {
            return purge.into_iter().filter(|_| self.head.purged != snapshot).collect();
        };
        let has_gap = self.last_id().next_index() - first != self.entries.len() as u64;
        let at_snapshot = snapshot.and_then(|id| self.entries.get(&id.index)).map(|entry| entry.id);
        if has_gap || first > snapshot.next_index() {
            let lost = [Record::Condition(Condition::Damaged), Record::Truncate(0)];
            lost.into_iter().chain(purge).collect()
        } else if first < snapshot.next_index() && at_snapshot != snapshot {
            [Record::Truncate(0)].into_iter().chain(purge).collect()
        } else {
            purge.into_iter().filter(|_| first != self.head.purged.next_index()).collect()
        }
    }
}
