//! Keeps changes off some destinations for a moment, while the gate judges others there.
//!
//! An untimed change that is kept off holds up only those that wait for it by `seq` or `after`. A timed
//! one holds up all later timed ones, since they go in time order.
//!
//! An untimed change waits in the same way if it came before an earlier leader's last step, until that
//! leader's stamps are recalled. Either way it keeps the date of its arrival.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use hopcheck_model::{Footprint, KeyRange, Scope, SwitchId};

use super::{Released, Sequencer};

/// Past this many changes during one reservation, no more should be handed in.
const MOST_TAKEN: u64 = 16_000;

#[derive(Debug, Default)]
pub(super) struct Reserved {
    scope: Scope,
    pub untimed: Vec<Reverse<Released>>,
    /// The count of arrivals when it began.
    since: u64,
    /// For each switch with a report that waits at the caller, when the first came.
    pub elsewhere: BTreeMap<SwitchId, u64>,
}

impl Reserved {
    pub fn first_came_us(&self) -> Option<u64> {
        self.untimed.first().map(|it| it.0.came_us)
    }

    pub fn keeps_off<F: Borrow<Footprint>>(&self, footprint: impl FnOnce() -> F) -> bool {
        match self.scope.ranges() {
            [] => false,
            [KeyRange::ALL] => true,
            _ => footprint().borrow().touches(&self.scope),
        }
    }
}

impl<T> Sequencer<T> {
    /// Until the next call, no change that may touch these destinations is given a position, except
    /// by [`Self::place`].
    pub fn reserve(&mut self, scope: Scope) {
        if !self.is_reserving() {
            self.reserved.since = self.arrivals;
        }
        self.reserved.scope = scope;
        self.untimed.extend(self.reserved.untimed.drain(..));
    }

    pub fn is_reserving(&self) -> bool {
        !self.reserved.scope.ranges().is_empty()
    }

    /// Whether an untimed change, or a step of reports, has to wait before it is placed.
    pub fn keeps_waiting<F: Borrow<Footprint>>(
        &self,
        footprint: impl FnOnce() -> F,
        came_us: u64,
    ) -> bool {
        self.reserved.keeps_off(footprint) || self.awaits_recall(came_us)
    }

    /// Tells of all the reports that the caller keeps waiting, each with when it came.
    pub fn set_waiting_elsewhere(&mut self, reports: impl Iterator<Item = (SwitchId, u64)>) {
        self.reserved.elsewhere.clear();
        for (switch, came_us) in reports {
            let first_us = self.reserved.elsewhere.entry(switch).or_insert(came_us);
            *first_us = came_us.min(*first_us);
        }
    }

    /// Whether a reservation has kept too many changes waiting to take more.
    pub fn is_backed_up(&self) -> bool {
        self.is_reserving() && self.arrivals - self.reserved.since >= MOST_TAKEN
    }

    /// Whether untimed reports wait for an earlier leader's stamps. No stale switch stands for those.
    pub(super) fn has_unrecalled_reports(&self) -> bool {
        let own = self.reserved.untimed.iter().map(|it| it.0.came_us);
        let mut all = own.chain(self.reserved.elsewhere.values().copied());
        self.stamper.unrecalled_us().is_some() && all.any(|it| self.awaits_recall(it))
    }

    fn awaits_recall(&self, came_us: u64) -> bool {
        self.is_stamping() && self.stamper.untimed_awaits_recall(came_us)
    }

    pub(super) fn is_kept_off(&self, next: &Released) -> bool {
        let waiting = self.holds.get(next.switch, next.seq);
        waiting.is_some_and(|it| self.keeps_waiting(|| Footprint::of(&it.change.ops), it.came_us))
    }
}
