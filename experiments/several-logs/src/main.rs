//! How long a change waits for its place in one order, in two designs.
//!
//! ```sh
//! several-logs PARTITIONS RATE...
//! ```
//!
//! With one partition, a change has its position when its batch is committed. With more, the switches
//! are dealt among that many Raft groups, a further group commits their heads, and a change has its
//! position once heads that cover it are committed. Every group is three real log nodes with real
//! ledgers and syncs, on loopback, and each leader has a thread. The traffic is `larkspur`'s wave, so a few
//! switches send much of it. There are no gateways or verifiers, and no failover.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::FutureExt;
use hdrhistogram::Histogram;
use hopcheck_ledger::{Batch, Entry, LedgerMachine, Senders};
use hopcheck_log::{Leadership, Log, Term};
use hopcheck_model::{Network, Position, Seq, Step};
use hopcheck_net::{Config, Node, Role, Transport};
use hopcheck_workload::{Scenario, Shape, Spec, Workload};
use tokio::sync::Notify;
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECONDS: f64 = 3.0;
/// The wave is played round and round, with new `seq`s.
const CHANGES: usize = 200_000;
const BATCHES_UNDER_WAY: usize = 4;
const FULL_STEPS: usize = 6144;

struct Group {
    log: Log,
    term: Term,
    _followers: Vec<Log>,
}

struct Partition {
    group: Group,
    /// Each with its place in the wave.
    steps: Vec<(usize, Step)>,
    seqs: Vec<Seq>,
    position: Position,
}

/// The times at which the changes of committed batches were due, until they have their positions.
#[derive(Default)]
struct Committed {
    due: Mutex<Vec<Vec<Instant>>>,
    news: Notify,
}

async fn start_group(folder: &Path, network: &Arc<Network>) -> anyhow::Result<Group> {
    let (mut config, mut listeners) = (Config::new("several", "network.json", Vec::new()), vec![]);
    for name in ["a", "b", "c"] {
        let node = Node::new(name, Role::Log, "127.0.0.1:0");
        let listener = Transport::new(&config, name)?.listen(&node).await?;
        let address = listener.local_address().to_string();
        config.nodes.push(Node { address, data_dir: Some(folder.join(name)), ..node });
        listeners.push(listener);
    }
    let mut logs = Vec::new();
    for (node, mut listener) in config.nodes.iter().zip(listeners) {
        let machine =
            LedgerMachine::open(&folder.join(&node.name).join("ledger"), Default::default())?;
        let log = Log::open(&config, Transport::new(&config, &node.name)?, machine).await?;
        logs.push(log.clone());
        tokio::spawn(async move {
            loop {
                log.serve(listener.accept().await);
            }
        });
    }
    loop {
        for log in &logs {
            let leadership = log.leadership().borrow().clone();
            if let Leadership::Leading(term) = leadership
                && log.propose(term, Entry::Start(network.clone()).encode()).await.is_ok()
            {
                return Ok(Group { log: log.clone(), term, _followers: logs });
            }
        }
        sleep(Duration::from_millis(10)).await;
    }
}

