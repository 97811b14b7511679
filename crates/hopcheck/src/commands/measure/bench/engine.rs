//! Times the engine alone: one thread, one shard, and changes that are already parsed.

use super::check::Checked;
use super::recheck::Rechecker;
use super::usage::resident_bytes;
use super::{Args, publish, publish_check, publish_recheck};
use crate::commands::measure::drive::Answer;
use crate::commands::measure::waits::{Wait, Waits};
use crate::output::{Printer, progress};
use hopcheck_engine::Engine;
use hopcheck_model::{Action, Op, Outcome, Position, Scope, Seq, Step, Verdict};
use hopcheck_workload::{Event, Scenario, Workload};
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;
use std::time::{Duration, Instant};

const BULK_OPS: usize = 100;
const INCIDENT: &str = "incident";

#[derive(Serialize)]
struct Loaded {
    switches: usize,
    rules: u64,
    classes: u64,
    load_s: f64,
    /// How much the process grew by.
    memory_bytes: u64,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    loaded: Loaded,
    narrow_per_s: f64,
    /// Leaves out an incident's own changes.
    all: Waits,
    incident: Waits,
    /// How many cores the wave would keep busy.
    cores: f64,
    /// By what the change does.
    sorts: BTreeMap<String, Sort>,
}

#[derive(Serialize)]
struct Sort {
    #[serde(flatten)]
    times: Waits,
    total_s: f64,
}

pub fn run(args: &Args, workload: &Workload, printer: &mut Printer) -> anyhow::Result<()> {
    let scenario = Scenario { timing: None, ..args.scenario(30.0)? };
    let events = workload.wave().run(&scenario);
    let before_bytes = resident_bytes();
    let (mut engine, load_time) = load(workload, args.workload.intents);
    let (stats, memory_bytes) = (engine.stats(), resident_bytes().saturating_sub(before_bytes));
    let network = workload.network();
    let (rules, classes, load_s) =
        (stats.routes + stats.filters, stats.classes, load_time.as_secs_f64());
    let loaded = Loaded { switches: network.switch_slots(), rules, classes, load_s, memory_bytes };
    publish(printer, "load", &loaded)?;

    let (began, limit_s) = (Instant::now(), args.judge_s.unwrap_or(f64::INFINITY));
    let (mut answers, mut times) = (Vec::new(), BTreeMap::<_, Vec<Duration>>::new());
    let mut cut = vec![Seq(0); network.switch_slots()];
    let (cablings, mut edited) = (workload.wave().cablings(&scenario), Vec::new());
    let bar = progress::bar("judging", events.len() as u64);
    for (position, event) in bar.wrap_iter((1..).zip(&events)) {
        if began.elapsed().as_secs_f64() > limit_s {
            break;
        }
        while let Some(due) = cablings.get(edited.len()).filter(|it| it.at_us <= event.installed_us)
        {
            let (step, start) =
                (Step { edits: due.edits.clone(), ..Step::default() }, Instant::now());
            let judgement = engine.judge(&step);
            let sort = (INCIDENT, "edit", judgement.outcome().to_string());
            times.entry(sort).or_default().push(start.elapsed());
            edited.push(Answer::from(Verdict::of_step(Position(position), judgement)));
        }
        let step = Step::from(event.change.clone());
        let start = Instant::now();
        let mut judgement = engine.judge(&step);
        let time = start.elapsed();
        times.entry(sort_of(event, judgement.outcome())).or_default().push(time);
        cut[event.change.switch.index()] = event.change.seq;
        judgement.fill_seqs(|name| network.switch_id(name).map_or(Seq(0), |id| cut[id.index()]));
        answers.push(Answer::from(Verdict::of_step(Position(position), judgement)));
    }
    drop((engine, bar));
    let judged_s = scenario.seconds * answers.len() as f64 / events.len().max(1) as f64;
    let unanswered = |at| Answer { position: Some(Position(at as u64)), ..Answer::default() };
    answers.extend((answers.len() + 1..=events.len()).map(unanswered));

    let narrow = || times.iter().filter(|(sort, _)| sort.0 == "narrow").flat_map(|sort| sort.1);
    let narrow_per_s = narrow().count() as f64 / narrow().sum::<Duration>().as_secs_f64();
    let sorts = times.iter().map(|((width, what, result), times)| {
        let total_s = times.iter().sum::<Duration>().as_secs_f64();
        let times = times.iter().copied().map(Wait::from).collect();
        (format!("{width} {what}, {result}"), Sort { times, total_s })
    });
    let [all, incident] = [false, true].map(|own| {
        let sorts = times.iter().filter(|sort| (sort.0.0 == INCIDENT) == own);
        sorts.flat_map(|sort| sort.1).copied().map(Wait::from).collect()
    });
    let cores = times.values().flatten().sum::<Duration>().as_secs_f64() / judged_s;
    let report = Report { loaded, narrow_per_s, all, incident, cores, sorts: sorts.collect() };
    publish(printer, "engine", &report)?;

    let mut checked = Checked::default();
    checked.add_cablings(&cablings, &edited);
    checked.add_unmodelled(workload, &events, &answers);
    checked.add_order(network, &events, &answers);
    checked.add_labels(network, &events, &answers);
    publish_check(printer, &checked)?;
    if args.recheck > 0 {
        let rechecked = Rechecker::new(workload, args).run(&events, &answers, args.recheck);
        publish_recheck(printer, &rechecked)?;
    }
    Ok(())
}

