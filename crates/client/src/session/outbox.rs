//! What a session has been given and not yet had answered. No sockets and no clock.

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use hopcheck_api::{AT_END_OF_INPUT, Change, Heading, Numbered, Progress};
use hopcheck_api::{SubmitRequest, SubmitResponse};
use hopcheck_model::{Name, Position, Reason, Seq, Verdict};
use serde::Deserialize;
use tokio::time::Instant;

use super::reorder::Reorder;
use super::{Event, resend};
use crate::Error;
use crate::error::Failure;

/// A sender should pause when this much awaits an answer.
const WINDOW_LINES: usize = 32 << 10;
const WINDOW_BYTES: usize = 32 << 20;
/// Small, since even a gateway that is full takes one request from each of its calls.
const REQUEST_BYTES: usize = 16 << 10;
/// A request gives one wait for all its lines.
const SAME_WAIT_US: u64 = 250;

/// A progress report: every change that `switch` installed up to `time_us` has been sent, and the
/// last of them has `seq`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    pub switch: Name,
    pub time_us: i64,
    pub seq: Seq,
    /// The switch stops being a source.
    pub sign_off: bool,
    /// From an agent: it has read the switch's changes up to this `seq`, and none of them is pending.
    pub installed: Option<Seq>,
    /// By when the switch had come that far.
    pub installed_us: Option<i64>,
    /// From an agent: its first report above `seq` goes alone.
    pub is_quiet: bool,
    /// The source measures its clock's offset from the cluster's, and corrects its times by that.
    pub is_measured: bool,
    /// The source stays up to this far behind on purpose.
    pub lag_ms: u32,
}

impl Mark {
    /// A report that says nothing else.
    pub fn new(switch: Name, time_us: i64, seq: Seq) -> Self {
        let (sign_off, installed, installed_us, is_quiet, is_measured, lag_ms) = Default::default();
        Self {
            switch,
            time_us,
            seq,
            sign_off,
            installed,
            installed_us,
            is_quiet,
            is_measured,
            lag_ms,
        }
    }
}

impl From<&Mark> for Progress {
    fn from(mark: &Mark) -> Self {
        let &Mark {
            ref switch,
            time_us,
            seq,
            sign_off,
            installed,
            installed_us,
            is_quiet,
            is_measured,
            lag_ms,
        } = mark;
        let (switch, seq, installed) = (switch.to_string(), seq.0, installed.map(|it| it.0));
        Self {
            switch,
            time_us,
            seq,
            sign_off,
            installed,
            installed_us,
            is_quiet,
            is_measured,
            lag_ms,
        }
    }
}

struct PendingLine {
    id: u64,
    line: Bytes,
    queued: Option<Instant>,
    position: Option<Position>,
    /// What it was last told that it waits for, and in which call.
    hold: Option<(String, u64)>,
    /// Its deadline has been reported. It is still delivered, or later changes would be held.
    is_overdue: bool,
    /// It has been answered `owed`. It is sent again in each call, until it is settled.
    is_owed: bool,
    /// Held, owed and overdue lines leave the window: what they wait for may be further on in the input.
    is_in_window: bool,
    /// For a resync, the progress report from just before it, and the last call that had that. It says
    /// that no report was lost, which a later one doesn't, so it goes first in every call.
    mark_before: Option<Box<(Mark, Option<u64>)>>,
}

/// Most lines are told from timed ones without being parsed.
fn is_timed(line: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Time {
        time_us: Option<i64>,
    }
    str::from_utf8(line).is_ok_and(|it| it.contains("time_us"))
        && serde_json::from_slice(line).is_ok_and(|it: Time| it.time_us.is_some())
}

pub(crate) fn is_untimed_resync(line: &[u8]) -> bool {
    resend::resync_in(line).is_some() && !is_timed(line)
}

#[derive(Default)]
pub(super) struct Outbox {
    /// A line's number is its id on the wire.
    pending: Numbered<PendingLine>,
    unsent: VecDeque<u64>,
    /// The highest number that has gone out.
    last_sent: u64,
    deadlines: VecDeque<(Instant, u64)>,
    overdue: usize,
    window_lines: usize,
    window_bytes: usize,
    /// So much more may be queued outside the window, in search of what held lines wait for.
    search_bytes: usize,
    calls: u64,
    /// The highest number when the last call began.
    last_at_restart: u64,
    /// The highest number that had gone out by then.
    last_repeated: u64,
    /// How many verdicts have come.
    answers: u64,
    /// Each switch's highest `seq` that was recorded and has its verdict.
    recorded: HashMap<Name, Seq>,
    /// Likewise for timed reports, where the session reports no progress. A gateway signs their
    /// switches off when the input ends, but knows only of its own call's.
    timed: HashMap<Name, Seq>,
    has_unsent_timed: bool,
    /// For each switch, the first line with no `seq` that has been answered `held`, and its `detail`.
    given_up: HashMap<Name, (u64, Option<String>)>,
    reorder: Reorder,
    marks: BTreeMap<Name, (Mark, bool)>,
    has_unsent_marks: bool,
    /// One of those had no line to go with, and might have gone as a datagram.
    has_lone_mark: bool,
    /// `Some(false)` until the request for it has gone out.
    sync: Option<bool>,
    /// The caller sets this before it queues lines, and before a restart.
    pub now: Option<Instant>,
    /// When this call began, unless it is the first.
    restarted: Option<Instant>,
    pub time_offset_us: i64,
    pub is_gated: bool,
    pub is_finished: bool,
    give_up_held: bool,
    has_sent_end: bool,
    /// The gateway has yet to be told that no later line of this call releases a held one.
    gives_up_early: bool,
}

