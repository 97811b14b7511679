//! `hopcheck log`: the state of the log nodes, replacing one, backups, and recovery.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use hopcheck_cluster::message::Request;
use hopcheck_log::{Admin, Choice, Condition, Holdings, LogStatus, StoppedNode};
use hopcheck_model::Position;
use hopcheck_net::{Config, Format, Node, Role};
use hopcheck_node::{Kept, Listed};
use serde_json::json;
use serde_json::value::RawValue;

use super::certs::ADMIN;
use crate::commands::block_on;
use crate::output::{Escaped, Exit, Printer, progress};

/// Look after the log nodes: their state, replacing one, backups and recovery
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Ask each log node what it holds, even while the cluster is down
    Status(Cluster),
    /// Make the running log's members those of the cluster file, to replace or add a node
    ///
    /// Edit the cluster file and start the new node first. It copies the log without a vote, and
    /// the voters change once it has caught up. Then stop any node that the file no longer lists.
    Members(Cluster),
    /// Finish an upgrade: have the cluster use this release's newest format
    ///
    /// Every node must be up, and run a release that knows the format. Afterwards none can go back to
    /// one that doesn't.
    RaiseFormat(Cluster),
    /// Copy everything acknowledged so far from the running log into a new folder
    Backup {
        #[command(flatten)]
        cluster: Cluster,
        /// The folder to make
        folder: PathBuf,
    },
    /// Start the log again from a backup
    ///
    /// Run it on one log node's machine, with that node stopped and its data folder empty. It
    /// writes the new log's id into the cluster file, which every machine must then get. The other
    /// log nodes copy the result. Everything acknowledged after the backup is lost.
    Restore {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        purpose: Purpose,
        /// A folder made by `hopcheck log backup`
        backup: PathBuf,
    },
    /// Start the log again from one node's disk, when too many others are lost
    ///
    /// Stop the node with the most complete log (see `hopcheck log status`), run this on its
    /// machine, and start it again. It writes the new log's id into the cluster file. The other log
    /// nodes set their own data aside and copy its, once their machines have that file.
    /// Changes that only the lost disks had are lost, even if they were acknowledged.
    Recover {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        purpose: Purpose,
    },
    /// List the changes that a restore, a recovery or a rollback lost, from a copy of the old log
    Lost {
        /// A log node's `log/set-aside`, or the `log` folder in a data folder that was moved away
        folder: PathBuf,
        /// The last position that was kept, as `hopcheck status` gives it
        #[arg(long, value_name = "POSITION")]
        after: u64,
    },
}

/// One is needed if the cluster's name or its log nodes' addresses aren't those of the backup,
/// or if a folder with webhooks is recovered at none of its log's addresses.
#[derive(clap::Args)]
#[group(multiple = false)]
struct Purpose {
    /// Make a copy for practice or tests, which never posts an alert. Give it a cluster file of its own
    #[arg(long)]
    drill: bool,
    /// Take the place of the cluster that the backup or folder is of, and post to its webhooks
    #[arg(long)]
    take_over: bool,
}

#[derive(clap::Args)]
struct Cluster {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "HOPCHECK_CONFIG")]
    config: PathBuf,
    /// With TLS, the administrator's or log node's credential to use from the `tls` folder
    #[arg(long = "as", value_name = "NAME", default_value = ADMIN)]
    holder: String,
}

#[derive(clap::Args)]
struct Source {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "HOPCHECK_CONFIG")]
    config: PathBuf,
    /// The stopped log node that all others are to copy
    #[arg(long)]
    name: String,
    /// Go on although these log nodes have, or may have, changes that would be lost
    ///
    /// The new log begins once all its nodes are up. It does without these, if they are a minority.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    give_up: Vec<String>,
}

const LOSS: &str = "changes, edits of the network, intents, waivers, where alerts go, and the gate's \
                    keys. Later positions will be given out again.";
const AFTERWARDS: &str = "Start it and all the other log nodes, and have each switch send its tables again \
                          with `resync` and the present `time_us`. If a gateway or a verifier has kept running, `hopcheck \
                          status` will then say how many positions were lost. `hopcheck log lost` \
                          lists them from a copy of the old log.";
