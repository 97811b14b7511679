//! The values that a controller has recorded, and that the router doesn't show yet.
//!
//! A key has at most one. Each belongs to the change that recorded it, and ends when that runs out: once
//! its deadline has come, and the cluster has since said that no sender which waited for it has time left.
//!
//! No install can be seen of a value that the router has already, so such a value is never pending here. The
//! cluster knows whether its sender may write it yet.
//!
//! Where an inverse replaces a pending value, it is compared with the router only once that value
//! [can no longer show](super::replaced).

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{KeyRange, Op, Seq, Unmodelled};

use super::replaced::ReplacedValues;
use crate::key::Key;
use crate::propose::placeholder;

/// Values that show within this long of each other are installed at once, as far as clocks can tell.
const AT_ONCE_US: i64 = 2_000;
/// How soon the cluster is asked again about a change whose sender still has time.
const ASK_AGAIN_US: i64 = 1_000_000;
/// The same for one whose value is replaced. The next change of that rule waits for the answer.
const ASK_SOON_US: i64 = 250_000;

#[derive(Default)]
pub struct PendingValues {
    /// Each has a value.
    changes: BTreeMap<Seq, PendingChange>,
    /// Which of those has each key.
    writers: BTreeMap<Key, Seq>,
    /// Those whose values the router has all been seen to install.
    pub shown: Vec<Seq>,
    replaced: ReplacedValues,
    /// The inverses that the cluster awaits, in order. It allows for the installs of what they replace.
    rollbacks: Vec<Seq>,
}

struct PendingChange {
    values: BTreeMap<Key, Value>,
    deadline_us: i64,
    has_run_out: bool,
    /// How many of its values the router hasn't been seen to install, with those that it had already.
    unseen: usize,
    has_begun: bool,
    /// When the first showed, if some are for the same packets.
    torn_us: Option<i64>,
    /// It is an inverse, and the router has since been seen to install some of what it undoes.
    is_needed: bool,
}

pub struct Value {
    pub op: Op,
    /// It stands in the record while the router may have had the value, unseen, and lost it again.
    pub doubt: Option<Unmodelled>,
}

impl PendingChange {
    /// If the two parts are for different packets, each packet is as before the change or as after it.
    fn is_torn(&self, time_us: i64) -> bool {
        self.torn_us.is_some_and(|it| it + AT_ONCE_US < time_us) && !self.has_only_premises()
    }

    fn has_overlapping_values(&self) -> bool {
        let ranges = self.values.keys().filter_map(|key| match *key {
            Key::Route(vrf, dst) => Some(KeyRange::of(vrf, dst)),
            Key::Premise(_) => None,
            _ => Some(KeyRange::ALL),
        });
        !ranges.is_sorted_by(|a, b| a.last < b.first)
    }

    /// Nobody installs a premise. It stays for as long as a rule that came with it, unless it
    /// stands for such a rule itself.
    fn has_only_premises(&self) -> bool {
        self.values.values().all(|it| it.op.is_of_a_premise() && it.op != placeholder())
    }
}

/// Whether the router's write of it can be told to be a gated value. It names its filters itself.
fn is_recognisable(key: &Key) -> bool {
    matches!(key, Key::Route(..) | Key::Port(_))
}

