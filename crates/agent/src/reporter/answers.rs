//! What the cluster says of the reports that are under way.

use hopcheck_model::{Op, Seq};

use super::Reporter;
use super::readings::{Fetch, Why};

/// No restore loses so many of one switch's changes, so a `seq` that is further ahead is a typo.
const MOST_LOST: u64 = 100_000_000;

impl Reporter {
    /// A report that holds up others, for which the switch's last `seq` is to be looked up. Its own answer
    /// would come only after that of every switch with an earlier burst, one by one.
    pub fn poll_lookup(&mut self) -> Option<u64> {
        let id = *self.under_way.keys().next()?;
        let holds_up = self.is_level() && !self.is_shared && !self.has_led && self.waiting_ops > 0;
        (holds_up && std::mem::replace(&mut self.looked_up, id) != id).then_some(id)
    }

    /// If the `seq` is taken, the report's answer is on its way, and will tell by whom.
    pub fn handle_lookup(&mut self, id: u64, last_seq: Seq) {
        self.has_led |= self.under_way.get(&id).is_some_and(|it| last_seq < it.seq);
    }

    /// A report's news may overtake that of an earlier one, which may yet be a refusal.
    pub fn handle_recorded(&mut self, id: u64) {
        if self.under_way.contains_key(&id) {
            self.acknowledged.insert(id);
        }
        while let Some(first) = self.under_way.first_entry()
            && self.acknowledged.remove(first.key())
        {
            let change = first.remove();
            if change.resync {
                self.recorded.get_or_insert_default();
            }
            if let Some(recorded) = &mut self.recorded {
                change.ops.iter().for_each(|op| recorded.apply(op));
            }
            self.ending_local
                .retain(|id, _| !change.ops.contains(&Op::DeleteLocal { id: id.clone() }));
            (self.seq, self.has_led) = (change.seq, true);
        }
    }

    pub fn handle_refused(&mut self, id: u64) {
        if self.under_way.contains_key(&id) {
            // Later reports may have been recorded all the same. The fetch will tell.
            self.behind_us = self.under_way.values().next().and_then(|change| change.time_us);
            self.merged += self.under_way.len();
            let written = self.under_way.values().filter(|it| !it.resync);
            written.for_each(|it| self.awaited.handle_unreported(&it.ops));
            self.under_way.clear();
            self.acknowledged.clear();
            self.unsent.clear();
            self.fetch = Fetch::Wanted(Why::Refusal);
            self.may_be_blind = true;
        }
    }

    /// The cluster had recorded up to this `seq`.
    pub fn acknowledged_seq(&self) -> Seq {
        self.seq
    }

    pub fn is_under_way(&self, id: u64) -> bool {
        self.under_way.contains_key(&id)
    }

    /// The log lacks reports that it had acknowledged.
    pub fn handle_log_lost(&mut self) {
        if self.recorded.is_some() {
            self.handle_resync_needed();
        }
    }

    /// An earlier agent has left a report that is held, and that this one's numbers may never come to.
    pub fn handle_held(&mut self, seq: Seq) {
        if (1..MOST_LOST).contains(&seq.0.saturating_sub(self.last_sent().0)) && self.has_tables {
            self.handle_resync_needed();
            self.seq = seq;
        }
    }

    /// Has the next report replace all that is recorded, and skip any that is held.
    pub fn handle_resync_needed(&mut self) {
        (self.seq, self.recorded) = (self.last_sent(), None);
        self.under_way.clear();
        self.acknowledged.clear();
        self.unsent.clear();
        self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
    }
}
