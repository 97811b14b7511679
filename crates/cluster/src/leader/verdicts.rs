//! Joins the shards' answers into verdicts, gives them out, and stores them.
//!
//! A verdict is given out before it is stored. That is sound because it follows from the log: if
//! this leader dies first, the next one gets the same result from the verifiers. The few that might
//! come out otherwise are stored first, at once, even if an earlier step is still being judged.

use std::sync::Arc;

use hopcheck_ledger::Entry;
use hopcheck_model::{Judgement, Network, Position, Seq, Verdict};
use hopcheck_order::review::Reviewer;

use super::batches::Proposed;
use super::window::{Slot, Window};
use super::{Leader, Outbox};
use crate::message::Answer;

/// Verdicts are stored at most this often, with a batch if there is one, so as to share its sync.
const STORE_US: u64 = 4_000;
/// How long they wait for a batch to go with.
const STORE_ALONE_US: u64 = 8_000;
const EXCEPTIONS_PER_ENTRY: usize = 2048;

pub struct Storing {
    /// While an entry is under way, the steps past its mark that it has verdicts of.
    ahead: Option<Vec<Position>>,
    proposed_us: u64,
    /// Earlier leaders may have given out the verdicts through here.
    inherited: Position,
}

impl Storing {
    pub fn new(inherited: Position) -> Self {
        Self { ahead: None, proposed_us: 0, inherited }
    }
}

/// Counts one of the things that a verdict needs, and answers if it was the last.
pub fn note_answer(
    window: &mut Window,
    position: Position,
    found: Option<Judgement>,
    network: &Network,
    outbox: &mut Outbox,
) {
    let slot = window.slot_mut(position);
    if let Some(found) = found {
        slot.add(found);
    }
    slot.needs -= 1;
    if slot.needs > 0 {
        return;
    }
    if slot.is_stamped
        && !slot.weighed
        && !slot.is_stored
        && slot.judgement.as_deref().is_some_and(Reviewer::must_weigh)
    {
        return window.accuse(position);
    }
    if let Some(mut judgement) = slot.judgement.take() {
        let seq_of = |switch| window.seq_at(switch, position);
        judgement.fill_seqs(|name| network.past_switch_id(name).map_or(Seq(0), seq_of));
        window.slot_mut(position).judgement = Some(judgement);
    }
    let slot = window.slot_mut(position);
    if slot.must_be_stored_first() {
        window.to_store.push_back(position);
    } else {
        answer_waiters(slot, outbox);
    }
}

pub fn answer_waiters(slot: &mut Slot, outbox: &mut Outbox) {
    let answer = || answer_of(slot.position, slot.judgement.as_deref(), slot.unchecked);
    slot.waiters.iter().for_each(|&(tag, _)| outbox.answer_for(tag, slot.position, answer));
    slot.waiters.clear();
}

/// The final answer for each of a step's changes. No judgement means safe.
pub fn answer_of(position: Position, judgement: Option<&Judgement>, unchecked: bool) -> Answer {
    if judgement.is_none() && !unchecked {
        return Answer::Safe(position);
    }
    let verdict = Verdict::of_step(position, judgement.cloned().unwrap_or_default());
    Answer::Judged(Arc::new(Verdict { unchecked, ..verdict }))
}

impl Leader {
    /// The last position whose verdict is stored, and which of these later steps have had theirs
    /// given out. `None` while one that an earlier leader may have answered is being judged again.
    pub fn given_verdicts(&self, steps: &[Position]) -> Option<(Position, Vec<Verdict>)> {
        let (stored, last) = (self.window.stored(), self.window.last());
        let unstored = steps.iter().filter(|&&it| stored < it && it <= last);
        let slots = unstored.flat_map(|&it| self.window.span(Position(it.0 - 1), it));
        let mut given = Vec::new();
        for slot in slots {
            if slot.needs > 0 && slot.position <= self.storing.inherited {
                return None;
            } else if slot.needs == 0 && !slot.must_be_stored_first() {
                given.push(slot);
            }
        }
        let verdict = |slot: &Slot| {
            Verdict::of_step(slot.position, slot.judgement.as_deref().cloned().unwrap_or_default())
        };
        Some((stored, given.into_iter().map(verdict).collect()))
    }

    pub(super) fn next_store_us(&mut self) -> Option<u64> {
        self.has_verdicts_to_store().then(|| self.store_due_us(false))
    }

    pub(super) fn store_verdicts(&mut self, with_a_batch: bool) {
        if self.now_us < self.store_due_us(with_a_batch) || !self.has_verdicts_to_store() {
            return;
        }
        let (mut through, mut exceptions) = (self.window.stored(), Vec::new());
        let answered = self.window.answered();
        for slot in self.window.span(through, answered) {
            through = slot.position;
            let unstored = slot.judgement.as_deref().filter(|_| !slot.is_stored);
            exceptions.extend(unstored.map(|it| (through, it.clone())));
            if exceptions.len() == EXCEPTIONS_PER_ENTRY {
                break;
            }
        }
        self.window.to_store.retain(|&position| position > through);
        let count = self.window.to_store.len().min(EXCEPTIONS_PER_ENTRY - exceptions.len());
        let mut ahead = Vec::from_iter(self.window.to_store.drain(..count));
        ahead.sort_unstable();
        for &position in &ahead {
            let judgement = self.window.slot_mut(position).judgement.as_deref().cloned();
            exceptions.push((position, judgement.unwrap_or_default()));
        }
        (self.storing.ahead, self.storing.proposed_us) = (Some(ahead), self.now_us);
        self.propose(
            Entry::Verdicts { through, exceptions }.encode(),
            Proposed::Verdicts { through },
        );
    }

    pub(super) fn note_stored(&mut self, through: Position) {
        self.fleet.marks.stored = through;
        self.window.remove_through(through, |slot| answer_waiters(slot, &mut self.outbox));
        for position in self.storing.ahead.take().expect("the entry was under way") {
            let slot = self.window.slot_mut(position);
            slot.is_stored = true;
            answer_waiters(slot, &mut self.outbox);
        }
    }

    fn store_due_us(&self, with_a_batch: bool) -> u64 {
        let pause_us = if with_a_batch { STORE_US } else { STORE_ALONE_US };
        self.storing.proposed_us + if self.window.to_store.is_empty() { pause_us } else { 0 }
    }

    fn has_verdicts_to_store(&mut self) -> bool {
        self.storing.ahead.is_none()
            && (self.window.answered() > self.window.stored() || !self.window.to_store.is_empty())
    }
}
