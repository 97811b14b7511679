//! Reports that make up one step, as the difference between two dumps does.
//!
//! They take one position, whatever their verdict, so no cut has only some of them. Like any report, such a step
//! waits while the gate has reserved its destinations, and later reports of its switches wait here behind it.
//! Ahead of an earlier `seq` it waits only briefly, with its switches owing it, and is then refused.

use std::collections::VecDeque;
use std::iter::repeat;

use foldhash::HashSet;
use hopcheck_gate::Ground;
use hopcheck_ledger::Placed;
use hopcheck_model::{Change, Footprint, Step, SwitchId};
use hopcheck_order::{Obstacle, Wait};

use super::{Leader, Tag};
use crate::message::Sending;

/// How long a step waits for an earlier report that another sender or gateway may have on its way.
const EARLY_US: u64 = 1_000_000;
/// Past this many that wait, gateways are no longer read.
const MOST_WAITING: usize = 16_000;

#[derive(Default)]
pub struct ReportedSteps {
    waiting: VecDeque<Reported>,
    /// The switches of those that wait only for the leader.
    busy: HashSet<SwitchId>,
}

struct Reported {
    senders: Vec<(Tag, Sending)>,
    step: Step,
    /// There is none for a single report, which only keeps its place behind a step.
    footprint: Option<Footprint>,
    /// Once it is found to lack an earlier report, since when its switches have. Steps behind one gap share a wait.
    early_us: Option<u64>,
    /// What dates it, however long it waits.
    came_us: u64,
}

impl ReportedSteps {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() < MOST_WAITING
    }

    /// Whether any waits only for the leader.
    pub fn is_busy(&self) -> bool {
        !self.busy.is_empty()
    }

    pub fn push_step(&mut self, mut lines: Vec<((Tag, Sending), Change)>, came_us: u64) {
        lines.sort_by_key(|(_, it)| (it.switch, it.seq));
        let (senders, changes) = lines.into_iter().unzip();
        let step = Step { changes, ..Step::default() };
        self.push(Reported {
            senders,
            footprint: Some(step.footprint()),
            step,
            early_us: None,
            came_us,
        });
    }

    /// Gives a single report back, unless it would seem held behind one that waits here.
    pub fn unless_behind(
        &mut self,
        sender: (Tag, Sending),
        change: Change,
        came_us: u64,
    ) -> Option<Change> {
        if !self.precede(&change) {
            return Some(change);
        }
        self.push(Reported {
            senders: vec![sender],
            step: change.into(),
            footprint: None,
            early_us: None,
            came_us,
        });
        None
    }

    /// The switch of each untimed report that waits only for the leader, and when it came.
    fn untimed(&self) -> impl Iterator<Item = (SwitchId, u64)> {
        let all = self.waiting.iter().flat_map(|it| it.step.changes.iter().zip(repeat(it.came_us)));
        let busy = all.filter(|(it, _)| it.time_us.is_none() && self.busy.contains(&it.switch));
        busy.map(|(it, came_us)| (it.switch, came_us))
    }

    fn precede(&self, change: &Change) -> bool {
        self.busy.contains(&change.switch)
            || change.after.iter().any(|it| self.busy.contains(&it.0))
    }

    fn push(&mut self, reported: Reported) {
        self.busy.extend(reported.step.changes.iter().map(|it| it.switch));
        self.waiting.push_back(reported);
    }
}

