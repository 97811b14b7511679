//! Works out the verdict of a suspect, while the line moves on.
//!
//! One unexpected finding makes a suspect. The verdict needs every kind too, and proving that a kind
//! is absent can take a hundred times as long.

use hopcheck_model::{Judgement, Position, Seq, Step, SwitchId, Verdict};

use super::Candidate;
use super::decide::{Outcomes, passes};
use crate::leader::fleet::Fleet;
use crate::leader::{Leader, QuestionId, Responses};
use crate::message::{Packed, Question, Role, Trial};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Suspect,
    WideSuspect,
    /// Nothing has been found, but a shard has left it.
    Slow,
}

pub struct Explanation {
    purpose: Purpose,
    question: QuestionId,
    committed: Position,
    pub candidate: Candidate,
    /// The cut that it would have followed.
    position: Position,
    seqs: Vec<Seq>,
}

impl Leader {
    /// For one that would have come next.
    pub(super) fn explain(&mut self, candidate: Candidate, packed: Packed, purpose: Purpose) {
        // What may take long goes to one replica of each shard, so that the line has the other.
        let ask = if purpose == Purpose::Suspect { Fleet::ask_urgently } else { Fleet::ask };
        if purpose == Purpose::Slow {
            self.gate.overtaken = Some(Default::default());
        }
        let mut steps = self.uncommitted();
        steps.push((packed, Role::Judged(0)));
        let switches = (0..self.network.switch_slots() as u32).map(SwitchId);
        self.gate.explanations.push(Explanation {
            purpose,
            question: ask(&mut self.fleet, Question::Try(Trial { steps, ..Trial::default() })),
            committed: self.committed(),
            candidate,
            position: self.sequencer.position(),
            seqs: switches.map(|switch| self.sequencer.placed_seq(switch)).collect(),
        });
    }

    /// Has every undecided candidate judged afresh, since the base is being replaced.
    pub(in crate::leader) fn forget_judgements(&mut self) {
        let gate = &mut self.gate;
        let mut again = Vec::new();
        for explanation in gate.explanations.drain(..) {
            self.fleet.forget_question(explanation.question);
            again.push(explanation.candidate);
        }
        again.append(&mut gate.yielding);
        again.extend(gate.line.dissolve());
        gate.queue.put_back(again);
        gate.overtaken = None;
        gate.cordon.lower();
    }

    pub(super) fn is_being_explained(&self, attempt: u64) -> bool {
        self.gate.explanations.iter().any(|it| it.candidate.attempt == attempt)
    }

    pub(super) fn finish_explanations(&mut self) {
        let (mut again, mut answers) = (Vec::new(), Vec::new());
        for explanation in std::mem::take(&mut self.gate.explanations) {
            let Some(Responses { position, parts }) =
                self.fleet.take_responses(explanation.question)
            else {
                // One that is thorough has been tried again already, or can wait.
                if explanation.purpose != Purpose::Slow
                    && !explanation.candidate.is_thorough
                    && self.fleet.is_held_up(explanation.question)
                {
                    self.fleet.forget_question(explanation.question);
                    again.push(Candidate { is_thorough: true, ..explanation.candidate });
                } else {
                    self.gate.explanations.push(explanation);
                }
                continue;
            };
            let outcomes = Outcomes::join(parts).ok().filter(|_| position == explanation.committed);
            let Explanation { purpose, candidate, position, seqs, .. } = explanation;
            let judgement = outcomes.map(|mut it| it.judgements.remove(&0).unwrap_or_default());
            if purpose == Purpose::Slow {
                let overtaken = self.end_overtaking();
                if judgement.as_ref().is_none_or(passes) {
                    self.bring_back(candidate, judgement, overtaken);
                    continue;
                }
            }
            let Some(judgement) =
                judgement.filter(|it| !passes(it) && self.has_current_waivers(&candidate))
            else {
                // It was screened on top of something that has dropped out since, a failure has made
                // the shards pass this cut, or a waiver has come.
                again.push(Candidate { is_thorough: true, may_be_left: false, ..candidate });
                continue;
            };
            let seq_of = |switch: SwitchId| seqs.get(switch.index()).copied().unwrap_or_default();
            let verdict = self.unrecorded(&candidate.step, judgement, position, seq_of);
            answers.extend(self.turn_down(candidate, verdict));
        }
        self.gate.queue.put_back(again);
        self.tell_turned_down(answers);
    }

    /// The verdict of a step that would have followed the cut at `position`.
    pub(super) fn unrecorded(
        &self,
        step: &Step,
        mut judgement: Judgement,
        position: Position,
        seq_of: impl Fn(SwitchId) -> Seq,
    ) -> Verdict {
        judgement.fill_seqs(|name| {
            let Some(switch) = self.network.past_switch_id(name) else { return Seq(0) };
            let own = step.changes.iter().rfind(|change| change.switch == switch);
            own.map_or_else(|| seq_of(switch), |change| change.seq)
        });
        Verdict { recorded: Some(false), ..Verdict::of_step(position, judgement) }
    }
}
