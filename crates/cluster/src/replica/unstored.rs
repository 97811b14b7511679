//! A replica's answers that aren't plainly safe, until their verdicts are stored.
//!
//! A witness can be a thousand times the size of its step, and the leader keeps each too. So a replica that
//! has too many waits for the log. But the log may be waiting for it, as when an alarm is to be weighed at
//! a later position. So while nothing is being stored, it goes on in stages.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use hopcheck_model::{Judgement, Position};

/// About 8 MiB.
const MOST_HOPS: usize = 50_000;
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Unstored {
    exceptions: BTreeMap<Position, Judgement>,
    hops: usize,
    /// How many an open step may come to have, going by the last few.
    likely_hops: usize,
    /// How many it had when it last gave up waiting.
    excused_hops: usize,
    waits_since: Option<Duration>,
}

impl Unstored {
    pub fn insert(&mut self, position: Position, judgement: Judgement) {
        if judgement != Judgement::default() {
            self.hops += judgement.hops();
            self.hops -= self.exceptions.insert(position, judgement).map_or(0, |it| it.hops());
        }
    }

    /// Takes note of the answer to a step that was open.
    pub fn note_closed(&mut self, judgement: &Judgement) {
        self.likely_hops = judgement.hops().max(self.likely_hops * 7 / 8);
    }

    /// Call it whenever more is stored.
    pub fn forget_through(&mut self, stored: Position) {
        let forgotten = self.exceptions.extract_if(..=stored, |_, _| true);
        self.hops -= forgotten.map(|it| it.1.hops()).sum::<usize>();
        (self.excused_hops, self.waits_since) = (0, None);
    }

    pub fn within(&self, span: impl RangeBounds<Position>) -> Vec<(Position, Judgement)> {
        self.exceptions.range(span).map(|(&position, it)| (position, it.clone())).collect()
    }

    pub fn has_room(&mut self, open_steps: usize, now: impl FnOnce() -> Duration) -> bool {
        let hops = self.hops + open_steps * self.likely_hops;
        if hops < self.excused_hops + MOST_HOPS {
            return true;
        }
        let now = now();
        let is_in_vain = now - *self.waits_since.get_or_insert(now) >= PATIENCE;
        if is_in_vain {
            (self.excused_hops, self.waits_since) = (hops, None);
        }
        is_in_vain
    }
}
