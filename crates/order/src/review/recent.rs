//! The destinations of the last steps, while the gate is in use.
//!
//! An agent's report that loses its `seq` to a gated step counts only from that step's date, a few
//! milliseconds late. If no other step around then touches its packets, that alters no order and hides nothing.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use hopcheck_model::{Footprint, KeyRange, Position, Scope};

use crate::{Stamp, Timing};

/// Steps are noted for this long after a gated one.
const NOTED_FOR_US: u64 = 60_000_000;
/// Each is kept this long, since a report is looked at only once it has its verdict.
const KEPT_US: u64 = 2_000_000;
const MOST_KEPT: usize = 16_384;

#[derive(Debug, Default)]
pub(super) struct RecentSteps {
    steps: VecDeque<RecentStep>,
    /// It has every step that is dated after this.
    whole_after_us: u64,
    noted_until_us: u64,
}

#[derive(Debug)]
struct RecentStep {
    position: Position,
    stamp: Stamp,
    footprint: Footprint,
}

impl RecentSteps {
    pub fn push(
        &mut self,
        position: Position,
        stamp: Stamp,
        footprint: impl FnOnce() -> Footprint,
    ) {
        let now_us = stamp.as_of_us();
        if stamp.timing == Timing::Gated {
            self.noted_until_us = now_us + NOTED_FOR_US;
        }
        if now_us > self.noted_until_us {
            return self.steps.clear();
        } else if self.steps.is_empty() {
            self.whole_after_us = now_us;
        }
        self.steps.push_back(RecentStep { position, stamp, footprint: footprint() });
        while self.steps.len() > MOST_KEPT || self.steps[0].stamp.as_of_us() + KEPT_US < now_us {
            let dropped_us = self.steps.pop_front().map_or(0, |it| it.stamp.as_of_us());
            self.whole_after_us = self.whole_after_us.max(dropped_us);
        }
    }

    /// Whether the step is a report that has a gated step's date, and is known to be the only one so far
    /// that touches its packets between these times.
    pub fn is_alone(&self, position: Position, times_us: RangeInclusive<u64>) -> bool {
        let Ok(index) = self.steps.binary_search_by_key(&position, |it| it.position) else {
            return false;
        };
        let RecentStep { stamp, footprint: Footprint::Routes(routes), .. } = &self.steps[index]
        else {
            return false;
        };
        let scope = Scope::from_iter(routes.iter().map(|it| KeyRange::of(it.0, it.1)));
        let mut others = self.steps.iter().filter(|it| {
            it.position != position
                && it.stamp.latest_us() >= *times_us.start()
                && it.stamp.at_us <= *times_us.end()
        });
        let has_its_date =
            |it: &RecentStep| it.stamp.timing == Timing::Gated && it.stamp.at_us == stamp.at_us;
        stamp.timing == Timing::Reported
            && self.whole_after_us < *times_us.start()
            && others.clone().any(has_its_date)
            && !others.any(|it| it.footprint.touches(&scope))
    }
}
