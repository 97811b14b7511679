//! An operator's mistakes and restores put several logs on the log nodes' disks.
//!
//! Each run plays one story, in an order and with pauses that its seed draws, and then a few
//! [incidents](incidents). After each, all nodes must hold one log, which has every acknowledged entry
//! that the operator didn't give up.

pub mod disks;
mod gateway;
mod incidents;
mod node;
pub mod restores;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use hopcheck_log::{Admin, Choice, Host, LogError, StoppedNode};
use hopcheck_net::{Config, HistoryId};
use parking_lot::Mutex;

use crate::faults::Faults;
use crate::logs::{Logs, log_nodes};
use crate::world::disk::Disk;
use crate::world::host::SimulatedHost;
use crate::world::{Environment, World};
use crate::{Failures, Outcome, RECOVERY_MS};
use node::{Entry, Record};

const OPERATOR: &str = "operator";

pub struct HistoriesRun {
    world: World,
    logs: Logs,
    failures: Failures,
    record: Arc<Mutex<Record>>,
    /// Entries that must be kept, besides those in the record.
    kept: Vec<Entry>,
    /// The nodes that the operator names in `--give-up`.
    gone: Vec<String>,
    /// The longest that the log has taken to come back, from the operator's last act.
    recovery_ms: u64,
}

