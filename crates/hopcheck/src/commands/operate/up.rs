//! `hopcheck up`.

use super::layout::Layout;
use super::supervisor::{Ended, Supervisor};
use crate::commands::remote::status_of;
use crate::output::{Printer, progress};
use anyhow::{Context, bail};
use hopcheck_client::{Client, Target};
use hopcheck_cluster::message::{BaseStatus, Status};
use hopcheck_net::{Config, Node, Role};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

const POLL: Duration = Duration::from_millis(25);
const RESTART_DELAY: Duration = Duration::from_millis(500);

/// Run a whole cluster on this machine's loopback, until SIGINT or SIGTERM
///
/// Each node is its own process. Once the cluster can be used, a line that begins with `ready`
/// gives the value for --server. DIR/nodes.json lists the nodes, and DIR/logs has their logs.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder. If it holds a cluster, that is resumed
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    layout: Layout,
    /// Start a node again when it dies
    // It keeps an unattended cluster whole. It is off because `up` is where failures are tried: a
    // node that was killed must stay down, and a crash should be seen. Turn it on for a cluster
    // that others rely on. See journal/restarts-under-up.md.
    #[arg(long)]
    restart: bool,
    /// Run each node under a group id of its own, from this one up, so that a firewall can tell
    /// their traffic apart. It needs root
    #[arg(long, value_name = "GID")]
    first_gid: Option<u16>,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let (dir, _lock) = claim(&self.dir)?;
        let config = self.layout.settle(&dir)?;
        let mut nodes = Supervisor::start(&dir, &config, self.first_gid).await?;
        let result = tokio::select! {
            // Ctrl-C reaches the nodes too, and their ending is then no failure.
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            result = self.supervise(&mut nodes, &config, printer) => result,
        };
        nodes.stop().await.and(result)
    }

    async fn supervise(
        &self,
        nodes: &mut Supervisor,
        config: &Config,
        printer: &mut Printer,
    ) -> anyhow::Result<()> {
        let gateways: Vec<&str> = config.nodes_with(Role::Gateway).map(|it| &*it.address).collect();
        let server = gateways.join(",");
        tokio::select! {
            ready = until_ready(&gateways, config) => ready?,
            ended = nodes.next_ended() => bail!("{}", describe(&ended?)),
        }
        let json = serde_json::json!({"ready": true, "server": server});
        printer.either(&json, format_args!("ready: --server {server}"))?;
        printer.flush()?;
        loop {
            let ended = nodes.next_ended().await?;
            eprintln!("{}", describe(&ended));
            if self.restart {
                tokio::time::sleep(RESTART_DELAY).await;
                nodes.restart(&ended)?;
            }
        }
    }
}

/// Makes the folder, and keeps any other `up` out of it while the returned file is open.
fn claim(dir: &Path) -> anyhow::Result<(PathBuf, File)> {
    let opened = hopcheck_net::create_folder(dir, 0o777)
        .and_then(|()| Ok((dir.canonicalize()?, File::open(dir)?)));
    let (dir, lock) = opened.with_context(|| format!("can't use {}", dir.display()))?;
    match lock.try_lock() {
        Ok(()) => Ok((dir, lock)),
        Err(TryLockError::WouldBlock) => {
            bail!("another `hopcheck up` is running in {}", dir.display())
        }
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Ready means that any one node could now be lost at no cost but time.
async fn until_ready(gateways: &[&str], config: &Config) -> anyhow::Result<()> {
    let _spinner = progress::spinner("starting the cluster");
    for gateway in gateways {
        let mut target = Target::new(gateway)?;
        if let Some(folder) = &config.tls {
            // A node's credential, since it outlasts an administrator's.
            let holder = &config.nodes[0].name;
            target = target.with_credential(&folder.join(format!("{holder}.pem")))?;
        }
        let client = Client::new(&target);
        while !status_of(&client).await.is_ok_and(|status| is_ready(&status, config)) {
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(())
}

fn is_ready(status: &Status, config: &Config) -> bool {
    // Until an unfinished load is run again, there is nothing for a verifier to catch up with.
    let is_idle = |node: &Node| node.role == Role::Verifier && status.base == BaseStatus::Loading;
    let caught_up = |node: &Node| {
        status
            .nodes
            .iter()
            .any(|it| it.name == node.name && it.up && (it.caught_up || is_idle(node)))
    };
    let awaits_base = !status.has_base();
    config.nodes.iter().all(caught_up) && (status.ready || awaits_base)
}

fn describe(ended: &Ended) -> String {
    let log = fs::read_to_string(&ended.log).unwrap_or_default();
    let error = log.lines().next_back().and_then(|line| line.strip_prefix("error: "));
    let cause = error.map_or(format!("see {}", ended.log.display()), str::to_owned);
    format!("{} has stopped ({}): {cause}", ended.name, ended.status)
}
