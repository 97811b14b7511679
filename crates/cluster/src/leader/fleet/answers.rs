//! The answers that one shard owes, and those that it has given and that aren't stored yet.
//!
//! The first answer of any replica counts. It is kept for the others, which then needn't work it out,
//! and can still repeat it to the next leader.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Judgement, Position};

use crate::message::Judged;

#[derive(Default)]
pub struct Answers {
    owed: VecDeque<Position>,
    /// Those that aren't plainly safe.
    exceptions: BTreeMap<Position, Judgement>,
    /// Each of the shard's later steps is either owed or answered.
    unasked_through: Position,
}

impl Answers {
    pub fn after(unasked_through: Position) -> Self {
        Self { unasked_through, ..Self::default() }
    }

    pub fn owe(&mut self, position: Position) {
        self.owed.push_back(position);
    }

    /// Other shards answer for the step, since this one isn't serving.
    pub fn pass_over(&mut self, position: Position) {
        self.unasked_through = position;
    }

    /// A whole verdict will do as a shard's part, since joining it twice adds nothing.
    pub fn keep(&mut self, position: Position, judgement: &Judgement) {
        if *judgement != Judgement::default() {
            self.exceptions.insert(position, judgement.clone());
        }
    }

    pub fn forget_through(&mut self, stored: Position) {
        self.exceptions.extract_if(..=stored, |_, _| true).for_each(drop);
    }

    /// In order.
    pub fn owed(&self) -> impl Iterator<Item = Position> {
        self.owed.iter().copied()
    }

    pub fn first_owed_after(&self, after: Position) -> Option<Position> {
        self.owed.get(self.owed.partition_point(|&owed| owed <= after)).copied()
    }

    pub fn owes(&self, position: Position) -> bool {
        self.owed.binary_search(&position).is_ok()
    }

    /// For a step whose verdict isn't stored.
    pub fn of_step(&self, position: Position) -> Option<Judgement> {
        let is_answered = position > self.unasked_through && !self.owes(position);
        is_answered.then(|| self.exceptions.get(&position).cloned().unwrap_or_default())
    }

    /// The exceptions in `(after, through]`, if all those steps are answered.
    pub fn of_span(
        &self,
        after: Position,
        through: Position,
    ) -> Option<Vec<(Position, Judgement)>> {
        let next_owed = self.first_owed_after(after);
        let is_answered = after >= self.unasked_through && next_owed.is_none_or(|it| it > through);
        let exceptions = || self.exceptions.range(after.next()..through.next());
        is_answered.then(|| exceptions().map(|(&position, it)| (position, it.clone())).collect())
    }

    /// Passes on the answers that no other replica has given yet. `None` is safe.
    pub fn take(&mut self, judged: Judged, mut answer: impl FnMut(Position, Option<Judgement>)) {
        let Judged { after, through, exceptions, open, .. } = judged;
        let mut exceptions = exceptions.into_iter().peekable();
        let start = self.owed.partition_point(|&owed| owed <= after);
        let end = self.owed.partition_point(|&owed| owed <= through).max(start);
        let mut kept = start;
        for index in start..end {
            let position = self.owed[index];
            if open.binary_search_by_key(&position, |it| it.position).is_ok() {
                self.owed[kept] = position;
                kept += 1;
                continue;
            }
            while exceptions.next_if(|(at, _)| *at < position).is_some() {}
            let exception = exceptions.next_if(|(at, _)| *at == position).map(|(_, it)| it);
            exception.iter().for_each(|it| self.keep(position, it));
            answer(position, exception);
        }
        self.owed.drain(kept..end);
    }
}
