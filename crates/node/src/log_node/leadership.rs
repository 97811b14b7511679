//! How other tasks reach the leader, which one task owns.

use hopcheck_cluster::message::{FromVerifier, Report, ToGateway, ToVerifier};
use hopcheck_cluster::{EditOutcome, Leader, LinkId, PendingEdit};
use hopcheck_log::{Deposed, Term};
use hopcheck_model::Name;
use hopcheck_net::Frame;
use tokio::sync::{mpsc, oneshot};

/// Tried after each round of events, until it returns true.
pub type Call = Box<dyn FnMut(&mut Leader) -> bool + Send>;

pub enum Event {
    Gateway(LinkId, Name, mpsc::Sender<ToGateway>),
    Verifier(LinkId, Name, Report, mpsc::Sender<ToVerifier>),
    Heard(LinkId, FromVerifier),
    Closed(LinkId),
    Call(Call),
    /// The ledger can't be read, so another node must lead.
    Failed(hopcheck_ledger::Error),
}

/// A handle on the leader of one term. Its queues close when the term ends.
#[derive(Clone)]
pub struct Leadership {
    pub term: Term,
    pub desk: std::sync::Arc<Desk>,
    pub events: mpsc::Sender<Event>,
    /// Apart from the events, since the leader stops taking these when it is full. Each is
    /// decoded only when its turn comes, so that its changes are still in the cache when placed.
    pub changes: mpsc::Sender<(LinkId, Frame)>,
}

/// What the tasks of one term share, beside the leader.
pub struct Desk {
    /// For questions that keep a core busy.
    pub turns: std::sync::Arc<tokio::sync::Semaphore>,
    /// Likewise the diffs, and the plans.
    pub long_turns: std::sync::Arc<tokio::sync::Semaphore>,
    pub plans: tokio::sync::Semaphore,
    /// Read when an agent first asks.
    pub interfaces: std::sync::Arc<tokio::sync::Mutex<Option<hopcheck_cluster::InterfaceIndex>>>,
    pub tracking: super::faults::Tracking,
    pub pager: super::pages::Pager,
    pub delivery: super::alerts::Delivery,
}

impl Default for Desk {
    fn default() -> Self {
        Self {
            turns: tokio::sync::Semaphore::new(2).into(),
            long_turns: tokio::sync::Semaphore::new(2).into(),
            plans: tokio::sync::Semaphore::new(4),
            interfaces: Default::default(),
            tracking: Default::default(),
            pager: Default::default(),
            delivery: Default::default(),
        }
    }
}

impl Leadership {
    pub async fn ended(&self) {
        self.events.closed().await;
    }

    pub async fn send(&self, event: Event) -> Result<(), Deposed> {
        self.events.send(event).await.map_err(|_| Deposed)
    }

    /// Runs a function on the leader.
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Leader) -> T + Send + 'static,
    ) -> Result<T, Deposed> {
        let mut function = Some(function);
        self.until(move |leader| function.take().map(|function| function(leader))).await
    }

    /// The same, once `is_ready` says so.
    pub async fn call_when<T: Send + 'static>(
        &self,
        is_ready: impl Fn(&mut Leader) -> bool + Send + 'static,
        function: impl FnOnce(&mut Leader) -> T + Send + 'static,
    ) -> Result<T, Deposed> {
        let mut function = Some(function);
        self.until(move |leader| Some(function.take_if(|_| is_ready(leader))?(leader))).await
    }

    pub async fn outcome_of(&self, edit: PendingEdit) -> Result<EditOutcome, Deposed> {
        self.until(move |_| edit.outcome()).await
    }

    /// Runs a function on the leader after each round of events until it gives something, so keep
    /// it cheap. Dropping the future stops that.
    pub async fn until<T: Send + 'static>(
        &self,
        mut function: impl FnMut(&mut Leader) -> Option<T> + Send + 'static,
    ) -> Result<T, Deposed> {
        let (give, given) = oneshot::channel();
        let mut give = Some(give);
        let call = move |leader: &mut Leader| {
            if let Some(found) = function(leader)
                && let Some(give) = give.take()
            {
                drop(give.send(found));
            }
            give.as_ref().is_none_or(oneshot::Sender::is_closed)
        };
        self.send(Event::Call(Box::new(call))).await?;
        given.await.map_err(|_| Deposed)
    }
}