impl Partition {
    /// Logs its share of the wave. A batch follows the last one's commit, or else a millisecond later.
    async fn play(&mut self, rate: f64, start: Instant, committed: &Committed) {
        let due_at = |count: usize, steps: &[(usize, Step)]| {
            let place = count / steps.len() * CHANGES + steps[count % steps.len()].0;
            Some(place as f64 / rate)
                .filter(|&at| at < SECONDS)
                .map(|at| start + Duration::from_secs_f64(at))
        };
        let (mut count, mut under_way) = (0, VecDeque::new());
        while due_at(count, &self.steps).is_some() || !under_way.is_empty() {
            let (now, mut due, mut encoded) = (Instant::now(), Vec::new(), Vec::new());
            while under_way.len() < BATCHES_UNDER_WAY
                && due.len() < FULL_STEPS
                && let Some(at) = due_at(count, &self.steps).filter(|&at| at <= now)
            {
                let index = count % self.steps.len();
                let step = &mut self.steps[index].1;
                let seq = &mut self.seqs[step.changes[0].switch.index()];
                (*seq, self.position, count) = (seq.next(), self.position.next(), count + 1);
                step.changes[0].seq = *seq;
                postcard::to_io(&(self.position, &*step, None::<()>), &mut encoded).unwrap();
                due.push(at);
            }
            let is_full = due.len() == FULL_STEPS;
            if !due.is_empty() {
                let entry = Batch::entry_of_encoded(0, &Senders::default(), due.len(), &[&encoded]);
                under_way.push_back((self.group.log.propose(self.group.term, entry), due));
            }
            let pause = if is_full {
                async {}.left_future()
            } else {
                sleep(Duration::from_micros(500)).right_future()
            };
            tokio::select! {
                biased;
                done = async { (&mut under_way[0].0).await }, if !under_way.is_empty() => {
                    done.expect("the leader stays");
                    committed.due.lock().unwrap().push(under_way.pop_front().unwrap().1);
                    committed.news.notify_one();
                }
                () = pause => {}
            }
        }
    }
}

/// Notes the waits of `count` changes. With `heads`, each round of them is committed there first.
async fn order(heads: Option<&Group>, committed: &Committed, count: u64) -> Histogram<u64> {
    let mut waits = Histogram::new(3).unwrap();
    while waits.len() < count {
        committed.news.notified().await;
        let batches = std::mem::take(&mut *committed.due.lock().unwrap());
        if let Some(Group { log, term, .. }) = heads {
            let entry = Entry::Blob { name: "heads".into(), value: Some(vec![0; 64].into()) };
            log.propose(*term, entry.encode()).await.expect("the leader stays");
        }
        let now = Instant::now();
        batches.iter().flatten().for_each(|&due| waits += (now - due).as_micros() as u64);
    }
    waits
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let (&count, rates) = numbers.split_first().expect("see the top of main.rs for the arguments");
    let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: 0.1, seed: 1 });
    let network = Arc::new(Network::clone(workload.network()));
    let mut wave = workload.wave();
    let events: Vec<_> = wave.run(&Scenario::wave(11.0)).into_iter().take(CHANGES).collect();
    let folder = tempfile::tempdir()?;
    let mut partitions = Vec::new();
    for index in 0..count {
        let own =
            events.iter().enumerate().filter(|(_, it)| it.change.switch.index() % count == index);
        partitions.push(Partition {
            group: start_group(&folder.path().join(index.to_string()), &network).await?,
            steps: own.map(|(place, event)| (place, event.change.clone().into())).collect(),
            seqs: vec![Seq(0); network.switch_slots()],
            position: Position(0),
        });
    }
    let heads = match count {
        1 => None,
        _ => Some(start_group(&folder.path().join("heads"), &network).await?),
    };
    let most = partitions.iter().map(|it| it.steps.len()).max().unwrap_or(0);
    print!("{count} logs, busiest {}%:", 100 * most / CHANGES);
    for &rate in rates {
        let (start, committed) = (Instant::now(), &Committed::default());
        let runtime =
            || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let waits = std::thread::scope(|scope| {
            for partition in &mut partitions {
                scope.spawn(move || {
                    runtime().block_on(partition.play(rate as f64, start, committed))
                });
            }
            let ordering = order(heads.as_ref(), committed, (rate as f64 * SECONDS) as u64);
            scope.spawn(move || runtime().block_on(ordering)).join().unwrap()
        });
        let [p50, p99] = [0.5, 0.99].map(|it| waits.value_at_quantile(it) as f64 / 1000.0);
        print!(" {}k {p50:.1}/{p99:.1};", rate / 1000);
    }
    println!(" (p50/p99 in ms)");
    drop(folder);
    std::process::exit(0)
}
