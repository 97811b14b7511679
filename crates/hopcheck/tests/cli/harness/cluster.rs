//! A cluster of real processes, run by `hopcheck up`.

use super::{Run, eventually, fabric, hopcheck};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

const BLOCK: u16 = 50;
/// Below the ports that the kernel hands out for outgoing connections.
const BLOCKS: std::ops::Range<u16> = 20_000 / BLOCK..32_000 / BLOCK;

/// The first of 50 free ports, which no other test takes while the returned listener lives.
pub fn free_ports() -> (u16, TcpListener) {
    let bind = |port| TcpListener::bind(("127.0.0.1", port));
    eventually("a block of ports is free", || {
        let first = rand::random_range(BLOCKS) * BLOCK;
        // Binding the others to try them could leave them held by a process that is being started.
        let claim = bind(first + BLOCK - 1).ok()?;
        (first..first + BLOCK - 1)
            .all(|port| TcpStream::connect(("127.0.0.1", port)).is_err())
            .then_some((first, claim))
    })
}

/// After `SIGSTOP`, it waits for every thread. The others go on working until the one that takes
/// the signal gets a core.
pub fn send_signal(pid: Pid, signal: Signal) {
    kill(pid, signal).unwrap();
    let is_paused = || {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let mut states = threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok());
        states.all(|it| it.contains(") T "))
    };
    if signal == Signal::SIGSTOP {
        eventually("the process has paused", || is_paused().then_some(()));
    }
}

/// Dropping it stops every process, and prints the nodes' logs if the test has failed.
pub struct Cluster {
    pub server: String,
    /// Commands run here. It holds `network.json`, and the cluster in `cluster`.
    pub dir: tempfile::TempDir,
    up: Option<Child>,
    flags: Vec<String>,
    environment: Vec<(String, String)>,
    restarted: HashMap<String, Child>,
    ports: (u16, TcpListener),
}

impl Cluster {
    /// The harness's small fabric, with its base loaded.
    pub fn fabric(flags: &[&str]) -> Cluster {
        let cluster = Cluster::start_in(fabric(), flags);
        cluster.run("load", &["base.jsonl"], "").exits(0);
        cluster
    }

