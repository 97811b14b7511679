//! Stands between P4Runtime controllers and their switches, and has a cluster judge each write.
//!
//! The `relay` passes on every call as bytes. A `switch` takes its writes one at a time, and keeps a
//! `mirror` of its table entries, which a `mapping` turns into hopcheck's rules. Its `record` is the
//! cluster's copy of those, which is trusted only for as long as the proxy says that it is complete.
//! Nothing is kept on disk: whenever the mirror is in doubt, the switch is read again.

mod cluster;
mod config;
mod gnmi;
pub mod grpc;
mod mapping;
mod mirror;
pub mod p4;
mod pipeline;
mod record;
mod relay;
pub mod simulated;
mod switch;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use hopcheck_client::Client;
use hopcheck_model::Verdict;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::cluster::Cluster;
pub use crate::config::{Config, TlsFiles};
use crate::relay::Relay;
use crate::switch::Switch;

/// How the proxy speaks to its operator.
pub struct Console {
    /// Gets the verdicts that aren't `safe`, while it has room.
    pub verdicts: mpsc::Sender<Verdict>,
    /// Puts one into words for a controller.
    pub describe: fn(&Verdict) -> String,
}

/// Returns once it listens. The future does the work, and ends only with a failure.
pub async fn start(
    client: Client,
    config: Config,
    console: Console,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
    let (cluster, sessions) = Cluster::connect(client, console).await?;
    let config = Arc::new(config);
    let (mut relays, mut switches) = (BTreeMap::<_, Relay>::new(), Vec::new());
    let shared = Arc::new(switch::Shared::new(config.clone()));
    for own in &config.switches {
        let is_known = cluster.network().switch_id(&own.name).is_some();
        anyhow::ensure!(is_known, "the cluster's network has no switch {:?}", own.name);
        let switch = Arc::new(Switch::new(own, shared.clone(), cluster.clone())?);
        relays.entry(own.listen.unwrap_or(config.listen)).or_default().add(switch.clone())?;
        switches.push(switch);
    }
    let listen = |(address, relay)| {
        grpc::serve(grpc::listen(address)?, config.controller_tls.as_ref(), Arc::new(relay))
    };
    let servers: Vec<_> = relays.into_iter().map(listen).collect::<anyhow::Result<_>>()?;
    Ok(async move {
        let _following = JoinSet::from_iter(switches.iter().cloned().map(Switch::follow));
        let _following_ports =
            JoinSet::from_iter(switches.iter().cloned().map(Switch::follow_ports));
        let records = Vec::from_iter(switches.iter().map(|it| it.record.clone()));
        tokio::select! {
            ended = sessions => ended,
            ended = try_join_all(servers) => ended.map(drop),
            ended = cluster.report_progress(&records) => ended,
            () = cluster.find_outdated(&records) => Ok(()),
        }
    })
}
