//! Stands between P4Runtime controllers and their switches, and has a cluster judge each write.
//!
//! The `relay` passes on every call as bytes. A `switch` takes its writes one at a time, and keeps a
//! `mirror` of its table entries, which a `mapping` turns into hopcheck's rules. Its `record` is the
//! cluster's copy of those, which is trusted only for as long as the proxy says that it is complete.
//! Nothing is kept on disk: whenever the mirror is in doubt, the switch is read again.
//!
//! A switch that no controller writes has a `collector` instead, which follows its `aft` by gNMI.

mod aft;
mod cluster;
mod collector;
mod config;
pub mod gnmi;
pub mod grpc;
mod mapping;
mod mirror;
mod names;
pub mod p4;
mod pipeline;
mod ports;
mod profiles;
mod record;
mod relay;
pub mod simulated;
mod switch;
mod trial;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::try_join_all;
use hopcheck_client::Client;
use hopcheck_model::Verdict;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::collector::Collector;
use crate::config::Mode;
pub use crate::config::{Config, TlsFiles};
use crate::names::Names;
use crate::record::Record;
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
    if config.is_simulated {
        simulated::serve_for(&config)?;
        trial::check_records(&client, &config).await?;
    }
    let (cluster, sessions) = Cluster::connect(client, config.is_simulated, console).await?;
    let config = Arc::new(config);
    let (mut relays, mut records, mut tasks) =
        (BTreeMap::<_, Relay>::new(), Vec::new(), Vec::new());
    let shared = Arc::new(switch::Shared::new(config.clone()));
    for own in &config.switches {
        let (name, network, ports) = (&own.name, cluster.network(), own.ports.clone());
        ensure!(network.switch_id(name).is_some(), "the cluster's network has no switch {name:?}");
        let (record, target) =
            (Record::new(name.clone(), cluster.clone()), gnmi::Target::of(own, &config)?);
        records.push(record.clone());
        let Some(address) = &own.address else {
            ensure!(
                own.mode != Some(Mode::Enforce),
                "{name:?} has no `address`, so it can only be observed"
            );
            let target =
                target.with_context(|| format!("{name:?} needs an `address` or a `gnmi`"))?;
            tasks
                .push(Collector { record, target, ports, config: config.clone() }.follow().boxed());
            continue;
        };
        let listen =
            own.listen.or(config.listen).with_context(|| format!("{name:?} needs a `listen`"))?;
        let switch = Arc::new(Switch::new(own, address, shared.clone(), record.clone())?);
        relays.entry(listen).or_default().add(switch.clone())?;
        let names = Names { network, vrfs: config.vrfs.clone(), ports };
        tasks.extend(target.map(|it| ports::follow(it, record, names).boxed()));
        tasks.push(switch.follow().boxed());
    }
    let listen = |(address, relay)| {
        grpc::serve(grpc::listen(address)?, config.controller_tls.as_ref(), Arc::new(relay))
    };
    let servers: Vec<_> = relays.into_iter().map(listen).collect::<anyhow::Result<_>>()?;
    Ok(async move {
        let _following = JoinSet::from_iter(tasks);
        tokio::select! {
            ended = sessions => ended,
            Err(error) = try_join_all(servers) => Err(error),
            ended = cluster.report_progress(&records) => ended,
            () = cluster.find_outdated(&records) => Ok(()),
            () = cluster.follow_edits(&records) => Ok(()),
        }
    })
}
