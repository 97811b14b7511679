//! Keeps a gateway or a verifier in touch with whichever log node leads.
//!
//! An [`Uplink`] holds a link to every log node, so a new leader is heard the moment it takes
//! office, with no search and no timeout on the old one. A link serves at most one term: a node
//! that stops leading closes it. Nothing said in one term can therefore be read in another.

mod lineage;
mod presence;

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hopcheck_net::{Config, Link, LinkError, Node, Revoked, Role, Transport};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use lineage::{find_successor, held_by, is_same_node};

pub use lineage::Lineage;
pub use presence::{PRESENCE_SERVICE, Presence};

/// Takes a [`Lineage`] that has been replaced, and the last position that it is known to have had.
pub const LOSS_SERVICE: &str = "loss";
/// How often a log node says that it is there.
pub const BEAT: Duration = Duration::from_millis(40);
/// A link that has been silent this long is opened again.
const SILENCE: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(25);
const QUEUED_MESSAGES: usize = 1024;

/// What a log node sends down a link.
#[derive(Debug, Serialize, Deserialize)]
pub enum Downward<T> {
    /// The node is there.
    Beat,
    /// The node leads, and reads this link from now on. `members` are the log's nodes, which may
    /// have been replaced since the cluster file was written.
    Lead {
        term: u64,
        lineage: Lineage,
        members: Vec<Node>,
    },
    Message(T),
    /// The log's nodes. A new one of them may be the leader, or the next.
    Members(Vec<Node>),
    /// Comes before `Lead`, and whenever there are more.
    Revoked(Revoked),
    /// The last position in the log, which may be all that is left of it after a restore.
    Reached(u64),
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
    Lead {
        term: u64,
        lineage: Lineage,
        members: Vec<Node>,
        sender: mpsc::Sender<Up>,
        keep: oneshot::Sender<()>,
        reached: Arc<AtomicU64>,
    },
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
    role: Option<Role>,
    answered: presence::Heard,
    nodes: Vec<Node>,
    /// Not tasks of their own: on a busy thread, each hand-over between tasks waits a whole round.
    dialers: FuturesUnordered<BoxFuture<'static, ()>>,
    tell: mpsc::Sender<(usize, Heard<Up, Down>)>,
    heard: mpsc::Receiver<(usize, Heard<Up, Down>)>,
    followed: Option<Followed>,
    /// The dialers that have been warned of since a leader was last followed.
    refused: BTreeSet<usize>,
    /// The last position that the last leader followed has told of.
    reached: Arc<AtomicU64>,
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
            role: config.node(transport.name()).ok().map(|node| node.role),
            answered: presence::Heard::default(),
            transport,
            service,
            nodes: Vec::new(),
            dialers: FuturesUnordered::new(),
            tell,
            heard,
            followed: None,
            refused: BTreeSet::new(),
            reached: Arc::default(),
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
                Heard::Lead { lineage, members, .. } if self.is_stranger(lineage, &members) => {
                    self.refuse(dialer);
                }
                Heard::Lead { term, lineage, members, sender, keep, reached }
                    if self.is_news(term, lineage) =>
                {
                    self.followed = Some(Followed { dialer, term, _keep: keep });
                    self.refused.clear();
                    self.learn_members(members);
                    let leader = self.nodes[dialer].clone();
                    tracing::info!(leader = leader.name, term, "following");
                    let before = std::mem::replace(&mut self.reached, reached).load(Relaxed);
                    if before > 0 && lineage != self.lineage() {
                        self.tell_of_loss(leader.clone(), before);
                    }
                    self.whereabouts.send_modify(|it| {
                        (it.leader, it.lineage, it.refusal) = (Some(leader), lineage, None);
                        it.changes += 1;
                    });
                    return Event::Lead(sender);
                }
                Heard::Message(message) if is_followed => return Event::Message(message),
                Heard::Members(members) if is_followed => self.learn_members(members),
                Heard::Members(members) => self.dial(&members),
                Heard::Beat if is_followed => return Event::Beat,
                Heard::Closed if is_followed => {
                    self.followed = None;
                    self.whereabouts.send_modify(|it| {
                        it.leader = None;
                        it.changes += 1;
                    });
                    return Event::Lost;
                }
                _ => {}
            }
        }
    }

    /// Whether this log may run beside the one that was last followed.
    fn is_stranger(&self, lineage: Lineage, members: &[Node]) -> bool {
        let known = self.whereabouts.borrow();
        known.changes > 0
            && lineage != known.lineage
            && !lineage.replaces(members, known.lineage, &known.members)
    }

    fn refuse(&mut self, dialer: usize) {
        let Node { name, address, .. } = &self.nodes[dialer];
        let refusal = format!(
            "{name} at {address} leads another log. Stop it if it was given up, or restart this \
             node to follow it"
        );
        if self.refused.insert(dialer) {
            tracing::warn!("{refusal}");
        }
        self.whereabouts.send_modify(|it| it.refusal = Some(refusal));
    }

    /// Whether to follow this leader. Terms of two logs can't be compared.
    fn is_news(&self, term: u64, lineage: Lineage) -> bool {
        let known = self.lineage();
        self.followed.as_ref().is_none_or(|followed| match lineage == known {
            true => followed.term < term,
            false => known.generation < lineage.generation,
        })
    }

    /// Tries once. The other gateways and verifiers know nearly the same.
    fn tell_of_loss(&self, leader: Node, reached: u64) {
        let (transport, old) = (self.transport.clone(), self.lineage());
        tokio::spawn(async move {
            transport.connect(&leader, LOSS_SERVICE).await?.sender.send(&(old, reached)).await
        });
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
                if let Some(role) = self.role {
                    let (answered, transport) = (self.answered.clone(), self.transport.clone());
                    self.dialers.push(answered.answer(transport, node.clone(), role).boxed());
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
        let (sender, mut receiver) = link.split();
        let mut next = async || -> Result<Downward<Down>, LinkError> {
            timeout(SILENCE, receiver.recv()).await.map_err(std::io::Error::from)?
        };
        let (term, lineage, members) = loop {
            match next().await? {
                Downward::Lead { term, lineage, members } => break (term, lineage, members),
                Downward::Members(members) => self.pass(Heard::Members(members)).await,
                Downward::Revoked(more) => self.transport.revocations().extend(more),
                Downward::Beat | Downward::Message(_) | Downward::Reached(_) => {}
            }
        };
        self.vet_first_leader(lineage, &members).await?;
        let (keep, mut dropped) = oneshot::channel();
        let (queue, queued) = mpsc::channel(QUEUED_MESSAGES);
        let mut writing = pin!(sender.drain(queued).fuse());
        let reached = Arc::<AtomicU64>::default();
        let lead =
            Heard::Lead { term, lineage, members, sender: queue, keep, reached: reached.clone() };
        self.pass(lead).await;
        loop {
            tokio::select! {
                biased;
                _ = &mut dropped => return Ok(()),
                () = &mut writing => {}
                heard = next() => match heard? {
                    Downward::Message(message) => self.pass(Heard::Message(message)).await,
                    Downward::Revoked(more) => self.transport.revocations().extend(more),
                    Downward::Reached(position) => reached.store(position, Relaxed),
                    Downward::Members(members) => self.pass(Heard::Members(members)).await,
                    Downward::Beat | Downward::Lead { .. } => self.pass(Heard::Beat).await,
                },
            }
        }
    }

    /// A process that has just started knows no log to compare this one with, but its file may.
    async fn vet_first_leader(&self, lineage: Lineage, members: &[Node]) -> Result<(), LinkError> {
        let Whereabouts { changes: 0, members: listed, .. } = self.whereabouts.borrow().clone()
        else {
            return Ok(());
        };
        match find_successor(&self.transport, &listed, lineage, members).await {
            Some(Node { name, .. }) => Err(LinkError::Refused(format!(
                "it leads another log than {name}'s, which was restored or recovered later. Stop \
                 whichever has the wrong one"
            ))),
            None => Ok(()),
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
                        && held_by(&self.transport, &leader).await.is_ok_and(|it| it.0 != lineage)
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
