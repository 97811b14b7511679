//! The list of commands. Each one prints through the [`Printer`], which keeps the exit status.

mod completions;
mod import;
mod inquire;
mod measure;
pub mod offline;
pub mod operate;
pub mod remote;
mod upkeep;

use crate::output::Printer;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Offline(offline::Command),
    #[command(flatten)]
    Remote(remote::Command),
    #[command(flatten)]
    Inquire(inquire::Command),
    #[command(flatten)]
    Operate(operate::Command),
    #[command(flatten)]
    Measure(measure::Command),
    Certs(upkeep::certs::Args),
    Log(upkeep::log::Args),
    Verifier(upkeep::verifier::Args),
    Import(import::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self {
            Command::Offline(command) => command.run(printer),
            Command::Remote(command) => command.run(printer),
            Command::Inquire(command) => command.run(printer),
            Command::Operate(command) => command.run(printer),
            Command::Measure(command) => command.run(printer),
            Command::Certs(args) => args.run(printer),
            Command::Log(args) => args.run(printer),
            Command::Verifier(args) => args.run(printer),
            Command::Import(args) => args.run(printer),
            Command::Completions(args) => args.run(printer),
        }
    }
}

/// Runs a command that needs sockets or timers. Starting a thread for each core would take longer
/// than most of them do.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    block_on_threads(2, work)
}

/// Like [`block_on`], with no more than `most` threads for the tasks.
pub fn block_on_threads<T>(
    most: usize,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(most);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(work);
    // A read of standard input can't be cancelled, so don't wait for it.
    runtime.shutdown_background();
    result
}
