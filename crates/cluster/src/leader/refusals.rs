//! Changes that get no position. A refusal may leave its switch blind, and must hold for copies that
//! are still on their way, so it is answered only once both are committed.

use hopcheck_gate::{Asker, Ground, Repeat};
use hopcheck_model::{Change, Reason, SwitchId, Verdict};
use hopcheck_order::Refusal;
use smallvec::smallvec;

use super::gating::Reply;
use super::{Leader, LinkId, Tag};
use crate::message::{Answer, Refused, Sending};
use crate::old_repeats::FORGOTTEN;

impl Leader {
    /// The answer to a copy of a line that has been refused.
    pub(super) fn earlier_refusal(&self, sending: Sending) -> Option<Verdict> {
        let ground = self.gating.gate.memory.refusal(sending)?;
        let reason = self.refusal_without_base().map_or_else(|| ground.reason(), str::to_owned);
        Some(Verdict::refused(None, None, reason))
    }

    pub(super) fn take_refused(&mut self, link: LinkId, line: Refused) {
        let Refused { ticket, reporter, sending, verdict } = line;
        sending.into_iter().for_each(|it| self.gating.gate.memory.refuse(it, Ground::Names));
        if let Some(name) = reporter {
            if let Some(switch) = self.network.past_switch_id(&name) {
                return self.refuse_report(Tag { link, ticket }, switch, *verdict);
            }
            let seq = verdict.seq.unwrap_or_default();
            self.gating.blind.handle_refused_unadded(name, seq, self.now_us);
        }
        self.answer_once_logged(Tag { link, ticket }, *verdict);
    }

    /// Refuses a report that leaves a gap.
    pub(super) fn refuse_report(&mut self, tag: Tag, switch: SwitchId, why: Verdict) {
        // A switch that has been removed may be added again.
        if switch.index() < self.network.switch_slots() {
            let (seq, received) =
                (why.seq.unwrap_or_default(), self.sequencer.received_seq(switch));
            self.gating.blind.handle_refused(switch, seq, received, self.now_us);
        }
        self.answer_once_logged(tag, why);
    }

    /// Refuses a report that the order has no place for.
    pub(super) fn refuse_unordered(&mut self, tag: Tag, change: &Change, why: Refusal) {
        let refusal = Verdict::refused(None, Some(change.seq), why);
        match why {
            // The resync that skipped it has all that the switch has.
            Refusal::Skipped => self.refuse_once_logged(tag, why),
            Refusal::OtherOps => {
                self.refuse_clash(tag, Repeat::of(change, &self.sequencer), refusal)
            }
            _ => self.refuse_report(tag, change.switch, refusal),
        }
    }

    /// For a refusal that rests on a step which a failover could still lose.
    pub(super) fn refuse_once_logged(&mut self, tag: Tag, why: Refusal) {
        self.answer_once_logged(tag, Verdict::refused(None, None, why));
    }

    /// The ledger will be asked whether the report repeats what was recorded.
    pub(super) fn note_looking_up(&mut self, tag: Tag, change: &Change) {
        let is_in_ledger = self.sequencer.received_seq(change.switch)
            == self.seq_at(change.switch, self.committed());
        let repeat = Repeat::of(change, &self.sequencer);
        self.gating.repeats.insert((tag.link, tag.ticket), (repeat, is_in_ledger));
    }

    /// Passes on the ledger's answer. A report that is too old to compare may have had other
    /// operations too. That it agrees with the ledger's tables counts only if those lack nothing.
    pub(super) fn answer_looked_up(&mut self, tag: Tag, answer: Answer) {
        let report = self.gating.repeats.remove(&(tag.link, tag.ticket));
        let is_whole = report.is_some_and(|(it, is_in_ledger)| {
            is_in_ledger && !self.gating.blind.concerns(it.switch)
        });
        let answer = match answer {
            Answer::Judged(it) if !is_whole && it.unknown_reason() == Some(Reason::NotRetained) => {
                Answer::Refused(FORGOTTEN.into())
            }
            answer => answer,
        };
        match (report, answer) {
            (Some((repeat, _)), Answer::Refused(why)) if why != Refusal::Skipped.to_string() => {
                self.refuse_clash(tag, repeat, Verdict::refused(None, None, why));
            }
            (_, answer) => self.outbox.answer(tag, answer),
        }
    }

    fn refuse_clash(&mut self, tag: Tag, repeat: Repeat, why: Verdict) {
        self.gating.blind.handle_clash(repeat, self.now_us);
        self.answer_once_logged(tag, why);
    }

    pub(super) fn answer_once_logged(&mut self, tag: Tag, verdict: Verdict) {
        self.gating.untold.push(Reply::Verdicts(Asker::Changes(smallvec![tag]), vec![verdict]));
    }
}
