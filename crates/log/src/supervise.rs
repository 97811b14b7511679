//! A rejoined node's routine: elections, catching up, snapshots, purging and its status.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::metrics::SerdeInstant;
use openraft::{RaftMetrics, ServerState, TokioInstant};
use tokio::time::{Instant, sleep, timeout};

use crate::applier::Growth;
use crate::raft::{LogId, Members, NodeId, Raft, Types};
use crate::rejoin::{Obstacle, Step};
use crate::replica::Replica;
use crate::store::Record;
use crate::timers::{Contact, Standing, Timers};
use crate::wire::{LeastTerm, Report};
use crate::{Condition, History, LeaderState, LogError, LogStatus};

/// For how long a handover may hold up a shutdown, and how often one is tried by a leader that
/// can't do its job.
const HANDOVER: Duration = Duration::from_secs(1);

/// How far the machine may lag behind the leader and still count as caught up in the status.
const MOST_LAG: Duration = Duration::from_secs(1);

type Metrics = RaftMetrics<Types>;

pub(crate) struct Supervisor<'a> {
    replica: &'a Replica,
    raft: &'a Raft,
    growth: Arc<Growth>,
    timers: Timers,
    purged_for: Option<LogId>,
    handed_over_at: Instant,
    /// Since when a peer has been within reach of those whom this leader serves, and it has not.
    outdone_since: Option<Instant>,
    /// An entry that the leader has committed, and since when this node has known that.
    applying: (Instant, Option<LogId>),
    has_recovered: bool,
    /// The members at the last tick, if the node had caught up by then.
    members: Option<Members>,
}

impl<'a> Supervisor<'a> {
    pub fn new(replica: &'a Replica, raft: &'a Raft, growth: Arc<Growth>) -> Self {
        let now = Instant::now();
        let timers = Timers::new(replica.id, replica.election_timeout(), now);
        Self {
            replica,
            raft,
            growth,
            timers,
            purged_for: None,
            handed_over_at: now,
            outdone_since: None,
            applying: (now, None),
            has_recovered: false,
            members: None,
        }
    }

    /// Returns only when Raft has failed, or the node must leave its history.
    pub async fn run(mut self) -> LogError {
        let mut roles = self.raft.server_metrics();
        loop {
            let metrics = self.raft.metrics().borrow_watched().clone();
            if let Err(fatal) = &metrics.running_state {
                return LogError::stopped(fatal);
            }
            if self.is_displaced() {
                return LogError::Displaced;
            }
            self.mark_rollback();
            self.catch_up(&metrics);
            self.note_addresses();
            let campaigns = self.watch_leader(&metrics);
            if campaigns || metrics.state == ServerState::Leader {
                self.replica.campaigns_after.store(metrics.current_term, Ordering::Relaxed);
            }
            self.publish_status(&metrics);
            // Raft takes no commands while it waits for a full disk, and this loop must go on.
            _ = timeout(self.timers.tick(), self.command(&metrics, campaigns)).await;
            if let Ok(Err(_)) = timeout(self.timers.tick(), roles.changed()).await {
                sleep(self.timers.tick()).await;
            }
        }
    }

    /// Whether the node belongs in another history than the one that it runs in.
    fn is_displaced(&self) -> bool {
        let history = self.replica.history();
        if self.replica.config.log_id.get().is_some_and(|id| Some(id) != history.map(History::id)) {
            return true;
        }
        let is_other = |report: &Report| report.held().is_some_and(|held| Some(held) != history);
        if !self.replica.reports.borrow().values().any(|(_, report)| is_other(report)) {
            return false;
        }
        match self.replica.heard().next_step() {
            Step::StartOver | Step::Wait(Obstacle::OldFile { .. }) => true,
            Step::Join(other, _) | Step::RaiseTerm(LeastTerm { history: other, .. }) => {
                Some(other) != history
            }
            Step::Wait(_) | Step::Found(..) => false,
        }
    }

    fn mark_rollback(&self) {
        let (store, is_halted) = (&self.replica.store, self.replica.shared.halt.lock().is_some());
        if is_halted && store.contents().head.condition != Condition::RolledBack {
            drop(store.write(vec![Record::Condition(Condition::RolledBack)]));
        }
    }

