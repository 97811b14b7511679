//! What takes one change back, less the rules that later changes have made their own.
//!
//! An undo names the change that it takes back in its `meta`, and the two then cancel. By their
//! operations alone they would look like any two changes that set a rule and set it back.
//!
//! A rule goes back to the value that it would have without the changes that have been undone. So
//! the order of two undos makes no difference, although the earlier change's may alter nothing.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};

use crate::{Change, Meta, Name, Op, Seq, SwitchId, Tables, Written};

/// An undo's `meta`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UndoNote {
    pub undoes: Seq,
    /// How many of that change's keys it leaves alone.
    #[serde(default)]
    pub overtaken: u64,
}

/// One change, and what its switch's changes around it did to the keys that it writes.
#[derive(Clone, Debug)]
pub struct Inverse {
    switch: SwitchId,
    seq: Seq,
    /// An operation on each of those keys.
    keys: Vec<Op>,
    /// The static routes by the ports that it shuts. Linux flushes those, so its inverse sets them again.
    flushed: Vec<Op>,
    /// The premises that went with those shuts, each with its port. They hold again if it was never installed.
    unshut: Vec<(Name, Op)>,
    /// The first change that counts, and those keys' values before it.
    first: Seq,
    start: Box<Tables>,
    changes: BTreeMap<Seq, Noted>,
    /// It also writes the keys that keep their values, since the switch may have others.
    pub is_whole: bool,
    pub is_not_installed: bool,
}

#[derive(Clone, Debug)]
struct Noted {
    note: Option<UndoNote>,
    ops: Vec<Op>,
}

impl UndoNote {
    pub fn of(meta: &Meta) -> Option<Self> {
        meta.json().starts_with('{').then(|| serde_json::from_str(meta.json()).ok())?
    }
}

impl Inverse {
    /// `before` are the switch's tables just before the change.
    pub fn new(change: &Change, before: &Tables) -> Self {
        let keys = match change.ops.contains(&Op::Clear) {
            true => altered(&mut before.clone(), &change.ops),
            false => change.ops.to_vec(),
        };
        let (switch, seq, (start, changes)) = (change.switch, change.seq, Default::default());
        let shut = change.ops.iter().filter_map(|op| match op {
            Op::SetPort { port, up: false } if !before.down.contains(port) => Some(port),
            _ => None,
        });
        let mut written = HashSet::<_>::from_iter(keys.iter().filter_map(Op::route));
        let by_shut = shut.flat_map(|port| before.static_routes_by(port));
        let flushed =
            by_shut.filter(|op| op.route().is_some_and(|it| written.insert(it))).collect();
        let unshut = change.ops.iter().filter_map(|op| match op {
            Op::SetPort { port, up: false } => Some((port.clone(), before.premises.unshut(port)?)),
            _ => None,
        });
        let (unshut, is_whole, is_not_installed) = (unshut.collect(), false, false);
        let mut inverse = Self {
            switch,
            seq,
            keys,
            flushed,
            unshut,
            first: seq,
            start,
            changes,
            is_whole,
            is_not_installed,
        };
        inverse.start_at(seq, before);
        inverse
    }

    /// Has the changes from `first` on count. `before` are the tables just before that one.
    pub fn start_at(&mut self, first: Seq, before: &Tables) {
        let keys = HashSet::<_>::from_iter(self.keys.iter().chain(&self.flushed).map(Op::written));
        *self.start = before.to_ops().iter().filter(|op| keys.contains(&op.written())).collect();
        self.first = first;
    }

    /// Takes every change from the first that counts, in any order. It passes over other switches'.
    pub fn noter(&mut self) -> impl FnMut(&Change) {
        let keys = HashSet::<_>::from_iter(
            self.keys.iter().chain(&self.flushed).map(Op::written).chain([None]),
        );
        let (switch, changes) = (self.switch, &mut self.changes);
        move |change| {
            if change.switch != switch {
                return;
            }
            let note = change.meta.as_ref().and_then(UndoNote::of);
            let ops = change.ops.iter().filter(|op| keys.contains(&op.written()));
            let ops = Vec::from_iter(ops.cloned());
            if note.is_some() || !ops.is_empty() {
                changes.insert(change.seq, Noted { note, ops });
            }
        }
    }

