//! Acknowledges the committed changes whose verdicts are slow to come.
//!
//! A verdict says that its change is durable too, and most follow the commit within a millisecond.
//! So an acknowledgement waits a little, and is usually never sent.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use hopcheck_model::Position;

use super::Leader;
use crate::message::Answer;

/// The busier the leader, the longer a verdict takes and the more a saved message is worth.
const WAIT_US: RangeInclusive<u64> = 2_000..=50_000;
const WAIT_US_A_STEP: u64 = 2;

/// The steps of one commit.
pub struct Unacked {
    after: Position,
    through: Position,
    due_us: u64,
}

pub type Acks = VecDeque<Unacked>;

impl Leader {
    /// The steps in `(after, through]` have just been committed.
    pub(super) fn plan_acks(&mut self, after: Position, through: Position) {
        let wait_us = self.window.len() as u64 * WAIT_US_A_STEP;
        let due_us = self.now_us + wait_us.clamp(*WAIT_US.start(), *WAIT_US.end());
        self.acks.push_back(Unacked { after, through, due_us });
    }

    pub(super) fn send_acks(&mut self) {
        let (answered, now_us) = (self.window.answered(), self.now_us);
        let is_over = |it: &mut Unacked| it.through <= answered || it.due_us <= now_us;
        while let Some(Unacked { after, through, .. }) = self.acks.pop_front_if(is_over) {
            if through <= answered {
                continue;
            }
            for slot in self.window.span(after.max(answered), through) {
                for &(tag, _) in &slot.waiters {
                    self.outbox.answer(tag, Answer::Acked(slot.position));
                }
            }
        }
    }

    pub(super) fn next_ack_us(&self) -> Option<u64> {
        self.acks.front().map(|it| it.due_us)
    }
}
