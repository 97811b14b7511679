//! What the cluster's record of the switch must hold, and which reports keep it so.
//!
//! **The record is the router's own tables, plus at most one pending value for each key.** Only the
//! router names its rules, so nothing here guesses which of them a controller meant.
//!
//! A pending value ends when the router writes its key, or when it runs out. The record then gets the
//! router's value, which takes no report if the two are equal. The router writes a filter under an id
//! of its own, so the filters' values all end together, when its rules next change.

mod pending;
mod replaced;
mod shuts;
mod used_ids;

use std::collections::BTreeSet;

use hopcheck_model::{Change, Hook, Match, Name, Op, Seq, Tables, UndoNote, Unmodelled};

use self::pending::{PendingValues, Value};
use self::shuts::ExpectedShuts;
use self::used_ids::UsedIds;
use crate::doubts::Doubt;
use crate::key::Key;

pub struct Mirror {
    router: Tables,
    /// More has been observed than whether zebra is away.
    has_tables: bool,
    pending: PendingValues,
    install_within_us: i64,
    used_ids: UsedIds,
    pub shuts: ExpectedShuts,
    /// The ids of the doubts whose values have ended, until that is reported.
    ended_doubts: Vec<Name>,
}

/// One report each, in this order, so that a write gets a verdict of its own that no doubt blurs.
#[derive(Default)]
pub struct Reports {
    /// The router has had a part of a pending change, which the record has only whole.
    pub has_gap: bool,
    pub ends_of_doubts: Vec<Op>,
    /// A change of the rules takes a `seq` even with no operations, so that no earlier proposal passes.
    pub written: Option<Vec<Op>>,
    /// The router's values in place of those that it never showed.
    pub corrections: Vec<Op>,
}

impl Mirror {
    /// Of `record`, only the filters and premises are needed.
    pub fn new(record: Tables, install_within_us: i64) -> Mirror {
        Mirror {
            router: Tables::default(),
            has_tables: false,
            pending: PendingValues::default(),
            install_within_us,
            used_ids: UsedIds::new(record),
            shuts: ExpectedShuts::default(),
            ended_doubts: Vec::new(),
        }
    }

    pub fn router(&self) -> &Tables {
        &self.router
    }

    pub fn has_tables(&self) -> bool {
        self.has_tables
    }

    pub fn first_pending(&self) -> Option<Seq> {
        self.pending.first_seq()
    }

    /// Takes a change that is in the record, and wasn't known here. A timed one is a report, and any
    /// other a controller's. Only a resync mends the record after a report or a `clear`.
    pub fn handle_recorded(&mut self, change: &Change, now_us: i64) {
        let deadline_us = now_us.saturating_add(self.install_within_us);
        let mut ops = &change.ops[..];
        if let Some(last) = ops.iter().rposition(|it| *it == Op::Clear) {
            ops = &ops[last + 1..];
            if !self.pending.is_empty() {
                let left = Tables::from_iter(ops);
                self.end_where(|key, value| key.value_in(&left) != value.op);
            }
            if change.time_us.is_some() {
                return;
            }
        }
        let is_an_inverse = change.meta.as_ref().and_then(UndoNote::of).is_some();
        let mut has_one_already = false;
        // A local prefix or an owned subnet is only ever declared, so no router shows one.
        let keyed = ops.iter().filter_map(|op| Some((Key::of(op)?, op)));
        for (key, op) in keyed.filter(|it| !matches!(it.0, Key::Local(_) | Key::Owned(_))) {
            if is_an_inverse && change.time_us.is_none() {
                self.pending.note_replaced(&key, now_us);
            }
            self.end(&key);
            if change.time_us.is_some() {
                continue;
            }
            if let Key::Filter(id) = &key {
                self.used_ids.forget(id);
            }
            let may_differ = !self.has_tables || self.pending.may_get_another(&key, op);
            if may_differ || self.own_value(&key) != *op {
                self.pending.insert(key, op.clone(), change.seq, deadline_us);
                self.shuts.handle_pending(op, change);
            } else {
                has_one_already |= !op.is_of_a_premise();
            }
        }
        if has_one_already {
            self.pending.note_unseen(change.seq);
        }
    }

