//! The processes of a cluster on loopback, and the file that lists them.

use super::layout::{CLUSTER_FILE, replace_durably};
use super::strays;
use anyhow::Context;
use hopcheck_net::{Config, Role};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Serialize;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use tokio::process::{Child, Command};

/// How long a node has to stop by itself. Killing it loses nothing.
const GRACE: Duration = Duration::from_secs(3);

/// A line of `nodes.json`.
#[derive(Serialize)]
struct Process {
    name: String,
    role: Role,
    pid: u32,
    address: String,
    data_dir: Option<PathBuf>,
    command: Vec<PathBuf>,
    http: Option<String>,
    log: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    gid: Option<u32>,
    /// `None` once it has ended, so that its pid is never signalled again.
    #[serde(skip)]
    child: Option<Child>,
}

/// Dropping it kills the nodes.
pub struct Supervisor {
    dir: PathBuf,
    processes: Vec<Process>,
}

/// A node that has ended.
pub struct Ended {
    index: usize,
    pub name: String,
    pub status: ExitStatus,
    pub log: PathBuf,
}

impl Supervisor {
    pub async fn start(
        dir: &Path,
        config: &Config,
        first_gid: Option<u16>,
    ) -> anyhow::Result<Supervisor> {
        let (program, logs) = (std::env::current_exe()?, dir.join("logs"));
        fs::create_dir_all(&logs)?;
        strays::kill_all(&node_arguments(dir)).await?;
        let mut processes = Vec::new();
        for node in &config.nodes {
            let name = node.name.clone().into();
            let mut process = Process {
                name: node.name.clone(),
                role: node.role,
                pid: 0,
                address: node.address.clone(),
                data_dir: node.data_dir.clone(),
                command: [vec![program.clone()], node_arguments(dir), vec![name]].concat(),
                http: node.http.clone(),
                log: logs.join(format!("{}.log", node.name)),
                gid: first_gid.map(|first| u32::from(first) + processes.len() as u32),
                child: None,
            };
            process.spawn()?;
            processes.push(process);
        }
        let supervisor = Supervisor { dir: dir.into(), processes };
        supervisor.write_list()?;
        Ok(supervisor)
    }

    /// Waits for the next node to end. With none left running, it waits for ever.
    pub async fn next_ended(&mut self) -> anyhow::Result<Ended> {
        let running = self.processes.iter_mut().enumerate().filter_map(|(index, process)| {
            let child = process.child.as_mut()?;
            Some(Box::pin(async move { (index, child.wait().await) }))
        });
        let running: Vec<_> = running.collect();
        if running.is_empty() {
            std::future::pending::<()>().await;
        }
        let (index, status) = futures::future::select_all(running).await.0;
        let process = &mut self.processes[index];
        process.child = None;
        Ok(Ended { index, name: process.name.clone(), status: status?, log: process.log.clone() })
    }

    pub fn restart(&mut self, ended: &Ended) -> anyhow::Result<()> {
        self.processes[ended.index].spawn()?;
        self.write_list()
    }

    pub async fn stop(mut self) -> anyhow::Result<()> {
        let mut children: Vec<Child> =
            self.processes.iter_mut().filter_map(|it| it.child.take()).collect();
        for pid in children.iter().filter_map(Child::id) {
            // A paused node acts on the first signal only once the second has woken it.
            for signal in [Signal::SIGTERM, Signal::SIGCONT] {
                kill(Pid::from_raw(pid.cast_signed()), signal)?;
            }
        }
        let deadline = tokio::time::Instant::now() + GRACE;
        for child in &mut children {
            if tokio::time::timeout_at(deadline, child.wait()).await.is_err() {
                child.kill().await?;
            }
        }
        strays::kill_all(&node_arguments(&self.dir)).await
    }

    fn write_list(&self) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(&self.processes)? + "\n";
        replace_durably(&self.dir.join("nodes.json"), |draft| Ok(fs::write(draft, text)?))
    }
}

/// What comes between the program and the name in the command of each of a folder's nodes.
fn node_arguments(dir: &Path) -> Vec<PathBuf> {
    vec!["node".into(), "--config".into(), dir.join(CLUSTER_FILE), "--name".into()]
}

impl Process {
    fn spawn(&mut self) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.command[0]);
        if let Some(gid) = self.gid {
            command.gid(gid);
        }
        let child = command
            .args(&self.command[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("can't start {}", self.name))?;
        self.pid = child.id().context("a new process has an id")?;
        self.child = Some(child);
        Ok(())
    }
}
