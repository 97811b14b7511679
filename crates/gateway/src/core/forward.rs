//! The way to the leader: parsing, credentials, and taking turns.

use hopcheck_api::Numbered;
use hopcheck_messages::{Attempt, Gate, GateMode, Ticket, ToLeader};
use hopcheck_model::json::parse_line_of_changes;
use hopcheck_model::{Change, Network, Seq, SwitchId, Verdict, limits};
use hopcheck_order::Progress;

use super::answers::Final;
use super::call::Ask;
use super::{CallId, Core, Mode};

/// A message to the leader has about this many lines at most, and one call gives it half.
const MESSAGE_LINES: usize = 512;
const TURN_LINES: usize = MESSAGE_LINES / 2;
/// Long lines make a turn and a message shorter, so that neither keeps the leader busy for long.
const BYTES_A_LINE: usize = 1 << 10;
/// Progress reports are gathered for this long, as there may be 300,000 a second.
const MARKS_EVERY_US: u64 = 1000;

pub(super) fn resolve(report: &hopcheck_api::Progress, network: &Network) -> Option<Progress> {
    Some(progress(network.switch_id(&report.switch)?, report.time_us, report.seq, report.sign_off))
}

pub(super) fn progress(switch: SwitchId, time_us: i64, seq: u64, sign_off: bool) -> Progress {
    // A sign-off with no time is the gateway's own, for the end of an input.
    let time_us = time_us.clamp(sign_off.into(), limits::COUNTER as i64) as _;
    Progress { switch, time_us, last_seq: Seq(seq.min(limits::COUNTER)), sign_off }
}

impl Core {
    /// There is a new link to a leader, which has heard nothing yet.
    pub fn handle_lead(&mut self) {
        self.is_linked = false;
        self.to_leader.clear();
        self.barriers = Numbered::default();
        self.marks.resend_all();
        self.has_new_marks = true;
        let mut ids: Vec<CallId> = self.calls.keys().copied().collect();
        ids.sort_unstable();
        for id in ids {
            for ticket in self.call(id).held.clone() {
                self.unhold(ticket);
            }
            let call = self.call(id);
            let mut tickets: Vec<Ticket> = call.tickets().collect();
            tickets.sort_unstable();
            tickets.dedup();
            let resent = tickets.len() - call.unsent.len();
            call.unsent = tickets.into();
            call.wants_sync |= call.asked.take() == Some(Ask::Sync);
            self.stats.resent += resent as u64;
            self.schedule(id);
        }
    }

    /// The link to the leader has ended.
    pub fn handle_lost(&mut self) {
        self.is_linked = false;
    }

    /// Whether [`Self::poll_to_leader`] should be called.
    pub fn has_work(&self, now_us: u64) -> bool {
        let marks_are_due = self.has_new_marks && self.marks_due_us <= now_us;
        let turns_are_due = !self.turns.is_empty() && self.turns_due_us <= now_us;
        self.is_linked && (marks_are_due || turns_are_due || !self.to_leader.is_empty())
    }

    /// When to call [`Self::handle_time`] and [`Self::has_work`] next.
    pub fn next_wake_us(&self, now_us: u64) -> Option<u64> {
        let marks = (self.has_new_marks && self.marks_due_us > now_us).then_some(self.marks_due_us);
        let deadline = self.deadlines.first().map(|(due_us, _)| *due_us);
        let turns =
            Some(self.turns_due_us).filter(|&due_us| !self.turns.is_empty() && due_us > now_us);
        [marks, deadline, turns].into_iter().flatten().min()
    }

    /// The next message for the leader. It may answer malformed lines on the way.
    pub fn poll_to_leader(&mut self, now_us: u64) -> Option<ToLeader> {
        if !self.is_linked {
            return None;
        }
        if self.to_leader.is_empty() {
            self.take_turns(now_us);
        }
        self.to_leader.pop_front()
    }

    fn take_turns(&mut self, now_us: u64) {
        let (mut records, mut barriers, mut lines) = (Vec::new(), Vec::new(), 0);
        while lines < MESSAGE_LINES
            && let Some(id) = self.turns.pop_front()
        {
            let Some(call) = self.calls.get_mut(&id) else { continue };
            call.has_turn = false;
            if call.has_lines_to_send() {
                lines += self.send_lines(id, &mut records, now_us);
            }
            self.sign_off_at_the_end(id);
            let call = self.call(id);
            if let Some(ask) = call.next_ask() {
                call.asked = Some(ask);
                call.wants_sync &= ask != Ask::Sync;
                barriers.push(ToLeader::Barrier(self.barriers.push((id, ask))));
            }
            self.schedule(id);
        }
        if self.turns.is_empty() {
            self.turns_due_us = now_us + self.spacing_us;
        }
        if !records.is_empty() {
            self.to_leader.push_back(ToLeader::Submit(records.into_iter().collect()));
        }
        if self.has_new_marks && (self.marks_due_us <= now_us || !barriers.is_empty()) {
            (self.has_new_marks, self.marks_due_us) = (false, now_us + MARKS_EVERY_US);
            self.to_leader.push_back(ToLeader::Progress(self.marks.take()));
        }
        self.to_leader.extend(barriers);
    }

    /// A timed change makes its switch a source. A call that reports no progress for it, such as a
    /// file that is submitted, speaks for it only until its input ends.
    fn sign_off_at_the_end(&mut self, id: CallId) {
        let call = self.calls.get_mut(&id).expect("the call is open");
        if !call.has_ended || !call.unsent.is_empty() {
            return;
        }
        for (switch, last_seq) in std::mem::take(&mut call.timed) {
            if call.sources.insert(switch) {
                self.marks.insert(Progress::end_of_input(switch, last_seq));
                self.has_new_marks = true;
            }
        }
    }

