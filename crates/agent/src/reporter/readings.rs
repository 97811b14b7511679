//! When the record is read, and what comes of others' changes in it.

use std::collections::BTreeSet;

use hopcheck_model::{Change, Op, Seq};

use super::{Reporter, SeqTurn};
use crate::key::Key;

/// A reading of the record that is due.
#[derive(Clone, Copy)]
pub struct DueReading {
    pub after: Seq,
    /// The last reading followed a refusal too, so this one should pause first.
    pub is_retry: bool,
    pub asks_if_blind: bool,
}

/// No report is made or under way during a reading, so all that it finds is another's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fetch {
    Idle,
    Wanted,
    /// So many of the router's changes had been observed.
    Started {
        count: u64,
    },
}

impl Reporter {
    pub fn handle_reading_due(&mut self) {
        if self.fetch == Fetch::Idle && self.is_synced {
            self.fetch = Fetch::Wanted;
        }
    }

    /// Has it read the record, and find out whether the switch is a blind spot, as soon as it can.
    pub fn handle_review_due(&mut self) {
        self.owes_a_review = true;
    }

    /// The log has come to this `seq`, perhaps by another's change.
    pub fn handle_last_seq(&mut self, seq: Seq) {
        if seq > self.last_sent() {
            self.handle_reading_due();
        }
    }

    /// The reading that is under way is of a restored log. Any pending value's `seq` may be another
    /// change's there, and no sender can wait for it or confirm it.
    pub fn handle_new_log(&mut self) {
        if self.has_pending() {
            self.give_up_refused();
            self.mirror.handle_last_seq(Seq(0));
        }
    }

    pub fn poll_fetch(&mut self) -> Option<DueReading> {
        let is_level = self.is_synced && self.under_way.is_empty();
        self.owes_a_review |= is_level && std::mem::take(&mut self.may_be_blind);
        if self.owes_a_review {
            self.handle_reading_due();
        }
        let has_answers = self.under_way.is_empty() || self.turn == SeqTurn::Refused;
        (self.fetch == Fetch::Wanted && has_answers).then(|| {
            self.fetch = Fetch::Started { count: self.backlog.count() };
            let asks_if_blind = is_level && std::mem::take(&mut self.owes_a_review);
            DueReading { after: self.seq, is_retry: self.refusals > 1, asks_if_blind }
        })
    }

    /// `changes` are the last of those that were asked for, and all of them if `is_whole`.
    pub fn handle_read(&mut self, last_seq: Seq, changes: &[Change], is_whole: bool, now_us: i64) {
        let Fetch::Started { count } = std::mem::replace(&mut self.fetch, Fetch::Idle) else {
            unreachable!("a reading was started")
        };
        let first = self.mirror.first_pending();
        self.mirror.handle_last_seq(last_seq);
        changes.iter().for_each(|it| self.mirror.handle_recorded(it, now_us));
        self.date_installs(first, now_us);
        let is_gated = |it: &Change| it.time_us.is_none() && !it.ops.contains(&Op::Clear);
        let is_followed = is_whole && last_seq >= self.seq && changes.iter().all(is_gated);
        // Without tables there is no resync, which alone may skip the `seq`s that a restore has lost.
        let least = if self.mirror.has_tables() { self.seq } else { Seq(0) };
        self.seq = last_seq.max(least);
        if self.turn == SeqTurn::Refused && is_followed && self.may_follow(changes) {
            return self.send_again();
        }
        if self.turn == SeqTurn::Refused {
            self.give_up_refused();
        } else if !is_followed {
            self.handle_resync_needed();
        }
        if self.turn != SeqTurn::Flowing || !changes.is_empty() {
            self.turn = SeqTurn::Read { count };
        }
    }

    /// Takes the rest of a reading, each in order: the changes whose senders are to confirm them and
    /// still have time, and the pending inverses.
    pub fn handle_pending(&mut self, awaited: &[Seq], rollbacks: &[Seq], now_us: i64) {
        self.mirror.handle_awaited(awaited, now_us);
        self.mirror.handle_rollbacks(rollbacks);
    }

    /// Whether the reports under way are as true after these changes, which have taken their `seq`.
    fn may_follow(&self, changes: &[Change]) -> bool {
        let key = |op| Key::of(op).map(Key::widened);
        let taken = BTreeSet::from_iter(changes.iter().flat_map(|it| &it.ops).filter_map(key));
        let mut own = self.under_way.values().flat_map(|it| &it.ops);
        !changes.is_empty() && own.all(|op| key(op).is_some_and(|it| !taken.contains(&it)))
    }
}
