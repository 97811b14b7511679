//! Tells whether two disks of one history have forked, as when most disks were rolled back and the
//! log went on from there.
//!
//! Raft would let the later terms overwrite the other disk, or take one's entries for the other's.
//! So nodes compare [`Outline`]s before they work together. Either of these proves a fork, since it
//! can never be so within one run of Raft, however old one of the outlines is:
//!
//! - One id has two different entries.
//! - A log has an entry of a later leader than a committed entry's, but lacks the committed one.
//!
//! Neither shows which of the two disks is the current one.

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::History;
use crate::raft::{Entry, LogId, Payload};
use crate::store::Contents;

/// These keep an outline small, and quick to make.
const MOST_LEADERS: usize = 256;
const MOST_HASHED_BYTES: usize = 4 << 10;

/// What a peer needs to know of a log to compare it with its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    history: Option<History>,
    /// See [`Contents::committed`].
    committed: Option<LogId>,
    /// The latest leader's comes first.
    ends: Vec<LeadersLast>,
}

/// The last entry that a log has of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LeadersLast {
    id: LogId,
    /// Unless it has been purged.
    digest: Option<u64>,
}

impl Outline {
    pub fn of(log: &Contents) -> Self {
        let ids = std::iter::successors(log.last_id(), |id| end_before(log, *id));
        let ends = ids.take(MOST_LEADERS).map(|id| LeadersLast { id, digest: digest_in(log, id) });
        Self { history: log.history(), committed: log.committed, ends: ends.collect() }
    }

    /// Different entries under one id show only to the log that has more of their leader's, so both
    /// sides must ask this.
    pub fn contradicts(&self, log: &Contents) -> bool {
        let differs = |end: &LeadersLast| {
            end.digest.zip(digest_in(log, end.id)).is_some_and(|(one, other)| one != other)
        };
        let other = Self::of(log);
        self.history.is_some()
            && self.history == other.history
            && (self.ends.iter().any(differs)
                || other.committed.is_some_and(|id| self.has_skipped(id))
                || self.committed.is_some_and(|id| other.has_skipped(id)))
    }

    /// Whether the log has gone on to a later leader without this entry.
    fn has_skipped(&self, id: LogId) -> bool {
        let Some(at) = self.ends.iter().rposition(|end| end.id >= id) else { return false };
        let next = self.ends[at].id;
        let may_be_purged = at + 1 == self.ends.len() && id.index < next.index;
        next.leader_id != id.leader_id && !may_be_purged
    }
}

/// The last entry of the leader before that of `id`, if the log reaches back so far.
fn end_before(log: &Contents, id: LogId) -> Option<LogId> {
    let id_at = |index| log.entries.get(&index).map(|entry| entry.id);
    let (mut low, mut first) = (log.head.purged.next_index(), id.index);
    while low < first {
        let middle = low.midpoint(first);
        match id_at(middle).is_some_and(|it| it.leader_id == id.leader_id) {
            true => first = middle,
            false => low = middle + 1,
        }
    }
    let before = first.checked_sub(1)?;
    id_at(before).or(log.head.purged.filter(|it| it.index == before))
}

fn digest_in(log: &Contents, id: LogId) -> Option<u64> {
    let Entry { payload, .. } = log.entries.get(&id.index).filter(|entry| entry.id == id)?;
    Some(match payload {
        Payload::Blank => 0,
        Payload::Members(members) => members.voter_ids().fold(1, u64::wrapping_add),
        Payload::Data(data) => {
            xxh3_64_with_seed(&data[..data.len().min(MOST_HASHED_BYTES)], data.len() as u64)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::Vote;
    use crate::store::Record;

    /// A word is an entry's term and its data. `!` follows the last that is known to be committed,
    /// and `|` the last that is purged.
    fn log(words: &str) -> Contents {
        let mut log = Contents::default();
        log.apply(&Record::History(History::unnamed(0)));
        for (index, word) in (0..).zip(words.split(' ')) {
            let id = LogId::new(Vote::new(word[..1].parse().unwrap(), 1).leader_id, index);
            let payload = Payload::Data(word[1..2].to_owned().into());
            log.apply(&Record::Entry(Entry { id, payload }));
            for mark in word[2..].chars() {
                log.apply(&if mark == '!' { Record::Committed(id) } else { Record::Purge(id) });
            }
        }
        log
    }

    fn have_forked(one: &Contents, other: &Contents) -> bool {
        Outline::of(one).contradicts(other) || Outline::of(other).contradicts(one)
    }

    #[test]
    fn a_later_leader_without_a_committed_entry_is_a_fork_and_so_are_two_entries_of_one_id() {
        for (current, old) in [
            ("1a 1b 1c!", "1a 1b 5x"),
            ("1a 2b 2c!", "1a 5x 5y 5z 6z"),
            ("1a 2b 2c!", "1a 5x 5y|"),
            ("1a 1b 2c 2d| 2e!", "1a 5x"),
            ("1a 3b 3c", "1a 2x!"),
            ("1a 2b 2c 3d", "1a 2x"),
        ] {
            assert!(have_forked(&log(current), &log(old)), "{current} and {old}");
        }
    }

    #[test]
    fn lag_uncommitted_entries_and_purging_are_no_fork() {
        for (one, other) in [
            ("1a 1b 2c 3d!", "1a!"),
            ("1a 3c 3d!", "1a! 1b 2x 2y"),
            ("1a! 2b 2c", "1a! 3x"),
            ("1a 1b!", "1a 1b 2c 3d| 3e!"),
            ("1a 1b!", "1a 1b| 2c!"),
        ] {
            assert!(!have_forked(&log(one), &log(other)), "{one} and {other}");
        }
    }

    #[test]
    fn what_was_committed_in_another_history_proves_nothing() {
        let (mut one, mut other) = (log("1a 1b!"), log("1a 5x"));
        for log in [&mut one, &mut other] {
            log.apply(&Record::History(History::unnamed(1)));
        }
        assert!(!have_forked(&one, &other));
    }
}
