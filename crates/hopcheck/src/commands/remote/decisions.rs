//! The part of `hopcheck status` that says how changes were decided, and which were slowest.

use super::status::table;
use crate::output::Escaped;
use hopcheck_cluster::message::{Decided, SlowStep, Status};
use indicatif::HumanCount;
use std::cmp::Reverse;
use std::fmt;

/// Writes nothing until something has been judged.
pub fn write(f: &mut fmt::Formatter<'_>, status: &Status) -> fmt::Result {
    let steps: u64 = status.decided.iter().map(|it| it.steps).sum();
    let method_row = |it: &Decided| {
        [
            it.method.clone(),
            HumanCount(it.steps).to_string(),
            format!("{:.1}%", 100.0 * it.steps as f64 / steps as f64),
            format!("{:.3} s", it.seconds),
            format!("{:.3} ms", 1e3 * it.seconds / it.steps as f64),
        ]
    };
    if steps > 0 {
        let rows = status.decided.iter().filter(|it| it.steps > 0).map(method_row);
        writeln!(f, "\n{}", table(["decided by", "steps", "share", "time", "mean"], rows))?;
    }
    let shards = status.shards.iter();
    let mut slowest = Vec::from_iter(shards.flat_map(|it| it.slowest.iter().map(|s| (it.id, s))));
    slowest.sort_by_key(|(_, step)| Reverse(step.took_us));
    if !slowest.is_empty() {
        let columns = ["slowest", "position", "shard", "took", "decided by", "classes", "when"];
        writeln!(f, "\n{}", table(columns, slowest.into_iter().take(SlowStep::KEPT).map(row)))?;
    }
    Ok(())
}

fn row((shard, step): (u64, &SlowStep)) -> [String; 7] {
    [
        match (&step.switch, step.seq) {
            (Some(switch), Some(seq)) => format!("{} seq {seq}", Escaped(switch)),
            _ => "network or intents".into(),
        },
        step.position.map_or("none".into(), |position| position.to_string()),
        shard.to_string(),
        format!("{:.3} ms", step.took_us as f64 / 1e3),
        step.method.clone(),
        HumanCount(step.classes).to_string(),
        format!("{} s ago", step.age_s),
    ]
}
