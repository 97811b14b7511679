//! Takes an administrator's request straight to the leader, with no gateway.

use std::time::Duration;

use anyhow::{Context, bail};
use hopcheck_cluster::message::{REQUEST_SERVICE, Reply, Request, ToVerifier, VERIFIER_SERVICE};
use hopcheck_net::{Config, Transport};
use hopcheck_uplink::{Event, Uplink};
use tokio::time::timeout;

/// How long to look for a leader before saying that the cluster is down.
const PATIENCE: Duration = Duration::from_secs(15);

/// Returns once the leader has done it. `holder` names the caller's credential.
pub async fn order(config: &Config, holder: &str, request: Request) -> anyhow::Result<()> {
    // It never reports, so the leader doesn't take it for a verifier.
    let mut uplink =
        Uplink::<(), ToVerifier>::open(Transport::new(config, holder)?, config, VERIFIER_SERVICE);
    let directory = uplink.directory();
    let ask = async {
        loop {
            let asked = timeout(PATIENCE, directory.ask(REQUEST_SERVICE, &request)).await;
            let mut exchange = asked.ok().with_context(|| {
                directory
                    .refusal()
                    .unwrap_or("the log has no leader; see `hopcheck log status`".into())
            })?;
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
