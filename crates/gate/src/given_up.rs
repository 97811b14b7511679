//! The lines with no `seq` that were dropped while they were held.
//!
//! Their submission's later lines of the same switch are answered `held` until they have been sent again,
//! in whichever call. Otherwise those would be recorded first.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hopcheck_messages::Attempt;
use hopcheck_model::SwitchId;

use crate::candidate::Candidate;
use crate::memory::Fate;

/// The oldest is forgotten first. The first line of each switch is dropped before those behind it.
const MOST_LINES: usize = 1 << 18;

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
        let (origin, Some(switch)) = (candidate.origin, candidate.turns().next()) else { return };
        self.remove(origin);
        self.switches.insert((origin.submission, origin.line), switch);
        self.fates.insert((origin.submission, switch, origin.line), candidate.fate.clone());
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
