//! One of five log nodes forgets a promise, which a peer that it can't reach goes on counting.
//!
//! Random faults almost never line up like this, so each run plays one of two stories, with the
//! roles, the pauses and the kind of bad disk drawn from its seed.

use super::Run;
use crate::faults::Faults;
use crate::world::World;
use crate::{Outcome, RECOVERY_MS};

struct Stage {
    world: World,
    run: Run,
    names: Vec<String>,
}

pub fn run(seed: u64) -> Result<Outcome, String> {
    let mut world = World::new(seed);
    let run = Run::start(&mut world, None, 5);
    let mut stage = Stage { names: run.logs.listed(), world, run };
    stage.until_all_have_more()?;
    stage.names.iter().for_each(|name| stage.world.disk(name).take_copy());
    stage.until_all_have_more()?;

    let leader = stage.run.logs.leader().ok_or("there is no leader")?;
    let is_vote = seed % 2 == 1;
    if is_vote {
        stage.forget_a_vote(&leader)?
    } else {
        stage.forget_an_entry(&leader)?
    }

    let ended_ms = stage.world.now_ms;
    stage.mend_all();
    stage.names.iter().for_each(|name| stage.world.start(name));
    stage.until_all_have_more()?;
    let counts = [("forgotten_votes", is_vote.into()), ("forgotten_entries", (!is_vote).into())];
    Ok(Outcome::new(&stage.world, &Faults::new(&stage.world), ended_ms, counts))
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

        [leader, &late].into_iter().for_each(|name| self.world.kill(name));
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

    fn restart_on_a_bad_disk(&mut self, name: &str) -> Result<(), String> {
        self.world.kill(name);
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
        let acknowledged = |run: &Run| run.history.lock().last_acknowledged;
        let (goal, deadline_ms) = (acknowledged(&self.run) + 20, self.world.now_ms + RECOVERY_MS);
        while acknowledged(&self.run) < goal || !self.run.logs.have_applied(goal) {
            if self.world.now_ms > deadline_ms {
                return Err(format!("the log didn't come back:{}", self.run.logs.describe()));
            }
            self.wait(1, 1)?;
        }
        Ok(())
    }
}
