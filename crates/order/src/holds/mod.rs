//! The changes that have no position yet, and the rules of `seq`, `after` and `resync`.
//!
//! A change is **released** once those rules let it go, and stays here until it is taken. A timed one
//! goes on to the [schedule](crate::schedule) as soon as the one before it has. The changes held never wait
//! for each other in a cycle.

mod abandoned;
mod assured;
mod cycles;
mod ranks;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Change, Op, Seq, SwitchId};

pub(crate) use self::abandoned::{size_in_ops, weight_of};
use self::ranks::{Rank, Ranks};
use crate::sources::Moment;
use crate::{Obstacle, Refusal, Wait};

const LAST_SWITCH: SwitchId = SwitchId(u32::MAX);

#[derive(Debug)]
pub(crate) struct Waiting<T> {
    pub change: Change,
    pub tag: T,
    /// The tags of later copies.
    pub twins: Vec<T>,
    /// Counts the changes in the order that they came.
    pub arrival: u64,
    /// The date that it would have got with no time, if it hadn't had to wait.
    pub came_us: u64,
    pub moment: Option<Moment>,
    pub released: bool,
    /// From [`Holds::rank`].
    pub rank: Rank,
}

impl Waiting<()> {
    /// Only what decides who waits for whom.
    fn outline(change: &Change, rank: Rank) -> Self {
        let (after, resync) = (change.after.clone(), change.may_skip());
        let ops = Vec::from_iter(resync.then_some(Op::Clear));
        let change = Change { after, resync, ..Change::new(change.switch, change.seq, ops) };
        let (twins, arrival, came_us, moment, released) = Default::default();
        Self { change, tag: (), twins, arrival, came_us, moment, released, rank }
    }
}

/// One switch's changes. One that isn't held reads only the first cache line.
#[derive(Debug)]
#[repr(C, align(64))]
struct Lane<T> {
    placed: Seq,
    /// Those after `placed`, up to this one, are in the schedule.
    scheduled: Seq,
    /// No change up to this one is missing.
    received: Seq,
    /// No change up to this one is held.
    assured: Seq,
    /// Boxed, or a node would span dozens of cache lines.
    queue: BTreeMap<Seq, Box<Waiting<T>>>,
    /// Resyncs in `queue` that are `after` an earlier change which has yet to come: its `seq`, and theirs.
    bound_resyncs: BTreeSet<(Seq, Seq)>,
    /// Those in `queue` that would be released, if the first didn't wait for its time.
    put_off: BTreeSet<Seq>,
    /// (a `seq` of this switch, a change that has it in its `after`).
    waiters: BTreeSet<(Seq, SwitchId, Seq)>,
    /// Those in `queue` whose senders have all gone.
    abandoned: BTreeSet<Seq>,
}

impl<T> Lane<T> {
    fn new(placed: Seq) -> Self {
        Self {
            placed,
            scheduled: placed,
            received: placed,
            assured: placed,
            queue: BTreeMap::new(),
            bound_resyncs: BTreeSet::new(),
            put_off: BTreeSet::new(),
            waiters: BTreeSet::new(),
            abandoned: BTreeSet::new(),
        }
    }

    fn extend_received(&mut self, at_least: Seq) {
        self.received = self.received.max(at_least);
        while !self.queue.is_empty() {
            let next = self.received.0.checked_add(1).map(Seq);
            if let Some(next) = next.filter(|it| self.queue.contains_key(it)) {
                self.received = next;
            } else if self.bound_resyncs.first().is_some_and(|it| it.0 <= self.received) {
                let (_, resync) = self.bound_resyncs.pop_first().expect("it has a first");
                self.received = self.received.max(resync);
            } else {
                return;
            }
        }
    }
}

#[derive(Debug)]
pub(crate) struct Holds<T> {
    lanes: Vec<Lane<T>>,
    /// Whether each has a queue. Kept apart, so that a scan reads nothing else.
    are_queued: Vec<bool>,
    /// Copies count toward neither.
    count: usize,
    size: usize,
    newly_released: Vec<(SwitchId, Seq)>,
    ranks: Ranks,
}

