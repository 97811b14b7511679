//! The cluster file: one TOML file that every node of a cluster is started from.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};

use crate::{NamedLog, SignOnSettings};

/// A cluster's nodes and settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Tells this cluster from every other. Peers and data folders with another id are refused.
    pub cluster: String,
    /// The log that the last restore or recovery began. Nodes take part in no other.
    #[serde(default, skip_serializing_if = "NamedLog::is_unset")]
    pub log_id: NamedLog,
    /// The network that the cluster starts with.
    pub network: PathBuf,
    /// How many copies of each shard the verifiers run.
    #[serde(default = "default_replicas")]
    pub replicas: usize,
    /// How many ranges the addresses are first cut into. By default the leader chooses.
    #[serde(default)]
    pub shards: Option<usize>,
    /// With this many changes held, their senders are slowed.
    #[serde(default = "default_held_changes")]
    pub held_changes: NonZeroUsize,
    /// The folder made by `hopcheck certs`. Without it, nodes listen on loopback only.
    #[serde(default)]
    pub tls: Option<PathBuf>,
    /// `host:port` of a load balancer in front of the gateways.
    #[serde(default)]
    pub service: Option<String>,
    /// Lets people in by their tokens. It needs `tls`.
    #[serde(default)]
    pub sign_on: Option<SignOnSettings>,
    #[serde(default)]
    pub time: TimeSettings,
    #[serde(default)]
    pub retention: Retention,
    #[serde(default)]
    pub log: LogSettings,
    pub nodes: Vec<Node>,
}

fn default_replicas() -> usize {
    2
}

fn default_held_changes() -> NonZeroUsize {
    NonZeroUsize::new(2_000_000).expect("it isn't 0")
}

/// How timed changes are put in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TimeSettings {
    /// How far a switch's clock may be from true time.
    pub clock_error_us: u64,
    /// How long a change waits for the progress reports of other switches.
    pub max_wait_ms: u64,
    /// How far back a late report makes the cluster judge the past again.
    pub rewind_s: u64,
}

impl Default for TimeSettings {
    fn default() -> Self {
        Self { clock_error_us: 1000, max_wait_ms: 50, rewind_s: 60 }
    }
}

/// How long changes, verdicts and cuts can be had again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// Keep at least this many changes, however old.
    pub changes: u64,
    /// Keep at least this much history, however many changes it has.
    pub hours: u64,
    /// Drop the oldest history past this size, whatever the other two say.
    pub max_mib: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { changes: 50_000_000, hours: 24, max_mib: 16 * 1024 }
    }
}

/// How the log's nodes watch each other and bound their files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    /// How long a silent leader is waited for. Keep it above four round trips between log nodes.
    pub election_timeout_ms: u64,
    /// Take a snapshot, and drop older entries, each time the log has grown by this much.
    pub snapshot_after_kib: u64,
    /// How long a node rests between two checks of all its files.
    pub scrub_every_s: u64,
}

impl Default for LogSettings {
    fn default() -> Self {
        Self { election_timeout_ms: 120, snapshot_after_kib: 128 << 10, scrub_every_s: 86_400 }
    }
}

/// One process of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// `host:port`, where others reach the node. For a gateway, this is the public API.
    pub address: String,
    /// `host:port` to listen on, where that differs from `address`, as in a container.
    #[serde(default)]
    pub listen: Option<String>,
    /// A log node's own folder. The other roles keep nothing on disk.
    #[serde(default)]
    pub data_dir: Option<PathBuf>,
    /// Where the node runs, for keeping replicas apart. By default, the host of `address`.
    #[serde(default)]
    pub machine: Option<String>,
    /// How many threads do the node's main work. By default it goes by the machine's cores.
    #[serde(default)]
    pub threads: Option<usize>,
    /// `host:port` for the metrics and health checks of a log node or a verifier.
    #[serde(default)]
    pub http: Option<String>,
}

impl Node {
    /// Where it runs.
    pub fn machine(&self) -> &str {
        let host = self.address.rsplit_once(':').map_or(self.address.as_str(), |(host, _)| host);
        self.machine.as_deref().unwrap_or(host)
    }

    pub fn new(name: impl Into<String>, role: Role, address: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            role,
            address: address.into(),
            listen: None,
            data_dir: None,
            machine: None,
            threads: None,
            http: None,
        }
    }
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Verifier,
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::Log => "log",
            Role::Verifier => "verifier",
            Role::Gateway => "gateway",
        })
    }
}

/// Why a cluster file can't be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
    #[error("the cluster has no node named `{name}`; it has {known}")]
    UnknownNode { name: String, known: String },
}

