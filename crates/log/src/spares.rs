//! Links to each peer that are opened before they are needed.
//!
//! Opening one takes three round trips, and an election needs new ones for the pre-vote, the vote
//! and the first entries. Between sites, that would be most of a failover.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use hopcheck_net::{Link, Node};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::raft::{Member, node_id};
use crate::replica::Replica;

/// A new leader's replication, heartbeats and first read take one each. Votes give theirs back.
const WANTED: usize = 4;
const REFILL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Spares {
    /// By name and address, since a name that is used again is another node's.
    links: Mutex<BTreeMap<(String, String), Vec<Link>>>,
    /// When each peer last answered on a new link while an older one stayed silent.
    relinked_at: Mutex<BTreeMap<String, Instant>>,
}

impl Spares {
    pub fn take(&self, peer: &Node) -> Option<Link> {
        self.open_to(peer, Vec::pop)
    }

    /// The link must have nothing under way, and never have carried appends.
    pub fn keep(&self, peer: &Node, link: Link) {
        self.open_to(peer, |links| links.extend((links.len() < WANTED).then_some(link)));
    }

    /// For a peer that has stopped answering. If it has lost power, its links only seem open.
    pub fn forget(&self, peer: &str) {
        self.links.lock().retain(|(name, _), _| name != peer);
    }

    /// For a peer that answers on a new link and not on an old one. Its other links are suspect too.
    pub fn note_relinked(&self, peer: &str) {
        self.forget(peer);
        self.relinked_at.lock().insert(peer.into(), Instant::now());
    }

    pub fn is_relinked_since(&self, peer: &str, since: Instant) -> bool {
        self.relinked_at.lock().get(peer).is_some_and(|at| *at > since)
    }

    fn open_to<T>(&self, peer: &Node, work: impl FnOnce(&mut Vec<Link>) -> T) -> T {
        let mut all = self.links.lock();
        let links = all.entry((peer.name.clone(), peer.address.clone())).or_default();
        // They have been asked nothing, so whatever comes is the end.
        links.retain_mut(|link| link.receiver.recv_frame().now_or_never().is_none());
        work(links)
    }
}

/// Keeps the spares for a peer topped up while it answers.
pub(crate) async fn refill(replica: &Replica, member: &Member) -> Infallible {
    loop {
        sleep(REFILL).await;
        if replica.recent_report(node_id(&member.name)).is_some() {
            let node = replica.node_of(member);
            let lacking = WANTED - replica.spares.open_to(&node, |links| links.len());
            let open = |_| replica.host.connect(node.clone());
            let opened = join_all((0..lacking).map(open)).await;
            opened.into_iter().flatten().for_each(|link| replica.spares.keep(&node, link));
        }
    }
}