impl Outbox {
    pub fn push(&mut self, id: u64, line: Bytes, deadline: Option<Instant>) {
        let is_in_window = self.search_bytes == 0;
        self.search_bytes = self.search_bytes.saturating_sub(line.len());
        if is_in_window {
            self.window_lines += 1;
            self.window_bytes += line.len();
        }
        let mark_before = self.mark_before(&line).map(|mark| Box::new((mark.clone(), None)));
        let (position, hold, is_overdue, is_owed) = Default::default();
        let pending = PendingLine {
            id,
            line,
            position,
            hold,
            is_overdue,
            is_owed,
            queued: self.now,
            is_in_window,
            mark_before,
        };
        let number = self.pending.push(pending);
        self.unsent.push_back(number);
        self.deadlines.extend(deadline.map(|deadline| (deadline, number)));
    }

    fn mark_before(&self, line: &[u8]) -> Option<&Mark> {
        if self.marks.is_empty() {
            return None;
        }
        let (switch, seq) = resend::resync_in(line)?;
        let (mark, _) = self.marks.get(&switch)?;
        (!mark.sign_off && seq.0.checked_sub(1) == Some(mark.seq.0)).then_some(mark)
    }

    pub fn mark(&mut self, mark: Mark) {
        self.marks.insert(mark.switch.clone(), (mark, false));
        self.has_unsent_marks = true;
    }

    pub fn lone_mark(&mut self, mark: Mark) {
        self.mark(mark);
        self.has_lone_mark = true;
    }

    /// Keeps a report that went another way, to be said again in the next call.
    pub fn keep_mark(&mut self, mark: Mark) {
        match self.marks.get_mut(&mark.switch) {
            Some((known, _)) => *known = mark,
            None => self.mark(mark),
        }
    }

    pub fn has_untimed_resync(&self) -> bool {
        self.pending.iter().any(|(_, it)| is_untimed_resync(&it.line))
    }

    pub fn ask_for_sync(&mut self) {
        self.sync = Some(false);
    }

    pub fn finish(&mut self, give_up_held: bool) {
        self.is_finished = true;
        self.give_up_held |= give_up_held;
    }

    pub fn has_room(&self) -> bool {
        self.search_bytes > 0
            || self.window_lines < WINDOW_LINES && self.window_bytes < WINDOW_BYTES
    }

    pub fn is_synced(&self) -> bool {
        self.sync.is_none()
    }

    /// Whether there is a reason to have a call open.
    pub fn has_business(&self) -> bool {
        let owes_sign_offs = self.is_finished && !self.timed.is_empty();
        !self.pending.is_empty() || !self.marks.is_empty() || self.sync.is_some() || owes_sign_offs
    }

    /// Every line has been answered, if only with `deadline`.
    pub fn is_answered(&self) -> bool {
        self.pending.len() == self.overdue
    }

    /// The cluster has every line that is still without a verdict.
    pub fn is_delivered(&self) -> bool {
        self.pending.iter().all(|(_, it)| it.position.is_some() || it.hold.is_some())
    }

    pub fn longest_line_bytes(&self) -> usize {
        self.pending.iter().map(|(_, it)| it.line.len()).max().unwrap_or(0)
    }

    pub fn window_lines(&self) -> usize {
        self.window_lines
    }

    /// Whether a line that went out in an earlier call still lacks its verdict, and isn't held.
    pub fn is_repeating(&self) -> bool {
        let mut repeated = self.pending.iter().take_while(|it| it.0 <= self.last_repeated);
        self.last_repeated > 0 && repeated.any(|(_, it)| it.is_in_window)
    }

