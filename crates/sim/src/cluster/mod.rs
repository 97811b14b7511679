//! A whole cluster: the real log nodes, verifiers and gateways, under clients that check it.
//!
//! A run fails if a verdict, witness, cut or audit differs from the from-scratch checker's, an
//! acknowledged change is lost or moves, a switch's order is broken, a node stops by itself, or
//! any change is still unanswered, or any replica missing, well after the faults end.

mod client;
pub mod drill;
mod observer;
mod record;
mod workload;

use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use hopcheck_model::Network;
use hopcheck_model::json::read_network;
use hopcheck_net::{Node, Role, Transport};
use parking_lot::Mutex;

use crate::faults::Faults;
use crate::logs::{Logs, log_nodes};
use crate::world::{Environment, Program, World};
use crate::{Bug, Failures, Outcome, RECOVERY_MS};
use client::Client;
use record::ClientRecord;

const FAULTS_MS: u64 = 10_000;
const VERIFIERS: [&str; 3] = ["verifier1", "verifier2", "verifier3"];
const GATEWAYS: [&str; 2] = ["gateway1", "gateway2"];
const CLIENTS: u64 = 2;
/// Under overload.
const HELD_CHANGES: NonZeroUsize = NonZeroUsize::new(16).unwrap();

#[derive(Clone)]
struct ClusterRun {
    logs: Logs,
    network: Arc<Network>,
    record: Arc<Mutex<ClientRecord>>,
    failures: Failures,
    /// Whether changes carry `time_us`, and clients report progress.
    is_timed: bool,
    /// Whether the first client sends its changes through the gate.
    has_gate: bool,
    /// Whether some routes are tunnels or NAT, whose targets lie on other shards.
    has_tunnels: bool,
    is_overloaded: bool,
    bug: Option<Bug>,
}

/// What a cluster has to bear beside the faults.
#[derive(Clone, Copy, PartialEq)]
pub enum Strain {
    None,
    /// It has little room for held changes.
    Overload,
    /// Now and then all verifiers stop for so long that verdicts are owed.
    Debts,
}

pub fn run(seed: u64, bug: Option<Bug>, strain: Strain) -> Result<Outcome, String> {
    let is_overloaded = strain == Strain::Overload;
    let mut world = World::new(seed);
    let run = ClusterRun {
        has_tunnels: seed % 4 == 3,
        is_overloaded,
        ..ClusterRun::new(&world, bug, log_nodes(seed))
    };
    if is_overloaded {
        run.logs.config.lock().held_changes = HELD_CHANGES;
    }
    let (logs, record) = (&run.logs, &run.record);
    let log_node = run.start_all(&mut world);

    let mut faults = Faults::new(&world);
    let replace_at_ms = world.dice.within(2000, 3 * FAULTS_MS);
    loop {
        let has_faults = world.now_ms < FAULTS_MS;
        let others = || VERIFIERS.iter().chain(&GATEWAYS).map(ToString::to_string).collect();
        let targets = || logs.targets(others());
        faults.step(&mut world, has_faults.then_some(targets));
        logs.tend(&mut world, &mut faults);
        if strain == Strain::Debts && has_faults && world.now_ms % 4000 == 1500 {
            faults.stop_for(&mut world, &VERIFIERS, 1200..3000);
        }
        if has_faults && world.now_ms == replace_at_ms {
            logs.replace_one(&mut world, &mut faults, log_node.clone());
        }
        run.failures.check(world.now_ms)?;
        if !has_faults && world.now_ms.is_multiple_of(50) {
            let mut record = record.lock();
            record.is_closed = record.sent.len() >= 20;
            if record.is_closed && record.is_complete() && logs.have_applied(0) {
                break;
            }
            if world.now_ms > FAULTS_MS + RECOVERY_MS {
                return Err(format!(
                    "the cluster didn't come back: {}{}",
                    stuck(&record),
                    logs.describe()
                ));
            }
        }
    }
    let record = record.lock();
    record
        .check(&run.network, &workload::base(run.has_tunnels), run.is_timed)
        .map_err(|error| format!("{error:#}"))?;
    Ok(Outcome::new(&world, &faults, FAULTS_MS, record.counts()))
}

fn stuck(record: &ClientRecord) -> String {
    let unanswered = record.sent.iter().filter(|(_, sent)| sent.verdicts.is_empty());
    let unanswered: Vec<_> = unanswered.map(|(key, sent)| (key, sent.position)).take(5).collect();
    format!(
        "loaded {}, {} sent, {} watched, redundant at {:?}, unanswered {unanswered:?}",
        record.is_loaded,
        record.sent.len(),
        record.watched.len(),
        record.redundant_at
    )
}

impl ClusterRun {
    fn new(world: &World, bug: Option<Bug>, log_nodes: usize) -> Self {
        let failures = Failures::default();
        let logs = Logs::new(world, bug, &failures, log_nodes);
        let path = world.data_dir("network.json");
        std::fs::write(&path, workload::network().to_string()).expect("a writable folder");
        let network = Arc::new(read_network(&path).expect("a valid network"));

        let mut config = logs.config.lock();
        config.network = path;
        config.shards = Some(world.dice.within(1, 5) as usize);
        config.replicas = world.dice.pick(&[1, 2, 2, 2]);
        let roles = VERIFIERS.map(|name| (name, Role::Verifier));
        for (name, role) in roles.into_iter().chain(GATEWAYS.map(|name| (name, Role::Gateway))) {
            config
                .nodes
                .push(Node { threads: Some(2), ..Node::new(name, role, format!("{name}:1")) });
        }
        drop(config);
        Self {
            logs,
            network,
            record: Arc::default(),
            failures,
            bug,
            has_tunnels: false,
            is_overloaded: false,
            has_gate: world.dice.percent(50),
            is_timed: world.dice.percent(35),
        }
    }

    /// Returns the program of a log node, for any that is added later.
    fn start_all(&self, world: &mut World) -> Program {
        let log_node = self.program(|run, environment| async move {
            run.logs
                .keep_running(&environment, |opener| {
                    let (config, name) = (opener.config.clone(), &opener.environment.name);
                    let transport = Transport::new(&config, name).expect("there is no TLS");
                    hopcheck_node::run_log_with(config, transport, |machine| opener.open(machine))
                        .boxed()
                })
                .await;
            Ok(())
        });
        self.logs.listed().iter().for_each(|name| world.add(name, log_node.clone()));
        let verifier = self.program(|run, environment| async move {
            let config = run.logs.config.lock().clone();
            hopcheck_node::run_verifier(config, &environment.name).await
        });
        VERIFIERS.iter().for_each(|name| world.add(name, verifier.clone()));
        let gateway = self.program(|run, environment| {
            let config = run.logs.config.lock().clone();
            client::gateway(config, environment)
        });
        GATEWAYS.iter().for_each(|name| world.add(name, gateway.clone()));
        for number in 0..CLIENTS {
            let client =
                self.program(move |run, environment| Client::run(run, environment, number));
            world.add(&format!("client{number}"), client);
        }
        world.add("observer", self.program(observer::observe));
        log_node
    }

    /// A process whose error fails the run.
    fn program<F>(&self, main: impl Fn(ClusterRun, Environment) -> F + 'static) -> Program
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let run = self.clone();
        Rc::new(move |environment: Environment| {
            let (name, failures) = (environment.name.clone(), run.failures.clone());
            let report = move |error| failures.report(format!("{name}: {error:#}"));
            main(run.clone(), environment).map(|ended| ended.unwrap_or_else(report)).boxed()
        })
    }
}
