//! The steps that a replica has left to its partner, and the way back to them.
//!
//! They are kept encoded, back to back. Few are ever read again, and by the time that a verdict is
//! stored a decoded step has left the cache, so that even freeing it would be slow.

use std::collections::VecDeque;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_ledger::Placed;
use hopcheck_model::{Judgement, Position, Step};

use super::Decisions;

/// Room that a storm has needed is given back once the backlog is smaller than this.
const KEPT_BYTES: usize = 256 << 10;

struct Applied {
    position: Position,
    /// Of the step as it was placed, and then its inverse.
    bytes: usize,
    is_left: bool,
}

/// Every step since the first that is left, and whose verdict isn't stored yet.
#[derive(Default)]
pub struct Backlog {
    steps: VecDeque<Applied>,
    /// The positions of those that are left.
    left: VecDeque<Position>,
    encoded: VecDeque<u8>,
    scratch: Vec<u8>,
}

impl Backlog {
    /// Notes a step that has just been applied. `placed` is as the feed had it.
    pub fn push(&mut self, position: Position, placed: &[u8], undo: &Step, is_left: bool) {
        self.left.extend(is_left.then_some(position));
        if !self.left.is_empty() {
            self.scratch.clear();
            self.scratch.extend_from_slice(placed);
            postcard::to_io(undo, &mut self.scratch).expect("a step is plain data");
            self.encoded.extend(&self.scratch);
            self.steps.push_back(Applied { position, bytes: self.scratch.len(), is_left });
        }
    }

    pub fn left_after(&self, position: Position) -> Vec<Position> {
        self.left.range(self.left.partition_point(|&left| left <= position)..).copied().collect()
    }

    pub fn has_left_after(&self, position: Position) -> bool {
        self.left.back().is_some_and(|&last| last > position)
    }

    pub fn forget_through(&mut self, stored: Position) {
        while self.left.pop_front_if(|left| *left <= stored).is_some() {}
        let first = self.left.front().copied().unwrap_or(Position(u64::MAX));
        let gone = std::iter::from_fn(|| self.steps.pop_front_if(|it| it.position < first));
        self.encoded.drain(..gone.map(|applied| applied.bytes).sum::<usize>());
        if self.encoded.len() < KEPT_BYTES / 2 && self.encoded.capacity() > 2 * KEPT_BYTES {
            self.encoded.shrink_to(KEPT_BYTES);
            self.steps.shrink_to_fit();
            self.left.shrink_to_fit();
            self.scratch = Vec::new();
        }
    }

    /// Takes steps back and applies them again, this time judging those left that are wanted.
    pub fn judge(
        &mut self,
        engine: &mut Engine,
        decisions: &mut Decisions,
        is_wanted: impl Fn(Position) -> bool,
    ) -> Vec<(Position, Judgement)> {
        let Some(&first) = self.left.iter().find(|&&left| is_wanted(left)) else {
            return Vec::new();
        };
        let start = self.steps.partition_point(|applied| applied.position < first);
        let mut rest = &*self.encoded.make_contiguous();
        let mut undone = Vec::new();
        for applied in self.steps.range(start..).rev() {
            let own = rest.split_off(rest.len() - applied.bytes..).expect("each has its bytes");
            let (placed, undo): (Placed, Step) =
                postcard::from_bytes(own).expect("they were decoded or encoded here");
            engine.apply(&undo);
            undone.push(placed.step);
        }
        let again = |(applied, step): (&mut Applied, &Arc<Step>)| {
            if applied.is_left && is_wanted(applied.position) {
                applied.is_left = false;
                let judge = |engine: &mut Engine| Some(engine.judge(step));
                let judgement = decisions.watch(engine, (Some(applied.position), step), judge)?;
                return Some((applied.position, judgement));
            }
            engine.apply(step);
            None
        };
        let steps = self.steps.range_mut(start..).zip(undone.iter().rev());
        let judged = steps.filter_map(again).collect();
        self.left.retain(|&left| !is_wanted(left));
        self.forget_through(Position(0));
        judged
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }
}
