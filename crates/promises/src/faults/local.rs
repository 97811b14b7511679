//! A cluster on loopback. `hopcheck up` makes its folder, and each node is then run by its command
//! in `nodes.json`, behind the proxy.

use super::proxy::Proxy;
use crate::clients::{HELD_CHANGES, PATIENCE, Stage};
use crate::record::Event;
use anyhow::{Context, bail, ensure};
use hopcheck_net::{Config, Role};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use serde::Deserialize;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

/// Log nodes and verifiers listen this far above the ports that `up` gave them, which the proxy takes.
const BEHIND: u16 = 24;
pub const FIRST_SHARDS: usize = 3;

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub address: String,
    data_dir: Option<PathBuf>,
    pub command: Vec<String>,
    log: PathBuf,
    #[serde(skip)]
    child: Option<Child>,
}

/// Dropping it kills the nodes.
pub struct Local {
    pub nodes: Vec<Node>,
    pub proxy: Proxy,
    hopcheck: PathBuf,
    config: PathBuf,
}

impl Local {
    pub async fn start(
        hopcheck: &Path,
        dir: &Path,
        port: u16,
        log_nodes: u8,
    ) -> anyhow::Result<Local> {
        let folder =
            make_folder(hopcheck, dir, port, log_nodes).await.context("`hopcheck up` failed")?;
        let nodes: Vec<Node> = serde_json::from_slice(&fs::read(folder.join("nodes.json"))?)?;
        let mut proxy = Proxy::new(nodes.iter().map(|node| node.name.clone()).collect());
        let path = folder.join("cluster.toml");
        let mut config = Config::load(&path)?;
        for (node, port) in config.nodes.iter_mut().zip(port + BEHIND..) {
            // Clients send datagrams only to a gateway whose own port is the one that they dialled.
            let is_gateway = node.role == Role::Gateway;
            let behind = node.listen.insert(match is_gateway {
                true => node.address.replace("127.0.0.1:", "127.0.0.2:"),
                false => format!("127.0.0.1:{port}"),
            });
            if is_gateway {
                proxy.front_datagrams(&node.name, &node.address, behind).await?;
            }
            proxy.front(&node.name, &node.address, behind).await?;
            node.threads = Some(2);
        }
        // Snapshots are then taken and sent all the time.
        config.log.snapshot_after_kib = 256;
        // No outage on a slow machine is then long enough to excuse a missed fault.
        config.time.rewind_s = 5 * PATIENCE.as_secs();
        config.shards = Some(FIRST_SHARDS);
        config.held_changes = HELD_CHANGES.try_into()?;
        config.save(&path)?;
        let mut local = Local { nodes, proxy, hopcheck: hopcheck.into(), config: path };
        local.start_the_dead()?;
        Ok(local)
    }

    pub fn server(&self) -> String {
        let gateways = self.nodes.iter().filter(|node| node.role == Role::Gateway);
        gateways.map(|node| node.address.as_str()).collect::<Vec<_>>().join(",")
    }

