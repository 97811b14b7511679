//! Attempts for a `seq` that another is being judged for, as a client makes that tries again at each
//! deadline.
//!
//! They wait outside the queue, and go back to its end one at a time, so they hold up nobody else.
//! Those with the same step share a verdict, so they can't pile up either.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_model::{Seq, SwitchId, Verdict};

use super::{Asker, Candidate};
use crate::leader::Leader;

/// By the `seq` that they want, in order of arrival.
pub type Rivals = BTreeMap<(SwitchId, Seq), VecDeque<Candidate>>;

impl Leader {
    /// The `seq`s of the candidates that are undecided, but that the line doesn't count on.
    pub(super) fn seqs_aside(&self) -> BTreeSet<(SwitchId, Seq)> {
        let suspects = self.gate.line.entries.iter().filter(|entry| entry.is_suspect);
        let explained = self.gate.explanations.iter().map(|it| &it.candidate);
        let candidates =
            suspects.map(|entry| &entry.candidate).chain(explained).chain(&self.gate.yielding);
        candidates.flat_map(|it| &it.step.changes).map(|it| (it.switch, it.seq)).collect()
    }

    /// Queues the next attempt for each `seq` that is free again, and all for one that is used up.
    pub(super) fn wake_rivals(&mut self) {
        if self.gate.rivals.is_empty() {
            return;
        }
        let (in_line, aside) = (self.gate.line.seqs(), self.seqs_aside());
        self.gate.rivals.retain(|&(switch, seq), rivals| {
            let count = if seq <= self.sequencer.placed_seq(switch) {
                rivals.len()
            } else {
                usize::from(in_line.get(&switch) < Some(&seq) && !aside.contains(&(switch, seq)))
            };
            rivals.drain(..count).for_each(|rival| self.gate.queue.push(rival));
            !rivals.is_empty()
        });
    }

    /// The answers for a candidate that is turned down, and for the rivals that its verdict is as
    /// true of: they have the same step, and its cut has all that was placed before they came.
    pub(super) fn turn_down(
        &mut self,
        candidate: Candidate,
        verdict: Verdict,
    ) -> Vec<(Asker, Vec<Verdict>)> {
        let (step, mut all) = (candidate.step.clone(), vec![candidate]);
        // If the `seq` has been taken meanwhile, a rival may be a copy of what took it.
        if let Some(first) = step.changes.first()
            && self.sequencer.can_place(&step.changes).is_ok()
            && let Some(rivals) = self.gate.rivals.remove(&(first.switch, first.seq))
        {
            let (alike, others): (VecDeque<_>, _) = rivals
                .into_iter()
                .partition(|it| it.step == step && Some(it.came_at) <= verdict.position);
            all.extend(alike);
            self.gate
                .rivals
                .extend((!others.is_empty()).then_some(((first.switch, first.seq), others)));
        }
        let memory = &mut self.gate.memory;
        all.into_iter()
            .map(|it| (it.asker, vec![memory.turn_down(it.attempt, verdict.clone())]))
            .collect()
    }
}
