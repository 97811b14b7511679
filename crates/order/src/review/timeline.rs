//! The stamped steps of the rewind window, without their operations: enough to spell out a cut.

use std::collections::VecDeque;

use hopcheck_model::{Change, Position, Seq, Step, SwitchId};

use crate::Stamp;

/// One change. A step with none has one entry too.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub position: Position,
    pub at_us: u64,
    /// The latest time in the log up to here, which unlike `at_us` never falls along the entries.
    pub frontier_us: u64,
    pub change: Option<(SwitchId, Seq)>,
    /// The switch's `seq` just before, which after a resync isn't one less.
    pub previous: Seq,
}

#[derive(Debug)]
pub(super) struct Timeline {
    entries: VecDeque<Entry>,
    /// The cut after the last step, stamped or not.
    seqs: Vec<Seq>,
}

impl Timeline {
    pub fn new(seqs: Vec<Seq>) -> Self {
        Self { entries: VecDeque::new(), seqs }
    }

    pub fn push(&mut self, position: Position, step: &Step, stamp: Option<Stamp>) {
        let changes = step.changes.iter().map(|change| Some((change.switch, change.seq)));
        for change in changes.chain(step.changes.is_empty().then_some(None)) {
            self.push_change(position, change, stamp);
        }
    }

    pub fn push_change(
        &mut self,
        position: Position,
        change: Option<(SwitchId, Seq)>,
        stamp: Option<Stamp>,
    ) {
        let previous = change.map_or(Seq(0), |(switch, seq)| self.set_seq(switch, seq));
        let Some(stamp) = stamp else { return self.entries.clear() };
        let (at_us, frontier_us) = (stamp.at_us, self.frontier_us().max(stamp.frontier_us()));
        self.entries.push_back(Entry { position, at_us, frontier_us, change, previous });
    }

    /// Whether the change would skip numbers, if it came next.
    pub fn skips(&self, change: &Change) -> bool {
        change.seq > self.seqs.get(change.switch.index()).copied().unwrap_or_default().next()
    }

    /// Whatever is dated past this time was so by mistake, and goes just after the steps before it.
    pub fn take_back(&mut self, time_us: u64) {
        let right = self.entries.partition_point(|it| it.frontier_us <= time_us);
        let time_us = right.checked_sub(1).map_or(0, |last| self.entries[last].frontier_us);
        for entry in self.entries.range_mut(right..) {
            (entry.at_us, entry.frontier_us) = (entry.at_us.min(time_us), time_us);
        }
    }

    /// Puts the steps of earlier leaders in front.
    pub fn prepend(&mut self, mut earlier: Timeline) {
        let frontier_us = earlier.frontier_us();
        let later = self
            .entries
            .iter()
            .map(|entry| Entry { frontier_us: entry.frontier_us.max(frontier_us), ..*entry });
        earlier.entries.extend(later);
        self.entries = earlier.entries;
    }

    /// Forgets the steps before `position` that no rewind to `time_us` would reach.
    pub fn trim(&mut self, time_us: u64, position: Position) {
        let old = self
            .entries
            .partition_point(|entry| entry.frontier_us < time_us && entry.position < position);
        self.entries.drain(..old);
    }

    pub fn first_position(&self) -> Option<Position> {
        self.entries.front().map(|entry| entry.position)
    }

    /// No earlier step is at this time or after it.
    pub fn first_at(&self, time_us: u64) -> Position {
        let first = self.entries.partition_point(|entry| entry.frontier_us < time_us);
        self.entries.get(first).map_or(Position(u64::MAX), |entry| entry.position)
    }

    /// How many changes a rewind to this time goes back over.
    pub fn steps_since(&self, time_us: u64) -> usize {
        self.entries.len() - self.entries.partition_point(|entry| entry.frontier_us < time_us)
    }

    pub fn frontier_us(&self) -> u64 {
        self.entries.back().map_or(0, |entry| entry.frontier_us)
    }

    /// The step's last change.
    pub fn get(&self, position: Position) -> Option<Entry> {
        let after = self.entries.partition_point(|entry| entry.position <= position);
        self.entries.get(after.checked_sub(1)?).copied().filter(|entry| entry.position == position)
    }

    /// The cut of the steps up to `through` that come no later than `last` in time order.
    pub fn cut(&self, through: Position, last: (u64, Position)) -> Vec<Seq> {
        let mut seqs = self.seqs.clone();
        let may_be_later = |entry: &&Entry| entry.position > through || entry.frontier_us >= last.0;
        for entry in self.entries.iter().rev().take_while(may_be_later) {
            if let Some((switch, _)) = entry.change
                && (entry.position > through || (entry.at_us, entry.position) > last)
            {
                seqs[switch.index()] = entry.previous;
            }
        }
        seqs
    }

    fn set_seq(&mut self, switch: SwitchId, seq: Seq) -> Seq {
        if self.seqs.len() <= switch.index() {
            self.seqs.resize(switch.index() + 1, Seq(0));
        }
        std::mem::replace(&mut self.seqs[switch.index()], seq)
    }
}
