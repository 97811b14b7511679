//! Passes senders' waits and confirmations to the gate's [`Installs`](hopcheck_gate::Installs).

use std::collections::BTreeMap;

use hopcheck_gate::{Gate, InstallOutput};
use hopcheck_ledger::{Entry, Placed};
use hopcheck_model::{Footprint, Seq, SwitchId};

use super::batches::Proposed;
use super::gating::{MOST_LISTED, Reply, entry_of};
use super::{Leader, LinkId, Output, Tag};
use crate::message::{InstallAnswer, InstallRequest, Status, Ticket, ToGateway};

const ANSWERS_PER_MESSAGE: usize = 16 << 10;

impl Leader {
    pub(super) fn take_installs(&mut self, link: LinkId, requests: Vec<(Ticket, InstallRequest)>) {
        for (ticket, request) in requests {
            let (installs, asker) = (&mut self.gating.gate.installs, Tag { link, ticket });
            installs.handle_request(asker, request, &self.network, &self.sequencer);
        }
    }

    /// For a step that is being placed, and has yet to join its batch.
    pub(super) fn note_for_installs(
        &mut self,
        placed: &Placed,
        narrowed: Option<Footprint>,
        is_gated: bool,
    ) {
        let Gate { installs, pending, .. } = &mut self.gating.gate;
        let step = (placed.position, placed.step.clone());
        for blob in installs.handle_placed(step, narrowed, is_gated, pending) {
            self.propose(entry_of(blob).encode(), Proposed::Other);
        }
    }

    /// As [`Installs::awaited`](hopcheck_gate::Installs::awaited).
    pub fn awaited_installs(&self, switch: SwitchId) -> Option<Vec<Seq>> {
        self.gating.gate.installs.awaited(switch)
    }

    pub(super) fn fill_install_status(&self, status: &mut Status) {
        let (count, overdue) = self.gating.gate.installs.overdue();
        let named = overdue.map(|(switch, seq)| (self.network.switch_name(switch).clone(), seq));
        (status.overdue_count, status.overdue) = (count as u64, named.take(MOST_LISTED).collect());
    }

    pub(super) fn advance_installs(&mut self) {
        let InstallOutput { blobs, answers, lookup } =
            self.gating.gate.installs.advance(self.last_placed(), &self.network, self.now_us);
        if !blobs.is_empty() {
            self.log(&Entry::Together(blobs.into_iter().map(entry_of).collect()));
        }
        if !answers.is_empty() {
            self.gating.untold.push(Reply::Installs(answers));
        }
        lookup.into_iter().for_each(|it| self.outbox.push(Output::ReadForGate(it)));
    }

    pub(super) fn answer_installs(&mut self, answers: Vec<(Tag, InstallAnswer)>) {
        let mut by_link = BTreeMap::<LinkId, Vec<_>>::new();
        for (Tag { link, ticket }, answer) in answers {
            by_link.entry(link).or_default().push((ticket, answer));
        }
        for (link, answers) in by_link {
            for some in answers.chunks(ANSWERS_PER_MESSAGE) {
                self.outbox.tell_gateway(link, ToGateway::Installs(some.to_vec()));
            }
        }
    }
}
