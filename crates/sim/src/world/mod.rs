//! Processes, a network and disks, all on one thread and driven by one seed.
//!
//! Each process is a tokio runtime with a paused clock. The world runs each for a millisecond in
//! turn, so a crash is just dropping one, with every task that it or its libraries had spawned.

pub mod disk;
pub mod host;
pub mod network;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use hopcheck_net::simulation;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use disk::Disk;
use host::Surroundings;
use network::Network;

/// The run's one source of chance. Clones draw from the same sequence.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<ChaCha8Rng>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))))
    }

    pub fn within(&self, low: u64, high: u64) -> u64 {
        self.0.lock().random_range(low..=high)
    }

    pub fn percent(&self, chance: u64) -> bool {
        self.within(0, 99) < chance
    }

    pub fn pick<T: Clone>(&self, from: &[T]) -> T {
        from[self.within(0, from.len() as u64 - 1) as usize].clone()
    }

    pub async fn sleep_ms(&self, low: u64, high: u64) {
        if let ms @ 1.. = self.within(low, high) {
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
    }
}

/// What a process is given when it starts.
#[derive(Clone)]
pub struct Environment {
    pub name: String,
    pub dice: Dice,
    pub network: Network,
    pub disk: Disk,
}

pub type Program = Rc<dyn Fn(Environment) -> BoxFuture<'static, ()>>;

struct Process {
    program: Program,
    disk: Disk,
    runtime: Option<Runtime>,
    paused_at_ms: Option<u64>,
}

pub struct World {
    pub now_ms: u64,
    pub dice: Dice,
    pub network: Network,
    processes: BTreeMap<String, Process>,
    surroundings: Arc<Surroundings>,
    folder: TempDir,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let dice = Dice::new(seed);
        let network = Network::new(dice.clone());
        let surroundings =
            Arc::new(Surroundings { network: network.clone(), disks: Mutex::default() });
        simulation::set(Some(surroundings.clone()));
        // Memory-backed if there is such a place: the simulated disks never sync for real.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new());
        let folder = folder.expect("a temporary folder");
        Self { now_ms: 0, dice, network, processes: BTreeMap::new(), surroundings, folder }
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Adds a process and starts it.
    pub fn add(&mut self, name: &str, program: Program) {
        let disk = Disk::new(self.data_dir(name), self.dice.clone());
        self.surroundings.disks.lock().push(disk.clone());
        let process = Process { program, disk, runtime: None, paused_at_ms: None };
        self.processes.insert(name.into(), process);
        self.start(name);
    }

    pub fn remove(&mut self, name: &str) {
        self.kill(name);
        self.processes.remove(name);
    }

    pub fn disk(&self, name: &str) -> &Disk {
        &self.processes[name].disk
    }

    pub fn try_disk(&self, name: &str) -> Option<&Disk> {
        Some(&self.processes.get(name)?.disk)
    }

    /// Starts a process that is down, and resumes one that is paused.
    pub fn start(&mut self, name: &str) {
        let Some(process) = self.processes.get_mut(name) else { return };
        if let (Some(runtime), Some(since)) = (&process.runtime, process.paused_at_ms.take()) {
            runtime.block_on(tokio::time::advance(Duration::from_millis(self.now_ms - since)));
        }
        process.runtime.get_or_insert_with(|| {
            let runtime = new_runtime(&self.dice);
            runtime.spawn((process.program)(Environment {
                name: name.into(),
                dice: self.dice.clone(),
                network: self.network.clone(),
                disk: process.disk.clone(),
            }));
            runtime
        });
    }

    pub fn pause(&mut self, name: &str) {
        if let Some(process) = self.processes.get_mut(name) {
            process.paused_at_ms.get_or_insert(self.now_ms);
        }
    }

    /// As by SIGKILL: its links close, and what it wrote stays in the page cache.
    pub fn kill(&mut self, name: &str) {
        if let Some(process) = self.processes.get_mut(name) {
            (process.runtime, process.paused_at_ms) = (None, None);
        }
    }

    /// Its links fall silent, and any part of what it had not synced is lost.
    pub fn cut_power(&mut self, name: &str) {
        self.network.silence(name);
        self.kill(name);
        self.disk(name).lose_unsynced();
    }

    /// Runs one millisecond. Returns the processes that lost power in the middle of a write.
    pub fn step(&mut self) -> Vec<String> {
        self.now_ms += 1;
        self.network.deliver(self.now_ms);
        let mut blown = Vec::new();
        for (name, process) in &self.processes {
            if let (Some(runtime), None) = (&process.runtime, process.paused_at_ms) {
                let _span = tracing::error_span!("at", ms = self.now_ms, name).entered();
                runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
                blown.extend(process.disk.is_blown().then(|| name.clone()));
            }
        }
        blown.iter().for_each(|name| self.crash(name));
        blown
    }

    /// Ends a process whose disk's fuse has blown.
    pub fn crash(&mut self, name: &str) {
        let kills_only = self.disk(name).state().fuse_kills_only;
        if kills_only {
            self.kill(name)
        } else {
            self.cut_power(name)
        }
        self.disk(name).state().fuse = None;
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.processes.clear();
        simulation::set(None);
    }
}

/// Without `tokio_unstable`, runs are still valid, but a seed may not replay one exactly.
fn new_runtime(dice: &Dice) -> Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let _seed = dice.within(0, u64::MAX).to_le_bytes();
    #[cfg(tokio_unstable)]
    builder
        .rng_seed(tokio::runtime::RngSeed::from_bytes(&_seed))
        .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    builder.enable_time().start_paused(true).build().expect("a runtime with no threads")
}
