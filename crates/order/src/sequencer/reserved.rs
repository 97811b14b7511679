//! Keeps changes off some destinations for a moment, while the gate judges others there.
//!
//! An untimed change that is kept off holds up only those that wait for it by `seq` or `after`. A timed
//! one holds up all timed ones, since they go in time order.

use std::cmp::Reverse;

use hopcheck_model::{Change, Footprint, KeyRange, Scope};

use super::{Sequencer, Turn};

/// Past this many changes during one reservation, no more should be handed in.
const MOST_TAKEN: u64 = 16_000;

#[derive(Debug, Default)]
pub(super) struct Reserved {
    scope: Scope,
    pub untimed: Vec<Reverse<Turn>>,
    pub has_timed: bool,
    /// The count of arrivals when it began.
    since: u64,
}

impl Reserved {
    pub fn keeps_off(&self, change: &Change) -> bool {
        match self.scope.ranges() {
            [] => false,
            [KeyRange::ALL] => true,
            _ => Footprint::of(&change.ops).touches(&self.scope),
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
        self.reserved.has_timed = self.timed.iter().any(|it| self.is_kept_off(&it.0));
    }

    pub fn is_reserving(&self) -> bool {
        !self.reserved.scope.ranges().is_empty()
    }

    /// Whether a reservation has kept too many changes waiting to take more.
    pub fn is_backed_up(&self) -> bool {
        self.is_reserving() && self.arrivals - self.reserved.since >= MOST_TAKEN
    }

    pub(super) fn is_kept_off(&self, turn: &Turn) -> bool {
        self.is_reserving()
            && self
                .holds
                .get(turn.switch, turn.seq)
                .is_some_and(|it| self.reserved.keeps_off(&it.change))
    }
}