impl Leader {
    pub(super) fn place_reported_steps(&mut self) {
        if self.gating.reported_steps.is_empty() {
            return;
        }
        // One may have come before another that it waits for.
        while self.go_through_reported_steps() {}
        for mut reported in std::mem::take(&mut self.gating.reported_steps.waiting) {
            if !reported.step.changes.iter().any(|it| self.gating.reported_steps.precede(it)) {
                for change in reported.step.changes.iter().filter(|_| reported.early_us.is_none()) {
                    self.note_refused(change);
                }
                let switches = reported.step.changes.iter().map(|it| it.switch);
                let lacks = switches.filter_map(|it| self.gating.blind.lacking_since_us(it));
                let since_us = lacks.fold(self.now_us, u64::min);
                if self.now_us >= *reported.early_us.get_or_insert(since_us) + EARLY_US {
                    self.take_reported(reported);
                    continue;
                }
            }
            self.gating.reported_steps.waiting.push_back(reported);
        }
        self.sequencer.set_waiting_elsewhere(self.gating.reported_steps.untimed());
    }

    /// Takes those that have nothing to wait for, and says whether there were any.
    fn go_through_reported_steps(&mut self) -> bool {
        let all = std::mem::take(&mut self.gating.reported_steps).waiting;
        let count = all.len();
        for reported in all {
            self.take_sequenced();
            let changes = &reported.step.changes;
            let is_kept_off = !self.can_place() && self.has_base()
                || changes.iter().any(|it| self.gating.reported_steps.precede(it))
                || reported
                    .footprint
                    .as_ref()
                    .is_some_and(|it| self.sequencer.keeps_waiting(|| it, reported.came_us));
            if is_kept_off {
                self.gating.reported_steps.push(reported);
                continue;
            }
            match self.sequencer.can_place(changes) {
                Err((_, Obstacle::Waits(wait))) if reported.footprint.is_some() => {
                    match self.is_imminent(wait) {
                        true => self.gating.reported_steps.push(reported),
                        false => self.gating.reported_steps.waiting.push_back(reported),
                    }
                }
                _ => self.take_reported(reported),
            }
        }
        self.gating.reported_steps.waiting.len() < count
    }

    /// Whether the report has come, and waits only for its time or for a reservation.
    fn is_imminent(&self, Wait { switch, seq }: Wait) -> bool {
        self.sequencer.has_taken(switch, seq) && self.sequencer.waits_for(switch, seq).is_none()
    }

    fn take_reported(&mut self, Reported { senders, mut step, footprint, came_us, .. }: Reported) {
        let earlier = senders.iter().find_map(|it| self.gating.gate.memory.refusal(it.1));
        let is_used = |it: &Change| self.sequencer.has_taken(it.switch, it.seq);
        if earlier.is_none() && (footprint.is_none() || step.changes.iter().all(is_used)) {
            let lines = senders.into_iter().zip(step.changes);
            return lines.for_each(|((tag, sending), change)| {
                self.submit(tag, sending, change, Some(came_us))
            });
        }
        let earlier = earlier.map(|it| (it, self.reason_for_copy(it)));
        if let Some((ground, why)) = earlier.or_else(|| self.problem_with_step(&step.changes)) {
            for ((tag, sending), change) in senders.into_iter().zip(&step.changes) {
                match self.keep_refusal(sending, ground) {
                    true => self.refuse_report(tag, change, &why),
                    false => self.refuse_once_logged(tag, &why),
                }
            }
            return;
        }
        self.take_decided();
        let (position, stamp) = self
            .sequencer
            .place_waited(&step.changes, came_us, self.now_us)
            .expect("nothing is in its way");
        step.expect = self.waived_for(&step);
        let waiters = senders.into_iter().map(|(tag, _)| tag).zip(0..).collect();
        self.place(Placed { position, step: step.into(), stamp }, waiters, None);
    }

    fn problem_with_step(&self, changes: &[Change]) -> Option<(Ground, String)> {
        if let Some(problem) = changes.iter().find_map(|it| self.problem_with(it, false)) {
            return Some(problem);
        }
        let (index, obstacle) = self.sequencer.can_place(changes).err()?;
        let why = obstacle.describe(&self.network);
        let Change { switch, seq, .. } = changes[index];
        let name = self.network.switch_name(switch);
        Some((Ground::Step, format!("{name} seq {} {why}, so none of its step is recorded", seq.0)))
    }
}
