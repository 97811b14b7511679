//! Builds a replica from a log node's ledger, and brings one that has fallen behind up to date.
//!
//! These run on the thread of the replica or fork, which has nothing else to do meanwhile.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use hopcheck_cluster::message::{Assignment, Need, Response, SUPPLY_SERVICE, Supply};
use hopcheck_cluster::{Builder, Host, Replica, Room};
use hopcheck_engine::Engine;
use hopcheck_faults::sweep::{Snapshot, Supplier, Sweep, Unsupplied};
use hopcheck_ledger::Setup;
use hopcheck_model::{Network, Position};
use hopcheck_net::{Link, Node, Transport};
use hopcheck_pool::Pool;
use hopcheck_uplink::Directory;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

/// A log node that is working says so several times in this long.
const SILENCE: Duration = Duration::from_secs(2);
const CUT_OFF: &str = "it is silent, while other log nodes are heard";
const GONE: &str = "the tables are gone";
const PAUSE: Duration = Duration::from_millis(20);
/// A follower may be a moment short of the position that a sweep goes up to.
const TRIES: usize = 3;
const END: Position = Position(u64::MAX);

#[derive(PartialEq, Eq)]
pub enum CaughtUp {
    Yes,
    /// The steps that it lacks are no longer retained.
    TooFarBehind,
}

#[derive(Clone)]
pub struct Fetcher {
    transport: Transport,
    directory: Directory,
    /// The network of the last replica built, while any replica still has it.
    network: Arc<Mutex<Weak<Network>>>,
    dropped: Arc<AtomicBool>,
    pool: Pool,
    /// Rung when the pool has something for a replica that this one has built.
    bell: Arc<Notify>,
}

impl Fetcher {
    pub fn new(transport: Transport, directory: Directory, pool: Pool) -> Self {
        let (network, dropped, bell) = Default::default();
        Self { transport, directory, network, dropped, pool, bell }
    }

    /// One whose calls return `None` once the flag is set.
    pub fn until(self, dropped: Arc<AtomicBool>) -> Self {
        Self { dropped, bell: Arc::default(), ..self }
    }

    /// Returns once the pool has something for the replica.
    pub async fn await_pool(&self) {
        self.bell.notified().await;
    }

    pub fn is_led_by_this_release(&self) -> bool {
        let releases = self.transport.releases();
        let leaders = self.directory.leader().and_then(|it| releases.of(&it.name));
        leaders.is_some_and(|it| it.version == releases.own().version)
    }

    pub fn host(&self) -> Host {
        let (pool, bell) = (self.pool.clone(), self.bell.clone());
        let (room, clock) = (Room::default(), super::metrics::uptime);
        Host { pool, room, clock, wake: Arc::new(move || bell.notify_one()) }
    }

    pub async fn build(&self, assignment: Assignment) -> Option<Replica> {
        self.build_with(assignment, self.followers_first(assignment)).await
    }

    /// For one that was too far behind. A follower that lags would give it the same tables again.
    pub async fn rebuild(&self, assignment: Assignment) -> Option<Replica> {
        self.build_with(assignment, self.leader_first()).await
    }

    /// Sweeps the shard with what the first log node that has it all supplies.
    pub async fn sweep(
        &self,
        assignment: Assignment,
        sweep: &[u8],
        snapshots: Vec<Snapshot>,
    ) -> Option<Response> {
        let (nodes, mut reason) = (self.followers_first(assignment), "no log node is known".into());
        for node in nodes.iter().flat_map(|node| std::iter::repeat_n(node, TRIES)) {
            let mut supplier = FromNode { fetcher: self, node, link: None };
            let own = snapshots.iter().map(Snapshot::share).collect();
            match Sweep::respond(sweep, assignment, own, &mut supplier).await {
                Ok(response) => return Some(response),
                Err(error) => {
                    reason = error.to_string();
                    self.pause_after(node, error.into()).await?
                }
            }
        }
        // To be asked the same again would be no use if its history has gone.
        Some(Response::Failed(reason))
    }

    /// Passes on what one node has for a need, and then `None`. Each of the `failures` so far passes a node over.
    pub async fn relay(
        &self,
        assignment: Assignment,
        need: Need,
        failures: usize,
        to: mpsc::Sender<Option<Supply>>,
    ) {
        if failures > 0 {
            sleep(PAUSE).await;
        }
        let nodes = self.followers_first(assignment);
        let node = nodes.iter().cycle().nth(failures % nodes.len().max(1));
        let relay = async {
            let mut link = self.ask(node?, need).await.ok()?;
            loop {
                to.send(Some(self.next(&mut link).await.ok()?)).await.ok()?;
                self.bell.notify_one();
            }
        };
        let _: Option<()> = relay.await;
        drop(to.send(None).await);
        self.bell.notify_one();
    }

