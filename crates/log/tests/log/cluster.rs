//! Log nodes in one process, with real sockets and files, and a machine that keeps every entry.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use hopcheck_log::{Index, LeaderState, Log, LogError, Machine, SnapshotWriter, Term};
use hopcheck_net::{Config, Node, Role, Transport};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

#[derive(Clone, Default)]
pub struct Entries(pub Arc<Mutex<Vec<Bytes>>>, pub Arc<Interruptions>, pub Arc<IsDamaged>);

/// How many of the next snapshots fail, as if the state had been replaced meanwhile.
pub type Interruptions = Mutex<u32>;
pub type IsDamaged = Mutex<bool>;

impl Machine for Entries {
    fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        let bytes = snapshot.map(|folder| fs::read(folder.join("entries"))).transpose()?;
        *self.0.lock() = bytes.map_or(Vec::new(), |bytes| postcard::from_bytes(&bytes).unwrap());
        Ok(())
    }

    fn apply(&mut self, _: Index, entry: Bytes) -> io::Result<()> {
        self.0.lock().push(entry);
        Ok(())
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        let bytes = postcard::to_stdvec(&*self.0.lock()).unwrap();
        let mut interruptions = self.1.lock();
        if let Some(fewer) = interruptions.checked_sub(1) {
            *interruptions = fewer;
            return Ok(Box::new(|_| Err(io::ErrorKind::Interrupted.into())));
        }
        if *self.2.lock() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Box::new(|folder| fs::write(folder.join("entries"), bytes)))
    }
}

/// The ports stay bound while a node is down, so that no other test can take them.
type Running = Arc<Mutex<BTreeMap<String, (Log, Entries)>>>;

pub struct Cluster {
    pub folder: TempDir,
    pub config: Config,
    running: Running,
    /// Every entry that has been acknowledged, in order.
    pub acknowledged: Vec<Bytes>,
    written: u64,
}

impl Cluster {
    /// Nodes `a`, `b` and `c`, with snapshots every few hundred entries.
    pub async fn start() -> Self {
        Self::of(&["a", "b", "c"]).await
    }

    pub async fn of(names: &[&str]) -> Self {
        let mut config = Config::new("test", "network.json", Vec::new());
        config.log.snapshot_after_kib = 64;
        let folder = TempDir::new().unwrap();
        let mut cluster =
            Self { folder, config, running: Arc::default(), acknowledged: Vec::new(), written: 0 };
        for name in names {
            cluster.list(name).await;
        }
        cluster.up(names).await;
        cluster
    }

    /// Adds a node to the cluster file.
    pub async fn list(&mut self, name: &str) {
        let node = Node::new(name, Role::Log, "127.0.0.1:0");
        let mut listener = Transport::new(&self.config, name).unwrap().listen(&node).await.unwrap();
        let address = listener.local_address().to_string();
        self.config.nodes.push(Node { address, data_dir: Some(self.data_dir(name)), ..node });
        let (running, name) = (self.running.clone(), name.to_string());
        tokio::spawn(async move {
            loop {
                let link = listener.accept().await;
                running.lock().get(&name).inspect(|(log, _)| log.serve(link));
            }
        });
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub async fn try_up(&self, name: &str) -> Result<(), LogError> {
        let entries = Entries::default();
        let transport = Transport::new(&self.config, name)?;
        let log = Log::open(&self.config, transport, entries.clone()).await?;
        self.running.lock().insert(name.into(), (log, entries));
        Ok(())
    }

    pub async fn up(&self, names: &[&str]) {
        for name in names {
            self.try_up(name).await.unwrap();
        }
    }

    pub async fn down(&self, names: &[&str]) {
        for name in names {
            self.log(name).shutdown().await;
            self.running.lock().remove(*name);
        }
    }

    pub fn wipe(&self, name: &str) {
        fs::remove_dir_all(self.data_dir(name)).unwrap();
    }

    pub fn log(&self, name: &str) -> Log {
        self.running.lock()[name].0.clone()
    }

    pub fn machine(&self, name: &str) -> Entries {
        self.running.lock()[name].1.clone()
    }

    pub fn leader_now(&self) -> Option<(String, Term)> {
        let running = self.running.lock();
        let leaders =
            running.iter().filter_map(|(name, (log, _))| match *log.leadership().borrow() {
                LeaderState::Leading(term) => Some((name.clone(), term)),
                _ => None,
            });
        leaders.max_by_key(|(_, term)| *term)
    }

    pub async fn leader(&self) -> (String, Term) {
        eventually("a leader", || self.leader_now()).await
    }

    /// Goes on until `count` new entries are acknowledged, through any change of leader.
    pub async fn write(&mut self, count: usize) {
        let goal = self.acknowledged.len() + count;
        while self.acknowledged.len() < goal {
            let (leader, term) = self.leader().await;
            let log = self.log(&leader);
            let mut proposals = Vec::new();
            for _ in self.acknowledged.len()..goal {
                self.written += 1;
                let entry = Bytes::from(format!("entry {:0100}", self.written));
                proposals.push((log.propose(term, entry.clone()), entry));
            }
            for (proposal, entry) in proposals {
                if timeout(PATIENCE, proposal).await.expect("an outcome").is_ok() {
                    self.acknowledged.push(entry);
                }
            }
        }
    }

    /// Waits until the running nodes are caught up and have the same entries, among them every one
    /// acknowledged, in order. Returns those entries.
    pub async fn settle(&mut self) -> Vec<Bytes> {
        self.write(1).await;
        let agreed = eventually("all nodes to agree", || {
            let running = self.running.lock();
            let states: Vec<_> =
                running.values().map(|(_, entries)| entries.0.lock().clone()).collect();
            let is_settled = running.values().all(|(log, _)| log.status().caught_up)
                && states.iter().all(|state| *state == states[0]);
            is_settled.then(|| states[0].clone())
        });
        let agreed = agreed.await;
        let mut rest = agreed.iter();
        for entry in &self.acknowledged {
            assert!(rest.any(|kept| kept == entry), "lost {entry:?}");
        }
        agreed
    }

    /// Waits until a node says that it can't rejoin, for a reason that has `words` in it.
    pub async fn expect_waiting(&self, name: &str, words: &str) {
        let log = self.log(name);
        eventually(words, || log.status().waiting_for.filter(|why| why.contains(words))).await;
    }
}

const PATIENCE: Duration = Duration::from_secs(120);

pub async fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let waiting = async {
        loop {
            match check() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
    };
    timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("waited in vain for {what}"))
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

pub fn copy_folder(from: &Path, to: &Path) {
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

pub fn flip_a_bit(file: &Path, offset: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset] ^= 4;
    fs::write(file, bytes).unwrap();
}
