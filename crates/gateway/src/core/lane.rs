//! Puts one switch's final verdicts in `seq` order, as different shards answer at different speeds.
//!
//! Lines with no `seq` queue apart, as they came, until the gate gives them one. Of the two queues'
//! first lines, the one that came first goes first, unless it is held.
//!
//! A line is answered `owed` only once it is first. So nothing can overtake that answer, and a line whose
//! verdict comes while it waits its turn is never owed.

use std::collections::{BTreeSet, VecDeque};

use hopcheck_api::Outcome;
use hopcheck_messages::Ticket;
use hopcheck_model::Seq;

use super::response::LineVerdict;

enum Slot {
    Open,
    /// Still open, and to be given this answer when its turn comes.
    Late(Box<LineVerdict>),
    /// `None` if the line has left the lane out of turn.
    Answered(Option<LineVerdict>),
}

type Queue = VecDeque<((Seq, Ticket), Slot)>;

#[derive(Default)]
pub(super) struct Lane {
    numbered: Queue,
    unnumbered: Queue,
    refusals: usize,
}

fn is_refusal(slot: &Slot) -> bool {
    matches!(slot, Slot::Answered(Some(verdict)) if verdict.outcome() == Outcome::Refused)
}

fn place_of(queue: &Queue, seq: Seq, ticket: Ticket) -> usize {
    // A switch's `seq`s seldom have gaps, and a search of a hot one's lane misses the cache.
    let guess = queue.front().map_or(0, |((first, _), _)| seq.0.wrapping_sub(first.0)) as usize;
    match (queue.get(guess), queue.back()) {
        (Some((key, _)), _) if *key == (seq, ticket) => guess,
        (_, Some((last, _))) if *last < (seq, ticket) => queue.len(),
        _ => queue.partition_point(|(key, _)| *key < (seq, ticket)),
    }
}

impl Lane {
    /// Here and below, a `seq` of 0 is none.
    pub fn join(&mut self, seq: Seq, ticket: Ticket) {
        let queue = self.queue(seq);
        queue.insert(place_of(queue, seq, ticket), ((seq, ticket), Slot::Open));
    }

    /// Takes an open line out.
    pub fn leave(&mut self, seq: Seq, ticket: Ticket) {
        let queue = self.queue(seq);
        queue.remove(place_of(queue, seq, ticket));
    }

    pub fn answer(&mut self, seq: Seq, ticket: Ticket, verdict: LineVerdict) {
        let slot = Slot::Answered(Some(verdict));
        self.refusals += usize::from(is_refusal(&slot));
        let queue = self.queue(seq);
        let place = place_of(queue, seq, ticket);
        queue[place].1 = slot;
    }

    /// The line is to be answered `owed`, unless its verdict comes before its turn does.
    pub fn answer_late(&mut self, seq: Seq, ticket: Ticket, owed: LineVerdict) {
        let queue = self.queue(seq);
        let place = place_of(queue, seq, ticket);
        queue[place].1 = Slot::Late(owed.into());
    }

    /// Gives out the verdicts whose turn has come, and notes which are `owed`. A refusal doesn't wait behind a
    /// held line, since its sender may need to hear of it before the gap can be filled.
    pub fn release(
        &mut self,
        is_held: impl Fn(Ticket) -> bool,
        out: &mut VecDeque<LineVerdict>,
        owed: &mut BTreeSet<Ticket>,
    ) {
        loop {
            let queues = [&mut self.numbered, &mut self.unnumbered].into_iter();
            let firsts = queues.filter_map(|queue| Some((queue.front()?.0.1, queue)));
            let next = firsts.filter(|(first, _)| !is_held(*first)).min_by_key(|it| it.0);
            let Some((_, queue)) = next else { break };
            let is_answered = |(_, slot): &mut (_, Slot)| !matches!(slot, Slot::Open);
            let Some(((_, ticket), slot)) = queue.pop_front_if(is_answered) else { return };
            self.refusals -= usize::from(is_refusal(&slot));
            match slot {
                Slot::Answered(verdict) => out.extend(verdict),
                Slot::Late(verdict) => {
                    owed.insert(ticket);
                    out.push_back(*verdict);
                }
                Slot::Open => {}
            }
        }
        let slots = self.unnumbered.iter_mut().chain(&mut self.numbered).rev();
        let refusals = slots.filter(|(_, slot)| is_refusal(slot));
        for (_, slot) in refusals.take(std::mem::take(&mut self.refusals)) {
            if let Slot::Answered(verdict) = slot {
                out.extend(verdict.take());
            }
        }
    }

    pub fn open_tickets(&self) -> impl Iterator<Item = Ticket> {
        let slots = self.numbered.iter().chain(&self.unnumbered);
        slots.filter(|(_, it)| !matches!(it, Slot::Answered(_))).map(|((_, ticket), _)| *ticket)
    }

    fn queue(&mut self, seq: Seq) -> &mut Queue {
        if seq == Seq(0) { &mut self.unnumbered } else { &mut self.numbered }
    }
}