const REVOCATIONS: &str = "Revocations are kept if any node still has them. If none may, run `hopcheck log \
                           status` where you ran `certs --revoke`, once the log has a leader.";

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        block_on(async {
            match self.action {
                Action::Status(cluster) => status(&cluster.admin()?, printer).await,
                Action::Members(cluster) => members(&cluster, printer).await,
                Action::RaiseFormat(cluster) => raise_format(&cluster, printer).await,
                Action::Backup { cluster, folder } => backup(&cluster, folder, printer).await,
                Action::Restore { source, purpose, backup } => {
                    source.restore(purpose, backup, printer).await
                }
                Action::Recover { source, purpose } => source.recover(purpose, printer).await,
                Action::Lost { folder, after } => lost(folder, Position(after), printer),
            }
        })
    }
}

impl Cluster {
    fn admin(&self) -> anyhow::Result<Admin> {
        Ok(Admin::new(&Config::load(&self.config)?, &self.holder)?)
    }
}

async fn status(admin: &Admin, printer: &mut Printer) -> anyhow::Result<()> {
    let statuses = admin.statuses().await;
    for (node, status) in &statuses {
        let name = &node.name;
        match status {
            Ok(status) => printer.either(
                &json!({"name": name, "status": status}),
                format!("{name}: {}", describe(name, status)),
            )?,
            Err(error) => printer.either(
                &json!({"name": name, "error": error}),
                format!("{name}: no answer at {}: {error}", node.address),
            )?,
        }
    }
    if admin.leaders(&statuses).await.is_empty() {
        printer.raise(Exit::Failure);
    }
    Ok(())
}

fn describe(name: &str, status: &LogStatus) -> String {
    let is_voter = status.members.iter().any(|member| member.name == name && member.voter);
    let role = match &status.leader {
        _ if status.waiting_for.is_some() => "waiting".into(),
        _ if !is_voter => "not a voter".into(),
        _ if !status.caught_up => "catching up".into(),
        Some(leader) if leader == name => "leader".into(),
        Some(leader) => format!("follows {leader}"),
        None => "knows of no leader".into(),
    };
    let disk = match status.condition {
        Condition::Blank => "; its disk was empty",
        Condition::Damaged => "; its disk was damaged",
        Condition::Chosen => "; chosen as the source of the log",
        Condition::RolledBack => "; its disk is marked as an old copy",
        Condition::Whole => "",
    };
    let troubles = status.disk_trouble.iter().chain(&status.waiting_for);
    let troubles: String = troubles.map(|trouble| format!("\n  {trouble}")).collect();
    let LogStatus { last_index, last_term, snapshot_index, .. } = status;
    format!(
        "{role}; last entry {last_index} of term {last_term}, snapshot at {snapshot_index}\
         {disk}{troubles}"
    )
}

async fn raise_format(cluster: &Cluster, printer: &mut Printer) -> anyhow::Result<()> {
    let (config, Format(format)) = (Config::load(&cluster.config)?, Format::NEWEST);
    let raised = hopcheck_node::order(&config, &cluster.holder, Request::RaiseFormat(format)).await;
    raised.with_context(|| format!("can't raise the format to {format}"))?;
    Ok(printer.either(&json!({"format": format}), format!("The cluster uses format {format}."))?)
}

async fn members(cluster: &Cluster, printer: &mut Printer) -> anyhow::Result<()> {
    let config = Config::load(&cluster.config)?;
    let spinner = progress::spinner("waiting for new log nodes to catch up");
    Admin::new(&config, &cluster.holder)?.set_members().await?;
    spinner.finish_and_clear();
    let names: Vec<_> = config.nodes_with(Role::Log).map(|node| node.name.as_str()).collect();
    let plain = format!("the log's voters are now {}", names.join(", "));
    Ok(printer.either(&json!({"voters": names}), plain)?)
}

async fn backup(cluster: &Cluster, folder: PathBuf, printer: &mut Printer) -> anyhow::Result<()> {
    let bar = progress::bar("copying the snapshot (MiB)", 0);
    let show = |done: u64, total: u64| {
        bar.set_length(total >> 20);
        bar.set_position(done >> 20);
    };
    let index = cluster.admin()?.backup(&folder, show).await?;
    bar.finish_and_clear();
    let plain = format!("backed up the log through entry {index} in {}", folder.display());
    Ok(printer.either(&json!({"path": folder, "last_index": index}), plain)?)
}

