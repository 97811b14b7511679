//! The life of a log node: open the folder, rejoin, and run Raft until told to stop.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_net::{Config, Link};
use openraft::SnapshotPolicy;
use openraft::alias::LeaderIdOf;
use tokio::sync::{MutexGuard, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::applier::{Applier, SharedMachine};
use crate::damage::await_mending;
use crate::folder::Folder;
use crate::handle::Shared;
use crate::host::{Lane, STOP_PATIENCE};
use crate::lead::{Order, lead};
use crate::peer::Peers;
use crate::raft::{Entry, LogId, Members, Payload, Raft, Types, node_id};
use crate::rejoin::{Promises, Step};
use crate::relief::relieve;
use crate::replica::Replica;
use crate::scrub::scrub;
use crate::serve::serve;
use crate::store::{Record, Store};
use crate::supervise::{Supervisor, hand_over};
use crate::survey::survey;
use crate::votes::abstention;
use crate::{Condition, History, LeaderState, LogError, LogStatus, tail};

/// How often a node that can't rejoin says why.
const REMINDER: Duration = Duration::from_secs(5);

/// What the node's handles send it.
pub(crate) struct Inbox {
    pub links: mpsc::UnboundedReceiver<Link>,
    pub orders: mpsc::UnboundedReceiver<Order>,
    /// A message asks for a handover and a stop. When the last handle goes, the node just stops.
    pub stop: mpsc::UnboundedReceiver<()>,
}

pub(crate) struct Launch {
    pub config: Config,
    pub folder: Folder,
    pub machine: SharedMachine,
    pub shared: Arc<Shared>,
    /// Told once the machine is restored.
    pub opened: Option<oneshot::Sender<()>>,
}

enum Ending {
    Stopped,
    StartOver,
    MakeRoom,
}

impl Launch {
    pub async fn run(mut self, mut inbox: Inbox) -> Result<(), LogError> {
        loop {
            let empty = match self.run_once(&mut inbox).await? {
                Ending::Stopped => return Ok(()),
                Ending::StartOver => {
                    tracing::warn!(
                        "this node's data is of another log than the cluster's, and is set aside"
                    );
                    Folder::set_aside
                }
                Ending::MakeRoom => {
                    tracing::warn!("deleting this node's old data, to make room for the leader's");
                    Folder::discard
                }
            };
            self.shared.announce(LeaderState::Unknown);
            let folder = self.folder.clone();
            let emptying = self.folder.host.offload(Lane::Write, move || empty(&folder));
            emptying.await.map_err(LogError::disk(self.folder.root()))?;
        }
    }

    async fn run_once(&mut self, inbox: &mut Inbox) -> Result<Ending, LogError> {
        let (folder, machine) = (self.folder.clone(), self.machine.clone());
        let open = move || folder.open(|snapshot| machine.lock().restore(snapshot));
        let opened = self.folder.host.offload(Lane::Apply, open).await;
        let opened = opened.map_err(LogError::disk(self.folder.root()))?;
        let (store, writing) = Store::new(&self.folder, opened.segments, opened.contents);
        let name = self.folder.owner.name.clone();
        let replica = Arc::new(Replica {
            config: self.config.clone(),
            id: node_id(&name),
            name,
            root: self.folder.root().into(),
            host: self.folder.host.clone(),
            store,
            snapshots: opened.snapshots,
            given_up: opened.given_up,
            shared: self.shared.clone(),
            spares: Default::default(),
            reports: Default::default(),
            floor: Default::default(),
            least_term: Default::default(),
            newly_logged: Default::default(),
            go_betweens: Default::default(),
            changing_members: Default::default(),
            answered: Default::default(),
            starting: Default::default(),
            is_in_use: Default::default(),
            caught_up: Default::default(),
            is_current: Default::default(),
            office: Default::default(),
            is_muted: Default::default(),
            campaigns_after: Default::default(),
            tail: Default::default(),
            transfers: Default::default(),
            needs_room: Default::default(),
        });
        // These were said of the data that the node had before.
        self.shared.halt.lock().take();
        self.shared.damage.forget();
        *self.shared.status.lock() = LogStatus::of(&replica);
        self.opened.take().map(|opened| opened.send(()));

        let Inbox { links, orders, stop } = inbox;
        let started = watch::Sender::new(None);
        // Tasks of their own, so that a busy part never delays the polling of another.
        let mut writer = JoinSet::new();
        writer.spawn(writing);
        let serving = async {
            let mut tasks = JoinSet::new();
            while let Some(link) = links.recv().await {
                tasks.spawn(serve(replica.clone(), started.subscribe(), link));
                while tasks.try_join_next().is_some() {}
            }
        };
        let stopping = async {
            let raft = stop.recv().await.and_then(|()| started.borrow().clone());
            if let Some(raft) = raft {
                hand_over(&replica, &raft).await;
            }
        };
        let ending = tokio::select! {
            biased;
            // This comes first, since the others then fail without knowing why.
            Some(Ok(Err(error))) = writer.join_next() => Err(LogError::disk(&replica.root)(error)),
            ending = self.take_part(&replica, &started, orders) => ending,
            () = replica.needs_room.notified() => Ok(Ending::MakeRoom),
            () = stopping => Ok(Ending::Stopped),
            () = serving => Ok(Ending::Stopped),
            never = survey(&replica) => match never {},
        };
        if let Some(raft) = started.send_replace(None) {
            _ = timeout(Duration::from_secs(1), raft.shutdown()).await;
        }
        // It may have applied entries that are durable only on its peers. If their disks are then
        // lost, this one should have them.
        if matches!(ending, Ok(Ending::Stopped)) && !replica.store.is_disk_full() {
            _ = timeout(STOP_PATIENCE, replica.store.close()).await;
        }
        ending
    }

    async fn take_part(
        &self,
        replica: &Arc<Replica>,
        started: &watch::Sender<Option<Raft>>,
        orders: &mut mpsc::UnboundedReceiver<Order>,
    ) -> Result<Ending, LogError> {
        let Some((records, starting)) = rejoin(replica).await else { return Ok(Ending::StartOver) };
        let mut storing = pin!(replica.store.write(records));
        // On a full disk this takes until there is room, and the status should say so.
        let stored = loop {
            match timeout(replica.election_timeout(), &mut storing).await {
                Ok(stored) => break stored,
                Err(_) => *replica.shared.status.lock() = LogStatus::of(replica),
            }
        };
        stored.map_err(LogError::disk(&replica.root))?;

        let snapshots = replica.snapshots.clone();
        let mut applier = Applier::new(replica.host.clone(), self.machine.clone(), snapshots);
        applier.is_in_use = replica.is_in_use.clone();
        applier.damage = replica.shared.damage.clone();
        let (waiting, growth) = (applier.waiting.clone(), applier.growth.clone());
        let settings = Arc::new(raft_settings(&self.config));
        let (peers, store) = (Peers(replica.clone()), replica.store.clone());
        let raft = Raft::new(replica.id, settings, peers, store, applier).await;
        let raft = raft.map_err(LogError::stopped)?;
        started.send_replace(Some(raft.clone()));
        drop(starting);
        tokio::select! {
            biased;
            error = Supervisor::new(replica, &raft, growth).run() => Err(error),
            error = await_mending(replica) => Err(error),
            never = scrub(replica) => match never {},
            never = relieve(replica) => match never {},
            never = lead(replica, &raft, waiting, orders) => match never {},
        }
    }
}

/// Waits until the node may take part, sets its floor, and returns what it must store first.
/// Returns nothing if it has to start over.
async fn rejoin(replica: &Arc<Replica>) -> Option<(Vec<Record>, MutexGuard<'_, ()>)> {
    let mut news = replica.reports.subscribe();
    let (began_at, mut reminded_at) = (Instant::now(), Instant::now());
    loop {
        let starting = replica.starting.lock().await;
        // Until then, a peer that is silent may just not have been asked yet.
        let has_asked_all = began_at.elapsed() >= replica.election_timeout();
        let mut heard = replica.heard();
        replica.note_committed(&mut heard);
        match heard.next_step() {
            Step::Join(history, promises) => {
                let mut records = adopt(replica, history, promises);
                records.extend(tail::copy(replica, history, promises.floor).await);
                return Some((records, starting));
            }
            Step::Found(history, promises) => {
                return Some((found(replica, history, promises), starting));
            }
            Step::StartOver if has_asked_all => return None,
            Step::RaiseTerm(least) if has_asked_all => *replica.least_term.lock() = Some(least),
            Step::StartOver | Step::RaiseTerm(_) => {}
            Step::Wait(obstacle) => {
                if reminded_at.elapsed() >= REMINDER {
                    tracing::warn!("can't rejoin the log: {obstacle}");
                    reminded_at = Instant::now();
                }
                let waiting_for = Some(obstacle.to_string());
                *replica.shared.status.lock() = LogStatus { waiting_for, ..LogStatus::of(replica) };
            }
        }
        drop(starting);
        _ = timeout(replica.election_timeout(), news.changed()).await;
    }
}

/// Sets the floor, and returns the records that put the disk in `history` with that vote.
fn adopt(replica: &Replica, history: History, Promises { vote, floor }: Promises) -> Vec<Record> {
    *replica.floor.lock() = floor;
    let (own, mut records) = (replica.report(), Vec::new());
    let is_new = own.history != Some(history);
    if is_new {
        // It has at most the first entry of another founding, which says nothing of this one.
        let was_whole = own.condition == Condition::Whole;
        records.extend(was_whole.then_some(Record::Condition(Condition::Blank)));
        records.push(Record::Truncate(0));
    }
    let vote = vote.unwrap_or(abstention(1));
    if is_new || own.vote.is_none_or(|own| own.leader_id < vote.leader_id) {
        records.push(Record::Vote(vote));
    }
    records.push(Record::History(history));
    records
}

fn found(replica: &Replica, begun: Option<History>, promises: Promises) -> Vec<Record> {
    let history = begun.unwrap_or_else(|| History {
        generation: 0,
        began_us: replica.host.unix_us(),
        is_recovery: false,
        author: replica.id,
    });
    let (own, first) = (replica.report(), first_entry(Members::listed_in(&replica.config)));
    let mut records = adopt(replica, history, promises);
    let is_empty = own.last.is_none() || own.history != Some(history);
    if is_empty && promises.floor.is_none_or(|id| id == first.id) {
        records.push(Record::Entry(first));
    }
    records.push(Record::Condition(Condition::Whole));
    records
}

/// Every founder writes this by itself. Its id is a hash of the members, so two first entries
/// with one id are the same even if the nodes were started from different cluster files.
fn first_entry(members: Members) -> Entry {
    let bytes = postcard::to_stdvec(&members).expect("members are plain data");
    let author = LeaderIdOf::<Types> { term: 0, node_id: xxhash_rust::xxh3::xxh3_64(&bytes) };
    Entry { id: LogId::new(author, 0), payload: Payload::Members(members) }
}

/// Elections, snapshots and purging are all started by the supervisor, not by Raft's own policies.
fn raft_settings(config: &Config) -> openraft::Config {
    let timeout_ms = config.log.election_timeout_ms;
    openraft::Config {
        cluster_name: config.cluster.clone(),
        heartbeat_interval: timeout_ms / 6,
        heartbeat_min_interval: Some(timeout_ms / 12),
        election_timeout_min: timeout_ms - 1,
        election_timeout_max: timeout_ms,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Safe because of the floor: a node whose log went back can't elect one that lacks entries.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX / 2,
        max_payload_entries: 4096,
        broadcast_submitted_on_append: Some(true),
        // A slow machine must not stop heartbeats. What it has to apply is in memory anyway.
        enable_unbounded_state_machine_buffer: Some(true),
        backoff: Some("10ms 20ms 40ms ...100ms".into()),
        ..Default::default()
    }
}