    pub fn with_role(&self, role: Role) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].role == role).collect()
    }

    pub fn start_the_dead(&mut self) -> anyhow::Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.child.is_none()) {
            let log = File::options().append(true).open(&node.log)?;
            let mut command = Command::new(&node.command[0]);
            command.args(&node.command[1..]).stdout(log.try_clone()?).stderr(log);
            node.child = Some(command.stdin(Stdio::null()).kill_on_drop(true).spawn()?);
        }
        Ok(())
    }

    pub fn signal(&self, node: usize, signal: Signal) -> anyhow::Result<()> {
        self.nodes[node].child.iter().try_for_each(|child| send(child, signal))
    }

    /// A process runs on for a moment after the signal, so this waits until all its threads stand.
    pub async fn pause(&self, node: usize) -> anyhow::Result<()> {
        let child = self.nodes[node].child.as_ref().context("the node isn't running")?;
        send(child, Signal::SIGSTOP)?;
        loop {
            match waitpid(pid_of(child)?, Some(WaitPidFlag::WUNTRACED | WaitPidFlag::WNOHANG))? {
                WaitStatus::StillAlive => sleep(Duration::from_millis(1)).await,
                WaitStatus::Stopped(..) => return Ok(()),
                other => bail!("{} stopped by itself: {other:?}", self.nodes[node].name),
            }
        }
    }

    /// Signals these nodes all at once, and waits until they are gone.
    pub async fn end(
        &mut self,
        nodes: &[usize],
        signal: Signal,
        stage: &Stage,
    ) -> anyhow::Result<()> {
        self.note_deaths(stage);
        nodes.iter().try_for_each(|&node| self.signal(node, signal))?;
        for &node in nodes {
            if let Some(mut child) = self.nodes[node].child.take() {
                timeout(PATIENCE, child.wait()).await.context("a node doesn't stop")??;
            }
        }
        Ok(())
    }

    pub async fn restart_all(&mut self, stage: &Stage) -> anyhow::Result<()> {
        self.end(&Vec::from_iter(0..self.nodes.len()), Signal::SIGKILL, stage).await?;
        self.start_the_dead()
    }

    pub async fn stop(mut self, stage: &Stage) {
        self.note_deaths(stage);
        for (what, count) in self.proxy.counts() {
            stage.note(Event::Relayed(what.into(), count));
        }
        for child in self.nodes.iter_mut().filter_map(|node| node.child.as_mut()) {
            _ = child.kill().await;
        }
    }

    /// No fault here gives a node a reason to stop by itself.
    pub fn note_deaths(&mut self, stage: &Stage) {
        for node in &mut self.nodes {
            if let Some(Ok(Some(status))) = node.child.as_mut().map(Child::try_wait) {
                let log = fs::read_to_string(&node.log).unwrap_or_default();
                let last: Vec<&str> = log.lines().rev().take(4).collect();
                stage.note(Event::Trouble(format!("{} stopped ({status}): {last:?}", node.name)));
                node.child = None;
            }
        }
    }

    /// Copies a log node's folder. If the node runs, files change and vanish meanwhile.
    pub fn keep_disk(&self, node: usize) -> anyhow::Result<()> {
        let disk = self.disk(node)?;
        let old = disk.with_extension("old");
        if old.exists() {
            fs::remove_dir_all(&old)?;
        }
        let mut copy = std::process::Command::new("cp");
        copy.arg("-R").args([disk, &old]).stderr(Stdio::null()).status()?;
        ensure!(old.exists(), "can't copy {}", disk.display());
        Ok(())
    }

    /// Gives a log node that isn't running the copy that was kept, or an empty folder.
    pub fn swap_disk(&self, node: usize, for_the_copy: bool) -> anyhow::Result<()> {
        let disk = self.disk(node)?;
        fs::remove_dir_all(disk)?;
        match for_the_copy {
            true => Ok(fs::rename(disk.with_extension("old"), disk)?),
            false => Ok(fs::create_dir(disk)?),
        }
    }

    fn disk(&self, node: usize) -> anyhow::Result<&Path> {
        self.nodes[node].data_dir.as_deref().context("a log node has no data_dir")
    }

    /// Holds from each log node's next start.
    pub fn ask_for_shards(&self, count: usize) -> anyhow::Result<()> {
        let config = Config { shards: Some(count), ..Config::load(&self.config)? };
        Ok(config.save(&self.config)?)
    }

    /// Says whether the cluster has taken up that program's newest format.
    pub async fn raise_format(&self, program: &Path) -> anyhow::Result<bool> {
        Ok(self.log_command(program, &["raise-format"]).await?.status.success())
    }

    /// Fails unless `old` turns down a backup that `new` takes now, for its format.
    pub async fn restore_too_late(&self, old: &Path, new: &Path) -> anyhow::Result<()> {
        let backup = self.config.with_file_name("backup").display().to_string();
        self.log_command(new, &["backup", &backup]).await?;
        let restore = self.log_command(old, &["restore", "--name", "log1", &backup]).await?;
        let said = String::from_utf8_lossy(&restore.stderr);
        ensure!(said.contains("needs a later release"), "the old release's restore says: {said}");
        Ok(())
    }

    async fn log_command(&self, program: &Path, args: &[&str]) -> anyhow::Result<Output> {
        let mut command = Command::new(program);
        command.arg("log").args(args).arg("--config").arg(&self.config).kill_on_drop(true);
        Ok(timeout(PATIENCE, command.output()).await??)
    }

    /// Waits until a node has said that its release is too old, and ends it.
    pub async fn until_turned_away(&mut self, node: usize) -> anyhow::Result<()> {
        let Node { name, log, child, .. } = &mut self.nodes[node];
        let said = async {
            while !fs::read_to_string(&*log).is_ok_and(|it| it.contains("knows formats up to")) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(PATIENCE, said)
            .await
            .with_context(|| format!("{name} never says that it is too old"))?;
        Ok(child.take().context("the node was started")?.kill().await?)
    }

    /// Starts to move every replica off a verifier.
    pub fn retire(&self, node: usize) -> anyhow::Result<Child> {
        let mut command = Command::new(&self.hopcheck);
        command.args(["verifier", "retire", &self.nodes[node].name, "--config"]).arg(&self.config);
        Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn()?)
    }
}

async fn make_folder(
    hopcheck: &Path,
    dir: &Path,
    port: u16,
    log_nodes: u8,
) -> anyhow::Result<PathBuf> {
    let dir = dir.canonicalize()?;
    let (network, folder) = (dir.join("network.json"), dir.join("cluster"));
    fs::write(&network, crate::network_file().to_string())?;
    let mut command = Command::new(hopcheck);
    command.args(["up", "--verifiers", "4", "--port", &port.to_string()]);
    command.args(["--log-nodes", &log_nodes.to_string()]);
    command.arg("--dir").arg(&folder).arg("--network").arg(network);
    let mut up = command.stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(up.stdout.take().context("it has an output")?).lines();
    let line = timeout(PATIENCE, lines.next_line()).await;
    send(&up, Signal::SIGTERM)?;
    up.wait().await?;
    ensure!(line??.is_some_and(|line| line.starts_with("ready")), "it never got ready");
    Ok(folder)
}

fn send(child: &Child, signal: Signal) -> anyhow::Result<()> {
    Ok(kill(pid_of(child)?, signal)?)
}

fn pid_of(child: &Child) -> anyhow::Result<Pid> {
    Ok(Pid::from_raw(child.id().context("the process has been waited for")?.cast_signed()))
}