impl Config {
    /// A cluster with default settings and no TLS.
    pub fn new(cluster: impl Into<String>, network: impl Into<PathBuf>, nodes: Vec<Node>) -> Self {
        Self {
            cluster: cluster.into(),
            log_id: NamedLog::default(),
            network: network.into(),
            replicas: default_replicas(),
            shards: None,
            held_changes: default_held_changes(),
            tls: None,
            service: None,
            sign_on: None,
            time: TimeSettings::default(),
            retention: Retention::default(),
            log: LogSettings::default(),
            nodes,
        }
    }

    /// Reads and checks a cluster file. Relative paths in it count from the file's own folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let invalid = |problem| ConfigError::Invalid { path: path.into(), problem };
        let text = fs::read_to_string(path)
            .map_err(|error| ConfigError::Io { path: path.into(), error })?;
        let mut config = Self::parse(&text).map_err(invalid)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let data_dirs = config.nodes.iter_mut().filter_map(|node| node.data_dir.as_mut());
        let authority = config.sign_on.iter_mut().flat_map(|it| &mut it.issuer_authority);
        for path in data_dirs.chain(authority).chain(&mut config.tls).chain([&mut config.network]) {
            *path = folder.join(&*path);
        }
        Ok(config)
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        config.check().map(|()| config)
    }

    /// Checks the settings and writes them as a cluster file.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let invalid = |problem| ConfigError::Invalid { path: path.into(), problem };
        self.check().map_err(invalid)?;
        let text = toml::to_string(self).map_err(|e| invalid(e.to_string()))?;
        fs::write(path, text).map_err(|error| ConfigError::Io { path: path.into(), error })
    }

    pub fn node(&self, name: &str) -> Result<&Node, ConfigError> {
        self.nodes.iter().find(|node| node.name == name).ok_or_else(|| {
            let names: Vec<_> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            ConfigError::UnknownNode { name: name.into(), known: names.join(", ") }
        })
    }

    /// The nodes of one role, in file order.
    pub fn nodes_with(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Where people find the console.
    pub fn console_url(&self) -> Option<String> {
        let first_gateway = || self.nodes_with(Role::Gateway).next().map(|it| &it.address);
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Some(format!("{scheme}://{}/", self.service.as_ref().or_else(first_gateway)?))
    }

    /// Says what is wrong with the settings, if anything.
    pub fn check(&self) -> Result<(), String> {
        check_name("`cluster`", &self.cluster)?;
        if self.service.as_deref().is_some_and(|it| !is_host_and_port(it) || it.contains('/')) {
            return Err("`service` must be written as host:port".into());
        }
        if let Some(sign_on) = &self.sign_on {
            sign_on.check()?;
            if self.tls.is_none() {
                return Err(
                    "`[sign_on]` needs TLS; add `tls = \"tls\"`, and run `hopcheck certs`".into()
                );
            }
        }
        if self.replicas == 0 {
            return Err("`replicas` must be 1 or more".into());
        }
        if self.shards == Some(0) || self.nodes.iter().any(|node| node.threads == Some(0)) {
            return Err("`shards` and `threads` must be 1 or more".into());
        }
        if !(30..=60_000).contains(&self.log.election_timeout_ms) {
            return Err("`log.election_timeout_ms` must be from 30 to 60000".into());
        }
        if !(1..=1 << 24).contains(&self.log.snapshot_after_kib) {
            return Err("`log.snapshot_after_kib` must be from 1 to 16777216".into());
        }
        if !(1..=366 * 86_400).contains(&self.log.scrub_every_s) {
            return Err("`log.scrub_every_s` must be from 1 to 31622400, which is a year".into());
        }
        if self.nodes_with(Role::Log).next().is_none() {
            return Err("no node has the role `log`; a cluster normally has three".into());
        }
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for Node { name, role, address, listen, data_dir, http, .. } in &self.nodes {
            check_name("a node's `name`", name)?;
            if !names.insert(name) {
                return Err(format!("two nodes are named `{name}`"));
            }
            if !addresses.insert(address) {
                return Err(format!("two nodes have the address {address}"));
            }
            if let Some(bad) =
                listen.iter().chain(http).chain([address]).find(|text| !is_host_and_port(text))
            {
                return Err(format!("node `{name}`: write `{bad}` as host:port"));
            }
            if *role == Role::Log && data_dir.is_none() {
                return Err(format!("node `{name}` has the role `log`, so it needs a `data_dir`"));
            }
        }
        Ok(())
    }
}

fn is_host_and_port(text: &str) -> bool {
    text.rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// Names end up in file names and certificates, so they keep to characters that are safe in both.
pub fn check_name(what: &str, name: &str) -> Result<(), String> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    if (1..=64).contains(&name.len()) && name.chars().all(allowed) && !name.starts_with('.') {
        return Ok(());
    }
    Err(format!(
        "{what} must be 1 to 64 letters, digits, `-`, `_` or `.` (not first), but is `{name}`"
    ))
}
