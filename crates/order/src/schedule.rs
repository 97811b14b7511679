//! The timed changes that wait for nothing but their time.
//!
//! Tens of thousands wait at once, which is more than a core's cache holds. So they are kept by value in
//! a bucket for each millisecond, and are written and read in runs. A switch's changes here have rising
//! `seq`s and turns that never fall, so they come out in order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use hopcheck_model::{Change, Footprint, PackedChange, Seq, SwitchId};

use crate::holds::size_in_ops;
use crate::sources::Moment;

const BUCKET_US: u64 = 1024;
/// Emptied buckets are used again, so that they needn't grow each time.
const SPARE_BUCKETS: usize = 8;
const LARGEST_SPARE: usize = 4096;

/// The lowest goes first, and of equal ones that which was scheduled first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    pub at_us: u64,
    /// As the switch gave it, which still orders the changes whose times had to be replaced.
    pub time_us: i64,
}

#[derive(Debug)]
pub(crate) struct Scheduled<T> {
    pub switch: SwitchId,
    pub seq: Seq,
    pub turn: Turn,
    pub moment: Moment,
    pub body: Body<T>,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all are packed, and a box is a cache miss")]
pub(crate) enum Body<T> {
    Packed(PackedChange, T),
    Decoded(Box<Change>, T),
    /// It stays in the [`Holds`](crate::holds::Holds), since earlier changes may yet come.
    Resync,
}

impl<T> Body<T> {
    pub fn footprint(&self) -> Footprint {
        match self {
            Body::Packed(packed, _) => packed.outline.footprint(),
            Body::Decoded(change, _) => Footprint::of(&change.ops),
            Body::Resync => Footprint::Everything,
        }
    }

    /// Its operations' digest and size.
    fn summary(&self) -> Option<(u64, usize)> {
        match self {
            Body::Packed(packed, _) => Some((packed.outline.digest, packed.outline.routes.len())),
            Body::Decoded(change, _) => Some((change.ops_digest(), size_in_ops(change))),
            Body::Resync => None,
        }
    }
}

#[derive(Debug)]
struct Bucket<T> {
    changes: Vec<Option<Scheduled<T>>>,
    /// Each with its index among those. It is never empty.
    turns: BinaryHeap<Reverse<(Turn, usize)>>,
}

/// One switch's changes, other than resyncs.
#[derive(Debug, Default)]
struct Queue {
    stubs: VecDeque<Stub>,
    first_seq: Seq,
    last_turn: Turn,
}

/// What must be known of a change without finding it in its bucket.
#[derive(Clone, Copy, Debug)]
struct Stub {
    time_us: u64,
    digest: u64,
    size: usize,
}

#[derive(Debug)]
pub(crate) struct Schedule<T> {
    buckets: BTreeMap<u64, Bucket<T>>,
    spare: Vec<Bucket<T>>,
    /// Those that have been put aside, in the order of their turns.
    parked: Vec<Scheduled<T>>,
    queues: Vec<Queue>,
    /// The time of each queue's first change. Kept apart, so that a scan reads nothing else.
    firsts_us: Vec<u64>,
    /// The tags of later copies.
    twins: BTreeMap<(SwitchId, Seq), Vec<T>>,
    /// Of the queues' changes, the second in operations.
    pub count: usize,
    pub size: usize,
}

impl<T> Schedule<T> {
    pub fn new() -> Self {
        let (buckets, spare, parked, queues, firsts_us, twins, count, size) = Default::default();
        Self { buckets, spare, parked, queues, firsts_us, twins, count, size }
    }

    /// Takes a resync, or its switch's next change. Returns the time that it waits for.
    pub fn push(&mut self, mut new: Scheduled<T>) -> u64 {
        if let Some((digest, size)) = new.body.summary() {
            let (index, time_us) = (new.switch.index(), new.moment.time_us);
            if self.queues.len() <= index {
                self.queues.resize_with(index + 1, Queue::default);
                self.firsts_us.resize(index + 1, u64::MAX);
            }
            let queue = &mut self.queues[index];
            match queue.stubs.is_empty() {
                true => (queue.first_seq, self.firsts_us[index]) = (new.seq, time_us),
                false => new.turn = new.turn.max(queue.last_turn),
            }
            queue.last_turn = new.turn;
            queue.stubs.push_back(Stub { time_us, digest, size });
            (self.count, self.size) = (self.count + 1, self.size + size);
        }
        let at_us = new.turn.at_us;
        self.put_in_bucket(new);
        at_us
    }

    pub fn peek(&self) -> Option<&Scheduled<T>> {
        let bucket = self.buckets.values().next()?;
        bucket.changes[bucket.turns.peek()?.0.1].as_ref()
    }

    pub fn next_at_us(&self) -> Option<u64> {
        self.peek().map(|it| it.turn.at_us)
    }

    /// The same, with those that have been put aside.
    pub fn first_at_us(&self) -> Option<u64> {
        self.parked.first().map(|it| it.turn.at_us).into_iter().chain(self.next_at_us()).min()
    }

    /// The next change, with the tags of its copies.
    pub fn pop(&mut self) -> Option<(Scheduled<T>, Vec<T>)> {
        let next = self.take_from_bucket()?;
        let twins = self.dequeue(&next);
        Some((next, twins))
    }

