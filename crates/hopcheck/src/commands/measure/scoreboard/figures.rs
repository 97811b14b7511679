//! The figures of one row, and the worst and the median of many. One that a run never gave counts as
//! endless, and is null in JSON.

use super::bounded::Run;
use super::rows::{Mode, Row};
use crate::commands::measure::bench::Details;
use crate::output::Exit;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;

pub const ENDLESS: f64 = f64::INFINITY;
/// In the order in which they are shown.
pub const NAMES: [&str; 17] = [
    "p99_ms",
    "longest_ms",
    "incident_p99_ms",
    "recovery_s",
    "cores",
    "suspect_percent",
    "load_s",
    "memory_gib",
    "too_complex",
    "unmodelled",
    "missing",
    "reached_percent",
    "wrong",
    "rechecked",
    "probed",
    "respelled_cores_ratio",
    "respelled_load_ratio",
];

#[derive(Serialize)]
pub struct Figures {
    pub name: String,
    pub mode: Mode,
    /// What the seed drew.
    pub description: Option<String>,
    #[serde(flatten)]
    pub numbers: BTreeMap<&'static str, f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ended: Option<String>,
    #[serde(flatten)]
    pub details: Option<Details>,
    #[serde(skip)]
    pub exit: Exit,
}

impl Figures {
    pub fn read(row: &Row, run: &Run) -> Figures {
        let Run { parts, exit, ended } = run;
        let number = |value: &Value| value.as_f64().unwrap_or(ENDLESS);
        let count = |value: &Value| value.as_f64().unwrap_or(0.0);
        let (check, recheck) = (&parts["check"], &parts["recheck"]);
        let report = &parts[if row.mode == Mode::Engine { "engine" } else { "wave" }];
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
        if row.mode == Mode::Engine {
            numbers.insert("suspect_percent", report["suspect_percent"].as_f64().unwrap_or(100.0));
            numbers.insert("reached_percent", count(&report["reached_percent"]));
        }
        if row.incident.is_some() && count(&report["incident"]["count"]) == 0.0 {
            numbers.insert("incident_p99_ms", ENDLESS);
        } else if count(&report["incident"]["count"]) > 0.0 {
            numbers.insert("incident_p99_ms", number(&report["incident"]["p99_ms"]));
        }
        if report["recovery"].is_object() {
            numbers.insert("recovery_s", number(&report["recovery"]["recovered_after_s"]));
        }
        let example = [check, recheck].into_iter().find_map(|it| it["examples"][0].as_str());
        let overdue =
            check["timed"]["overdue_examples"][0].as_str().map(|it| format!("overdue {it}"));
        let ended = example.map(|it| format!("wrong: {it}")).or(overdue).or(ended.clone());
        let ended = ended.or_else(|| parts["ended"].as_str().map(String::from));
        let exit = if example.is_some() { Exit::Failure } else { *exit };
        let description = parts["draw"].as_str().map(String::from);
        let details = Details::deserialize(report).ok();
        Figures {
            name: row.to_string(),
            mode: row.mode,
            description,
            numbers,
            ended,
            details,
            exit,
        }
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

#[derive(Serialize)]
pub struct Spread {
    pub median: f64,
    pub worst: f64,
    pub worst_row: String,
}

#[derive(Serialize)]
pub struct Summary {
    pub rows: usize,
    pub p99_within_100_ms: usize,
    pub untimed: usize,
    pub untimed_within_10_ms: usize,
    #[serde(flatten)]
    pub spreads: BTreeMap<&'static str, Spread>,
}

impl Summary {
    pub fn of(all: &[Figures]) -> Summary {
        let spread = |name: &'static str| {
            let mut seen: Vec<_> =
                all.iter().filter_map(|it| Some((*it.numbers.get(name)?, &it.name))).collect();
            seen.sort_by(|a, b| a.0.total_cmp(&b.0));
            if matches!(name, "rechecked" | "probed" | "reached_percent") {
                seen.reverse();
            }
            let &(worst, row) = seen.last()?;
            Some((name, Spread { median: seen[seen.len() / 2].0, worst, worst_row: row.clone() }))
        };
        let is_within =
            |it: &Figures, ms| it.numbers["p99_ms"] <= ms && it.numbers["missing"] == 0.0;
        let untimed = || all.iter().filter(|it| it.mode != Mode::Timed);
        Summary {
            rows: all.len(),
            p99_within_100_ms: all.iter().filter(|it| is_within(it, 100.0)).count(),
            untimed: untimed().count(),
            untimed_within_10_ms: untimed().filter(|it| is_within(it, 10.0)).count(),
            spreads: NAMES.into_iter().filter_map(spread).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::measure::subject::Source;
    use hopcheck_workload::Shape;
    use serde_json::json;

    #[test]
    fn a_run_that_was_ended_is_the_worst() {
        let read = |seed, parts| {
            let row = Row {
                source: Source::Shape(Shape::Mesh),
                seed,
                incident: None,
                mode: Mode::Engine,
            };
            Figures::read(&row, &Run { parts, exit: Exit::Unknown, ended: None })
        };
        let whole =
            |ms: f64| json!({"engine": {"all": {"p99_ms": ms}}, "check": {"unanswered": 0}});
        let summary = Summary::of(&[read(1, whole(50.0)), read(2, json!({})), read(3, whole(5.0))]);
        let Spread { median, worst, worst_row } = &summary.spreads["p99_ms"];
        assert_eq!((*median, *worst, &worst_row[..]), (50.0, ENDLESS, "mesh:2"));
        assert_eq!((summary.p99_within_100_ms, summary.untimed_within_10_ms), (2, 1));
    }
}
