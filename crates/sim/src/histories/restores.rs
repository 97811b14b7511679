//! Restores and recoveries that are cut short, and disks that come back from an earlier time.

use std::fs;
use std::path::PathBuf;

use hopcheck_log::{StoppedNode, overwritten_in, replay_folder};

use super::node::{Entries, Entry, decode};
use super::{HistoriesRun, Story};
use crate::world::disk::Disk;

pub const STORIES: &[Story] = &[
    ("interrupted_restores", 3, |stage| stage.interrupt_each_command(true)),
    ("interrupted_recoveries", 3, |stage| stage.interrupt_each_command(false)),
    ("interrupted_set_asides", 3, HistoriesRun::interrupt_each_setting_aside),
    ("stale_chosen_disks", 3, HistoriesRun::lose_the_chosen_node_at_once),
    ("old_chosen_copies", 3, HistoriesRun::revert_the_chosen_disk),
    ("unnoted_commits", 3, HistoriesRun::put_back_most_disks_with_an_entry),
    ("smaller_restores", 5, HistoriesRun::restore_on_fewer_nodes),
];

pub const LOST_DISKS: &[Story] = &[
    ("lone_chosen_disks", 3, |stage| stage.lose_most_disks_beside_a_chosen_one(2)),
    ("chosen_disks_of_five", 5, |stage| stage.lose_most_disks_beside_a_chosen_one(4)),
    ("interrupted_first_copies", 3, HistoriesRun::cut_the_power_as_a_restored_log_begins),
];

/// In each the log loses an entry. See `journal/bugs/old-disk-overwrites-an-unnoted-commit.md`.
pub const ROLLBACKS: &[Story] = &[
    ("truncated_commits", 3, |stage| stage.put_back_one_disk_with_an_entry(0)),
    ("commits_under_snapshots", 3, |stage| stage.put_back_one_disk_with_an_entry(1000)),
];

impl HistoriesRun {
    /// Each command is cut short one call later than the last, and run again.
    fn interrupt_each_command(&mut self, is_restore: bool) -> Result<(), String> {
        for call in 1.. {
            self.check()?;
            let backup = is_restore.then(|| self.back_up()).transpose()?;
            self.stop_all();
            // These came after the backup.
            self.take_acknowledged();
            let name = self.most_complete()?;
            if is_restore {
                self.world.disk(&name).replace(false);
            }
            self.arm(&name, call);
            let has_ended = self.choose(self.logs.file_of(&name), &name, backup.clone()).is_ok();
            self.world.crash(&name);
            self.choose_for_all(&name, backup)?;
            self.start_all(self.shuffled())?;
            self.settle()?;
            if has_ended {
                break;
            }
        }
        self.check()
    }

    /// What a peer sets aside must be one whole copy of its old log.
    fn interrupt_each_setting_aside(&mut self) -> Result<(), String> {
        (10..30).try_for_each(|call| {
            self.check()?;
            let before = self.kept.clone();
            self.restore_on("log1")?;
            ["log1", "log3"].into_iter().for_each(|name| self.world.start(name));
            self.interrupt_a_start("log2", call)?;
            self.settle()?;
            let (aside, mut old) = (self.world.data_dir("log2/log/set-aside"), Entries::default());
            replay_folder(&aside, &mut old).map_err(|error| format!("call {call}: {error}"))?;
            fs::remove_dir_all(aside).expect("a folder");
            let is_whole = before.iter().all(|entry| old.0.lock().contains(entry));
            is_whole.then_some(()).ok_or(format!("call {call}: what is set aside lacks entries"))
        })
    }

    /// Its disk stays marked as chosen, while the others go on. Then one of theirs is lost.
    fn lose_the_chosen_node_at_once(&mut self) -> Result<(), String> {
        self.gone = vec!["log3".into()];
        self.restore_on("log1")?;
        self.logs.listed().iter().for_each(|name| self.world.start(name));
        self.wait_until(|it| it.logs.have_applied(0))?;
        self.world.cut_power("log1");
        self.await_entries()?;
        self.stop_all();
        self.world.disk("log2").replace(false);
        self.start_late("log3")
    }

