//! Keeps a gateway's message waiting while the ledger is asked whether it has copies of old attempts.
//!
//! All later messages wait behind it, so every line keeps its order. The ledger's filters rule out
//! nearly all new lines, and are asked only once the gate's memory has overflowed.

use std::collections::VecDeque;
use std::iter::{empty, once};

use hopcheck_gate::attempt_of_step;
use hopcheck_ledger::ShelfFilters;

use super::copies::{of_change, of_refused, of_submitted};
use super::orders::StepKind;
use super::{Leader, LinkId};
use crate::message::{GateMode, Sending, ToLeader};

pub struct Recalling {
    filters: ShelfFilters,
    waiting: VecDeque<(LinkId, ToLeader)>,
}

impl Recalling {
    pub fn new(filters: ShelfFilters) -> Self {
        Self { filters, waiting: VecDeque::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }
}

/// What the refusal of an edit is known by: apart from the numbers of lines, which may be as small.
pub fn sending_of(attempt: u64) -> Sending {
    !attempt
}

impl Leader {
    /// Call this only while [`Self::wants_changes`].
    pub fn handle_gateway(&mut self, link: LinkId, message: ToLeader) {
        if self.recalling.is_idle() && self.recalls_all_of(&message) {
            self.take_message(link, message);
        } else {
            self.recalling.waiting.push_back((link, message));
        }
    }

    /// Whether an edit under this attempt may be made now. If not, ask again
    /// after each round of events.
    pub fn recalls(&mut self, attempt: u64) -> bool {
        self.recalls_with(attempt, None)
    }

    pub(super) fn recalls_with(&mut self, attempt: u64, order: Option<u64>) -> bool {
        let attempts = once(attempt).chain(StepKind::ALL.map(|it| it.claim(attempt)));
        self.recall(attempts.clone().map(sending_of), attempts.chain(order))
    }

    pub(super) fn take_recalled(&mut self) {
        while let Some((link, message)) = self.recalling.waiting.pop_front() {
            if !self.recalls_all_of(&message) {
                return self.recalling.waiting.push_front((link, message));
            }
            self.take_message(link, message);
        }
    }

    fn recalls_all_of(&mut self, message: &ToLeader) -> bool {
        let network = &self.network.clone();
        let of_line = |((_, sending), change): &(_, _)| of_change(network, *sending, change);
        match message {
            ToLeader::Submit(changes) => {
                self.recall(changes.iter().flat_map(|it| of_submitted(network, &it)), empty())
            }
            ToLeader::SubmitStep(lines, _) => self.recall(lines.iter().flat_map(of_line), empty()),
            ToLeader::IfSafe(lines) => self.recall(
                lines.iter().flat_map(|((_, sending), _, it)| of_change(network, *sending, it)),
                lines.iter().map(|(_, attempt, change)| attempt_of_step(*attempt, once(change))),
            ),
            ToLeader::Gate(gate) => {
                let step = once(gate).filter(|it| it.mode == GateMode::IfSafe);
                self.recall(
                    gate.changes.iter().flat_map(of_line),
                    step.map(|it| attempt_of_step(it.attempt, it.changes.iter().map(|it| &it.1))),
                )
            }
            ToLeader::Refuse(lines) => {
                self.recall(lines.iter().filter_map(of_refused).flatten(), empty())
            }
            _ => true,
        }
    }

    fn recall(
        &mut self,
        sendings: impl Iterator<Item = Sending>,
        attempts: impl Iterator<Item = u64>,
    ) -> bool {
        self.gating
            .gate
            .memory
            .recall(sendings, attempts, |key| self.recalling.filters.may_have(key))
    }
}
