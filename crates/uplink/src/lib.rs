//! Keeps a gateway or a verifier in touch with whichever log node leads.
//!
//! An [`Uplink`] holds a link to every log node, so a new leader is heard the moment it takes
//! office, with no search and no timeout on the old one. A link serves at most one term: a node
//! that stops leading closes it. Nothing said in one term can therefore be read in another.

mod clocks;
mod lineage;
mod presence;

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hopcheck_net::{Appendix, Config, Link, LinkError, NamedLog, Node, Revoked, Role, Transport};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use lineage::{held_by, is_same_node};

pub use clocks::{Reading, Steady, unix_us};
pub use lineage::{LastStep, Lead, Lineage, Reached};
pub use presence::{PRESENCE_SERVICE, Presence, Timekeeper, ToldTime};

/// How often a log node says that it is there.
pub const BEAT: Duration = Duration::from_millis(40);
/// A link that has been silent this long is opened again.
const SILENCE: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(25);
const QUEUED_MESSAGES: usize = 1024;
/// After it has decoded this much, a link lets its messages be taken, and the thread's other tasks run.
const BURST_BYTES: usize = 256 << 10;

/// What a log node sends down a link.
#[derive(Debug, Serialize, Deserialize)]
pub enum Downward<T> {
    /// The node is there.
    Beat,
    /// The node leads, and reads this link from now on. The first thing that it reads is an
    /// `Option<Reached>`. Each of the two has its log's ancestry, as text, in an [`Appendix`].
    Lead(Lead),
    Message(T),
    /// The log's nodes. A new one of them may be the leader, or the next.
    Members(Vec<Node>),
    /// Comes before `Lead`, and whenever there are more.
    Revoked(Revoked),
    /// Where the log ends, once it has a base or a step.
    Reached(LastStep),
    /// Why no node will lead until an operator has acted.
    Halted(String),
}

/// What an [`Uplink`] reports.
pub enum Event<Up, Down> {
    /// There is a new link to a leader, which knows nothing of what was sent on earlier ones.
    /// The queue is bounded, and closes when the link ends.
    Lead(mpsc::Sender<Up>),
    /// From the leader of the last [`Event::Lead`].
    Message(Down),
    /// That leader is still there. One comes every [`BEAT`].
    Beat,
    /// That link has ended.
    Lost,
}

/// What the dialer of one log node passes on.
enum Heard<Up, Down> {
    Lead { lead: Lead, ancestry: String, sender: mpsc::Sender<Up>, keep: oneshot::Sender<()> },
    Reached(LastStep),
    Message(Down),
    Members(Vec<Node>),
    Beat,
    Closed,
}

struct Followed {
    dialer: usize,
    term: u64,
    /// Dropping this closes the link.
    _keep: oneshot::Sender<()>,
}

/// Links to all the log nodes for one service, seen as one link to the leader.
pub struct Uplink<Up, Down> {
    transport: Transport,
    service: &'static str,
    /// `None` for a process that is not in the cluster file.
    own: Option<Node>,
    answered: presence::Heard,
    nodes: Vec<Node>,
    /// Not tasks of their own: on a busy thread, each hand-over between tasks waits a whole round.
    dialers: FuturesUnordered<BoxFuture<'static, ()>>,
    tell: mpsc::Sender<(usize, Heard<Up, Down>)>,
    heard: mpsc::Receiver<(usize, Heard<Up, Down>)>,
    followed: Option<Followed>,
    /// The dialers that have been warned of since a leader was last followed.
    refused: BTreeSet<usize>,
    named: NamedLog,
    whereabouts: watch::Sender<Whereabouts>,
}

