//! The values that a controller has recorded, and that the router doesn't show yet.
//!
//! A key has at most one. Each belongs to the change that recorded it, and ends when that runs out: once
//! its deadline has come, and the cluster has since said that no sender which waited for it has time left.

use std::collections::BTreeMap;

use hopcheck_model::{Op, Seq, Unmodelled};

use crate::key::Key;
use crate::propose::placeholder;

/// How soon the cluster is asked again about a change whose sender still has time.
const ASK_AGAIN_US: i64 = 1_000_000;

#[derive(Default)]
pub struct PendingValues {
    /// Each has a value.
    changes: BTreeMap<Seq, PendingChange>,
    /// Which of those has each key.
    writers: BTreeMap<Key, Seq>,
}

struct PendingChange {
    values: BTreeMap<Key, Value>,
    deadline_us: i64,
    has_run_out: bool,
}

pub struct Value {
    pub op: Op,
    /// It stands in the record while the router may have had the value, unseen, and lost it again.
    pub doubt: Option<Unmodelled>,
}

impl PendingChange {
    /// Nobody installs a premise. It stays for as long as a rule that came with it, unless it
    /// stands for such a rule itself.
    fn has_only_premises(&self) -> bool {
        self.values.values().all(|it| it.op.is_of_a_premise() && it.op != placeholder())
    }
}

impl PendingValues {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// The earliest change that has a value.
    pub fn first_seq(&self) -> Option<Seq> {
        self.changes.keys().next().copied()
    }

    pub fn values(&self) -> impl Iterator<Item = (&Key, &Value)> {
        self.changes.values().flat_map(|it| &it.values)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Value> {
        self.changes.values_mut().flat_map(|it| it.values.values_mut())
    }

    /// Those that are part of the filters.
    pub fn of_filters(&self) -> impl Iterator<Item = (&Key, &Value)> {
        let keys = self.writers.range(Key::FIRST_OF_FILTERS..);
        keys.map(|(key, seq)| (key, &self.changes[seq].values[key]))
    }

    pub fn is_in_doubt(&self, key: &Key) -> bool {
        self.writers.get(key).is_some_and(|seq| self.changes[seq].values[key].doubt.is_some())
    }

    /// The key must have none.
    pub fn insert(&mut self, key: Key, op: Op, seq: Seq, deadline_us: i64) {
        let earlier = self.writers.insert(key.clone(), seq);
        assert!(earlier.is_none(), "a key has one pending value at most");
        let new = || PendingChange { values: BTreeMap::new(), deadline_us, has_run_out: false };
        self.changes.entry(seq).or_insert_with(new).values.insert(key, Value { op, doubt: None });
    }

    pub fn remove(&mut self, key: &Key) -> Option<Value> {
        let seq = self.writers.remove(key)?;
        let change = self.changes.get_mut(&seq).expect("a writer has a value");
        let value = change.values.remove(key);
        if change.values.is_empty() {
            self.changes.remove(&seq);
        }
        value
    }

    /// Whether the cluster has to be asked about some change by this time.
    pub fn is_in_question(&self, time_us: i64) -> bool {
        self.changes.values().any(|it| !it.has_run_out && it.deadline_us <= time_us)
    }

    pub fn handle_awaited(&mut self, awaited: &[Seq], now_us: i64) {
        for (seq, change) in self.changes.iter_mut().filter(|it| it.1.deadline_us <= now_us) {
            change.has_run_out = awaited.binary_search(seq).is_err();
            if !change.has_run_out {
                change.deadline_us = now_us + ASK_AGAIN_US;
            }
        }
    }

    /// The keys of the changes that have run out by this time.
    pub fn overdue(&self, time_us: i64) -> impl Iterator<Item = &Key> {
        let changes =
            self.changes.values().filter(move |it| it.has_run_out && it.deadline_us <= time_us);
        changes.flat_map(|it| it.values.keys())
    }

    /// The keys of the premises that have outlasted the rules that came with them.
    pub fn lone_premises(&self) -> impl Iterator<Item = &Key> {
        self.changes.values().filter(|it| it.has_only_premises()).flat_map(|it| it.values.keys())
    }
}
