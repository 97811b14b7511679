//! Keeps what is held within bounds. It refuses nothing: the caller slows the senders that are still
//! there, and the changes of those that have gone make room.

use hopcheck_model::{Seq, SwitchId};

use super::Sequencer;
use crate::holds::weight_of;

impl<T: PartialEq> Sequencer<T> {
    /// Nobody waits for this copy's answer any more. The change stays held.
    pub fn abandon(&mut self, switch: SwitchId, seq: Seq, tag: &T) {
        self.holds.abandon(switch, seq, |it| it == tag);
        self.timed.abandon((switch, seq)..=(switch, seq), |it| it == tag);
    }
}

impl<T> Sequencer<T> {
    /// The same for every copy with such a tag.
    pub fn abandon_all(&mut self, is_gone: impl Fn(&T) -> bool) {
        self.timed.abandon(.., &is_gone);
        self.holds.abandon_all(is_gone);
    }

    /// How many changes have no position, or more if they are large. Copies don't count.
    pub fn held_weight(&self) -> usize {
        self.holds.weight() + self.scheduled_weight()
    }

    fn scheduled_weight(&self) -> usize {
        weight_of(self.timed.count, self.timed.size)
    }

    /// Drops abandoned changes, as if they had never come, until that weight is `most` or none is
    /// left. Returns how many.
    pub fn shed(&mut self, most: usize) -> usize {
        let mut count = 0;
        self.holds.shed(most.saturating_sub(self.scheduled_weight()), |waiting| {
            count += 1;
            if let Some(moment) = waiting.moment {
                self.sources.handle_dropped(waiting.change.switch, moment.time_us);
            }
        });
        count
    }

    /// Whether untimed changes wait for nothing but [`Self::poll`].
    pub fn has_released(&self) -> bool {
        !self.untimed.is_empty()
    }
}
