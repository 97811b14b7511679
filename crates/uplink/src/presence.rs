//! Who can reach whom. Each gateway and verifier answers every log node's pings, on a link that
//! carries nothing else, so that neither a backlog nor back-pressure looks like a cut.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hopcheck_net::{Link, LinkError, Node, Role, Transport};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{BEAT, REDIAL, SILENCE};

pub const PRESENCE_SERVICE: &str = "presence";
/// A peer is out of reach after this many beats without a word.
const MISSED_BEATS: u32 = 5;
const MISSED: Duration = BEAT.saturating_mul(MISSED_BEATS);

/// When an uplink last heard each log node. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Heard(Arc<Mutex<BTreeMap<String, Instant>>>);

impl Heard {
    /// Silence is measured against the other nodes, so that a stall of our own is none.
    pub fn is_silent(&self, name: &str) -> bool {
        let heard = self.0.lock();
        let latest = heard.values().max();
        heard.get(name).zip(latest).is_some_and(|(own, latest)| *latest - *own > MISSED)
    }

    /// Answers one log node's pings for ever.
    pub async fn answer(self, transport: Transport, node: Node, role: Role) {
        let note = || self.0.lock().insert(node.name.clone(), Instant::now());
        note();
        let echo = async || -> Result<(), LinkError> {
            let mut link = transport.connect(&node, PRESENCE_SERVICE).await?;
            loop {
                let ping = timeout(SILENCE, link.receiver.recv::<()>()).await;
                ping.map_err(std::io::Error::from)??;
                note();
                link.sender.send(&role).await?;
            }
        };
        loop {
            let is_outage = matches!(echo().await, Err(LinkError::Closed | LinkError::Io(_)));
            sleep(if is_outage { REDIAL } else { SILENCE }).await;
        }
    }
}

/// What a log node hears of the gateways and verifiers.
#[derive(Default)]
pub struct Presence {
    /// For how many more beats the last answer of each role counts. Beats are counted rather than
    /// time, since they slow down when this node does.
    gateways: AtomicU32,
    verifiers: AtomicU32,
}

impl Presence {
    /// Serves a link for [`PRESENCE_SERVICE`]. Only an answer to a ping counts, so that a cut in
    /// either direction shows.
    pub async fn ping(&self, mut link: Link) -> Result<(), LinkError> {
        loop {
            let next = sleep(BEAT);
            link.sender.send(&()).await?;
            match timeout(SILENCE, link.receiver.recv()).await.map_err(std::io::Error::from)?? {
                Role::Gateway => self.gateways.store(MISSED_BEATS, Relaxed),
                Role::Verifier => self.verifiers.store(MISSED_BEATS, Relaxed),
                Role::Log => {}
            }
            next.await;
        }
    }

    /// Waits a beat, and says whether a gateway and a verifier are both within reach.
    pub async fn next_beat(&self) -> bool {
        sleep(BEAT).await;
        let count_down = |left: &AtomicU32| {
            left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
        };
        count_down(&self.gateways) & count_down(&self.verifiers)
    }
}
