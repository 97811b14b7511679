//! The parts of a benchmark's results, as JSON and for people.

use super::background::Outage;
use super::engineers::QuestionWaits;
use super::trouble::Recovery;
use super::usage::Usage;
use crate::commands::measure::drive::Answer;
use crate::commands::measure::options::name_of;
use crate::commands::measure::subject::Origin;
use crate::commands::measure::waits::{Wait, Waits};
use hopcheck_workload::{Event, Incident, Scenario};
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

#[derive(Serialize)]
pub struct Loaded {
    #[serde(flatten)]
    pub origin: Origin,
    pub switches: usize,
    pub rules: u64,
    pub classes: u64,
    pub shards: usize,
    pub replicas: usize,
    pub load_s: f64,
    pub redundant_s: f64,
}

impl Display for Loaded {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Loaded { origin, shards, load_s, redundant_s, .. } = self;
        let [switches, rules, classes] =
            [self.switches as u64, self.rules, self.classes].map(HumanCount);
        write!(
            f,
            "{origin}: {switches} switches, {rules} rules, {classes} classes, \
             {shards} shards\nloaded in {load_s:.1} s, and on every replica in {redundant_s:.1} s"
        )
    }
}

#[derive(Serialize)]
pub struct WaveReport {
    pub rate: f64,
    pub seconds: f64,
    /// Answers a second, from the start until the last answer.
    pub answered_per_s: f64,
    /// Leaves out storms, stalls and an incident's own changes, like the next two.
    pub all: Waits,
    pub broad: Waits,
    /// Until a change was durable, which is before it has a verdict.
    pub acknowledged: Waits,
    /// The two parts of `all`, if some switches are gated.
    pub gated: Waits,
    pub not_gated: Waits,
    /// Until a watcher had the verdict, for a sample of the changes.
    pub watched: Waits,
    pub stalled: Waits,
    pub storms: BTreeMap<String, Waits>,
    pub incident: Waits,
    pub recovery: Option<Recovery>,
    /// From the incident's start until its page, if alerts were on and it withdraws any prefix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paged_ms: Option<Wait>,
    /// Of the changes due in each second.
    pub p99_by_second_ms: Vec<Wait>,
    pub dry_runs: Option<Waits>,
    pub questions: QuestionWaits,
    pub outage: Option<Outage>,
    pub nodes: Vec<Usage>,
}

impl WaveReport {
    pub fn new(
        scenario: &Scenario,
        (events, answers): (&[Event], &[Answer]),
        edits: impl Iterator<Item = Wait>,
        trouble_s: Option<Range<f64>>,
    ) -> WaveReport {
        let pairs = || events.iter().zip(answers);
        let usual = || {
            pairs().filter(|(event, _)| event.storm.is_none() && !event.stalled && !event.incident)
        };
        let wait = |(event, answer)| Wait::of(event, answer);
        let mut seconds = vec![Vec::new(); scenario.seconds.ceil() as usize];
        for pair in usual() {
            let second = (pair.0.installed_us / 1_000_000) as usize;
            seconds[second.min(scenario.seconds.ceil() as usize - 1)].push(wait(pair));
        }
        let of_storm =
            |storm| pairs().filter(|pair| pair.0.storm == Some(storm)).map(wait).collect();
        let gated = pairs().filter(|(_, answer)| answer.is_gated);
        let gated: foldhash::HashSet<_> = gated.map(|(event, _)| event.change.switch).collect();
        let by_gating = |is_gated| {
            let part =
                usual().filter(|(event, _)| gated.contains(&event.change.switch) == is_gated);
            part.take_while(|_| !gated.is_empty()).map(wait).collect()
        };
        let answered = || answers.iter().filter_map(|answer| answer.answered_us);
        WaveReport {
            rate: scenario.rate,
            seconds: scenario.seconds,
            answered_per_s: answered().count() as f64 * 1e6 / answered().max().unwrap_or(1) as f64,
            all: usual().map(wait).collect(),
            broad: usual().filter(|pair| pair.0.broad).map(wait).collect(),
            acknowledged: usual()
                .map(|(event, answer)| Wait::since(event, answer.acked_us))
                .collect(),
            gated: by_gating(true),
            not_gated: by_gating(false),
            watched: Waits::default(),
            stalled: pairs().filter(|pair| pair.0.stalled).map(wait).collect(),
            storms: scenario
                .storms
                .iter()
                .map(|&(storm, _)| (name_of(&storm), of_storm(storm)))
                .collect(),
            incident: pairs()
                .filter(|it| it.0.incident && !it.0.stalled)
                .map(wait)
                .chain(edits)
                .collect(),
            recovery: trouble_s
                .or(scenario.incident.map(|_| Incident::span_s(scenario.seconds)))
                .map(|span| Recovery::new(span, usual().map(|it| (it.0.installed_us, wait(it))))),
            p99_by_second_ms: seconds
                .into_iter()
                .map(|waits| Waits::from_iter(waits).p99_ms)
                .collect(),
            paged_ms: None,
            dry_runs: None,
            questions: QuestionWaits::default(),
            outage: None,
            nodes: Vec::new(),
        }
    }
}