    pub fn answers(&self) -> u64 {
        self.answers
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Prepares to say everything again, to a gateway that knows nothing of this session.
    ///
    /// Lines that never went out stay as they are, so that a resync skips what follows it. But if any
    /// were held, the gateway may have stopped reading for that, so all are put in order.
    pub fn restart(&mut self) {
        self.restarted = self.now.filter(|_| self.calls > 0);
        self.last_repeated = self.last_sent;
        let held_in =
            |it: &PendingLine| it.hold.as_ref().filter(|_| it.position.is_none()).map(|it| it.1);
        let held = self.pending.iter().filter(|(_, it)| held_in(it) == Some(self.calls));
        let held_bytes: usize = held.map(|(_, it)| it.line.len()).sum();
        let last = self.pending.iter().last().map_or(0, |(number, _)| number);
        if held_bytes > 0 {
            self.search_bytes = held_bytes.max(self.window_bytes);
            self.last_sent = self.last_sent.max(last);
        }
        let (sent, fresh): (Vec<_>, Vec<_>) =
            self.pending.iter().partition(|(number, _)| *number <= self.last_sent);
        let sent = sent.into_iter().map(|(number, it)| resend::UnansweredLine {
            number,
            text: &it.line,
            held_in: held_in(it),
            is_old: number <= self.last_at_restart,
        });
        let resend::ResendOrder { numbers, shuffled } =
            resend::order(&Vec::from_iter(sent), &self.recorded);
        for (number, switch, seq) in shuffled {
            if self.pending.get(number).is_some_and(|it| !it.is_overdue && !it.is_owed) {
                self.reorder.expect(number, switch, seq);
            }
        }
        self.unsent = numbers.into();
        self.unsent.extend(fresh.into_iter().map(|(number, _)| number));
        (self.calls, self.last_at_restart) = (self.calls + 1, last);
        self.marks.values_mut().for_each(|(_, is_sent)| *is_sent = false);
        self.has_unsent_marks = !self.marks.is_empty();
        self.has_unsent_timed = true;
        self.sync = self.sync.map(|_| false);
        self.has_sent_end = false;
        // A gateway that is full of held lines would never read as far as the end.
        self.gives_up_early = self.is_finished && self.give_up_held && last <= self.last_sent;
    }

    /// The next request, if there is anything to say.
    pub fn poll_request(&mut self) -> Option<SubmitRequest> {
        let give_up_held = std::mem::take(&mut self.gives_up_early);
        let mut request = SubmitRequest { give_up_held, ..SubmitRequest::default() };
        let mut bytes = 0;
        while bytes < REQUEST_BYTES
            && let Some(number) = self.unsent.pop_front()
        {
            if let Some(pending) = self.pending.get_mut(number) {
                if let Some((mark, call)) = pending.mark_before.as_deref_mut()
                    && call.replace(self.calls) != Some(self.calls)
                {
                    // A request's progress follows its changes.
                    request.progress.push(Progress::from(&*mark));
                    self.unsent.push_front(number);
                    break;
                }
                let waited = self.restarted.zip(pending.queued).map(|(end, start)| end - start);
                let waited_us = waited.unwrap_or_default().as_micros() as u64;
                if request.changes.is_empty() {
                    request.waited_us = waited_us;
                } else if request.waited_us.abs_diff(waited_us) > SAME_WAIT_US {
                    self.unsent.push_front(number);
                    break;
                }
                bytes += pending.line.len();
                self.last_sent = self.last_sent.max(number);
                request.changes.push(Change { id: number, json: pending.line.clone() });
                request.time_offset_us = self.time_offset_us;
            }
        }
        if self.unsent.is_empty() {
            self.add_what_follows_changes(&mut request);
        }
        (request != SubmitRequest::default()).then_some(request)
    }

    fn add_what_follows_changes(&mut self, request: &mut SubmitRequest) {
        if std::mem::take(&mut self.has_unsent_marks) {
            request.wants_beacon = std::mem::take(&mut self.has_lone_mark) && self.marks.len() == 1;
            for (mark, is_sent) in self.marks.values_mut().filter(|(_, is_sent)| !is_sent) {
                *is_sent = true;
                request.progress.push(Progress::from(&*mark));
            }
        }
        if std::mem::take(&mut self.has_unsent_timed) {
            request.progress.extend(self.timed.iter().map(|(switch, seq)| Progress {
                switch: switch.to_string(),
                time_us: AT_END_OF_INPUT,
                seq: seq.0,
                sign_off: true,
                ..Progress::default()
            }));
        }
        if self.sync == Some(false) {
            (request.sync, self.sync) = (true, Some(true));
        }
        if self.is_finished && !std::mem::replace(&mut self.has_sent_end, true) {
            request.give_up_held = self.give_up_held;
        }
    }

    pub fn handle_response(
        &mut self,
        response: SubmitResponse,
        events: &mut Vec<Event>,
    ) -> Result<(), Failure> {
        let call = self.calls;
        for hold in response.holds {
            if let Some(pending) = self.leave_window(hold.id) {
                pending.hold = Some((hold.waits_for.clone(), call));
                if !pending.is_overdue {
                    events.push(Event::Held { id: pending.id, waits_for: hold.waits_for });
                }
            }
        }
        for ack in response.acks {
            let position = Position(ack.position);
            if let Some(pending) = self.pending.get_mut(ack.id)
                && pending.position.replace(position).is_none()
                && !pending.is_overdue
            {
                events.push(Event::Acked { id: pending.id, position });
            }
        }
        self.answers += response.verdicts.len() as u64;
        for message in response.verdicts {
            let verdict = message.decode_verdict().map_err(Error::from)?;
            self.give_up_held |= verdict.leaves_gap();
            let is_recorded = verdict.position.is_some() && verdict.recorded != Some(false);
            let recorded_as = verdict.switch.clone().zip(verdict.seq).filter(|_| is_recorded);
            if let Some((switch, seq)) = &recorded_as {
                let last = self.recorded.entry(switch.clone()).or_insert(*seq);
                *last = (*seq).max(*last);
                if !self.is_gated
                    && !self.marks.contains_key(switch)
                    && self.pending.get(message.id).is_some_and(|it| is_timed(&it.line))
                {
                    let last = self.timed.entry(switch.clone()).or_insert(*seq);
                    *last = (*seq).max(*last);
                }
            }
            if self.is_gated
                && verdict.unknown_reason() == Some(Reason::Held)
                && let Some(pending) = self.pending.get(message.id)
                && let Some(switch) = Heading::of(&pending.line).unnumbered_switch()
            {
                self.given_up.entry(switch.clone()).or_insert((message.id, verdict.detail.clone()));
            }
            self.settle(message.id, recorded_as, verdict, events);
        }
        if response.synced && self.sync == Some(true) {
            self.sync = None;
        }
        Ok(())
    }

    /// Call this between calls. The next gateway won't know of the lines that have been given up, and
    /// would record their switches' later lines with no `seq` ahead of them. So those get `held` too.
    pub fn give_up_followers(&mut self, events: &mut Vec<Event>) {
        if self.given_up.is_empty() {
            return;
        }
        let held = |(number, pending): (u64, &PendingLine)| {
            let heading = Heading::of(&pending.line);
            let (first, detail) = self.given_up.get(heading.unnumbered_switch()?)?;
            (*first < number).then(|| (number, heading.left_open(Reason::Held, detail.clone())))
        };
        for (number, verdict) in Vec::from_iter(self.pending.iter().filter_map(held)) {
            self.settle(number, None, verdict, events);
        }
    }

    fn settle(
        &mut self,
        number: u64,
        recorded_as: Option<(Name, Seq)>,
        verdict: Verdict,
        events: &mut Vec<Event>,
    ) {
        let Some(pending) = self.leave_window(number) else { return };
        if verdict.is_owed() {
            pending.position = verdict.position;
            if !std::mem::replace(&mut pending.is_owed, true) && !pending.is_overdue {
                let answer = Event::Answered { id: pending.id, verdict };
                self.reorder.answer(number, recorded_as, answer, events);
            }
            return;
        }
        match self.pending.remove(number) {
            Some(PendingLine { is_overdue: true, .. }) => self.overdue -= 1,
            Some(PendingLine { id, is_owed: true, .. }) => {
                self.reorder.settle(number, id, verdict, events);
            }
            Some(PendingLine { id, .. }) => {
                self.reorder.answer(number, recorded_as, Event::Answered { id, verdict }, events);
            }
            None => {}
        }
    }

    /// Reports the deadlines that have passed, and returns the next.
    pub fn handle_time(&mut self, now: Instant, events: &mut Vec<Event>) -> Option<Instant> {
        while let Some(&(deadline, number)) = self.deadlines.front() {
            if deadline > now && self.pending.get(number).is_some() {
                return Some(deadline);
            }
            self.deadlines.pop_front();
            if let Some(pending) = self.leave_window(number) {
                pending.is_overdue = true;
                if pending.is_owed {
                    self.overdue += 1;
                    continue;
                }
                let (position, waits_for) =
                    (pending.position, pending.hold.as_ref().map(|it| &*it.0));
                let verdict = Heading::past_deadline(&pending.line, position, waits_for);
                let answer = Event::Answered { id: pending.id, verdict };
                self.reorder.answer(number, None, answer, events);
                self.overdue += 1;
            }
        }
        None
    }

    fn leave_window(&mut self, number: u64) -> Option<&mut PendingLine> {
        let pending = self.pending.get_mut(number)?;
        if std::mem::take(&mut pending.is_in_window) {
            self.window_lines -= 1;
            self.window_bytes -= pending.line.len();
        }
        Some(pending)
    }
}

#[cfg(test)]
mod tests;
