//! How a sweep reads steps from a log node, and tables from snapshots, or else from that node.

use std::collections::VecDeque;
use std::task::Poll;

use bytes::Bytes;
use hopcheck_cluster::message::{Assignment, Need, Supply};
use hopcheck_cluster::reads;
use hopcheck_engine::{Engine, RuleReader};
use hopcheck_ledger::{Ledger, Placed, Setup};
use hopcheck_model::{Edit, Op, Position, Scope, Step, SwitchId, Targets};

use super::ranges::{difference, union};

/// A shard's tables at a position.
pub struct Snapshot {
    pub at: Position,
    pub engine: Engine,
}

impl Snapshot {
    /// It takes microseconds.
    pub fn share(&self) -> Self {
        Self { at: self.at, engine: self.engine.snapshot() }
    }

    fn holds(&self, scope: &Scope, at: Position) -> bool {
        let mirrored = || self.engine.mirrored().scope(self.engine.network().vrf_slots());
        self.at == at
            && difference(scope, &union([self.engine.scope(), &mirrored()])).ranges().is_empty()
    }
}

/// A log node that meets one need at a time.
pub trait Supplier: Send {
    /// Gives up on the last need.
    fn ask(&mut self, need: Need) -> impl Future<Output = Result<(), Unsupplied>> + Send;
    /// Never [`Supply::Wait`].
    fn next(&mut self) -> impl Future<Output = Result<Supply, Unsupplied>> + Send;
}

/// The log node failed, or lacks what was asked for. Another may do.
#[derive(Debug, thiserror::Error)]
#[error("a sweep couldn't read the log: {0}")]
pub struct Unsupplied(pub String);

fn gone() -> Unsupplied {
    Unsupplied("that part of the history isn't there".into())
}

/// Lets the caller move a long sweep to another thread.
pub(super) async fn yield_now() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Supplies from a ledger at hand, and so never waits.
pub(super) struct FromLedger<'a> {
    pub ledger: &'a Ledger,
    pub queued: VecDeque<Supply>,
}

impl Supplier for FromLedger<'_> {
    async fn ask(&mut self, need: Need) -> Result<(), Unsupplied> {
        self.queued.clear();
        let queue = |supply| {
            self.queued.push_back(supply);
            true
        };
        reads::supply(self.ledger, need, queue).map_err(|error| Unsupplied(error.to_string()))
    }

    async fn next(&mut self) -> Result<Supply, Unsupplied> {
        self.queued.pop_front().ok_or_else(gone)
    }
}

/// One shard's view of the log.
pub(super) struct Source<'a, S> {
    supplier: &'a mut S,
    pub assignment: Assignment,
    snapshots: Vec<Snapshot>,
    /// What was last opened, if a snapshot has it.
    opened: Option<(Snapshot, Scope)>,
}

/// The steps since the last sweep that may concern a shard. They stay encoded, to be small.
#[derive(Default)]
pub(super) struct Window {
    feeds: Vec<Bytes>,
    through: Position,
}

impl Window {
    pub fn edits_after(&self, position: Position) -> Vec<Edit> {
        self.steps()
            .filter(|it| it.position > position)
            .flat_map(|it| it.step.edits.clone())
            .collect()
    }

    pub fn steps(&self) -> impl Iterator<Item = Placed> + Send {
        let steps = self.feeds.iter().flat_map(|feed| {
            let mut rest = &feed[..];
            std::iter::from_fn(move || {
                (!rest.is_empty()).then(|| {
                    let placed: Placed;
                    (placed, rest) =
                        postcard::take_from_bytes(rest).expect("a feed holds whole steps");
                    placed
                })
            })
        });
        steps.take_while(|placed| placed.position <= self.through)
    }
}

impl<'a, S: Supplier> Source<'a, S> {
    pub fn new(supplier: &'a mut S, assignment: Assignment, snapshots: Vec<Snapshot>) -> Self {
        Self { supplier, assignment, snapshots, opened: None }
    }

    /// The steps in `(after, through]`, with those that write to these targets.
    pub async fn window(
        &mut self,
        after: Position,
        through: Position,
        targets: Targets,
    ) -> Result<Window, Unsupplied> {
        let (mut window, mut reached) = (Window { feeds: Vec::new(), through }, after);
        if after < through {
            self.supplier.ask(Need::Steps(self.assignment, after, targets)).await?;
        }
        while reached < through {
            let Supply::Feed(feed) = self.supplier.next().await? else { return Err(gone()) };
            reached = feed.through;
            window.feeds.push(feed.steps);
        }
        Ok(window)
    }