impl<T> Holds<T> {
    pub fn new(seqs: impl IntoIterator<Item = Seq>) -> Self {
        Self {
            lanes: seqs.into_iter().map(Lane::new).collect(),
            are_queued: Vec::new(),
            count: 0,
            size: 0,
            newly_released: Vec::new(),
            ranks: Ranks::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.count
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
        let queue = &self.lanes.get(switch.index())?.queue;
        // An emptied map keeps its node, which is a cache miss away.
        if queue.is_empty() { None } else { queue.get(&seq).map(Box::as_ref) }
    }

    /// The last `seq` that is placed or in the schedule.
    pub fn scheduled(&self, switch: SwitchId) -> Seq {
        self.lanes.get(switch.index()).map_or(Seq(0), |lane| lane.scheduled)
    }

    /// Whether a change with this `seq` would be new, and right behind that one.
    pub fn is_next_to_schedule(&self, switch: SwitchId, seq: Seq) -> bool {
        seq.0.checked_sub(1) == Some(self.scheduled(switch).0) && self.get(switch, seq).is_none()
    }

    /// The switch's next change has gone to the schedule.
    pub fn note_scheduled(&mut self, switch: SwitchId, seq: Seq) {
        let lane = self.lane(switch);
        lane.scheduled = seq;
        lane.extend_received(seq);
        self.assure(switch, seq);
        seq.0.checked_add(1).inspect(|&next| self.consider(switch, Seq(next)));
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
        } else if change.seq <= self.scheduled(change.switch)
            || self.get(change.switch, change.seq).is_some()
        {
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

    pub fn has_any_of(&self, switch: SwitchId) -> bool {
        self.are_queued.get(switch.index()) == Some(&true)
    }

    /// How many changes of a switch are here.
    pub fn count_of(&self, switch: SwitchId) -> usize {
        self.lanes.get(switch.index()).map_or(0, |lane| lane.queue.len())
    }

    /// Which of these would close a cycle, if they were held here one after another.
    pub fn closing_cycles(&self, changes: &[&Change]) -> Vec<usize> {
        let held = || self.switches().flat_map(|it| self.queue(it)).map(|it| &it.change);
        if held().chain(changes.iter().copied()).all(|it| it.after.is_empty()) {
            return Vec::new();
        }
        let mut copy = Holds::new(self.lanes.iter().map(|lane| lane.scheduled));
        let hold = |copy: &mut Holds<()>, change| {
            copy.rank(change).map(|rank| copy.insert(Waiting::outline(change, rank))).is_some()
        };
        held().for_each(|change| _ = hold(&mut copy, change));
        let mut closes = |change| {
            let obstacle = copy.obstacle(change, |switch| copy.placed(switch));
            matches!(obstacle, Some(Obstacle::Waits(_))) && !hold(&mut copy, change)
        };
        (0..changes.len()).filter(|&index| closes(changes[index])).collect()
    }

    pub fn insert(&mut self, waiting: Waiting<T>) {
        let (switch, seq) = (waiting.change.switch, waiting.change.seq);
        for (other, awaited) in afters(&waiting.change) {
            if awaited > self.placed(other) {
                self.lane(other).waiters.insert((awaited, switch, seq));
            }
        }
        self.count += 1;
        self.size += size_in_ops(&waiting.change);
        let lane = self.lane(switch);
        lane.bound_resyncs.extend(bound_resync(&waiting.change));
        lane.queue.insert(seq, Box::new(waiting));
        lane.extend_received(Seq(0));
        self.are_queued.resize(self.lanes.len(), false);
        self.are_queued[switch.index()] = true;
        self.assure(switch, seq);
        self.consider(switch, seq);
    }

    /// Adds a copy of a change that is here already.
    pub fn insert_twin(&mut self, change: &Change, tag: T) -> Result<(), (Refusal, T)> {
        let lane = &mut self.lanes[change.switch.index()];
        let waiting = lane.queue.get_mut(&change.seq).expect("the first copy is here");
        if waiting.change.ops != change.ops {
            return Err((Refusal::OtherOps, tag));
        }
        if lane.abandoned.remove(&change.seq) {
            waiting.tag = tag;
        } else {
            waiting.twins.push(tag);
        }
        Ok(())
    }

    pub fn remove(&mut self, switch: SwitchId, seq: Seq) -> Option<Waiting<T>> {
        let lane = self.lanes.get_mut(switch.index())?;
        let waiting = lane.queue.remove(&seq)?;
        lane.abandoned.remove(&seq);
        self.are_queued[switch.index()] = !lane.queue.is_empty();
        for (other, awaited) in afters(&waiting.change) {
            self.lane(other).waiters.remove(&(awaited, switch, seq));
        }
        self.ranks.remove(waiting.rank);
        self.count -= 1;
        self.size -= size_in_ops(&waiting.change);
        Some(*waiting)
    }

    /// Notes that `seq` has a position, and releases what waited for it. Returns the held changes
    /// that it skipped.
    pub fn advance(&mut self, switch: SwitchId, seq: Seq) -> Vec<Waiting<T>> {
        let lane = self.lane(switch);
        (lane.placed, lane.scheduled) = (seq, seq.max(lane.scheduled));
        lane.extend_received(seq);
        self.assure(switch, seq);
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
                for resync in std::mem::take(&mut self.lane(switch).put_off) {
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
        let follows_scheduled = waiting.moment.is_some() && !waiting.change.may_skip();
        let reached = |other| match follows_scheduled && other == switch {
            true => self.scheduled(other),
            false => self.placed(other),
        };
        if waiting.released || wait_of(&waiting.change, reached).is_some() {
            return;
        }
        // A resync skips what is missing or held, but not what only waits for its time.
        if waiting.change.may_skip() && self.next_awaits_its_time(switch) {
            return self.lane(switch).put_off.extend([seq]);
        }
        self.lane(switch).queue.entry(seq).and_modify(|waiting| waiting.released = true);
        self.newly_released.push((switch, seq));
    }

    pub fn next_awaits_its_time(&self, switch: SwitchId) -> bool {
        self.scheduled(switch) > self.placed(switch)
            || self
                .queue(switch)
                .next()
                .is_some_and(|first| first.released && first.moment.is_some())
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

/// A resync's entry in [`Lane::bound_resyncs`].
fn bound_resync(change: &Change) -> Option<(Seq, Seq)> {
    let own = afters(change).filter(|it| it.0 == change.switch).map(|it| it.1);
    change.may_skip().then(|| (own.max().unwrap_or_default(), change.seq))
}

/// Leaves out those on the change's own switch, if `seq` order meets them.
fn afters(change: &Change) -> impl Iterator<Item = (SwitchId, Seq)> {
    change.after.iter().copied().filter(|&(switch, _)| switch != change.switch || change.may_skip())
}
