//! The handle through which a node uses its log.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::thread;

use bytes::Bytes;
use hopcheck_net::{Config, Link, Transport};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::applier::SharedMachine;
use crate::damage::Damage;
use crate::folder::Folder;
use crate::host::{RealHost, STOP_PATIENCE, SharedHost};
use crate::lead::Order;
use crate::run::{Inbox, Launch};
use crate::{Deposed, Host, Index, LeaderState, LogError, LogStatus, Machine, Term};

/// The service of the links that belong to the log. Pass them to [`Log::serve`].
pub const SERVICE: &str = hopcheck_net::LOG_SERVICE;

/// Resolves once the entry is durable on a quorum and this node's machine has applied it.
pub struct Proposal(oneshot::Receiver<Index>);

impl Future for Proposal {
    type Output = Result<Index, Deposed>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map_err(|_| Deposed)
    }
}

/// What the running node shows to its handles.
pub(crate) struct Shared {
    pub leadership: watch::Sender<LeaderState>,
    pub status: Mutex<LogStatus>,
    pub wants_snapshot: AtomicBool,
    /// See [`Log::set_reached`].
    pub is_reached: AtomicBool,
    /// See [`Log::set_machine_stuck`].
    pub is_machine_stuck: AtomicBool,
    pub damage: Arc<Damage>,
    /// See [`Log::set_halt`].
    pub halt: Mutex<Option<String>>,
    /// See [`Log::end_term`].
    pub unwanted_term: Mutex<Option<Term>>,
    /// Set when the node has ended, and has let go of its folder.
    ended: watch::Sender<bool>,
    error: Mutex<Option<LogError>>,
}

impl Shared {
    pub fn announce(&self, now: LeaderState) {
        self.leadership.send_if_modified(|known| std::mem::replace(known, now.clone()) != now);
    }

    /// Withdraws this node's own claim to lead, and leaves news of another leader alone.
    pub fn resign(&self) {
        if matches!(self.leadership.borrow().clone(), LeaderState::Leading(_)) {
            self.announce(LeaderState::Unknown);
        }
    }

    fn end(&self, outcome: Result<(), LogError>) {
        *self.error.lock() = outcome.err();
        self.announce(LeaderState::Unknown);
        self.ended.send_replace(true);
    }
}

/// A running log node. Cheap to clone. The node stops when the last clone is dropped.
#[derive(Clone)]
pub struct Log {
    shared: Arc<Shared>,
    links: mpsc::UnboundedSender<Link>,
    orders: mpsc::UnboundedSender<Order>,
    stop: mpsc::UnboundedSender<()>,
}

/// A node that has yet to be given a host.
struct Unstarted {
    config: Config,
    name: String,
    machine: SharedMachine,
    shared: Arc<Shared>,
    inbox: Inbox,
    opened: oneshot::Sender<()>,
}

impl Unstarted {
    async fn run(self, host: SharedHost) -> Result<(), LogError> {
        let Self { config, name, machine, shared, inbox, opened } = self;
        let folder = Folder::lock(&config, &name, host)?;
        Launch { config, folder, machine, shared, opened: Some(opened) }.run(inbox).await
    }
}

