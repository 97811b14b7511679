//! The scoreboard for people. Its columns are fixed at the start, so that each row is shown when it ends.

use super::figures::{ENDLESS, Figures, NAMES, Spread, Summary};
use super::rows::{Mode, Row};

/// Each figure that has a column, and its heading.
const COLUMNS: [(&str, &str); 11] = [
    ("load_s", "load s"),
    ("memory_gib", "GiB"),
    ("cores", "cores"),
    ("suspect_percent", "suspect %"),
    ("p99_ms", "p99 ms"),
    ("longest_ms", "longest ms"),
    ("incident_p99_ms", "incident p99"),
    ("too_complex", "too complex"),
    ("wrong", "wrong"),
    ("reached_percent", "reached %"),
    ("missing", "missing"),
];
const LEAST_WIDTH: usize = 7;

pub struct ScoreTable {
    name_width: usize,
    columns: Vec<(&'static str, &'static str)>,
}

impl ScoreTable {
    pub fn new(rows: &[Row]) -> ScoreTable {
        let is_engine = rows.iter().all(|row| row.mode == Mode::Engine);
        let is_shown = |(name, _): &(&str, &str)| match *name {
            "suspect_percent" | "reached_percent" => is_engine,
            "missing" => !is_engine,
            "incident_p99_ms" => rows.iter().any(|row| row.incident.is_some()),
            _ => true,
        };
        let name_width = rows.iter().map(|row| row.to_string().len()).fold(LEAST_WIDTH, usize::max);
        ScoreTable { name_width, columns: COLUMNS.into_iter().filter(is_shown).collect() }
    }

    fn line(&self, name: &str, cell: impl Fn(&str, &str) -> String) -> String {
        let cells = self.columns.iter().map(|(figure, heading)| {
            format!("  {:>1$}", cell(figure, heading), heading.len().max(LEAST_WIDTH))
        });
        format!("{name:<0$}{1}", self.name_width, cells.collect::<String>())
    }

    pub fn heading(&self) -> String {
        self.line("", |_, heading| heading.into())
    }

    pub fn row(&self, figures: &Figures, with_details: bool) -> String {
        let mut text =
            self.line(&figures.name, |name, _| short(figures.numbers.get(name).copied()));
        if matches!(figures.mode, Mode::Timed | Mode::Gated) {
            text += &format!("  {:?}", figures.mode).to_lowercase();
        }
        text.extend(figures.ended.iter().map(|why| format!("  ended by {why}")));
        if with_details {
            text.extend(figures.description.iter().map(|it| format!("\n  {it}")));
            text.extend(figures.details.iter().map(|it| format!("\n{it}")));
        }
        text
    }

    pub fn summary(&self, summary: &Summary) -> String {
        let across = |title, pick: fn(&Spread) -> f64| {
            self.line(title, |name, _| short(summary.spreads.get(name).map(pick)))
        };
        let (median, worst) = (across("median", |it| it.median), across("worst", |it| it.worst));
        let mut text = format!("\n{}\n{median}\n{worst}\n", self.heading());
        for (name, spread) in NAMES.iter().filter_map(|name| summary.spreads.get_key_value(name)) {
            let [median, worst] = [spread.median, spread.worst].map(|it| short(Some(it)));
            let has_column = self.columns.iter().any(|it| it.0 == *name);
            if spread.median != spread.worst || !has_column && spread.worst != 0.0 {
                text +=
                    &format!("\n{name}: median {median}, worst {worst} on {}", spread.worst_row);
            }
        }
        let Summary { rows, p99_within_100_ms, untimed, untimed_within_10_ms, .. } = summary;
        text + &format!(
            "\nAnswered whole, with a p99 within 100 ms: {p99_within_100_ms} of {rows}. Within 10 ms: \
             {untimed_within_10_ms} of the {untimed} untimed."
        )
    }
}

fn short(number: Option<f64>) -> String {
    match number {
        None => "-".into(),
        Some(ENDLESS) => "endless".into(),
        Some(number) if number >= 100.0 || number.fract() == 0.0 => format!("{number:.0}"),
        Some(number) if number >= 1.0 => format!("{number:.2}"),
        Some(number) => format!("{number:.3}"),
    }
}
