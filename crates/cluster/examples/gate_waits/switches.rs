//! Sends a wave as `hopcheck bench` does, and keeps the waits.

use std::collections::VecDeque;
use std::fmt::{self, Display, Formatter};

use hopcheck_cluster::message::{Answer, Attempt, Ticket, ToLeader};
use hopcheck_model::{Change, Expect, Kind, Match, Outcome, Seq, SwitchId};
use hopcheck_order::Progress;
use hopcheck_workload::Event;

use crate::rig::TICK_US;

const REPORT_US: u64 = 20_000;
const PATIENCE_US: u64 = 15_000_000;

pub struct Switches {
    wave: Vec<Event>,
    gate_one_in: u32,
    start_us: u64,
    sent: usize,
    attempts: u64,
    /// Turned down, and to be sent again with an `expect`.
    again: Vec<usize>,
    /// By switch, the last `seq` reported and the install times that haven't been.
    reported: Vec<(Seq, VecDeque<u64>)>,
    /// When each change was first answered.
    answered_us: Vec<Option<u64>>,
    unanswered: usize,
    /// How often any change was said to be held.
    pub holds: usize,
    unknown: usize,
    contradicted: usize,
}

impl Switches {
    pub fn new(wave: Vec<Event>, count: usize, gate_one_in: u32, now_us: u64) -> Self {
        let mut switches = Self {
            gate_one_in,
            start_us: now_us + 300_000,
            sent: 0,
            attempts: 0,
            again: Vec::new(),
            reported: vec![Default::default(); count],
            answered_us: vec![None; wave.len()],
            unanswered: wave.len(),
            holds: 0,
            unknown: 0,
            contradicted: 0,
            wave,
        };
        for Event { change, .. } in &mut switches.wave {
            change.at_us = change.at_us.map(|it| it + switches.start_us);
            change.time_us = change.time_us.map(|it| it + switches.start_us as i64);
            switches.reported[change.switch.index()].1.extend(change.time_us.map(|it| it as u64));
        }
        switches
    }

    fn is_gated(&self, switch: SwitchId) -> bool {
        self.gate_one_in > 0 && switch.0.is_multiple_of(self.gate_one_in)
    }

    /// How many are sent and unanswered.
    pub fn backlog(&self) -> usize {
        self.sent + self.unanswered - self.wave.len()
    }

    pub fn have_ended(&self, now_us: u64) -> bool {
        let last_us = self.wave.last().and_then(|it| it.change.at_us).unwrap_or(0);
        self.unanswered == 0 || now_us > last_us + PATIENCE_US
    }

    pub fn poll_messages(&mut self, now_us: u64) -> Vec<ToLeader> {
        let (mut gated, mut reports) = (Vec::new(), Vec::new());
        let count = self.wave[self.sent..].partition_point(|it| it.change.at_us <= Some(now_us));
        for index in std::mem::take(&mut self.again).into_iter().chain(self.sent..self.sent + count)
        {
            let mut change = Change { at_us: None, ..self.wave[index].change.clone() };
            self.attempts += 1;
            let line = (index as Ticket, self.attempts);
            if index < self.sent {
                let kinds = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent];
                change.expect =
                    kinds.map(|kind| Expect { kind, matching: Match::ANY, intent: None }).into();
            } else {
                self.reported[change.switch.index()].1.pop_front();
            }
            if self.is_gated(change.switch) {
                let submission = u64::from(change.switch.0) << 32;
                gated.push((line, Attempt { submission, line: line.1, has_key: false }, change));
            } else {
                self.reported[change.switch.index()].0 = change.seq;
                reports.push((line, change));
            }
        }
        self.sent += count;
        let reports =
            (!reports.is_empty()).then(|| ToLeader::Submit(reports.into_iter().collect()));
        let gated = (!gated.is_empty()).then_some(ToLeader::IfSafe(gated));
        [reports, gated, self.progress(now_us)].into_iter().flatten().collect()
    }

    fn progress(&self, now_us: u64) -> Option<ToLeader> {
        self.wave[0].change.time_us?;
        let report = |index: usize| {
            let (seq, unsent_us) = &self.reported[index];
            let time_us = unsent_us.front().map_or(now_us, |it| now_us.min(it - 1));
            Progress::new(SwitchId(index as u32), time_us, *seq)
        };
        let first = (now_us % REPORT_US / 1000) as usize;
        let reporting = (first..self.reported.len()).step_by(REPORT_US as usize / 1000);
        (now_us % 1000 < TICK_US).then(|| ToLeader::Progress(reporting.map(report).collect()))
    }

    pub fn handle_answers(&mut self, answers: Vec<(Ticket, Answer)>, now_us: u64) {
        for (ticket, answer) in answers {
            let (result, kinds) = match answer {
                Answer::Safe(_) => (Outcome::Safe, Vec::new()),
                Answer::Judged(verdict) => {
                    let insists = verdict.result == Outcome::Unsafe && verdict.leaves_gap();
                    self.again.extend(insists.then_some(ticket as usize));
                    (verdict.result, verdict.kinds())
                }
                other => {
                    self.holds += usize::from(matches!(other, Answer::Held(_)));
                    continue;
                }
            };
            if self.answered_us[ticket as usize].is_none() {
                self.answered_us[ticket as usize] = Some(now_us);
                self.unanswered -= 1;
                self.unknown += usize::from(result == Outcome::Unknown);
                let is_as_labelled = kinds == self.wave[ticket as usize].kinds[..];
                self.contradicted += usize::from(result != Outcome::Unknown && !is_as_labelled);
            }
        }
    }
}

impl Display for Switches {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        // A gateway gives a switch's verdicts in order.
        let mut latest_us = vec![0; self.reported.len()];
        let mut waits_us = [Vec::new(), Vec::new()];
        for (Event { change, stalled, .. }, at_us) in self.wave.iter().zip(&self.answered_us) {
            let latest_us = &mut latest_us[change.switch.index()];
            *latest_us = at_us.unwrap_or(self.start_us + 999_000_000).max(*latest_us);
            let wait_us = change.at_us.filter(|_| !stalled).map(|it| *latest_us - it);
            waits_us[usize::from(self.is_gated(change.switch))].extend(wait_us);
        }
        for (name, mut waits_us) in ["others", "gated"].into_iter().zip(waits_us) {
            waits_us.sort_unstable();
            if let Some(last) = waits_us.len().checked_sub(1) {
                let ms = |share: f64| waits_us[(last as f64 * share) as usize] as f64 / 1e3;
                let [p10, p50, p90, p99, most] = [0.1, 0.5, 0.9, 0.99, 1.0].map(ms);
                writeln!(
                    f,
                    "{name}: p10 {p10} ms, p50 {p50}, p90 {p90}, p99 {p99}, longest {most}"
                )?;
            }
        }
        let Self { unanswered, unknown, contradicted, .. } = self;
        writeln!(
            f,
            "{unanswered} unanswered, {unknown} unknown, {contradicted} unlike their labels"
        )
    }
}