    /// Gives a replica that has stopped the tables that it lacks. Says whether it had to be built again
    /// instead, because they are no longer retained.
    pub async fn mirror(&mut self, assignment: Assignment, replica: &mut Replica) -> Option<bool> {
        let mut sources = replica.is_lacking().then(|| self.sources(self.leader_first()));
        while replica.is_lacking() {
            let node = sources.as_mut()?.next()?;
            match self.mirror_from(&node, assignment, replica).await {
                Ok(CaughtUp::Yes) => {}
                Ok(CaughtUp::TooFarBehind) => {
                    *replica = self.rebuild(assignment).await?;
                    return Some(true);
                }
                Err(error) => self.pause_after(&node, error).await?,
            }
        }
        Some(false)
    }

    /// Brings a fork to exactly this position, with nothing lacking. `None` if that is too long ago.
    pub async fn advance(
        &self,
        assignment: Assignment,
        fork: &mut Replica,
        to: Position,
    ) -> Option<()> {
        let mut sources = self.sources(self.leader_first());
        while fork.is_lacking() || fork.through() < to {
            let node = sources.next()?;
            let outcome = match fork.is_lacking() {
                true => self.mirror_from(&node, assignment, fork).await,
                false => self.catch_up_from(&node, assignment, fork, to..=to).await,
            };
            match outcome {
                Ok(CaughtUp::Yes) => {}
                Ok(CaughtUp::TooFarBehind) => return None,
                Err(error) => self.pause_after(&node, error).await?,
            }
        }
        Some(())
    }

    async fn mirror_from(
        &self,
        node: &Node,
        assignment: Assignment,
        replica: &mut Replica,
    ) -> anyhow::Result<CaughtUp> {
        while let Some(need) = replica.need(assignment) {
            let is_for_steps = matches!(need, Need::Steps(..));
            let mut link = self.ask(node, need).await?;
            while match self.next(&mut link).await? {
                Supply::Gone => return Ok(CaughtUp::TooFarBehind),
                Supply::Done if is_for_steps => bail!("it has yet to get that far"),
                supply => replica.handle_supply(supply),
            } {}
        }
        Ok(CaughtUp::Yes)
    }

    /// Only the leader is sure to have every step that it no longer feeds.
    fn leader_first(&self) -> Vec<Node> {
        self.directory.leader().into_iter().chain(self.directory.members()).collect()
    }

    /// Followers have less to do than the leader, and shards are dealt among them.
    fn followers_first(&self, assignment: Assignment) -> Vec<Node> {
        let mut nodes = self.directory.members();
        let leader = self.directory.leader().map(|leader| leader.name);
        nodes.sort_by_key(|node| Some(&node.name) == leader.as_ref());
        let followers = nodes.len().saturating_sub(1).max(1);
        nodes[..followers].rotate_left(assignment.shard.0 as usize % followers);
        nodes
    }

    async fn build_with(&self, assignment: Assignment, first: Vec<Node>) -> Option<Replica> {
        let started = Instant::now();
        let mut sources = self.sources(first);
        let replica = loop {
            let node = sources.next()?;
            match self.build_from(&node, assignment).await {
                Ok(replica) => break replica,
                Err(error) => self.pause_after(&node, error).await?,
            }
        };
        let (shard, ms) = (assignment.shard.0, started.elapsed().as_millis() as u64);
        tracing::info!(shard, position = replica.through().0, ms, "built a replica");
        Some(replica)
    }

    /// It goes no further than it must, since a log node has to sift every shard's steps.
    pub async fn catch_up(
        &mut self,
        assignment: Assignment,
        replica: &mut Replica,
        until: Position,
    ) -> Option<CaughtUp> {
        if let Some(follower) = self.followers_first(assignment).first() {
            _ = self.catch_up_from(follower, assignment, replica, until..=END).await;
        }
        if replica.through() >= until {
            return Some(CaughtUp::Yes);
        }
        for node in self.sources(self.leader_first()) {
            match self.catch_up_from(&node, assignment, replica, until..=END).await {
                Ok(caught_up) => return Some(caught_up),
                Err(error) => self.pause_after(&node, error).await?,
            }
        }
        None
    }