    /// The changes before the first that counts, whose undos have left some of its rules alone. Their
    /// values may be what this inverse would bring back.
    pub fn earlier_needed(&self) -> BTreeSet<Seq> {
        let notes = self.changes.values().filter_map(|it| it.note);
        notes
            .filter(|it| it.overtaken > 0)
            .map(|it| it.undoes)
            .filter(|&it| it < self.first)
            .collect()
    }

    /// The change with this `seq`, and how many keys it leaves alone: those that later changes have
    /// written, and those that aren't kept.
    pub fn into_change(self, seq: Seq, is_kept: impl Fn(&Op) -> bool) -> (Change, u64) {
        let cancelled = self.cancelled();
        let (mut tables, mut target) = (Tables::clone(&self.start), *self.start);
        let (mut after, mut later) = (tables.clone(), Vec::new());
        for (&at, Noted { ops, .. }) in self.changes.range(self.first..) {
            // A full table restates every rule, and so counts only for those that it alters.
            let written = if ops.contains(&Op::Clear) {
                altered(&mut tables, ops)
            } else {
                ops.iter().for_each(|op| tables.apply(op));
                ops.clone()
            };
            if at <= self.seq {
                written.iter().for_each(|op| after.apply(op));
            }
            if at < self.seq && !cancelled.contains(&at) {
                written.iter().for_each(|op| target.apply(op));
            } else if at > self.seq && !cancelled.contains(&at) {
                later.extend(written);
            }
        }
        // An undo that left some keys alone doesn't cancel its change for those.
        later.extend(after.ops_to_reach(&tables));
        let later = HashSet::<_>::from_iter(later.iter().map(Op::written));
        let mut ops = after.ops_to_reach(&target);
        if self.is_whole {
            let altered = HashSet::<_>::from_iter(ops.iter().map(Op::written));
            let kept = self.keys.iter().filter(|op| !altered.contains(&op.written()));
            ops.extend(Vec::from_iter(kept.cloned()));
        }
        let count = ops.len();
        ops.retain(|op| !later.contains(&op.written()) && is_kept(op));
        let note = UndoNote { undoes: self.seq, overtaken: (count - ops.len()) as u64 };
        let opened = ops.iter().filter_map(|op| match op {
            Op::SetPort { port, up: true } => Some(port.clone()),
            _ => None,
        });
        let opened = Vec::from_iter(opened);
        let is_due = |op: &&Op| {
            let exits = crate::typos::exits(op);
            exits.is_some_and(|exits| opened.iter().any(|it| exits.contains(it)))
                && !later.contains(&op.written())
                && is_kept(op)
        };
        ops.extend(self.flushed.iter().filter(is_due).cloned());
        let unshut = self.unshut.iter().filter(|(port, op)| {
            self.is_not_installed
                && !later.contains(&Some(Written::Port(port)))
                && !ops.contains(op)
        });
        ops.extend(Vec::from_iter(unshut.map(|it| it.1.clone())));
        let meta = serde_json::value::to_raw_value(&note).expect("a note is plain data");
        let change = Change { meta: Some(Meta::new(&meta)), ..Change::new(self.switch, seq, ops) };
        (change, note.overtaken)
    }

    /// The changes that have been undone, and their undos. An undo that is itself undone, or is
    /// about to be, cancels nothing.
    fn cancelled(&self) -> HashSet<Seq> {
        let mut cancelled = HashSet::from([self.seq]);
        for (&at, noted) in self.changes.range(self.first..).rev() {
            if let Some(note) = noted.note.filter(|it| (self.first..at).contains(&it.undoes))
                && !cancelled.contains(&at)
            {
                cancelled.insert(note.undoes);
                // What it writes after this change is its own, unless it takes back a later one.
                cancelled.extend((at < self.seq || note.undoes > self.seq).then_some(at));
            }
        }
        cancelled
    }
}

/// Applies the operations, and returns one for each key that they alter.
fn altered(tables: &mut Tables, ops: &[Op]) -> Vec<Op> {
    let before = tables.clone();
    ops.iter().for_each(|op| tables.apply(op));
    before.ops_to_reach(tables)
}