    fn catch_up(&self, metrics: &Metrics) {
        let replica = self.replica;
        let condition = replica.store.contents().head.condition;
        if !replica.is_caught_up() {
            let (mut floor, history) = (replica.floor.lock(), replica.history());
            // The floor may be an entry that was never committed, and whose holder has since lost
            // it in a crash, or gone. Later reports give a floor that is just as safe.
            match replica.heard().next_step() {
                Step::Join(of, later) | Step::Found(Some(of), later) if Some(of) == history => {
                    *floor = later.floor.min(*floor);
                }
                Step::RaiseTerm(least) if self.is_leaderless(metrics) => {
                    *replica.least_term.lock() = Some(least);
                }
                _ => {}
            }
            if replica.store.contents().last_id() < *floor {
                return;
            }
            tracing::info!("caught up with the log, and voting");
            replica.caught_up.store(true, Ordering::Relaxed);
        }
        // A chosen node vouches for its empty peers until a quorum has its entries.
        let is_whole = |id| {
            let has_them = |it: Report| it.caught_up && it.condition == Condition::Whole;
            id == replica.id || replica.recent_report(id).is_some_and(has_them)
        };
        let vouches = condition == Condition::Chosen
            && !(has_committed_in_term(metrics) && replica.latest_members().any_majority(is_whole));
        if !matches!(condition, Condition::Whole | Condition::RolledBack) && !vouches {
            drop(replica.store.write(vec![Record::Condition(Condition::Whole)]));
        }
    }

    fn note_addresses(&mut self) {
        let replica = self.replica;
        let now = replica.logged_members().filter(|_| replica.is_caught_up());
        if let (Some(before), Some(now)) = (&self.members, &now) {
            let new = now.nodes.iter().filter(|(id, member)| before.nodes.get(id) != Some(member));
            let addresses = new.map(|(_, member)| (member.name.clone(), member.address.clone()));
            replica.newly_logged.lock().extend(addresses);
        }
        self.members = now;
    }

    fn is_leaderless(&self, metrics: &Metrics) -> bool {
        self.timers.is_leader_silent(metrics.last_leader_contact.map(instant))
    }

    /// Publishes who leads, and says whether to campaign.
    fn watch_leader(&mut self, metrics: &Metrics) -> bool {
        let replica = self.replica;
        self.timers.handle_tick(
            Instant::now(),
            metrics.current_term,
            has_committed_in_term(metrics),
        );
        self.timers.handle_slow_syncs(replica.store.delays().usual());
        let leads = metrics.state == ServerState::Leader;
        let is_alone = metrics.membership_config.voter_ids().eq([replica.id]);
        let quorum_heard_at = metrics.last_quorum_acked.map(instant);
        let standing = match is_alone {
            true => leads.then_some(Standing::InOffice),
            false => leads.then(|| self.timers.standing(quorum_heard_at)),
        };
        replica.is_muted.store(standing == Some(Standing::Muted), Ordering::Relaxed);
        let office = (standing == Some(Standing::InOffice)).then_some(metrics.vote.leader_id);
        replica.office.send_if_modified(|held| std::mem::replace(held, office) != office);
        // Raft's own timer has one use: it ends a handover that the peer never took up.
        self.raft.runtime_config().elect(leads);
        let heard_at = metrics.last_leader_contact.map(instant);
        let is_heard = !leads && heard_at.is_some() && !self.timers.is_leader_silent(heard_at);
        let is_gone = |id| replica.reports.borrow().get(&id).is_some_and(|(at, _)| at.is_none());
        self.timers.handle_contact(Contact {
            heard_at: if leads { quorum_heard_at } else { heard_at },
            is_led: office.is_some() || is_heard,
            is_leader_gone: metrics.current_leader.is_some_and(is_gone),
        });
        if office.is_some() {
            return false;
        }

        let leader = metrics.current_leader.filter(|id| is_heard && *id != replica.id);
        let leader = leader.and_then(|id| metrics.membership_config.get_node(&id));
        replica.shared.announce(
            leader
                .map(|member| replica.node_of(member))
                .map_or(LeaderState::Unknown, LeaderState::Following),
        );
        let may_campaign = !leads && replica.is_caught_up() && !replica.store.is_disk_full();
        may_campaign && self.is_founded() && self.timers.poll_campaign(heard_at)
    }

