//! What the tasks of one running log node share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hopcheck_net::Config;
use openraft::alias::LeaderIdOf;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::LogError;
use crate::handle::Shared;
use crate::host::SharedHost;
use crate::raft::{LogId, NodeId, Types};
use crate::snapshot::Snapshots;
use crate::spares::Spares;
use crate::store::Store;
use crate::wire::Report;

/// A peer whose last report is older than this counts as out of reach.
const RECENT: Duration = Duration::from_secs(1);

pub(crate) struct Replica {
    pub config: Config,
    pub name: String,
    pub id: NodeId,
    pub root: PathBuf,
    pub host: SharedHost,
    pub store: Store,
    pub snapshots: Snapshots,
    pub shared: Arc<Shared>,
    pub spares: Spares,
    /// The latest report of each peer, and when it came. All were made after this node started.
    /// The time is taken away once the peer's link has failed.
    pub reports: watch::Sender<BTreeMap<NodeId, (Option<Instant>, Report)>>,
    /// No entry that this node may have acknowledged before it started is later than this.
    pub floor: Mutex<Option<LogId>>,
    /// Set once its own log has reached the floor.
    pub caught_up: AtomicBool,
    /// See [`Report::is_current`].
    pub is_current: AtomicBool,
    /// Set while this node leads and hears from a quorum.
    pub office: watch::Sender<Option<LeaderIdOf<Types>>>,
    pub is_muted: AtomicBool,
    /// Held by whoever appends as the leader, so that each knows the index of its entries.
    pub tail: tokio::sync::Mutex<()>,
    /// Each snapshot on its way to a peer holds a clone.
    pub transfers: Arc<()>,
    pub failures: mpsc::UnboundedSender<LogError>,
}

impl Replica {
    pub fn election_timeout(&self) -> Duration {
        Duration::from_millis(self.config.log.election_timeout_ms)
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed)
    }

    pub fn is_reached(&self) -> bool {
        self.shared.is_reached.load(Ordering::Relaxed)
    }

    pub fn report(&self) -> Report {
        let contents = self.store.contents();
        let in_snapshot = || Some(self.snapshots.current()?.manifest.covers.members.clone());
        Report {
            vote: contents.head.vote,
            last: contents.last_id(),
            members: contents.members().cloned().or_else(in_snapshot),
            condition: contents.head.condition,
            caught_up: self.is_caught_up(),
            is_current: self.is_current.load(Ordering::Relaxed),
            is_disk_full: self.store.is_disk_full(),
            is_reached: self.is_reached(),
        }
    }

    /// This node's own report, or a peer's if it is within reach.
    pub fn recent_report(&self, id: NodeId) -> Option<Report> {
        if id == self.id {
            return Some(self.report());
        }
        let reports = self.reports.borrow();
        let (at, report) = reports.get(&id)?;
        ((*at)?.elapsed() < RECENT.max(2 * self.election_timeout())).then(|| report.clone())
    }

    /// This node's own report and the last of each peer, however old.
    pub fn all_reports(&self) -> BTreeMap<NodeId, Report> {
        let own = (self.id, self.report());
        let reports = self.reports.borrow();
        reports.iter().map(|(id, (_, report))| (*id, report.clone())).chain([own]).collect()
    }

    /// Stops the node.
    pub fn fail(&self, error: LogError) {
        _ = self.failures.send(error);
    }
}
