//! Keeps a submission's lines in order while one of them waits outside the line.
//!
//! A line joins the line only once each earlier one of its submission is in it, decided or held. A held one
//! halts nothing, since a later line may release it.

use std::collections::{BTreeMap, BTreeSet};

use crate::candidate::Candidate;

/// A candidate's place in its submission.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub submission: u64,
    pub arrival: u64,
}

impl Rank {
    pub fn follows(self, earlier: Self) -> bool {
        self.submission == earlier.submission && self.arrival > earlier.arrival
    }
}

pub struct Submissions<T> {
    /// Those that have been set to wait, or put back, and have yet to be considered again.
    waiting: BTreeSet<Rank>,
    /// Those of them that wait only for earlier lines, by submission and arrival.
    halted: BTreeMap<u64, BTreeMap<u64, Candidate<T>>>,
    /// The submissions among those whose first line may be free to go on. Beside a stall, most wait for seconds.
    stirred: BTreeSet<u64>,
}

impl<T> Submissions<T> {
    pub fn new() -> Self {
        Self { waiting: BTreeSet::new(), halted: BTreeMap::new(), stirred: BTreeSet::new() }
    }

    /// Call this wherever a candidate is kept that has been considered, unless it is held.
    pub fn begin_wait(&mut self, candidate: &Candidate<T>) {
        self.waiting.extend(candidate.edit.is_none().then(|| candidate.rank()));
    }

    pub fn end_wait(&mut self, candidate: &Candidate<T>) {
        let rank = candidate.rank();
        if self.waiting.remove(&rank) && self.halted.contains_key(&rank.submission) {
            self.stirred.insert(rank.submission);
        }
    }

    pub fn is_waiting(&self, rank: Rank) -> bool {
        self.waiting.contains(&rank)
    }

    pub fn has_one_waiting_before(&self, rank: Rank) -> bool {
        self.waiting.range(Rank { arrival: 0, ..rank }..rank).next().is_some()
    }

    pub fn halt(&mut self, candidate: Candidate<T>) {
        self.begin_wait(&candidate);
        let Rank { submission, arrival } = candidate.rank();
        self.halted.entry(submission).or_default().insert(arrival, candidate);
        self.stirred.insert(submission);
    }

    /// Those that may be [resumed](Self::resume), which the caller must try unless it keeps them.
    pub fn take_stirred(&mut self, is_kept: impl Fn(&u64) -> bool) -> Vec<u64> {
        self.stirred.extract_if(.., |it| !is_kept(it)).collect()
    }

    pub fn halted_lines(&mut self) -> impl Iterator<Item = &mut Candidate<T>> {
        self.halted.values_mut().flat_map(BTreeMap::values_mut)
    }

    /// The first halted line, if no earlier one waits. They go on one at a time, since each may halt the rest again.
    pub fn resume(&mut self, submission: u64) -> Option<Candidate<T>> {
        let arrival = *self.halted.get(&submission)?.first_key_value()?.0;
        if self.has_one_waiting_before(Rank { submission, arrival }) {
            return None;
        }
        let lines = self.halted.get_mut(&submission)?;
        let first = lines.remove(&arrival);
        if lines.is_empty() {
            self.halted.remove(&submission);
        }
        first
    }
}