    /// A founder that has stored nothing looks like a lost disk, so the first election waits for all.
    fn is_founded(&self) -> bool {
        let own = self.replica.report();
        own.has_entries() || {
            let reports = self.replica.all_reports();
            let has_stored = |it: &Report| it.history == own.history && it.stored_term > 0;
            self.replica
                .latest_members()
                .voter_ids()
                .all(|id| reports.get(&id).is_some_and(has_stored))
        }
    }

    /// The peer to hand over to, if this node leads and can't do the job.
    fn better_leader(&mut self, metrics: &Metrics) -> Option<NodeId> {
        let (replica, since) = (self.replica, self.outdone_since.take());
        let unwanted = replica.shared.unwanted_term.lock().map(LeaderState::Leading);
        if unwanted.is_some_and(|it| it == *replica.shared.leadership.borrow()) {
            // Raft ends a handover that nobody takes up with an election.
            return Some(heir(replica, metrics).unwrap_or(replica.id));
        }
        let has_disk_trouble = replica.disk_trouble().is_some();
        if metrics.state != ServerState::Leader || replica.is_reached() && !has_disk_trouble {
            return None;
        }
        let heir = heir(replica, metrics)?;
        if has_disk_trouble {
            return Some(heir);
        }
        // When the gateways all stop or start, the nodes find out at slightly different times.
        let ((_, is_nearer), reports) = (replica.reach_of(heir), replica.reports.borrow());
        let (heard_at, _) = reports.get(&heir).filter(|_| is_nearer)?;
        let since = *self.outdone_since.insert(since.unwrap_or_else(Instant::now));
        (*heard_at > Some(since + self.timers.patience())).then_some(heir)
    }

    /// An error from Raft is fatal, and shows in the next metrics.
    async fn command(&mut self, metrics: &Metrics, campaigns: bool) {
        let (replica, trigger) = (self.replica, self.raft.trigger());
        if campaigns {
            _ = trigger.elect(true).await;
        }
        if let Some(heir) = self.better_leader(metrics)
            && self.handed_over_at.elapsed() > HANDOVER
        {
            tracing::warn!(
                "handing over: this node has disk trouble, is out of reach, or has had its clock set"
            );
            self.handed_over_at = Instant::now();
            _ = trigger.transfer_leader(heir).await;
        }

        let limit_bytes = replica.config.log.snapshot_after_kib << 10;
        let written_bytes = self.growth.snapshot_bytes.load(Ordering::Relaxed);
        let due_bytes = snapshot_due_bytes(limit_bytes, written_bytes, replica.id);
        if replica.shared.wants_snapshot.swap(false, Ordering::Relaxed) {
            self.growth.is_asked.store(true, Ordering::Relaxed);
        }
        let is_asked = self.growth.is_asked.load(Ordering::Relaxed);
        if is_asked || self.growth.applied_bytes.load(Ordering::Relaxed) > due_bytes {
            _ = trigger.snapshot().await;
        }

        // A peer that is being sent a snapshot will need the entries after it.
        let is_sending = Arc::strong_count(&replica.transfers) > 1;
        let holds_off = is_sending && replica.store.contents().weight_bytes < 8 * due_bytes;
        if let Some(snapshot) = metrics.snapshot.filter(|id| Some(*id) != self.purged_for)
            && !holds_off
        {
            let point = replica.store.contents().purge_point(snapshot.index, limit_bytes / 2);
            if let Some(index) = point {
                _ = trigger.purge_log(index).await;
            }
            // Only now, since the caller may give up on the command above.
            self.purged_for = Some(snapshot);
        }
    }

