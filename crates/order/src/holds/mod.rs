//! The changes that have no position yet, and the rules of `seq`, `after` and `resync`.
//!
//! A change is **released** once those rules let it go. It stays here until it is taken, which for
//! a timed change is when its time has come. The changes held never wait for each other in a cycle.

mod cycles;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Change, Op, Seq, SwitchId};

use self::cycles::Awaited;
use crate::sources::Moment;
use crate::{MAX_HELD, MAX_HELD_OPS, MAX_HELD_PER_SWITCH, Obstacle, Refusal, Wait};

const LAST_SWITCH: SwitchId = SwitchId(u32::MAX);

#[derive(Debug)]
pub(crate) struct Waiting<T> {
    pub change: Change,
    pub tag: T,
    /// The tags of later copies.
    pub twins: Vec<T>,
    /// Counts the changes in the order that they came.
    pub arrival: u64,
    pub moment: Option<Moment>,
    pub released: bool,
}

impl Waiting<()> {
    /// Only what decides who waits for whom.
    fn outline(change: &Change) -> Self {
        let (after, resync) = (change.after.clone(), change.may_skip());
        let ops = Vec::from_iter(resync.then_some(Op::Clear));
        let change = Change { after, resync, ..Change::new(change.switch, change.seq, ops) };
        Self { change, tag: (), twins: Vec::new(), arrival: 0, moment: None, released: false }
    }
}

/// One switch's changes.
#[derive(Debug)]
struct Lane<T> {
    placed: Seq,
    /// No change up to this one is missing.
    received: Seq,
    /// Boxed, or a node would span dozens of cache lines.
    queue: BTreeMap<Seq, Box<Waiting<T>>>,
    /// Those in `queue` that may skip numbers.
    resyncs: BTreeSet<Seq>,
    /// Those in `queue` that came with an unmet `after`.
    dependent: BTreeSet<Seq>,
    /// What those wait for.
    awaited: Awaited,
    /// (a `seq` of this switch, a change that has it in its `after`).
    waiters: BTreeSet<(Seq, SwitchId, Seq)>,
}

impl<T> Lane<T> {
    fn new(placed: Seq) -> Self {
        Self {
            placed,
            received: placed,
            queue: BTreeMap::new(),
            resyncs: BTreeSet::new(),
            dependent: BTreeSet::new(),
            awaited: Awaited::default(),
            waiters: BTreeSet::new(),
        }
    }

    fn extend_received(&mut self, at_least: Seq) {
        self.received = self.received.max(at_least);
        while let Some(next) = self.received.0.checked_add(1)
            && self.queue.contains_key(&Seq(next))
        {
            self.received = Seq(next);
        }
    }

    /// The lowest `seq` that a change at `seq` has to wait for.
    fn waits_down_to(&self, seq: Seq) -> Seq {
        self.resyncs.range(..=seq).next_back().copied().unwrap_or(Seq(0))
    }
}

#[derive(Debug)]
pub(crate) struct Holds<T> {
    lanes: Vec<Lane<T>>,
    /// Copies count too.
    count: usize,
    ops: usize,
    newly_released: Vec<(SwitchId, Seq)>,
}

