//! The held changes that a verdict which is under way may yet release.
//!
//! A gated line has no acknowledgement, so only the leader can tell that a chain is still moving.

use std::collections::BTreeMap;

use hopcheck_model::SwitchId;
use hopcheck_order::Sequencer;

use crate::Gate;

impl<T: Clone> Gate<T> {
    /// How many candidates have come.
    pub fn arrivals(&self) -> u64 {
        self.queue.arrivals()
    }

    /// Whether any candidate is neither decided nor held.
    pub fn has_unheld(&mut self, sequencer: &Sequencer<T>) -> bool {
        self.queue.unpark(sequencer);
        self.unheld().next().is_some()
    }

    /// For each switch, the first arrival of an unheld candidate that is its own, or of a switch
    /// that its held changes wait for, however indirectly.
    pub fn releasers(&mut self, sequencer: &Sequencer<T>) -> BTreeMap<SwitchId, u64> {
        self.queue.unpark(sequencer);
        let mut waiters = BTreeMap::<SwitchId, Vec<SwitchId>>::new();
        for (awaited, _, candidate) in self.queue.parked() {
            waiters.entry(awaited).or_default().extend(candidate.seqs().map(|it| it.0));
        }
        for (change, _, wait) in sequencer.held() {
            waiters.entry(wait.switch).or_default().push(change.switch);
        }
        let mut open = Vec::new();
        for candidate in self.unheld() {
            open.extend(candidate.seqs().map(|it| (candidate.arrival, it.0)));
        }
        open.sort_unstable_by(|a, b| b.cmp(a));
        let mut releasers = BTreeMap::new();
        while let Some((arrival, switch)) = open.pop() {
            releasers.entry(switch).or_insert(arrival);
            open.extend(waiters.remove(&switch).into_iter().flatten().map(|it| (arrival, it)));
        }
        releasers
    }
}
