//! Tells whether two disks of one history have forked, as when most disks were rolled back and the
//! log went on from there.
//!
//! Raft would let the later terms overwrite the other disk, or take one's entries for the other's.
//! So nodes compare [`Outline`]s before they work together. Each of these proves a fork, since it
//! can never be so within one run of Raft, however old one of the outlines is:
//!
//! - Two logs have an id in common, and differ there or before it.
//! - A log has an entry of a later leader than a committed entry's, but lacks the committed one.
//!
//! Neither shows which of the two disks is the current one.

use serde::{Deserialize, Serialize};

use crate::History;
use crate::raft::LogId;
use crate::store::{Contents, Digest, Tenure};

/// Keeps an outline small. A node checks it against the whole of its own log, so a fork still shows
/// to the side that has had more leaders.
const MOST_LEADERS: usize = 32;

/// What a peer needs to know of a log to compare it with its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    history: Option<History>,
    pub committed: Option<LogId>,
    /// The latest, oldest first.
    tenures: Vec<Tenure>,
}

impl Outline {
    pub fn of(log: &Contents) -> Self {
        let all = &log.lineage.tenures;
        let mut tenures = all[all.len().saturating_sub(MOST_LEADERS)..].to_vec();
        for tenure in &mut tenures {
            tenure.digests.extend(digest_in(log, tenure.last));
        }
        Self { history: log.history(), committed: log.lineage.committed, tenures }
    }

    /// Some forks show to one side only, so both must ask this.
    pub fn contradicts(&self, log: &Contents) -> bool {
        let own = &log.lineage;
        self.history.is_some()
            && self.history == log.history()
            && (self.differs_up_to_a_common_id(log)
                || own.committed.is_some_and(|id| has_skipped(&self.tenures, id))
                || self.committed.is_some_and(|id| has_skipped(&own.tenures, id)))
    }

    /// Whether it leaves out the part that `log` has committed. Only its sender can then see a fork.
    pub fn is_too_short_for(&self, log: &Contents) -> bool {
        let is_left_out = |id: LogId| id.leader_id < self.tenures[0].last.leader_id;
        self.tenures.len() == MOST_LEADERS && log.lineage.committed.is_some_and(is_left_out)
    }

    fn differs_up_to_a_common_id(&self, log: &Contents) -> bool {
        let own = &log.lineage.tenures;
        let common = self.tenures.iter().rposition(|it| tenure_of(own, it.last).is_some());
        let before_common = &self.tenures[..common.unwrap_or(0)];
        let is_misplaced = |it: &Tenure| {
            lacks(own, it.last) || lacks(own, LogId::new(it.last.leader_id, it.first_index))
        };
        let has_other_data = |it: &Tenure| {
            it.digests.iter().any(|theirs| {
                let id = LogId::new(it.last.leader_id, theirs.index);
                digest_in(log, id).is_some_and(|own| own != *theirs)
            })
        };
        before_common.iter().any(is_misplaced) || self.tenures.iter().any(has_other_data)
    }
}

/// Whether the log has gone on to a later leader without this entry.
fn has_skipped(log: &[Tenure], id: LogId) -> bool {
    log.last().is_some_and(|it| it.last.leader_id > id.leader_id) && lacks(log, id)
}

/// Whether another leader is known to have written the entry at this index.
fn lacks(log: &[Tenure], id: LogId) -> bool {
    let earlier = &log[..log.partition_point(|it| it.last.leader_id < id.leader_id)];
    let later = &log[log.partition_point(|it| it.last.leader_id <= id.leader_id)..];
    earlier.last().is_some_and(|it| it.last.index >= id.index)
        || later.first().is_some_and(|it| it.first_index <= id.index)
}

fn tenure_of(log: &[Tenure], id: LogId) -> Option<&Tenure> {
    log.binary_search_by_key(&id.leader_id, |it| it.last.leader_id).ok().map(|at| &log[at])
}

fn digest_in(log: &Contents, id: LogId) -> Option<Digest> {
    let kept = tenure_of(&log.lineage.tenures, id)?.digests.iter().find(|it| it.index == id.index);
    kept.copied().or_else(|| log.entries.get(&id.index).filter(|it| it.id == id).map(Digest::of))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{Entry, Payload, Vote};
    use crate::store::Record;

    /// A word is an entry's term and its data. `!` follows the last that is known to be committed,
    /// and `|` the last that is purged.
    fn log(words: &str) -> Contents {
        let mut log = Contents::default();
        log.apply(&Record::History(History::unnamed(0)));
        for (index, word) in (0..).zip(words.split(' ')) {
            let (term, word) = word.split_at(word.find(char::is_alphabetic).unwrap());
            let id = LogId::new(Vote::new(term.parse().unwrap(), 1).leader_id, index);
            let payload = Payload::Data(word[..1].to_owned().into());
            log.apply(&Record::Entry(Entry { id, payload }));
            for mark in word[1..].chars() {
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
    fn purging_hides_no_fork() {
        for (current, old) in [
            ("1a 2b 2c!", "1a 5x 5y 5z 6z|"),
            ("1a 2b 2c!", "1a 2b 2x 2y 2z|"),
            ("1a 1b 2c 2d!", "1a 2c 2x 2y 2z|"),
        ] {
            assert!(have_forked(&log(current), &log(old)), "{current} and {old}");
        }
    }

    #[test]
    fn nor_do_many_elections() {
        let elections: String = (3..300).map(|term| format!(" {term}x")).collect();
        let (current, old) = (log("1a 2b!"), log(&format!("1a{elections}|")));
        assert!(Outline::of(&current).contradicts(&old));
        assert!(Outline::of(&old).is_too_short_for(&current));
        assert!(!have_forked(&current, &log(&format!("1a 2b{elections}!|"))));
    }

    #[test]
    fn entries_that_a_snapshot_replaces_are_forgotten() {
        let leader = log("1a 3b 3c 4d!");
        for offered in [Vec::new(), leader.lineage.up_to(leader.last_id())] {
            let mut follower = log("1a! 2x 2y");
            follower.apply(&Record::Offered(offered));
            assert!(!have_forked(&follower, &leader));
            follower.apply(&Record::Purge(leader.last_id().unwrap()));
            assert!(!have_forked(&follower, &leader) && !have_forked(&follower, &log("1a 3b!")));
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
