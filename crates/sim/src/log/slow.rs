//! A leader dies while syncs take seconds, though not so long that a disk counts as stalled.

use super::stage::{Story, StoryRun};

/// How many syncs long the log may be without a leader.
const MOST_SYNCS: u64 = 25;

pub const STORIES: &[Story] = &[
    ("three_slow_disks", 3, |stage, leader| stage.lose_the_leader_of_slow_disks(leader, 2)),
    ("five_slow_disks", 5, |stage, leader| stage.lose_the_leader_of_slow_disks(leader, 4)),
    ("one_slow_disk", 3, |stage, leader| stage.lose_the_leader_of_slow_disks(leader, 1)),
    ("two_slow_disks", 5, |stage, leader| stage.lose_the_leader_of_slow_disks(leader, 2)),
];

impl StoryRun {
    fn lose_the_leader_of_slow_disks(&mut self, leader: &str, count: usize) -> Result<(), String> {
        let (sync_ms, mut others) = (self.world.dice.within(1500, 4900), self.others_than(leader));
        for _ in 0..count {
            self.world.disk(&self.draw(&mut others)).state().least_sync_ms = sync_ms;
        }
        self.wait(0, 2 * sync_ms)?;
        self.kill(leader);
        let (before, end_ms) =
            (self.run.history.lock().acknowledged, self.world.now_ms + MOST_SYNCS * sync_ms);
        while self.run.history.lock().acknowledged == before {
            if self.world.now_ms > end_ms {
                return Err(format!(
                    "syncs of {sync_ms} ms elect nobody:{}",
                    self.run.logs.describe()
                ));
            }
            self.wait(10, 10)?;
        }
        self.names.iter().for_each(|name| self.world.disk(name).state().least_sync_ms = 0);
        Ok(())
    }
}
