//! Asks the leader to empty a verifier.

use std::time::Duration;

use anyhow::{Context, bail};
use hopcheck_cluster::message::{REQUEST_SERVICE, Reply, Request, ToVerifier, VERIFIER_SERVICE};
use hopcheck_net::{Config, Transport};
use hopcheck_uplink::{Event, Uplink};
use tokio::time::timeout;

/// Returns once `verifier` runs no replicas. `holder` names the caller's credential, and
/// `patience` is how long the cluster may be without a leader. `attempt` is random.
pub async fn retire(
    config: &Config,
    holder: &str,
    verifier: &str,
    attempt: u64,
    patience: Duration,
) -> anyhow::Result<()> {
    // It never reports, so the leader doesn't take it for a verifier.
    let mut uplink =
        Uplink::<(), ToVerifier>::open(Transport::new(config, holder)?, config, VERIFIER_SERVICE);
    let (directory, request) =
        (uplink.directory(), Request::Retire { verifier: verifier.into(), attempt });
    let ask = async {
        loop {
            let asked = timeout(patience, directory.ask(REQUEST_SERVICE, &request)).await;
            let mut exchange =
                asked.ok().context("the log has no leader; see `hopcheck log status`")?;
            while let Ok(reply) = exchange.recv().await {
                match reply {
                    Reply::Done => return Ok(()),
                    Reply::Failed(reason) => bail!(reason),
                    _ => {}
                }
            }
        }
    };
    let follow = async {
        // Dropping the queue would close the link.
        let mut _queue;
        loop {
            if let Event::Lead(queue) = uplink.next().await {
                _queue = queue;
            }
        }
    };
    tokio::select! {
        done = ask => done,
        never = follow => never,
    }
}
