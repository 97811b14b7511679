//! `hopcheck proxy`.

use super::Server;
use crate::output::{Plain, Printer};
use hopcheck_proxy::{Config, Console};
use std::path::PathBuf;
use tokio::sync::{mpsc, oneshot};

/// Past so many, verdicts go unprinted rather than hold up a write. `watch` has those that were recorded.
const UNPRINTED_VERDICTS: usize = 10_000;

/// Stand between P4Runtime controllers and their switches, and have each write judged
///
/// A controller only changes the address that it dials. By default every write is forwarded, and then
/// reported. With `mode = "enforce"`, only safe ones are forwarded. It prints the verdicts that aren't safe.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// For a trial: also run simulated switches, at the addresses that the file gives. The cluster must have no real rules for them
    #[arg(long)]
    simulate: bool,
    /// A TOML file that lists the switches
    config: PathBuf,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        crate::output::start_logging();
        let mut config = Config::read(&self.config)?;
        config.is_simulated = self.simulate;
        let client = self.server.connect()?;
        let (tell, mut verdicts) = mpsc::channel(UNPRINTED_VERDICTS);
        let console = Console { verdicts: tell, describe: |it| Plain(it).to_string() };
        // On a thread of its own, since printing blocks when nobody reads.
        let runtime = tokio::runtime::Handle::current();
        let (end, mut ended) = oneshot::channel();
        std::thread::spawn(move || {
            end.send(runtime.block_on(async {
                let running = hopcheck_proxy::start(client, config, console).await?;
                eprintln!("ready");
                running.await
            }))
        });
        loop {
            tokio::select! {
                ended = &mut ended => return ended?,
                Some(verdict) = verdicts.recv() => printer.verdict(&verdict).and_then(|()| printer.flush())?,
            }
        }
    }
}
