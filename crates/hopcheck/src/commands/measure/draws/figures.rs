//! The figures of one draw, and the worst and the median of many. One that a run never gave counts as
//! endless, and is null in JSON.

use super::bounded::Run;
use super::{Draw, Mode};
use crate::commands::measure::options::name_of;
use crate::output::Exit;
use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

const ENDLESS: f64 = f64::INFINITY;
/// In the order in which they are shown.
const NAMES: [&str; 15] = [
    "p99_ms",
    "longest_ms",
    "incident_p99_ms",
    "recovery_s",
    "cores",
    "load_s",
    "memory_gib",
    "too_complex",
    "unmodelled",
    "missing",
    "wrong",
    "rechecked",
    "probed",
    "respelled_cores_ratio",
    "respelled_load_ratio",
];

#[derive(Serialize)]
pub struct Figures {
    #[serde(flatten)]
    draw: Draw,
    pub description: String,
    #[serde(flatten)]
    numbers: BTreeMap<&'static str, f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ended: Option<String>,
    #[serde(skip)]
    pub exit: Exit,
}

impl Figures {
    pub fn read(draw: Draw, run: &Run) -> Figures {
        let Run { parts, exit, ended } = run;
        let number = |value: &Value| value.as_f64().unwrap_or(ENDLESS);
        let count = |value: &Value| value.as_f64().unwrap_or(0.0);
        let (check, recheck) = (&parts["check"], &parts["recheck"]);
        let report = &parts[if draw.mode == Mode::Engine { "engine" } else { "wave" }];
        let (cores, bytes) = match report["nodes"].as_array() {
            Some(nodes) => {
                let nodes = || nodes.iter().filter(|node| node["role"] != "load");
                let verifiers = nodes().filter(|node| node["role"] == "verifier");
                let bytes: f64 = verifiers.map(|node| count(&node["memory_bytes"])).sum();
                let cores = nodes().map(|node| count(&node["cores"])).sum();
                (cores, bytes / number(&parts["load"]["replicas"]))
            }
            None => (number(&report["cores"]), number(&parts["load"]["memory_bytes"])),
        };
        let mut numbers = BTreeMap::from([
            ("p99_ms", number(&report["all"]["p99_ms"])),
            ("longest_ms", number(&report["all"]["max_ms"])),
            ("cores", cores),
            ("load_s", number(&parts["load"]["load_s"])),
            ("memory_gib", bytes / f64::from(1 << 30)),
            ("too_complex", count(&check["unknown"]["too_complex"])),
            ("unmodelled", count(&check["unknown"]["unmodelled"])),
            ("missing", number(&check["unanswered"])),
            ("wrong", count(&check["wrong"]) + count(&recheck["wrong"])),
            ("rechecked", count(&recheck["count"])),
            ("probed", count(&recheck["probed"])),
        ]);
        if count(&report["incident"]["count"]) > 0.0 {
            numbers.insert("incident_p99_ms", number(&report["incident"]["p99_ms"]));
        }
        if report["recovery"].is_object() {
            numbers.insert("recovery_s", number(&report["recovery"]["recovered_after_s"]));
        }
        let example = [check, recheck].into_iter().find_map(|it| it["examples"][0].as_str());
        let ended = example.map(|it| format!("wrong: {it}")).or(ended.clone());
        let exit = if example.is_some() { Exit::Failure } else { *exit };
        let description = parts["draw"].as_str().unwrap_or_default().into();
        Figures { draw, description, numbers, ended, exit }
    }

    /// The greater cost over the lesser, since either spelling might be the dearer one.
    pub fn compare_with(&mut self, respelled: &Figures) {
        for (name, of) in [("respelled_cores_ratio", "cores"), ("respelled_load_ratio", "load_s")] {
            let (a, b) = (self.numbers[of], respelled.numbers[of]);
            self.numbers
                .insert(name, if a.max(b) == ENDLESS { ENDLESS } else { a.max(b) / a.min(b) });
        }
        *self.numbers.entry("wrong").or_default() += respelled.numbers["wrong"];
        self.exit = self.exit.max(respelled.exit);
        self.ended =
            self.ended.take().or(respelled.ended.as_ref().map(|it| format!("{it} (respelled)")));
    }
}

