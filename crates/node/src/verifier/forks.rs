//! Fetches the tables that only a question needs, for a fork of the replica, on a thread of its own.
//!
//! A replica has one fork at most, which bounds the memory. It is kept for a while, and follows the
//! replica through the log, since the gate, a plan or an engineer soon asks again. It never passes the
//! replica, or a question that waits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use hopcheck_cluster::message::{Assignment, FromReplica, Question};
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_cluster::{Forked, Replica};
use hopcheck_model::Position;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::fetch::Fetcher;
use crate::process::{contained, spawn_thread};

/// How often a fork catches up. Reports wait while it makes up the rest for a round of the gate.
const FOLLOW: Duration = Duration::from_millis(50);
/// How often it tries to come that near before it answers a round.
const MOST_PASSES: usize = 8;
/// An unused fork is kept for this many times as long as its slowest fetch took, within these bounds.
const KEPT_FACTOR: u32 = 10;
const LEAST_KEPT: Duration = Duration::from_secs(1);
const MOST_KEPT: Duration = Duration::from_secs(120);

/// The replica's side.
pub struct Forks {
    assignment: Assignment,
    fetcher: Fetcher,
    /// To the thread, once a question has needed it. The leader bounds the questions that are out.
    requests: Option<mpsc::UnboundedSender<Request>>,
    /// In the order of their positions, by their ids on the wire.
    waiting: VecDeque<(u64, Question, oneshot::Receiver<Forked>)>,
    through: Arc<AtomicU64>,
}

struct Request {
    question: Question,
    /// A new fork at the question's position, in case none is kept.
    fresh: Replica,
    reply: oneshot::Sender<Forked>,
}

impl Forks {
    pub fn new(assignment: Assignment, fetcher: Fetcher) -> Self {
        let (requests, waiting, through) = Default::default();
        Self { assignment, fetcher, requests, waiting, through }
    }

    /// `None` if the thread has failed.
    pub fn start(&mut self, replica: &mut Replica, id: u64, question: Question) -> Option<()> {
        if self.requests.is_none() {
            let (sender, requests) = mpsc::unbounded_channel();
            let (fetcher, through) = (self.fetcher.clone(), self.through.clone());
            let keeper = Keeper { assignment: self.assignment, fetcher, requests, through };
            let name = format!("fork-{}", self.assignment.shard.0);
            spawn_thread(name, STACK_BYTES, keeper.run()).ok()?;
            self.requests = Some(sender);
        }
        let ((reply, replied), fresh) = (oneshot::channel(), replica.fork(self.fetcher.host()));
        self.waiting.push_back((id, question.clone(), replied));
        self.requests.as_ref()?.send(Request { question, fresh, reply }).ok()
    }

    /// Hands the replica the questions whose tables have come.
    pub fn poll(&mut self, replica: &mut Replica, mut send: impl FnMut(FromReplica)) {
        self.through.store(replica.through().0, Release);
        while let Some((.., replied)) = self.waiting.front_mut() {
            let tables = match replied.try_recv() {
                Err(TryRecvError::Empty) => return,
                tables => tables,
            };
            let (id, question, _) = self.waiting.pop_front().expect("there is one");
            match tables {
                Ok(it) => replica.handle_forked(id, question, it).into_iter().for_each(&mut send),
                // The leader asks again, at a later position.
                Err(_) => send(FromReplica::Respond { id, response: None }),
            }
        }
    }

    pub fn forget(&mut self, id: u64) {
        self.waiting.retain(|it| it.0 != id);
    }

    pub fn forget_all(&mut self) {
        self.waiting.clear();
    }
}

/// The thread's side.
struct Keeper {
    assignment: Assignment,
    fetcher: Fetcher,
    requests: mpsc::UnboundedReceiver<Request>,
    /// The replica's.
    through: Arc<AtomicU64>,
}

struct Kept {
    fork: Replica,
    slowest_fetch: Duration,
    used: Instant,
}

impl Kept {
    fn has_expired(&self) -> bool {
        self.used.elapsed() > (self.slowest_fetch * KEPT_FACTOR).clamp(LEAST_KEPT, MOST_KEPT)
    }
}

impl Keeper {
    async fn run(mut self) {
        let mut kept: Option<Kept> = None;
        loop {
            let request = match kept {
                Some(_) => timeout(FOLLOW, self.requests.recv()).await,
                None => Ok(self.requests.recv().await),
            };
            kept = match (request, kept) {
                (Ok(None), _) => return,
                (Ok(Some(request)), kept) if request.reply.is_closed() => kept,
                (Ok(Some(request)), kept) => {
                    let kept = contained(self.serve(request, kept)).await.flatten();
                    (self.fetcher.host().wake)();
                    kept
                }
                (Err(_), Some(kept)) if !kept.has_expired() => {
                    contained(self.follow(kept)).await.flatten()
                }
                (Err(_), _) => None,
            };
        }
    }

    async fn serve(
        &self,
        Request { question, fresh, reply }: Request,
        kept: Option<Kept>,
    ) -> Option<Kept> {
        let at = fresh.through();
        let fresh = Kept { fork: fresh, slowest_fetch: Duration::ZERO, used: Instant::now() };
        // A replica that was built again has gone back.
        let mut kept = kept.filter(|it| it.fork.through() <= at).unwrap_or(fresh);
        self.fetcher.advance(self.assignment, &mut kept.fork, at).await?;
        let tables = loop {
            if let Some(tables) = kept.fork.tables_for(&question) {
                break tables;
            }
            let began = Instant::now();
            self.fetcher.advance(self.assignment, &mut kept.fork, at).await?;
            let (shard, took) = (self.assignment.shard.0, began.elapsed());
            tracing::info!(
                shard,
                ms = took.as_millis() as u64,
                "fetched a proposed rewrite's routes"
            );
            kept.slowest_fetch = kept.slowest_fetch.max(took);
        };
        // The gate takes a late answer as the sign that another round would be quick.
        for _ in (0..MOST_PASSES).filter(|_| matches!(question, Question::Try(_))) {
            let began = Instant::now();
            kept = self.follow(kept).await?;
            if began.elapsed() < FOLLOW {
                break;
            }
        }
        drop(reply.send(tables));
        Some(Kept { used: Instant::now(), ..kept })
    }

    async fn follow(&self, mut kept: Kept) -> Option<Kept> {
        // In this order, since a request is sent before the replica goes past its position.
        let through = Position(self.through.load(Acquire));
        if self.requests.is_empty() {
            self.fetcher.advance(self.assignment, &mut kept.fork, through).await?;
        }
        Some(kept)
    }
}
