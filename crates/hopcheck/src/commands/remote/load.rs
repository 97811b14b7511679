//! `hopcheck load`.

use super::{QUIET_OUTAGE, Server, status_of};
use crate::output::{Printer, progress};
use hopcheck_client::{BadLine, Client};
use hopcheck_model::input::Input;
use hopcheck_model::json;
use indicatif::HumanCount;
use std::path::PathBuf;
use std::time::Instant;

const NAMED_LINES: usize = 20;

/// Load the base of a cluster that has no changes yet
///
/// It replaces any base loaded before, and returns when the cluster can judge changes. After a
/// load that fails, changes are refused until one succeeds.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// The starting state, one JSON object a line
    base: PathBuf,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let (input, start) = (Input::open(&self.base)?, Instant::now());
        let (file, bar) = (input.name().to_owned(), progress::reading("loading the base", &input));
        let mut named = 0..NAMED_LINES;
        let name = |BadLine { line, reason }| {
            if named.next().is_some() {
                bar.suspend(|| eprintln!("error: {}: {reason}", json::place(&file, line)));
            }
        };
        let client = self.server.connect()?;
        let mention = async {
            until_no_verifier_is_up(&client).await;
            bar.suspend(|| eprintln!("waiting for a verifier, since none is up"));
            std::future::pending().await
        };
        let loaded = tokio::select! {
            loaded = client.load(input, name) => loaded?,
            never = mention => never,
        };
        bar.finish_and_clear();
        anyhow::ensure!(
            loaded.bad_lines == 0,
            "the cluster has no base, and refuses changes; mend the malformed lines ({}) and load \
             it again",
            loaded.bad_lines
        );
        let (operations, seconds) = (loaded.operations, start.elapsed().as_secs_f64());
        Ok(printer.either(
            &serde_json::json!({"loaded": true, "operations": operations, "seconds": seconds}),
            format_args!("Loaded {} operations in {seconds:.1} s.", HumanCount(operations)),
        )?)
    }
}

async fn until_no_verifier_is_up(client: &Client) {
    loop {
        tokio::time::sleep(QUIET_OUTAGE).await;
        if let Ok(status) = status_of(client).await
            && !status.nodes.iter().any(|node| node.role == "verifier" && node.up)
        {
            return;
        }
    }
}
