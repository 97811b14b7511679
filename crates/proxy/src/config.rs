//! The proxy's file: which switches it stands in front of, and how.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hopcheck_model::Name;
use serde::Deserialize;

use crate::mapping::Mapping;

/// The network's names, by the switch's own. What isn't listed has the same in both.
pub(crate) type Aliases = Arc<BTreeMap<String, Name>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The proxy runs the switches itself, for a trial.
    #[serde(skip)]
    pub is_simulated: bool,
    pub(crate) listen: Option<SocketAddr>,
    #[serde(default)]
    pub(crate) mode: Mode,
    #[serde(default)]
    pub(crate) unknown: OnUnknown,
    deadline_ms: Option<u32>,
    late_write_ms: Option<u32>,
    /// The folder that notes which switches have a saved pipeline.
    #[serde(default)]
    pub(crate) data: PathBuf,
    #[serde(rename = "mapping")]
    mapping_file: Option<PathBuf>,
    #[serde(skip)]
    pub(crate) mapping: Mapping,
    #[serde(default)]
    pub(crate) vrfs: Aliases,
    /// These two keep strangers from writing to the switches. They are off only since they need the
    /// operator's certificates: set them beyond loopback. See journal/proxy.md.
    pub(crate) controller_tls: Option<TlsFiles>,
    pub(crate) switch_tls: Option<TlsFiles>,
    pub(crate) gnmi_login: Option<Login>,
    gnmi_delay_ms: Option<NonZeroU16>,
    /// Network instances, interfaces and features that the operator says alter no path.
    #[serde(default)]
    pub(crate) gnmi_ignored: Arc<BTreeSet<Name>>,
    pub(crate) switches: Vec<SwitchConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SwitchConfig {
    pub name: Name,
    /// Its P4Runtime server. Without one, its tables are followed by gNMI.
    pub address: Option<String>,
    pub device_id: Option<u64>,
    pub gnmi: Option<String>,
    pub listen: Option<SocketAddr>,
    pub mode: Option<Mode>,
    #[serde(default)]
    pub ports: Aliases,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Mode {
    /// Forward each write, and then report it.
    #[default]
    Observe,
    /// Forward only what the gate has passed, once it is clear. That keeps faults off the network. It is
    /// off since writes then fail while the cluster is down: turn it on once observing shows no false
    /// alarms. See journal/proxy.md.
    Enforce,
}

/// What `enforce` does with a write that gets no firm verdict in time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OnUnknown {
    #[default]
    Reject,
    /// Repairs then get through an outage, but so does a loop. Choose it where a write that is
    /// stopped costs more than one that is unchecked. See journal/proxy.md.
    Forward,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Login {
    pub username: String,
    pub password_file: PathBuf,
}

/// In PEM. The other end must have a certificate from the authority.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Config {
    /// The paths in it count from its own folder.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self =
            toml::from_str(&read_text(path)?).with_context(|| path.display().to_string())?;
        let folder = path.parent().unwrap_or(path);
        config.data = match config.data.as_os_str().is_empty() {
            true => path.with_extension("data"),
            false => folder.join(&config.data),
        };
        for tls in [&mut config.controller_tls, &mut config.switch_tls].into_iter().flatten() {
            for file in [&mut tls.authority, &mut tls.certificate, &mut tls.key] {
                *file = folder.join(&file);
            }
        }
        if let Some(login) = &mut config.gnmi_login {
            anyhow::ensure!(
                config.switch_tls.is_some(),
                "`gnmi_login` needs `switch_tls`, to hide the password"
            );
            login.password_file = folder.join(&login.password_file);
        }
        config.mapping = match &config.mapping_file {
            Some(file) => Mapping::parse(&read_text(&folder.join(file))?)
                .with_context(|| file.display().to_string())?,
            None => Mapping::sai(),
        };
        let mut names = foldhash::HashSet::default();
        if let Some(twice) = config.switches.iter().find(|it| !names.insert(it.name.clone())) {
            anyhow::bail!("{} lists the switch {:?} twice", path.display(), twice.name);
        }
        Ok(config)
    }

    pub(crate) fn deadline(&self) -> Duration {
        Duration::from_millis(self.deadline_ms.unwrap_or(5000).into())
    }

    /// How long after a change a switch's notification may come.
    pub(crate) fn gnmi_delay(&self) -> Duration {
        Duration::from_millis(self.gnmi_delay_ms.map_or(1000, NonZeroU16::get).into())
    }

    /// Such a switch is stale by up to this and the delay. SR Linux takes 60 calls a minute, of all its clients.
    pub(crate) fn gnmi_probe_pause(&self) -> Duration {
        Duration::from_millis(1250).max(self.gnmi_delay() / 2)
    }

    /// How long a switch may go on with a write after its connection has broken.
    pub(crate) fn late_write(&self) -> Duration {
        Duration::from_millis(self.late_write_ms.unwrap_or(10_000).into())
    }
}

pub(crate) fn read_text(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))
}
