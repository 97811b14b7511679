//! What the cluster says of the reports that are under way.

use hopcheck_model::{Op, Seq};

use super::readings::Fetch;
use super::{Reporter, SeqTurn};

/// No restore loses so many of one switch's changes, so a `seq` that is further ahead is a typo.
const MOST_LOST: u64 = 100_000_000;

impl Reporter {
    /// A lone report that holds up others. Once the leader has it, the switch's last `seq` is to be
    /// looked up. Its own answer would come only after that of every switch with an earlier burst, one by one.
    pub fn poll_lookup(&mut self) -> Option<u64> {
        let holds_up = self.backlog.has_a_change() || !self.unsent.is_empty();
        let SeqTurn::Alone { id, is_looked_up } = &mut self.turn else { return None };
        (holds_up && !std::mem::replace(is_looked_up, true)).then_some(*id)
    }

    /// If the `seq` is taken, the report's answer is on its way, and will tell by whom.
    pub fn handle_lookup(&mut self, id: u64, last_seq: Seq) {
        if self.is_alone(id) && last_seq < self.under_way[&id].seq {
            self.turn = SeqTurn::Flowing;
        }
    }

    fn is_alone(&self, report: u64) -> bool {
        matches!(self.turn, SeqTurn::Alone { id, .. } if id == report)
    }

    /// A report's news may overtake that of an earlier one, which may yet be a refusal.
    pub fn handle_recorded(&mut self, id: u64) {
        if self.under_way.contains_key(&id) {
            self.acknowledged.insert(id);
        }
        if self.is_alone(id) {
            self.turn = SeqTurn::Flowing;
        }
        while let Some(first) = self.under_way.first_entry()
            && self.acknowledged.remove(first.key())
        {
            let (id, change) = first.remove_entry();
            self.installed = self.installed_with.remove(&id).unwrap_or(self.installed);
            self.ending_local
                .retain(|id, _| !change.ops.contains(&Op::DeleteLocal { id: id.clone() }));
            (self.seq, self.refusals) = (change.seq, 0);
        }
    }

    pub fn handle_refused(&mut self, id: u64) {
        if !self.under_way.contains_key(&id) {
            return;
        }
        if self.is_alone(id) {
            self.turn = SeqTurn::Refused;
            self.unsent.clear();
        } else {
            self.give_up_refused();
        }
        (self.fetch, self.may_be_blind) = (Fetch::Wanted, true);
        self.refusals += 1;
    }

    /// The record lacks states that the router has had since the first report under way.
    pub(super) fn give_up_refused(&mut self) {
        self.unseen_us = self.unseen_us.into_iter().chain(self.first_under_way_us()).min();
        self.handle_resync_needed();
    }

    fn first_under_way_us(&self) -> Option<i64> {
        self.under_way.values().next().and_then(|change| change.time_us)
    }

    /// Gives up the reports under way. The next replaces all that is recorded, and skips any that is held.
    pub fn handle_resync_needed(&mut self) {
        // The resync is then dated before the backlog, which may be too early to count after a restore.
        self.may_be_blind |= self.backlog.has_a_change();
        self.installed = self.installed();
        self.installed_with.clear();
        self.behind_us = self.first_under_way_us().or(self.behind_us).or(self.time_us);
        self.given_up = self.given_up.max(self.last_sent());
        (self.is_synced, self.turn) = (false, SeqTurn::Quiet);
        self.under_way.clear();
        self.acknowledged.clear();
        self.unsent.clear();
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
        // A resync that is under way skips them already.
        if self.is_synced && !self.under_way.values().any(|it| it.resync) {
            self.handle_resync_needed();
        }
    }

    /// An earlier agent has left a report that is held, and that this one's numbers may never come to.
    pub fn handle_held(&mut self, seq: Seq) {
        let is_ahead = (1..MOST_LOST).contains(&seq.0.saturating_sub(self.last_sent().0));
        if is_ahead && self.mirror.has_tables() {
            self.handle_resync_needed();
            self.given_up = seq;
        }
    }
}
