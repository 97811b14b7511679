//! A log node restarts with a floor that is too low to be safe, or too high to be reached. Random
//! faults almost never line up like this.

use super::stage::{Story, StoryRun};

pub const STORIES: &[Story] = &[
    ("forgotten_entries", 5, StoryRun::forget_an_entry),
    ("forgotten_votes", 5, StoryRun::forget_a_vote),
    ("dead_holders", 5, StoryRun::lose_the_holder_of_the_floor),
    ("full_holders", 3, StoryRun::fill_the_holder_of_the_floor),
];

impl StoryRun {
    /// The leader counts the forgotten copy, and one that it makes later. Both holders then die.
    fn forget_an_entry(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        let [forgetful, late] = [(); 2].map(|()| self.draw(&mut others));
        self.cut_all();
        self.mend(leader, &forgetful);
        self.wait(40, 80)?;
        self.world.pause(leader);

        self.cut_all();
        [&late, &others[0], &others[1]].into_iter().for_each(|peer| self.mend(&forgetful, peer));
        self.restart_on_a_bad_disk(&forgetful)?;
        self.cut_all();
        self.mend(leader, &late);
        self.world.start(leader);
        self.wait(300, 900)?;

        [leader, &late].into_iter().for_each(|name| self.kill(name));
        self.mend_all();
        self.wait(2000, 4000)
    }

    /// A candidate counts the forgotten vote, and one that comes after the old leader has gone on.
    fn forget_a_vote(&mut self, leader: &str) -> Result<(), String> {
        self.world.pause(leader);
        self.cut_all();
        self.wait(30, 40)?;
        let mut others = self.others_than(leader);
        others.sort_by_key(|name| self.run.logs.status(name).map(|it| it.last_index));
        let candidate = others.pop().expect("four followers");
        let [forgetful, late, loyal] = [(); 3].map(|()| self.draw(&mut others));

        // The loyal node grants a pre-vote, and never sees the request for its vote.
        self.mend(&candidate, &forgetful);
        self.world.network.set_blocked(&candidate, &loyal, false);
        self.wait(150, 220)?;
        self.world.network.set_blocked(&candidate, &loyal, true);
        self.world.network.set_blocked(&loyal, &candidate, false);
        self.wait(20, 40)?;
        self.world.pause(&candidate);

        self.cut_all();
        [leader, &late, &loyal].into_iter().for_each(|peer| self.mend(&forgetful, peer));
        self.mend(leader, &loyal);
        self.world.start(leader);
        self.restart_on_a_bad_disk(&forgetful)?;
        self.cut_all();
        self.mend(&candidate, &late);
        self.world.start(&candidate);
        self.wait(50, 200)
    }

    /// Only the old leader has the last entry. It reports that, and dies. The four others must go on.
    fn lose_the_holder_of_the_floor(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        others.iter().for_each(|name| self.kill(name));
        self.wait(40, 80)?;
        self.kill(leader);
        let early = [(); 2].map(|()| self.draw(&mut others));
        [leader, &early[0], &early[1]].into_iter().for_each(|name| self.world.start(name));
        self.wait(100, 500)?;
        // They join while it is heard, or only after it has gone.
        if self.world.dice.percent(50) {
            others.iter().for_each(|name| self.world.start(name));
            self.wait(30, 80)?;
        }
        self.kill(leader);
        others.iter().for_each(|name| self.world.start(name));
        self.until(|_, _| true)
    }

    /// Only a full disk's memory has the last entry. The two others must go on.
    fn fill_the_holder_of_the_floor(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        let [full, behind] = [(); 2].map(|()| self.draw(&mut others));
        self.kill(&behind);
        self.wait(10, 20)?;
        // The leader syncs all that the follower has. A synced entry may have been acknowledged.
        self.world.disk(&full).state().is_full = true;
        let disk = self.world.disk(leader).clone();
        let goal = disk.state().writes_done + 3;
        for _ in 0..500 {
            if disk.state().writes_done < goal {
                self.wait(1, 1)?;
            }
        }
        disk.state().is_full = true;
        self.wait(40, 80)?;
        self.kill(leader);
        self.world.disk(leader).state().is_full = false;
        [leader, &behind].into_iter().for_each(|name| self.world.start(name));
        self.until(|_, _| true)?;
        self.world.disk(&full).state().is_full = false;
        Ok(())
    }

    fn restart_on_a_bad_disk(&mut self, name: &str) -> Result<(), String> {
        self.kill(name);
        self.world.disk(name).replace(self.world.dice.percent(50));
        self.world.start(name);
        self.wait(300, 900)
    }
}
