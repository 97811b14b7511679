//! The list of commands. Each one prints through the [`Printer`], which keeps the exit status.

mod answers;
mod completions;
mod forged;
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
    let runtime = runtime(2)?;
    let result = runtime.block_on(work);
    // A read of standard input can't be cancelled, so don't wait for it.
    runtime.shutdown_background();
    result
}

/// Runs a node, with no more than `most` threads for the tasks. Its runtime lasts until the process
/// ends, since the node's other threads would panic on the timers of one that had been shut down.
pub fn block_on_node(
    most: usize,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    std::mem::ManuallyDrop::new(runtime(most)?).block_on(work)
}

fn runtime(most_threads: usize) -> std::io::Result<tokio::runtime::Runtime> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(most_threads);
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    #[test]
    fn a_thread_that_outlives_its_node_still_has_timers() {
        let mut handle = None;
        let node = async {
            handle = Some(tokio::runtime::Handle::current());
            Ok(())
        };
        super::block_on_node(1, node).unwrap();
        let handle = handle.unwrap();
        handle.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
        handle.block_on(handle.spawn(async {})).expect("the runtime goes on");
    }
}