    /// Likewise, but all theirs are lost. The log must wait for its operator.
    fn lose_most_disks_beside_a_chosen_one(&mut self, count: usize) -> Result<(), String> {
        self.restore_on("log1")?;
        self.logs.listed().iter().for_each(|name| self.world.start(name));
        self.wait_until(|it| it.logs.have_applied(0))?;
        self.world.cut_power("log1");
        self.await_entries()?;
        self.stop_all();
        self.logs.listed()[1..=count].iter().for_each(|name| self.world.disk(name).replace(false));
        self.start_all(self.shuffled())?;
        self.wait(2000, 3000)?;
        if self.logs.leader().is_some() {
            return Err("the log has gone on without the entries of the lost disks".into());
        }
        self.stop_all();
        self.take_acknowledged();
        self.choose_for_all("log1", None)?;
        self.start_all(self.shuffled())?;
        self.settle()
    }

    /// With no disk lost, it goes on by itself, however far its peers have got.
    fn cut_the_power_as_a_restored_log_begins(&mut self) -> Result<(), String> {
        self.restore_on("log1")?;
        for _ in 0..3 {
            self.logs.listed().iter().for_each(|name| self.world.start(name));
            self.wait(0, 300)?;
            self.logs.listed().iter().for_each(|name| self.world.cut_power(name));
        }
        self.start_all(self.shuffled())?;
        self.settle()?;
        self.check()
    }

    /// The chosen disk goes back to before its first start, beside a peer that missed the restore.
    fn revert_the_chosen_disk(&mut self) -> Result<(), String> {
        let gone = self.world.dice.pick(&[&[][..], &["log3"], &["log2", "log3"]]);
        self.gone = gone.iter().map(|it| it.to_string()).collect();
        let old_file = self.logs.file_of("log3").log_id.get();
        self.restore_on("log1")?;
        self.world.disk("log1").take_copy();
        // With its old file it answers, and stores nothing.
        self.logs.file_of("log3").log_id.set(old_file);
        self.start_all(self.shuffled())?;
        self.await_entries()?;
        self.stop_all();
        self.world.disk("log1").replace(true);
        self.logs.file_of("log3").log_id.set(self.logs.file_of("log1").log_id.get());
        self.start_late("log2")
    }

    fn put_back_most_disks_with_an_entry(&mut self) -> Result<(), String> {
        self.run_copies_from_before_the_last_entry(false, 0)?;
        self.check()
    }

    /// The log goes on without the entry, and that disk must keep it for the operator.
    fn put_back_one_disk_with_an_entry(&mut self, more: u64) -> Result<(), String> {
        self.logs.config.lock().log.snapshot_after_kib = 4;
        let (entry, holder) = self.run_copies_from_before_the_last_entry(true, more)?;
        self.settle()?;
        self.world.cut_power(&holder);
        let aside = self.world.data_dir(&format!("{holder}/log/set-aside"));
        let kept =
            overwritten_in(&aside).map_err(|error| format!("an entry is erased: {error}"))?;
        if !kept.iter().flatten().any(|it| decode(it) == entry) {
            return Err("an entry is erased".into());
        }
        self.kept.retain(|it| *it != entry);
        self.check()
    }

