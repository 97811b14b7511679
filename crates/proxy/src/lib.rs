//! Stands between P4Runtime controllers and their switches, and has a cluster judge each write.
//!
//! The `relay` passes on every call as bytes. A `switch` takes its writes one at a time, and keeps a
//! `mirror` of its table entries, which a `mapping` turns into hopcheck's rules. Its `record` is the
//! cluster's copy of those, which is trusted only for as long as the proxy says that it is complete.
//! No table is kept on disk: whenever the mirror is in doubt, the switch is read again.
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
mod outdated;
pub mod p4;
mod parts;
mod pipeline;
mod ports;
mod profiles;
mod record;
mod relay;
pub mod simulated;
mod switch;
mod trial;
mod used;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use hopcheck_client::Client;
use hopcheck_model::Verdict;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::collector::Collector;
use crate::config::Mode;
pub use crate::config::{Config, TlsFiles};
use crate::names::Names;
use crate::outdated::Lookout;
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

/// Returns once it listens, whether or not the cluster answers. The future does the work, and ends only with a failure.
pub async fn start(
    client: Client,
    config: Config,
    console: Console,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
    if config.is_simulated {
        simulated::serve_for(&config)?;
    }
    let (cluster, sessions) = Cluster::new(client, config.is_simulated, console);
    let config = Arc::new(config);
    let mut relays = BTreeMap::<_, Relay>::new();
    let (mut records, mut collectors, mut switches) = (Vec::new(), Vec::new(), Vec::new());
    let shared = Arc::new(switch::Shared::new(config.clone()));
    let in_use = watch::Sender::default();
    for own in &config.switches {
        let (name, ports) = (&own.name, own.ports.clone());
        let record = Record::new(name.clone(), own.mode.unwrap_or(config.mode), cluster.clone());
        let paths =
            if own.address.is_some() { ports::paths() } else { aft::paths(&config.gnmi_ignored) };
        let target = gnmi::Target::of(own, &config, paths)?;
        records.push(record.clone());
        let Some(address) = &own.address else {
            ensure!(
                own.mode != Some(Mode::Enforce),
                "{name:?} has no `address`, so it can only be observed"
            );
            let target =
                target.with_context(|| format!("{name:?} needs an `address` or a `gnmi`"))?;
            let (config, in_use) = (config.clone(), in_use.subscribe());
            collectors.push(Collector { record, target, ports, config, in_use });
            continue;
        };
        let listen =
            own.listen.or(config.listen).with_context(|| format!("{name:?} needs a `listen`"))?;
        let switch = Arc::new(Switch::new(own, address, shared.clone(), record.clone())?);
        relays.entry(listen).or_default().add(switch.clone())?;
        let names = Names { network: cluster.network(), vrfs: config.vrfs.clone(), ports };
        switches.push((switch, target.map(|it| (it, names))));
    }
    let listen = |(address, relay)| {
        grpc::serve(grpc::listen(address)?, config.controller_tls.as_ref(), Arc::new(relay))
    };
    let servers: Vec<_> = relays.into_iter().map(listen).collect::<anyhow::Result<_>>()?;
    let follow = async move {
        cluster.fetch_network().await?;
        for name in records.iter().map(|it| &it.switch) {
            let is_known = cluster.network().switch_id(name).is_some();
            ensure!(is_known, "the cluster's network has no switch {name:?}");
        }
        if config.is_simulated {
            trial::check_records(&cluster, &config).await?;
        }
        // A first reading may erase the only routes that show a table to be in use.
        used::update(&cluster, &in_use).await?;
        let mut following = JoinSet::from_iter(collectors.into_iter().map(Collector::follow));
        let mut recalls = Vec::new();
        for (switch, gnmi) in switches {
            if let Some((target, names)) = gnmi {
                let record = switch.record.clone();
                following.spawn(ports::follow(target, record, names, config.gnmi_delay()));
            }
            following.spawn(switch.clone().follow());
            recalls.push(async move { switch.recall_staging().await });
        }
        let lookout = Lookout::new(&cluster, &records, config.gnmi_delay()).await?;
        cluster.allow_questions().await?;
        tokio::select! {
            Err(error) = try_join_all(recalls) => Err(error),
            ended = cluster.report_progress(&records) => ended,
            () = lookout.watch() => Ok(()),
            () = used::follow(&cluster, &in_use) => Ok(()),
        }
    };
    Ok(async move {
        tokio::select! {
            ended = sessions => ended,
            Err(error) = try_join_all(servers) => Err(error),
            ended = follow => ended,
        }
    })
}