    /// Takes one call's turn, and returns how many lines that counts as.
    fn send_lines(
        &mut self,
        id: CallId,
        records: &mut Vec<(Ticket, Change)>,
        now_us: u64,
    ) -> usize {
        let call = self.call(id);
        let (mode, attempt) = (call.settings.mode, call.settings.attempt);
        let most = if mode.takes_whole_input() { usize::MAX } else { TURN_LINES };
        let (mut count, mut weight) = (0, 0);
        for &ticket in &self.calls[&id].unsent {
            (count, weight) =
                (count + 1, weight + 1 + self.entry(ticket).line.json.len() / BYTES_A_LINE);
            if weight >= most {
                break;
            }
        }
        let (mut whole, mut is_broken) = (Vec::new(), false);
        for _ in 0..count {
            let ticket = self.call(id).unsent.pop_front().expect("it has that many");
            match (self.parse(ticket), mode) {
                (Err(_), _) if !self.call(id).may_refuse(ticket) => {
                    let call = self.call(id);
                    let taken = whole.iter().map(|(ticket, _)| *ticket).chain([ticket]);
                    taken.rev().for_each(|ticket| call.unsent.push_front(ticket));
                    call.doubts_network = true;
                    return weight;
                }
                (Err(refusal), Mode::Record) if let Some(switch) = self.reporter(id, &refusal) => {
                    // The leader must have the switch's earlier lines first.
                    self.to_leader.push_back(ToLeader::Submit(records.drain(..).collect()));
                    self.to_leader.push_back(ToLeader::Malformed(ticket, switch, refusal));
                }
                (Err(refusal), _) => {
                    is_broken = true;
                    self.settle(ticket, Final::Other(refusal), now_us);
                }
                (Ok(change), Mode::Record) => records.push((ticket, change)),
                (Ok(change), Mode::IfSafe) => {
                    let attempt = Attempt { line: self.entry(ticket).line.id, ..attempt };
                    match self.to_leader.back_mut() {
                        Some(ToLeader::IfSafe(gated)) => gated.push((ticket, attempt, change)),
                        _ => self
                            .to_leader
                            .push_back(ToLeader::IfSafe(vec![(ticket, attempt, change)])),
                    }
                }
                (Ok(change), _) => whole.push((ticket, change)),
            }
        }
        let (mode, atomic) = match mode {
            Mode::DryRun { atomic } => (GateMode::DryRun, atomic),
            _ => (GateMode::IfSafe, true),
        };
        if atomic && is_broken {
            for (ticket, _) in whole {
                let reason = "another line of this atomic step is refused, so none is judged";
                self.refuse(ticket, reason, now_us);
            }
        } else if !whole.is_empty() {
            let gate = Gate { mode, atomic, attempt, changes: whole };
            self.to_leader.push_back(ToLeader::Gate(gate));
        }
        weight
    }

    /// The switch that a refused line is a report of, if its sender may speak for one.
    fn reporter(&self, id: CallId, refusal: &Verdict) -> Option<SwitchId> {
        let caller = &self.calls[&id].settings.caller;
        let access = caller.check_revocation().is_ok().then_some(&caller.access)?;
        self.network
            .as_ref()?
            .switch_id(refusal.switch.as_ref().filter(|it| access.may_change(it))?)
    }

    /// Reads a line, and gives it its place in its switch's lane if it has none yet.
    fn parse(&mut self, ticket: Ticket) -> Result<Change, Box<Verdict>> {
        let network = self.network.as_ref().expect("a linked core has a network");
        let entry = self.entries.get_mut(ticket).expect("an unsent line is open");
        let call = self.calls.get_mut(&entry.call).expect("an open line has its call");
        let parsed = match entry.line.parsed.take() {
            // A failure may have come from an older network.
            Some(parsed) if parsed.is_ok() || !call.may_refuse(ticket) => *parsed,
            _ => parse_line_of_changes(network, &entry.line.json, call.settings.needs_seq()),
        };
        let identity = match &parsed {
            Ok(change) => Some((change.switch, change.seq)),
            Err(bad) => bad.switch.as_ref().and_then(|name| network.switch_id(name)).zip(bad.seq),
        };
        if entry.change.is_none()
            && let Some((switch, seq)) = identity
        {
            entry.change = identity;
            call.lanes.entry(switch).or_default().join(seq, ticket);
        }
        let mut change = parsed.map_err(|bad| Verdict::refused(bad.switch, bad.seq, bad.error))?;
        let name = network.switch_name(change.switch);
        let is_dry = matches!(call.settings.mode, Mode::DryRun { .. });
        if !is_dry && let Err(reason) = call.settings.caller.may_record(name, &change) {
            return Err(Verdict::refused(Some(name.clone()), Some(change.seq), reason).into());
        }
        if call.settings.mode != Mode::Record
            && let Err(typo) = change.check_ranges()
        {
            return Err(Verdict::refused(Some(name.clone()), Some(change.seq), typo).into());
        }
        if change.time_us.is_some() && call.settings.mode == Mode::Record {
            let last = call.timed.entry(change.switch).or_default();
            *last = change.seq.max(*last);
        }
        let limit = limits::COUNTER as i64;
        let shift =
            |time_us: i64| time_us.saturating_add(entry.time_offset_us).clamp(-limit, limit);
        (change.time_us, change.at_us) = (change.time_us.map(shift), None);
        change.sender = call.settings.caller.name();
        entry.meta.clone_from(&change.meta);
        Ok(change)
    }
}
