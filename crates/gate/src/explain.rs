//! Works out the verdict of a suspect, while the line moves on.
//!
//! One unexpected finding makes a suspect. The verdict needs every kind too, and proving that a kind
//! is absent can take a hundred times as long.
//!
//! The line pauses only for a suspect that isn't slow and that may be cleared, or whose turn others wait for. If that
//! one isn't turned down after all, it is still first.

use hopcheck_model::{Position, Seq, SwitchId};

use crate::candidate::Candidate;
use crate::line::LineEntry;
use crate::slow::{Overtaken, Overtaking};
use crate::trial::{Outcomes, Role, Trial, passes};
use crate::{Gate, Pace, TrialId, View};

pub struct Explanation<T> {
    pub trial: TrialId,
    pub candidate: Candidate<T>,
    /// Nothing has been found, but a shard has left it.
    is_slow: bool,
    pauses_line: bool,
    committed: Position,
    /// The cut that it would have followed.
    position: Position,
    seqs: Vec<Seq>,
}

impl<T: Clone> Gate<T> {
    /// Whether nothing may join the line, or leave it.
    pub(crate) fn is_paused(&self) -> bool {
        self.explanations.iter().any(|it| it.pauses_line)
    }

    /// For one that would have come next.
    pub(crate) fn explain(&mut self, entry: LineEntry<T>, view: &View<T>) {
        let is_slow = passes(&entry.judgement);
        if is_slow {
            self.overtaking =
                Some(Overtaking { overtaken: Overtaken::default(), yielding: Vec::new() });
        }
        let mut steps = self.rounds.uncommitted(view);
        steps.push((entry.packed, Role::Judged(0)));
        let switches = (0..view.network.switch_slots() as u32).map(SwitchId);
        let (mut trial, candidate) = (Trial { steps, ..Trial::default() }, &entry.candidate);
        if entry.judgement.unexpected {
            trial.blind =
                view.spots_with(candidate.network(view)).known_us(candidate.asked.time_us);
            trial.reveals = candidate.revealed(view).into_iter().map(|it| (it, 0, 0)).collect();
        }
        self.explanations.push(Explanation {
            trial: self.out.ask(trial, Pace::Quick),
            pauses_line: !is_slow && (entry.may_be_cleared || entry.candidate.turn.is_some()),
            candidate: entry.candidate,
            is_slow,
            committed: view.committed,
            position: view.last(),
            seqs: switches.map(|switch| view.placed_seq(switch)).collect(),
        });
    }

    pub(crate) fn finish_explanations(&mut self, view: &View<T>) {
        let (mut again, was_paused) = (Vec::new(), self.is_paused());
        for explanation in std::mem::take(&mut self.explanations) {
            let Explanation { trial, is_slow, committed, .. } = explanation;
            let Some(answered) = self.out.answered.remove(&trial) else {
                self.explanations.push(explanation);
                continue;
            };
            let Explanation { candidate, position, seqs, .. } = explanation;
            let outcomes = Outcomes::on(committed, answered);
            let met = outcomes.as_ref().and_then(|it| it.unsure_ends.get(&0).copied());
            let judgement = outcomes.map(|mut it| it.judgements.remove(&0).unwrap_or_default());
            let overtaken = is_slow.then(|| self.end_overtaking());
            match (judgement, overtaken) {
                (Some(found), _) if !passes(&found) && candidate.has_current_waivers(view) => {
                    let seq_of = |it: SwitchId| seqs.get(it.index()).copied().unwrap_or_default();
                    self.conclude(candidate, found, met, (position, seq_of), view);
                }
                (judgement, Some(overtaken)) => {
                    self.bring_back(candidate, judgement.filter(passes), overtaken, view);
                }
                // It was screened on top of something that has dropped out since, a failure has made
                // the shards pass this cut, or a waiver has come.
                _ => again.push(candidate.made_thorough()),
            }
        }
        if was_paused && !self.is_paused() && !again.is_empty() {
            again.extend(self.line.dissolve());
        }
        self.queue.put_back(again);
    }
}