fn lost(folder: PathBuf, after: Position, printer: &mut Printer) -> anyhow::Result<()> {
    // On the same file system, the ledger's files are linked instead of copied.
    let scratch = tempfile::tempdir_in(&folder).or_else(|_| tempfile::tempdir())?;
    let mut count = 0;
    let Listed { after, doubt, waivers } =
        hopcheck_node::lost_lines(&folder, after, scratch.path(), |line| {
            count += 1;
            let line = RawValue::from_string(line)?;
            Ok(printer.either(&line, Escaped(line.get()))?)
        })?;
    if let Some(fork) = doubt {
        eprintln!(
            "note: this copy was itself restored or recovered. Unless the present log descends from \
             it, its steps after position {fork} are lost too"
        );
    }
    printer.text(format_args!("Steps after position {after}: {count}."))?;
    if !waivers.is_empty() {
        printer.text(format_args!("What they expected pages until it is waived:"))?;
    }
    for options in waivers {
        let quoted = options.iter().map(|it| format!("'{}'", it.replace('\'', r"'\''")));
        let options = Vec::from_iter(quoted).join(" ");
        let command =
            format!("hopcheck waive {options} --for=30days '--reason=a lost change expected it'");
        printer.text(Escaped(&command))?;
    }
    Ok(())
}

/// Why the backup may be of another cluster than the file's.
fn doubt_about(backup: &Path, config: &Config) -> anyhow::Result<Option<String>> {
    let (files, addresses) =
        (hopcheck_log::machine_files(backup), hopcheck_log::other_addresses(backup, config)?);
    let name = hopcheck_log::cluster_of(backup).or_else(|| hopcheck_node::cluster_named_in(&files));
    let origin = match (name, addresses) {
        (Some(name), _) if name != config.cluster => format!("the cluster {name:?}"),
        (_, Some(addresses)) => format!("log nodes at {}", addresses.join(", ")),
        (None, None) if hopcheck_node::has_webhooks(&files) => {
            return Ok(Some("the backup has webhooks, and is too old to name its cluster".into()));
        }
        _ => return Ok(None),
    };
    Ok(Some(format!("the backup is of {origin}, unlike the cluster file")))
}

impl Purpose {
    fn require(&self, doubt: &str) -> anyhow::Result<()> {
        ensure!(
            self.drill || self.take_over,
            "nothing was changed, because {doubt}. Give --drill for a copy that never posts an \
             alert, or --take-over if this cluster replaces that one"
        );
        Ok(())
    }

    fn choice(&self, gone: Vec<String>) -> Choice {
        let is_drill = (self.drill || self.take_over).then_some(self.drill);
        Choice { gone, is_drill, first: is_drill.map(hopcheck_node::drill_mark) }
    }
}

impl Source {
    async fn restore(
        self,
        purpose: Purpose,
        backup: PathBuf,
        printer: &mut Printer,
    ) -> anyhow::Result<()> {
        let config = Config::load(&self.config)?;
        hopcheck_node::check_format_of(&hopcheck_log::machine_files(&backup))
            .context("nothing was changed, because the backup needs a later release")?;
        doubt_about(&backup, &config)?.iter().try_for_each(|doubt| purpose.require(doubt))?;
        let (mut node, gone) = self.open_unless_outdone(false).await?;
        let spinner = progress::spinner("checking and copying the backup");
        let index = node.restore(&backup, purpose.choice(gone))?;
        spinner.finish_and_clear();
        self.report(&node, index, "Everything acknowledged since the backup is lost", printer)
    }

    async fn recover(self, purpose: Purpose, printer: &mut Printer) -> anyhow::Result<()> {
        let (mut node, gone) = self.open_unless_outdone(true).await?;
        let config = Config::load(&self.config)?;
        if node.is_elsewhere() && hopcheck_node::kept_by(&config, &self.name, &node)?.has_webhooks {
            purpose.require("this folder's log had none of the cluster file's addresses")?;
        }
        let index = node.recover(purpose.choice(gone))?.last_index;
        self.report(&node, index, "Anything later that only other nodes had is lost", printer)
    }

