//! Passes senders' waits and confirmations to the gate's [`Installs`](hopcheck_gate::Installs).

use std::collections::BTreeMap;

use hopcheck_gate::InstallOutput;
use hopcheck_ledger::Entry;

use super::gating::{Reply, entry_of};
use super::{Leader, LinkId, Output, Tag};
use crate::message::{InstallAnswer, InstallRequest, Ticket, ToGateway};

const ANSWERS_PER_MESSAGE: usize = 16 << 10;

impl Leader {
    pub(super) fn take_installs(&mut self, link: LinkId, requests: Vec<(Ticket, InstallRequest)>) {
        for (ticket, request) in requests {
            let (installs, asker) = (&mut self.gating.gate.installs, Tag { link, ticket });
            installs.handle_request(asker, request, &self.network, &self.sequencer);
        }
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
