//! Checks a cluster's promises from outside.
//!
//! `clients` send and read through the public client, and write all of it into a [`Record`], while
//! `faults` hurts the nodes. [`check`] then holds the record against each [`Promise`], with the
//! from-scratch checker. It looks at nothing but the record, so [`tamper`] can show that it fails.
//! `calls` adds set scenes, for what random clients and faults would seldom meet.

mod calls;
mod check;
mod clients;
mod faults;
mod incident;
mod record;
mod tamper;
mod wants;
mod world;

pub use check::{Broken, Promise, Report, check};
pub use record::Record;
pub use tamper::tamper;
pub use world::{Mix, network_file};

use anyhow::Context;
use clients::Stage;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A cluster that has [`network_file`] as its network, and no base yet.
pub struct Remote {
    pub server: String,
    pub credential: Option<PathBuf>,
}

/// What the clients do, and for how long.
#[derive(Clone, Copy)]
pub struct Load {
    pub seed: u64,
    pub length: Duration,
    /// Streams send this many times as much, and gated clients rest that much less.
    pub haste: usize,
    pub mix: Mix,
}

/// Starts a cluster in the empty folder `dir`, on 50 ports from `port`, and records it under
/// faults for the load's length, or until each kind of fault has happened and [`tamper`] has
/// something to tell each lie about, if that takes longer.
pub async fn record_local(
    hopcheck: &Path,
    dir: &Path,
    port: u16,
    log_nodes: u8,
    load: Load,
) -> anyhow::Result<Record> {
    let cluster = faults::Local::start(hopcheck, dir, port, log_nodes).await?;
    record_under(cluster, load, async |cluster, stage| {
        faults::inflict(cluster, stage, load.length).await
    })
    .await
}

/// Starts a cluster on the program `old`, and records it while its nodes go one by one to `new`, back,
/// and to `new` again, whose later format is then taken up.
pub async fn record_upgrade(
    [old, new]: [&Path; 2],
    dir: &Path,
    port: u16,
    log_nodes: u8,
    load: Load,
) -> anyhow::Result<Record> {
    let cluster = faults::Local::start(old, dir, port, log_nodes).await?;
    record_under(cluster, load, async |cluster, stage| {
        faults::upgrade(cluster, stage, old, new).await
    })
    .await
}

async fn record_under(
    mut cluster: faults::Local,
    load: Load,
    hurt: impl AsyncFnOnce(&mut faults::Local, &Stage) -> anyhow::Result<()>,
) -> anyhow::Result<Record> {
    let stage = Stage::new(&Remote { server: cluster.server(), credential: None }, load)?;
    stage.load().await.context("can't load the base")?;
    stage.perform(hurt(&mut cluster, &stage)).await?;
    // What is read back has to have come from the disks.
    cluster.restart_all(&stage).await?;
    stage.read_back().await;
    cluster.stop(&stage).await;
    Ok(stage.into_record())
}

/// Starts a cluster as [`record_local`] does, and records the set scenes on it.
pub async fn record_scenes(
    hopcheck: &Path,
    dir: &Path,
    port: u16,
    log_nodes: u8,
) -> anyhow::Result<Record> {
    let mut cluster = faults::Local::start(hopcheck, dir, port, log_nodes).await?;
    let no_load = Load { seed: 0, length: Duration::ZERO, haste: 0, mix: Mix::Plain };
    let stage = Stage::new(&Remote { server: cluster.server(), credential: None }, no_load)?;
    let played = calls::play(&mut calls::Director::new(&mut cluster, &stage)?).await;
    if let Err(error) = played {
        stage.note(record::Event::Trouble(format!("the scenes broke off: {error:#}")));
    }
    cluster.stop(&stage).await;
    Ok(stage.into_record())
}

/// Records a cluster whose faults someone else causes, and ends within two minutes after the load.
pub async fn record_remote(remote: &Remote, load: Load) -> anyhow::Result<Record> {
    let stage = Stage::new(remote, load)?;
    stage.load().await.context("can't load the base")?;
    let wait = async {
        tokio::time::sleep(load.length).await;
        Ok(())
    };
    stage.perform(wait).await?;
    stage.read_back().await;
    Ok(stage.into_record())
}
