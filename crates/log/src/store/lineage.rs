//! Which leader wrote each part of a log, purged parts included. It serves to show a
//! [fork](crate::fork), and which entries a snapshot lacks.
//!
//! All that it says is true of the log, but it may have gaps: what an earlier release purged, and
//! what a backup covers.

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Head, Record};
use crate::raft::{Entry, LogId, Payload};

const MOST_HASHED_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The last entry of this history that its own leader is known to have committed. So every later
    /// leader has it, which isn't so of an earlier leader's entry that is committed along with it.
    pub committed: Option<LogId>,
    /// Oldest first.
    pub tenures: Vec<Tenure>,
    /// Those within a snapshot that is about to be installed. They count once the log begins there.
    offered: Vec<Tenure>,
}

/// The entries of one leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub first_index: u64,
    pub last: LogId,
    /// Of the entries that come 1, 2, 4, 8 and so on after the first. Old disks give out the same
    /// terms again, so ids alone don't tell two logs apart.
    pub digests: Vec<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub index: u64,
    hash: u64,
}

impl Tenure {
    pub fn holds(&self, id: LogId) -> bool {
        id.leader_id == self.last.leader_id && id.index <= self.last.index
    }
}

impl Digest {
    pub fn of(entry: &Entry) -> Self {
        let hash = match &entry.payload {
            Payload::Blank => 0,
            Payload::Members(members) => members.voter_ids().fold(1, u64::wrapping_add),
            Payload::Data(data) => {
                xxh3_64_with_seed(&data[..data.len().min(MOST_HASHED_BYTES)], data.len() as u64)
            }
        };
        Self { index: entry.id.index, hash }
    }
}

impl Lineage {
    /// `head` is as it was before the record.
    pub fn apply(&mut self, record: &Record, head: &Head) {
        match record {
            Record::Entry(entry) => {
                self.truncate(entry.id.index);
                let tenure = self.extend_to(entry.id);
                if (entry.id.index - tenure.first_index).is_power_of_two() {
                    tenure.digests.push(Digest::of(entry));
                }
            }
            Record::Truncate(from) => self.truncate(head.purged.next_index().max(*from)),
            // A snapshot takes the place of all the entries, which may never have been committed.
            Record::Purge(id) if last_of(&self.tenures).next_index() <= id.index => {
                if last_of(&self.offered) == Some(*id) {
                    self.tenures = std::mem::take(&mut self.offered);
                } else {
                    self.truncate(head.purged.next_index());
                    self.extend_to(*id);
                }
            }
            Record::Committed(id) => self.committed = Some(*id),
            Record::History(new) if head.history != Some(*new) => self.committed = None,
            Record::Lineage(whole) => self.clone_from(whole),
            Record::Offered(tenures) => self.offered.clone_from(tenures),
            _ => {}
        }
    }

    pub fn offered(&self) -> &[Tenure] {
        &self.offered
    }

    /// The tenures within a snapshot of this log.
    pub fn up_to(&self, last: Option<LogId>) -> Vec<Tenure> {
        let mut part = self.clone();
        part.truncate(last.next_index());
        part.tenures
    }

    fn extend_to(&mut self, last: LogId) -> &mut Tenure {
        if last_of(&self.tenures).is_none_or(|it| it.leader_id != last.leader_id) {
            self.tenures.push(Tenure { first_index: last.index, last, digests: Vec::new() });
        }
        let tenure = self.tenures.last_mut().expect("there is one of this leader");
        tenure.last = last;
        tenure
    }

    fn truncate(&mut self, from: u64) {
        while self.tenures.pop_if(|tenure| tenure.first_index >= from).is_some() {}
        if let Some(tenure) = self.tenures.last_mut().filter(|it| it.last.index >= from) {
            tenure.last.index = from - 1;
            tenure.digests.retain(|digest| digest.index < from);
        }
    }
}

fn last_of(tenures: &[Tenure]) -> Option<LogId> {
    tenures.last().map(|tenure| tenure.last)
}