/// Returns the time spent in the engine, which leaves out making the base.
fn load(workload: &Workload, intents: usize) -> (Engine, Duration) {
    let _spinner = progress::spinner("loading the base");
    let mut engine = Engine::new(Arc::new(workload.network().clone()), Scope::everything());
    let mut spent = Duration::ZERO;
    let mut timed = |work: &mut dyn FnMut()| {
        let start = Instant::now();
        work();
        spent += start.elapsed();
    };
    for line in (0..workload.base_parts()).flat_map(|part| workload.base_part(part)) {
        timed(&mut || engine.load(line.switch, &line.ops));
    }
    timed(&mut || engine.finish_load());
    if intents > 0 {
        let step = Step { intents: Some(workload.intents(intents).into()), ..Step::default() };
        timed(&mut || engine.apply(&step));
    }
    (engine, spent)
}

fn sort_of(event: &Event, result: Outcome) -> (&'static str, &'static str, String) {
    let what = match event.change.ops.first() {
        Some(Op::SetFilter(filter)) if event.broad && matches!(filter.action, Action::Ports(_)) => {
            "override"
        }
        Some(Op::SetFilter(_) | Op::DeleteFilter { .. }) => "filter",
        Some(Op::SetGroup { .. } | Op::DeleteGroup { .. }) => "group",
        Some(Op::SetPort { .. }) => "port",
        _ => "route",
    };
    let width = match event {
        Event { incident: true, .. } => INCIDENT,
        Event { broad: true, .. } => "broad",
        _ if event.change.ops.len() >= BULK_OPS => "bulk",
        _ => "narrow",
    };
    (width, what, result.to_string())
}

impl Display for Loaded {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [switches, rules, classes] =
            [self.switches as u64, self.rules, self.classes].map(HumanCount);
        let (load_s, memory) = (self.load_s, HumanBytes(self.memory_bytes));
        write!(f, "{switches} switches, {rules} rules and {classes} classes, ")?;
        write!(f, "loaded in {load_s:.1} s into {memory}")
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (rate, cores) = (HumanCount(self.narrow_per_s as u64), self.cores);
        writeln!(f, "{rate} narrow changes a second; the wave would keep {cores:.2} cores busy")?;
        writeln!(f, "  {:<28}{}     total", "time to judge", Waits::HEADING)?;
        write!(f, "  {:<28}{}", "all", self.all)?;
        for (name, Sort { times, total_s }) in &self.sorts {
            write!(f, "\n  {name:<28}{times} {total_s:>7.2} s")?;
        }
        Ok(())
    }
}