    /// The power goes before the last commit is noted. Copies of all disks from just before it then
    /// elect a leader, and one of them stays. One of the current disks may have missed that entry.
    /// The copies take so many `more`. Returns the entry, and a node whose current disk has it.
    fn run_copies_from_before_the_last_entry(
        &mut self,
        is_missed: bool,
        more: u64,
    ) -> Result<(Entry, String), String> {
        let (mut names, proposed) = (self.shuffled(), self.record.lock().proposed);
        self.record.lock().most_proposed = Some(proposed);
        self.wait(500, 500)?;
        self.check()?;
        names.iter().for_each(|name| self.world.disk(name).take_copy());
        if is_missed {
            names.sort_by_key(|name| self.logs.leader().as_ref() != Some(name));
            self.world.kill(&names[2]);
        }
        // Each disk stalls as soon as it has written the entry.
        let disks = Vec::from_iter(names.iter().map(|name| self.world.disk(name).clone()));
        disks.iter().for_each(|disk| disk.state().writes_done = 0);
        self.record.lock().most_proposed = Some(proposed + 1);
        self.wait_until(|it| {
            let stalled = disks.iter().filter(|disk| {
                let mut state = disk.state();
                state.is_stalled = state.writes_done > 0;
                state.is_stalled
            });
            stalled.count() == disks.len() - usize::from(is_missed)
                && !it.record.lock().acknowledged.is_empty()
        })?;
        let entry = self.record.lock().acknowledged[0].entry;
        self.check()?;
        self.stop_all();
        let current = |disk: &Disk| disk.folder().with_extension("current");
        for disk in &disks {
            fs::rename(disk.folder(), current(disk)).expect("a data folder");
            disk.replace(true);
            disk.state().is_stalled = false;
        }
        self.start_all(names.clone())?;
        self.wait_until(|it| it.logs.leader().is_some())?;
        self.record.lock().most_proposed = Some(proposed + 1 + more);
        self.wait_until(|it| it.record.lock().proposed > proposed + more)?;
        self.wait(100, 200)?;
        self.stop_all();
        for disk in &disks[1..] {
            disk.replace(false);
            fs::rename(current(disk), disk.folder()).expect("a data folder");
        }
        self.record.lock().most_proposed = None;
        self.start_all(self.shuffled())?;
        self.await_entries()?;
        Ok((entry, names.swap_remove(1)))
    }

    /// Gateways dial whomever a status lists, and the backup's other members may run the real log.
    fn restore_on_fewer_nodes(&mut self) -> Result<(), String> {
        let backup = self.back_up()?;
        self.stop_all();
        self.take_acknowledged();
        self.logs.config.lock().nodes.truncate(3);
        let names = self.logs.listed();
        self.record.lock().machines.retain(|name, _| names.contains(name));
        for name in &names {
            self.world.disk(name).replace(false);
            self.world.disk(name).state().least_sync_ms = 30;
        }
        self.choose_for_all("log1", Some(backup))?;
        names.iter().for_each(|name| self.world.start(name));
        let lists_others = |it: &Self| {
            let mut members =
                names.iter().filter_map(|name| it.logs.status(name)).flat_map(|it| it.members);
            members.any(|member| !names.contains(&member.name))
        };
        self.wait_until(|it| lists_others(it) || it.record.lock().acknowledged.len() > 20)?;
        if lists_others(self) {
            return Err("a node lists the members of the backup".into());
        }
        Ok(())
    }

    fn most_complete(&mut self) -> Result<String, String> {
        let (names, config) = (self.logs.listed(), self.logs.config.lock().clone());
        self.operate(None, move |host| {
            let holdings =
                |name: &&String| StoppedNode::open_on(host.clone(), &config, name).ok()?.holdings();
            std::future::ready(Ok(names.iter().max_by_key(holdings).expect("a node").clone()))
        })
    }

    /// Stops all, and restores a new backup.
    fn restore_on(&mut self, name: &str) -> Result<(), String> {
        let backup = self.back_up()?;
        self.stop_all();
        self.take_acknowledged();
        self.world.disk(name).replace(false);
        self.choose_for_all(name, Some(backup))
    }

    fn choose_for_all(&mut self, name: &str, backup: Option<PathBuf>) -> Result<(), String> {
        let id = self.choose(self.logs.file_of(name), name, backup)?;
        self.logs.listed().iter().for_each(|name| self.logs.file_of(name).log_id.set(Some(id)));
        Ok(())
    }

    fn await_entries(&mut self) -> Result<(), String> {
        let goal = self.record.lock().acknowledged.len() + 20;
        self.wait_until(|it| it.record.lock().acknowledged.len() > goal)
    }

    /// The others must wait for this node, which alone has the last entries.
    fn start_late(&mut self, late: &str) -> Result<(), String> {
        self.start_all(self.shuffled().into_iter().filter(|it| it != late).collect())?;
        self.wait(2000, 3000)?;
        if self.logs.leader().is_some() {
            return Err(format!("the log has gone on without the entries of {late}"));
        }
        self.world.start(late);
        self.settle()?;
        self.check()
    }
}
