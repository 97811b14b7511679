//! Fetches what a replica's trail needs, away from the replica's thread.

use hopcheck_cluster::message::{Assignment, FromReplica, Supply};
use hopcheck_cluster::{Replica, TrailNeed};
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::task::JoinHandle;

use super::fetch::Fetcher;

pub struct TrailSupply {
    assignment: Assignment,
    fetcher: Fetcher,
    /// How many nodes in a row have been of no use.
    failures: usize,
    link: Option<Link>,
}

/// It holds one piece, so the log node sends no faster than the trail replays.
struct Link {
    supplies: mpsc::Receiver<Option<Supply>>,
    task: JoinHandle<()>,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl TrailSupply {
    pub fn new(assignment: Assignment, fetcher: Fetcher) -> Self {
        Self { assignment, fetcher, failures: 0, link: None }
    }

    /// Call it after [`Replica::poll_pool`].
    pub fn poll(&mut self, replica: &mut Replica, mut send: impl FnMut(FromReplica)) {
        loop {
            if let Some(need) = replica.poll_trail(self.assignment, &mut send) {
                self.ask(need);
            }
            self.link.take_if(|_| !replica.has_trail());
            let Some(link) = self.link.as_mut().filter(|_| replica.awaits_trail_supply()) else {
                return;
            };
            match link.supplies.try_recv() {
                Err(TryRecvError::Empty) => return,
                supply => replica.handle_trail_supply(supply.unwrap_or(None)),
            }
        }
    }

    fn ask(&mut self, TrailNeed { need, is_retry }: TrailNeed) {
        self.failures = if is_retry { self.failures + 1 } else { 0 };
        let (fetcher, assignment, failures) =
            (self.fetcher.clone(), self.assignment, self.failures);
        let (sender, supplies) = mpsc::channel(1);
        let task = async move { fetcher.relay(assignment, need, failures, sender).await };
        self.link = Some(Link { supplies, task: tokio::spawn(task) });
    }
}
