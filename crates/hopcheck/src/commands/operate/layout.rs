//! The cluster file of a cluster on loopback, from `up`'s flags and from what its folder holds.

use anyhow::{Context, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use hopcheck_model::json::{self, Json};
use hopcheck_net::{Config, Node, Role};
use std::fs;
use std::path::{Path, PathBuf};

pub const CLUSTER_FILE: &str = "cluster.toml";
const NETWORK_FILE: &str = "network.json";
const DEFAULT_LOG_NODES: usize = 3;
const DEFAULT_VERIFIERS: usize = 3;
const DEFAULT_GATEWAYS: usize = 2;

/// A setting that is left out keeps its value from the folder's last run.
#[derive(clap::Args)]
pub struct Layout {
    /// The network file. It may be left out when resuming
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// The first port. Each gateway takes one, and each other node two
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// How many log nodes to run. Five ride out a restart while one is gone [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = log_node_count())]
    log_nodes: Option<usize>,
    /// How many verifier processes to run [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = count())]
    verifiers: Option<usize>,
    /// How many copies of each shard they keep [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = count())]
    replicas: Option<usize>,
    /// How many gateways to run [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = count())]
    gateways: Option<usize>,
    /// How many ranges to cut the addresses into at first [default: by the base's size]
    #[arg(long, value_name = "COUNT", value_parser = count())]
    shards: Option<usize>,
    /// How far a switch's clock may be from true time [default: 1000]
    #[arg(long, value_name = "US")]
    clock_error_us: Option<u64>,
    /// How long a timed change waits for other switches' progress reports [default: 50]
    #[arg(long, value_name = "MS")]
    max_wait_ms: Option<u64>,
    /// How far back a late report has the past judged again [default: 60]
    #[arg(long, value_name = "S")]
    rewind_s: Option<u64>,
}

fn count() -> clap::builder::RangedU64ValueParser<usize> {
    (1..=1024).into()
}

fn log_node_count() -> impl TypedValueParser<Value = usize> {
    PossibleValuesParser::new(["3", "5"]).try_map(|count| count.parse::<usize>())
}

impl Layout {
    /// Writes the cluster file into `dir`, and returns it as the nodes will read it.
    pub fn settle(&self, dir: &Path) -> anyhow::Result<Config> {
        let path = dir.join(CLUSTER_FILE);
        let earlier = path.exists().then(|| Config::load(&path)).transpose()?;
        let is_ours = |node: &Node| {
            node.address.starts_with("127.0.0.1:")
                && node.data_dir.as_ref().is_none_or(|it| *it == dir.join(&node.name))
        };
        ensure!(
            earlier.iter().flat_map(|config| &config.nodes).all(is_ours),
            "{} wasn't written by `up`, which would replace its nodes. Start them with `hopcheck \
             node`, or choose another --dir",
            path.display()
        );
        let logs: Vec<_> = earlier.iter().flat_map(|it| it.nodes_with(Role::Log)).collect();
        let is_made = |name: &str| (1..=logs.len()).any(|it| name == format!("{}{it}", Role::Log));
        if let Some(Node { name, .. }) = logs.iter().find(|node| !is_made(&node.name)) {
            bail!(
                "{} has the log node `{name}`, which `up` didn't make and would drop. Start its \
                 nodes with `hopcheck node`",
                path.display()
            );
        }
        self.keep_network(dir, earlier.is_some())?;
        let mut config = earlier.unwrap_or_else(|| {
            Config::new(format!("local-{:016x}", rand::random::<u64>()), NETWORK_FILE, Vec::new())
        });
        let had = |role| Some(config.nodes_with(role).count()).filter(|&count| count > 0);
        let log_nodes = had(Role::Log).or(self.log_nodes).unwrap_or(DEFAULT_LOG_NODES);
        ensure!(
            self.log_nodes.is_none_or(|wanted| wanted == log_nodes),
            "{} holds a cluster with {log_nodes} log nodes. Leave out --log-nodes to resume it",
            dir.display()
        );
        let gateways = self.gateways.or(had(Role::Gateway)).unwrap_or(DEFAULT_GATEWAYS);
        let verifiers = self.verifiers.or(had(Role::Verifier));
        let verifiers = verifiers.unwrap_or(DEFAULT_VERIFIERS.max(self.replicas.unwrap_or(0)));
        config.replicas = self.replicas.unwrap_or(config.replicas.min(verifiers));
        ensure!(
            config.replicas <= verifiers,
            "{} replicas need as many verifiers, but --verifiers is {verifiers}",
            config.replicas
        );
        // Relative paths let the folder be moved or copied.
        config.network = NETWORK_FILE.into();
        config.nodes = self.nodes([
            (Role::Gateway, gateways),
            (Role::Log, log_nodes),
            (Role::Verifier, verifiers),
        ])?;
        config.shards = self.shards.or(config.shards);
        let time = &mut config.time;
        time.clock_error_us = self.clock_error_us.unwrap_or(time.clock_error_us);
        time.max_wait_ms = self.max_wait_ms.unwrap_or(time.max_wait_ms);
        time.rewind_s = self.rewind_s.unwrap_or(time.rewind_s);
        replace_durably(&path, |draft| Ok(config.save(draft)?))?;
        Ok(Config::load(&path)?)
    }

    fn keep_network(&self, dir: &Path, resuming: bool) -> anyhow::Result<()> {
        let Some(given) = &self.network else {
            ensure!(resuming, "{} holds no cluster yet, so give --network", dir.display());
            return Ok(());
        };
        let (network, copy) = (json::read_network(given)?, dir.join(NETWORK_FILE));
        if resuming {
            ensure!(
                json::read_network(&copy)? == network,
                "{} holds a cluster that was started with another network than {}. Leave out \
                 --network to resume it, and use `hopcheck edit` to change its network",
                dir.display(),
                given.display()
            );
            return Ok(());
        }
        if copy.exists() {
            ensure!(
                json::read_network(&copy).is_ok_and(|it| it == network),
                "{} is another network, and would be lost; choose another --dir",
                copy.display()
            );
            return Ok(());
        }
        replace_durably(&copy, |draft| {
            Ok(fs::write(draft, format!("{}\n", Json(&network, &network)))?)
        })
    }

    fn nodes(&self, roles: [(Role, usize); 3]) -> anyhow::Result<Vec<Node>> {
        let mut ports = self.port..=u16::MAX;
        let mut address = || {
            let port = ports.next().context("the ports run past 65535; give a lower --port");
            port.map(|port| format!("127.0.0.1:{port}"))
        };
        let mut nodes = Vec::new();
        for (role, count) in roles {
            for number in 1..=count {
                let mut node = Node::new(format!("{role}{number}"), role, address()?);
                node.data_dir = (role == Role::Log).then(|| node.name.clone().into());
                nodes.push(node);
            }
        }
        for node in nodes.iter_mut().filter(|node| node.role != Role::Gateway) {
            node.http = Some(address()?);
        }
        Ok(nodes)
    }
}

/// The nodes' data is useless without the cluster's id, so a power cut mustn't tear these files.
pub fn replace_durably(
    path: &Path,
    write: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    hopcheck_net::replace_durably(path, write)
        .with_context(|| format!("can't write {}", path.display()))
}
