//! The head of the line: each candidate is placed, turned down or tried again.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::Placed;
use hopcheck_model::{Judgement, KeyRange, Reason, SwitchId, Verdict};

use super::explain::Purpose;
use super::line::LineEntry;
use super::slow::must_yield;
use super::{Asker, Candidate};
use crate::leader::Leader;
use crate::message::Response;

/// How long a candidate waits for a blind switch.
const BLIND_US: u64 = 1_000_000;

/// What all the shards made of a trial.
#[derive(Default)]
pub struct Outcomes {
    pub judgements: BTreeMap<usize, Judgement>,
    pub blinded: BTreeMap<usize, SwitchId>,
    pub reaches: BTreeMap<usize, Vec<KeyRange>>,
    pub wide: BTreeSet<usize>,
    pub left: BTreeSet<usize>,
}

impl Outcomes {
    pub fn join(parts: Vec<Response>) -> Result<Self, String> {
        let mut outcomes = Self::default();
        for part in parts {
            let tried = match part {
                Response::Tried(tried) => tried,
                Response::Failed(reason) => return Err(reason),
                _ => unreachable!("a trial is answered as one"),
            };
            for (index, judgement) in tried.exceptions {
                outcomes.judgements.entry(index).or_default().merge(judgement);
            }
            outcomes.blinded.extend(tried.blinded);
            for (index, range) in tried.reaches {
                outcomes.reaches.entry(index).or_default().push(range);
            }
            outcomes.wide.extend(tried.wide);
            outcomes.left.extend(tried.left);
        }
        Ok(outcomes)
    }
}

impl Leader {
    /// Decides as much of the line as is judged.
    pub(super) fn decide(&mut self) {
        if self.gate.line.entries.is_empty() {
            return;
        }
        self.gate.cordon.fall_if_due(self.now_us);
        // Placing a candidate may release other changes, which must not get in between.
        let was_cordoned = self.gate.cordon.is_up();
        self.gate.cordon.raise(self.now_us);
        let (mut again, mut answers, count) =
            (Vec::new(), Vec::new(), self.gate.line.entries.len());
        while let Some(entry) = self.gate.line.pop_judged() {
            let LineEntry { candidate, judgement, blind, .. } = &entry;
            let is_due = self.sequencer.can_place(&candidate.step.changes).is_ok()
                && self.has_current_waivers(candidate);
            let is_copy = self.gate.memory.was_turned_down(candidate.attempt);
            if is_due && self.is_being_explained(candidate.attempt) {
                // It is a copy, and may pass only if the original isn't turned down.
                self.gate.line.note_dropped(&entry);
                self.gate.queue.rest(entry.candidate, None, self.now_us);
                continue;
            }
            if is_due && self.gate.overtaken.is_some() && passes(judgement) && must_yield(&entry) {
                self.gate.line.note_dropped(&entry);
                self.gate.yielding.push(entry.candidate);
                continue;
            }
            if is_due && !entry.is_suspect && passes(judgement) && blind.is_none() && !is_copy {
                if let Some(overtaken) = &mut self.gate.overtaken {
                    overtaken.add(entry.ranges());
                }
                self.place_candidate(entry.candidate, Some(entry.judgement));
                continue;
            }
            self.gate.line.note_dropped(&entry);
            match is_due {
                true => answers.extend(self.keep_back(entry, is_copy)),
                false => again.push(entry.candidate),
            }
        }
        if self.gate.line.has_dropped() || !again.is_empty() {
            again.extend(self.drop_followers());
        }
        self.gate.queue.put_back(again);
        self.tell_turned_down(answers);
        if self.gate.line.is_closed && self.gate.line.entries.len() < count {
            self.settle();
        }
        if was_cordoned && self.gate.line.entries.is_empty() {
            self.gate.cordon.note_answered();
        }
        if !was_cordoned || self.gate.line.entries.is_empty() {
            self.gate.cordon.lower();
        }
    }

