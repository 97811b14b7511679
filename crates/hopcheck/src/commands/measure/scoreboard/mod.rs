//! `hopcheck scoreboard`.

mod bounded;
mod figures;
mod rows;
mod table;

use super::options::{name_of, positive, scale};
use super::subject::Source;
use crate::output::{Printer, progress};
use anyhow::Context;
use bounded::RunLimits;
use figures::{Figures, Summary};
use rows::{Mode, Picker, Row};
use std::ffi::OsString;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::Duration;
use table::ScoreTable;

const GIB: f64 = (1 << 30) as f64;
/// `bench` stops the engine at this share of the limit on memory, which leaves it room to report.
const ENGINE_SHARE: f64 = 0.9;

/// Benchmark many networks, with a row for each, and then the median and the worst
///
/// Each row is a `hopcheck bench` in a process of its own, which is ended at a limit on time or
/// memory. It measures the engine alone, on one thread, unless --cluster is given. Exit status: 2 if
/// any answer is wrong or a run failed, 3 if any is missing or unknown or a limit was reached, and 0
/// otherwise.
#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// A folder of files, a set of rows, or SHAPE[:SEEDS][+INCIDENT], as in `campus:1-5+rack`
    ///
    /// The sets are `draws`, of the family, `operators`, which are their shapes, `incidents`, which is
    /// each on larkspur and on a draw, and `all`, which is those three, larkspur, mesh and peer. A
    /// shape's seed is 1 unless given. `+each` gives one network every incident, and gives several
    /// networks another each.
    #[arg(default_value = "all")]
    rows: Vec<String>,
    /// How many rows `draws` has
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    count: u16,
    /// The first seed of `draws` and `incidents` [default: a random one]
    #[arg(long)]
    seed: Option<u32>,
    /// The size of a shape, as a share of the full number of rules, up to 2
    #[arg(long, default_value_t = 1.0, value_parser = scale)]
    scale: f64,
    /// How long each wave lasts. A folder's trace is cut to it
    #[arg(long, default_value_t = 14.0, value_parser = positive)]
    seconds: f64,
    /// Measure each row on a cluster. One in five is timed, and one is gated
    #[arg(long)]
    cluster: bool,
    /// Also run each draw that has ACLs with them respelled, and give the ratio of the costs
    #[arg(long)]
    respell: bool,
    /// Under each row, show the time by sort of change, and the slowest changes. A lone row always has them
    #[arg(long, conflicts_with = "cluster")]
    details: bool,
    /// How many to run at a time [default: as many as the cores and the free memory allow, or 1 with --cluster]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: Option<u16>,
    /// Give up the engine's load after this long, making or parsing the base included
    #[arg(long, default_value_t = 120.0, value_name = "S", value_parser = positive, conflicts_with = "cluster")]
    load_s: f64,
    /// Let the engine judge for no longer than this
    #[arg(long, default_value_t = 60.0, value_name = "S", value_parser = positive, conflicts_with = "cluster")]
    judge_s: f64,
    /// End a run that takes longer. The from-scratch checker stops after a fifth of it [default: 300,
    /// or 120 more than --load-s and --judge-s]
    #[arg(long, value_name = "S", value_parser = positive)]
    limit_s: Option<f64>,
    /// End a run whose processes take more memory [default: 8, or 48 with --cluster]
    #[arg(long, value_name = "GIB", value_parser = positive)]
    limit_gib: Option<f64>,
    /// More flags for `hopcheck bench`, such as --kill leader. The engine's verdicts are decided again
    /// from scratch only with --recheck COUNT
    #[arg(last = true, value_name = "BENCH FLAGS")]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let (rows, next) = (self.rows()?, AtomicUsize::new(0));
        let (table, bar) = (ScoreTable::new(&rows), progress::bar("rows", rows.len() as u64));
        let (tell, told) = mpsc::channel();
        let mut all = Vec::new();
        bar.suspend(|| printer.text(table.heading()).and_then(|()| printer.flush()))?;
        std::thread::scope(|scope| {
            for _ in 0..self.parallel() {
                let (tell, take) =
                    (tell.clone(), || rows.get(next.fetch_add(1, Ordering::Relaxed)));
                let mut measured = std::iter::from_fn(take).map(|row| self.measure(row));
                scope.spawn(move || measured.all(|figures| tell.send(figures).is_ok()));
            }
            drop(tell);
            for figures in bar.wrap_iter(told.into_iter()) {
                let figures = figures?;
                let line = table.row(&figures, self.details || rows.len() == 1);
                printer.raise(figures.exit);
                bar.suspend(|| {
                    printer.either(&serde_json::json!({"row": figures}), line)?;
                    printer.flush()
                })?;
                all.push(figures);
            }
            anyhow::Ok(())
        })?;
        drop(bar);
        let summary = Summary::of(&all);
        Ok(printer.either(&serde_json::json!({"summary": summary}), table.summary(&summary))?)
    }

    fn rows(&self) -> anyhow::Result<Vec<Row>> {
        let first =
            u64::from(self.seed.unwrap_or_else(|| rand::random_range(1_000_000..10_000_000)));
        let picker = Picker { scale: self.scale, draws: first..=first + u64::from(self.count) - 1 };
        let mut rows = Vec::new();
        for word in &self.rows {
            rows.extend(picker.rows(word).with_context(|| format!("the row `{word}`"))?);
        }
        if self.cluster {
            picker.put_on_clusters(&mut rows);
        }
        Ok(rows)
    }

    fn limit_gib(&self) -> f64 {
        self.limit_gib.unwrap_or(if self.cluster { 48.0 } else { 8.0 })
    }

    fn parallel(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let fitting = (bounded::free_bytes() as f64 / GIB / self.limit_gib()) as usize;
        self.parallel.map_or(if self.cluster { 1 } else { fitting.clamp(1, cores) }, usize::from)
    }

    fn measure(&self, row: &Row) -> anyhow::Result<Figures> {
        let Args { scale, seconds, load_s, judge_s, .. } = self;
        let limit_s =
            self.limit_s.unwrap_or(if self.cluster { 300.0 } else { load_s + judge_s + 120.0 });
        let (time, memory) = (limit_s / 5.0, self.limit_gib() / 3.0);
        let mut own =
            format!("--seconds {seconds} --recheck-limit-s {time} --recheck-limit-gib {memory} ");
        own += &match row.mode {
            Mode::Engine => {
                let gib = ENGINE_SHARE * self.limit_gib();
                format!(
                    "--job engine --recheck 0 --load-s {load_s} --judge-s {judge_s} --engine-gib {gib}"
                )
            }
            Mode::Plain => String::new(),
            Mode::Timed => "--timed".into(),
            Mode::Gated => "--if-safe".into(),
        };
        own.extend(row.incident.map(|it| format!(" --incident {}", name_of(&it))));
        let source: OsString = match &row.source {
            Source::Folder(folder) => std::path::absolute(folder)?.into(),
            Source::Shape(shape) => {
                own += &format!(" --seed {} --scale {scale}", row.seed);
                name_of(shape).into()
            }
        };
        let (time, memory_bytes) =
            (Duration::from_secs_f64(limit_s), (self.limit_gib() * GIB) as u64);
        let run = |more: Option<&str>| {
            let flags =
                own.split_whitespace().chain(more).chain(self.flags.iter().map(String::as_str));
            let run = bounded::bench(&source, flags, RunLimits { time, memory_bytes })?;
            anyhow::Ok(Figures::read(row, &run))
        };
        let mut figures = run(None)?;
        if self.respell && figures.description.as_ref().is_some_and(|it| !it.contains("no ACLs")) {
            figures.compare_with(&run(Some("--respell"))?);
        }
        Ok(figures)
    }
}
