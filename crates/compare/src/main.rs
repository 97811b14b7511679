//! Runs the random comparison for as long as asked.

use clap::Parser;
use hopcheck_compare::{Features, Tally, compare, compare_seeds};
use rayon::prelude::*;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Compare the engine with the from-scratch checker on random networks.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many networks to try
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Stop once this many have failed
    #[arg(long, default_value_t = 1)]
    failures: usize,
    /// Also write each failing case's files into a folder inside this one
    #[arg(long)]
    out: Option<PathBuf>,
    /// Compare the case in this file instead, which is a failure's `case.txt`
    #[arg(long)]
    case: Option<PathBuf>,
    #[command(flatten)]
    features: Features,
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    if let Some(path) = args.case {
        let tally = compare(&std::fs::read_to_string(path)?.parse()?);
        print!("{}", tally.map_err(|mismatch| anyhow::anyhow!("{mismatch}"))?);
        return Ok(ExitCode::SUCCESS);
    }
    let batch = if args.features.large { 40 } else { 2000 };
    // A panic of the engine is reported with its shrunk case, not for each try on the way there.
    std::panic::set_hook(Box::new(|panic| {
        static FIRST: std::sync::Once = std::sync::Once::new();
        FIRST.call_once(|| eprintln!("{panic}"));
    }));
    let (mut tally, end) = (Tally::default(), args.from + args.seeds);
    let failures = AtomicUsize::new(0);
    let compare = |seed| {
        if failures.load(Relaxed) >= args.failures {
            return Ok(Tally::default());
        }
        compare_seeds(seed..seed + 1, args.features).or_else(|failure| {
            failures.fetch_add(1, Relaxed);
            println!("{failure}");
            let folder = args.out.as_ref().map(|out| out.join(seed.to_string()));
            folder.map(|folder| failure.case.write(&folder)).transpose()?;
            anyhow::Ok(Tally::default())
        })
    };
    for first in (args.from..end).step_by(batch as usize) {
        let last = end.min(first + batch);
        let all = (first..last).into_par_iter().map(compare);
        tally = tally.merge(all.try_reduce(Tally::default, |a, b| Ok(a.merge(b)))?);
        if failures.load(Relaxed) >= args.failures {
            break;
        }
        eprintln!("seeds below {last}: {} steps agree", tally.get("steps"));
    }
    print!("{tally}");
    Ok(if failures.into_inner() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
