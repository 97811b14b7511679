//! Plays a story: a few faults in a set order, with roles and pauses drawn from the seed.

use super::Run;
use crate::faults::Faults;
use crate::logs::Logs;
use crate::world::World;
use crate::{Bug, Outcome, RECOVERY_MS};

/// Its name, its number of log nodes, and its faults, which are given the leader's name.
pub type Story = (&'static str, usize, fn(&mut StoryRun, &str) -> Result<(), String>);

pub struct StoryRun {
    pub world: World,
    pub(super) run: Run,
    pub(super) names: Vec<String>,
}

/// Each disk has an old copy by the time the story starts. All must work again once it is over.
pub fn play(stories: &[Story], seed: u64, bug: Option<Bug>) -> Result<Outcome, String> {
    let (name, count, story) = stories[seed as usize % stories.len()];
    let mut world = World::new(seed);
    let run = Run::start(&mut world, bug, count);
    let mut stage = StoryRun { names: run.logs.listed(), world, run };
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

impl StoryRun {
    /// What it has sent into a cut never arrives.
    pub fn kill(&mut self, name: &str) {
        self.world.network.reset(name);
        self.world.kill(name);
    }

    pub fn others_than(&self, name: &str) -> Vec<String> {
        self.names.iter().filter(|it| *it != name).cloned().collect()
    }

    pub fn draw(&self, from: &mut Vec<String>) -> String {
        from.remove(self.world.dice.within(0, from.len() as u64 - 1) as usize)
    }

    fn set_all_blocked(&self, is_blocked: bool) {
        for from in &self.names {
            let block = |to: &String| self.world.network.set_blocked(from, to, is_blocked);
            self.others_than(from).iter().for_each(block);
        }
    }

    pub fn cut_all(&self) {
        self.set_all_blocked(true);
    }

    pub fn mend_all(&self) {
        self.set_all_blocked(false);
    }

    pub fn mend(&self, one: &str, other: &str) {
        self.world.network.set_blocked(one, other, false);
        self.world.network.set_blocked(other, one, false);
    }

    pub fn wait(&mut self, least_ms: u64, most_ms: u64) -> Result<(), String> {
        (0..self.world.dice.within(least_ms, most_ms)).try_for_each(|_| {
            self.world.step();
            self.run.failures.check(self.world.now_ms)
        })
    }

    pub fn step_until(
        &mut self,
        what: &str,
        mut is_done: impl FnMut(&mut World) -> bool,
    ) -> Result<(), String> {
        let deadline_ms = self.world.now_ms + RECOVERY_MS;
        while !is_done(&mut self.world) {
            if self.world.now_ms > deadline_ms {
                return Err(format!("gave up waiting until {what}:{}", self.run.logs.describe()));
            }
            self.wait(1, 1)?;
        }
        Ok(())
    }

    pub fn until_all_have_more(&mut self) -> Result<(), String> {
        self.until(Logs::have_applied)
    }

    /// Waits for a new entry to be acknowledged, and for `is_done` with its index.
    pub fn until(&mut self, is_done: fn(&Logs, u64) -> bool) -> Result<(), String> {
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
