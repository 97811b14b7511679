//! The log's [`Host`], and the rest of a node's [`Simulation`], on the simulated network and disks.
//! The log's threads are tasks that take a while.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use hopcheck_log::{Host, Job, Lane, SERVICE};
use hopcheck_net::simulation::{Connecting, Simulation};
use hopcheck_net::{Link, LinkError, Node};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::Environment;
use super::disk::{Disk, DiskState};
use super::network::Network;
use crate::Bug;

pub(super) struct Surroundings {
    pub network: Network,
    pub disks: Mutex<Vec<Disk>>,
}

impl Simulation for Surroundings {
    fn connect(&self, from: &str, to: &str, service: &str) -> Connecting {
        let (network, [from, to, service]) =
            (self.network.clone(), [from, to, service].map(String::from));
        Box::pin(async move { network.connect(&from, &to, &service).await })
    }

    fn listen(&self, name: &str) -> mpsc::Receiver<Link> {
        self.network.listen(name)
    }

    fn sync(&self, path: &Path, file: &File) -> io::Result<()> {
        let disks = self.disks.lock();
        disks
            .iter()
            .rfind(|it| path.starts_with(it.folder()))
            .map_or(Ok(()), |it| it.sync(path, file))
    }

    fn unix_us(&self) -> u64 {
        self.network.unix_us()
    }
}

pub struct SimulatedHost {
    environment: Environment,
    lanes: [mpsc::UnboundedSender<Job>; 3],
    bug: Option<Bug>,
}

impl SimulatedHost {
    pub fn start(environment: &Environment, bug: Option<Bug>) -> Arc<dyn Host> {
        let lanes = [Lane::Write, Lane::Apply, Lane::Background].map(|lane| {
            let (sender, jobs) = mpsc::unbounded_channel();
            tokio::spawn(work(environment.clone(), lane, jobs));
            sender
        });
        // A node that asked only itself would never found a log with its peers.
        let is_empty = !environment.disk.folder().join("log/segments").exists();
        let bug = bug.filter(|bug| *bug != Bug::TrustOwnDisk || !is_empty);
        Arc::new(Self { environment: environment.clone(), lanes, bug })
    }
}

async fn work(environment: Environment, lane: Lane, mut jobs: mpsc::UnboundedReceiver<Job>) {
    let Environment { dice, disk, .. } = environment;
    while let Some(job) = jobs.recv().await {
        match lane {
            Lane::Write => {
                let DiskState { least_sync_ms, most_sync_ms, .. } = *disk.state();
                dice.sleep_ms(least_sync_ms, least_sync_ms + most_sync_ms).await;
                while disk.state().is_stalled {
                    dice.sleep_ms(10, 10).await;
                }
                job();
                let mut state = disk.state();
                state.writes_done += u64::from(!state.is_full);
            }
            Lane::Apply => {
                dice.sleep_ms(0, if dice.percent(1) { 100 } else { 1 }).await;
                job();
            }
            Lane::Background => {
                let dice = dice.clone();
                tokio::spawn(async move {
                    dice.sleep_ms(0, if dice.percent(10) { 300 } else { 5 }).await;
                    job();
                });
            }
        }
    }
}

impl Host for SimulatedHost {
    fn connect(&self, node: Node) -> BoxFuture<'static, Result<Link, LinkError>> {
        let environment = self.environment.clone();
        if self.bug == Some(Bug::TrustOwnDisk) {
            return futures::future::ok(asking_itself(environment, node)).boxed();
        }
        async move { environment.network.connect(&environment.name, &node.name, SERVICE).await }
            .boxed()
    }

    fn run(&self, lane: Lane, job: Job) {
        _ = self.lanes[lane as usize].send(job);
    }

    fn write(&self, path: &Path, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.environment.disk.write(path, file, offset, bytes)
    }

    fn sync(&self, path: &Path, file: &File) -> io::Result<()> {
        let folder = path.parent().and_then(Path::file_name);
        match (self.bug, folder.and_then(|name| name.to_str())) {
            (Some(Bug::AcknowledgeBeforeSync), Some("segments")) => {
                self.environment.disk.sync_all_but_the_last_write(path, file)
            }
            (Some(Bug::UnsyncedSnapshot), Some("files")) => Ok(()),
            _ => self.environment.disk.sync(path, file),
        }
    }

    fn has_room(&self, _: &Path) -> bool {
        !self.environment.disk.state().is_full
    }

    fn unix_us(&self) -> u64 {
        self.environment.network.unix_us()
    }
}

/// A link on which a node that asks what a peer holds is answered by itself. It then takes its own
/// disk for the whole truth, as plain Raft does.
fn asking_itself(environment: Environment, peer: Node) -> Link {
    let link_over = |stream| {
        let (reader, writer) = tokio::io::split(stream);
        Link::over(reader, writer, "", SERVICE)
    };
    let (near, far) = tokio::io::duplex(64 << 10);
    let mut inner = link_over(far);
    tokio::spawn(async move {
        let Environment { name, network, .. } = environment;
        let first = inner.receiver.recv_frame().await?;
        // The first variant of a request, which ends with no term to store.
        let is_for_a_report = matches!(first.bytes()[..], [0, .., 0]);
        let target = if is_for_a_report { &name } else { &peer.name };
        let mut outer = network.connect(&name, target, SERVICE).await?;
        outer.sender.feed_frame(&first);
        loop {
            outer.sender.flush().await?;
            inner.sender.flush().await?;
            tokio::select! {
                frame = inner.receiver.recv_frame() => outer.sender.feed_frame(&frame?),
                frame = outer.receiver.recv_frame() => match frame {
                    Ok(frame) => inner.sender.feed_frame(&frame),
                    Err(error) => return Err::<(), _>(error),
                },
            }
        }
    });
    link_over(near)
}
