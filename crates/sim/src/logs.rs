//! The log nodes of a run: starting them, watching them, and replacing one now and then.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use hopcheck_log::{Admin, Condition, LeaderState, Log, LogError, LogStatus, Machine};
use hopcheck_net::{Config, NamedLog, Node, Role};
use parking_lot::Mutex;

use crate::faults::{Faults, Targets};
use crate::world::disk::FAILED_SYNC;
use crate::world::host::SimulatedHost;
use crate::world::{Environment, Program, World};
use crate::{Bug, Failures};

const ADMIN: &str = "operator";

/// How many log nodes a seed's run has.
pub fn log_nodes(seed: u64) -> usize {
    if seed % 3 == 2 { 5 } else { 3 }
}

/// What the log nodes' processes share with the run. Cheap to clone.
#[derive(Clone)]
pub struct Logs {
    /// The cluster file, which a node reads each time that it starts.
    pub config: Arc<Mutex<Config>>,
    /// The `log_id` in each machine's own copy of that file.
    named: Arc<Mutex<BTreeMap<String, NamedLog>>>,
    running: Arc<Mutex<BTreeMap<String, Running>>>,
    /// The node that is being replaced, and whether the log has let go of it.
    leaving: Arc<Mutex<Option<(String, bool)>>>,
    /// Whether a running node may stop because an operator has restored the log without it.
    pub may_be_displaced: bool,
    bug: Option<Bug>,
    failures: Failures,
}

struct Running {
    log: Log,
    /// The disk's count of writes when the node was first seen to have caught up.
    caught_up_at_write: Option<u64>,
    was_whole: bool,
}

/// Opens the log for one process, and takes it off the list when that ends.
pub struct Opener {
    pub config: Config,
    pub environment: Environment,
    logs: Logs,
}

impl Opener {
    pub async fn open(&self, machine: impl Machine) -> Result<Log, LogError> {
        let (host, name) =
            (SimulatedHost::start(&self.environment, self.logs.bug), &self.environment.name);
        let log = Log::open_on(host, &self.config, name, machine).await?;
        let running = Running { log: log.clone(), caught_up_at_write: None, was_whole: false };
        self.logs.running.lock().insert(name.clone(), running);
        Ok(log)
    }
}

impl Drop for Opener {
    fn drop(&mut self) {
        self.logs.running.lock().remove(&self.environment.name);
    }
}

impl Logs {
    pub fn new(world: &World, bug: Option<Bug>, failures: &Failures, count: usize) -> Self {
        let nodes = (1..=count).map(|number| node(world, &format!("log{number}"))).collect();
        let mut config = Config::new("simulated", "network.json", nodes);
        config.log.snapshot_after_kib = world.dice.pick(&[4, 16, 256]);
        let config = Arc::new(Mutex::new(config));
        Self {
            config,
            named: Arc::default(),
            running: Arc::default(),
            leaving: Arc::default(),
            may_be_displaced: false,
            bug,
            failures: failures.clone(),
        }
    }

    /// The cluster file on the machine of this name.
    pub fn file_of(&self, name: &str) -> Config {
        let log_id = self.named.lock().entry(name.into()).or_default().clone();
        Config { log_id, ..self.config.lock().clone() }
    }

    pub fn listed(&self) -> Vec<String> {
        self.config.lock().nodes_with(Role::Log).map(|node| node.name.clone()).collect()
    }

    /// The listed nodes, one that is leaving, and `others`.
    pub fn targets(&self, others: Vec<String>) -> Targets {
        let leaving = self.leaving.lock().clone().map(|(name, _)| name);
        let (logs, leader) = (self.listed().into_iter().chain(leaving).collect(), self.leader());
        let handles = self
            .running
            .lock()
            .iter()
            .map(|(name, node)| (name.clone(), node.log.clone()))
            .collect();
        Targets { logs, others, leader, handles }
    }

