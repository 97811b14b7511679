//! Sends the line to the shards, in rounds that wait neither for the log nor for each other.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Footprint, Position, Step};

use super::decide::Outcomes;
use super::footprints::ranges;
use crate::leader::{Leader, QuestionId, Responses};
use crate::message::{Packed, Question, Role, Trial};

/// While rounds are out, the next waits this long for each two of them, unless it is full.
const APART_US: u64 = 1_000;
/// Small, so that a shard's replicas share a burst.
const ROUND_STEPS: usize = 256;
/// A candidate that drops out makes shards take back the rest of the line, and apply it again.
const LINE_STEPS: usize = 768;
/// Past these, steps cost more to send along with each round than to wait for.
const MOST_UNCOMMITTED: u64 = 4096;
const LARGE_OPS: usize = 4096;

struct Round {
    number: u64,
    question: QuestionId,
    /// The cut that it was put on top of.
    committed: Position,
}

#[derive(Default)]
pub struct Rounds {
    out: Vec<Round>,
    started: u64,
    started_us: u64,
    is_retrying: bool,
    /// The placed steps that the last round was given, which have no gaps between them.
    placed: VecDeque<(Position, Packed)>,
    /// No round starts until this is committed.
    settles: Position,
}

impl Leader {
    /// Has the line judged where it needs to be, with as many new candidates as it can take.
    pub(super) fn start_rounds(&mut self) {
        if !self.can_place() {
            return;
        }
        let line = &self.gate.line;
        if line.counted_on().any(|entry| line.intruded.meets(ranges(&entry.footprint))) {
            self.gate.cordon.note_conflict(self.now_us);
        }
        let mut is_needed = line.needs_round();
        if !is_needed {
            self.gate.line.forget_doubts();
        } else if line.is_closed || !self.is_settled() {
            self.gate.queue.put_back(self.gate.line.dissolve());
            is_needed = false;
        }
        while self.admit(is_needed) | std::mem::take(&mut is_needed) {
            self.ask_round();
            if self.gate.line.is_closed || self.gate.cordon.is_wanted(self.now_us) {
                self.gate.cordon.raise(self.now_us);
            }
        }
        if self.gate.line.entries.is_empty() {
            for round in self.gate.rounds.out.drain(..) {
                self.fleet.forget_question(round.question);
            }
            match self.gate.queue.is_empty() || self.is_settled() {
                true => self.gate.cordon.lower(),
                false => self.gate.cordon.raise(self.now_us),
            }
        } else if !self.gate.line.is_closed && !self.gate.cordon.is_wanted(self.now_us) {
            self.gate.cordon.lower();
        }
    }

    /// Moves a round's worth of candidates into the line, if it is time. Says whether there were any.
    fn admit(&mut self, is_round_due: bool) -> bool {
        let (line, rounds) = (&self.gate.line, &self.gate.rounds);
        let apart_us = APART_US * (rounds.out.len() as u64).div_ceil(2);
        let is_due = is_round_due
            || self.now_us >= rounds.started_us + apart_us
            || self.gate.queue.len() >= ROUND_STEPS;
        // Behind a cordon, other steps get their turn whenever the line is empty.
        let is_open = !line.is_closed && !self.gate.cordon.is_wanted(self.now_us);
        let room = LINE_STEPS - line.entries.len();
        if !(line.entries.is_empty() || is_open && is_due && room >= ROUND_STEPS / 4) {
            return false;
        }
        self.wake_queue();
        if self.gate.queue.is_empty() {
            return false;
        }
        let is_cordoned = self.gate.cordon.is_wanted(self.now_us);
        let mut candidates =
            self.choose_round(if is_cordoned { room } else { room.min(ROUND_STEPS) });
        if candidates.is_empty() {
            return false;
        }
        self.entangle_trial(candidates.iter_mut().map(|candidate| &mut candidate.step));
        self.gate.line.is_closed =
            candidates.iter().any(|it| self.must_settle(&it.step) || is_large(&it.step));
        for mut candidate in candidates {
            // Screening passes over what is expected, which may be too complex to judge.
            candidate.is_thorough |=
                self.gate.line.is_closed || candidate.step.expectations().next().is_some();
            candidate.may_be_left &= !self.gate.line.is_closed;
            self.gate.line.push(candidate);
        }
        true
    }