    fn publish_status(&mut self, metrics: &Metrics) {
        let leader = match &*self.replica.shared.leadership.borrow() {
            LeaderState::Leading(_) => Some(self.replica.name.clone()),
            LeaderState::Following(node) => Some(node.name.clone()),
            LeaderState::Unknown => None,
        };
        let (since, goal) = self.applying;
        let has_applied = metrics.last_applied >= goal;
        if has_applied {
            self.applying = (Instant::now(), metrics.cluster_committed);
        }
        let keeps_up = has_applied
            || self.replica.is_current.load(Ordering::Relaxed) && since.elapsed() < MOST_LAG;
        let is_current = keeps_up && goal.is_some() && leader.is_some();
        self.replica.is_current.store(is_current, Ordering::Relaxed);
        // A new leader's first word of what is committed may be no more than its own snapshot.
        let is_in_term =
            metrics.last_applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id);
        self.has_recovered |= is_current && is_in_term && self.replica.is_caught_up();
        let index = |id: Option<LogId>| id.map_or(0, |id| id.index);
        let dispute = leader.is_none().then(|| self.replica.heard().disputes().pop_first());
        // An operator who reads of the halt may stop the node at once, so the mark comes first.
        let halt =
            self.replica.shared.halt.lock().clone().filter(|_| self.replica.is_rolled_back());
        // Likewise, one who sees that a node has been replaced may take it away at once.
        let (committed, mut members) =
            (&metrics.committed_membership_config, self.replica.latest_members());
        let is_of_this_log =
            self.replica.history().is_some_and(|it| it.has_written(*committed.log_id()));
        if is_of_this_log && (leader.is_some() || self.has_recovered) {
            members = Members::from(committed.membership()).with_nodes_of(members);
        }
        *self.replica.shared.status.lock() = LogStatus {
            leader,
            waiting_for: halt.or(dispute.flatten().map(|(_, dispute)| dispute.to_string())),
            has_recovered: self.has_recovered,
            applied_index: index(metrics.last_applied),
            ..LogStatus::with_members(self.replica, &members)
        };
    }
}

/// How far the log grows before the next snapshot. One that had much to write puts that off, but
/// only so far: what it wrote is mostly the entries since the one before.
fn snapshot_due_bytes(limit_bytes: u64, written_bytes: u64, id: NodeId) -> u64 {
    let due_bytes = (written_bytes / 2).clamp(limit_bytes, 2 * limit_bytes);
    // Each node is a little late by its own measure, so that a quorum is not busy at once.
    due_bytes + due_bytes / 256 * (id % 64)
}

fn instant(at: SerdeInstant<TokioInstant>) -> Instant {
    Instant::now() - openraft::Instant::elapsed(&at.into_inner())
}

fn has_committed_in_term(metrics: &Metrics) -> bool {
    let committed = metrics.local_committed;
    committed.is_some_and(|id| id.index > 0 && id.leader_id == metrics.vote.leader_id)
}

/// The healthy voter that has most of the leader's log, of those that are reached if there are any,
/// or else of those that can hand over to one.
fn heir(replica: &Replica, metrics: &Metrics) -> Option<NodeId> {
    let is_healthy =
        |id: &NodeId| replica.recent_report(*id).is_some_and(|report| report.is_healthy());
    let peers = metrics.membership_config.voter_ids().filter(|id| *id != replica.id);
    let heard_at = |id: &NodeId| metrics.heartbeat.as_ref()?.get(id)?.map(|at| at.into_inner());
    peers.filter(is_healthy).max_by_key(|id| {
        (
            replica.reach_of(*id),
            metrics.replication.as_ref().and_then(|matched| *matched.get(id)?),
            heard_at(id),
        )
    })
}

/// If this node leads, has a peer take over at once, instead of after an election timeout.
pub(crate) async fn hand_over(replica: &Replica, raft: &Raft) {
    let metrics = raft.metrics().borrow_watched().clone();
    let Some(heir) = heir(replica, &metrics).filter(|_| metrics.state == ServerState::Leader)
    else {
        return;
    };
    let handing = async {
        _ = raft.trigger().transfer_leader(heir).await;
        let mut leadership = replica.shared.leadership.subscribe();
        _ = leadership.wait_for(|now| matches!(now, LeaderState::Following(_))).await;
    };
    _ = timeout(HANDOVER, handing).await;
}

#[test]
fn snapshots_of_entries_that_do_not_compress_come_no_further_apart_with_time() {
    const LIMIT_BYTES: u64 = 1 << 20;
    let next = |due_bytes: u64, _| snapshot_due_bytes(LIMIT_BYTES, due_bytes * 11 / 10, 63);
    assert!((0..20).fold(100 * LIMIT_BYTES, next) < LIMIT_BYTES * 5 / 4);
}