    /// Runs a log node. It may fail only when the power or a sync does.
    pub async fn keep_running(
        &self,
        environment: &Environment,
        node: impl for<'a> Fn(&'a Opener) -> BoxFuture<'a, anyhow::Result<()>>,
    ) {
        let Environment { name, disk, dice, .. } = environment;
        let mut config = self.file_of(name);
        if config.node(name).is_err() {
            let data_dir = Some(disk.folder().into());
            config.nodes.push(Node { data_dir, ..Node::new(name, Role::Log, format!("{name}:1")) });
        }
        let opener = Opener { config, logs: self.clone(), environment: environment.clone() };
        while let Err(error) = node(&opener).await {
            let is_displaced =
                self.may_be_displaced && error.to_string().contains("start this one again");
            if !(is_displaced || disk.is_blown() || format!("{error:#}").contains(FAILED_SYNC)) {
                self.failures.report(format!("{name} stopped: {error:#}"));
            }
            dice.sleep_ms(500, 1000).await;
        }
    }

    pub fn status(&self, name: &str) -> Option<LogStatus> {
        Some(self.running.lock().get(name)?.log.status())
    }

    /// Whether this node leads or follows.
    pub fn has_leader(&self, name: &str) -> bool {
        let running = self.running.lock();
        running.get(name).is_some_and(|it| *it.log.leadership().borrow() != LeaderState::Unknown)
    }

    pub fn leader(&self) -> Option<String> {
        let running = self.running.lock();
        let terms =
            running.iter().filter_map(|(name, node)| match *node.log.leadership().borrow() {
                LeaderState::Leading(term) => Some((term, name.clone())),
                _ => None,
            });
        terms.max().map(|(_, name)| name)
    }

    /// Whether every listed node is running, and says that it has caught up and applied `index`.
    pub fn have_applied(&self, index: u64) -> bool {
        let running = self.running.lock();
        self.leaving.lock().is_none()
            && self.listed().iter().all(|name| {
                let status = running.get(name).map(|node| node.log.status());
                status.is_some_and(|status| status.caught_up && status.applied_index >= index)
            })
    }

    /// What each node says of itself, for the report of a run that got stuck.
    pub fn describe(&self) -> String {
        let running = self.running.lock();
        let describe = |(name, node): (&String, &Running)| {
            format!("\n  {name}: {:?}", LogStatus { members: Vec::new(), ..node.log.status() })
        };
        running.iter().map(describe).collect()
    }

    /// Notes when a disk is emptied or mended, and sees a replacement through.
    pub fn tend(&self, world: &mut World, faults: &mut Faults) {
        let left = self.leaving.lock().take_if(|(_, has_left)| *has_left);
        if let Some((name, _)) = left {
            world.remove(&name);
            world.remove(ADMIN);
        }
        // A node that has deleted its log to make room counts as a lost disk too.
        for (name, node) in self.running.lock().iter_mut() {
            let is_whole = node.log.status().condition == Condition::Whole;
            if std::mem::replace(&mut node.was_whole, is_whole) && !is_whole {
                (faults.unmended, node.caught_up_at_write) = (Some(name.clone()), None);
            }
        }
        let Some(name) = faults.unmended.clone().filter(|_| self.leaving.lock().is_none()) else {
            return;
        };
        if let Some(node) = self.running.lock().get_mut(&name) {
            let (status, writes) = (node.log.status(), world.disk(&name).state().writes_done);
            // The status shows memory. A few writes later, that is on the disk too.
            if status.caught_up
                && status.condition == Condition::Whole
                && writes > *node.caught_up_at_write.get_or_insert(writes) + 3
            {
                faults.unmended = None;
            }
        }
    }

    pub fn replace_one(&self, world: &mut World, faults: &mut Faults, program: Program) {
        if faults.unmended.is_none() {
            let old = world.dice.pick(&self.listed());
            faults.unmended = Some(self.replace(world, old, program));
        }
    }

    /// Does what an operator would: edits the file, starts a new node, and asks for the change.
    /// Returns the new node's name.
    pub fn replace(&self, world: &mut World, old: String, program: Program) -> String {
        let new = format!("log{}", world.now_ms);
        tracing::warn!(ms = world.now_ms, old, new, "replacing");
        let mut config = self.config.lock();
        config.nodes.retain(|node| node.name != old);
        config.nodes.push(node(world, &new));
        drop(config);
        *self.leaving.lock() = Some((old, false));
        world.add(&new, program);
        let logs = self.clone();
        world.add(ADMIN, Rc::new(move |environment| logs.clone().set_members(environment).boxed()));
        new
    }

    async fn set_members(self, environment: Environment) {
        let admin =
            Admin::on(SimulatedHost::start(&environment, None), &self.config.lock().clone());
        while let Err(error) = admin.set_members().await {
            tracing::info!(%error, "asking again");
            environment.dice.sleep_ms(100, 500).await;
        }
        self.leaving.lock().iter_mut().for_each(|(_, has_left)| *has_left = true);
    }
}

fn node(world: &World, name: &str) -> Node {
    Node { data_dir: Some(world.data_dir(name)), ..Node::new(name, Role::Log, format!("{name}:1")) }
}
