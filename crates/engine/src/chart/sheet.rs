//! A head's chart, if it has one, and when it is worth drawing again: once doing without has cost
//! about as much as drawing does.

use super::marks::Chart;
use crate::store::{Dest, Plane};

/// What a broad step costs in a family that isn't cleared, where a narrow one costs 1.
pub(super) const BROAD_MISS: usize = 16;

#[derive(Default)]
pub(super) struct Sheet {
    /// `None` until it is drawn, and after too much has ceased to fit.
    pub chart: Option<Chart>,
    /// Whether it is known that no longer prefix lies in the region.
    pub is_bare: bool,
    misses: usize,
    drawings: u32,
    pub is_due: bool,
}

impl Sheet {
    /// Counts a step that the chart didn't clear, and says whether that makes it due.
    pub fn miss(&mut self, plane: &Plane, head: Dest, cost: usize) -> bool {
        if self.is_due || self.is_as_drawn() {
            return false;
        }
        self.misses += cost;
        let together = plane.settings.fewest_together;
        // One that is only out of date waits longer, since most faults are soon mended.
        let least = if self.chart.is_some() { 8 * together * together } else { 2 * together };
        let backoff = self.drawings.min(5);
        self.is_due = self.misses >= least << backoff && {
            let blocks = plane.routes.leaves().ranks_between(head.first(), head.last()).len();
            self.misses >= (blocks * together / 4) << backoff
        };
        self.is_due
    }

    /// Whether the chart has only the faults that it was drawn with. If so its misses are forgiven: the
    /// faults that caused them have been mended.
    pub fn is_as_drawn(&mut self) -> bool {
        let is_as_drawn = self.chart.as_ref().is_some_and(|chart| !chart.has_drifted());
        if is_as_drawn {
            (self.misses, self.is_due) = (0, false);
        }
        is_as_drawn
    }

    pub fn has_missed(&self) -> bool {
        self.misses > 0
    }

    pub fn renew(&mut self, chart: Option<Chart>, is_bare: bool) {
        *self =
            Self { chart, is_bare, drawings: self.drawings.saturating_add(1), ..Self::default() };
    }

    pub fn abandon(&mut self) {
        (self.chart, self.is_bare, self.misses) = (None, false, 0);
    }
}
