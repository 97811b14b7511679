//! Whether holding a change would make held changes wait for each other.
//!
//! The held changes are ranked so that each comes after all that it waits for. A new one that fits
//! that order closes no cycle. Otherwise only the changes that are ranked in between are searched,
//! from both ends in turn, and those that were read are moved out of each other's way. No two
//! waits are read together twice. This is the two-way search of Haeupler, Kavitha, Mathew, Sen and
//! Tarjan.

use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Bound::{Excluded, Unbounded};

use hopcheck_model::{Change, Seq, SwitchId};

use super::ranks::{Rank, Ranks};
use super::{Holds, LAST_SWITCH, Waiting, afters};

type Neighbours<'a, T> = Box<dyn Iterator<Item = &'a Waiting<T>> + 'a>;

/// How to fit a new change in: `earlier`, then it, then `later` all go just before `next`.
struct Reordering {
    earlier: Vec<Rank>,
    later: Vec<Rank>,
    next: Rank,
}

/// One direction of the search.
struct Side<'a, T> {
    is_forward: bool,
    /// The changes that have been reached, by label.
    reached: BTreeMap<u64, Rank>,
    /// Those that may have more neighbours, the one furthest from the other side first.
    open: BinaryHeap<(u64, usize)>,
    unread: Vec<Neighbours<'a, T>>,
}

impl<T> Holds<T> {
    /// A rank for a change that is about to be held, unless it would close a cycle.
    pub fn rank(&mut self, change: &Change) -> Option<Rank> {
        let Reordering { earlier, later, next } = self.reordering(change)?;
        earlier.into_iter().for_each(|it| self.ranks.move_before(it, next));
        let rank = self.ranks.insert_before(next);
        later.into_iter().for_each(|it| self.ranks.move_before(it, next));
        Some(rank)
    }

    fn reordering(&self, change: &Change) -> Option<Reordering> {
        let [mut forward, mut backward] = [true, false].map(Side::new);
        self.waiting_for(change).try_for_each(|it| forward.reach(it, &backward, self))?;
        if !forward.reached.is_empty() {
            self.awaited_by(change).try_for_each(|it| backward.reach(it, &forward, self))?;
        }
        while forward.first().zip(backward.first()).is_some_and(|(low, high)| low < high) {
            forward.read_one(&backward, self)?;
            backward.read_one(&forward, self)?;
        }
        let split = forward.first().unwrap_or(u64::MAX);
        Some(Reordering {
            earlier: backward.reached.range(split..).map(|it| *it.1).collect(),
            later: forward.reached.range(..split).map(|it| *it.1).collect(),
            next: forward.reached.get(&split).copied().unwrap_or(Ranks::ENDS),
        })
    }

    /// The held changes that wait for this one directly.
    fn waiting_for<'a>(
        &'a self,
        change: &Change,
    ) -> impl Iterator<Item = &'a Waiting<T>> + use<'a, T> {
        let (seq, lane) = (change.seq, self.lanes.get(change.switch.index()));
        let next = lane.and_then(|it| it.queue.range((Excluded(seq), Unbounded)).next());
        let next = next.map(|it| &**it.1).filter(|it| !it.change.may_skip());
        let naming_it = (seq, SwitchId(0), Seq(0))..=(seq, LAST_SWITCH, Seq(u64::MAX));
        let waiters = lane.map(|it| it.waiters.range(naming_it)).into_iter().flatten();
        next.into_iter().chain(waiters.filter_map(|&(_, switch, seq)| self.get(switch, seq)))
    }

    /// The held changes that this one waits for directly.
    fn awaited_by<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = &'a Waiting<T>> {
        let lane = self.lanes.get(change.switch.index()).filter(|_| !change.may_skip());
        let previous = lane.and_then(|it| it.queue.range(..change.seq).next_back());
        let named = afters(change).filter_map(|(switch, seq)| self.get(switch, seq));
        previous.map(|it| &**it.1).into_iter().chain(named)
    }
}

impl<'a, T> Side<'a, T> {
    fn new(is_forward: bool) -> Self {
        let (reached, open, unread) = Default::default();
        Self { is_forward, reached, open, unread }
    }

    /// The label of the change that is read next.
    fn first(&self) -> Option<u64> {
        self.open.peek().map(|&(key, _)| self.key(key))
    }

    /// Turns a label into a key of `open`, and back.
    fn key(&self, label: u64) -> u64 {
        if self.is_forward { !label } else { label }
    }

    /// `None` if the sides meet.
    fn reach(&mut self, waiting: &'a Waiting<T>, other: &Self, holds: &'a Holds<T>) -> Option<()> {
        let label = holds.ranks.label(waiting.rank);
        if self.reached.insert(label, waiting.rank).is_none() {
            self.open.push((self.key(label), self.unread.len()));
            self.unread.push(match self.is_forward {
                true => Box::new(holds.waiting_for(&waiting.change)),
                false => Box::new(holds.awaited_by(&waiting.change)),
            });
        }
        (!other.reached.contains_key(&label)).then_some(())
    }

    /// One wait at a time, so that a change with many can't make one side outrun the other.
    fn read_one(&mut self, other: &Self, holds: &'a Holds<T>) -> Option<()> {
        let &(_, index) = self.open.peek().expect("the search goes on only while both are open");
        match self.unread[index].next() {
            Some(waiting) => self.reach(waiting, other, holds),
            None => self.open.pop().map(drop),
        }
    }
}