impl<T> Holds<T> {
    pub fn new(seqs: impl IntoIterator<Item = Seq>) -> Self {
        Self {
            lanes: seqs.into_iter().map(Lane::new).collect(),
            count: 0,
            ops: 0,
            newly_released: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn placed(&self, switch: SwitchId) -> Seq {
        self.lanes.get(switch.index()).map_or(Seq(0), |lane| lane.placed)
    }

    pub fn received(&self, switch: SwitchId) -> Seq {
        self.lanes.get(switch.index()).map_or(Seq(0), |lane| lane.received)
    }

    pub fn get(&self, switch: SwitchId, seq: Seq) -> Option<&Waiting<T>> {
        self.lanes.get(switch.index())?.queue.get(&seq).map(Box::as_ref)
    }

    /// A switch's changes, in `seq` order.
    pub fn queue(&self, switch: SwitchId) -> impl Iterator<Item = &Waiting<T>> {
        self.lanes
            .get(switch.index())
            .into_iter()
            .flat_map(|lane| lane.queue.values().map(Box::as_ref))
    }

    pub fn switches(&self) -> impl Iterator<Item = SwitchId> + use<T> {
        (0..self.lanes.len() as u32).map(SwitchId)
    }

    /// What keeps a new change from a position, given each switch's last placed `seq`.
    pub fn obstacle(&self, change: &Change, placed: impl Fn(SwitchId) -> Seq) -> Option<Obstacle> {
        if change.seq == Seq(0) {
            Some(Obstacle::Refused(Refusal::NoSeq))
        } else if change.seq <= placed(change.switch) {
            Some(Obstacle::Repeat)
        } else if self.get(change.switch, change.seq).is_some() {
            Some(Obstacle::Taken)
        } else if change
            .after
            .iter()
            .any(|&(switch, seq)| switch == change.switch && seq >= change.seq)
        {
            Some(Obstacle::Refused(Refusal::Cycle))
        } else {
            wait_of(change, placed).map(Obstacle::Waits)
        }
    }

    /// What a held change waits for: the first gap in its switch's numbers, or else the change
    /// before it, or else its first unmet `after`.
    pub fn wait(&self, change: &Change) -> Option<Wait> {
        let received = self.received(change.switch);
        if change.seq > received && !change.may_skip() {
            return Some(Wait { switch: change.switch, seq: received.next() });
        }
        wait_of(change, |switch| self.placed(switch))
    }

    /// Whether a change that has to wait may be held.
    pub fn admit(&self, change: &Change) -> Result<(), Refusal> {
        let of_switch = self.lanes.get(change.switch.index()).map_or(0, |lane| lane.queue.len());
        if self.count >= MAX_HELD
            || of_switch >= MAX_HELD_PER_SWITCH
            || self.ops + change.ops.len() > MAX_HELD_OPS
        {
            Err(Refusal::TooManyHeld)
        } else if self.closes_cycle(change) {
            Err(Refusal::Cycle)
        } else {
            Ok(())
        }
    }

    /// Which of these would close a cycle, if they were held here one after another.
    pub fn closing_cycles(&self, changes: &[&Change]) -> Vec<usize> {
        let held = || self.switches().flat_map(|it| self.queue(it)).map(|it| &it.change);
        if held().chain(changes.iter().copied()).all(|it| it.after.is_empty()) {
            return Vec::new();
        }
        let mut copy = Holds::new(self.lanes.iter().map(|lane| lane.placed));
        held().for_each(|change| copy.insert(Waiting::outline(change)));
        let mut closing = Vec::new();
        for (index, change) in changes.iter().enumerate() {
            match copy.obstacle(change, |switch| copy.placed(switch)) {
                Some(Obstacle::Waits(_)) if copy.closes_cycle(change) => closing.push(index),
                Some(Obstacle::Waits(_)) => copy.insert(Waiting::outline(change)),
                _ => {}
            }
        }
        closing
    }

    pub fn insert(&mut self, waiting: Waiting<T>) {
        let (switch, seq) = (waiting.change.switch, waiting.change.seq);
        for (other, awaited) in afters(&waiting.change) {
            if awaited > self.placed(other) {
                self.lane(other).waiters.insert((awaited, switch, seq));
                self.lane(switch).dependent.insert(seq);
                self.lane(switch).awaited.add(seq, other, awaited);
            }
        }
        self.count += 1;
        self.ops += waiting.change.ops.len();
        let lane = self.lane(switch);
        let may_skip = waiting.change.may_skip();
        if may_skip {
            lane.resyncs.insert(seq);
        }
        lane.queue.insert(seq, Box::new(waiting));
        lane.extend_received(if may_skip { seq } else { Seq(0) });
        self.consider(switch, seq);
    }

    /// Adds a copy of a change that is here already.
    pub fn insert_twin(&mut self, change: &Change, tag: T) -> Result<(), (Refusal, T)> {
        let waiting = self.lanes[change.switch.index()]
            .queue
            .get_mut(&change.seq)
            .expect("the first copy is here");
        if waiting.change.ops != change.ops {
            return Err((Refusal::OtherOps, tag));
        }
        if self.count >= MAX_HELD {
            return Err((Refusal::TooManyHeld, tag));
        }
        waiting.twins.push(tag);
        self.count += 1;
        Ok(())
    }

    pub fn remove(&mut self, switch: SwitchId, seq: Seq) -> Option<Waiting<T>> {
        let lane = self.lanes.get_mut(switch.index())?;
        let waiting = lane.queue.remove(&seq)?;
        lane.resyncs.remove(&seq);
        if lane.dependent.remove(&seq) {
            for (other, awaited) in afters(&waiting.change) {
                self.lane(other).waiters.remove(&(awaited, switch, seq));
                let placed = self.placed(other);
                self.lane(switch).awaited.forget_met(other, placed);
            }
            if self.lane(switch).dependent.is_empty() {
                self.lane(switch).awaited = Awaited::default();
            }
        }
        self.count -= 1 + waiting.twins.len();
        self.ops -= waiting.change.ops.len();
        Some(*waiting)
    }

    /// Notes that `seq` has a position, and releases what waited for it. Returns the held changes
    /// that it skipped.
    pub fn advance(&mut self, switch: SwitchId, seq: Seq) -> Vec<Waiting<T>> {
        let lane = self.lane(switch);
        lane.placed = seq;
        lane.extend_received(seq);
        let mut skipped = Vec::new();
        if self.is_empty() {
            return skipped;
        }
        while let Some((&first, _)) = self.lane(switch).queue.first_key_value()
            && first <= seq
        {
            skipped.extend(self.remove(switch, first));
        }
        while let Some(&waiter) =
            self.lane(switch).waiters.range(..=(seq, LAST_SWITCH, Seq(u64::MAX))).next()
        {
            self.lane(switch).waiters.remove(&waiter);
            self.consider(waiter.1, waiter.2);
        }
        if let Some((&first, _)) = self.lane(switch).queue.first_key_value() {
            self.consider(switch, first);
            if !self.next_awaits_its_time(switch) {
                for resync in self.lane(switch).resyncs.clone() {
                    self.consider(switch, resync);
                }
            }
        }
        skipped
    }

    /// A change that has been released since the last call.
    pub fn poll_released(&mut self) -> Option<&Waiting<T>> {
        let (switch, seq) = self.newly_released.pop()?;
        self.get(switch, seq)
    }

    fn lane(&mut self, switch: SwitchId) -> &mut Lane<T> {
        if self.lanes.len() <= switch.index() {
            self.lanes.resize_with(switch.index() + 1, || Lane::new(Seq(0)));
        }
        &mut self.lanes[switch.index()]
    }

    fn consider(&mut self, switch: SwitchId, seq: Seq) {
        let Some(waiting) = self.get(switch, seq) else { return };
        // A resync skips what is missing or held, but not what only waits for its time.
        if waiting.released
            || wait_of(&waiting.change, |switch| self.placed(switch)).is_some()
            || self.next_awaits_its_time(switch)
        {
            return;
        }
        self.lane(switch).queue.entry(seq).and_modify(|waiting| waiting.released = true);
        self.newly_released.push((switch, seq));
    }

    pub fn next_awaits_its_time(&self, switch: SwitchId) -> bool {
        self.queue(switch).next().is_some_and(|first| first.released && first.moment.is_some())
    }
}

fn wait_of(change: &Change, placed: impl Fn(SwitchId) -> Seq) -> Option<Wait> {
    let previous = Seq(change.seq.0 - 1);
    if previous > placed(change.switch) && !change.may_skip() {
        return Some(Wait { switch: change.switch, seq: previous });
    }
    let unmet = afters(change).find(|&(switch, seq)| seq > placed(switch));
    unmet.map(|(switch, seq)| Wait { switch, seq })
}

/// Leaves out those on the change's own switch, which are met by `seq` order or by skipping.
fn afters(change: &Change) -> impl Iterator<Item = (SwitchId, Seq)> {
    change.after.iter().copied().filter(|&(switch, _)| switch != change.switch)
}
