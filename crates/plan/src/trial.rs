//! Moves an engine between the states that subsets of the changes make.

use crate::relations::Relations;
use foldhash::HashSet;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Judgement, Step, SwitchId};

pub fn passes(judgement: &Judgement) -> bool {
    judgement.is_safe() || judgement.is_expected()
}

/// Changes that write the same key are applied in their order and taken back in the reverse. All
/// others commute, so each can be taken back alone.
pub struct Trial<'a> {
    engine: &'a mut Engine,
    relations: &'a Relations,
    steps: Vec<Step>,
    /// For each applied change, what takes it back.
    undo: Vec<Option<Step>>,
    pub judged: u64,
}

impl<'a> Trial<'a> {
    pub fn new(engine: &'a mut Engine, changes: &[Change], relations: &'a Relations) -> Trial<'a> {
        let steps = changes.iter().cloned().map(Step::from).collect();
        Trial { engine, relations, steps, undo: vec![None; changes.len()], judged: 0 }
    }

    pub fn relations(&self) -> &'a Relations {
        self.relations
    }

    pub fn is_applied(&self, change: usize) -> bool {
        self.undo[change].is_some()
    }

    /// Whether it isn't applied, and all that must come before it are.
    pub fn is_ready(&self, change: usize) -> bool {
        !self.is_applied(change)
            && self.relations.before(change).iter().all(|&it| self.is_applied(it))
    }

    pub fn apply(&mut self, change: usize) {
        debug_assert!(self.is_ready(change));
        self.undo[change] = Some(self.engine.inverse(&self.steps[change]));
        self.engine.apply(&self.steps[change]);
    }

    pub fn take_back(&mut self, change: usize) {
        if let Some(undo) = self.undo[change].take() {
            self.engine.apply(&undo);
        }
    }

    /// Has exactly those of `changes` applied whose place in the list is `wanted`. The list has
    /// each change after those that must come before it.
    pub fn set(&mut self, changes: &[usize], wanted: impl Fn(usize) -> bool) {
        for (_, &change) in changes.iter().enumerate().rev().filter(|(place, _)| !wanted(*place)) {
            self.take_back(change);
        }
        for (place, &change) in changes.iter().enumerate() {
            if wanted(place) && !self.is_applied(change) {
                self.apply(change);
            }
        }
    }

    /// What a ready change would bring now. It is left unapplied.
    pub fn judge(&mut self, change: usize) -> Judgement {
        debug_assert!(self.is_ready(change));
        self.judged += 1;
        let undo = self.engine.inverse(&self.steps[change]);
        let judgement = self.engine.judge(&self.steps[change]);
        self.engine.apply(&undo);
        judgement
    }

    pub fn switch_of(&self, change: usize) -> SwitchId {
        self.steps[change].changes[0].switch
    }

    /// It stays the same across the judging of a change that is idle.
    pub fn stirs(&self) -> Option<u64> {
        self.engine.stirs()
    }

    /// The switches whose changes keep the others from being safe in any order, as far as is known.
    pub fn left_out(
        &mut self,
        round: &[usize],
        stirring: &HashSet<SwitchId>,
    ) -> Option<HashSet<SwitchId>> {
        let changes = round.iter().map(|&change| self.steps[change].changes[0].clone());
        self.engine
            .left_out_of_round(&Step { changes: changes.collect(), ..Step::default() }, stirring)
    }

    pub fn passes(&mut self, change: usize) -> bool {
        passes(&self.judge(change))
    }
}