    /// The replica ends within `until`, if the node has the steps and nothing is lacking.
    async fn catch_up_from(
        &self,
        node: &Node,
        assignment: Assignment,
        replica: &mut Replica,
        until: RangeInclusive<Position>,
    ) -> anyhow::Result<CaughtUp> {
        let before = replica.through();
        let mut link = self.ask(node, replica.need_of_steps(assignment)).await?;
        while !replica.is_lacking() && replica.through() < *until.start() {
            // Verdicts wait for this, and another node can go on from where it stops.
            let next = self.directory.while_heard(node, self.next(&mut link)).await;
            match next.context(CUT_OFF)?? {
                Supply::Feed(mut feed) => {
                    feed.through = feed.through.min(*until.end());
                    replica.handle_feed(&feed);
                }
                Supply::Gone => return Ok(CaughtUp::TooFarBehind),
                Supply::Done => break,
                _ => bail!("tables came in place of steps"),
            }
        }
        if replica.through() == before {
            sleep(PAUSE).await;
        }
        Ok(CaughtUp::Yes)
    }

    async fn build_from(&self, node: &Node, assignment: Assignment) -> anyhow::Result<Replica> {
        let mut link = self.ask(node, Need::Tables(assignment)).await?;
        let Supply::Start(position, Setup { network, intents, .. }) = self.next(&mut link).await?
        else {
            bail!("the tables are gone, or came without their network");
        };
        let engine = Engine::new(self.share(network), assignment.range.into());
        let mut builder = Builder::new(engine, position);
        loop {
            match self.next(&mut link).await? {
                Supply::Rules(rules) => builder.handle_rules(&rules),
                Supply::Done => match builder.next_need(assignment) {
                    Some(need) => link = self.ask(node, need).await?,
                    None => return Ok(builder.finish(intents, self.host())),
                },
                _ => bail!(GONE),
            }
        }
    }

    /// Lets this verifier's replicas hold one copy of a network between them.
    fn share(&self, network: Arc<Network>) -> Arc<Network> {
        let mut last = self.network.lock();
        let shared = last.upgrade().filter(|last| *last == network).unwrap_or(network);
        *last = Arc::downgrade(&shared);
        shared
    }

    /// These nodes in turn, and then whichever the log has by then.
    fn sources(&self, first: Vec<Node>) -> impl Iterator<Item = Node> {
        first.into_iter().chain(std::iter::repeat_with(|| self.directory.members()).flatten())
    }

    /// Returns `None` if the replica is no longer wanted.
    async fn pause_after(&self, node: &Node, error: anyhow::Error) -> Option<()> {
        tracing::debug!(node = node.name, %error, "trying another log node");
        sleep(PAUSE).await;
        (!self.dropped.load(Ordering::Relaxed)).then_some(())
    }

    async fn ask(&self, node: &Node, need: Need) -> anyhow::Result<Link> {
        let connect = timeout(SILENCE, self.transport.connect(node, SUPPLY_SERVICE));
        let mut link = self.directory.while_heard(node, connect).await.context(CUT_OFF)???;
        link.sender.send(&(self.directory.lineage(), need)).await?;
        Ok(link)
    }

    async fn next(&self, link: &mut Link) -> anyhow::Result<Supply> {
        loop {
            ensure!(!self.dropped.load(Ordering::Relaxed), "the replica is no longer wanted");
            match timeout(SILENCE, link.receiver.recv()).await?? {
                Supply::Wait => {}
                supply => return Ok(supply),
            }
        }
    }
}

/// Meets a sweep's needs from one log node.
struct FromNode<'a> {
    fetcher: &'a Fetcher,
    node: &'a Node,
    link: Option<Link>,
}

impl Supplier for FromNode<'_> {
    async fn ask(&mut self, need: Need) -> Result<(), Unsupplied> {
        self.link = None;
        self.link = Some(self.fetcher.ask(self.node, need).await.map_err(unsupplied)?);
        Ok(())
    }

    async fn next(&mut self) -> Result<Supply, Unsupplied> {
        let link = self.link.as_mut().expect("a need comes first");
        self.fetcher.next(link).await.map_err(unsupplied)
    }
}

fn unsupplied(error: anyhow::Error) -> Unsupplied {
    Unsupplied(error.to_string())
}
