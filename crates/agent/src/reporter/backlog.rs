//! What the router has done that can't be reported yet.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::Op;

use crate::key::Key;

/// With this many operations waiting, the oldest changes are merged into one.
pub(super) const MOST_WAITING_OPS: usize = 100_000;

/// A change of the router's, or word that it made none until this time.
#[derive(Default)]
pub struct Observed {
    pub time_us: i64,
    /// It may have been made up to so much earlier.
    pub span_us: u32,
    pub ops: Vec<Op>,
    /// Its rules have changed, even if no filter has.
    pub has_new_rules: bool,
    /// So it may only look like an install, and be undone once the carrier is back.
    pub has_lost_carrier: bool,
}

impl Observed {
    pub fn is_a_change(&self) -> bool {
        !self.ops.is_empty() || self.has_new_rules
    }
}

pub(super) struct UnsentChange {
    pub observed: Observed,
    /// How many changes had been observed by then, with this one.
    pub count: u64,
    /// If it stands for several, the time of the first.
    pub merged_since_us: Option<i64>,
    /// If it may have happened as early as this.
    pub undated_since_us: Option<i64>,
}

#[derive(Default)]
pub(super) struct UnsentChanges {
    entries: VecDeque<UnsentChange>,
    waiting_ops: usize,
    count: u64,
    /// The operations of the first entry, while later ones are being merged into it.
    merged: BTreeMap<Key, Op>,
}

impl UnsentChanges {
    /// How many changes have been observed.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn has_a_change(&self) -> bool {
        self.entries.front().is_some_and(UnsentChange::is_a_change)
    }

    pub fn front(&self) -> Option<&UnsentChange> {
        self.entries.front()
    }

    pub fn push(&mut self, observed: Observed, undated_since_us: Option<i64>) {
        self.entries.pop_back_if(|it| !it.is_a_change());
        self.waiting_ops += observed.ops.len();
        self.count += u64::from(observed.is_a_change());
        self.entries.push_back(UnsentChange {
            observed,
            count: self.count,
            merged_since_us: None,
            undated_since_us,
        });
        // The oldest is as good as merged already, however large it is.
        while self.waiting_ops - self.entries[0].observed.ops.len() > MOST_WAITING_OPS {
            self.merge_oldest();
        }
    }

    fn merge_oldest(&mut self) {
        let first = self.entries.pop_front().expect("there are two");
        let second = &mut self.entries[0];
        second.merged_since_us =
            first.merged_since_us.or(first.undated_since_us).or(Some(first.observed.time_us));
        second.observed.has_new_rules |= first.observed.has_new_rules;
        second.observed.has_lost_carrier |= first.observed.has_lost_carrier;
        for op in first.observed.ops.into_iter().chain(std::mem::take(&mut second.observed.ops)) {
            self.waiting_ops -= 1;
            self.merged.extend(Key::of(&op).map(|key| (key, op)));
        }
    }

    pub fn pop(&mut self) -> Option<UnsentChange> {
        let mut entry = self.entries.pop_front()?;
        self.waiting_ops -= entry.observed.ops.len();
        entry.observed.ops.extend(std::mem::take(&mut self.merged).into_values());
        Some(entry)
    }
}

impl UnsentChange {
    pub fn is_a_change(&self) -> bool {
        self.observed.is_a_change() || self.merged_since_us.is_some()
    }
}
