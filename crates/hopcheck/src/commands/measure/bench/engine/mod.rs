//! Times the engine alone: one thread, one shard, and changes that are already parsed.

mod report;
mod stopwatch;
mod worker;

pub use report::Details;

use super::check::Checked;
use super::recheck::Rechecker;
use super::rig::POLL;
use super::usage::resident_bytes;
use super::{Args, publish, publish_check, publish_recheck};
use crate::commands::measure::drive::Answer;
use crate::commands::measure::subject::Subject;
use crate::output::{Exit, Printer, progress};
use hopcheck_model::Position;
use hopcheck_workload::Scenario;
use parking_lot::Mutex;
use report::EngineReport;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use worker::{Notes, Timed};

/// How long a step may go on after the time is up, before it counts as stuck.
const GRACE: Duration = Duration::from_secs(1);
/// As much as the main thread of `hopcheck check` has.
const STACK_BYTES: usize = 8 << 20;

/// How the wait for the worker ended.
#[derive(PartialEq)]
enum Waited {
    Done,
    Limit(&'static str),
}

struct Watch {
    notes: Arc<Mutex<Notes>>,
    /// Told once the worker has ended and has freed the engine.
    ended: Receiver<anyhow::Result<()>>,
    most_bytes: f64,
}

impl Watch {
    /// Waits for the worker to end, or to have `got_there`.
    fn wait(
        &self,
        most_s: Option<f64>,
        got_there: impl Fn(&Notes) -> bool,
    ) -> anyhow::Result<Waited> {
        let start = Instant::now();
        while !got_there(&self.notes.lock()) {
            match self.ended.recv_timeout(POLL) {
                Ok(ended) => return ended.map(|()| Waited::Done),
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {}
            }
            if most_s.is_some_and(|it| start.elapsed().as_secs_f64() > it) {
                return Ok(Waited::Limit("time"));
            } else if resident_bytes() as f64 > self.most_bytes {
                return Ok(Waited::Limit("memory"));
            }
        }
        Ok(Waited::Done)
    }
}

pub fn run(args: &Args, subject: &Subject, printer: &mut Printer) -> anyhow::Result<()> {
    let scenario = Scenario { timing: None, ..args.scenario(subject, 30.0)? };
    let wave = Arc::new(subject.waves().run(&scenario));
    let ((events, cablings), (tell, ended)) = (&*wave, mpsc::channel());
    let most_bytes = args.engine_gib.map_or(f64::INFINITY, |gib| gib * f64::from(1 << 30));
    let watch = Watch { notes: Arc::default(), ended, most_bytes };
    let shared = (subject.clone(), wave.clone(), watch.notes.clone());
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        let (subject, wave, notes) = shared;
        tell.send(worker::run(&subject, (&wave.0, &wave.1), &notes))
    })?;
    let stop = |printer: &mut Printer, why: String| {
        printer.raise(Exit::Unknown);
        printer.either(&serde_json::json!({"ended": why}), format_args!("ended by {why}"))
    };

    let spinner = progress::spinner("loading the base");
    if let Waited::Limit(limit) = watch.wait(args.load_s, |notes| notes.loaded.is_some())? {
        return Ok(stop(printer, format!("the limit on {limit}, in the load"))?);
    }
    let loaded = watch.notes.lock().loaded.clone().expect("the worker has loaded");
    drop(spinner);
    publish(printer, "load", &loaded)?;

    let bar = progress::bar("judging", events.len() as u64);
    let waited = watch.wait(args.judge_s, |notes| {
        bar.set_position(notes.answers.len() as u64);
        false
    })?;
    drop(bar);
    watch.notes.lock().must_stop = true;
    if waited != Waited::Done {
        watch.wait(Some(GRACE.as_secs_f64()), |_| false)?;
    }
    let stopped = Notes { must_stop: true, ..Notes::default() };
    let Notes { mut steps, mut answers, edited, under_way, .. } =
        std::mem::replace(&mut *watch.notes.lock(), stopped);
    steps.extend(under_way.map(|(which, start)| Timed {
        which,
        time: start.elapsed(),
        decided: None,
    }));
    let network = subject.network();
    let report = EngineReport::new(loaded, network, (events, cablings), scenario.seconds, &steps);
    publish(printer, "engine", &report)?;
    if let Waited::Limit(limit) = waited
        && answers.len() < events.len()
    {
        let place = if under_way.is_some() { "stuck in one step" } else { "in the wave" };
        stop(printer, format!("the limit on {limit}, {place}"))?;
    }

    let unanswered = |at| Answer { position: Some(Position(at as u64)), ..Answer::default() };
    answers.extend((answers.len() + 1..=events.len()).map(unanswered));
    let mut checked = Checked::default();
    checked.add_cablings(cablings, &edited);
    checked.add_unmodelled(subject, events, &answers)?;
    checked.add_order(network, events, &answers);
    let mut rechecker = Rechecker::new(subject, args);
    checked.add_labels(network, events, &answers, |it| rechecker.rule_on(it, events, &answers))?;
    publish_check(printer, &checked)?;
    // A step that is stuck keeps its memory, and may go on taking more.
    if args.recheck > 0 && under_way.is_none() {
        let rechecked = rechecker.run(events, &answers, args.recheck)?;
        publish_recheck(printer, &rechecked)?;
    }
    Ok(())
}
