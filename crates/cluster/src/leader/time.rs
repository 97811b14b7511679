//! Carries out what the [`Reviewer`] decides about stamped steps: weighing alarms before they are
//! given out, and judging the past again for late reports.

use bytes::Bytes;
use hopcheck_ledger::{Entry, Head};
use hopcheck_order::review::{Action, Memory, Recall};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Leader, Output, verdicts};
use crate::message::Status;

const MEMORY_BLOB: &str = "time";
const SIGN_OFFS_BLOB: &str = "sign-offs";
/// A shard's only replica can go back over this many steps of the log without holding verdicts up.
const SHALLOW_STEPS: usize = 20_000;

/// What the last leader left. The default if no switch has ever been a source.
pub(crate) fn memory_in(head: &Head) -> Memory {
    stored(head, MEMORY_BLOB)
}

fn stored<T: DeserializeOwned + Default>(head: &Head, name: &str) -> T {
    let decode =
        |bytes: &Bytes| postcard::from_bytes(bytes).expect("the ledger checks what it stores");
    head.blobs.get(name).map(decode).unwrap_or_default()
}

fn blob(name: &str, value: &impl Serialize) -> Entry {
    let value = postcard::to_stdvec(value).expect("it is plain data");
    Entry::Blob { name: name.into(), value: Some(value.into()) }
}

impl Leader {
    /// Answers [`Output::Recall`].
    pub fn handle_recall(&mut self, mut recall: Recall) {
        self.sequencer.handle_recall(&mut recall);
        self.reviewer.handle_recall(recall);
    }

    pub(super) fn resume_time(&mut self, head: &Head, memory: Memory) {
        let last = head.last_stamp.filter(|_| memory.floor.is_some());
        self.sequencer.resume(&memory.sources, last, self.now_us);
        self.sequencer.resume_sign_offs(stored(head, SIGN_OFFS_BLOB));
        if memory.floor.is_some() {
            self.outbox.push(Output::Recall(memory, head.position));
        }
    }

    /// Call this once the sequencer has nothing more to give.
    pub(super) fn review(&mut self) {
        if !self.can_place() {
            return;
        }
        while let Some(position) = self.window.pop_accused() {
            let placed = self.window.placed(position);
            let slot = self.window.slot_mut(position);
            let stamp = placed.stamp.expect("only stamped steps are weighed");
            let judgement = *slot.judgement.take().expect("only unsafe steps are weighed");
            self.reviewer.handle_judgement(
                position,
                &placed.step,
                stamp,
                judgement,
                &self.sequencer,
            );
        }
        while let Some((id, found)) = self.fleet.take_review() {
            self.reviewer.handle_reply(id, found);
        }
        let depth = self.fleet.is_short_handed.then_some(SHALLOW_STEPS);
        self.reviewer.limit_depth(depth, &self.sequencer);
        // Notices wait for stored verdicts, so that none is about a verdict that could yet change.
        while let Some(action) =
            self.reviewer.poll(&mut self.sequencer, &self.network, self.window.stored())
        {
            match action {
                Action::Ask { id, review, footprint } => {
                    self.fleet.ask_review(id, review, footprint)
                }
                Action::Rule { position, judgement } => {
                    verdicts::note_answer(
                        &mut self.window,
                        position,
                        Some(judgement),
                        &self.network,
                        &mut self.outbox,
                    );
                }
                Action::Publish(notice) => self.log(&Entry::Notices(vec![notice])),
                Action::Remember(memory) => {
                    // First, so that no leader finds a source gone without its sign-off.
                    let sign_offs = self.sequencer.poll_sign_offs();
                    if let Some(entry) = sign_offs.map(|it| blob(SIGN_OFFS_BLOB, it)) {
                        self.log(&entry);
                    }
                    self.log(&blob(MEMORY_BLOB, &memory));
                }
            }
        }
        self.fleet.marks.floor = self.reviewer.history_floor().unwrap_or_default();
        self.fleet.send_reviews(&mut self.outbox);
    }

    pub(super) fn fill_time_status(&self, order: &mut hopcheck_order::Status, status: &mut Status) {
        status.sources = order.sources as u64;
        status.stale = std::mem::take(&mut order.stale);
        status.wrong_clocks = std::mem::take(&mut order.wrong_clocks);
        status.crowded_changes = self.reviewer.crowded();
        let (late_reports, suspicions) = self.reviewer.backlog();
        (status.late_reports, status.suspicions) = (late_reports as u64, suspicions as u64);
    }
}