    /// The log ends at this `seq`. After a restore, nobody waits for the changes that it has lost.
    pub fn handle_last_seq(&mut self, last: Seq) {
        for key in self.pending.forget_after(last) {
            self.end(&key);
        }
    }

    /// Whether these writes are only installs, and the record is the same whenever they were made.
    pub fn are_installs(&self, ops: &[Op]) -> bool {
        self.pending.are_installs(ops)
    }

    /// The changes up to this one that the router has been seen to install whole.
    pub fn take_shown(&mut self, through: Seq) -> Vec<Seq> {
        self.pending.shown.extract_if(.., |it| *it <= through).collect()
    }

    /// Whether only the cluster's word is lacking for some value to have run out by this time.
    pub fn is_in_question(&self, time_us: i64) -> bool {
        self.pending.is_in_question(time_us)
    }

    /// Takes the changes, in order, whose senders are to confirm them and still have time.
    pub fn handle_awaited(&mut self, awaited: &[Seq], now_us: i64) {
        self.pending.handle_awaited(awaited, now_us);
    }

    /// Takes the inverses, in order, that are pending.
    pub fn handle_rollbacks(&mut self, rollbacks: &[Seq]) {
        self.pending.handle_rollbacks(rollbacks);
    }

    /// Takes what the router has done before its tables have been reported.
    pub fn handle_unreported(&mut self, ops: &[Op], time_us: i64) {
        ops.iter().for_each(|op| self.router.apply(op));
        let zebra = Doubt::Zebra.end();
        if self.has_tables || ops.iter().all(|op| op.written() == zebra.written()) {
            return;
        }
        self.has_tables = true;
        self.used_ids.follow(&self.router, time_us);
        let shown = self.pending.values().filter(|(key, value)| self.own_value(key) == value.op);
        for key in Vec::from_iter(shown.map(|it| it.0.clone())) {
            self.end(&key);
        }
        let rules = self.pending.values_mut().filter(|it| !it.op.is_of_a_premise());
        rules.zip(1..).for_each(|(value, number)| value.doubt = Some(doubt_of(&value.op, number)));
    }

    /// The operations of a resync, after its `clear`.
    pub fn take_whole(&mut self) -> Vec<Op> {
        self.ended_doubts.clear();
        let mut ops = [self.router.to_ops(), self.used_ids.kept.to_ops()].concat();
        for (_, Value { op, doubt }) in self.pending.values() {
            ops.push(op.clone());
            ops.extend(doubt.clone().map(|it| Op::SetUnmodelled(it.into())));
        }
        ops
    }

    /// Whether there may be something to report at this time, although the router has done nothing.
    pub fn is_due(&self, time_us: i64) -> bool {
        let mut ending = self.pending.overdue(time_us).chain(self.pending.lone_premises());
        !self.ended_doubts.is_empty()
            || ending.next().is_some()
            || self.pending.has_a_torn_change(time_us)
    }

    /// The writes that are about to be handled are no installs, although they may have the pending values.
    pub fn handle_lost_carrier(&mut self, ops: &[Op]) {
        for (key, op) in ops.iter().filter_map(|op| Some((Key::of(op)?, op))) {
            if let Some((seq, _)) = self.pending.value_of(&key).filter(|it| it.1 == op) {
                self.pending.note_unseen(seq);
            }
        }
    }