    fn ask_round(&mut self) {
        let (number, committed) = (self.gate.rounds.started + 1, self.committed());
        let blind = self.blind_switches();
        let entries = self.gate.line.entries.iter().filter(|_| !blind.is_empty());
        let reveals = entries.map(|it| (it.id, self.revealed_by(&it.candidate.step, &blind)));
        let reveals: BTreeMap<_, _> = reveals.filter(|(_, known)| !known.is_empty()).collect();
        let is_hurried = blind.is_empty() && self.may_hurry();
        let blind = blind.into_keys().collect();
        let mut trial = Trial { steps: self.uncommitted(), blind, reveals, ..Trial::default() };
        trial.wants_reaches = self.targets.is_empty();
        self.gate.line.cast(number, is_hurried, &mut trial);
        let question = self.fleet.ask_urgently(Question::Try(trial));
        let rounds = &mut self.gate.rounds;
        rounds.out.push(Round { number, question, committed });
        (rounds.started, rounds.started_us) = (number, self.now_us);
    }

    /// The steps between the committed cut and the line.
    pub(super) fn uncommitted(&mut self) -> Vec<(Packed, Role)> {
        let (committed, placed) = (self.committed(), &mut self.gate.rounds.placed);
        while placed.pop_front_if(|(position, _)| *position <= committed).is_some() {}
        let known = placed.back().map_or(committed, |&(position, _)| position);
        for position in (known.0 + 1..=self.window.last().0).map(Position) {
            placed.push_back((position, Packed::new(&self.window.placed(position).step)));
        }
        placed.iter().map(|(_, packed)| (packed.clone(), Role::Given)).collect()
    }

    /// Hands the line whatever the shards have answered.
    pub(super) fn finish_rounds(&mut self) {
        for round in std::mem::take(&mut self.gate.rounds.out) {
            let Some(Responses { position, parts }) = self.fleet.take_responses(round.question)
            else {
                self.gate.rounds.out.push(round);
                continue;
            };
            // If it was put again after a failure, some of what it was given may be in the cut.
            let outcomes = Outcomes::join(parts).ok().filter(|_| position == round.committed);
            self.gate.line.handle_round(round.number, outcomes);
            self.gate.rounds.is_retrying = false;
        }
        self.retry_held_up_rounds();
    }

    /// Has the line judged by other replicas, if its first round is behind something slow. The work is
    /// then done twice, so not while the line is long, and not again before there is an answer.
    fn retry_held_up_rounds(&mut self) {
        let (rounds, line) = (&mut self.gate.rounds, &mut self.gate.line);
        if rounds.is_retrying
            || line.entries.len() > ROUND_STEPS
            || !rounds.out.first().is_some_and(|first| self.fleet.is_held_up(first.question))
        {
            return;
        }
        rounds.is_retrying = true;
        for round in rounds.out.drain(..) {
            self.fleet.forget_question(round.question);
            line.handle_round(round.number, None);
        }
    }

    /// Whether the step alters more than tables, or makes shards fetch the tables of a new target.
    /// Those come from the ledger, so such a step is neither judged on top of uncommitted ones nor
    /// given to a round.
    pub(super) fn must_settle(&self, step: &Step) -> bool {
        !step.edits.is_empty() || step.intents.is_some() || self.targets.lacks_one_of(step)
    }

    /// Whether nothing lies between the committed cut and a new candidate.
    pub(super) fn is_at_rest(&self) -> bool {
        self.gate.line.entries.is_empty() && self.committed() == self.window.last()
    }

    pub(super) fn is_settled(&self) -> bool {
        let committed = self.committed();
        committed >= self.gate.rounds.settles
            && self.window.last().0 - committed.0 <= MOST_UNCOMMITTED
    }

    /// Has the next round wait until all that is placed is committed.
    pub(super) fn settle(&mut self) {
        self.gate.rounds.settles = self.window.last();
    }

    /// Call this just before a step that didn't come through the gate is placed.
    pub(in crate::leader) fn note_ungated(&mut self, step: &Step) {
        let has_new_target = self.targets.lacks_one_of(step);
        if has_new_target || is_large(step) {
            self.gate.rounds.settles = self.window.last().next();
        }
        if !self.gate.line.entries.is_empty() || self.gate.overtaken.is_some() {
            let is_entangled = has_new_target || self.targets.is_written_by(step);
            let footprint = if is_entangled { Footprint::Everything } else { step.footprint() };
            self.gate.line.note_intruder(&footprint);
            self.gate.overtaken.iter_mut().for_each(|it| it.add(ranges(&footprint)));
        }
    }
}

fn is_large(step: &Step) -> bool {
    step.changes.len() > LARGE_OPS || step.ops().nth(LARGE_OPS).is_some()
}
