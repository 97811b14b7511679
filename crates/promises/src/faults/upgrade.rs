//! An upgrade as the manual has it, with a change of mind half way, and a crash among mixed releases.

use super::Local;
use crate::clients::{PATIENCE, Stage};
use crate::record::Event;
use anyhow::{Context, ensure};
use hopcheck_client::Client;
use hopcheck_net::Role;
use nix::sys::signal::Signal::{self, SIGKILL, SIGTERM};
use rand::prelude::*;
use serde_json::Value;
use std::path::Path;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const POLL: Duration = Duration::from_millis(100);

struct Operator<'a> {
    cluster: &'a mut Local,
    stage: &'a Stage,
    client: Client,
}

/// `new` must know a later format than `old`, which every node runs at first.
pub async fn upgrade(
    cluster: &mut Local,
    stage: &Stage,
    old: &Path,
    new: &Path,
) -> anyhow::Result<()> {
    let (mut rng, mut order) = (stage.fork_rng(), Vec::from_iter(0..cluster.nodes.len()));
    let mut operator = Operator { cluster, stage, client: stage.client(0) };
    let first_format = operator.until_whole().await?["format"].as_u64();
    for program in [new, old, new] {
        order.shuffle(&mut rng);
        let crash_at = rng.random_range(1..order.len());
        for (done, &node) in order.iter().enumerate() {
            if done == crash_at {
                operator.crash_leader().await?;
            }
            if program == new {
                let raised = operator.cluster.raise_format(new).await?;
                ensure!(!raised, "the format was raised while a node ran the old release");
            }
            operator.restart(node, SIGTERM, program).await?;
            operator.until_whole().await?;
        }
    }
    ensure!(
        operator.until_whole().await?["format"].as_u64() == first_format,
        "the format rose by itself"
    );
    ensure!(!operator.cluster.raise_format(old).await?, "the old release seems to raise it");
    ensure!(operator.cluster.raise_format(new).await?, "the format can't be raised");
    ensure!(
        operator.until_whole().await?["format"].as_u64() > first_format,
        "the format didn't rise"
    );
    operator.cluster.restore_too_late(old, new).await?;
    for role in [Role::Log, Role::Verifier, Role::Gateway] {
        let node = *operator.cluster.with_role(role).choose(&mut rng).expect("each role has nodes");
        operator.restart(node, SIGTERM, old).await?;
        operator.cluster.until_turned_away(node).await?;
        operator.restart(node, SIGKILL, new).await?;
        operator.until_whole().await?;
    }
    operator.crash_leader().await
}

impl Operator<'_> {
    async fn restart(&mut self, node: usize, signal: Signal, program: &Path) -> anyhow::Result<()> {
        self.cluster.end(&[node], signal, self.stage).await?;
        self.cluster.nodes[node].command[0] = program.display().to_string();
        self.stage.note(Event::Hurt(
            format!("{signal} and a restart"),
            self.cluster.nodes[node].name.clone(),
        ));
        // Or the leader's old word that all is well would count.
        let name = self.cluster.nodes[node].name.clone();
        self.until(|status| !nodes(status).any(|it| it["name"] == name && is_whole(it))).await?;
        self.cluster.start_the_dead()
    }

    async fn crash_leader(&mut self) -> anyhow::Result<()> {
        let status = self.until_whole().await?;
        let leader = self.cluster.nodes.iter().position(|it| status["leader"] == it.name);
        let leader = leader.context("the leader is no node")?;
        let program = self.cluster.nodes[leader].command[0].clone();
        self.restart(leader, SIGKILL, Path::new(&program)).await?;
        self.until_whole().await.map(drop)
    }

    async fn until_whole(&self) -> anyhow::Result<Value> {
        let count = self.cluster.nodes.len();
        self.until(|it| {
            it["redundant"] == true && nodes(it).filter(|it| is_whole(it)).count() == count
        })
        .await
    }

    async fn until(&self, holds: impl Fn(&Value) -> bool) -> anyhow::Result<Value> {
        let mut status = Value::Null;
        let ask = async {
            loop {
                status = self.client.status().await?.parse()?;
                if holds(&status) {
                    return anyhow::Ok(());
                }
                sleep(POLL).await;
            }
        };
        timeout(PATIENCE, ask).await.with_context(|| format!("the status stays {status}"))??;
        Ok(status)
    }
}

fn nodes(status: &Value) -> impl Iterator<Item = &Value> {
    status["nodes"].as_array().into_iter().flatten()
}

fn is_whole(node: &Value) -> bool {
    node["up"] == true && node["caught_up"] == true
}
