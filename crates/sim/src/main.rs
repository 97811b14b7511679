//! Runs many seeds of a scenario. `HOPCHECK_LOG=info` shows what happens in one.

use std::process::ExitCode;

use clap::Parser;
use hopcheck_sim::{Bug, Drill, Outcome, Scenario};
use tracing_subscriber::EnvFilter;

/// Simulate a cluster under faults
#[derive(Parser)]
struct Args {
    scenario: Scenario,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// Plant a bug
    #[arg(long)]
    bug: Option<Bug>,
    /// With `cluster`, play this one outage in place of random faults, and print the longest waits
    #[arg(long, conflicts_with = "bug")]
    drill: Option<Drill>,
}

fn main() -> ExitCode {
    let Args { scenario, seed, runs, bug, drill } = Args::parse();
    let filter = EnvFilter::try_from_env("HOPCHECK_LOG").unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    if let Some(drill) = drill {
        let waits =
            hopcheck_sim::in_parallel(seed..seed + runs, |it| hopcheck_sim::drill(drill, it));
        for (seed, wait) in (seed..).zip(&waits) {
            println!(
                "seed {seed}: {}",
                wait.clone().map_or_else(|why| why, |ms| format!("{ms} ms"))
            );
        }
        return if waits.iter().all(Result::is_ok) { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let run =
        |seed| hopcheck_sim::run(scenario, seed, bug).inspect_err(|why| println!("{why}")).ok();
    let passed: Vec<_> =
        hopcheck_sim::in_parallel(seed..seed + runs, run).into_iter().flatten().collect();
    let failed = runs - passed.len() as u64;
    let all = passed.into_iter().fold(Outcome::default(), Outcome::merge);
    println!("{failed} of {runs} runs failed; the longest recovery took {} ms", all.recovery_ms);
    println!("{:?}", all.counts);
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
