//! The steps that the mark has passed without their verdicts, and when that is due.
//!
//! The ledger has them as owed, so any leader can take them up. They wait for their shards and the reviewer
//! like the steps in the window, and their verdicts are stored before they are told, too.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Position, Seq, SwitchId};

use super::window::{Placing, Slot};
use crate::message::OwedStatus;

/// A step is owed once it has had no verdict for this long after its commit.
const PATIENCE_US: u64 = 1_000_000;
/// Commits that are this close share a time.
const GRAIN_US: u64 = 10_000;
const SAMPLE_EVERY_US: u64 = 1_000_000;
/// The forecast goes by so many samples.
const SAMPLES: usize = 30;

#[derive(Default)]
pub struct Owed {
    slots: BTreeMap<Position, Slot>,
    placings: BTreeMap<(SwitchId, Seq), Placing>,
    /// The stamped steps, encoded, which may have to be weighed.
    encoded: BTreeMap<Position, Box<[u8]>>,
    bytes: usize,
    /// When the steps through each position were committed, for those that aren't overdue.
    commits: VecDeque<(Position, u64)>,
    overdue: Position,
    /// The same for those that are, from the first that is owed on. Entries with no such step may be left out.
    old_commits: VecDeque<(Position, u64)>,
    /// How many were owed at each of these times.
    samples: VecDeque<(u64, usize)>,
}

impl Owed {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn note_commit(&mut self, through: Position, now_us: u64) {
        match self.commits.back_mut() {
            Some((last, at_us)) if now_us < *at_us + GRAIN_US => *last = through,
            _ => self.commits.push_back((through, now_us)),
        }
    }

    /// For the steps that an earlier leader left owed.
    pub fn note_old_commit(&mut self, through: Position, at_us: u64) {
        self.old_commits.push_back((through, at_us));
    }

    /// The steps through here are owed unless they have their verdicts.
    pub fn overdue(&self) -> Position {
        self.overdue
    }

    /// Every step through `answered` has its verdict, or is owed already.
    pub fn advance(&mut self, answered: Position, now_us: u64) {
        let is_old = |it: &mut (Position, u64)| it.1 + GRAIN_US + PATIENCE_US <= now_us;
        while let Some(commit) = self.commits.pop_front_if(is_old) {
            self.overdue = commit.0;
            self.old_commits.extend((answered < commit.0).then_some(commit));
        }
        if self.samples.back().is_none_or(|it| it.0 + SAMPLE_EVERY_US <= now_us) {
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLES - 1));
            self.samples.push_back((now_us, self.slots.len()));
        }
    }

    /// Every step through `stored` is here, if it is owed.
    pub fn forget_commits(&mut self, stored: Position) {
        let first = self.slots.keys().next().copied().unwrap_or(stored.next());
        while self.old_commits.pop_front_if(|it| it.0 < first).is_some() {}
    }

    /// A step's slot follows once the window lets go of it.
    pub fn keep_encoded(&mut self, position: Position, encoded: Vec<u8>) {
        self.bytes += encoded.len();
        self.encoded.insert(position, encoded.into());
    }

    pub fn encoded(&self, position: Position) -> Option<&[u8]> {
        self.encoded.get(&position).map(|it| &**it)
    }

    pub fn insert(&mut self, slot: Slot, placings: &[Placing]) {
        self.placings.extend(slot.changes.iter().copied().zip(placings.iter().copied()));
        self.slots.insert(slot.position, slot);
    }

    pub fn remove(&mut self, position: Position) -> Slot {
        let slot = self.slots.remove(&position).expect("only what is owed is settled");
        slot.changes.iter().for_each(|change| _ = self.placings.remove(change));
        self.bytes -= self.encoded.remove(&position).map_or(0, |it| it.len());
        slot
    }

    pub fn has(&self, position: Position) -> bool {
        self.slots.contains_key(&position)
    }

    pub fn slot_mut(&mut self, position: Position) -> &mut Slot {
        self.slots
            .get_mut(&position)
            .expect("a step without a verdict is owed once the mark passes")
    }

    pub fn find(&self, switch: SwitchId, seq: Seq) -> Option<Placing> {
        self.placings.get(&(switch, seq)).copied()
    }

    pub fn status(&self, now_us: u64) -> Option<OwedStatus> {
        let (&first, steps) = (self.slots.keys().next()?, self.slots.len());
        let since_us = self.old_commits.iter().find(|it| it.0 >= first).map_or(now_us, |it| it.1);
        // The pace since the most were owed, net of the steps that have been added meanwhile.
        let peak = self.samples.iter().max_by_key(|it| (it.1, std::cmp::Reverse(it.0)));
        let done_in_us = peak.filter(|it| it.1 > steps).map(|&(at_us, most)| {
            (now_us - at_us).saturating_mul(steps as u64) / (most - steps) as u64
        });
        let age_us = now_us.saturating_sub(since_us);
        Some(OwedStatus { steps: steps as u64, first, age_us, done_in_us })
    }
}

#[cfg(test)]
mod tests {
    use super::super::Waiters;
    use super::*;

    #[test]
    fn the_forecast_goes_by_the_pace_since_the_most_were_owed() {
        let mut owed = Owed::default();
        owed.note_commit(Position(100), 0);
        owed.advance(Position(0), PATIENCE_US);
        assert_eq!((owed.overdue(), owed.status(PATIENCE_US)), (Position(0), None));
        owed.advance(Position(0), 2_000_000);
        (1..=100).for_each(|it| owed.insert(Slot::new(Position(it), None, 1, Waiters::new()), &[]));
        owed.advance(Position(100), 3_000_000);
        assert_eq!(owed.status(3_000_000).unwrap().done_in_us, None);
        (1..=20).for_each(|it| _ = owed.remove(Position(it)));
        owed.forget_commits(Position(100));
        let (first, done_in_us) = (Position(21), Some(8_000_000));
        let status = OwedStatus { steps: 80, first, age_us: 5_000_000, done_in_us };
        assert_eq!(owed.status(5_000_000), Some(status));
    }
}
