//! What the tasks of one running log node share.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use hopcheck_net::{Config, Node};
use openraft::alias::LeaderIdOf;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::addresses::{Addresses, Answered, Dispute};
use crate::fork::Outline;
use crate::handle::Shared;
use crate::history::Branch;
use crate::host::SharedHost;
use crate::members::Turns;
use crate::raft::{LogId, Member, Members, NodeId, Types};
use crate::rejoin::{Heard, latest_members};
use crate::snapshot::Snapshots;
use crate::spares::Spares;
use crate::store::{Contents, Record, Store};
use crate::wire::{LeastTerm, Report};
use crate::{Condition, History};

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
    /// See [`crate::chosen`].
    pub given_up: BTreeSet<NodeId>,
    pub shared: Arc<Shared>,
    pub spares: Spares,
    /// The latest report of each peer, and when it came. All were made after this node started.
    /// The time is taken away once the peer's link has failed.
    pub reports: watch::Sender<BTreeMap<NodeId, (Option<Instant>, Report)>>,
    /// No entry that this node may have acknowledged before it started is later than this.
    pub floor: Mutex<Option<LogId>>,
    /// What it asks its peers to store, until it has caught up.
    pub least_term: Mutex<Option<LeastTerm>>,
    /// Held by whoever writes a vote before Raft runs, and while Raft is started.
    pub starting: tokio::sync::Mutex<()>,
    /// See [`crate::Machine::is_in_use`].
    pub is_in_use: Arc<AtomicBool>,
    /// The addresses, by name, that have come into the log since this node caught up.
    pub newly_logged: Mutex<BTreeMap<String, String>>,
    /// Whether each peer last said that it [hears a reached one](Self::hears_a_reached_peer).
    pub go_betweens: Mutex<BTreeMap<NodeId, bool>>,
    pub answered: Mutex<Answered>,
    /// Set once its own log has reached the floor.
    pub caught_up: AtomicBool,
    /// See [`Report::is_current`].
    pub is_current: AtomicBool,
    /// Set while this node leads and hears from a quorum.
    pub office: watch::Sender<Option<LeaderIdOf<Types>>>,
    pub is_muted: AtomicBool,
    /// The last term in which it has led, or found the leader silent.
    pub campaigns_after: AtomicU64,
    /// Held by whoever appends as the leader, so that each knows the index of its entries.
    pub tail: tokio::sync::Mutex<()>,
    pub changing_members: Turns,
    /// Each snapshot on its way to a peer holds a clone.
    pub transfers: Arc<()>,
    /// Told when the leader's snapshot fits only in place of this node's, which can be spared.
    pub needs_room: Notify,
}

impl Replica {
    pub fn election_timeout(&self) -> Duration {
        Duration::from_millis(self.config.log.election_timeout_ms)
    }

    /// The cluster file's address wins over the log's, so that a copy of a cluster that is started
    /// elsewhere never reaches the original. But one logged since the file was read is newer.
    pub fn node_of(&self, member: &Member) -> Node {
        let is_newer = self.newly_logged.lock().get(&member.name) == Some(&member.address);
        let listed = self.config.node(&member.name).ok().filter(|_| !is_newer);
        listed.cloned().unwrap_or_else(|| member.node())
    }

    /// The latest in its own log, committed or not. Those from before its history began may be
    /// another cluster's, and aren't to be dialled.
    pub fn logged_members(&self) -> Option<Members> {
        self.members_in(&self.store.contents())
    }

    fn members_in(&self, contents: &Contents) -> Option<Members> {
        let (history, snapshot) = (contents.history()?, self.snapshots.current());
        let covers = snapshot.as_ref().map(|it| &it.manifest.covers);
        let (at, members) = contents.members().or(covers.map(|it| (it.members_at, &it.members)))?;
        history.has_written(at).then(|| members.clone())
    }

