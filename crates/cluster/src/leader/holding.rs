//! Bounds the held changes, and tells gateways which of theirs those are.
//!
//! None is refused for room, and links are read however much is held, since any may bring the change
//! that the rest wait for. Only a gateway can tell the senders apart, so it is told to slow them.

use hopcheck_model::{Seq, SwitchId};

use super::gating::Reply;
use super::{Leader, Tag};
use crate::message::{Answer, Named, Ticket, ToGateway};

/// A gated change costs as much as this many reports to hold.
const GATED_WEIGHT: usize = 10;
/// How often the barriers that are put off are looked at, which goes through all that is held.
const PUT_OFF_CHECK_US: u64 = 100_000;
/// Telling of holds has all blind spots logged, so it is done no more often.
const TELL_US: u64 = 10_000;

pub type HeldReport = (Tag, SwitchId, Seq);

pub struct Holding {
    most: usize,
    pub is_crowded: bool,
    /// A report has been held, or the roster has changed, since a barrier last waited for the log.
    pub has_unlogged: bool,
    /// Those whose senders have yet to be told.
    pub untold: Vec<HeldReport>,
    next_tell_us: u64,
    /// Barriers whose lines a verdict may release, each with the gate's arrivals before it.
    put_off: Vec<(Barrier, u64)>,
    next_check_us: u64,
    /// Barriers that wait for the ledger, each with the last of its link's tickets that was being looked up.
    syncs: Vec<(Tag, Ticket)>,
}

/// A gateway's barrier, and the lines that it asks about.
pub struct Barrier(pub Tag, pub Vec<Named>);

impl Holding {
    pub fn new(most: usize) -> Self {
        let (is_crowded, has_unlogged, put_off, next_check_us, syncs) = Default::default();
        let (untold, next_tell_us) = Default::default();
        Self { most, is_crowded, has_unlogged, untold, next_tell_us, put_off, next_check_us, syncs }
    }
}

impl Leader {
    pub(super) fn bound_holds(&mut self) {
        let Holding { most, is_crowded: was_crowded, .. } = self.holding;
        let relieved = most - most / 8;
        let limit = if was_crowded { relieved } else { most };
        if self.sequencer.held_weight() > limit {
            self.sequencer.shed(relieved);
        }
        let weight = self.sequencer.held_weight().max(self.gating.gate.held_count() * GATED_WEIGHT);
        self.holding.is_crowded = weight > limit;
        if self.holding.is_crowded != was_crowded {
            self.gateways.tell_all(|| ToGateway::Crowded(!was_crowded), &mut self.outbox);
        }
    }

    /// Whether changes may seem held that only wait for the leader.
    pub(super) fn has_unplaced(&self) -> bool {
        self.sequencer.is_reserving()
            || self.sequencer.has_released()
            || self.gating.reported_steps.is_busy()
    }

    /// A sender that is told of a hold may go, so the answer waits until the blind spot is committed.
    pub(super) fn queue_holds(&mut self) {
        let Holding { untold, next_tell_us, .. } = &mut self.holding;
        if self.now_us < *next_tell_us && self.gating.untold.is_empty() {
            return;
        }
        untold.retain(|&(_, switch, seq)| self.sequencer.waits_for(switch, seq).is_some());
        if !untold.is_empty() {
            *next_tell_us = self.now_us + TELL_US;
            self.gating.untold.insert(0, Reply::Holds(std::mem::take(untold)));
        }
    }

    pub(super) fn tell_holds(&mut self, reports: Vec<HeldReport>) {
        for (tag, switch, seq) in reports {
            if let Some(wait) = self.sequencer.waits_for(switch, seq) {
                self.outbox.answer(tag, Answer::Held(wait.describe(&self.network)));
            }
        }
    }

    /// The gateway gives up the lines that are held, so the answer waits for the verdicts that may
    /// release them. Only candidates that came earlier count, so it can't be put off for ever.
    pub(super) fn take_which_are_held(&mut self, barrier: Barrier) {
        if self.gating.gate.has_unheld(&self.sequencer) {
            self.holding.put_off.push((barrier, self.gating.gate.arrivals()));
        } else {
            self.take_barrier(barrier);
        }
    }

    pub(super) fn check_put_off(&mut self) {
        if self.holding.put_off.is_empty() || self.now_us < self.holding.next_check_us {
            return;
        }
        self.holding.next_check_us = self.now_us + PUT_OFF_CHECK_US;
        let releasers = self.gating.gate.releasers(&self.sequencer);
        for (barrier, arrivals) in std::mem::take(&mut self.holding.put_off) {
            if barrier
                .1
                .iter()
                .any(|it| releasers.get(&it.1).is_some_and(|&first| first <= arrivals))
            {
                self.holding.put_off.push((barrier, arrivals));
            } else {
                self.take_barrier(barrier);
            }
        }
    }

    /// A sender goes on from here with its next reports, so it is first told of any that clashed.
    pub(super) fn take_sync(&mut self, tag: Tag) {
        match self.gating.repeats.range((tag.link, 0)..=(tag.link, Ticket::MAX)).next_back() {
            Some((&(_, last), _)) => self.holding.syncs.push((tag, last)),
            None => self.take_barrier(Barrier(tag, Vec::new())),
        }
    }

    pub(super) fn release_syncs(&mut self) {
        for (tag, last) in std::mem::take(&mut self.holding.syncs) {
            match self.gating.repeats.range((tag.link, 0)..=(tag.link, last)).next() {
                Some(_) => self.holding.syncs.push((tag, last)),
                None => self.take_barrier(Barrier(tag, Vec::new())),
            }
        }
    }

    /// A sender may give up on a held report, so its blind spot is committed first. So is a switch's
    /// being a source, since nobody sends its progress again, and a gated line that later ones must follow.
    pub(super) fn take_barrier(&mut self, barrier: Barrier) {
        self.take_sequenced();
        self.log_roster();
        if !barrier.1.is_empty() {
            let is_told = |it: &Tag| it.link == barrier.0.link;
            self.holding.has_unlogged |= self.gating.gate.note_told_held(is_told, self.now_us);
        }
        if self.has_unplaced() {
            self.gating.barriers.push(barrier);
        } else if std::mem::take(&mut self.holding.has_unlogged) || self.gating.has_untold() {
            self.gating.untold.push(Reply::Barrier(barrier));
        } else {
            self.answer_barrier(barrier);
        }
    }

    pub(super) fn answer_barrier(&mut self, Barrier(Tag { link, ticket }, lines): Barrier) {
        if !lines.is_empty() && self.has_unplaced() {
            return self.gating.barriers.push(Barrier(Tag { link, ticket }, lines));
        }
        let is_held = |it: &&Named| self.sequencer.waits_for(it.1, it.2).is_some();
        let mut held: Vec<_> = lines.iter().filter(is_held).map(|it| it.0).collect();
        if held.len() < lines.len() {
            let gated = self.gating.gate.held(&self.sequencer);
            held.extend(gated.filter(|tag| tag.link == link).map(|tag| tag.ticket));
        }
        self.outbox.tell_gateway(link, ToGateway::Barrier { ticket, held });
    }
}
