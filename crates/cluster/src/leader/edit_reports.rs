//! The changes in an edit that isn't gated are reports. If it is refused, their switches owe them.

use std::collections::BTreeMap;

use hopcheck_gate::{Asker, EditId};
use hopcheck_model::json;

use super::gating::Reply;
use super::{Leader, LinkId, Tag};
use crate::message::{EditFile, RefusedReport, Ticket};

#[derive(Default)]
pub struct EditReports {
    pub undecided: BTreeMap<EditId, EditFile>,
    /// These wait until it is known which of the reports with used `seq`s are only repeats.
    refusals: Vec<Reply>,
    last_ticket: Ticket,
}

impl Leader {
    /// Call this before the replies that wait for the log are given their entry.
    pub(super) fn note_refused_edits(&mut self) {
        if !self.gating.edits.reports.undecided.is_empty() {
            for reply in std::mem::take(&mut self.gating.untold) {
                if let Reply::Verdicts(Asker::Edit(id), _) = &reply
                    && let Some(file) = self.gating.edits.reports.undecided.remove(id)
                {
                    let reports = file.lines.iter().filter(|it| !json::is_edit_line(&it.1));
                    reports.for_each(|(_, line)| self.note_refused_line(line, file.attempt));
                    self.gating.edits.reports.refusals.push(reply);
                } else {
                    self.gating.untold.push(reply);
                }
            }
        }
        if self.gating.repeats.range((LinkId::NOBODY, 0)..).next().is_none() {
            self.gating.untold.append(&mut self.gating.edits.reports.refusals);
        }
    }

    fn note_refused_line(&mut self, line: &[u8], attempt: u64) {
        match json::parse_change(&self.network, line) {
            Ok(change) if self.sequencer.has_taken(change.switch, change.seq) => {
                self.gating.edits.reports.last_ticket += 1;
                let tag =
                    Tag { link: LinkId::NOBODY, ticket: self.gating.edits.reports.last_ticket };
                self.submit(tag, xxhash_rust::xxh3::xxh3_64_with_seed(line, attempt), change, None);
                self.take_decided();
            }
            Ok(change) => self.note_refused(&change),
            Err(refusal) => {
                let mut reporters = json::reporters_of(line);
                refusal
                    .switch
                    .into_iter()
                    .for_each(|it| _ = reporters.entry(it).or_insert(refusal.seq));
                for (name, seq) in reporters {
                    self.note_refused_by_name(
                        name,
                        RefusedReport { seq, ..RefusedReport::default() },
                    );
                }
            }
        }
    }
}