    /// Refuses while another node has more, or with `needs_all` can't be asked, unless given up.
    /// Also returns the nodes that the new log needn't wait for.
    async fn open_unless_outdone(
        &self,
        needs_all: bool,
    ) -> anyhow::Result<(StoppedNode, Vec<String>)> {
        let config = Config::load(&self.config)?;
        let node = StoppedNode::open(&config, &self.name)?;
        let admin = Admin::new(&config, &self.name)?;
        let statuses = admin.statuses().await;
        if let Some(Node { name: leader, .. }) = admin.leaders(&statuses).await.first() {
            bail!(
                "the log is running, led by {leader}; start `{}` to have it catch up, or stop the \
                 log nodes to replace their log",
                self.name
            );
        }
        let is_kept = |name: &String| *name != self.name && !self.give_up.contains(name);
        // It can do without a minority only, and those that answer can be waited for.
        let given_up = Vec::from_iter(
            statuses.iter().filter(|(it, _)| it.name != self.name && !is_kept(&it.name)),
        );
        let are_few = 2 * given_up.len() < statuses.len();
        let gone = given_up.into_iter().filter(|(_, status)| are_few || status.is_err());
        let gone = gone.map(|(it, _)| it.name.clone()).collect();
        let (mut objections, mut voters) = (String::new(), BTreeSet::from_iter(node.voters()));
        for (Node { name, .. }, status) in statuses {
            let objection = match status {
                Ok(LogStatus { history, last_term, last_index, members, .. }) if last_index > 0 => {
                    match history.filter(|it| !node.can_compare_with(*it)) {
                        Some(other) => Some(format!("holds another log, {other}")),
                        None => {
                            // That peer may not have heard that a new one's vote is committed.
                            voters.extend(members.into_iter().map(|it| it.name));
                            let has_more =
                                Some(Holdings { last_term, last_index }) > node.holdings();
                            has_more.then(|| "has a more complete log".into())
                        }
                    }
                }
                Err(error) if needs_all => Some(format!("may have a more complete log: {error}")),
                _ => None,
            };
            if let Some(objection) = objection.filter(|_| is_kept(&name)) {
                objections += &format!("\n  {name} {objection}");
            }
        }
        // These aren't asked: if the folder is a copy, their addresses are the original's.
        let is_unlisted = |name: &String| config.nodes_with(Role::Log).all(|it| it.name != *name);
        for name in voters.iter().filter(|name| needs_all && is_kept(name) && is_unlisted(name)) {
            objections += &format!(
                "\n  {name} votes in this log, or is being added, and may have more, but the \
                 cluster file lacks it; use the current file"
            );
        }
        ensure!(
            objections.is_empty(),
            "nothing was changed, because{objections}\nStart those nodes and recover from the one \
             with the most, or name them in --give-up."
        );
        Ok((node, gone))
    }

    fn report(
        &self,
        node: &StoppedNode,
        index: u64,
        lost: &str,
        printer: &mut Printer,
    ) -> anyhow::Result<()> {
        let id = node.history().context("the new log has no id")?.id();
        let (file, line) = (self.config.display(), id.line());
        let written = Config::write_log_id(&self.config, id);
        let copying = match &written {
            Ok(()) => format!("{file} now has `{line}`. Copy it to every machine"),
            Err(error) => format!(
                "{file} can't be written: {error}. On every machine, put `{line}` at the top of the \
                 cluster file, in place of any other `log_id`"
            ),
        };
        // A generation is the next whole second, which no later restore may share.
        std::thread::sleep(
            Duration::from_secs(1)
                - Duration::from_nanos(UNIX_EPOCH.elapsed()?.subsec_nanos().into()),
        );
        let (name, config) = (&self.name, Config::load(&self.config)?);
        let done = format!("`{name}` is now the source of the log");
        let Kept { position, unix_us, .. } = hopcheck_node::kept_by(&config, name, node)
            .with_context(|| format!("{done}, but that can't be read"))?;
        let time = unix_us.map(|us| UNIX_EPOCH + Duration::from_micros(us));
        let time = time.map(|it| humantime::format_rfc3339_seconds(it).to_string());
        let when = time.as_ref().map(|it| format!(", logged at {it}")).unwrap_or_default();
        let json = json!({
            "name": name, "last_index": index, "kept_through": position, "kept_time": time,
            "log_id": id.to_string(), "is_in_file": written.is_ok(),
        });
        let plain = format!(
            "{done}, through position {position}{when}.\n{lost}: {LOSS}\n{copying}: nodes wait \
             until they have it.\n{AFTERWARDS}"
        );
        printer.either(&json, plain)?;
        Ok(config.tls.iter().try_for_each(|_| printer.text(REVOCATIONS))?)
    }
}
