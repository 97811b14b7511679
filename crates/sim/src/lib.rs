//! A seeded simulation of the real log and the real cores, under faults.
//!
//! A seed decides every fault, delay and lost write, and with the commit it replays a run exactly.
//! `world` has the processes, network and disks, and `faults` disturbs them. Each scenario puts
//! real code in the processes and checks what it does.

mod cluster;
mod faults;
mod histories;
mod log;
mod logs;
mod world;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

pub use cluster::drill::{Drill, run as drill};

/// How long a cluster has to work again once the last fault is undone.
const RECOVERY_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The log alone, with a machine that checks every entry
    Log,
    /// Log nodes that restart with a promise forgotten, or with a peer that is dead or full
    Rejoining,
    /// Three log nodes, with one full disk that has the last entry, or no room for two snapshots
    Room,
    /// A log node that needs the leader's snapshot, and has damage in a file that it would keep
    Damage,
    /// A log node that campaigns for one term after another, and is never heard asking for votes
    PreVotes,
    /// Five log nodes, of which one is gone, and whose followers keep restarting
    Elections,
    /// Log nodes with one disk that hangs or is full, or with links that carry nothing
    Stalls,
    /// Gateways that reach only a log node which the leader can't
    Heirs,
    /// Log nodes that lose their leader while syncs take seconds
    SlowDisks,
    /// Log nodes whose messages are held up again and again, and whose leader then fails
    Congestion,
    /// Log nodes of which one is taken away as soon as it is shown as replaced
    Members,
    /// Log nodes whose disks come to hold several logs, by second foundings, drills and restores
    Histories,
    /// A sole log node, with a crash or a failed sync at each call of its start, on whole and damaged files
    Disks,
    /// Restores and recoveries with a crash at each call, and chosen disks that come back out of date
    Restores,
    /// A restored log that loses its power or most of its disks as soon as it has begun
    LostDisks,
    /// All log nodes run on old copies, and then some get their disks back. The log loses an entry, which must be set aside
    Rollbacks,
    /// Log nodes, verifiers and gateways, with every answer decided again from scratch
    Cluster,
    /// The same, with floods of changes that wait for each other, and room to hold only a few
    Overload,
    /// The same as the cluster, with verdicts that are owed because every verifier has stopped
    Debts,
}

/// A bug to plant, to show that the simulation finds it. None needs a hook in the product's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// An entry is acknowledged before the sync that covers it
    AcknowledgeBeforeSync,
    /// A restarted node votes on the strength of its own disk, as in plain Raft
    TrustOwnDisk,
    /// A snapshot's files are never synced
    UnsyncedSnapshot,
    /// A snapshot is of the state when it is written, not when it was asked for
    SnapshotCapturedLate,
    /// A leader answers a read without asking a quorum whether it still leads
    ReadWithoutQuorum,
    /// One rule of the base never reaches the verifiers
    RuleLostInLoad,
}

/// What happened in a run that passed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The same for two runs of one seed.
    pub fingerprint: u64,
    /// From the end of the faults until everything was checked.
    pub recovery_ms: u64,
    /// How often each fault struck, and each thing of interest happened.
    pub counts: BTreeMap<String, u64>,
}

impl Outcome {
    fn new(
        world: &world::World,
        faults: &faults::Faults,
        faults_ms: u64,
        counts: impl IntoIterator<Item = (&'static str, u64)>,
    ) -> Self {
        let struck = faults.counts.iter().map(|(fault, count)| (format!("{fault:?}"), *count));
        let counts = counts.into_iter().map(|(name, count)| (name.into(), count)).chain(struck);
        let (fingerprint, recovery_ms) = (world.network.fingerprint(), world.now_ms - faults_ms);
        Self { fingerprint, recovery_ms, counts: counts.collect() }
    }

    /// Adds the counts of another run, and keeps the longer recovery.
    pub fn merge(mut self, other: Self) -> Self {
        other
            .counts
            .into_iter()
            .for_each(|(name, count)| *self.counts.entry(name).or_default() += count);
        Self { recovery_ms: self.recovery_ms.max(other.recovery_ms), ..self }
    }
}

/// Runs one seed. The error says which check failed, and when.
pub fn run(scenario: Scenario, seed: u64, bug: Option<Bug>) -> Result<Outcome, String> {
    let run = || match scenario {
        Scenario::Log => log::run(seed, bug),
        Scenario::Rejoining => log::stage::play(log::rejoining::STORIES, seed, bug),
        Scenario::Room => log::stage::play(log::room::STORIES, seed, bug),
        Scenario::Damage => log::stage::play(log::room::DAMAGE, seed, bug),
        Scenario::PreVotes => log::stage::play(log::votes::STORIES, seed, bug),
        Scenario::Elections => log::stage::play(log::votes::ELECTIONS, seed, bug),
        Scenario::Stalls => log::stage::play(log::stalls::STORIES, seed, bug),
        Scenario::Heirs => log::stage::play(log::stalls::HEIRS, seed, bug),
        Scenario::SlowDisks => log::stage::play(log::slow::STORIES, seed, bug),
        Scenario::Congestion => log::stage::play(log::congestion::STORIES, seed, bug),
        Scenario::Members => log::stage::play(log::members::STORIES, seed, bug),
        Scenario::Histories => histories::run(seed),
        Scenario::Disks => histories::play(histories::disks::STORIES, seed),
        Scenario::Restores => histories::play(histories::restores::STORIES, seed),
        Scenario::LostDisks => histories::play(histories::restores::LOST_DISKS, seed),
        Scenario::Rollbacks => histories::play(histories::restores::ROLLBACKS, seed),
        Scenario::Cluster => cluster::run(seed, bug, cluster::Strain::None),
        Scenario::Overload => cluster::run(seed, bug, cluster::Strain::Overload),
        Scenario::Debts => cluster::run(seed, bug, cluster::Strain::Debts),
    };
    let panics = hopcheck_node::contained_panics();
    let outcome = std::panic::catch_unwind(run).ok();
    let outcome = outcome.filter(|_| hopcheck_node::contained_panics() == panics);
    let outcome = outcome.unwrap_or_else(|| Err("a node panicked".into()));
    outcome.map_err(|failure| format!("seed {seed}: {failure}"))
}

/// The first check that failed, in any process.
#[derive(Clone, Default)]
struct Failures(Arc<Mutex<Option<String>>>);

impl Failures {
    fn report(&self, failure: String) {
        self.0.lock().get_or_insert(failure);
    }

    fn check(&self, now_ms: u64) -> Result<(), String> {
        self.0.lock().take().map_or(Ok(()), |failure| Err(format!("at {now_ms} ms, {failure}")))
    }
}

/// Runs each seed on one of a few plain threads, and gives the results in order. Not on rayon's:
/// the log uses that pool, and a thread that waits in it would start another run inside this one.
pub fn in_parallel<T: Send>(seeds: std::ops::Range<u64>, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let (seeds, results) = (Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let next = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8)) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let result = run(seed);
                    results.lock().insert(seed, result);
                }
            });
        }
    });
    results.into_inner().into_values().collect()
}
