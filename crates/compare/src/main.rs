//! Runs the random comparison for as long as asked.

use clap::Parser;
use hopcheck_compare::{Features, Tally, compare_seeds};
use std::path::PathBuf;
use std::process::ExitCode;

/// Compare the engine with the from-scratch checker on random networks.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many networks to try
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Also write a failing case's files into this folder
    #[arg(long)]
    out: Option<PathBuf>,
    #[command(flatten)]
    features: Features,
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let batch = if args.features.large { 40 } else { 5000 };
    // A panic of the engine is reported with its shrunk case, not for each try on the way there.
    std::panic::set_hook(Box::new(|panic| {
        static FIRST: std::sync::Once = std::sync::Once::new();
        FIRST.call_once(|| eprintln!("{panic}"));
    }));
    let (mut tally, end) = (Tally::default(), args.from + args.seeds);
    for first in (args.from..end).step_by(batch as usize) {
        let last = end.min(first + batch);
        match compare_seeds(first..last, args.features) {
            Ok(more) => tally = tally.merge(more),
            Err(failure) => {
                println!("{failure}");
                args.out.map(|folder| failure.case.write(&folder)).transpose()?;
                return Ok(ExitCode::FAILURE);
            }
        }
        eprintln!("seeds below {last} agree");
    }
    print!("{tally}");
    Ok(ExitCode::SUCCESS)
}
