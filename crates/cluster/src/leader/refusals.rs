//! Changes that get no position. A refusal may leave its switch blind, and must hold for copies that
//! are still on their way, so it is answered only once both are committed. They are logged in one entry,
//! so a copy that finds the refusal leaves the blind spots as they are.

use hopcheck_gate::{Asker, FORGOTTEN, Ground, attempt_of_step};
use hopcheck_model::{Change, Name, Reason, Verdict};
use hopcheck_order::Refusal;
use smallvec::smallvec;

use super::gating::Reply;
use super::{Leader, LinkId, Tag};
use crate::message::{Answer, Attempt, Refused, RefusedReport, Sending, Ticket};

impl Leader {
    /// The answer to a copy of a line that has been refused.
    pub(super) fn earlier_refusal(&self, sending: Sending) -> Option<Verdict> {
        let ground = self.gating.gate.memory.refusal(sending)?;
        Some(Verdict::refused(None, None, self.reason_for_copy(ground)))
    }

    pub(super) fn reason_for_copy(&self, ground: Ground) -> String {
        self.refusal_without_base().map_or_else(|| ground.reason(), str::to_owned)
    }

    /// The refusal, if a gated step or a dry run is not to reach the gate. A dry run has no `origin`.
    pub(super) fn refuse_step(
        &mut self,
        lines: &[((Ticket, Sending), Change)],
        origin: Option<Attempt>,
        atomic: bool,
    ) -> Option<Verdict> {
        let attempt = origin.map(|it| attempt_of_step(it, lines.iter().map(|it| &it.1)));
        // It gets its first verdict, whatever an edit has removed since.
        if attempt.is_some_and(|it| self.gating.gate.memory.is_decided(it)) {
            return None;
        }
        if let Some(earlier) = lines.iter().find_map(|((_, it), _)| self.earlier_refusal(*it)) {
            return Some(earlier);
        }
        let records = attempt.is_some();
        let problem = |((_, sending), it): &(_, Change)| {
            // The gate refuses such a line of a dry run alone.
            let is_common = |it: &(Ground, _)| records || atomic || it.0 != Ground::Names;
            self.problem_with(it, records).filter(is_common).map(|it| (*sending, it))
        };
        let (sending, (ground, why)) = lines.iter().find_map(problem)?;
        let refusal = Verdict::refused(None, None, why);
        origin.into_iter().for_each(|it| self.gating.gate.handle_refused(it));
        if let Some(attempt) = attempt {
            self.gating.gate.memory.refuse(sending, ground);
            self.gating.gate.memory.refuse_undecided(attempt, &refusal);
        }
        Some(refusal)
    }

    pub(super) fn take_refused(&mut self, link: LinkId, line: Refused) {
        let Refused { ticket, reports, sending, attempt, verdict } = line;
        attempt.into_iter().for_each(|it| self.gating.gate.handle_refused(it));
        let is_copy = sending.is_some_and(|it| !self.keep_refusal(it, Ground::Names));
        for (name, report) in reports.into_iter().filter(|_| !is_copy) {
            self.note_refused_by_name(name, report);
        }
        self.answer_once_logged(Tag { link, ticket }, *verdict);
    }

    /// Says whether the line hadn't been refused before.
    pub(super) fn keep_refusal(&mut self, sending: Sending, ground: Ground) -> bool {
        let is_new = self.gating.gate.memory.refusal(sending).is_none();
        if is_new {
            self.gating.gate.memory.refuse(sending, ground);
        }
        is_new
    }

    /// Refuses a report, which its switch then owes.
    pub(super) fn refuse_report(&mut self, tag: Tag, change: &Change, why: impl ToString) {
        self.note_refused(change);
        self.answer_once_logged(tag, Verdict::refused(None, Some(change.seq), why));
    }

