//! The lines with no `seq` that were dropped while they were held.
//!
//! Their submission's later lines of the same switch are answered `held` until they have been sent again,
//! in whichever call. Otherwise those would be recorded first.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hopcheck_messages::Attempt;
use hopcheck_model::SwitchId;

use crate::KeyedLine;
use crate::candidate::Candidate;
use crate::memory::Fate;

/// The oldest is forgotten first. The first line of each switch is dropped before those behind it.
pub const MOST_LINES: usize = 1 << 18;

#[derive(Default)]
pub struct GivenUp {
    /// By submission, switch and line.
    fates: BTreeMap<(u64, SwitchId, u64), Arc<Fate>>,
    /// By submission and line.
    switches: BTreeMap<(u64, u64), SwitchId>,
    oldest_first: VecDeque<Attempt>,
}

impl GivenUp {
    pub fn insert<T>(&mut self, candidate: &Candidate<T>) {
        if let Some(switch) = candidate.turns().next() {
            self.insert_line(candidate.origin, switch, candidate.fate.clone());
        }
    }

    /// For one that an earlier leader held. No copy of it has come yet.
    pub fn inherit(&mut self, KeyedLine { key, line }: KeyedLine, switch: SwitchId) {
        let origin = Attempt { submission: key, line, ..Attempt::default() };
        self.insert_line(origin, switch, Arc::default());
    }

    fn insert_line(&mut self, origin: Attempt, switch: SwitchId, fate: Arc<Fate>) {
        self.remove(origin);
        self.switches.insert((origin.submission, origin.line), switch);
        self.fates.insert((origin.submission, switch, origin.line), fate);
        self.oldest_first.push_back(origin);
        if self.oldest_first.len() > MOST_LINES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.remove(oldest);
        }
    }

    /// The line has come again, or another in its place.
    pub fn remove(&mut self, Attempt { submission, line, .. }: Attempt) {
        if let Some(switch) = self.switches.remove(&(submission, line)) {
            self.fates.remove(&(submission, switch, line));
        }
    }

    /// The id of an earlier line that the candidate must not pass.
    pub fn before<T>(&mut self, candidate: &Candidate<T>) -> Option<u64> {
        let (origin, switch) = (candidate.origin, candidate.turns().next()?);
        let key = |line| (origin.submission, switch, line);
        loop {
            let (&(.., line), fate) = self.fates.range(key(0)..key(origin.line)).next()?;
            // After a gateway's failure, the line's next copy may have come before this one was dropped.
            let is_decided = fate.recorded.get().is_some() || fate.turned_down.get().is_some();
            if !is_decided && Arc::strong_count(fate) == 1 {
                return Some(line);
            }
            self.remove(Attempt { line, ..origin });
        }
    }
}
