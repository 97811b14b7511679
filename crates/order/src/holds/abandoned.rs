//! Held changes whose senders have gone.
//!
//! One copy of such a change stays, and is recorded when its turn comes. Nothing slows a sender that
//! has gone, so these are the only changes that are ever dropped for room. None was acknowledged.

use std::collections::{BTreeSet, BinaryHeap};

use hopcheck_model::{Change, Seq, SwitchId};

use super::{Holds, Waiting, bound_resync};

/// A limit on changes allows for this many operations in each, on average.
const OPS_A_CHANGE: usize = 5;
/// About what an operation takes in memory.
const OP_BYTES: usize = 128;

/// The count of some changes, or how many of a usual size would take as much room.
pub(crate) fn weight_of(count: usize, size_in_ops: usize) -> usize {
    count.max(size_in_ops / OPS_A_CHANGE)
}

pub(crate) fn size_in_ops(change: &Change) -> usize {
    let meta_bytes = change.meta.as_ref().map_or(0, |it| it.json().len());
    change.ops.len()
        + change.expect.len()
        + (size_of_val(&change.after[..]) + meta_bytes) / OP_BYTES
}

impl<T> Holds<T> {
    pub fn weight(&self) -> usize {
        weight_of(self.count, self.size)
    }

    /// Forgets the change's copies whose senders have gone.
    pub fn abandon(&mut self, switch: SwitchId, seq: Seq, is_gone: impl Fn(&T) -> bool) {
        let Some(lane) = self.lanes.get_mut(switch.index()) else { return };
        if lane.queue.get_mut(&seq).is_some_and(|it| !keep_senders(it, is_gone)) {
            lane.abandoned.insert(seq);
        }
    }

    /// The same for every change.
    pub fn abandon_all(&mut self, is_gone: impl Fn(&T) -> bool) {
        for lane in &mut self.lanes {
            for (&seq, waiting) in &mut lane.queue {
                if !keep_senders(waiting, &is_gone) {
                    lane.abandoned.insert(seq);
                }
            }
        }
    }

    /// Drops abandoned changes that are held, until the weight is no more than `most`. The switch that has most of
    /// them loses its last, so that one sender's flood costs the others nothing.
    pub fn shed(&mut self, most: usize, mut dropped: impl FnMut(Waiting<T>)) {
        let counts = self.switches().map(|it| (self.lanes[it.index()].abandoned.len(), it));
        let mut counts: BinaryHeap<_> = counts.filter(|it| it.0 > 0).collect();
        let mut shortened = BTreeSet::new();
        while self.weight() > most
            && let Some((count, switch)) = counts.pop()
        {
            let lane = &self.lanes[switch.index()];
            let Some(&seq) = lane.abandoned.last().filter(|it| **it > lane.assured) else {
                continue;
            };
            dropped(self.remove(switch, seq).expect("an abandoned change is here"));
            shortened.insert(switch);
            counts.push((count - 1, switch));
        }
        for switch in shortened {
            let lane = &mut self.lanes[switch.index()];
            lane.bound_resyncs =
                lane.queue.values().filter_map(|it| bound_resync(&it.change)).collect();
            lane.received = lane.scheduled;
            lane.extend_received(Seq(0));
        }
    }
}

/// Says whether any is left. If none is, the change keeps a tag that nobody listens for.
fn keep_senders<T>(waiting: &mut Waiting<T>, is_gone: impl Fn(&T) -> bool) -> bool {
    waiting.twins.retain(|tag| !is_gone(tag));
    let has_sender = !is_gone(&waiting.tag) || !waiting.twins.is_empty();
    if has_sender && is_gone(&waiting.tag) {
        waiting.tag = waiting.twins.remove(0);
    }
    waiting.twins.shrink_to_fit();
    has_sender
}
