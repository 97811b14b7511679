//! One of three log nodes is short of room, or has damage, when it needs the leader's snapshot.

use std::fs;

use super::history::BALLAST_BYTES;
use super::stage::{Story, StoryRun};
use crate::world::disk::files_under;

pub const STORIES: &[Story] = &[
    ("synced_holders", 3, StoryRun::fill_the_only_synced_copy),
    ("small_disks", 3, StoryRun::return_with_room_for_one_snapshot),
    ("needed_copies", 3, StoryRun::lose_a_peer_of_a_node_that_lacks_room),
];

pub const DAMAGE: &[Story] =
    &[("damaged_links", 3, StoryRun::return_with_damage_that_a_snapshot_would_link)];

impl StoryRun {
    /// Only a full disk has synced the last entry. The two others must go on.
    fn fill_the_only_synced_copy(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        let [full, behind] = [(); 2].map(|()| self.draw(&mut others));
        self.kill(&behind);
        // The leader sends entries that it never writes.
        self.world.disk(leader).state().is_stalled = true;
        self.wait(100, 150)?;
        self.kill(leader);
        self.wait(20, 30)?;
        self.world.disk(&full).state().is_full = true;
        self.world.disk(leader).state().is_stalled = false;
        [leader, &behind].into_iter().for_each(|name| self.world.start(name));
        self.until(|_, _| true)?;
        self.world.disk(&full).state().is_full = false;
        Ok(())
    }

    fn return_with_room_for_one_snapshot(&mut self, leader: &str) -> Result<(), String> {
        let small = self.leave_behind(leader)?;
        if self.world.dice.percent(50) {
            self.kill(&small);
        }
        Ok(())
    }

    /// Its old entries are then on no quorum without it, so it must keep them.
    fn lose_a_peer_of_a_node_that_lacks_room(&mut self, leader: &str) -> Result<(), String> {
        let small = self.leave_behind(leader)?;
        let last_index = |stage: &Self| stage.run.logs.status(&small).map(|it| it.last_index);
        let before = last_index(self);
        let mut others = self.others_than(&small);
        let gone = self.draw(&mut others);
        self.kill(&gone);
        self.mend_all();
        self.wait(5000, 6000)?;
        match last_index(self) {
            after if after < before => Err(format!("{small} gave up a copy that was needed")),
            _ => Ok(()),
        }
    }

    /// It must fetch that file too. The third node is gone, so the log needs it.
    fn return_with_damage_that_a_snapshot_would_link(
        &mut self,
        leader: &str,
    ) -> Result<(), String> {
        let damaged = self.leave_behind(leader)?;
        let disk = self.world.disk(&damaged).clone();
        disk.state().snapshot_room_bytes = None;
        let constant = files_under(disk.folder()).into_iter().filter(|it| it.ends_with("empty"));
        constant.for_each(|path| fs::write(path, "rot").expect("a writable file"));
        let third = self.others_than(leader).into_iter().find(|it| *it != damaged).expect("a node");
        self.kill(&third);
        self.mend_all();
        self.until(|_, _| true)?;
        self.kill(&damaged);
        Ok(())
    }

    /// Cuts a follower off until it needs a snapshot, which fits only in place of its own.
    fn leave_behind(&mut self, leader: &str) -> Result<String, String> {
        self.run.history.lock().has_ballast = true;
        let mut others = self.others_than(leader);
        let small = self.draw(&mut others);
        self.await_snapshots(&small, 2)?;
        self.cut_all();
        self.mend(leader, &others[0]);
        self.await_snapshots(leader, 3)?;
        self.await_snapshots(&others[0], 1)?;
        self.world.disk(&small).state().snapshot_room_bytes = Some(BALLAST_BYTES * 3 / 2);
        Ok(small)
    }

    fn await_snapshots(&mut self, name: &str, count: usize) -> Result<(), String> {
        let index = |stage: &Self| stage.run.logs.status(name).map(|it| it.snapshot_index);
        for _ in 0..count {
            let before = index(self);
            while index(self) == before {
                self.until(|_, _| true)?;
            }
        }
        Ok(())
    }
}
