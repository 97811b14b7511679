//! A trial: the in-order thread only applies steps and mends the proof, and slow searches go elsewhere.

mod exact;
mod front;
mod play;
mod pool;
mod subject;
mod tax;
mod trace;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// SHAPE:SEED[+INCIDENT], at full size
    row: String,
    /// The length of a wave that has no incident
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 5.0)]
    limit_gib: f64,
    #[command(subcommand)]
    job: Job,
}

#[derive(clap::Subcommand)]
enum Job {
    Trace(trace::Args),
    Play(play::Args),
    Tax(tax::Args),
    /// Runs for --seconds on random small networks. The row is ignored
    Exact(exact::Args),
}

fn main() {
    let args = Args::parse();
    subject::limit_memory(args.limit_gib);
    if let Job::Exact(own) = &args.job {
        return exact::run(own, args.seconds);
    }
    let subject = subject::Subject::new(&args.row, args.seconds);
    subject.workload.describe().inspect(|it| println!("{it}"));
    match args.job {
        Job::Trace(args) => trace::run(&subject, &args),
        Job::Play(args) => play::run(subject, args),
        Job::Exact(_) => {}
        Job::Tax(args) => tax::run(&subject, &args),
    }
}
