//! The scoreboard's rows, and the words that name them.

use crate::commands::measure::options::name_of;
use crate::commands::measure::subject::Source;
use anyhow::{Context, anyhow, ensure};
use clap::ValueEnum;
use hopcheck_workload::{Incident, Shape, Spec};
use serde::Serialize;
use std::fmt::{self, Display, Formatter};
use std::ops::RangeInclusive;
use std::path::Path;

const MOST_SEEDS: u64 = 10_000;
const ALL: [&str; 6] = ["larkspur", "mesh", "peer", "operators", "draws", "incidents"];

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Engine,
    Plain,
    Timed,
    Gated,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub source: Source,
    /// A folder has no use for it.
    pub seed: u64,
    pub incident: Option<Incident>,
    pub mode: Mode,
}

/// The word that names this row alone.
impl Display for Row {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match &self.source {
            Source::Shape(shape) => write!(f, "{}:{}", name_of(shape), self.seed)?,
            Source::Folder(folder) => write!(f, "{}", folder.display())?,
        }
        self.incident.iter().try_for_each(|it| write!(f, "+{}", name_of(it)))
    }
}

pub struct Picker {
    pub scale: f64,
    /// Those of the word `draws`.
    pub draws: RangeInclusive<u64>,
}

impl Picker {
    /// Each has the mode `Engine`.
    pub fn rows(&self, word: &str) -> anyhow::Result<Vec<Row>> {
        let of_words = |words: &[&str]| {
            let each: anyhow::Result<Vec<_>> = words.iter().map(|word| self.rows(word)).collect();
            each.map(|rows| rows.concat())
        };
        let (networks, incident) =
            word.split_once('+').map_or((word, None), |it| (it.0, Some(it.1)));
        let (name, seeds) =
            networks.split_once(':').map_or((networks, None), |it| (it.0, Some(it.1)));
        let seeds = || seeds.map(parse_seeds).transpose();
        let (shapes, seeds) = match (name, <Shape as ValueEnum>::from_str(name, false)) {
            _ if word == "all" => return of_words(&ALL),
            _ if word == "incidents" => {
                let (first, count) = (self.draws.start(), Incident::value_variants().len() as u64);
                let draws = format!("family:{first}-{}+each", first + count - 1);
                return of_words(&["larkspur+each", &draws]);
            }
            ("draws", _) => (vec![Shape::Family], seeds()?.unwrap_or(self.draws.clone())),
            ("operators", _) => {
                let suits = |shape: &Shape| incident.is_none() || !shape.has_control_plane();
                (Shape::OPERATORS.into_iter().filter(suits).collect(), seeds()?.unwrap_or(1..=1))
            }
            (_, Ok(shape)) => (vec![shape], seeds()?.unwrap_or(1..=1)),
            _ => {
                ensure!(
                    Path::new(word).is_dir(),
                    "it is no folder, shape or set of rows; see --help"
                );
                let source = Source::Folder(word.into());
                return Ok(vec![Row { source, seed: 0, incident: None, mode: Mode::Engine }]);
            }
        };
        let mut specs = Vec::new();
        for shape in shapes {
            specs.extend(seeds.clone().map(|seed| Spec { shape, scale: self.scale, seed }));
        }
        let sorts = Incident::value_variants();
        let incidents = match incident {
            None => vec![None],
            Some("each") => sorts.iter().copied().map(Some).collect(),
            Some(name) => vec![Some(Incident::from_str(name, false).map_err(|_| {
                let names: Vec<_> = sorts.iter().map(name_of).collect();
                anyhow!("after + comes `each`, or one of {}", names.join(", "))
            })?)],
        };
        let row = |(spec, &incident): (&Spec, &Option<Incident>)| {
            let has_no_leak = incidents.len() > 1 && spec.has_one_vrf();
            let incident = match incident {
                Some(Incident::Leak) if has_no_leak => Some(Incident::Nat),
                other => other,
            };
            Row { source: Source::Shape(spec.shape), seed: spec.seed, incident, mode: Mode::Engine }
        };
        let count = if specs.len() == 1 { incidents.len() } else { specs.len() };
        Ok(specs.iter().cycle().zip(incidents.iter().cycle()).take(count).map(row).collect())
    }

    /// Times one generated row in five, and gates one. A gate turns `unknown` down for good, so a row
    /// with unmodelled rules leaves its turn to be gated to the next.
    pub fn put_on_clusters(&self, rows: &mut [Row]) {
        let mut owed = 0;
        for (number, row) in rows.iter_mut().enumerate() {
            let Source::Shape(shape) = row.source else {
                row.mode = Mode::Plain;
                continue;
            };
            let spec = Spec { shape, scale: self.scale, seed: row.seed };
            let can_gate =
                !spec.has_unmodelled_rules() && row.incident != Some(Incident::Unmodelled);
            owed += usize::from(number % 5 == 2);
            row.mode = match number % 5 {
                1 => Mode::Timed,
                _ if owed > 0 && can_gate => Mode::Gated,
                _ => Mode::Plain,
            };
            owed -= usize::from(row.mode == Mode::Gated);
        }
    }
}

fn parse_seeds(text: &str) -> anyhow::Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let seeds = first.parse::<u64>().ok().zip(last.parse().ok());
    let fitting = seeds.filter(|&(first, last)| first <= last && last - first < MOST_SEEDS);
    let advice =
        || format!("after : comes a seed, or up to {MOST_SEEDS} of them, such as 7 or 1-20");
    fitting.map(|(first, last)| first..=last).with_context(advice)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(word: &str) -> Vec<String> {
        let rows = Picker { scale: 1.0, draws: 70..=71 }.rows(word).unwrap();
        rows.iter().map(Row::to_string).collect()
    }

    #[test]
    fn words_name_rows() {
        assert_eq!(names("mesh"), ["mesh:1"]);
        assert_eq!(names("campus:3-4+pod"), ["campus:3+pod", "campus:4+pod"]);
        assert_eq!(names("draws+each"), ["family:70+rack", "family:71+spine"]);
        assert_eq!(names("incidents").len(), 2 * Incident::value_variants().len());
    }

    #[test]
    fn each_rows_name_picks_it_again() {
        for name in names("all") {
            assert_eq!(names(&name), [name]);
        }
    }

    #[test]
    fn a_word_that_names_nothing_is_refused() {
        for word in ["meshes", "mesh:x", "mesh:4-3", "mesh:0-99999", "mesh+flood", "all+rack"] {
            assert!(Picker { scale: 1.0, draws: 1..=1 }.rows(word).is_err(), "{word}");
        }
    }
}
