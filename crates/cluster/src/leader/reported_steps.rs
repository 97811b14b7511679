//! Reports that make up one step, as the difference between two dumps does.
//!
//! They take one position, whatever their verdict, so no cut has only some of them. Such a step is never
//! held: if it can't be placed when it comes, each of its reports is refused, and its switch owes it.

use hopcheck_gate::Ground;
use hopcheck_ledger::Placed;
use hopcheck_model::{Change, Step};
use hopcheck_order::Obstacle;

use super::{Leader, Tag};
use crate::message::Sending;

/// One line of such a step.
pub struct Report {
    pub tag: Tag,
    pub sending: Sending,
    pub change: Change,
}

impl Leader {
    pub(super) fn place_reported_steps(&mut self) {
        while (self.can_place() || !self.has_base())
            && let Some(reports) = self.gating.reported_steps.pop_front()
        {
            self.take_sequenced();
            self.take_reported_step(reports);
        }
    }

    fn take_reported_step(&mut self, mut reports: Vec<Report>) {
        if let Some(refusal) = reports.iter().find_map(|it| self.earlier_refusal(it.sending)) {
            return reports.iter().for_each(|it| self.answer_once_logged(it.tag, refusal.clone()));
        }
        if reports.iter().all(|it| self.sequencer.has_taken(it.change.switch, it.change.seq)) {
            return reports.into_iter().for_each(|it| self.submit(it.tag, it.sending, it.change));
        }
        reports.sort_by_key(|it| (it.change.switch, it.change.seq));
        let (senders, changes): (Vec<_>, _) =
            reports.into_iter().map(|it| ((it.tag, it.sending), it.change)).unzip();
        let mut step = Step { changes, ..Step::default() };
        if let Some((ground, why)) = self.problem_with_step(&step.changes) {
            for ((tag, sending), change) in senders.into_iter().zip(&step.changes) {
                self.gating.gate.memory.refuse(sending, ground);
                self.refuse_report(tag, change, &why);
            }
            return;
        }
        let (position, stamp) =
            self.sequencer.place(&step.changes, self.now_us).expect("nothing is in its way");
        step.expect = self.waived_for(&step);
        let waiters = senders.into_iter().map(|(tag, _)| tag).zip(0..).collect();
        self.place(Placed { position, step: step.into(), stamp }, waiters, None);
    }

    fn problem_with_step(&self, changes: &[Change]) -> Option<(Ground, String)> {
        if let Some(problem) = changes.iter().find_map(|it| self.problem_with(it, false)) {
            return Some(problem);
        }
        let (index, obstacle) = self.sequencer.can_place(changes).err()?;
        let why = match obstacle {
            Obstacle::Repeat | Obstacle::Taken => "is used up or comes twice".into(),
            Obstacle::Waits(wait) => wait.describe(&self.network),
            Obstacle::Refused(refusal) => format!("is refused ({refusal})"),
        };
        let Change { switch, seq, .. } = changes[index];
        let name = self.network.switch_name(switch);
        Some((Ground::Step, format!("{name} seq {} {why}, so none of its step is recorded", seq.0)))
    }
}
