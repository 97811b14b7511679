//! The threads of the leader and its standing links. Nothing that takes long runs on them.
//!
//! A link on the leader's own thread saves each message a wake-up, which a small cluster's waits show.
//! A large cluster's sockets and TLS would fill that thread, so its links go to relay threads.

use std::sync::Arc;

use hopcheck_net::{Config, Role};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::process::start_runtime;

/// In a cluster of so many gateways and verifiers, the leader's thread has the first links.
const FEW_PEERS: usize = 6;
const LEADERS_LINKS: usize = 12;
const MOST_RELAYS: usize = 8;

pub struct Hub {
    leader: Thread,
    relays: Vec<Thread>,
    leaders_links: usize,
}

struct Thread {
    runtime: Handle,
    /// Each of its links has a clone.
    links: Arc<()>,
}

impl Thread {
    fn links(&self) -> usize {
        Arc::strong_count(&self.links) - 1
    }
}

impl Hub {
    /// The threads end when the second value is dropped.
    pub fn start(config: &Config) -> std::io::Result<(Self, Vec<oneshot::Sender<()>>)> {
        let mut running = Vec::new();
        let mut start = |name: &str| {
            let (runtime, keep) = start_runtime(name)?;
            running.push(keep);
            Ok(Thread { runtime, links: Arc::default() })
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let relays = (0..(cores / 2).min(MOST_RELAYS)).map(|_| start("relay"));
        let relays = relays.collect::<std::io::Result<_>>()?;
        let peers = config.nodes.iter().filter(|node| node.role != Role::Log).count();
        let leaders_links = if peers <= FEW_PEERS { LEADERS_LINKS } else { 0 };
        Ok((Self { leader: start("leader")?, relays, leaders_links }, running))
    }

    pub fn leader(&self) -> &Handle {
        &self.leader.runtime
    }

    pub fn serve<T>(&self, link: impl Future<Output = T> + Send + 'static) {
        let relay = self.relays.iter().min_by_key(|relay| relay.links());
        let thread =
            relay.filter(|_| self.leader.links() >= self.leaders_links).unwrap_or(&self.leader);
        let counted = thread.links.clone();
        thread.runtime.spawn(async move {
            link.await;
            drop(counted);
        });
    }
}
