//! Answers `owed` for a report whose verdict is late, so that its switch's later verdicts needn't wait.
//!
//! The line stays open, and is sent to each new leader like any other. Its verdict then settles it. Meanwhile
//! it leaves its call's window, or an incident's slow changes would keep the next ones from being read.

use hopcheck_api as api;
use hopcheck_messages::Ticket;
use hopcheck_model::{Reason, Verdict};

use super::call::{Entry, Load};
use super::{Core, LineVerdict};

/// With so much that is late in one core, further lines stay in their windows, which slows their senders.
const MOST_LATE: Load = Load { lines: 256 << 10, bytes: 128 << 20 };

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lateness {
    Prompt,
    /// It will be late at this time.
    Due(u64),
    /// Its answer of `owed` has been made. That may still wait in its lane.
    Late {
        is_in_window: bool,
    },
}

impl Core {
    /// Call this when a line is first acknowledged.
    pub(super) fn expect_verdict(&mut self, ticket: Ticket, was_held: bool, now_us: u64) {
        let Entry { call: id, received_us, position, .. } = *self.entry(ticket);
        let call = self.calls.get_mut(&id).expect("an open line has its call");
        let mode = call.settings.mode;
        let Some(wait_us) = call.settings.release_us.filter(|_| mode.takes_reports()) else {
            return;
        };
        let due_us = if was_held { now_us } else { received_us }.saturating_add(wait_us);
        if !mode.takes_whole_input() {
            return self.set_due(ticket, due_us);
        }
        // Lines that repeat those of several steps are no step, and will be refused.
        call.acknowledged.push(ticket);
        if call.acknowledged.len() == call.open {
            let all = std::mem::take(&mut call.acknowledged);
            if all.iter().all(|&it| self.entry(it).position == position) {
                all.into_iter().for_each(|it| self.set_due(it, due_us));
            }
        }
    }

    fn set_due(&mut self, ticket: Ticket, due_us: u64) {
        self.entries.get_mut(ticket).expect("the line is open").lateness = Lateness::Due(due_us);
        self.releases.insert((due_us, ticket));
    }

    pub(super) fn release_late_lines(&mut self, now_us: u64) {
        while let Some(&(due_us, ticket)) = self.releases.first()
            && due_us <= now_us
        {
            self.releases.pop_first();
            let entry = self.entries.get_mut(ticket).expect("only open lines become late");
            entry.lateness = Lateness::Prompt;
            let Some((switch, seq)) = entry.lane_key() else { continue };
            let call = self.calls.get_mut(&entry.call).expect("an open line has its call");
            let is_in_window = !self.late.is_within(MOST_LATE);
            entry.lateness = Lateness::Late { is_in_window };
            if !is_in_window {
                self.late += entry.load();
                self.load -= entry.load();
                call.load -= entry.load();
            }
            let network = &self.network.as_ref().expect("a leader sends its network first").network;
            let name = network.switch_name(switch).clone();
            let (position, meta) = (entry.position, entry.meta.clone());
            let owed = Verdict { position, meta, ..Verdict::unknown(name, seq, Reason::Owed) };
            let owed = LineVerdict::Encoded(api::Verdict::encode_verdict(entry.line.id, &owed));
            call.lanes.entry(switch).or_default().answer_late(seq, ticket, owed);
            call.release(switch);
            call.untaken += 1;
            self.unread += 1;
            self.stats.late += 1;
            let id = entry.call;
            self.wake(id);
            self.schedule(id);
        }
    }

    /// Makes a line as if it had never been late, and says whether it has been answered `owed`. If not, the caller
    /// must give it another answer in its lane, or take it out.
    pub(super) fn cease_owing(&mut self, ticket: Ticket) -> bool {
        let Some(entry) = self.entries.get_mut(ticket) else { return false };
        let is_in_window = match std::mem::replace(&mut entry.lateness, Lateness::Prompt) {
            Lateness::Prompt => return false,
            Lateness::Due(due_us) => {
                self.releases.remove(&(due_us, ticket));
                return false;
            }
            Lateness::Late { is_in_window } => is_in_window,
        };
        let call = self.calls.get_mut(&entry.call).expect("an open line has its call");
        if !is_in_window {
            self.late -= entry.load();
            self.load += entry.load();
            call.load += entry.load();
        }
        let is_owed = call.owed.remove(&ticket);
        call.untaken -= usize::from(!is_owed);
        self.unread -= usize::from(!is_owed);
        is_owed
    }
}
