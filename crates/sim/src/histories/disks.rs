//! A sole log node, whose disk no peer can mend, with a fault at each call in turn.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use super::{HistoriesRun, Story};
use crate::world::disk::{FailingSync, files_under};

const NODE: &str = "log1";
/// More writes and syncs than a start makes.
const CALLS: u64 = 40;

pub const STORIES: &[Story] = &[
    ("failed_syncs", 1, HistoriesRun::restart_after_each_failed_sync),
    ("failed_ledger_syncs", 1, HistoriesRun::fail_syncs_of_the_ledger),
    ("interrupted_starts", 1, HistoriesRun::interrupt_each_start),
    ("damaged_starts", 1, HistoriesRun::interrupt_each_start_after_damage),
];

impl HistoriesRun {
    fn restart_after_each_failed_sync(&mut self) -> Result<(), String> {
        (0..CALLS / 2).try_for_each(|after| {
            let error = self.world.dice.pick(&[ErrorKind::StorageFull, ErrorKind::Other]);
            self.restart(NODE);
            self.fail_a_sync(FailingSync { after, within: "log/segments", error })?;
            self.restart(NODE);
            self.survive_a_power_cut()
        })
    }

    fn fail_syncs_of_the_ledger(&mut self) -> Result<(), String> {
        self.record.lock().has_ledger = true;
        self.logs.config.lock().log.snapshot_after_kib = 4;
        self.restart(NODE);
        let after = self.world.dice.within(0, 1) * 2;
        self.fail_a_sync(FailingSync { after, within: ".segment", error: ErrorKind::StorageFull })?;
        self.back_up()?;
        self.survive_a_power_cut()
    }

    fn interrupt_each_start(&mut self) -> Result<(), String> {
        (1..CALLS).try_for_each(|call| {
            self.interrupt_a_start(NODE, call)?;
            self.survive_a_power_cut()
        })
    }

    /// Acknowledged entries are gone each time, so the node must never lead.
    fn interrupt_each_start_after_damage(&mut self) -> Result<(), String> {
        self.logs.config.lock().log.snapshot_after_kib = 256;
        self.restart(NODE);
        self.back_up()?;
        for _ in 0..2 {
            self.settle()?;
            self.restart(NODE);
        }
        self.settle()?;
        self.world.cut_power(NODE);
        let disk = self.world.disk(NODE).clone();
        disk.take_copy();
        let last = |part| files_under(&disk.folder().join("log").join(part)).pop().expect("a file");
        let flip = |path: PathBuf| {
            let mut bytes = fs::read(&path)?;
            let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) / 2;
            bytes[middle] ^= 1;
            fs::write(path, bytes)
        };
        for call in 1..CALLS {
            for damage in ["flipped segment", "flipped snapshot", "empty segment", "lost segment"] {
                self.world.kill(NODE);
                disk.replace(true);
                let damaged = match damage {
                    "flipped segment" => flip(last("segments")),
                    "flipped snapshot" => flip(last("snapshots")),
                    "empty segment" => fs::write(last("segments"), []),
                    _ => fs::remove_file(last("segments")),
                };
                damaged.expect("a writable file");
                self.interrupt_a_start(NODE, call)?;
                let waits =
                    |it: &Self| it.logs.status(NODE).is_some_and(|it| it.waiting_for.is_some());
                self.wait_until(|it| waits(it) || it.logs.has_leader(NODE))?;
                if !waits(self) {
                    return Err(format!("a crash at call {call} has hidden a {damage}"));
                }
            }
        }
        Ok(())
    }

    pub(super) fn restart(&mut self, name: &str) {
        self.world.kill(name);
        self.world.start(name);
    }

    /// The node's process will be killed, or lose power, at this write or sync from now on.
    pub(super) fn arm(&self, name: &str, call: u64) {
        let mut disk = self.world.disk(name).state();
        (disk.fuse, disk.fuse_kills_only) = (Some(call), self.world.dice.percent(50));
    }

    /// Starts a node, which crashes if it soon gets as far as this call, and starts it again.
    pub(super) fn interrupt_a_start(&mut self, name: &str, call: u64) -> Result<(), String> {
        self.restart(name);
        self.arm(name, call);
        let (disk, end_ms) = (self.world.disk(name).clone(), self.world.now_ms + 500);
        self.wait_until(|it| disk.state().fuse.is_none() || it.world.now_ms >= end_ms)?;
        disk.state().fuse = None;
        self.restart(name);
        Ok(())
    }

    fn fail_a_sync(&mut self, sync: FailingSync) -> Result<(), String> {
        self.world.disk(NODE).state().failing_sync = Some(sync);
        self.wait_until(|it| it.world.disk(NODE).state().failing_sync.is_none())
    }

    /// The power goes as soon as one more entry is acknowledged, before a snapshot can cover a hole.
    fn survive_a_power_cut(&mut self) -> Result<(), String> {
        let before = self.record.lock().acknowledged.len();
        self.wait_until(|it| it.record.lock().acknowledged.len() > before)?;
        self.world.cut_power(NODE);
        self.world.start(NODE);
        self.settle()?;
        self.check()
    }
}