impl<Up, Down> Uplink<Up, Down>
where
    Up: Serialize + Send + 'static,
    Down: DeserializeOwned + Send + 'static,
{
    /// It dials, reads and writes only while [`Self::next`] is being called.
    pub fn open(transport: Transport, config: &Config, service: &'static str) -> Self {
        let (tell, heard) = mpsc::channel(QUEUED_MESSAGES);
        let mut uplink = Self {
            own: config.node(transport.name()).ok().cloned(),
            answered: presence::Heard::default(),
            transport,
            service,
            nodes: Vec::new(),
            dialers: FuturesUnordered::new(),
            tell,
            heard,
            followed: None,
            refused: BTreeSet::new(),
            named: config.log_id.clone(),
            whereabouts: watch::Sender::default(),
        };
        uplink.learn_members(config.nodes_with(Role::Log).cloned().collect());
        uplink
    }

    /// A handle for opening further links. It learns of leaders only while `next` is being called.
    pub fn directory(&self) -> Directory {
        Directory {
            transport: self.transport.clone(),
            whereabouts: self.whereabouts.subscribe(),
            answered: self.answered.clone(),
        }
    }

    /// That of the last [`Event::Lead`]. What was learned under another may never have happened.
    pub fn lineage(&self) -> Lineage {
        self.whereabouts.borrow().lineage
    }

    /// The next event. Can be cancelled, as in `select!`, and loses nothing.
    pub async fn next(&mut self) -> Event<Up, Down> {
        loop {
            // A leader's beats bring it here soon after the cluster file has changed.
            if self.followed.is_some()
                && self.named.get().is_some_and(|it| it != self.lineage().id())
            {
                return self.lose();
            }
            let (dialer, heard) = poll_fn(|context| {
                if self.heard.is_empty() {
                    // No dialer ever ends. What they hear is taken at once, below.
                    _ = self.dialers.poll_next_unpin(context);
                }
                self.heard.try_recv().map_or(Poll::Pending, Poll::Ready)
            })
            .await;
            let is_followed = self.followed.as_ref().is_some_and(|it| it.dialer == dialer);
            match heard {
                Heard::Lead { lead, ancestry, sender, keep } if self.admits(dialer, &lead) => {
                    self.follow(dialer, lead, ancestry, keep);
                    return Event::Lead(sender);
                }
                Heard::Reached(last) if is_followed => self.note_reached(last),
                Heard::Message(message) if is_followed => return Event::Message(message),
                Heard::Members(members) if is_followed => self.learn_members(members),
                Heard::Members(members) => self.dial(&members),
                Heard::Beat if is_followed => return Event::Beat,
                Heard::Closed if is_followed => return self.lose(),
                _ => {}
            }
        }
    }

    /// Whether to follow this leader. One of a log that may not be followed is warned of.
    fn admits(&mut self, dialer: usize, lead: &Lead) -> bool {
        let Whereabouts { lineage, reached, members, .. } = self.whereabouts.borrow().clone();
        if let Some(objection) = lead.objection(self.named.get(), reached, &members) {
            let Node { name, address, .. } = &self.nodes[dialer];
            let refusal = format!("{name} at {address} leads another log {objection}");
            if self.refused.insert(dialer) {
                tracing::warn!("{refusal}");
            }
            self.whereabouts.send_modify(|it| it.refusal = Some(refusal));
            return false;
        }
        // Terms of two logs can't be compared, but one with no data yields to one that has some.
        self.followed.as_ref().is_none_or(|followed| match lead.lineage == lineage {
            true => followed.term < lead.term,
            false => reached.is_none() && lead.position.is_some(),
        })
    }

    fn follow(&mut self, dialer: usize, lead: Lead, ancestry: String, keep: oneshot::Sender<()>) {
        let Lead { term, lineage, members, position, .. } = lead;
        self.followed = Some(Followed { dialer, term, _keep: keep });
        self.refused.clear();
        self.learn_members(members);
        let leader = self.nodes[dialer].clone();
        tracing::info!(leader = leader.name, term, "following");
        self.whereabouts.send_modify(|it| {
            // This leader has yet to pass what was known of its log, so that is kept for the next.
            let first = position.map(|position| LastStep { position, logged_us: None });
            let known = it.reached.filter(|known| known.lineage == lineage);
            it.reached = known.or(first.map(|last| Reached { lineage, last }));
            (it.leader, it.lineage, it.refusal) = (Some(leader), lineage, None);
            it.ancestry = ancestry;
            it.changes += 1;
        });
    }

    fn note_reached(&self, last: LastStep) {
        // Nothing waits for this, so nothing is woken.
        self.whereabouts.send_if_modified(|it| {
            if it.reached.is_none_or(|known| known.last.position <= last.position) {
                it.reached = Some(Reached { lineage: it.lineage, last });
            }
            false
        });
    }

    fn lose(&mut self) -> Event<Up, Down> {
        self.followed = None;
        self.whereabouts.send_modify(|it| {
            it.leader = None;
            it.changes += 1;
        });
        Event::Lost
    }

    fn learn_members(&mut self, members: Vec<Node>) {
        self.dial(&members);
        self.whereabouts.send_modify(|it| it.members = members);
    }

    fn dial(&mut self, members: &[Node]) {
        for node in members {
            if !self.nodes.iter().any(|it| is_same_node(it, node)) {
                let dialer = Dialer {
                    index: self.nodes.len(),
                    transport: self.transport.clone(),
                    node: node.clone(),
                    service: self.service,
                    tell: self.tell.clone(),
                    whereabouts: self.whereabouts.clone(),
                };
                self.dialers.push(dialer.run().boxed());
                if let Some(own) = self.own.clone() {
                    let (answered, transport) = (self.answered.clone(), self.transport.clone());
                    self.dialers.push(answered.answer(transport, node.clone(), own).boxed());
                }
                self.nodes.push(node.clone());
            }
        }
    }
}