/// Its name, its number of log nodes, and its faults and checks.
pub type Story = (&'static str, usize, fn(&mut HistoriesRun) -> Result<(), String>);

pub fn play(stories: &[Story], seed: u64) -> Result<Outcome, String> {
    let (name, count, story) = stories[seed as usize % stories.len()];
    let mut stage = HistoriesRun::start(seed, count);
    stage.age()?;
    story(&mut stage).map_err(|why| format!("{name}: {why}"))?;
    Ok(Outcome::new(&stage.world, &Faults::new(&stage.world), stage.world.now_ms, [(name, 1)]))
}

pub fn run(seed: u64) -> Result<Outcome, String> {
    let mut stage = HistoriesRun::start(seed, log_nodes(seed));
    stage.age()?;
    let story = match seed % 4 {
        0 => stage.found_again().map(|()| "second_foundings"),
        1 => stage.bring_in_a_drill().map(|()| "drills"),
        _ => stage.restore(seed % 16 == 2),
    }?;
    stage.time_recovery(HistoriesRun::settle)?;
    stage.check()?;
    let mut counts = incidents::play(&mut stage)?;
    counts.insert(story, 1);
    let outcome = Outcome::new(&stage.world, &Faults::new(&stage.world), 0, counts);
    Ok(Outcome { recovery_ms: stage.recovery_ms, ..outcome })
}

impl HistoriesRun {
    fn start(seed: u64, count: usize) -> Self {
        let (mut world, failures) = (World::new(seed), Failures::default());
        let mut logs = Logs::new(&world, None, &failures, count);
        logs.may_be_displaced = true;
        let record = Arc::<Mutex<Record>>::default();
        for name in logs.listed() {
            let shared = (logs.clone(), record.clone());
            let program = move |environment| {
                let (logs, record) = shared.clone();
                async move {
                    logs.keep_running(&environment, |it| node::run(it, record.clone()).boxed())
                        .await
                }
                .boxed()
            };
            world.add(&name, Rc::new(program));
        }
        Self { world, logs, failures, record, kept: Vec::new(), gone: Vec::new(), recovery_ms: 0 }
    }

    /// All start with no disk mounted, and then get their disks back one at a time.
    fn found_again(&mut self) -> Result<(), String> {
        self.stop_all();
        let mounted = |stage: &Self, name: &str| stage.world.data_dir(name);
        let unmounted = |stage: &Self, name: &str| mounted(stage, name).with_extension("disk");
        self.kept = self.take_acknowledged();
        for name in self.shuffled() {
            fs::rename(mounted(self, &name), unmounted(self, &name)).expect("a data folder");
            self.world.start(&name);
        }
        self.age()?;
        for name in self.shuffled() {
            self.world.kill(&name);
            self.world.disk(&name).replace(false);
            fs::rename(unmounted(self, &name), mounted(self, &name)).expect("a data folder");
            self.world.start(&name);
            self.wait(0, 1500)?;
        }
        // The second log's entries are on the folders that the disks now hide.
        self.take_acknowledged();
        Ok(())
    }

    /// A backup is restored on a spare machine, which later takes a node's place.
    fn bring_in_a_drill(&mut self) -> Result<(), String> {
        let (backup, name) = (self.back_up()?, self.shuffled().remove(0));
        self.stop_all();
        self.put_in_a_drill(&name, backup)?;
        self.start_all(self.shuffled())?;
        self.wait(2000, 3000)?;
        self.world.kill(&name);
        self.world.disk(&name).replace(false);
        self.world.start(&name);
        Ok(())
    }

    /// The drill has a cluster file of its own, which may have the real addresses.
    fn put_in_a_drill(&mut self, name: &str, backup: PathBuf) -> Result<(), String> {
        let (mut config, spare) = (self.logs.file_of("spare"), self.world.data_dir("spare"));
        config.log_id.set(self.logs.file_of(name).log_id.get());
        let is_elsewhere = self.world.dice.percent(50);
        for node in &mut config.nodes {
            node.data_dir = Some(spare.clone());
            node.address += if is_elsewhere { "0" } else { "" };
        }
        self.choose(config, name, Some(backup))?;
        self.world.disk(name).replace(false);
        fs::rename(spare, self.world.data_dir(name)).expect("a data folder");
        Ok(())
    }

    /// Different backups are restored on one node or more, and the nodes start in any order.
    fn restore(&mut self, is_by_majority: bool) -> Result<&'static str, String> {
        let mut order = self.shuffled();
        let count = if is_by_majority { 1 } else { self.world.dice.pick(&[1, 1, 2, order.len()]) };
        let mut backups = Vec::new();
        for _ in 0..count {
            backups.push(self.back_up()?);
            self.wait(10, 200)?;
        }
        self.stop_all();
        self.take_acknowledged();
        let is_in_order = is_by_majority || self.world.dice.percent(40);
        if is_by_majority {
            self.gone = order[order.len() / 2 + 1..].to_vec();
        }
        for (name, backup) in order.iter().zip(backups) {
            self.world.disk(name).replace(false);
            let id = self.choose(self.logs.file_of(name), name, Some(backup))?;
            order.iter().for_each(|name| self.logs.file_of(name).log_id.set(Some(id)));
        }
        order[..count].reverse();
        if is_in_order {
            if !std::mem::take(&mut self.gone).is_empty() {
                return self.start_a_majority_first(order).map(|()| "restores_by_a_majority");
            }
            self.start_all(order)?;
            return Ok("restores");
        }
        self.start_all(self.shuffled())?;
        Ok("restores_in_any_order")
    }

    /// The rest come back one at a time, with their old disks, once the log has gone on.
    fn start_a_majority_first(&mut self, mut order: Vec<String>) -> Result<(), String> {
        let rest = order.split_off(order.len() / 2 + 1);
        self.start_all(order)?;
        self.wait_until(|stage| stage.record.lock().acknowledged.len() > 20)?;
        self.start_all(rest)
    }

    fn shuffled(&self) -> Vec<String> {
        let mut names = self.logs.listed();
        names.sort_by_cached_key(|_| self.world.dice.within(0, 1000));
        names
    }

    fn stop_all(&mut self) {
        self.logs.listed().iter().for_each(|name| self.world.kill(name));
    }

    fn start_all(&mut self, order: Vec<String>) -> Result<(), String> {
        order.iter().try_for_each(|name| {
            self.world.start(name);
            self.wait(0, self.world.dice.pick(&[0, 20, 1000]))
        })
    }

    fn take_acknowledged(&mut self) -> Vec<Entry> {
        self.record.lock().acknowledged.drain(..).map(|it| it.entry).collect()
    }

    /// Gives the log some entries, and a few elections.
    fn age(&mut self) -> Result<(), String> {
        for _ in 0..self.world.dice.within(0, 3) {
            self.settle()?;
            if let Some(leader) = self.logs.leader() {
                self.world.kill(&leader);
                self.world.start(&leader);
            }
        }
        self.settle()
    }

    fn back_up(&mut self) -> Result<PathBuf, String> {
        let folder = self.world.data_dir(&format!("backup{}", self.world.now_ms));
        let (config, target) = (self.logs.config.lock().clone(), folder.clone());
        self.operate(None, move |host| {
            let (admin, target) = (Admin::on(host, &config), target.clone());
            async move { admin.backup(&target, |_, _| {}).await }
        })?;
        Ok(folder)
    }

    /// Restores a backup on a stopped node, or with none, recovers from its disk. The new log is
    /// named in the file that was given.
    fn choose(
        &mut self,
        config: Config,
        name: &str,
        backup: Option<PathBuf>,
    ) -> Result<HistoryId, String> {
        let (disk, gone, name) =
            (self.world.disk(name).clone(), self.gone.clone(), name.to_owned());
        let choose = move |host| {
            let mut node = StoppedNode::open_on(host, &config, &name)?;
            let choice = Choice { gone: gone.clone(), ..Choice::default() };
            match &backup {
                Some(backup) => _ = node.restore(backup, choice)?,
                None => _ = node.recover(choice)?,
            }
            let id = node.history().expect("it has begun one").id();
            config.log_id.set(Some(id));
            Ok(id)
        };
        self.operate(Some(disk), move |host| std::future::ready(choose(host)))
    }

    /// Runs an operator's command to its end, as a process of its own, which may be on a node's disk.
    fn operate<T: Send + 'static, F>(
        &mut self,
        disk: Option<Disk>,
        command: impl Fn(Arc<dyn Host>) -> F + Send + Sync + 'static,
    ) -> Result<T, String>
    where
        F: Future<Output = Result<T, LogError>> + Send,
    {
        let (command, outcome) = (Arc::new(command), Arc::new(Mutex::new(None)));
        let told = outcome.clone();
        let program = move |mut environment: Environment| {
            environment.disk = disk.clone().unwrap_or(environment.disk);
            let (command, told) = (command.clone(), told.clone());
            async move {
                let ended = command(SimulatedHost::start(&environment, None)).await;
                *told.lock() = Some(ended);
            }
            .boxed()
        };
        self.world.add(OPERATOR, Rc::new(program));
        self.wait_until(|_| outcome.lock().is_some())?;
        self.world.remove(OPERATOR);
        let ended = outcome.lock().take().expect("it has ended");
        ended.map_err(|error| format!("an operator's command failed: {error}"))
    }

    fn wait(&mut self, least_ms: u64, most_ms: u64) -> Result<(), String> {
        let end_ms = self.world.now_ms + self.world.dice.within(least_ms, most_ms);
        self.wait_until(|stage| stage.world.now_ms >= end_ms)
    }

    fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<(), String> {
        let deadline_ms = self.world.now_ms + RECOVERY_MS;
        while !is_done(self) {
            if self.world.now_ms > deadline_ms {
                return Err(format!("the log didn't come back:{}", self.logs.describe()));
            }
            self.world.step();
            self.failures.check(self.world.now_ms)?;
        }
        Ok(())
    }

    fn time_recovery(
        &mut self,
        wait: impl FnOnce(&mut Self) -> Result<(), String>,
    ) -> Result<(), String> {
        let began_ms = self.world.now_ms;
        wait(self)?;
        self.recovery_ms = self.recovery_ms.max(self.world.now_ms - began_ms);
        Ok(())
    }

    /// Waits for more entries to be acknowledged, and for every node to have one of them.
    fn settle(&mut self) -> Result<(), String> {
        let goal = self.record.lock().acknowledged.len() + self.world.dice.within(5, 40) as usize;
        self.wait_until(|stage| {
            let record = stage.record.lock();
            record.acknowledged.get(goal).is_some_and(|it| {
                record.machines.values().all(|machine| machine.0.lock().contains(&it.entry))
            })
        })?;
        self.wait_until(|stage| stage.logs.have_applied(0))
    }

    fn check(&mut self) -> Result<(), String> {
        let acknowledged = self.take_acknowledged();
        self.kept.extend(acknowledged);
        let record = self.record.lock();
        let mut logs: Vec<_> = record.machines.values().map(|it| it.0.lock().clone()).collect();
        logs.sort_by_key(Vec::len);
        let longest = logs.pop().expect("a log node");
        if !logs.iter().all(|log| longest.starts_with(log)) {
            return Err("the nodes take different logs for one".into());
        }
        let longest = BTreeSet::from_iter(longest);
        match self.kept.iter().filter(|entry| !longest.contains(entry)).count() {
            0 => Ok(()),
            lost => Err(format!("{lost} acknowledged entries are lost")),
        }
    }
}
