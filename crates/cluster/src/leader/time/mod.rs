//! Carries out what the [`Reviewer`] decides about stamped steps: weighing alarms before they are
//! given out, and judging the past again for late reports.

mod grants;
mod stored;
mod trust;

use hopcheck_gate::Moment;
use hopcheck_ledger::{Entry, Error, Head, Placed};
use hopcheck_model::Position;
use hopcheck_order::HandedTime;
use hopcheck_order::review::{Action, Memory, Recall};

use super::batches::Proposed;
use super::{Leader, Output};
use crate::message::Status;

const CHECKED: &str = "a leader starts only from a time state that it can read";

/// Fails if the time state is of a format that this release doesn't know.
pub(crate) fn check_time_state(head: &Head) -> Result<(), Error> {
    stored::read(head).and(stored::coverage(head)).map(drop)
}

/// What the last leader left. The default if no switch has ever been a source.
pub(crate) fn memory_in(head: &Head) -> Memory {
    stored::read(head).expect(CHECKED).0
}

impl Leader {
    /// Answers [`Output::Recall`].
    pub fn handle_recall(&mut self, mut recall: Recall) {
        self.sequencer.handle_recall(&mut recall);
        self.reviewer.handle_recall(recall);
    }

    /// The nodes' time has moved so far ahead of the one that is handed in.
    pub fn handle_nodes_time(&mut self, ahead_us: i64) {
        self.sequencer.handle_nodes_time(ahead_us);
    }

    /// Whether a question about the network as it is now must still wait for switches that aren't stale.
    pub fn awaits_reports(&self, asked: Moment) -> bool {
        asked.awaits_reports(&self.sequencer)
    }

    /// The time that gateways are to tell, and what the next leader needs to carry it on.
    pub fn handed_time(&self) -> HandedTime {
        self.sequencer.handed_time()
    }

    pub(super) fn resume_time(
        &mut self,
        head: &Head,
        memory: Memory,
        is_restored: bool,
        handed: Option<HandedTime>,
    ) {
        let last = head.last_stamp.filter(|_| memory.floor.is_some());
        self.sequencer.resume(stored::read(head).expect(CHECKED).1, last, self.now_us);
        self.was_level = stored::was_level(head);
        self.sequencer.resume_time(handed, self.was_level);
        self.sequencer.handle_network(&self.network);
        self.sequencer.resume_coverage(stored::coverage(head).expect(CHECKED));
        // They spoke of tables that the log may have lost.
        if is_restored {
            self.sequencer.end_vouches();
        }
        self.log_roster();
        self.resume_grants(head);
        stored::migration(head, &memory).iter().for_each(|entry| self.log(entry));
        if last.is_none() && head.position > Position(0) {
            self.sequencer.resume_unstamped(self.now_us);
        }
        if memory.floor.is_some() {
            self.outbox.push(Output::Recall(memory, head.position));
        }
    }

    /// Call this once the sequencer has nothing more to give.
    pub(super) fn review(&mut self) {
        self.sequencer.set_has_room(self.wants_changes());
        self.log_roster();
        self.log_level();
        self.sequencer.settle_all_refusals(|it| self.gating.blind.first_owed_us(it));
        self.log_gaps();
        if !self.can_place() {
            return;
        }
        if let Some(entry) = self.sequencer.poll_reached().map(stored::reached_entry) {
            self.log(&entry);
        }
        for (position, is_owed) in self.verdicts.take_stamped_news() {
            match is_owed {
                true => self.reviewer.handle_owed(position),
                false => self.reviewer.handle_settled(position),
            }
        }
        while let Some((Placed { position, step, stamp }, judgement)) = self.verdicts.poll_alarm() {
            let stamp = stamp.expect("only stamped steps are weighed");
            self.reviewer.handle_judgement(position, &step, stamp, judgement, &self.sequencer);
        }
        while let Some((id, found)) = self.fleet.take_review() {
            self.reviewer.handle_reply(id, found);
        }
        self.reviewer.note_outage(|| self.fleet.is_ready(), &self.sequencer);
        // Notices wait for stored verdicts, so that none is about a verdict that could yet change.
        while let Some(action) =
            self.reviewer.poll(&mut self.sequencer, &self.network, self.verdicts.stored())
        {
            match action {
                Action::Ask { id, review, footprint } => {
                    self.fleet.ask_review(id, review, footprint)
                }
                Action::Abandon(id) => self.fleet.forget_review(id),
                Action::Rule { position, judgement } => {
                    self.verdicts.handle_answer(position, Some(judgement), &self.network);
                }
                Action::Publish(notice) => self.log(&Entry::Notices(vec![notice])),
                Action::Recall(last) => self.outbox.push(Output::Recall(Memory::default(), last)),
                Action::Remember(memory) => self.log(&stored::memory_entry(&memory)),
            }
        }
        self.fleet.marks.floor = self.reviewer.history_floor().unwrap_or_default();
        self.fleet.send_reviews(&mut self.outbox);
    }

    /// Ahead of the steps that wait for their batch, so that a switch is a source before its change is
    /// acknowledged.
    pub(super) fn log_roster(&mut self) {
        while let Some((page, switches)) = self.sequencer.poll_roster() {
            let entry = stored::roster_entry(page, switches);
            self.propose(entry.encode(), Proposed::Other);
            self.holding.has_unlogged = true;
        }
    }

    /// Ahead of the steps or refusals that leave them, so that no leader finds those alone.
    pub(super) fn log_gaps(&mut self) {
        while let Some((page, gaps)) = self.sequencer.poll_gaps() {
            self.propose(stored::gaps_entry(page, &gaps).encode(), Proposed::Other);
        }
    }

    /// The time is handed over in memory, so this is all that outlasts a restart of every log node.
    fn log_level(&mut self) {
        if self.sequencer.is_level() == Some(!self.was_level) {
            self.was_level = !self.was_level;
            self.propose(stored::level_entry(self.was_level).encode(), Proposed::Other);
        }
    }

    pub(super) fn fill_time_status(&self, order: &mut hopcheck_order::Status, status: &mut Status) {
        status.sources = order.sources as u64;
        status.stale = std::mem::take(&mut order.stale);
        status.trusted = std::mem::take(&mut order.trusted);
        status.wrong_clocks = std::mem::take(&mut order.wrong_clocks);
        status.time = self.sequencer.cluster_time();
        status.rewind_us = order.rewind_us;
        status.crowded_changes = self.reviewer.crowded();
        status.oldest_case = self.reviewer.oldest_case(&self.sequencer);
        let (late_reports, suspicions) = self.reviewer.backlog();
        (status.late_reports, status.suspicions) = (late_reports as u64, suspicions as u64);
    }
}