/// Keeps one link to one log node open.
struct Dialer<Up, Down> {
    index: usize,
    transport: Transport,
    node: Node,
    service: &'static str,
    tell: mpsc::Sender<(usize, Heard<Up, Down>)>,
    whereabouts: watch::Sender<Whereabouts>,
}

impl<Up: Serialize + Send + 'static, Down: DeserializeOwned> Dialer<Up, Down> {
    async fn run(self) {
        loop {
            let ended = match self.transport.connect(&self.node, self.service).await {
                Ok(link) => self.relay(link).await,
                Err(error) => Err(error),
            };
            self.pass(Heard::Closed).await;
            match ended {
                Ok(()) | Err(LinkError::Closed | LinkError::Io(_)) => sleep(REDIAL).await,
                Err(error) => {
                    tracing::warn!(node = self.node.name, %error, "can't use this log node");
                    let refusal = format!("{}: {error}", self.node.name);
                    self.whereabouts.send_modify(|it| it.refusal = Some(refusal));
                    sleep(SILENCE).await;
                }
            }
        }
    }

    async fn relay(&self, link: Link) -> Result<(), LinkError> {
        let (mut sender, mut receiver) = link.split();
        let mut burst_bytes = 0;
        let mut next = async || -> Result<(Downward<Down>, Appendix<String>), LinkError> {
            if burst_bytes >= BURST_BYTES {
                burst_bytes = 0;
                tokio::task::yield_now().await;
            }
            let frame = timeout(SILENCE, receiver.recv_frame()).await;
            let frame = frame.map_err(std::io::Error::from)??;
            burst_bytes += frame.bytes().len();
            frame.decode()
        };
        let (lead, ancestry) = loop {
            let (message, Appendix(ancestry)) = next().await?;
            match message {
                Downward::Lead(lead) => break (lead, ancestry.unwrap_or_default()),
                Downward::Halted(why) => self.whereabouts.send_modify(|it| it.refusal = Some(why)),
                Downward::Members(members) => self.pass(Heard::Members(members)).await,
                Downward::Revoked(more) => self.transport.revocations().extend(more),
                Downward::Beat | Downward::Message(_) | Downward::Reached(_) => {}
            }
        };
        let known = self.whereabouts.borrow().clone();
        sender.send(&(known.reached, known.ancestry)).await?;
        let (keep, mut dropped) = oneshot::channel();
        let (queue, queued) = mpsc::channel(QUEUED_MESSAGES);
        let mut writing = pin!(sender.drain(queued).fuse());
        self.pass(Heard::Lead { lead, ancestry, sender: queue, keep }).await;
        loop {
            tokio::select! {
                biased;
                _ = &mut dropped => return Ok(()),
                () = &mut writing => {}
                heard = next() => match heard?.0 {
                    Downward::Message(message) => self.pass(Heard::Message(message)).await,
                    Downward::Revoked(more) => self.transport.revocations().extend(more),
                    Downward::Reached(last) => self.pass(Heard::Reached(last)).await,
                    Downward::Members(members) => self.pass(Heard::Members(members)).await,
                    Downward::Beat => self.pass(Heard::Beat).await,
                    Downward::Lead(_) | Downward::Halted(_) => {}
                },
            }
        }
    }

    async fn pass(&self, heard: Heard<Up, Down>) {
        // Fails only once the uplink is gone, which also ends this dialer.
        drop(self.tell.send((self.index, heard)).await);
    }
}

#[derive(Clone, Default)]
struct Whereabouts {
    leader: Option<Node>,
    lineage: Lineage,
    ancestry: String,
    /// How far that log has got, once it has any data.
    reached: Option<Reached>,
    members: Vec<Node>,
    refusal: Option<String>,
    /// Counts the leaders found and lost, so that a quick return of the same one still shows.
    changes: u64,
}

impl Whereabouts {
    fn followed(&self) -> Option<Lineage> {
        (self.changes > 0).then_some(self.lineage)
    }
}

/// Opens links of their own, for requests. Cheap to clone.
#[derive(Clone)]
pub struct Directory {
    transport: Transport,
    whereabouts: watch::Receiver<Whereabouts>,
    answered: presence::Heard,
}

