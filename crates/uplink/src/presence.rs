//! Who can reach whom, and what their clocks show. Each node answers every log node's pings, on a
//! link that carries nothing else, so that neither a backlog nor back-pressure looks like a cut.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all, select};
use hopcheck_net::{Config, Format, Link, LinkError, Node, Releases, Role, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::clocks::{Offset, Reading, Steady, Survey, unix_us};
use crate::lineage::is_same_node;
use crate::{BEAT, REDIAL, SILENCE};

pub const PRESENCE_SERVICE: &str = "presence";
/// A peer is out of reach after this many beats without a word.
const MISSED_BEATS: u32 = 5;
const MISSED: Duration = BEAT.saturating_mul(MISSED_BEATS);
/// A log node that has just started gives the others this long to be measured.
const FIRST_SURVEY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct Ping {
    format: Format,
    told: Option<Told>,
}

/// A leader's ping says when, by the cluster's time, the last was answered.
#[derive(Serialize, Deserialize)]
struct Told {
    answered_us: RangeInclusive<u64>,
    note: Vec<u8>,
}

/// The cluster's time, as a leader tells it.
pub struct ToldTime {
    /// How far it is ahead of [`Timekeeper::clock`].
    pub ahead_us: i64,
    /// What the next leader needs to know with it.
    pub note: Vec<u8>,
}

/// The same, by a node's own steady clock.
struct MeasuredTime {
    offset: Offset,
    note: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Pong {
    role: Role,
    machine: String,
    unix_us: u64,
}

/// Answers one log node's pings for ever. Each goes to `heard`, with the cluster's time if it tells that.
async fn answer(
    transport: &Transport,
    (own, node): (&Node, &Node),
    steady: Steady,
    heard: impl Fn(Option<MeasuredTime>),
) {
    let echo = async || -> Result<(), LinkError> {
        let mut link = transport.connect(node, PRESENCE_SERVICE).await?;
        let mut answered_us = 0;
        loop {
            let ping = timeout(SILENCE, link.receiver.recv::<Ping>()).await;
            let ours = answered_us..=answered_us;
            let Ping { format, told } = ping.map_err(std::io::Error::from)??;
            // Only a leader tells the time. A log node has the format from its own log.
            if told.is_some() && own.role != Role::Log {
                transport.releases().set_format(format);
            }
            heard(told.map(|it| MeasuredTime {
                offset: Offset::of(it.answered_us, ours),
                note: it.note,
            }));
            answered_us = steady.now_us();
            let pong = Pong { role: own.role, machine: own.machine().into(), unix_us: unix_us() };
            link.sender.send(&pong).await?;
        }
    };
    loop {
        let is_outage = matches!(echo().await, Err(LinkError::Closed | LinkError::Io(_)));
        sleep(if is_outage { REDIAL } else { SILENCE }).await;
    }
}

/// What an uplink hears of each log node. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Heard {
    steady: Steady,
    nodes: Arc<Mutex<BTreeMap<String, LastPing>>>,
}

#[derive(Clone, Copy)]
struct LastPing {
    at: Instant,
    /// The cluster's time, if the node leads.
    time: Option<Offset>,
}

impl Heard {
    /// Silence is measured against the other nodes, so that a stall of our own is none.
    pub fn is_silent(&self, name: &str) -> bool {
        let nodes = self.nodes.lock();
        let latest = nodes.values().map(|it| it.at).max();
        nodes.get(name).zip(latest).is_some_and(|(own, latest)| latest - own.at > MISSED)
    }

    /// The cluster's time, if this leader has told it.
    pub fn read_clock(&self, leader: &str) -> Option<Reading> {
        let offset = self.nodes.lock().get(leader)?.time?;
        let (own_us, now_us) = (self.steady.measure_machine().estimate_us(0), self.steady.now_us());
        let estimate_us = offset.estimate_us(own_us);
        let error_us = offset.as_of(now_us).error_us(estimate_us);
        Some(Reading { unix_us: now_us.saturating_add_signed(estimate_us), error_us })
    }

    /// Answers one log node's pings for ever.
    pub async fn answer(self, transport: Transport, node: Node, own: Node) {
        let note = |told: Option<MeasuredTime>| {
            let mut nodes = self.nodes.lock();
            let known = nodes.get(&node.name).and_then(|it| it.time);
            let time = told.map(|new| known.map_or(new.offset, |it| new.offset.narrowed_by(it)));
            nodes.insert(node.name.clone(), LastPing { at: Instant::now(), time });
        };
        note(None);
        answer(&transport, (&own, &node), self.steady, note).await;
    }
}

/// What a log node hears of the other nodes.
pub struct Presence {
    own: Node,
    config: Config,
    /// For how many more beats the last answer of each role counts. Beats are counted rather than
    /// time, since they slow down when this node does.
    gateways: AtomicU32,
    verifiers: AtomicU32,
    steady: Steady,
    started: Instant,
    clocks: Mutex<Clocks>,
}

/// Offsets from the steady clock.
#[derive(Default)]
struct Clocks {
    survey: Survey,
    own_us: i64,
    nodes_us: i64,
    /// What the last leader told, which may be this node.
    last_told: Option<MeasuredTime>,
    /// The time that this node tells. `None` until a new leader has said.
    telling_us: Option<i64>,
    /// An old term's may outlive the start of the next.
    timekeepers: usize,
}

impl Presence {
    pub fn new(config: &Config, own: &Node) -> Self {
        let (gateways, verifiers, steady, clocks) = Default::default();
        let (own, config, started) = (own.clone(), config.clone(), Instant::now());
        Self { own, config, gateways, verifiers, steady, started, clocks }
    }

    /// Serves a link for [`PRESENCE_SERVICE`]. Only an answer to a ping counts, so that a cut in
    /// either direction shows.
    pub async fn ping(&self, mut link: Link, releases: &Releases) -> Result<(), LinkError> {
        let mut last_trip = None;
        loop {
            let next = sleep(BEAT);
            let told = last_trip.and_then(|it| self.tell(it));
            let sent_us = self.steady.now_us();
            link.sender.send(&Ping { format: releases.format(), told }).await?;
            let pong = timeout(SILENCE, link.receiver.recv()).await;
            let Pong { role, machine, unix_us } = pong.map_err(std::io::Error::from)??;
            let trip = sent_us..=self.steady.now_us();
            let offset = Offset::of(unix_us..=unix_us, trip.clone());
            self.clocks.lock().survey.insert(&link.peer, &machine, offset);
            last_trip = Some(trip);
            match role {
                Role::Gateway => self.gateways.store(MISSED_BEATS, Relaxed),
                Role::Verifier => self.verifiers.store(MISSED_BEATS, Relaxed),
                Role::Log => {}
            }
            next.await;
        }
    }

    /// Answers the other log nodes' pings, and those of the `leader`, which this node's file may lack.
    pub async fn answer_peers(
        &self,
        transport: &Transport,
        leader: impl Fn() -> Option<Node>,
    ) -> Infallible {
        let heard = |told: Option<MeasuredTime>| {
            let mut clocks = self.clocks.lock();
            if let Some(mut new) = told.filter(|_| clocks.timekeepers == 0) {
                let known = clocks.last_told.as_ref();
                new.offset = known.map_or(new.offset, |it| new.offset.narrowed_by(it.offset));
                clocks.last_told = Some(new);
            }
        };
        let answer = |peer: Node| async move {
            answer(transport, (&self.own, &peer), self.steady, heard).await
        };
        let listed = || self.config.nodes_with(Role::Log);
        let unlisted = || leader().filter(|node| !listed().any(|it| is_same_node(it, node)));
        let answer_unlisted = async {
            loop {
                let leader = unlisted();
                let until_replaced = async {
                    while unlisted() == leader {
                        sleep(REDIAL).await;
                    }
                };
                match leader.clone() {
                    Some(node) => _ = select(pin!(answer(node)), pin!(until_replaced)).await,
                    None => until_replaced.await,
                }
            }
        };
        let peers = listed().filter(|it| it.name != self.own.name).cloned();
        join(join_all(peers.map(answer)), answer_unlisted).await.1
    }

    /// Waits a beat, and says whether a gateway and a verifier are both within reach.
    pub async fn next_beat(&self) -> bool {
        sleep(BEAT).await;
        self.survey();
        let count_down = |left: &AtomicU32| {
            left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
        };
        count_down(&self.gateways) & count_down(&self.verifiers)
    }

    /// The nodes' time.
    pub fn now_us(&self) -> u64 {
        self.steady.now_us().saturating_add_signed(self.clocks.lock().nodes_us)
    }

    /// The cluster's time as the last leader told it, counted on until now, and that leader's note.
    pub fn told_now(&self) -> Option<(u64, Vec<u8>)> {
        let (clocks, now_us) = (self.clocks.lock(), self.steady.now_us());
        let MeasuredTime { offset, note } = clocks.last_told.as_ref()?;
        let ahead_us = offset.as_of(now_us).estimate_us(clocks.nodes_us);
        Some((now_us.saturating_add_signed(ahead_us), note.clone()))
    }

    /// How far a node's clock is ahead of the nodes' time, if it is by more than the clock error.
    pub fn wrong_by_us(&self, name: &str) -> Option<i64> {
        let clocks = self.clocks.lock();
        clocks.survey.wrong_by_us(name, clocks.nodes_us, self.config.time.clock_error_us)
    }

    /// For a new leader. It waits until most nodes have been measured, unless they have had their chance.
    pub async fn keep_time(self: &Arc<Self>) -> Timekeeper {
        while 2 * self.survey() <= self.config.nodes.len() && self.started.elapsed() < FIRST_SURVEY
        {
            sleep(REDIAL).await;
        }
        let mut clocks = self.clocks.lock();
        (clocks.timekeepers, clocks.telling_us) = (clocks.timekeepers + 1, None);
        Timekeeper { presence: self.clone(), began_us: clocks.nodes_us }
    }

    /// Brings the nodes' time up to date, and says how many clocks went into it.
    fn survey(&self) -> usize {
        let (own, mut clocks) = (self.steady.measure_machine(), self.clocks.lock());
        clocks.own_us = own.estimate_us(clocks.own_us);
        clocks.survey.insert(&self.own.name, self.own.machine(), own);
        clocks.survey.forget_silent(self.steady.now_us());
        clocks.nodes_us = clocks.survey.median_us(clocks.own_us);
        clocks.survey.count()
    }

    fn tell(&self, trip: RangeInclusive<u64>) -> Option<Told> {
        let clocks = self.clocks.lock();
        let (ahead_us, note) = (clocks.telling_us?, clocks.last_told.as_ref()?.note.clone());
        let time_us = |it: &u64| it.saturating_add_signed(ahead_us);
        let answered_us = time_us(trip.start())..=time_us(trip.end());
        (clocks.timekeepers > 0).then_some(Told { answered_us, note })
    }
}

/// While it lives, its node's pings tell the cluster's time.
pub struct Timekeeper {
    presence: Arc<Presence>,
    began_us: i64,
}

impl Timekeeper {
    /// It began at the nodes' time.
    pub fn clock(&self) -> Steady {
        self.presence.steady.shifted(self.began_us)
    }

    /// How far the nodes' time has since moved ahead of that clock.
    pub fn nodes_ahead_us(&self) -> i64 {
        self.presence.clocks.lock().nodes_us.saturating_sub(self.began_us)
    }

    /// The time that the last leader told, counted on by this node's steady clock.
    pub fn last_told(&self) -> Option<ToldTime> {
        let clocks = self.presence.clocks.lock();
        let MeasuredTime { offset, note } = clocks.last_told.as_ref()?;
        let told_us = offset.as_of(self.presence.steady.now_us()).estimate_us(self.began_us);
        Some(ToldTime { ahead_us: told_us.saturating_sub(self.began_us), note: note.clone() })
    }

    pub fn tell(&self, ToldTime { ahead_us, note }: ToldTime) {
        let (telling_us, now_us) =
            (self.began_us.saturating_add(ahead_us), self.presence.steady.now_us());
        let told_us = now_us.saturating_add_signed(telling_us);
        let offset = Offset::of(told_us..=told_us, now_us..=now_us);
        let mut clocks = self.presence.clocks.lock();
        (clocks.telling_us, clocks.last_told) =
            (Some(telling_us), Some(MeasuredTime { offset, note }));
    }
}

impl Drop for Timekeeper {
    fn drop(&mut self) {
        self.presence.clocks.lock().timekeepers -= 1;
    }
}