    /// False if a waiver that concerns a gated change has come or gone since it joined the line.
    pub(super) fn has_current_waivers(&self, candidate: &Candidate) -> bool {
        let waived = match &candidate.asker {
            Asker::Editor(editor) => &editor.waived,
            Asker::Gateway(_) | Asker::Barrier(_) => &candidate.step.expect,
        };
        self.waived_for(&candidate.step) == *waived
    }

    /// Takes out of the line those whose `seq` or `after` counted on one that has dropped out.
    fn drop_followers(&mut self) -> Vec<Candidate> {
        let (mut assumed, mut followers) = (BTreeMap::new(), Vec::new());
        for entry in std::mem::take(&mut self.gate.line.entries) {
            let changes = &entry.candidate.step.changes;
            if self.sequencer.can_place_after(&assumed, changes).is_ok() {
                let counted_on = changes.iter().filter(|_| !entry.is_suspect);
                assumed.extend(counted_on.map(|change| (change.switch, change.seq)));
                self.gate.line.entries.push_back(entry);
            } else {
                self.gate.line.note_dropped(&entry);
                followers.push(entry.candidate);
            }
        }
        followers
    }

    /// The answers for one that can't pass, unless it has to wait for a blind switch or for its verdict.
    fn keep_back(&mut self, entry: LineEntry, is_copy: bool) -> Vec<(Asker, Vec<Verdict>)> {
        let LineEntry { mut candidate, judgement, blind, packed, is_suspect, is_wide, .. } = entry;
        let (position, seq_of) = (self.sequencer.position(), |it| self.sequencer.placed_seq(it));
        let verdict = match blind {
            _ if is_suspect => {
                let purpose = match (passes(&judgement), is_wide) {
                    (true, _) => Purpose::Slow,
                    (false, true) => Purpose::WideSuspect,
                    (false, false) => Purpose::Suspect,
                };
                self.explain(candidate, packed, purpose);
                return Vec::new();
            }
            _ if !passes(&judgement) => {
                self.unrecorded(&candidate.step, judgement, position, seq_of)
            }
            Some(switch) => {
                let until_us = *candidate.patient_until_us.get_or_insert(self.now_us + BLIND_US);
                if self.now_us < until_us && self.may_clear_by_itself(switch) && !is_copy {
                    self.gate.queue.rest(candidate, blind, self.now_us);
                    return Vec::new();
                }
                let doubt = Judgement { doubt: Some(Reason::BlindSpot), ..Judgement::default() };
                let detail = Some(self.describe_blind(switch));
                Verdict { detail, ..self.unrecorded(&candidate.step, doubt, position, seq_of) }
            }
            None => Verdict {
                recorded: Some(false),
                ..Verdict::refused(None, None, Verdict::SPENT_ATTEMPT)
            },
        };
        self.turn_down(candidate, verdict)
    }

    /// With a `judgement`, made on the very cut that it now follows, no shard has to judge it again.
    pub(super) fn place_candidate(&mut self, candidate: Candidate, judgement: Option<Judgement>) {
        let Candidate { step, asker, attempt, .. } = candidate;
        self.take_sequenced();
        let (position, stamp) =
            self.sequencer.place(&step.changes, self.now_us).expect("it can be placed");
        let waiters = match asker {
            Asker::Gateway(tags) => tags.into_iter().zip(0..).collect(),
            Asker::Editor(editor) => {
                self.note_edit_placed(editor, attempt, position);
                Default::default()
            }
            Asker::Barrier(_) => unreachable!("a barrier has no step"),
        };
        // Weighing a timed alarm needs what the shards keep of judging it.
        let judgement = judgement.filter(|it| stamp.is_none() || *it == Judgement::default());
        self.place(Placed { position, step, stamp }, waiters, judgement);
    }

    pub(super) fn tell_turned_down(&mut self, answers: Vec<(Asker, Vec<Verdict>)>) {
        if !answers.is_empty() {
            let entries = self.gate.memory.take_entries();
            self.tell_once_logged(entries, answers);
        }
    }
}

pub fn passes(judgement: &Judgement) -> bool {
    judgement.is_safe() || judgement.is_expected()
}