impl Display for WaveReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [rate, answered] = [self.rate, self.answered_per_s].map(|rate| HumanCount(rate as u64));
        writeln!(
            f,
            "\n{rate} changes a second for {} s, answered at {answered} a second",
            self.seconds
        )?;
        writeln!(f, "  {:<16}{}", "waits", Waits::HEADING)?;
        let rows =
            [("all", &self.all), ("broad", &self.broad), ("acknowledged", &self.acknowledged)];
        let parts =
            [("gated", &self.gated), ("not gated", &self.not_gated), ("watched", &self.watched)];
        let rows = rows
            .into_iter()
            .chain(parts)
            .chain([("in a stall", &self.stalled), ("incident", &self.incident)]);
        let rows = rows.chain(self.storms.iter().map(|(name, waits)| (name.as_str(), waits)));
        let QuestionWaits { audits, diffs, traces, searches, incomplete } = &self.questions;
        let rows = rows.chain([
            ("audits", audits),
            ("diffs", diffs),
            ("traces", traces),
            ("searches", searches),
        ]);
        for (name, waits) in rows.chain(self.dry_runs.iter().map(|waits| ("dry runs", waits))) {
            if waits.count > 0 {
                writeln!(f, "  {name:<16}{waits}")?;
            }
        }
        if *incomplete > 0 {
            writeln!(f, "  {incomplete} answers to engineers were incomplete")?;
        }
        if let Some((second, p99)) = self.p99_by_second_ms.iter().enumerate().max_by_key(|it| it.1)
        {
            write!(f, "  worst second: p99 {p99}, from {second} s")?;
        }
        if let Some(recovery) = &self.recovery {
            write!(f, "\n  {recovery}")?;
        }
        match self.paged_ms {
            Some(Wait::ENDLESS) => write!(f, "\n  the incident didn't page")?,
            Some(wait) => write!(f, "\n  the incident paged after {wait}")?,
            None => {}
        }
        if let Some(Outage { node, harm, at_s, redundant_after_s }) = &self.outage {
            write!(f, "\n  {node} was {} at {at_s:.1} s", harm.name())?;
            match redundant_after_s {
                Some(Some(after_s)) => write!(f, "; every replica was back {after_s:.1} s later")?,
                Some(None) => write!(f, "; its replicas didn't come back")?,
                None => {}
            }
        }
        write!(f, "\n  {:<16}{:>9} {:>12}", "process", "cores", "memory")?;
        for Usage { name, cores, memory_bytes, .. } in &self.nodes {
            write!(f, "\n  {name:<16}{cores:>9.2} {:>12}", HumanBytes(*memory_bytes).to_string())?;
        }
        Ok(())
    }
}

#[derive(Default, Serialize)]
pub struct Sustained {
    pub rate: f64,
    pub p99_ms: Wait,
}

impl Display for Sustained {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.rate == 0.0 {
            return write!(
                f,
                "\nNo rate was held with a p99 within 100 ms. Start from a lower --rate."
            );
        }
        let rate = HumanCount(self.rate as u64);
        write!(
            f,
            "\nThe highest rate held was {rate} changes a second, with a p99 of {}.",
            self.p99_ms
        )
    }
}

/// Of one copy of the verifiers.
#[derive(Serialize)]
pub struct Memory {
    pub changes: usize,
    pub first_bytes: u64,
    pub bytes: u64,
}

impl Display for Memory {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "one copy of the verifiers: {} at first, {} after {} changes ({:.2} times)",
            HumanBytes(self.first_bytes),
            HumanBytes(self.bytes),
            HumanCount(self.changes as u64),
            self.bytes as f64 / self.first_bytes as f64
        )
    }
}

#[derive(Serialize)]
pub struct Restarted {
    pub restart_s: f64,
    pub audit_s: f64,
    pub faults: usize,
}

impl Display for Restarted {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Restarted { restart_s, audit_s, faults } = self;
        write!(
            f,
            "\nrestarted in {restart_s:.1} s; audited in {audit_s:.1} s, with {faults} standing faults"
        )
    }
}