impl PendingValues {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.replaced.first_seq().is_none()
    }

    /// The earliest change that has a value, or may yet install one that was replaced.
    pub fn first_seq(&self) -> Option<Seq> {
        self.changes.keys().next().copied().into_iter().chain(self.replaced.first_seq()).min()
    }

    /// The router has one of the change's values by some other way than its install.
    pub fn note_unseen(&mut self, seq: Seq) {
        self.changes.entry(seq).and_modify(|it| it.unseen += 1);
    }

    /// Forgets the changes after this one, but for their values, whose keys it returns.
    pub fn forget_after(&mut self, last: Seq) -> Vec<Key> {
        self.replaced.forget_after(last);
        self.shown.retain(|&seq| seq <= last);
        self.changes.range(last.next()..).flat_map(|it| it.1.values.keys()).cloned().collect()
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

    pub fn has(&self, key: &Key) -> bool {
        self.writers.contains_key(key)
    }

    pub fn is_in_doubt(&self, key: &Key) -> bool {
        self.writers.get(key).is_some_and(|seq| self.changes[seq].values[key].doubt.is_some())
    }

    /// The key must have none.
    pub fn insert(&mut self, key: Key, op: Op, seq: Seq, deadline_us: i64) {
        let earlier = self.writers.insert(key.clone(), seq);
        assert!(earlier.is_none(), "a key has one pending value at most");
        let new = || PendingChange {
            values: BTreeMap::new(),
            deadline_us,
            has_run_out: false,
            has_begun: false,
            torn_us: None,
            is_needed: false,
            unseen: 0,
        };
        let change = self.changes.entry(seq).or_insert_with(new);
        change.unseen += 1;
        change.values.insert(key, Value { op, doubt: None });
    }

    /// An inverse that was read at this time is about to replace the key's value, if it has one.
    pub fn note_replaced(&mut self, key: &Key, now_us: i64) {
        if let Some((seq, op)) = self.value_of(key).filter(|it| !it.1.is_of_a_premise()) {
            self.replaced.insert(key.clone(), op.clone(), seq, now_us);
        }
    }

    pub fn value_of(&self, key: &Key) -> Option<(Seq, &Op)> {
        self.writers.get(key).map(|seq| (*seq, &self.changes[seq].values[key].op))
    }

    /// Whether the router may yet be seen to get a replaced value other than this one.
    pub fn may_get_another(&self, key: &Key, op: &Op) -> bool {
        is_recognisable(key) && self.replaced.of(key).any(|it| it.1 != op)
    }

    pub fn handle_rollbacks(&mut self, pending: &[Seq]) {
        self.rollbacks = pending.into();
    }

    /// Whether this write is the install of a value whose inverse is pending, and stays so.
    pub fn take_undone_install(&mut self, key: &Key, op: &Op, time_us: i64) -> bool {
        if !is_recognisable(key) || !self.replaced.take_install(key, op) {
            return false;
        }
        let is_to_come = |&(seq, own): &(Seq, &Op)| {
            (own != op || self.may_get_another(key, op))
                && self.rollbacks.binary_search(&seq).is_ok()
        };
        let Some((seq, _)) = self.value_of(key).filter(is_to_come) else { return false };
        let inverse = self.changes.get_mut(&seq).expect("a writer has a value");
        // Nothing tells any more whether the router has had only a part of the undone change.
        if !std::mem::replace(&mut inverse.is_needed, true) && inverse.has_overlapping_values() {
            inverse.torn_us = Some(time_us);
        }
        true
    }

    /// The inverses' values that can be compared with the router's, once those are known up to this time.
    pub fn take_comparable(&mut self, time_us: i64) -> BTreeMap<Key, Op> {
        let done = self.replaced.take_done(time_us);
        let comparable = |key: Key| {
            let op = self.value_of(&key)?.1.clone();
            (is_recognisable(&key) && !self.may_get_another(&key, &op)).then_some((key, op))
        };
        done.into_iter().filter_map(comparable).collect()
    }

    /// Whether these writes are only installs, and the record is the same whenever they were made.
    pub fn are_installs(&self, ops: &[Op]) -> bool {
        let writer = |op| {
            let (seq, own) = self.value_of(&Key::of(op).filter(is_recognisable)?)?;
            (own == op).then_some(seq)
        };
        let writers: Option<BTreeSet<_>> = ops.iter().map(writer).collect();
        writers.is_some_and(|all| {
            !all.is_empty() && all.iter().all(|it| !self.changes[it].has_overlapping_values())
        })
    }

    /// Call this for each of the router's writes, before its key's value is removed.
    pub fn note_written(&mut self, key: &Key, op: &Op, time_us: i64) {
        let change = self.writers.get(key).and_then(|seq| self.changes.get_mut(seq));
        if let Some(change) = change.filter(|it| it.values[key].op == *op) {
            if !std::mem::replace(&mut change.has_begun, true) && change.has_overlapping_values() {
                change.torn_us = Some(time_us);
            }
            change.unseen -= 1;
        }
    }

    /// Whether the router has by now dwelt on a part of a change, in a state that nobody has judged.
    pub fn has_a_torn_change(&self, time_us: i64) -> bool {
        self.changes.values().any(|it| it.is_torn(time_us))
    }

    /// The same, once for each change.
    pub fn take_torn_changes(&mut self, time_us: i64) -> bool {
        let torn = self.changes.values_mut().filter(|it| it.is_torn(time_us));
        torn.filter_map(|it| it.torn_us.take()).count() > 0
    }

    pub fn remove(&mut self, key: &Key) -> Option<Value> {
        let seq = self.writers.remove(key)?;
        let change = self.changes.get_mut(&seq).expect("a writer has a value");
        let value = change.values.remove(key);
        if change.values.is_empty() {
            self.shown.extend((change.unseen == 0).then_some(seq));
            self.changes.remove(&seq);
        }
        value
    }

    /// Whether the cluster has to be asked about some change by this time.
    pub fn is_in_question(&self, time_us: i64) -> bool {
        self.changes.values().any(|it| !it.has_run_out && it.deadline_us <= time_us)
            || self.replaced.is_in_question(time_us)
    }

    pub fn handle_awaited(&mut self, awaited: &[Seq], now_us: i64) {
        // One that is behind another can't be confirmed yet, and its sender may begin to wait meanwhile.
        let may_be_awaited = |seq| awaited.first().is_some_and(|&first| first <= seq);
        self.replaced.handle_awaited(may_be_awaited, now_us, now_us + ASK_SOON_US);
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
