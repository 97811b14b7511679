//! The way back: the leader's answers, deadlines, and giving up on held lines.

use std::sync::Arc;

use hopcheck_api::{self as api, Heading, Hold};
use hopcheck_messages::{Answer, Ticket, ToGateway};
use hopcheck_model::{Judgement, Network, Position, Reason, Seq, Verdict};

use super::call::Ask;
use super::{CallId, Core, Mode};

/// A line's last answer. Its `switch`, `seq` and `meta` are filled in here.
pub(super) enum Final {
    Safe(Position),
    Other(Box<Verdict>),
}

impl Final {
    fn recorded_at(&self) -> Option<Position> {
        match self {
            Final::Safe(position) => Some(*position),
            Final::Other(verdict) => verdict.position.filter(|_| verdict.recorded != Some(false)),
        }
    }
}

impl Core {
    pub fn handle_message(&mut self, message: ToGateway, now_us: u64) {
        match message {
            ToGateway::Network(network) => self.handle_network(network),
            ToGateway::HasBase(has_base) => self.has_base = has_base,
            ToGateway::Barrier { ticket, held } => self.handle_barrier(ticket, held, now_us),
            ToGateway::Crowded(is_crowded) => self.crowding.is_leader_crowded = is_crowded,
            ToGateway::Spacing(spacing_us) => self.spacing_us = spacing_us,
            ToGateway::Answers(answers) => {
                for (ticket, answer) in answers {
                    match answer {
                        Answer::Held(waits_for) => self.hold(ticket, waits_for),
                        Answer::Acked(position) => self.acknowledge(ticket, position),
                        Answer::Safe(at) => self.settle(ticket, Final::Safe(at), now_us),
                        Answer::Judged(verdict) => {
                            self.settle(ticket, Final::Other(verdict), now_us)
                        }
                        Answer::Numbered(seq) => {
                            self.entries
                                .get_mut(ticket)
                                .into_iter()
                                .for_each(|it| it.given_seq = Some(seq));
                        }
                        Answer::Refused(reason) => self.refuse(ticket, &reason, now_us),
                    }
                }
            }
        }
    }

    /// Answers the lines whose deadline has passed. They are still delivered while their call
    /// lasts, or its later lines would be held behind them.
    pub fn handle_time(&mut self, now_us: u64) {
        self.tend_crowd(now_us);
        while let Some(&(due_us, ticket)) = self.deadlines.first()
            && due_us <= now_us
        {
            self.deadlines.pop_first();
            let entry = self.entries.get_mut(ticket).expect("only open lines have deadlines");
            entry.is_overdue = true;
            let verdict = Heading::past_deadline(
                &entry.line.json,
                entry.position,
                entry.waits_for.as_deref(),
                self.calls[&entry.call].settings.needs_seq(),
            );
            let (id, verdict) = (entry.call, api::Verdict::encode_verdict(entry.line.id, &verdict));
            self.stats.count(verdict.result(), now_us - entry.received_us);
            self.unread += 1;
            let call = self.call(id);
            call.untaken += 1;
            call.overdue += 1;
            call.verdicts.push_back(verdict);
            self.wake(id);
        }
    }

    fn handle_network(&mut self, network: Arc<Network>) {
        (self.is_linked, self.past_network) = (true, None);
        if self.network.replace(network).is_some() {
            return;
        }
        for id in self.calls_where(|_| true) {
            let reports = std::mem::take(&mut self.call(id).early_reports);
            self.handle_progress(id, reports).expect("they were allowed when they came");
            self.wake(id);
        }
    }

    fn hold(&mut self, ticket: Ticket, waits_for: String) {
        // The line's call has gone. Withdrawing does nothing unless the line was gated.
        let Some(entry) = self.entries.get_mut(ticket) else {
            return self.withdraw([ticket]);
        };
        let id = entry.call;
        let call = self.calls.get_mut(&id).expect("an open line has its call");
        if call.held.insert(ticket) {
            call.load -= entry.load();
            self.load -= entry.load();
            call.held_bytes += entry.load().bytes;
            self.crowding.held += entry.load();
        }
        if !entry.is_overdue {
            call.holds.push(Hold { id: entry.line.id, waits_for: waits_for.clone() });
        }
        entry.waits_for = Some(waits_for);
        if let Some(lane) = entry.change.and_then(|(switch, _)| call.lanes.get_mut(&switch)) {
            lane.release(|ticket| call.held.contains(&ticket), &mut call.verdicts);
        }
        self.wake(id);
        self.schedule(id);
    }

    pub(super) fn unhold(&mut self, ticket: Ticket) {
        let Some(entry) = self.entries.get_mut(ticket) else { return };
        if entry.waits_for.take().is_some() {
            let call = self.calls.get_mut(&entry.call).expect("an open line has its call");
            call.held.remove(&ticket);
            (call.held_bytes, call.has_moved) = (call.held_bytes - entry.load().bytes, true);
            self.crowding.held -= entry.load();
            call.load += entry.load();
            self.load += entry.load();
        }
    }

