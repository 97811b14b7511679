//! A question may propose a rewrite whose target the replica doesn't mirror, or a premise for a switch that
//! it doesn't follow. No verdict must wait while those tables are fetched,
//! and the leader wouldn't keep them up to date.
//!
//! So the replica goes on without them, and its shell gives them to a *fork*: a copy that only applies
//! steps. The question is then answered on the fork's tables.

use std::collections::BTreeSet;

use hopcheck_engine::Engine;
use hopcheck_ledger::Placed;
use hopcheck_model::{Position, SwitchId, Targets};

use super::trial::Ahead;
use super::{Host, Replica};
use crate::message::{FromReplica, Question};

/// A fork's tables at one position.
pub struct Forked {
    pub(super) at: Position,
    engine: Engine,
    followed_early: BTreeSet<SwitchId>,
}

impl Replica {
    /// If so, the question is for [`Self::handle_forked`], and not for [`Self::handle_question`].
    pub fn needs_fork(&mut self, at: Position, question: &Question) -> bool {
        at == self.through && !self.lacks_for(question).is_empty()
    }

    pub fn fork(&mut self, host: Host) -> Replica {
        self.ahead.take_back(&mut self.engine);
        let new = Replica::new(self.engine.fork(), self.through, host);
        Replica { is_fork: true, followed_early: self.followed_early.clone(), ..new }
    }

    /// For a fork. It either has the tables that the question needs, or comes to [lack](Self::is_lacking) some.
    pub fn tables_for(&mut self, question: &Question) -> Option<Forked> {
        let targets = self.lacks_for(question);
        if targets.is_empty() {
            let (engine, followed_early) = (self.engine.fork(), self.followed_early.clone());
            return Some(Forked { at: self.through, engine, followed_early });
        }
        self.history_after = self.through;
        self.lack = Some(self.lack_of(targets));
        None
    }

    /// As [`Self::handle_question`], however far the replica has gone since it was asked.
    pub fn handle_forked(
        &mut self,
        id: u64,
        question: Question,
        Forked { at, mut engine, followed_early }: Forked,
    ) -> Option<FromReplica> {
        let Question::Try(trial) = &question else {
            self.start_on(engine, id, question);
            return None;
        };
        if at == self.through {
            self.tables_of_round = Some(Forked { at, engine: engine.fork(), followed_early });
        }
        let steps = Ahead::default().run(&mut engine, trial, &trial.steps);
        let response = Some(self.rounds.start(id, steps, &mut self.decisions));
        Some(FromReplica::Respond { id, response })
    }

    /// Spares a step that has passed the gate a second fetch, for which verdicts would wait.
    pub(super) fn take_tables_of_round(&mut self, Placed { position, step, stamp }: &Placed) {
        let Some(Forked { at, engine, mut followed_early }) = self.tables_of_round.take() else {
            return;
        };
        // The leader sends the steps for no other targets, so their mirrors would go stale.
        let mut fed = self.engine.mirrored().clone();
        fed.extend(engine.targets().iter());
        fed.note_step(step);
        let is_fed = engine.mirrored().iter().all(|it| fed.covers(it));
        // A rewind can reach back past a stamped step, to those that the history lacks.
        if is_fed && at.next() == *position && stamp.is_none() {
            followed_early.retain(|&it| fed.follows(it));
            self.reproof.end();
            (self.engine, self.ahead) = (engine, Ahead::default());
            self.followed_early = followed_early;
        }
    }

    fn lacks_for(&mut self, question: &Question) -> Targets {
        match question {
            Question::Try(trial) | Question::DryRun(trial) => {
                let steps = trial.steps.iter().filter(|it| it.0.may_need_other_rules);
                self.prepare_for(&Vec::from_iter(steps.map(|it| it.0.unpack())))
            }
            Question::Plan(script) => self.prepare_for(script.steps.values()),
            _ => Targets::default(),
        }
    }
}
