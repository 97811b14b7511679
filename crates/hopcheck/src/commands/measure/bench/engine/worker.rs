//! The thread that loads the engine and judges the wave. It notes all that it does where another thread
//! can read it, since a load or a step can't be interrupted.

use super::stopwatch::{Start, Stopwatch};
use crate::commands::measure::bench::usage::kept_bytes;
use crate::commands::measure::drive::Answer;
use crate::commands::measure::subject::Subject;
use hopcheck_engine::{Engine, Method};
use hopcheck_model::{Judgement, Outcome, Position, Scope, Seq, Step, Verdict};
use hopcheck_workload::{Cabling, Event};
use parking_lot::Mutex;
use serde::Serialize;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Serialize)]
pub struct Loaded {
    pub switches: usize,
    pub rules: u64,
    pub classes: u64,
    /// CPU time in the engine, which leaves out making or parsing the base.
    pub load_s: f64,
    /// How much the process grew by.
    pub memory_bytes: u64,
}

/// By its index among the wave's changes, or among its edits of the network.
#[derive(Clone, Copy)]
pub enum Which {
    Change(usize),
    Edit(usize),
}

pub struct Timed {
    pub which: Which,
    pub time: Duration,
    /// None if the step never ended.
    pub decided: Option<Decided>,
}

#[derive(Clone, Copy)]
pub struct Decided {
    pub result: Outcome,
    pub method: &'static str,
    pub was_suspect: bool,
}

#[derive(Default)]
pub struct Notes {
    pub loaded: Option<Loaded>,
    pub steps: Vec<Timed>,
    pub answers: Vec<Answer>,
    pub edited: Vec<Answer>,
    pub under_way: Option<(Which, Start)>,
    /// Set by the reader. No further step is begun.
    pub must_stop: bool,
}

/// Whether the engine's proof didn't clear the step, and left it to the exact core.
fn was_left_suspect(method: Method) -> bool {
    method != Method::Proof
}

pub fn run(
    subject: &Subject,
    (events, cablings): (&[Event], &[Cabling]),
    notes: &Mutex<Notes>,
) -> anyhow::Result<()> {
    let (engine, loaded) = load(subject)?;
    notes.lock().loaded = Some(loaded);
    let mut judge = Judge { engine, notes, stopwatch: Stopwatch::of_process() };
    let network = subject.network();
    let mut cut = vec![Seq(0); network.switch_slots()];
    let mut cablings = cablings.iter().enumerate().peekable();
    for (index, event) in events.iter().enumerate() {
        let answer = |it| Answer::from(Verdict::of_step(Position(index as u64 + 1), it));
        while let Some((index, due)) = cablings.next_if(|it| it.1.at_us <= event.installed_us) {
            let step = Step { edits: due.edits.clone(), ..Step::default() };
            if !judge.step(Which::Edit(index), &step, answer) {
                return Ok(());
            }
        }
        cut[event.change.switch.index()] = event.change.seq;
        let with_seqs = |mut judgement: Judgement| {
            judgement
                .fill_seqs(|name| network.switch_id(name).map_or(Seq(0), |id| cut[id.index()]));
            answer(judgement)
        };
        if !judge.step(Which::Change(index), &event.change.clone().into(), with_seqs) {
            break;
        }
    }
    Ok(())
}

fn load(subject: &Subject) -> anyhow::Result<(Engine, Loaded)> {
    let (network, intents) = (Arc::new(subject.network().clone()), subject.intents());
    let (switches, before_bytes) = (network.switch_slots(), kept_bytes());
    let mut stopwatch = Stopwatch::of_thread();
    let start = stopwatch.start();
    let mut engine = Engine::new(network, Scope::everything());
    let mut spent = start.elapsed();
    subject.read_base(|line| {
        let start = stopwatch.start();
        engine.load(line.switch, &line.ops);
        spent += start.elapsed();
    })?;
    let start = Stopwatch::of_process().start();
    engine.finish_load();
    if !intents.is_empty() {
        engine.apply(&Step { intents: Some(intents.into()), ..Step::default() });
    }
    let load_s = (spent + start.elapsed()).as_secs_f64();
    let (memory_bytes, stats) = (kept_bytes().saturating_sub(before_bytes), engine.stats());
    let (rules, classes) = (stats.routes + stats.filters, stats.classes);
    Ok((engine, Loaded { switches, rules, classes, load_s, memory_bytes }))
}

struct Judge<'a> {
    engine: Engine,
    notes: &'a Mutex<Notes>,
    stopwatch: Stopwatch,
}

impl Judge<'_> {
    /// Returns whether to go on.
    fn step(
        &mut self,
        which: Which,
        step: &Step,
        answer: impl FnOnce(Judgement) -> Answer,
    ) -> bool {
        let before = self.engine.odometer();
        let start = {
            let mut notes = self.notes.lock();
            if notes.must_stop {
                return false;
            }
            notes.under_way.insert((which, self.stopwatch.start())).1
        };
        let judgement = self.engine.judge(step);
        let time = start.elapsed();
        let (method, result) =
            (self.engine.decision(before, &judgement).method, judgement.outcome());
        let decided =
            Some(Decided { result, method: method.name(), was_suspect: was_left_suspect(method) });
        let (answer, mut notes) = (answer(judgement), self.notes.lock());
        notes.under_way = None;
        notes.steps.push(Timed { which, time, decided });
        match which {
            Which::Change(_) => notes.answers.push(answer),
            Which::Edit(_) => notes.edited.push(answer),
        }
        true
    }
}
