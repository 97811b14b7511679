//! Restores, recoveries, drills' folders and old disks, while machines get old and new cluster files.
//!
//! Each incident begins with a whole cluster. Nodes then stop and start, and any machine may be given
//! any file that there has been. Meanwhile no node votes in, and no gateway follows, another log than
//! its own file names. In the end every machine gets the current file, and that alone must bring the
//! log back, with all that it has acknowledged.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;

use futures::FutureExt;
use hopcheck_log::History;
use hopcheck_net::HistoryId;

use super::node::Entry;
use super::{HistoriesRun, gateway};
use crate::world::Environment;

const GATEWAYS: [&str; 2] = ["gateway1", "gateway2"];
const INCIDENTS: usize = 4;
/// A running node has noticed an edit of its file by then.
const NOTICING_MS: u64 = 200;

/// Returns how often each kind was played.
pub fn play(stage: &mut HistoriesRun) -> Result<BTreeMap<&'static str, u64>, String> {
    let first = stage.logs.file_of("log1").log_id.get();
    for name in GATEWAYS {
        let (logs, record) = (stage.logs.clone(), stage.record.clone());
        let failures = stage.failures.clone();
        logs.file_of(name).log_id.set(first);
        let program = move |Environment { name, .. }| {
            gateway::run(name.clone(), logs.file_of(&name), record.clone(), failures.clone())
                .boxed()
        };
        stage.world.add(name, Rc::new(program));
    }
    let mut operator = Operator { stage, files: vec![None, first], backups: Vec::new() };
    let mut counts = BTreeMap::new();
    for _ in 0..INCIDENTS {
        *counts.entry(operator.play_one()?).or_default() += 1;
    }
    Ok(counts)
}

struct Operator<'a> {
    stage: &'a mut HistoriesRun,
    /// The `log_id` of every file that there has been, the current one last.
    files: Vec<Option<HistoryId>>,
    backups: Vec<Backup>,
}

#[derive(Clone)]
struct Backup {
    folder: PathBuf,
    /// What had been acknowledged before it was taken.
    entries: Vec<Entry>,
}

impl Operator<'_> {
    fn play_one(&mut self) -> Result<&'static str, String> {
        let stage = &mut *self.stage;
        self.backups.push(Backup { entries: stage.kept.clone(), folder: stage.back_up()? });
        let (name, backup) = (stage.shuffled().remove(0), stage.world.dice.pick(&self.backups));
        let mut log = stage.logs.status(&name).and_then(|it| it.history).expect("it runs").id();
        stage.world.disk(&stage.world.dice.pick(&stage.logs.listed())).take_copy();
        stage.settle()?;
        stage.world.kill(&name);
        let kind =
            stage.world.dice.pick(&["named_restores", "recoveries", "drill_folders", "old_disks"]);
        match kind {
            "drill_folders" => stage.put_in_a_drill(&name, backup.folder)?,
            "old_disks" => stage.world.disk(&name).replace(true),
            _ => {
                let source = (kind == "named_restores").then(|| {
                    stage.world.disk(&name).replace(false);
                    stage.kept = backup.entries;
                    backup.folder
                });
                log = stage.choose(stage.logs.file_of(&name), &name, source)?;
                self.files.push(Some(log));
            }
        }
        self.muddle()?;
        self.mend(log, (kind == "drill_folders").then_some(&name))?;
        Ok(kind)
    }

    fn machines(&self) -> Vec<String> {
        self.stage.logs.listed().into_iter().chain(GATEWAYS.map(Into::into)).collect()
    }

    fn current_file(&self) -> Option<HistoryId> {
        self.files.last().copied().flatten()
    }

    fn muddle(&mut self) -> Result<(), String> {
        let dice = self.stage.world.dice.clone();
        for _ in 0..dice.within(0, 16) {
            let machine = dice.pick(&self.machines());
            let file = self.stage.logs.file_of(&machine).log_id;
            match dice.within(0, 9) {
                0..=2 => file.set(self.current_file()),
                3..=4 => file.set(dice.pick(&self.files)),
                5 => self.stage.world.kill(&machine),
                _ => self.stage.restart(&machine),
            }
            self.stage.wait(NOTICING_MS, 3 * NOTICING_MS)?;
            for name in self.stage.logs.listed() {
                let voting = self.stage.logs.status(&name).filter(|it| it.caught_up);
                let log = voting.and_then(|it| it.history).map(History::id);
                let named = self.stage.logs.file_of(&name).log_id.get();
                if log.zip(named).is_some_and(|(log, named)| log != named)
                    && self.stage.logs.has_leader(&name)
                {
                    return Err(format!("{name} votes in another log than its file names"));
                }
            }
        }
        Ok(())
    }

    /// The log must go on beside a drill's folder, which is emptied only after that.
    fn mend(&mut self, log: HistoryId, with_drill: Option<&String>) -> Result<(), String> {
        for machine in self.machines() {
            self.stage.logs.file_of(&machine).log_id.set(self.current_file());
            self.stage.world.start(&machine);
        }
        self.stage.record.lock().followed.clear();
        let is_served = |stage: &HistoriesRun| {
            let followed = &stage.record.lock().followed;
            GATEWAYS.iter().all(|name| followed.get(*name) == Some(&log))
        };
        self.stage.time_recovery(|stage| stage.wait_until(is_served))?;
        if let Some(name) = with_drill {
            self.stage.world.kill(name);
            self.stage.world.disk(name).replace(false);
            self.stage.world.start(name);
        }
        // What another log acknowledged, the operator has given up by naming this one.
        self.stage.record.lock().acknowledged.retain(|it| it.log == log);
        self.stage.time_recovery(HistoriesRun::settle)?;
        self.stage.record.lock().acknowledged.retain(|it| it.log == log);
        self.stage.check()
    }
}
