//! Everything that the log asks of the machine it runs on, so that a simulation can stand in.
//!
//! Time is tokio's, which a simulation can pause. Nothing else in this crate starts a thread,
//! opens a socket or syncs a file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, UNIX_EPOCH};
use std::{io, thread};

use futures::FutureExt;
use futures::future::BoxFuture;
use hopcheck_net::{Link, LinkError, Node, Transport};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::SERVICE;

/// How long a node that stops waits for its disk, which may hang.
pub(crate) const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// Work that may block.
pub type Job = Box<dyn FnOnce() + Send>;

/// Where a job runs. Each of the first two is one thread, so its jobs keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Write,
    Apply,
    Background,
}

/// The network, threads and disk under a log node.
pub trait Host: Send + Sync + 'static {
    /// Opens a link to a peer's [`SERVICE`].
    fn connect(&self, node: Node) -> BoxFuture<'static, Result<Link, LinkError>>;

    fn run(&self, lane: Lane, job: Job);

    /// Writes to `file`, which is open at `path`.
    fn write(&self, path: &Path, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes a file or folder durable.
    fn sync(&self, path: &Path, file: &File) -> io::Result<()>;

    /// Whether the disk under `folder` has enough room left for the log to grow.
    fn has_room(&self, folder: &Path) -> bool;

    fn unix_us(&self) -> u64;
}

pub(crate) type SharedHost = Arc<dyn Host>;

impl dyn Host {
    /// Starts `work` at once, and gives its result when awaited.
    pub(crate) fn offload<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (done, result) = oneshot::channel();
        self.run(lane, Box::new(move || drop(done.send(work()))));
        result.map(|result| result.map_err(|_| io::Error::other("a worker thread ended"))?).boxed()
    }

    pub(crate) fn sync_path(&self, path: &Path) -> io::Result<()> {
        self.sync(path, &File::open(path)?)
    }
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Real sockets, threads and syncs.
pub(crate) struct RealHost {
    transport: Transport,
    write: mpsc::Sender<Job>,
    apply: mpsc::Sender<Job>,
    runtime: Handle,
    _alive: mpsc::Sender<()>,
}

/// Dropping it waits until the host is gone. A job that is still in hand keeps the host, and with it
/// the lock on the node's folder.
pub(crate) struct LastJobs(mpsc::Receiver<()>);

impl Drop for LastJobs {
    fn drop(&mut self) {
        _ = self.0.recv_timeout(STOP_PATIENCE);
    }
}

impl RealHost {
    /// Must be called inside the runtime that background jobs are to use.
    pub fn start(transport: Transport) -> io::Result<SharedHost> {
        Self::with(transport, mpsc::channel().0)
    }

    /// Likewise, for a host whose folder may be opened again by this process.
    pub fn start_awaited(transport: Transport) -> io::Result<(SharedHost, LastJobs)> {
        let (alive, is_gone) = mpsc::channel();
        Ok((Self::with(transport, alive)?, LastJobs(is_gone)))
    }

    fn with(transport: Transport, alive: mpsc::Sender<()>) -> io::Result<SharedHost> {
        let lane = |name: &str| {
            let (sender, jobs) = mpsc::channel::<Job>();
            let work = move || jobs.into_iter().for_each(|job| job());
            thread::Builder::new().name(name.into()).spawn(work).map(|_| sender)
        };
        let (write, apply) = (lane("log-write")?, lane("log-apply")?);
        Ok(Arc::new(Self { transport, write, apply, runtime: Handle::current(), _alive: alive }))
    }
}

impl Host for RealHost {
    fn connect(&self, node: Node) -> BoxFuture<'static, Result<Link, LinkError>> {
        let transport = self.transport.clone();
        async move { transport.connect(&node, SERVICE).await }.boxed()
    }

    fn run(&self, lane: Lane, job: Job) {
        match lane {
            Lane::Write => drop(self.write.send(job)),
            Lane::Apply => drop(self.apply.send(job)),
            Lane::Background => drop(self.runtime.spawn_blocking(job)),
        }
    }

    fn write(&self, _: &Path, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    fn sync(&self, _: &Path, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    /// The log stops a little early, so that the machine can still write what is acknowledged.
    fn has_room(&self, folder: &Path) -> bool {
        const RESERVE_BYTES: u64 = 256 << 20;
        let Ok(disk) = rustix::fs::statvfs(folder) else { return true };
        disk.f_bavail * disk.f_frsize >= RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 20)
    }

    fn unix_us(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }
}
