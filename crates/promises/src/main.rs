//! The promise check's command line.

use clap::{Parser, Subcommand};
use hopcheck_promises::{
    Load, Mix, Record, Remote, check, network_file, record_local, record_remote, record_scenes,
    record_upgrade, tamper,
};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// Checks a cluster's promises under load and faults. Exits with 1 if one is broken
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster on loopback, hurt it under load, and check what its clients saw
    Run {
        /// The `hopcheck` program [default: the one beside this program]
        #[arg(long, value_name = "FILE")]
        hopcheck: Option<PathBuf>,
        /// The first of 50 free ports
        #[arg(long, default_value_t = 7700)]
        port: u16,
        /// 3 or 5
        #[arg(long, default_value_t = 3)]
        log_nodes: u8,
        /// Leave out the other part
        #[arg(long, value_enum, value_name = "PART")]
        only: Option<Part>,
        /// In place of random faults, upgrade the nodes to this program, which must know a later format
        #[arg(long, value_name = "FILE", conflicts_with = "only")]
        upgrade_to: Option<PathBuf>,
        #[command(flatten)]
        run: Settings,
    },
    /// Load and check a running cluster, while something else hurts it
    ///
    /// It must be new, with the network that `network` prints, a `clock_error_us` of 1000 and a
    /// `rewind_s` of 600.
    Remote {
        #[arg(long, value_name = "ADDRESSES")]
        server: String,
        /// With TLS, an administrator's
        #[arg(long, value_name = "FILE")]
        credential: Option<PathBuf>,
        #[command(flatten)]
        run: Settings,
    },
    /// Print the network file for `remote`
    Network,
    /// Check a saved record again
    Check { record: PathBuf },
    /// Falsify a sound record in many ways, and see that each is caught
    Tamper { record: PathBuf },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    /// Random clients, under random faults
    Load,
    /// Set scenes, with late copies of their calls
    Scenes,
}

#[derive(clap::Args)]
struct Settings {
    /// A new folder, for record.jsonl and a local cluster's files
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Decides the changes and the faults, though not their timing
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Multiplies the rate of untimed changes
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    haste: u8,
    /// What the network has, and what the clients send
    #[arg(long, value_enum, default_value_t)]
    mix: Mix,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    match run(Args::parse().command).await {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

async fn run(command: Command) -> anyhow::Result<bool> {
    let record = match command {
        Command::Run { hopcheck, port, log_nodes, only, upgrade_to, run } => {
            let beside = std::env::current_exe()?.with_file_name("hopcheck");
            let hopcheck = hopcheck.unwrap_or(beside);
            let load = run.begin()?;
            let mut record = Record::default();
            if let Some(new) = &upgrade_to {
                record = record_upgrade([&hopcheck, new], &run.dir, port, log_nodes, load).await?;
            } else if only != Some(Part::Scenes) {
                record = record_local(&hopcheck, &run.dir, port, log_nodes, load).await?;
            }
            if only != Some(Part::Load) && upgrade_to.is_none() {
                let dir = run.dir.join("scenes");
                std::fs::create_dir(&dir)?;
                record.append(record_scenes(&hopcheck, &dir, port, log_nodes).await?);
            }
            run.keep(record)?
        }
        Command::Remote { server, credential, run } => {
            let load = run.begin()?;
            run.keep(record_remote(&Remote { server, credential }, load).await?)?
        }
        Command::Check { record } => Record::read(&record)?,
        Command::Network => {
            println!("{}", network_file());
            return Ok(true);
        }
        Command::Tamper { record } => {
            let trials = tamper(&Record::read(&record)?);
            for (lie, promise, is_caught) in &trials {
                println!("{} {promise:?}: {lie}", if *is_caught { "caught" } else { "MISSED" });
            }
            return Ok(trials.iter().all(|(.., is_caught)| *is_caught));
        }
    };
    let report = check(&record);
    print!("{report}");
    Ok(report.broken.is_empty())
}

impl Settings {
    fn begin(&self) -> anyhow::Result<Load> {
        anyhow::ensure!(!self.dir.exists(), "{} exists; name a new folder", self.dir.display());
        std::fs::create_dir_all(&self.dir)?;
        let length = Duration::from_secs(self.seconds);
        Ok(Load { seed: self.seed, length, haste: self.haste.into(), mix: self.mix })
    }

    fn keep(&self, record: Record) -> anyhow::Result<Record> {
        record.write(&self.dir.join("record.jsonl"))?;
        Ok(record)
    }
}
