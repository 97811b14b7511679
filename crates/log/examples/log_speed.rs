//! Times three log nodes on loopback, with real syncs: commits, bulk load and failover.
//!
//! `cargo run --release -p hopcheck-log --example log_speed -- [FOLDER]`

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hdrhistogram::Histogram;
use hopcheck_log::{Index, LeaderState, Log, Machine, SnapshotWriter, Term};
use hopcheck_net::{Config, Node, Role, Transport};
use tokio::sync::watch;
use tokio::time::sleep;

struct Discard;

impl Machine for Discard {
    fn restore(&mut self, _: Option<&Path>) -> io::Result<()> {
        Ok(())
    }

    fn apply(&mut self, _: Index, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        Ok(Box::new(|_| Ok(())))
    }
}

type Slot = watch::Sender<Option<Log>>;

async fn leader(slots: &[Slot]) -> (usize, Log, Term) {
    loop {
        for (number, slot) in slots.iter().enumerate() {
            if let Some(log) = slot.borrow().clone()
                && let LeaderState::Leading(term) = *log.leadership().borrow()
            {
                return (number, log, term);
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// Keeps `window` entries under way for three seconds.
async fn load(slots: &[Slot], entry_bytes: usize, window: usize) {
    let (_, log, term) = leader(slots).await;
    let entry = Bytes::from(vec![7; entry_bytes]);
    let mut waits = Histogram::<u64>::new(3).unwrap();
    let (start, mut proposals) = (Instant::now(), VecDeque::new());
    while start.elapsed() < Duration::from_secs(3) {
        while proposals.len() < window {
            proposals.push_back((Instant::now(), log.propose(term, entry.clone())));
        }
        let (sent, proposal) = proposals.pop_front().unwrap();
        proposal.await.expect("the leader changed under load");
        waits.record(sent.elapsed().as_micros() as u64).unwrap();
    }
    let rate = waits.len() as f64 / start.elapsed().as_secs_f64();
    futures::future::join_all(proposals.into_iter().map(|(_, proposal)| proposal)).await;
    let [p50, p99, worst] = [0.5, 0.99, 1.0].map(|quantile| waits.value_at_quantile(quantile));
    println!(
        "{entry_bytes:>8} B, {window:>4} under way: {rate:>7.0}/s {:>6.1} MB/s  \
         p50 {p50} µs  p99 {p99} µs  worst {worst} µs",
        rate * entry_bytes as f64 / 1e6
    );
}

async fn fail_over(config: &Config, slots: &[Slot], hands_over: bool) -> Duration {
    sleep(Duration::from_secs(1)).await;
    let (number, old, _) = leader(slots).await;
    slots[number].send_replace(None);
    let start = Instant::now();
    let stopping = tokio::spawn(async move {
        if hands_over {
            old.shutdown().await;
        }
    });
    let (_, new, term) = leader(slots).await;
    new.propose(term, Bytes::new()).await.unwrap();
    let gap = start.elapsed();
    stopping.await.unwrap();
    sleep(Duration::from_secs(2)).await;
    slots[number].send_replace(Some(
        Log::open(config, Transport::new(config, &config.nodes[number].name).unwrap(), Discard)
            .await
            .unwrap(),
    ));
    gap
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let parent = std::env::args_os().nth(1).map_or_else(std::env::temp_dir, Into::into);
    let folder = tempfile::TempDir::new_in(parent).unwrap();
    let mut config = Config::new("speed", "network.json", Vec::new());
    let slots: [Slot; 3] = Default::default();
    for (name, slot) in ["a", "b", "c"].into_iter().zip(slots.clone()) {
        let node = Node::new(name, Role::Log, "127.0.0.1:0");
        let mut listener = Transport::new(&config, name).unwrap().listen(&node).await.unwrap();
        let address = listener.local_address().to_string();
        config.nodes.push(Node { address, data_dir: Some(folder.path().join(name)), ..node });
        tokio::spawn(async move {
            loop {
                let link = listener.accept().await;
                slot.borrow().as_ref().inspect(|log| log.serve(link));
            }
        });
    }
    for (node, slot) in config.nodes.iter().zip(&slots) {
        slot.send_replace(Some(
            Log::open(&config, Transport::new(&config, &node.name).unwrap(), Discard)
                .await
                .unwrap(),
        ));
    }
    for (entry_bytes, window) in [(500, 1), (500, 4), (100, 1000), (64 << 10, 8), (1 << 20, 16)] {
        load(&slots, entry_bytes, window).await;
    }
    for (how, hands_over) in [("stops dead", false), ("hands over", true)] {
        let mut gaps = Vec::new();
        for _ in 0..5 {
            gaps.push(fail_over(&config, &slots, hands_over).await.as_millis());
        }
        println!("the leader {how}: next commit after {gaps:?} ms");
    }
}
