//! What takes one change back, less the rules that later changes have made their own.
//!
//! An undo names the change that it takes back in its `meta`, and the two then cancel. By their
//! operations alone they would look like any two changes that set a rule and set it back.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::{Change, Meta, Op, Seq, SwitchId, Tables, Written};

/// An undo's `meta`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UndoNote {
    pub undoes: Seq,
    /// How many of that change's keys it leaves alone.
    #[serde(default)]
    pub overtaken: u64,
}

#[derive(Clone, Debug)]
pub struct Inverse {
    switch: SwitchId,
    note: UndoNote,
    /// The change's net effect, and its reverse: one operation for each key.
    redo: Vec<Op>,
    undo: Vec<Op>,
}

/// Finds the keys that later changes have written. Show it those changes, the latest first.
pub struct Overtaking<'a> {
    inverse: &'a Inverse,
    /// By key, the index in `undo`.
    indexes: HashMap<Option<Written<'a>>, usize>,
    overtaken: Overtaken,
    cancelled: HashSet<Seq>,
}

/// Indexes of an [`Inverse`]'s operations.
pub struct Overtaken(BTreeSet<usize>);

impl UndoNote {
    pub fn of(meta: &Meta) -> Option<Self> {
        meta.json().starts_with('{').then(|| serde_json::from_str(meta.json()).ok())?
    }
}

impl Inverse {
    /// `before` and `after` are the switch's tables on either side of its change `seq`.
    pub fn new(switch: SwitchId, seq: Seq, before: &Tables, after: &Tables) -> Self {
        let note = UndoNote { undoes: seq, overtaken: 0 };
        Self { switch, note, redo: before.ops_to_reach(after), undo: after.ops_to_reach(before) }
    }

    pub fn overtaking(&self) -> Overtaking<'_> {
        let indexes = self.undo.iter().map(Op::written).zip(0..).collect();
        let (overtaken, cancelled) = (Overtaken(BTreeSet::new()), HashSet::new());
        Overtaking { inverse: self, indexes, overtaken, cancelled }
    }

    pub fn leave_out(&mut self, Overtaken(indexes): Overtaken) {
        let mut index = 0..;
        self.retain(|_| !index.next().is_some_and(|it| indexes.contains(&it)));
    }

    /// The others count as overtaken.
    pub fn retain(&mut self, is_kept: impl FnMut(&Op) -> bool) {
        let count = self.undo.len();
        self.undo.retain(is_kept);
        self.note.overtaken += (count - self.undo.len()) as u64;
    }

    pub fn overtaken(&self) -> u64 {
        self.note.overtaken
    }

    pub fn into_change(self, seq: Seq) -> Change {
        let meta = serde_json::value::to_raw_value(&self.note).expect("a note is plain data");
        Change { meta: Some(Meta::new(&meta)), ..Change::new(self.switch, seq, self.undo) }
    }
}

impl Overtaking<'_> {
    /// Passes over a change of another switch, or one that isn't later.
    pub fn note_change(&mut self, change: &Change) {
        let Inverse { switch, note: own, redo, .. } = self.inverse;
        if change.switch != *switch
            || change.seq <= own.undoes
            || self.cancelled.remove(&change.seq)
        {
            return;
        }
        match change.meta.as_ref().and_then(UndoNote::of) {
            Some(it) if it.undoes > own.undoes => _ = self.cancelled.insert(it.undoes),
            // A full table restates every rule, and so counts only for those that it alters.
            _ if change.ops.contains(&Op::Clear) => {
                let later = Tables::from_iter(redo.iter().chain(&change.ops));
                self.note_ops(&Tables::from_iter(redo).ops_to_reach(&later));
            }
            _ => self.note_ops(&change.ops),
        }
    }

    pub fn note_ops(&mut self, ops: &[Op]) {
        self.overtaken
            .0
            .extend(ops.iter().filter_map(|op| self.indexes.get(&op.written()).copied()));
    }

    pub fn finish(self) -> Overtaken {
        self.overtaken
    }
}
