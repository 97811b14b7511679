//! Puts one switch's verdicts in `seq` order, as different shards answer at different speeds.

use std::collections::VecDeque;

use hopcheck_api::{Outcome, Verdict};
use hopcheck_messages::Ticket;
use hopcheck_model::Seq;

enum Slot {
    Open,
    /// `None` if the client has had its answer already.
    Answered(Option<Verdict>),
}

#[derive(Default)]
pub(super) struct Lane {
    slots: VecDeque<((Seq, Ticket), Slot)>,
    refusals: usize,
}

fn is_refusal(slot: &Slot) -> bool {
    matches!(slot, Slot::Answered(Some(verdict)) if verdict.result() == Outcome::Refused)
}

impl Lane {
    pub fn join(&mut self, seq: Seq, ticket: Ticket) {
        let place = match self.slots.back() {
            Some((last, _)) if *last > (seq, ticket) => self.place_of(seq, ticket),
            _ => self.slots.len(),
        };
        self.slots.insert(place, ((seq, ticket), Slot::Open));
    }

    pub fn answer(&mut self, seq: Seq, ticket: Ticket, verdict: Option<Verdict>) {
        // A switch's `seq`s seldom have gaps, and a search of a hot one's lane misses the cache.
        let guess = self.slots.front().map_or(0, |((first, _), _)| seq.0.wrapping_sub(first.0));
        let place = match self.slots.get(guess as usize) {
            Some((key, _)) if *key == (seq, ticket) => guess as usize,
            _ => self.place_of(seq, ticket),
        };
        let slot = Slot::Answered(verdict);
        self.refusals += usize::from(is_refusal(&slot));
        self.slots[place].1 = slot;
    }

    /// Gives out the verdicts whose turn has come. A refusal doesn't wait behind a held line, since
    /// its sender may need to hear of it before the gap can be filled.
    pub fn release(&mut self, is_held: impl Fn(Ticket) -> bool, out: &mut VecDeque<Verdict>) {
        let is_answered = |(_, slot): &mut (_, Slot)| matches!(slot, Slot::Answered(_));
        while let Some((_, slot)) = self.slots.pop_front_if(is_answered) {
            self.refusals -= usize::from(is_refusal(&slot));
            if let Slot::Answered(verdict) = slot {
                out.extend(verdict);
            }
        }
        if self.refusals > 0 && self.slots.front().is_some_and(|((_, first), _)| is_held(*first)) {
            let refusals = self.slots.iter_mut().rev().filter(|(_, slot)| is_refusal(slot));
            for (_, slot) in refusals.take(std::mem::take(&mut self.refusals)) {
                if let Slot::Answered(verdict) = slot {
                    out.extend(verdict.take());
                }
            }
        }
    }

    pub fn open_tickets(&self) -> impl Iterator<Item = Ticket> {
        let open = self.slots.iter().filter(|(_, slot)| matches!(slot, Slot::Open));
        open.map(|((_, ticket), _)| *ticket)
    }

    fn place_of(&self, seq: Seq, ticket: Ticket) -> usize {
        self.slots.partition_point(|(key, _)| *key < (seq, ticket))
    }
}
