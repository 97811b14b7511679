//! A log node restarts with a floor that is too low to be safe, or too high to be reached.
//!
//! Random faults almost never line up like this, so each run plays one story, with the roles, the
//! pauses and the kind of bad disk drawn from its seed.

use super::Run;
use crate::faults::Faults;
use crate::logs::Logs;
use crate::world::World;
use crate::{Outcome, RECOVERY_MS};

struct Stage {
    world: World,
    run: Run,
    names: Vec<String>,
}

type Story = fn(&mut Stage, &str) -> Result<(), String>;

/// Each with its number of log nodes. It is given the leader's name.
const STORIES: [(&str, usize, Story); 4] = [
    ("forgotten_entries", 5, Stage::forget_an_entry),
    ("forgotten_votes", 5, Stage::forget_a_vote),
    ("dead_holders", 5, Stage::lose_the_holder_of_the_floor),
    ("full_holders", 3, Stage::fill_the_holder_of_the_floor),
];

pub fn run(seed: u64) -> Result<Outcome, String> {
    let (name, count, story) = STORIES[seed as usize % STORIES.len()];
    let mut world = World::new(seed);
    let run = Run::start(&mut world, None, count);
    let mut stage = Stage { names: run.logs.listed(), world, run };
    stage.until_all_have_more()?;
    stage.names.iter().for_each(|name| stage.world.disk(name).take_copy());
    stage.until_all_have_more()?;

    let leader = stage.run.logs.leader().ok_or("there is no leader")?;
    story(&mut stage, &leader)?;

    let ended_ms = stage.world.now_ms;
    stage.mend_all();
    stage.names.iter().for_each(|name| stage.world.start(name));
    stage.until_all_have_more()?;
    Ok(Outcome::new(&stage.world, &Faults::new(&stage.world), ended_ms, [(name, 1)]))
}

impl Stage {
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
        for name in [leader, &full] {
            self.world.disk(name).state().is_full = true;
        }
        self.wait(40, 80)?;
        self.kill(leader);
        self.world.disk(leader).state().is_full = false;
        [leader, &behind].into_iter().for_each(|name| self.world.start(name));
        self.until(|_, _| true)?;
        self.world.disk(&full).state().is_full = false;
        Ok(())
    }

    /// What it has sent into a cut never arrives.
    fn kill(&mut self, name: &str) {
        self.world.network.reset(name);
        self.world.kill(name);
    }

    fn restart_on_a_bad_disk(&mut self, name: &str) -> Result<(), String> {
        self.kill(name);
        self.world.disk(name).replace(self.world.dice.percent(50));
        self.world.start(name);
        self.wait(300, 900)
    }

    fn others_than(&self, name: &str) -> Vec<String> {
        self.names.iter().filter(|it| *it != name).cloned().collect()
    }

    fn draw(&self, from: &mut Vec<String>) -> String {
        from.remove(self.world.dice.within(0, from.len() as u64 - 1) as usize)
    }

    fn set_all_blocked(&self, is_blocked: bool) {
        for from in &self.names {
            let block = |to: &String| self.world.network.set_blocked(from, to, is_blocked);
            self.others_than(from).iter().for_each(block);
        }
    }

    fn cut_all(&self) {
        self.set_all_blocked(true);
    }

    fn mend_all(&self) {
        self.set_all_blocked(false);
    }

    fn mend(&self, one: &str, other: &str) {
        self.world.network.set_blocked(one, other, false);
        self.world.network.set_blocked(other, one, false);
    }

    fn wait(&mut self, least_ms: u64, most_ms: u64) -> Result<(), String> {
        (0..self.world.dice.within(least_ms, most_ms)).try_for_each(|_| {
            self.world.step();
            self.run.failures.check(self.world.now_ms)
        })
    }

    fn until_all_have_more(&mut self) -> Result<(), String> {
        self.until(Logs::have_applied)
    }

    /// Waits for a new entry to be acknowledged, and for `is_done` with its index.
    fn until(&mut self, is_done: fn(&Logs, u64) -> bool) -> Result<(), String> {
        let acknowledged = |run: &Run| run.history.lock().last_acknowledged;
        let (goal, deadline_ms) = (acknowledged(&self.run) + 20, self.world.now_ms + RECOVERY_MS);
        while acknowledged(&self.run) < goal || !is_done(&self.run.logs, goal) {
            if self.world.now_ms > deadline_ms {
                return Err(format!("the log didn't come back:{}", self.run.logs.describe()));
            }
            self.wait(1, 1)?;
        }
        Ok(())
    }
}
