//! Keeps changes off some destinations for a moment, while the gate judges others there.
//!
//! An untimed change that is kept off holds up only those that wait for it by `seq` or `after`. A timed
//! one holds up all later timed ones, since they go in time order.

use std::borrow::Borrow;
use std::cmp::Reverse;

use hopcheck_model::{Footprint, KeyRange, Scope};

use super::{Released, Sequencer};

/// Past this many changes during one reservation, no more should be handed in.
const MOST_TAKEN: u64 = 16_000;

#[derive(Debug, Default)]
pub(super) struct Reserved {
    scope: Scope,
    pub untimed: Vec<Reverse<Released>>,
    /// The count of arrivals when it began.
    since: u64,
}

impl Reserved {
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

    /// Whether a step of reports should wait before it is given to [`Self::place`].
    pub fn keeps_off(&self, footprint: &Footprint) -> bool {
        self.reserved.keeps_off(|| footprint)
    }

    /// Whether a reservation has kept too many changes waiting to take more.
    pub fn is_backed_up(&self) -> bool {
        self.is_reserving() && self.arrivals - self.reserved.since >= MOST_TAKEN
    }

    pub(super) fn is_kept_off(&self, next: &Released) -> bool {
        let waiting = || self.holds.get(next.switch, next.seq);
        self.is_reserving()
            && waiting().is_some_and(|it| self.reserved.keeps_off(|| Footprint::of(&it.change.ops)))
    }
}