    /// Asks for the rules that bear on a scope. [`Self::rules`] reads them.
    pub async fn open(&mut self, scope: Scope, at: Position) -> Result<Setup, Unsupplied> {
        yield_now().await;
        let Some(own) = self.snapshots.iter().find(|it| it.holds(&scope, at)).map(Snapshot::share)
        else {
            return self.open_logged(scope, at).await;
        };
        let (network, intents) =
            (own.engine.network().clone(), own.engine.declared_intents().clone());
        self.opened = Some((own, scope));
        Ok(Setup { network, intents, since: at })
    }

    /// The same from the log, which also gives premises, and the filters for other destinations.
    pub async fn open_logged(&mut self, scope: Scope, at: Position) -> Result<Setup, Unsupplied> {
        self.opened = None;
        self.supplier.ask(Need::Within(self.assignment, at, scope)).await?;
        match self.supplier.next().await? {
            Supply::Start(_, setup) => Ok(setup),
            _ => Err(gone()),
        }
    }

    /// Routes come last, in key order.
    pub async fn rules(&mut self, mut take: impl FnMut(SwitchId, &Op)) -> Result<(), Unsupplied> {
        self.read(&mut take).await
    }

    /// The same for a reader that can do without most ACL entries.
    pub async fn read(&mut self, reader: &mut impl RuleReader) -> Result<(), Unsupplied> {
        if let Some((snapshot, scope)) = self.opened.take() {
            snapshot.engine.read_rules(&scope, reader);
            return Ok(());
        }
        loop {
            match self.supplier.next().await? {
                Supply::Rules(rules) => rules.for_each(|switch, op| reader.take(switch, op)),
                Supply::Done => return Ok(()),
                _ => return Err(gone()),
            }
        }
    }

    /// An engine for a scope that is ready to take the steps of a window, which begins `at` a position.
    pub async fn engine(
        &mut self,
        scope: Scope,
        at: Position,
        window: &Window,
    ) -> Result<Engine, Unsupplied> {
        if let Some(own) = self.ready(&scope, at, window) {
            return Ok(own.engine.snapshot());
        }
        let setup = self.open(scope.clone(), at).await?;
        let mut engine = Engine::new(setup.network.clone(), scope);
        self.rules(|switch, op| engine.load(switch, std::slice::from_ref(op))).await?;
        self.finish_load(&mut engine, (at, &setup), window, |_, _| {}).await?;
        Ok(engine)
    }

    /// The same for a caller that only walks classes. It may hold the whole shard, which saves loading.
    pub async fn unproved_engine(
        &mut self,
        scope: Scope,
        at: Position,
        window: &Window,
    ) -> Result<Engine, Unsupplied> {
        let whole = Scope::from(self.assignment.range);
        let scope = if self.ready(&whole, at, window).is_some() { whole } else { scope };
        let mut engine = self.engine(scope, at, window).await?;
        engine.drop_proof();
        Ok(engine)
    }

    fn ready(&self, scope: &Scope, at: Position, window: &Window) -> Option<&Snapshot> {
        self.snapshots.iter().find(|it| {
            (it.at, it.engine.scope()) == (at, scope)
                && window.steps().all(|placed| it.engine.lacks_for(&placed.step).is_empty())
        })
    }

    /// Completes an engine that has the rules of its own scope. It gets those of every target that
    /// its rewrites, or those of the `later` steps, send packets to. `also` sees them too.
    pub async fn finish_load(
        &mut self,
        engine: &mut Engine,
        (at, setup): (Position, &Setup),
        later: &Window,
        mut also: impl FnMut(SwitchId, &Op),
    ) -> Result<(), Unsupplied> {
        loop {
            let mut lacking = engine.unmirrored();
            later.steps().for_each(|it| lacking.extend(engine.lacks_for(&it.step).iter()));
            if lacking.is_empty() {
                break;
            }
            engine.mirror(&lacking);
            self.open(lacking.scope(setup.network.vrf_slots()), at).await?;
            self.rules(|switch, op| {
                engine.load(switch, std::slice::from_ref(op));
                also(switch, op);
            })
            .await?;
        }
        engine.finish_load();
        engine.apply(&Step { intents: Some(setup.intents.clone()), ..Step::default() });
        Ok(())
    }
}