    /// Puts aside the next changes, as long as they are before this time or follow one that was.
    pub fn park_before(&mut self, at_us: u64) {
        while self.peek().is_some_and(|it| it.turn.at_us < at_us || self.follows_a_parked(it)) {
            let next = self.take_from_bucket();
            self.parked.extend(next);
        }
    }

    pub fn unpark(&mut self) {
        if !self.parked.is_empty() {
            self.rebuild(Some);
        }
    }

    /// Gives the changes that wait past the horizon this time instead. Says whether there were any.
    pub fn take_back(&mut self, horizon_us: u64, now_us: u64) -> bool {
        let last = self.buckets.values().next_back();
        let has_any = last.is_some_and(|it| it.turns.iter().any(|it| it.0.0.at_us > horizon_us));
        if has_any {
            let mut last_turns = BTreeMap::<SwitchId, Turn>::new();
            self.rebuild(|mut it| {
                let at_us = if it.turn.at_us > horizon_us { now_us } else { it.turn.at_us };
                let last = last_turns.entry(it.switch).or_default();
                *last = Turn { at_us, ..it.turn }.max(*last);
                it.turn = *last;
                Some(it)
            });
            for (switch, turn) in last_turns {
                self.queues.get_mut(switch.index()).into_iter().for_each(|it| it.last_turn = turn);
            }
        }
        has_any
    }

    /// Takes out the changes that a resync with this `seq` has skipped, each with the tags of its copies.
    pub fn skip(&mut self, switch: SwitchId, seq: Seq) -> Vec<(Scheduled<T>, Vec<T>)> {
        let mut skipped = Vec::new();
        self.rebuild(|it| {
            if it.switch != switch || it.seq > seq {
                return Some(it);
            }
            skipped.push((it, Vec::new()));
            None
        });
        skipped.iter_mut().for_each(|(it, twins)| *twins = self.dequeue(it));
        skipped
    }

    /// When the switch's first change here is taken to have been installed.
    pub fn first_us(&self, switch: SwitchId) -> Option<u64> {
        self.firsts_us.get(switch.index()).copied().filter(|&it| it != u64::MAX)
    }

    /// That of the operations of a change, if it is here.
    pub fn digest_of(&self, switch: SwitchId, seq: Seq) -> Option<u64> {
        let queue = self.queues.get(switch.index())?;
        Some(queue.stubs.get(seq.0.checked_sub(queue.first_seq.0)? as usize)?.digest)
    }

    pub fn insert_twin(&mut self, switch: SwitchId, seq: Seq, tag: T) {
        self.twins.entry((switch, seq)).or_default().push(tag);
    }

    /// Forgets the copies of these changes whose senders have gone.
    pub fn abandon(
        &mut self,
        changes: impl std::ops::RangeBounds<(SwitchId, Seq)>,
        is_gone: impl Fn(&T) -> bool,
    ) {
        self.twins.range_mut(changes).for_each(|(_, tags)| tags.retain(|it| !is_gone(it)));
    }

    fn follows_a_parked(&self, it: &Scheduled<T>) -> bool {
        !self.parked.is_empty()
            && !matches!(it.body, Body::Resync)
            && self.queues[it.switch.index()].first_seq < it.seq
    }

    fn dequeue(&mut self, first: &Scheduled<T>) -> Vec<T> {
        if matches!(first.body, Body::Resync) {
            return Vec::new();
        }
        let queue = &mut self.queues[first.switch.index()];
        assert_eq!(queue.first_seq, first.seq, "a switch's changes come out in order");
        let stub = queue.stubs.pop_front().expect("each change has its stub");
        queue.first_seq = Seq(first.seq.0.wrapping_add(1));
        self.firsts_us[first.switch.index()] =
            queue.stubs.front().map_or(u64::MAX, |it| it.time_us);
        if queue.stubs.is_empty() {
            queue.stubs.shrink_to(64);
        }
        (self.count, self.size) = (self.count - 1, self.size - stub.size);
        self.twins.remove(&(first.switch, first.seq)).unwrap_or_default()
    }

    fn put_in_bucket(&mut self, new: Scheduled<T>) {
        let empty = Bucket { changes: Vec::new(), turns: BinaryHeap::new() };
        let bucket = self.buckets.entry(new.turn.at_us / BUCKET_US);
        let bucket = bucket.or_insert_with(|| self.spare.pop().unwrap_or(empty));
        bucket.turns.push(Reverse((new.turn, bucket.changes.len())));
        bucket.changes.push(Some(new));
    }

    fn take_from_bucket(&mut self) -> Option<Scheduled<T>> {
        let mut first = self.buckets.first_entry()?;
        let Reverse((_, index)) = first.get_mut().turns.pop()?;
        let next = first.get_mut().changes[index].take();
        if first.get().turns.is_empty() {
            let mut emptied = first.remove();
            if self.spare.len() < SPARE_BUCKETS && emptied.changes.capacity() <= LARGEST_SPARE {
                emptied.changes.clear();
                self.spare.push(emptied);
            }
        }
        next
    }

    /// Shows every change to `keep`, in order, and puts back what that returns.
    fn rebuild(&mut self, keep: impl FnMut(Scheduled<T>) -> Option<Scheduled<T>>) {
        let mut all = std::mem::take(&mut self.parked);
        all.extend(std::iter::from_fn(|| self.take_from_bucket()));
        all.into_iter().filter_map(keep).for_each(|it| self.put_in_bucket(it));
    }
}
