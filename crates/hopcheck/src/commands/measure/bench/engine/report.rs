//! What the engine's steps took: in all, by sort of change, and the slowest.

use super::worker::{Loaded, Timed, Which};
use crate::commands::measure::waits::{Wait, Waits};
use hopcheck_model::json::Json;
use hopcheck_model::{Action, Network, Op, Seq};
use hopcheck_workload::{Cabling, Event};
use indicatif::{HumanBytes, HumanCount};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

const BULK_OPS: usize = 100;
const NARROW: &str = "narrow";
const INCIDENT: &str = "incident";
const SLOWEST: usize = 10;
const OPS_CHARS: usize = 200;

#[derive(Serialize)]
pub struct EngineReport {
    #[serde(flatten)]
    loaded: Loaded,
    narrow_per_s: f64,
    /// Leaves out an incident's own changes.
    all: Waits,
    incident: Waits,
    /// How many cores the wave would keep busy, going by the part of it that was reached.
    cores: f64,
    /// Of the steps that were judged, the percentage that the proof left to the exact core.
    suspect_percent: f64,
    /// Of the wave's changes, the percentage that were judged.
    reached_percent: f64,
    #[serde(flatten)]
    details: Details,
}

#[derive(Serialize, Deserialize)]
pub struct Details {
    /// By what the change does, and its result.
    sorts: BTreeMap<String, Sort>,
    slowest: Vec<Slow>,
}

#[derive(Serialize, Deserialize)]
struct Sort {
    #[serde(flatten)]
    times: Waits,
    total_s: f64,
    suspect: usize,
}

#[derive(Serialize, Deserialize)]
struct Slow {
    time_ms: Wait,
    /// Among the wave's changes, from 0. An edit of the network has no such fields.
    index: Option<usize>,
    switch: Option<String>,
    seq: Option<Seq>,
    sort: String,
    method: Option<String>,
    ops: String,
}

/// The change's width, what it does, and its tag.
fn sort_of(event: &Event) -> [&'static str; 3] {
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
        _ => NARROW,
    };
    [width, what, if event.tag == width || event.tag == what { "" } else { event.tag }]
}

fn in_short(network: &Network, ops: &[Op]) -> String {
    let first = ops.first().map(|op| Json(network, op).to_string()).unwrap_or_default();
    let mut text: String = first.chars().take(OPS_CHARS).collect();
    text.extend((text.len() < first.len()).then_some("..."));
    text.extend((ops.len() > 1).then(|| format!(" and {} more", ops.len() - 1)));
    text
}

fn total_s<'a>(steps: impl IntoIterator<Item = &'a Timed>) -> f64 {
    steps.into_iter().map(|step| step.time).sum::<Duration>().as_secs_f64()
}

fn suspects<'a>(steps: impl IntoIterator<Item = &'a Timed>) -> usize {
    steps.into_iter().filter(|step| step.decided.is_none_or(|it| it.was_suspect)).count()
}

impl EngineReport {
    pub fn new(
        loaded: Loaded,
        network: &Network,
        (events, cablings): (&[Event], &[Cabling]),
        wave_s: f64,
        steps: &[Timed],
    ) -> EngineReport {
        let sort = |step: &Timed| match step.which {
            Which::Change(index) => sort_of(&events[index]),
            Which::Edit(_) => [INCIDENT, "edit", ""],
        };
        let name = |step: &Timed| {
            let [width, what, tag] = sort(step);
            let tag = if tag.is_empty() { String::new() } else { format!(" ({tag})") };
            let result = step.decided.map_or("stuck".into(), |it| it.result.to_string());
            format!("{width} {what}{tag}, {result}")
        };
        let mut sorts = BTreeMap::<_, Vec<&Timed>>::new();
        for step in steps {
            sorts
                .entry((sort(step), step.decided.map(|it| it.result as u8)))
                .or_default()
                .push(step);
        }
        let sorts = sorts.into_values().map(|steps| {
            let each = || steps.iter().copied();
            let times = each().map(|step| Wait::from(step.time)).collect();
            (name(steps[0]), Sort { times, total_s: total_s(each()), suspect: suspects(each()) })
        });

        let slow = |step: &Timed| {
            let (index, ops) = match step.which {
                Which::Change(at) => (Some(at), in_short(network, &events[at].change.ops)),
                Which::Edit(at) => (None, format!("{} edits", cablings[at].edits.len())),
            };
            let change = index.map(|at| &events[at].change);
            let switch = change.map(|it| network.switch_name(it.switch).to_string());
            let (seq, method) = (change.map(|it| it.seq), step.decided.map(|it| it.method.into()));
            Slow { time_ms: step.time.into(), index, switch, seq, sort: name(step), method, ops }
        };
        let mut slowest = Vec::from_iter(steps);
        slowest.sort_unstable_by_key(|step| Reverse(step.time));
        let slowest = slowest.into_iter().take(SLOWEST).map(slow).collect();

        let narrow = || steps.iter().filter(|step| sort(step)[0] == NARROW);
        let [all, incident] = [false, true].map(|own| {
            let steps = steps.iter().filter(|step| (sort(step)[0] == INCIDENT) == own);
            steps.map(|step| Wait::from(step.time)).collect()
        });
        let changes = || steps.iter().filter(|step| matches!(step.which, Which::Change(_)));
        // By time and not by count, since an incident's changes come in bursts.
        let begun_s =
            events.get(changes().count()).map_or(wave_s, |it| it.installed_us as f64 / 1e6);
        let percent = |some: usize, all: usize| 100.0 * some as f64 / all.max(1) as f64;
        EngineReport {
            loaded,
            narrow_per_s: narrow().count() as f64 / total_s(narrow()),
            all,
            incident,
            cores: total_s(steps) / begun_s,
            suspect_percent: percent(suspects(steps), steps.len()),
            reached_percent: percent(
                changes().filter(|it| it.decided.is_some()).count(),
                events.len(),
            ),
            details: Details { sorts: sorts.collect(), slowest },
        }
    }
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

impl Display for EngineReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let EngineReport { cores, suspect_percent, all, details, .. } = self;
        let rate = HumanCount(self.narrow_per_s as u64);
        write!(f, "{rate} narrow changes a second; the wave would keep {cores:.2} cores busy; ")?;
        writeln!(f, "{suspect_percent:.2}% were left suspect")?;
        write!(f, "p99 {}, longest {}\n{details}", all.p99_ms, all.max_ms)
    }
}

impl Display for Details {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let width = self.sorts.keys().map(String::len).fold(20, usize::max);
        writeln!(f, "  {:<width$}{}     total  suspect", "CPU time to judge", Waits::HEADING)?;
        for (name, Sort { times, total_s, suspect }) in &self.sorts {
            writeln!(f, "  {name:<width$}{times} {total_s:>7.2} s {suspect:>8}")?;
        }
        write!(f, "  the slowest")?;
        for Slow { time_ms, index, switch, seq, sort, method, ops } in &self.slowest {
            write!(f, "\n  {time_ms:>10}  ")?;
            if let (Some(index), Some(switch), Some(seq)) = (index, switch, seq) {
                write!(f, "change {index}, {switch} #{seq}, ")?;
            }
            let method = method.as_ref().map(|it| format!(", by {it}")).unwrap_or_default();
            write!(f, "{sort}{method}: {ops}")?;
        }
        Ok(())
    }
}