    /// A cluster with no base yet. `flags` go to `up`.
    pub fn start(network: &Path, flags: &[&str]) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        fs::copy(network, dir.path().join("network.json")).unwrap();
        Cluster::start_in(dir, flags)
    }

    /// In a folder that has `network.json`, and perhaps a cluster to resume.
    pub fn start_in(dir: tempfile::TempDir, flags: &[&str]) -> Cluster {
        Cluster::start_with(dir, flags, &[])
    }

    /// The same, with these variables set for `up` and the nodes that it starts.
    pub fn start_with(dir: tempfile::TempDir, flags: &[&str], set: &[(&str, &str)]) -> Cluster {
        let flags = flags.iter().map(ToString::to_string).collect();
        let environment = set.iter().map(|it| (it.0.into(), it.1.into())).collect();
        let (server, restarted, ports) = (String::new(), HashMap::new(), free_ports());
        let mut cluster = Cluster { server, dir, up: None, flags, environment, restarted, ports };
        cluster.resume();
        cluster
    }

    /// Runs `up`, which must not be running, and waits until it is ready.
    pub fn resume(&mut self) {
        let mut up = hopcheck()
            .current_dir(self.dir.path())
            .args(["up", "--dir", "cluster", "--network", "network.json"])
            .args(["--port", &self.ports.0.to_string()])
            .args(&self.flags)
            .envs(self.environment.iter().cloned())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut stdout = BufReader::new(up.stdout.take().unwrap());
        assert!(self.up.replace(up).is_none());
        let (sender, lines) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let mut line = String::new();
            sender.send(stdout.read_line(&mut line).map(|_| line))
        });
        let line = lines.recv_timeout(super::PATIENCE).expect("up gets ready").unwrap();
        assert!(line.starts_with("ready"), "up printed {line:?}");
        self.server = line.split_whitespace().last().unwrap().into();
    }

    /// Stops `up` and every node.
    pub fn stop(&mut self) {
        for (_, mut node) in self.restarted.drain() {
            _ = node.kill();
            _ = node.wait();
        }
        self.end_up(Signal::SIGTERM);
    }

    /// Signals `up` alone, and waits until it has ended.
    pub fn end_up(&mut self, signal: Signal) {
        if let Some(mut up) = self.up.take() {
            _ = kill(Pid::from_raw(up.id().cast_signed()), signal);
            _ = up.wait();
        }
    }

    /// Runs `hopcheck COMMAND --json --server SERVER ARGS`.
    pub fn run(&self, command: &str, args: &[&str], stdin: &str) -> Run {
        let command = Vec::from_iter(command.split(' '));
        let all = [&command[..], &["--json", "--server", &self.server], args].concat();
        Run::new(self.dir.path(), &all, stdin)
    }

    /// Runs `watch`, with each settling line in the place of its `owed`. On busy cores any verdict may be late.
    pub fn watch(&self, args: &[&str]) -> Run {
        let change = |it: &Value| ["position", "switch", "seq"].map(|key| it[key].to_string());
        eventually("all is settled", || {
            let run = self.run("watch", args, "");
            let lines = Vec::from_iter(run.json().into_iter().zip(run.stdout.lines()));
            let settling = lines.iter().filter(|it| it.0["settles"] == true);
            let settling: HashMap<_, _> = settling.map(|it| (change(&it.0), it.1)).collect();
            let mut stdout = String::new();
            for (line, text) in lines.iter().filter(|it| it.0["settles"] != true) {
                stdout +=
                    if line["reason"] == "owed" { settling.get(&change(line))? } else { text };
                stdout += "\n";
            }
            Some(Run { stdout, code: run.code, stderr: run.stderr.clone() })
        })
    }

    pub fn submit(&self, changes: &str) -> Run {
        self.run("submit", &["-"], changes)
    }

    pub fn status(&self) -> Value {
        self.run("status", &[], "").json().pop().unwrap_or_default()
    }

    pub fn leader(&self) -> String {
        eventually("there is a leader", || self.status()["leader"].as_str().map(str::to_owned))
    }

    /// The entries of `nodes.json`.
    pub fn nodes(&self) -> Vec<Value> {
        serde_json::from_slice(&fs::read(self.folder().join("nodes.json")).unwrap()).unwrap()
    }

    pub fn node(&self, name: &str) -> Value {
        self.nodes().into_iter().find(|node| node["name"] == name).expect(name)
    }

    /// A node's whole answer to `/readyz`.
    pub fn readiness(&self, name: &str) -> String {
        let node = self.node(name);
        let address = node["http"].as_str().or(node["address"].as_str()).unwrap();
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        let request = b"GET /readyz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        std::io::Write::write_all(&mut stream, request).unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    /// The node must be running or paused.
    pub fn signal(&self, name: &str, signal: Signal) {
        send_signal(self.pid(name), signal);
    }

    /// Kills a node, and waits until it is gone.
    pub fn kill(&mut self, name: &str) {
        self.signal(name, Signal::SIGKILL);
        self.reap(name);
    }

    /// Waits until a node that is ending is gone.
    pub fn reap(&mut self, name: &str) {
        let pid = self.pid(name);
        match self.restarted.remove(name) {
            Some(mut node) => _ = node.wait().unwrap(),
            None => eventually("the node is gone", || kill(pid, None).is_err().then_some(())),
        }
    }

    /// Starts a killed node again by its listed command.
    pub fn restart(&mut self, name: &str) {
        let node = self.node(name);
        let words: Vec<String> = serde_json::from_value(node["command"].clone()).unwrap();
        let log = File::options().append(true).open(node["log"].as_str().unwrap()).unwrap();
        let child = Command::new(&words[0]).args(&words[1..]).stderr(log).spawn().unwrap();
        assert!(self.restarted.insert(name.into(), child).is_none());
    }

    /// Kills the leader and starts it again, so that a new one takes over from the log.
    pub fn change_leader(&mut self) {
        let leader = self.leader();
        self.kill(&leader);
        self.restart(&leader);
    }

    pub fn folder(&self) -> PathBuf {
        self.dir.path().join("cluster")
    }

    fn pid(&self, name: &str) -> Pid {
        let listed = || self.node(name)["pid"].as_u64().unwrap() as u32;
        Pid::from_raw(self.restarted.get(name).map_or_else(listed, Child::id).cast_signed())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
        if std::thread::panicking() {
            for file in fs::read_dir(self.folder().join("logs")).into_iter().flatten().flatten() {
                let log = fs::read_to_string(file.path()).unwrap_or_default();
                let lines: Vec<&str> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(30)..].join("\n");
                eprintln!("--- {}\n{tail}", file.file_name().display());
            }
        }
    }
}
