//! The steps that a replica has left to its partner, and the way back to them.

use std::collections::VecDeque;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{Judgement, Position, Step};

struct Applied {
    position: Position,
    step: Arc<Step>,
    undo: Step,
    is_left: bool,
}

/// Every step since the first that is left, and whose verdict isn't stored yet.
#[derive(Default)]
pub struct Backlog {
    steps: VecDeque<Applied>,
    /// The positions of those that are left.
    left: VecDeque<Position>,
}

impl Backlog {
    /// Notes a step that has just been applied.
    pub fn push(&mut self, position: Position, step: &Arc<Step>, undo: Step, is_left: bool) {
        self.left.extend(is_left.then_some(position));
        if !self.left.is_empty() {
            self.steps.push_back(Applied { position, step: step.clone(), undo, is_left });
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
        while self.steps.pop_front_if(|applied| applied.position < first).is_some() {}
    }

    /// Takes steps back and applies them again, this time judging those left that are wanted.
    pub fn judge(
        &mut self,
        engine: &mut Engine,
        is_wanted: impl Fn(Position) -> bool,
    ) -> Vec<(Position, Judgement)> {
        let Some(&first) = self.left.iter().find(|&&left| is_wanted(left)) else {
            return Vec::new();
        };
        let start = self.steps.partition_point(|applied| applied.position < first);
        self.steps.range(start..).rev().for_each(|applied| engine.apply(&applied.undo));
        let again = |applied: &mut Applied| {
            if applied.is_left && is_wanted(applied.position) {
                applied.is_left = false;
                return Some((applied.position, engine.judge(&applied.step)));
            }
            engine.apply(&applied.step);
            None
        };
        let judged = self.steps.range_mut(start..).filter_map(again).collect();
        self.left.retain(|&left| !is_wanted(left));
        self.forget_through(Position(0));
        judged
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }
}
