//! Tells the changes that are held from those that only wait their turn.
//!
//! A `seq` is **assured** once it will be placed or skipped even if no other change comes. Every other
//! change here is held. What is assured stays so, and so a change that isn't held when it comes never is.

use hopcheck_model::{Change, Seq, SwitchId};

use super::{Holds, LAST_SWITCH, wait_of};
use crate::Wait;

impl<T> Holds<T> {
    /// What a change waits for, if it is held: the first gap in its switch's numbers, or else the change
    /// before it, or else its first `after`, whichever isn't assured.
    pub fn wait(&self, change: &Change) -> Option<Wait> {
        let (switch, received) = (change.switch, self.received(change.switch));
        if change.seq <= self.assured(switch) {
            None
        } else if change.seq > received && !change.may_skip() {
            Some(Wait { switch, seq: received.next() })
        } else {
            wait_of(change, |switch| self.assured(switch))
        }
    }

    /// Follows up a change that has come, or a `seq` that has been scheduled or placed.
    pub(super) fn assure(&mut self, switch: SwitchId, seq: Seq) {
        if self.is_empty() {
            let lane = self.lane(switch);
            lane.assured = lane.assured.max(lane.scheduled);
            return;
        }
        let (mut next, mut open) = (Some((switch, seq)), Vec::new());
        while let Some((switch, seq)) = next.take().or_else(|| open.pop()) {
            let is_met = |change| wait_of(change, |switch| self.assured(switch)).is_none();
            let is_free = || self.get(switch, seq).is_some_and(|it| is_met(&it.change));
            if seq <= self.assured(switch) || seq > self.scheduled(switch) && !is_free() {
                continue;
            }
            let lane = self.lane(switch);
            let first = std::mem::replace(&mut lane.assured, seq).next();
            let naming = (first, SwitchId(0), Seq(0))..=(seq, LAST_SWITCH, Seq(u64::MAX));
            open.extend(lane.waiters.range(naming).map(|&(_, switch, seq)| (switch, seq)));
            next = seq.0.checked_add(1).map(|it| (switch, Seq(it)));
        }
    }

    fn assured(&self, switch: SwitchId) -> Seq {
        self.lanes.get(switch.index()).map_or(Seq(0), |lane| lane.assured)
    }
}