    fn acknowledge(&mut self, ticket: Ticket, position: Position) {
        let was_held = self.entries.get(ticket).is_some_and(|it| it.waits_for.is_some());
        self.unhold(ticket);
        let Some(entry) = self.entries.get_mut(ticket) else { return };
        let id = entry.call;
        let call = self.calls.get_mut(&id).expect("an open line has its call");
        if call.acknowledge(entry, position) || was_held {
            self.wake(id);
        }
    }

    pub(super) fn refuse(&mut self, ticket: Ticket, reason: &str, now_us: u64) {
        self.settle(ticket, Final::Other(Verdict::refused(None, None, reason).into()), now_us);
    }

    pub(super) fn settle(&mut self, ticket: Ticket, answer: Final, now_us: u64) {
        self.unhold(ticket);
        let Some(mut entry) = self.entries.remove(ticket) else { return };
        let call = self.calls.get_mut(&entry.call).expect("an open line has its call");
        if let Some(position) = answer.recorded_at() {
            call.acknowledge(&mut entry, position);
        }
        call.open -= 1;
        call.load -= entry.load();
        self.load -= entry.load();
        if let Some(due_us) = call.deadline_of(&entry) {
            self.deadlines.remove(&(due_us, ticket));
        }
        let network = self.network.as_ref().expect("a leader sends its network first");
        let named = entry.change.map(|(switch, seq)| (network.switch_name(switch), seq));
        let verdict = match (answer, named, entry.meta) {
            (Final::Safe(position), Some((name, seq)), None)
                if call.settings.mode == Mode::Record =>
            {
                api::Verdict::safe(entry.line.id, name, seq, position)
            }
            (answer, named, meta) => {
                let mut verdict = match answer {
                    Final::Safe(position) => Verdict::of_step(position, Judgement::default()),
                    Final::Other(verdict) => *verdict,
                };
                if let Some((name, seq)) = named {
                    let given = entry.given_seq.filter(|_| !verdict.leaves_gap());
                    let seq = Some(seq).filter(|&own| own > Seq(0)).or(given);
                    (verdict.switch, verdict.seq) = (Some(name.clone()), seq);
                }
                if call.settings.mode != Mode::Record && verdict.is_final() {
                    verdict.recorded.get_or_insert(verdict.position.is_some());
                }
                call.gives_up_held |= verdict.leaves_gap();
                api::Verdict::encode_verdict(entry.line.id, &Verdict { meta, ..verdict })
            }
        };
        let verdict = Some(verdict).filter(|_| !entry.is_overdue);
        match &verdict {
            Some(verdict) => {
                self.stats.count(verdict.result(), now_us - entry.received_us);
                call.untaken += 1;
                self.unread += 1;
            }
            None => call.overdue -= 1,
        }
        match entry.change {
            Some((switch, seq)) => {
                let lane = call.lanes.get_mut(&switch).expect("a parsed line is in its lane");
                lane.answer(seq, ticket, verdict);
                lane.release(|ticket| call.held.contains(&ticket), &mut call.verdicts);
            }
            None => {
                call.laneless.remove(&ticket);
                call.verdicts.extend(verdict);
            }
        }
        self.wake(entry.call);
        self.schedule(entry.call);
    }

    fn handle_barrier(&mut self, ticket: Ticket, mut held: Vec<Ticket>, now_us: u64) {
        let Some((id, ask)) = self.barriers.remove(ticket) else { return };
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.asked = None;
        match ask {
            Ask::Sync => call.is_synced = true,
            Ask::Farewell => call.has_said_farewell = true,
            Ask::Network(last) => {
                (call.refusable_through, call.doubts_network) = (Some(last), false);
            }
            Ask::Held => {
                held.sort_unstable();
                let (stuck, released): (Vec<_>, Vec<_>) =
                    call.held.iter().partition(|ticket| held.binary_search(ticket).is_ok());
                // While any line is under way, it may yet release the others.
                if stuck.len() == call.open {
                    self.give_up(id, stuck, now_us);
                }
                released.into_iter().for_each(|ticket| self.unhold(ticket));
            }
        }
        self.wake(id);
        self.schedule(id);
    }

    fn give_up(&mut self, id: CallId, tickets: Vec<Ticket>, now_us: u64) {
        let lines = tickets.iter().filter_map(|&it| self.entry(it).named(it)).collect();
        for ticket in tickets {
            let detail = self.entry(ticket).waits_for.clone();
            let verdict =
                Verdict { reason: Some(Reason::Held.to_string()), detail, ..Verdict::default() };
            self.settle(ticket, Final::Other(verdict.into()), now_us);
        }
        self.let_go(self.calls[&id].settings.mode, lines);
    }
}