    pub(super) fn note_refused_by_name(&mut self, name: Name, report: RefusedReport) {
        match self.network.past_switch_id(&name) {
            Some(switch) => {
                // A line that is garbled throughout has lost its time too, if its switch gives any.
                let is_undated =
                    report.fingerprint.digest.is_none() && self.sequencer.reports_progress(switch);
                let arrival_us =
                    is_undated.then(|| self.sequencer.present_at_us(self.now_us) as i64);
                self.sequencer.handle_unreadable(switch, report.fingerprint.time_us.or(arrival_us));
                self.gating.blind.handle_refused(switch, report, &self.sequencer, self.now_us);
            }
            None => {
                let (sequencer, now_us) = (&self.sequencer, self.now_us);
                self.gating.blind.handle_refused_unadded(name, report, sequencer, now_us);
            }
        }
    }

    pub(super) fn note_refused(&mut self, change: &Change) {
        let (switch, report) = (change.switch, RefusedReport::of(change));
        // A switch that has been removed may be added again.
        if switch.index() < self.network.switch_slots() {
            self.sequencer.handle_refused(change);
            self.gating.blind.handle_refused(switch, report, &self.sequencer, self.now_us);
        }
    }

    /// Refuses a report that the order has no place for.
    pub(super) fn refuse_unordered(&mut self, tag: Tag, change: &Change, why: Refusal) {
        if let Some((sending, ground)) = self.take_sending(tag).zip(Ground::of(why)) {
            self.gating.gate.memory.refuse(sending, ground);
        }
        match why {
            // The resync that skipped it has all that the switch has.
            Refusal::Skipped => self.refuse_once_logged(tag, why),
            _ => self.refuse_report(tag, change, why),
        }
    }

    /// For a refusal that rests on a step which a failover could still lose.
    pub(super) fn refuse_once_logged(&mut self, tag: Tag, why: impl ToString) {
        self.answer_once_logged(tag, Verdict::refused(None, None, why));
    }

    /// The ledger will be asked whether the report repeats what was recorded.
    pub(super) fn note_looking_up(&mut self, tag: Tag, change: &Change) {
        let is_in_ledger = self.sequencer.received_seq(change.switch)
            == self.seq_at(change.switch, self.committed());
        self.sequencer.begin_repeat(change);
        let repeat = self.gating.blind.begin_repeat(change, &self.sequencer, self.now_us);
        self.gating.repeats.insert((tag.link, tag.ticket), (repeat, is_in_ledger));
    }

    /// Passes on the ledger's answer. A report that is too old to compare may have had other
    /// operations too. That it agrees with the ledger's tables counts only if those lack nothing.
    pub(super) fn answer_looked_up(&mut self, tag: Tag, answer: Answer) {
        let report = self.gating.repeats.remove(&(tag.link, tag.ticket));
        let is_whole = report.as_ref().is_some_and(|(it, is_in_ledger)| {
            *is_in_ledger && !self.gating.blind.lacks_something_of(it.switch)
        });
        let answer = match answer {
            Answer::Judged(it) if !is_whole && it.unknown_reason() == Some(Reason::NotRetained) => {
                Answer::Refused(FORGOTTEN.into())
            }
            answer => answer,
        };
        let sending = self.take_sending(tag);
        let Some((repeat, _)) = report else { return self.outbox.answer(tag, answer) };
        let is_clash =
            matches!(&answer, Answer::Refused(why) if *why != Refusal::Skipped.to_string());
        self.sequencer.end_repeat(repeat.switch, is_clash);
        self.gating.blind.end_repeat(repeat, is_clash, self.now_us);
        match answer {
            Answer::Refused(why) if is_clash => {
                let ground = if why == FORGOTTEN { Ground::TooOld } else { Ground::OtherOps };
                sending.into_iter().for_each(|it| self.gating.gate.memory.refuse(it, ground));
                self.answer_once_logged(tag, Verdict::refused(None, None, why));
            }
            answer => self.outbox.answer(tag, answer),
        }
    }

    pub(super) fn take_sending(&mut self, tag: Tag) -> Option<Sending> {
        self.gating.sendings.remove(&(tag.link, tag.ticket))
    }

    pub(super) fn answer_once_logged(&mut self, tag: Tag, verdict: Verdict) {
        self.gating.untold.push(Reply::Verdicts(Asker::Changes(smallvec![tag]), vec![verdict]));
    }
}
