//! Passes senders' waits and confirmations to the gate's [`Installs`](hopcheck_gate::Installs).

use std::collections::BTreeMap;

use hopcheck_gate::{Gate, InstallOutput, ReportSort, TimedReport, Uninstalled};
use hopcheck_ledger::{Entry, Placed};
use hopcheck_model::{Footprint, Notice, Position, Seq, SwitchId};
use hopcheck_order::review::unchecked_lines;
use hopcheck_order::{Stamp, Timing};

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
        let stamp = placed.stamp.filter(|it| !is_gated && !it.unchecked);
        let blobs = self.with_gate(|Gate { installs, pending, .. }, view| {
            let step = (placed.position, placed.step.clone());
            let blobs = installs.handle_placed(step, narrowed.clone(), is_gated, pending, view);
            if let Some(report) =
                stamp.and_then(|it| TimedReport::of(placed.position, &placed.step, it))
            {
                let footprint = || narrowed.unwrap_or_else(|| placed.step.footprint());
                installs.handle_timed(report, footprint, pending, view);
            }
            blobs
        });
        for blob in blobs {
            self.propose(entry_of(blob).encode(), Proposed::Other);
        }
    }

    /// As [`Installs::awaited`](hopcheck_gate::Installs::awaited).
    pub fn awaited_installs(&self, switch: SwitchId) -> Option<Vec<Seq>> {
        self.gating.gate.installs.awaited(switch)
    }

    /// As [`Installs::rollbacks`](hopcheck_gate::Installs::rollbacks).
    pub fn pending_rollbacks(&self, switch: SwitchId) -> Vec<Seq> {
        self.gating.gate.installs.rollbacks(switch)
    }

    /// As [`Installs::needs_whole_inverse`](hopcheck_gate::Installs::needs_whole_inverse).
    pub fn needs_whole_inverse(&self, switch: SwitchId, seq: Seq) -> Option<bool> {
        self.gating.gate.installs.needs_whole_inverse(switch, seq)
    }

    pub(super) fn fill_install_status(&self, status: &mut Status) {
        let (count, overdue) = self.gating.gate.installs.overdue();
        let named = overdue.map(|(switch, seq)| (self.network.switch_name(switch).clone(), seq));
        (status.overdue_count, status.overdue) = (count as u64, named.take(MOST_LISTED).collect());
    }

    /// For a change that is being placed. `footprint` is its step's.
    pub(super) fn note_if_reported(
        &mut self,
        (position, stamp): (Position, Option<Stamp>),
        (switch, seq): (SwitchId, Seq),
        footprint: impl FnOnce() -> Footprint,
    ) {
        if let Some(stamp) = stamp.filter(|it| it.timing != Timing::Gated && !it.unchecked) {
            let (at_us, sort) = (stamp.at_us, ReportSort::Install);
            let report = TimedReport { position, switch, seq, at_us, sort };
            self.with_gate(|Gate { installs, pending, .. }, view| {
                installs.handle_timed(report, footprint, pending, view)
            });
        }
    }

    /// As [`Installs::retractions`](hopcheck_gate::Installs::retractions).
    pub fn retractions(&self) -> Vec<Position> {
        self.gating.gate.installs.retractions()
    }

    /// As [`Installs::uninstalled`](hopcheck_gate::Installs::uninstalled).
    pub fn uninstalled(&mut self, known: Position, at: Position) -> Option<Uninstalled> {
        self.with_gate(|gate, view| gate.installs.uninstalled(known, at, &gate.pending, view))
    }

    /// Like any notice, each waits for its change's verdict to be stored.
    fn publish_unchecked(&mut self) {
        let unchecked = self.gating.gate.installs.take_unchecked(self.verdicts.stored());
        let Some((reports, told)) = unchecked else { return };
        let lines = unchecked_lines(&Vec::from_iter(reports.iter().map(|it| it.position)));
        let notices = lines.into_iter().map(|(index, others)| {
            let TimedReport { switch, seq, .. } = reports[index];
            let (position, switch) =
                (self.sequencer.position(), self.network.switch_name(switch).clone());
            Notice { position, switch, seq, ..Notice::default() }.unchecked_with(others)
        });
        self.log(&Entry::Together(vec![Entry::Notices(notices.collect()), entry_of(told)]));
    }

    fn publish_unchecked_inverses(&mut self) {
        let unchecked = self.gating.gate.installs.take_unchecked_inverses(self.verdicts.stored());
        let Some((inverses, told)) = unchecked else { return };
        let notices = inverses.into_iter().map(|(switch, seq)| Notice {
            position: self.sequencer.position(),
            switch: self.network.switch_name(switch).clone(),
            seq,
            unchecked: true,
            ..Notice::default()
        });
        self.log(&Entry::Together(vec![Entry::Notices(notices.collect()), entry_of(told)]));
    }

    pub(super) fn advance_installs(&mut self) {
        self.publish_unchecked();
        self.publish_unchecked_inverses();
        let last = self.last_placed();
        let InstallOutput { blobs, answers, unrecorded, lookup } =
            self.with_gate(|gate, view| gate.installs.advance(last, &gate.pending, view));
        for &switch in &unrecorded {
            self.gating.blind.demand_resync(switch, self.sequencer.placed_seq(switch), self.now_us);
        }
        if !unrecorded.is_empty() {
            self.log_blind_spots();
        }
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