    /// Takes what the router has done by this time, which may be nothing. `has_new_rules` says that
    /// its rules have changed, even if no filter has.
    pub fn handle_written(&mut self, ops: Vec<Op>, has_new_rules: bool, time_us: i64) -> Reports {
        self.shuts.follow(&self.router, |it| self.pending.has(&Key::Port(it.clone())), time_us);
        ops.iter().for_each(|op| self.router.apply(op));
        let writes_filters = ops.iter().any(is_of_a_filter);
        // Lowered filters that are pending were worked out beside the router's earlier ones.
        let is_lowered = |op: &Op| is_of_a_filter(op) && !is_deny_on_top(op);
        // Those in doubt may have been installed unseen, so their end corrects nothing.
        let is_unseen = |key: &Key| *key >= Key::FIRST_OF_FILTERS && self.pending.is_in_doubt(key);
        let ends_filters = has_new_rules
            || self.pending.overdue(time_us).any(is_unseen)
            || writes_filters && self.pending.of_filters().any(|it| is_lowered(&it.1.op));

        let has_gap = self.pending.take_torn_changes(time_us);
        let mut written = ops;
        if !self.pending.is_empty() {
            written.retain(|op| {
                let Some(key) = Key::of(op) else { return true };
                if self.pending.take_undone_install(&key, op, time_us) {
                    return false;
                }
                self.pending.note_written(&key, op, time_us);
                self.end_at(&key, time_us).is_none_or(|it| it.op != *op)
            });
        }
        for (key, op) in self.pending.take_comparable(time_us) {
            if self.own_value(&key) == op {
                self.end(&key);
            }
        }
        let filters = self.pending.of_filters().take_while(|_| ends_filters).map(|it| it.0.clone());
        written.extend(self.give_up(filters.collect(), time_us));
        written.extend(self.give_up(self.pending.lone_premises().cloned().collect(), time_us));
        if ends_filters || writes_filters {
            self.follow_used_ids(&mut written, time_us);
        }

        let overdue = self.pending.overdue(time_us).cloned().collect();
        let mut corrections = self.give_up(overdue, time_us);
        if corrections.iter().any(is_of_a_filter) {
            self.follow_used_ids(&mut corrections, time_us);
        }
        let ends = self.ended_doubts.drain(..).map(|id| Op::DeleteUnmodelled { id });
        let written = (has_new_rules || !written.is_empty()).then_some(written);
        Reports { has_gap, ends_of_doubts: ends.collect(), written, corrections }
    }

    /// What the record has for a key with no pending value.
    fn own_value(&self, key: &Key) -> Op {
        match key {
            Key::Filter(id) | Key::Premise(id) if self.used_ids.kept.filters.contains_key(id) => {
                key.value_in(&self.used_ids.kept)
            }
            _ => key.value_in(&self.router),
        }
    }

    fn end(&mut self, key: &Key) -> Option<Value> {
        let value = self.pending.remove(key)?;
        self.ended_doubts.extend(value.doubt.as_ref().map(|it| it.id.clone()));
        Some(value)
    }

    fn end_where(&mut self, is_over: impl Fn(&Key, &Value) -> bool) {
        let over = self.pending.values().filter(|(key, value)| is_over(key, value));
        for key in Vec::from_iter(over.map(|it| it.0.clone())) {
            self.end(&key);
        }
    }

    /// For a value that the router may have installed.
    fn end_at(&mut self, key: &Key, time_us: i64) -> Option<Value> {
        let value = self.end(key)?;
        if let Op::SetFilter(filter) = &value.op
            && filter.is_deny_on_top()
        {
            self.used_ids.remember(filter.clone(), time_us.saturating_add(self.install_within_us));
        }
        Some(value)
    }

    /// Ends these keys' values, and returns what puts the router's in their place.
    fn give_up(&mut self, keys: Vec<Key>, time_us: i64) -> Vec<Op> {
        let correction = |key: &Key| {
            let (pending, own) = (self.end_at(key, time_us)?.op, self.own_value(key));
            (own != pending).then_some(own)
        };
        keys.iter().filter_map(correction).collect()
    }

    fn follow_used_ids(&mut self, report: &mut Vec<Op>, time_us: i64) {
        let keys = BTreeSet::from_iter(self.used_ids.follow(&self.router, time_us));
        report.retain(|op| keys.is_empty() || Key::of(op).is_none_or(|it| !keys.contains(&it)));
        for key in keys {
            self.end(&key);
            report.push(self.own_value(&key));
        }
    }
}

fn is_of_a_filter(op: &Op) -> bool {
    matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. })
}

fn is_deny_on_top(op: &Op) -> bool {
    matches!(op, Op::SetFilter(it) if it.is_deny_on_top())
}

/// The rule for the packets whose fate a value may alter.
fn doubt_of(op: &Op, number: usize) -> Unmodelled {
    let (matching, hook) = match (op, op.route()) {
        (_, Some((vrf, dst))) => {
            (Match::route(vrf, dst), Some(Hook::Route { length: dst.length() }))
        }
        (Op::SetFilter(it), _) if it.is_deny_on_top() => (it.matching, None),
        _ => (Match::ANY, None),
    };
    let why = "a gated change is yet to be installed, or was installed while no agent ran";
    Unmodelled { id: format!("pending {number}").into(), matching, hook, why: why.into() }
}
