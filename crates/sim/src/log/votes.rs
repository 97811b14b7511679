//! Campaigns that go unseen, or that come on the heels of another.

use super::stage::{Story, StoryRun};
use crate::RECOVERY_MS;

pub const STORIES: &[Story] = &[("unseen_campaigns", 5, StoryRun::campaign_unseen)];

pub const ELECTIONS: &[Story] = &[("elections", 5, StoryRun::restart_followers_with_one_gone)];

impl StoryRun {
    /// Each restart raises the term, after which all campaign at once. One more term must do.
    fn restart_followers_with_one_gone(&mut self, leader: &str) -> Result<(), String> {
        let mut live = self.others_than(leader);
        self.kill(&self.draw(&mut live));
        live.push(leader.into());
        for _ in 0..20 {
            let leader = self.run.logs.leader().ok_or("there is no leader")?;
            let elected_in = self.term_of(&leader) + 3;
            let mut followers = live.iter().filter(|it| **it != leader).cloned().collect();
            let restarted = self.draw(&mut followers);
            self.kill(&restarted);
            self.world.start(&restarted);
            for _ in 0..RECOVERY_MS {
                if self.term_of(&leader) < elected_in {
                    self.wait(1, 1)?;
                }
            }
            self.wait(50, 50)?;
            if let Some(name) = live.iter().find(|name| self.term_of(name) > elected_in) {
                return Err(format!("{name} has passed term {elected_in} within 50 ms"));
            }
            self.until(|_, _| true)?;
            self.wait(200, 300)?;
        }
        Ok(())
    }

    /// A restarted node counts on it that no candidate is more than one term ahead of a quorum.
    fn campaign_unseen(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        let [candidate, dead] = [(); 2].map(|()| self.draw(&mut others));
        let granters = others;
        self.cut_all();
        self.mend(leader, &candidate);
        self.wait(30, 40)?;
        granters.iter().for_each(|name| self.world.pause(name));
        [leader, &dead].into_iter().for_each(|name| self.kill(name));
        self.wait(30, 40)?;

        for _ in 0..3 {
            let term = self.win_pre_votes(&candidate, &granters)?;
            self.cut_all();
            self.world.disk(&candidate).state().is_stalled = false;
            self.run_briefly(&granters)?;
            for name in &granters {
                let own = self.term_of(name);
                if own + 1 != term {
                    return Err(format!(
                        "{name} has term {own}, and let a campaign for {term} begin"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Returns the term that it then campaigns for. Its disk hangs, so it has yet to ask for votes.
    fn win_pre_votes(&mut self, candidate: &str, granters: &[String]) -> Result<u64, String> {
        let before = self.term_of(candidate);
        self.world.disk(candidate).state().is_stalled = true;
        self.world.network.reset(candidate);
        granters.iter().for_each(|name| self.mend(candidate, name));
        for _ in 0..200 {
            self.wait(100, 130)?;
            if self.term_of(candidate) > before {
                return Ok(self.term_of(candidate));
            }
            self.run_briefly(granters)?;
        }
        Err(format!("{candidate} won no pre-vote"))
    }

    /// Too briefly for them to ask for pre-votes themselves, and learn a term from the refusal.
    fn run_briefly(&mut self, names: &[String]) -> Result<(), String> {
        names.iter().for_each(|name| self.world.start(name));
        self.wait(35, 40)?;
        names.iter().for_each(|name| self.world.pause(name));
        Ok(())
    }

    fn term_of(&self, name: &str) -> u64 {
        self.run.logs.status(name).expect("a running node").term
    }
}
