//! The pending values that inverses have replaced in the record, and that the router may get all the same.
//!
//! One may have been installed before its inverse was read. Another's sender may be installing it still. So
//! each is kept until the cluster has said that its sender has no time left, and the router is known up to then.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Op, Seq};

use crate::key::Key;

#[derive(Default)]
pub struct ReplacedValues {
    /// Each has a value.
    changes: BTreeMap<Seq, ReplacedChange>,
    writers: BTreeSet<(Key, Seq)>,
}

struct ReplacedChange {
    values: BTreeMap<Key, Op>,
    sender: Sender,
}

#[derive(Clone, Copy)]
enum Sender {
    MayInstall { ask_us: i64 },
    Done { by_us: i64 },
}

impl ReplacedValues {
    pub fn first_seq(&self) -> Option<Seq> {
        self.changes.keys().next().copied()
    }

    pub fn insert(&mut self, key: Key, op: Op, seq: Seq, now_us: i64) {
        let sender = Sender::MayInstall { ask_us: now_us };
        let new = || ReplacedChange { values: BTreeMap::new(), sender };
        self.writers.insert((key.clone(), seq));
        self.changes.entry(seq).or_insert_with(new).values.insert(key, op);
    }

    /// The earliest first.
    pub fn of(&self, key: &Key) -> impl Iterator<Item = (Seq, &Op)> {
        let writers = self.writers.range((key.clone(), Seq(0))..=(key.clone(), Seq(u64::MAX)));
        writers.map(|(key, seq)| (*seq, &self.changes[seq].values[key]))
    }

    /// Says whether this write is the install of one, which then ends.
    pub fn take_install(&mut self, key: &Key, op: &Op) -> bool {
        let Some((seq, _)) = self.of(key).find(|it| it.1 == op) else { return false };
        self.writers.remove(&(key.clone(), seq));
        let values = &mut self.changes.get_mut(&seq).expect("a writer has a value").values;
        values.remove(key);
        if values.is_empty() {
            self.changes.remove(&seq);
        }
        true
    }

    pub fn is_in_question(&self, time_us: i64) -> bool {
        let is_due = |it| matches!(it, Sender::MayInstall { ask_us } if ask_us <= time_us);
        self.changes.values().any(|it| is_due(it.sender))
    }

    /// The cluster is to be asked about those that are still awaited at `ask_us`.
    pub fn handle_awaited(&mut self, is_awaited: impl Fn(Seq) -> bool, now_us: i64, ask_us: i64) {
        for (seq, ReplacedChange { sender, .. }) in &mut self.changes {
            if is_awaited(*seq) {
                *sender = Sender::MayInstall { ask_us };
            } else if let Sender::MayInstall { .. } = sender {
                *sender = Sender::Done { by_us: now_us };
            }
        }
    }

    /// Ends those that would have shown by this time, and returns their keys.
    pub fn take_done(&mut self, time_us: i64) -> Vec<Key> {
        self.take_where(|_, it| matches!(it, Sender::Done { by_us } if by_us < time_us))
    }

    pub fn forget_after(&mut self, last: Seq) {
        self.take_where(|seq, _| seq > last);
    }

    fn take_where(&mut self, is_over: impl Fn(Seq, Sender) -> bool) -> Vec<Key> {
        let over = self.changes.extract_if(.., |&seq, it| is_over(seq, it.sender));
        let writers = over.flat_map(|(seq, it)| it.values.into_keys().map(move |key| (key, seq)));
        writers.inspect(|it| _ = self.writers.remove(it)).map(|it| it.0).collect()
    }
}