impl Directory {
    /// Gives up on `work`, which needs `node`, if that is silent while other log nodes are heard.
    /// This takes a fraction of a second, and no time for a node that is silent already.
    pub async fn while_heard<T>(&self, node: &Node, work: impl Future<Output = T>) -> Option<T> {
        let silent = async {
            while !self.answered.is_silent(&node.name) {
                sleep(BEAT).await;
            }
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = silent => None,
        }
    }

    /// The leader, if one is being followed.
    pub fn leader(&self) -> Option<Node> {
        self.whereabouts.borrow().leader.clone()
    }

    /// The cluster's time, once the leader that is being followed has told it.
    pub fn read_clock(&self) -> Option<Reading> {
        self.answered.read_clock(&self.leader()?.name)
    }

    /// Why a log node last couldn't be used, other than an outage, since a leader was last found.
    pub fn refusal(&self) -> Option<String> {
        self.whereabouts.borrow().refusal.clone()
    }

    /// That of the last leader followed.
    pub fn lineage(&self) -> Lineage {
        self.whereabouts.borrow().lineage
    }

    /// The same, or `None` before the first.
    pub fn followed(&self) -> Option<Lineage> {
        self.whereabouts.borrow().followed()
    }

    /// The same, but only while a leader is being followed.
    pub fn present(&self) -> Option<Lineage> {
        let whereabouts = self.whereabouts.borrow();
        whereabouts.leader.is_some().then_some(whereabouts.lineage)
    }

    /// Waits until [`Self::followed`] is another.
    pub async fn lineage_after(&self, old: Option<Lineage>) -> Lineage {
        let mut whereabouts = self.whereabouts.clone();
        match whereabouts.wait_for(|it| it.followed() != old).await.map(|it| it.lineage) {
            Ok(lineage) => lineage,
            Err(_) => std::future::pending().await,
        }
    }

    /// The nodes of the log.
    pub fn members(&self) -> Vec<Node> {
        self.whereabouts.borrow().members.clone()
    }

    /// Sends `request` to the leader on a new link. Waits through any outage.
    pub async fn ask(&self, service: &str, request: &(impl Serialize + Sync)) -> Exchange {
        self.ask_in(None, service, request).await.expect("any log will do")
    }

    /// The same, but gives up at a leader of another log than this one.
    pub async fn ask_in(
        &self,
        log: Option<Lineage>,
        service: &str,
        request: &(impl Serialize + Sync),
    ) -> Option<Exchange> {
        let mut whereabouts = self.whereabouts.clone();
        loop {
            let Whereabouts { leader, lineage, changes, .. } =
                whereabouts.borrow_and_update().clone();
            if let Some(leader) = leader {
                if log.is_some_and(|it| it != lineage) {
                    return None;
                }
                let open = async {
                    let mut link = self.transport.connect(&leader, service).await?;
                    // After a pause, another log may be at that address. Releases that can't tell
                    // close the link.
                    if log.is_some()
                        && held_by(&self.transport, &leader).await.is_ok_and(|it| it != lineage)
                    {
                        return Err(LinkError::Closed);
                    }
                    link.sender.send(request).await.map(|()| link)
                };
                let opened = unless_changed(&mut whereabouts, changes, open).await;
                if let Ok(link) = opened {
                    return Some(Exchange { link, whereabouts, changes });
                }
            }
            sleep(REDIAL).await;
        }
    }
}

/// A request's own link to the leader. It fails as soon as the uplink follows another node, so
/// that a paused leader holds nobody up. After a failure, ask again.
pub struct Exchange {
    link: Link,
    whereabouts: watch::Receiver<Whereabouts>,
    changes: u64,
}

impl Exchange {
    pub async fn send(&mut self, message: &(impl Serialize + Sync)) -> Result<(), LinkError> {
        unless_changed(&mut self.whereabouts, self.changes, self.link.sender.send(message)).await
    }

    /// Can be cancelled, as in `select!`, and loses nothing.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        unless_changed(&mut self.whereabouts, self.changes, self.link.receiver.recv()).await
    }
}

async fn unless_changed<T>(
    whereabouts: &mut watch::Receiver<Whereabouts>,
    changes: u64,
    work: impl Future<Output = Result<T, LinkError>>,
) -> Result<T, LinkError> {
    tokio::select! {
        biased;
        done = work => done,
        _ = whereabouts.wait_for(|now| now.changes != changes) => Err(LinkError::Closed),
    }
}