impl Log {
    /// Starts the log node that `transport` is for on threads of its own, and returns once the machine has been
    /// restored. The log keeps its files in `DATA_DIR/log`; the machine may use any other folder.
    pub async fn open(
        config: &Config,
        transport: Transport,
        machine: impl Machine,
    ) -> Result<Self, LogError> {
        let name = transport.name().to_owned();
        Self::start(config, &name, machine, |node| {
            let shared = node.shared.clone();
            let run = move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .thread_name("log-background")
                    .build()
                    .map_err(LogError::stopped)?;
                let started = runtime.block_on(async { RealHost::start_awaited(transport) });
                let (host, _last_jobs) = started.map_err(LogError::stopped)?;
                let outcome = runtime.block_on(node.run(host));
                runtime.shutdown_timeout(STOP_PATIENCE);
                outcome
            };
            let thread = thread::Builder::new().name("log".into());
            thread.spawn(move || shared.end(run())).map(drop).map_err(LogError::stopped)
        })
        .await
    }

    /// Like [`Self::open`], on the caller's runtime and a simulated host.
    pub async fn open_on(
        host: Arc<dyn Host>,
        config: &Config,
        name: &str,
        machine: impl Machine,
    ) -> Result<Self, LogError> {
        Self::start(config, name, machine, |node| {
            let shared = node.shared.clone();
            tokio::spawn(async move { shared.end(node.run(host).await) });
            Ok(())
        })
        .await
    }

    async fn start(
        config: &Config,
        name: &str,
        machine: impl Machine,
        spawn: impl FnOnce(Unstarted) -> Result<(), LogError>,
    ) -> Result<Self, LogError> {
        let shared = Arc::new(Shared {
            leadership: watch::Sender::new(LeaderState::Unknown),
            status: Mutex::default(),
            wants_snapshot: AtomicBool::default(),
            is_reached: AtomicBool::new(true),
            is_machine_stuck: AtomicBool::default(),
            damage: Arc::default(),
            halt: Mutex::default(),
            unwanted_term: Mutex::default(),
            ended: watch::Sender::new(false),
            error: Mutex::default(),
        });
        let (links, orders, stop) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (opened, is_open) = oneshot::channel();
        spawn(Unstarted {
            config: config.clone(),
            name: name.into(),
            machine: Arc::new(Mutex::new(machine)),
            shared: shared.clone(),
            inbox: Inbox { links: links.1, orders: orders.1, stop: stop.1 },
            opened,
        })?;
        let log = Self { shared, links: links.0, orders: orders.0, stop: stop.0 };
        match is_open.await {
            Ok(()) => Ok(log),
            Err(_) => Err(log.failed().await),
        }
    }

    /// Takes over a link that a peer opened for [`SERVICE`].
    pub fn serve(&self, link: Link) {
        _ = self.links.send(link);
    }

    pub fn leadership(&self) -> watch::Receiver<LeaderState> {
        self.shared.leadership.subscribe()
    }

    /// Appends an entry, if this node still leads in `term`. It doesn't wait, so many proposals
    /// can be under way, and the caller bounds how many. Those of one term are committed in the
    /// order of the calls, and none is committed unless all before it are. Any thread may call it.
    pub fn propose(&self, term: Term, entry: Bytes) -> Proposal {
        self.order(term, Some(entry))
    }

    /// Has a quorum confirm that this node still leads in `term`, and waits until its machine has
    /// applied every entry that was committed before the call.
    pub async fn read_index(&self, term: Term) -> Result<Index, Deposed> {
        self.order(term, None).await
    }

    fn order(&self, term: Term, entry: Option<Bytes>) -> Proposal {
        let (done, outcome) = oneshot::channel();
        if *self.shared.leadership.borrow() == LeaderState::Leading(term) {
            _ = self.orders.send(Order { term, entry, done });
        }
        Proposal(outcome)
    }

    /// Asks for a snapshot soon. The log also takes them by itself, as it grows.
    pub fn request_snapshot(&self) {
        self.shared.wants_snapshot.store(true, Ordering::Relaxed);
    }

    /// Has a peer take over soon, or else this node in a new term, if it still leads in this one.
    pub fn end_term(&self, term: Term) {
        *self.shared.unwanted_term.lock() = Some(term);
    }

    /// Says whether those whom the leader serves can reach this node. If they can't, and can reach
    /// a peer, it hands leadership over.
    pub fn set_reached(&self, is_reached: bool) {
        self.shared.is_reached.store(is_reached, Ordering::Relaxed);
    }

    /// Says whether the machine's own writes fail or hang. That counts as trouble with the disk.
    pub fn set_machine_stuck(&self, is_stuck: bool) {
        self.shared.is_machine_stuck.store(is_stuck, Ordering::Relaxed);
    }

    /// Says that one of the machine's files is damaged. The node hands leadership over, goes on
    /// voting, and stops once a restart can mend it.
    pub fn note_damage(&self, damage: impl std::fmt::Display) {
        self.shared.damage.note(damage);
    }

    /// Says why the log's user serves nobody, which must be that the log has lost acknowledged
    /// entries. The disk is then marked as [`crate::Condition::RolledBack`] until a recovery.
    pub fn set_halt(&self, reason: Option<String>) {
        *self.shared.halt.lock() = reason;
    }

    pub fn status(&self) -> LogStatus {
        self.shared.status.lock().clone()
    }

    /// Resolves if the log stops by itself. The process should then exit with this error.
    pub async fn failed(&self) -> LogError {
        self.ended().await;
        let error = self.shared.error.lock().take();
        match error {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }

    /// Hands leadership to a peer, if this node has it, and stops. Call it on SIGTERM.
    pub async fn shutdown(&self) {
        _ = self.stop.send(());
        self.ended().await;
    }

    async fn ended(&self) {
        _ = self.shared.ended.subscribe().wait_for(|ended| *ended).await;
    }
}
