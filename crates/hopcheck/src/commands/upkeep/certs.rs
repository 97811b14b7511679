//! `hopcheck certs`: the cluster's authority, and credentials for its nodes and clients.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use hopcheck_client::{Client, Target};
use hopcheck_model::{Network, fits_pattern};
use hopcheck_net::{Access, Authority, Config, Role, edit_durably};
use serde_json::json;

use crate::commands::block_on;
use crate::output::Printer;

/// The credential that `hopcheck log` uses unless told otherwise.
pub const ADMIN: &str = "admin";
const ASK_WITHIN: Duration = Duration::from_secs(10);

/// Make the certificates that let a cluster listen beyond loopback
///
/// Without --client, this makes whatever is missing of the cluster's authority, a credential for
/// each node, and one for an administrator. If the cluster file names no `tls` folder, it gets a
/// line that does. Nothing is overwritten: to renew a credential, delete it first.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "HOPCHECK_CONFIG")]
    config: PathBuf,
    /// Make a credential for one client, in NAME.pem
    #[arg(long, value_name = "NAME", requires = "access")]
    client: Option<String>,
    /// The client may read, and make dry runs, but record nothing
    #[arg(long, group = "access", requires = "client")]
    read_only: bool,
    /// The client may also record changes of these switches; `*` matches any text
    #[arg(
        long,
        value_name = "NAMES",
        value_delimiter = ',',
        group = "access",
        requires = "client"
    )]
    switches: Option<Vec<String>>,
    /// With --switches, its changes may have an `expect` with no `match`, or a very broad one
    // Off, since that takes any change through the gate and keeps it from paging. Turn it on for a client
    // whose intended faults are that broad. See journal/credentials.md.
    #[arg(long, requires = "switches")]
    expect_anything: bool,
    /// With --switches, it can't read the rules of other switches
    // Off, since `trace`, `diff`, `plan` and `export` then fail. Turn it on for a credential that is
    // kept on a router. See journal/access-by-role.md.
    #[arg(long, requires = "switches")]
    own_rules_only: bool,
    /// The client may read, and also waive, vouch and open maintenance windows
    #[arg(long, group = "access", requires = "client")]
    on_call: bool,
    /// The client may do everything
    #[arg(long, group = "access", requires = "client")]
    admin: bool,
    /// How many days a client's credential works for
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3650))]
    days: u32,
    /// Have the running cluster refuse every credential made so far for this client or node
    #[arg(long, value_name = "NAME", conflicts_with = "client")]
    revoke: Option<String>,
    /// With --revoke, the administrator's credential to use from the `tls` folder
    #[arg(long = "as", value_name = "NAME", default_value = ADMIN, requires = "revoke")]
    holder: String,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let config = Config::load(&self.config)?;
        if let Some(name) = &self.revoke {
            block_on(super::revoke::revoke(&config, &self.holder, name))?;
            return Ok(printer.either(&json!({"revoked": name}), format!("revoked {name}"))?);
        }
        let life = Duration::from_secs(u64::from(self.days) * 86_400);
        let folder = config.tls.clone().unwrap_or_else(|| self.config.with_file_name("tls"));
        let authority = Authority::open(&folder, &config.cluster)?;
        let mut made = |name: &str, path: PathBuf| {
            printer.either(&json!({"name": name, "path": path}), format!("made {}", path.display()))
        };

        if let Some(name) = &self.client {
            ensure!(config.node(name).is_err(), "`{name}` is the name of a node; choose another");
            self.switches.iter().try_for_each(|it| check_switches(it, &config, &folder))?;
            let access = match self.switches {
                Some(switches) if self.expect_anything => Access::ExpectAnything(switches),
                Some(switches) => Access::Switches(switches),
                None if self.admin => Access::Admin,
                None if self.on_call => Access::OnCall(Access::ReadOnly.into()),
                None => Access::ReadOnly,
            };
            let access =
                if self.own_rules_only { Access::OwnRulesOnly(access.into()) } else { access };
            made(name, authority.issue_to_client(name, &access, life)?)?;
            return Ok(());
        }
        for node in config.nodes.iter().filter(|node| !authority.path_of(&node.name).exists()) {
            made(&node.name, authority.issue_to_node(node, config.service.as_deref())?)?;
        }
        if !authority.path_of(ADMIN).exists() {
            made(ADMIN, authority.issue_to_client(ADMIN, &Access::Admin, life)?)?;
        }
        if config.tls.is_none() {
            turn_on_tls(&self.config).with_context(|| self.config.display().to_string())?;
            printer.text(format!("added `tls = \"tls\"` to {}", self.config.display()))?;
        }
        printer.text(format!(
            "Each node needs only its own NAME.pem. Keep {} off the nodes.",
            folder.join("authority.key").display()
        ))?;
        Ok(())
    }
}

/// The network's file lacks the switches that edits have added, so the cluster is asked for the rest.
fn check_switches(patterns: &[String], config: &Config, folder: &Path) -> anyhow::Result<()> {
    let mut unknown = Vec::from_iter(patterns);
    let strike = |unknown: &mut Vec<&String>, network: &Network| {
        unknown.retain(|it| !network.switches().any(|(_, switch)| fits_pattern(it, &switch.name)));
    };
    if let Ok(network) = hopcheck_model::json::read_network(&config.network) {
        strike(&mut unknown, &network);
    }
    let Some(first) = unknown.first() else { return Ok(()) };
    let network = block_on(running_network(config, folder)).with_context(|| {
        let file = config.network.display();
        format!(
            "no switch in {file} matches {first:?}, and the cluster can't be asked for newer ones"
        )
    })?;
    strike(&mut unknown, &network);
    let Some(first) = unknown.first() else { return Ok(()) };
    anyhow::bail!("no switch matches {first:?}; check its name, or add it to the network first")
}

async fn running_network(config: &Config, folder: &Path) -> anyhow::Result<Network> {
    let gateways = Vec::from_iter(config.nodes_with(Role::Gateway).map(|it| it.address.as_str()));
    let credential = folder.join(format!("{ADMIN}.pem"));
    let client = Client::new(&Target::new(&gateways.join(","))?.with_credential(&credential)?);
    let text = tokio::time::timeout(ASK_WITHIN, client.network()).await??;
    Ok(hopcheck_model::json::parse_network(text.as_bytes())?)
}

/// The line goes first, where it is outside every table, and the rest stays as it was written.
fn turn_on_tls(config: &Path) -> io::Result<()> {
    let edit = |text: &str| format!("tls = \"tls\"\n{}", text.trim_start_matches('\u{feff}'));
    match edit_durably(config, |text| Ok(edit(text))) {
        // A mount point, or another user's file, can't be replaced.
        Err(error)
            if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::PermissionDenied) =>
        {
            lengthen_in_place(config, &edit(&fs::read_to_string(config)?))
        }
        edited => edited,
    }
}

/// Blank lines take the room first, so that a full disk spoils nothing.
fn lengthen_in_place(path: &Path, text: &str) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let length = file.metadata()?.len();
    file.write_all_at(&vec![b'\n'; text.len().saturating_sub(length as usize)], length)?;
    file.sync_all()?;
    file.write_all_at(text.as_bytes(), 0)?;
    file.sync_all()
}