fn short(number: f64) -> String {
    match number {
        ENDLESS => "endless".into(),
        _ if number >= 100.0 || number.fract() == 0.0 => format!("{number:.0}"),
        _ if number >= 1.0 => format!("{number:.2}"),
        _ => format!("{number:.3}"),
    }
}

impl Display for Figures {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mode = format!("{:?}", self.draw.mode).to_lowercase();
        let incident =
            self.draw.incident.map(|it| format!(", {}", name_of(&it))).unwrap_or_default();
        write!(f, "seed {}, {mode}{incident}: {}\n ", self.draw.seed, self.description)?;
        for (name, &number) in NAMES.iter().filter_map(|name| self.numbers.get_key_value(name)) {
            write!(f, " {name} {}", short(number))?;
        }
        self.ended.iter().try_for_each(|why| write!(f, "\n  ended by {why}"))
    }
}

#[derive(Serialize)]
struct Spread {
    median: f64,
    worst: f64,
    worst_seed: u64,
}

#[derive(Serialize)]
pub struct Summary {
    draws: usize,
    p99_within_100_ms: usize,
    untimed: usize,
    untimed_within_10_ms: usize,
    #[serde(flatten)]
    spreads: BTreeMap<&'static str, Spread>,
}

impl Summary {
    pub fn of(all: &[Figures]) -> Summary {
        let spread = |name: &'static str| {
            let mut seen: Vec<_> =
                all.iter().filter_map(|it| Some((*it.numbers.get(name)?, it.draw.seed))).collect();
            seen.sort_by(|a, b| a.0.total_cmp(&b.0));
            if matches!(name, "rechecked" | "probed") {
                seen.reverse();
            }
            let &(worst, worst_seed) = seen.last()?;
            Some((name, Spread { median: seen[seen.len() / 2].0, worst, worst_seed }))
        };
        let is_within =
            |it: &Figures, ms| it.numbers["p99_ms"] <= ms && it.numbers["missing"] == 0.0;
        let untimed = || all.iter().filter(|it| it.draw.mode != Mode::Timed);
        Summary {
            draws: all.len(),
            p99_within_100_ms: all.iter().filter(|it| is_within(it, 100.0)).count(),
            untimed: untimed().count(),
            untimed_within_10_ms: untimed().filter(|it| is_within(it, 10.0)).count(),
            spreads: NAMES.into_iter().filter_map(spread).collect(),
        }
    }
}

impl Display for Summary {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n  {:<22}{:>10}{:>10}  its seed", "", "median", "worst")?;
        for (name, spread) in NAMES.iter().filter_map(|name| self.spreads.get_key_value(name)) {
            let (median, worst) = (short(spread.median), short(spread.worst));
            writeln!(f, "  {name:<22}{median:>10}{worst:>10}  {}", spread.worst_seed)?;
        }
        let Summary { draws, p99_within_100_ms, untimed, untimed_within_10_ms, .. } = self;
        write!(
            f,
            "Answered whole, with a p99 within 100 ms: {p99_within_100_ms} of {draws}. Within 10 ms: \
             {untimed_within_10_ms} of the {untimed} untimed."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_run_that_was_ended_is_the_worst() {
        let read = |seed, parts| {
            Figures::read(
                Draw { seed, mode: Mode::Engine, incident: None },
                &Run { parts, exit: Exit::Unknown, ended: None },
            )
        };
        let whole =
            |ms: f64| json!({"engine": {"all": {"p99_ms": ms}}, "check": {"unanswered": 0}});
        let summary = Summary::of(&[read(1, whole(50.0)), read(2, json!({})), read(3, whole(5.0))]);
        let Spread { median, worst, worst_seed } = summary.spreads["p99_ms"];
        assert_eq!((median, worst, worst_seed), (50.0, ENDLESS, 2));
        assert_eq!((summary.p99_within_100_ms, summary.untimed_within_10_ms), (2, 1));
    }
}