    /// Those of the log nodes in its cluster file, and of the `logged` ones.
    ///
    /// A node that is being added goes by its file alone. The log may have an outdated address for
    /// the node that it replaces, and every quorum of that time has a majority of the older members.
    pub fn addresses(&self, logged: Option<&Members>) -> Addresses {
        let listed = Members::listed_in(&self.config);
        let logged = logged.filter(|it| it.voters.iter().all(|voters| voters.contains(&self.id)));
        let known = listed.nodes.iter().chain(logged.iter().flat_map(|it| &it.nodes));
        let dialled = known.map(|(id, member)| (*id, self.node_of(member).address)).collect();
        Addresses::of(self.id, dialled, &self.answered.lock())
    }

    /// Its file may list a former member, which a peer that is far behind has at an older address.
    pub fn members_addresses(&self) -> Addresses {
        let logged = self.logged_members();
        let mut addresses = self.addresses(logged.as_ref());
        addresses.0.retain(|id, _| logged.as_ref().is_none_or(|it| it.nodes.contains_key(id)));
        addresses
    }

    /// Why this node can't work with a peer that has these addresses.
    pub fn dispute(&self, peer: &str, theirs: &Addresses) -> Option<Dispute> {
        if theirs.0.is_empty() {
            return None;
        }
        let members = self.logged_members().unwrap_or_else(|| Members::listed_in(&self.config));
        self.addresses(Some(&members)).dispute(peer, theirs, &members)
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed)
    }

    pub fn is_reached(&self) -> bool {
        self.shared.is_reached.load(Ordering::Relaxed)
    }

    /// Why this node's disk makes it unfit to lead.
    pub fn disk_trouble(&self) -> Option<&'static str> {
        self.write_trouble().or(self.shared.damage.is_found().then_some("a file is damaged"))
    }

    /// Why this node's writes make no progress.
    fn write_trouble(&self) -> Option<&'static str> {
        let is_machine_stuck = self.shared.is_machine_stuck.load(Ordering::Relaxed);
        (self.store.is_disk_full().then_some("the disk is full"))
            .or(self.store.is_disk_stalled().then_some("the disk has stopped completing writes"))
            .or(is_machine_stuck.then_some("the disk is full, failing or stalled"))
    }

    /// It doesn't change while Raft runs.
    pub fn history(&self) -> Option<History> {
        self.store.contents().history()
    }

    pub fn is_rolled_back(&self) -> bool {
        self.store.synced().head.condition == Condition::RolledBack
    }

    pub fn branch(&self) -> Option<Branch> {
        Some(Branch { history: self.history()?, is_rolled_back: self.is_rolled_back() })
    }

    pub fn outline(&self) -> Outline {
        Outline::of(&self.store.contents())
    }

    pub fn contradicts(&self, theirs: &Outline) -> bool {
        theirs.contradicts(&self.store.contents())
    }

    /// A power cut may have come before its note of the last commit. Its peers' reports make up for
    /// that, but only until it has taken on a later vote.
    pub fn note_committed(&self, heard: &mut Heard) {
        let noted = self.store.contents().lineage.committed;
        if let Some(id) = heard.committed().filter(|id| Some(*id) > noted) {
            drop(self.store.write(vec![Record::Committed(id)]));
        }
        heard.reports.values_mut().for_each(|it| it.is_forked |= self.contradicts(&it.outline));
    }

    /// Goes by this outline, and by what the peer made of this node's when it last reported.
    pub fn may_have_forked_from(&self, id: NodeId, theirs: &Outline) -> bool {
        let is_unchecked = theirs.is_too_short_for(&self.store.contents());
        self.contradicts(theirs)
            || self.reports.borrow().get(&id).map_or(is_unchecked, |(heard_at, report)| {
                report.is_forked || is_unchecked && !self.is_recent(*heard_at)
            })
    }

    /// Its report to a peer with this log.
    pub fn report_to(&self, theirs: &Outline) -> Report {
        // The outline is taken last, so that it has every entry that the rest speaks of.
        let own = self.report();
        Report { outline: self.outline(), is_forked: self.contradicts(theirs), ..own }
    }

    pub fn report(&self) -> Report {
        let (contents, synced) = (self.store.contents(), self.store.synced());
        let members = self.members_in(&contents);
        let snapshot = self.snapshots.current();
        let covers = snapshot.as_ref().map(|snapshot| &snapshot.manifest.covers);
        let history = contents.history();
        let (vote, last) = (contents.head.vote, contents.last_id());
        // A leader sends entries before it has synced them, and may do that later.
        let may_lead = vote.is_some_and(|vote| vote.committed && vote.leader_id.node_id == self.id);
        let stored = if may_lead { last } else { synced.last };
        Report {
            history,
            vote,
            stored_term: synced.head.vote.map_or(0, |vote| vote.leader_id.term),
            last,
            promised: stored.max(covers.and_then(|covers| covers.last)),
            named: self.config.log_id.get(),
            addresses: self.addresses(members.as_ref()),
            members,
            condition: synced.head.condition,
            outline: Outline::default(),
            is_forked: false,
            caught_up: self.is_caught_up(),
            is_current: self.is_current.load(Ordering::Relaxed),
            has_disk_trouble: self.write_trouble().is_some(),
            has_damage: self.shared.damage.is_found(),
            is_reached: self.is_reached(),
        }
    }

    fn is_recent(&self, heard_at: Option<Instant>) -> bool {
        heard_at.is_some_and(|at| at.elapsed() < RECENT.max(2 * self.election_timeout()))
    }

    /// This node's own report, or a peer's if it is within reach. One of another branch is never
    /// caught up with this one.
    pub fn recent_report(&self, id: NodeId) -> Option<Report> {
        if id == self.id {
            return Some(self.report());
        }
        let (branch, reports) = (self.branch(), self.reports.borrow());
        let (_, report) = reports.get(&id).filter(|(at, _)| self.is_recent(*at))?;
        let is_on_branch = report.branch() == branch && !report.is_forked;
        Some(Report { caught_up: report.caught_up && is_on_branch, ..report.clone() })
    }

    /// What this node has to go by, to take part in the log.
    pub fn heard(&self) -> Heard {
        let (own, all) = ((self.id, self.report()), self.reports.borrow());
        let recent = all.iter().filter(|(_, (at, _))| self.is_recent(*at));
        Heard {
            me: self.id,
            reports: recent.map(|(id, (_, report))| (*id, report.clone())).chain([own]).collect(),
            listed: Members::listed_in(&self.config),
            given_up: self.given_up.clone(),
            raised: *self.least_term.lock(),
        }
    }

    /// The members according to the most complete log of this node's history.
    pub fn latest_members(&self) -> Members {
        let reports = self.all_reports();
        latest_members(&reports, reports[&self.id].held(), &Members::listed_in(&self.config))
    }

    /// This node's own report and the last of each peer, however old.
    pub fn all_reports(&self) -> BTreeMap<NodeId, Report> {
        let own = (self.id, self.report());
        let reports = self.reports.borrow();
        reports.iter().map(|(id, (_, report))| (*id, report.clone())).chain([own]).collect()
    }

    /// Whether another voter is fit to lead, and within reach of those whom a leader serves.
    pub fn hears_a_reached_peer(&self) -> bool {
        let is_fit = |id| self.recent_report(id).is_some_and(|it| it.is_healthy() && it.is_reached);
        self.latest_members().voter_ids().any(|id| id != self.id && is_fit(id))
    }

    /// Whether a peer is within reach of those whom a leader serves, and whether it is or hears one that is.
    pub fn reach_of(&self, id: NodeId) -> (bool, bool) {
        let is_reached = self.recent_report(id).is_some_and(|it| it.is_reached);
        (is_reached, is_reached || self.go_betweens.lock().get(&id) == Some(&true))
    }

    /// Whether another voter is fit to lead.
    pub fn has_healthy_peer(&self) -> bool {
        let is_healthy = |id| self.recent_report(id).is_some_and(|it| it.is_healthy());
        self.latest_members().voter_ids().any(|id| id != self.id && is_healthy(id))
    }
}
