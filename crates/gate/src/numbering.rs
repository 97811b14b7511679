//! Gives `seq`s to changes that come without.
//!
//! A switch's unnumbered steps are judged one at a time, in the order that they came. So none overtakes
//! another, and each simply takes the next `seq` at the moment that it is placed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use hopcheck_model::{Seq, Step, SwitchId};

use crate::candidate::Candidate;

/// Held by a candidate until it is decided, whatever becomes of it.
pub type Turn = Arc<()>;

pub struct Turns<T> {
    /// The arrivals that aren't known to be decided.
    by_switch: BTreeMap<SwitchId, VecDeque<(u64, Weak<()>)>>,
    /// By arrival.
    waiting: BTreeMap<u64, Candidate<T>>,
}

impl<T> Turns<T> {
    pub fn new() -> Self {
        Self { by_switch: BTreeMap::new(), waiting: BTreeMap::new() }
    }

    pub fn push(&mut self, mut candidate: Candidate<T>) {
        let turn = Arc::downgrade(candidate.turn.insert(Turn::default()));
        for change in candidate.changes() {
            let turns = self.by_switch.entry(change.switch).or_default();
            if turns.back().is_none_or(|(last, _)| *last != candidate.arrival) {
                turns.push_back((candidate.arrival, turn.clone()));
            }
        }
        self.waiting.insert(candidate.arrival, candidate);
    }

    /// Those that have come to be first for all their switches.
    pub fn take_due(&mut self) -> Vec<Candidate<T>> {
        self.by_switch.retain(|_, turns| {
            while turns.pop_front_if(|(_, turn)| turn.strong_count() == 0).is_some() {}
            !turns.is_empty()
        });
        let mut due = Vec::new();
        for first in self.by_switch.values().map(|turns| turns[0].0) {
            let is_first = |(switch, _)| self.by_switch[&switch][0].0 == first;
            if self.waiting.get(&first).is_some_and(|it| it.seqs().all(is_first)) {
                due.extend(self.waiting.remove(&first));
            }
        }
        due.sort_unstable_by_key(|it| it.arrival);
        due
    }
}

/// Numbers each switch's changes on from the `seq` before them.
pub fn number(step: &mut Arc<Step>, before: impl Fn(SwitchId) -> Seq) {
    let mut last = BTreeMap::new();
    for change in &mut Arc::make_mut(step).changes {
        let last = last.entry(change.switch).or_insert_with(|| before(change.switch));
        *last = last.next();
        change.seq = *last;
    }
}

/// The `seq` before each switch's changes, from which [`number`] gives the same again.
pub fn seqs_before(step: &Step) -> BTreeMap<SwitchId, Seq> {
    step.changes.iter().rev().map(|it| (it.switch, Seq(it.seq.0 - 1))).collect()
}
