//! `hopcheck draws`.

mod bounded;
mod figures;

use super::options::{name_of, positive, scale};
use crate::output::{Exit, Printer};
use bounded::Limits;
use clap::ValueEnum;
use figures::{Figures, Summary};
use hopcheck_workload::{Incident, Shape, Spec};
use serde::Serialize;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::Duration;

/// Benchmark fresh draws of the family, and list the worst and the median
///
/// Each draw is a `hopcheck bench` in a process of its own, which is ended at a limit on time
/// or memory. On a cluster, one draw in five is timed and one is gated. Exit status: 2 if any answer
/// is wrong or a run failed, 3 if any is missing or unknown or a limit was reached, and 0 otherwise.
#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// The shape to draw
    #[arg(value_enum, default_value = "family")]
    shape: Shape,
    /// How many draws
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    count: u16,
    /// The first draw's seed [default: a random one]
    #[arg(long)]
    seed: Option<u32>,
    /// The size, as a share of the full number of rules, up to 2
    #[arg(long, default_value_t = 1.0, value_parser = scale)]
    scale: f64,
    /// How long each wave lasts
    #[arg(long, default_value_t = 14.0, value_parser = positive)]
    seconds: f64,
    /// Measure the engine alone, on one core. The waits are then times to judge
    #[arg(long)]
    engine: bool,
    /// Also run each draw that has ACLs with them respelled, and give the ratio of the costs
    #[arg(long)]
    respell: bool,
    /// Give each draw an incident, one sort after another
    #[arg(long)]
    incidents: bool,
    /// How many to run at a time. More than one spoils a cluster's figures
    #[arg(long, default_value_t = 1, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    /// End a run that takes longer. The engine stops judging after half of it, and the from-scratch
    /// checker after a fifth
    #[arg(long, default_value_t = 300.0, value_name = "S", value_parser = positive)]
    limit_s: f64,
    /// End a run whose processes take more memory
    #[arg(long, default_value_t = 48.0, value_name = "GIB", value_parser = positive)]
    limit_gib: f64,
    /// More flags for `hopcheck bench`, such as --recheck 100 or --kill leader
    #[arg(last = true, value_name = "BENCH FLAGS")]
    flags: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    Engine,
    Plain,
    Timed,
    Gated,
}

#[derive(Clone, Copy, Serialize)]
struct Draw {
    seed: u64,
    mode: Mode,
    #[serde(skip_serializing_if = "Option::is_none")]
    incident: Option<Incident>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let (draws, next) = (self.draws(), AtomicUsize::new(0));
        let (tell, told) = mpsc::channel();
        let mut all = Vec::new();
        std::thread::scope(|scope| {
            for _ in 0..self.parallel {
                let (tell, take) =
                    (tell.clone(), || draws.get(next.fetch_add(1, Ordering::Relaxed)));
                let measured = std::iter::from_fn(take).map(|&draw| self.measure(draw));
                scope.spawn(move || measured.map(|it| tell.send(it)).all(|sent| sent.is_ok()));
            }
            drop(tell);
            for figures in told {
                let figures = figures?;
                printer.raise(figures.exit);
                printer.either(&serde_json::json!({"draw": figures}), &figures)?;
                printer.flush()?;
                all.push(figures);
            }
            anyhow::Ok(())
        })?;
        let summary = Summary::of(&all);
        Ok(printer.either(&serde_json::json!({"summary": summary}), &summary)?)
    }

    /// Seeds in a row. A gate turns `unknown` down for good, so a draw with unmodelled rules leaves
    /// its turn to be gated to the next. One with a single VRF has a NAT in place of a leak.
    fn draws(&self) -> Vec<Draw> {
        let first = self.seed.unwrap_or_else(|| rand::random_range(1_000_000..u32::MAX));
        let mut owed = 0;
        let mode = |number: u64| {
            let seed = u64::from(first) + number;
            let (spec, sorts) =
                (Spec { shape: self.shape, scale: self.scale, seed }, Incident::value_variants());
            let incident = self.incidents.then(|| match sorts[number as usize % sorts.len()] {
                Incident::Leak if spec.has_one_vrf() => Incident::Nat,
                sort => sort,
            });
            let can_gate = !spec.has_unmodelled_rules() && incident != Some(Incident::Unmodelled);
            owed += usize::from(number % 5 == 2);
            let mode = match number % 5 {
                _ if self.engine => Mode::Engine,
                1 => Mode::Timed,
                _ if owed > 0 && can_gate => Mode::Gated,
                _ => Mode::Plain,
            };
            owed -= usize::from(mode == Mode::Gated);
            Draw { seed, mode, incident }
        };
        (0..self.count.into()).map(mode).collect()
    }

    fn measure(&self, draw: Draw) -> anyhow::Result<Figures> {
        let Args { scale, seconds, limit_s, .. } = self;
        let (Draw { seed, mode, incident }, shape) = (draw, name_of(&self.shape));
        let mut mode_flags = match mode {
            Mode::Engine => format!("--job engine --judge-s {}", limit_s / 2.0),
            Mode::Plain => String::new(),
            Mode::Timed => "--timed".into(),
            Mode::Gated => "--if-safe".into(),
        };
        mode_flags.extend(incident.map(|it| format!(" --incident {}", name_of(&it))));
        let (time, memory) = (limit_s / 5.0, self.limit_gib / 3.0);
        mode_flags += &format!(" --recheck-limit-s {time} --recheck-limit-gib {memory}");
        let limits = Limits {
            time: Duration::from_secs_f64(*limit_s),
            memory_bytes: (self.limit_gib * f64::from(1 << 30)) as u64,
        };
        let run = |more: &str| {
            let own = format!(
                "{shape} --seed {seed} --scale {scale} --seconds {seconds} {mode_flags} {more}"
            );
            let flags = own.split_whitespace().chain(self.flags.iter().map(String::as_str));
            anyhow::Ok(Figures::read(draw, &bounded::bench(flags, limits)?))
        };
        let mut figures = run("")?;
        if self.respell && !figures.description.contains("no ACLs") {
            figures.compare_with(&run("--respell")?);
        }
        Ok(figures)
    }
}

fn exit_of(code: Option<i32>) -> Exit {
    match code {
        Some(0) => Exit::default(),
        Some(3) => Exit::Unknown,
        _ => Exit::Failure,
    }
}
