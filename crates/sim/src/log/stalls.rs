//! One log node's disk or links make no progress, with no error to say so, or it starts with no room.

use super::stage::{Story, StoryRun};

pub const STORIES: &[Story] = &[
    ("stalled_leaders", 3, StoryRun::stall_the_leader),
    ("stalled_followers", 3, StoryRun::stall_a_follower),
    ("full_starts", 3, StoryRun::start_on_a_full_disk),
    ("dead_links", 3, StoryRun::lose_the_links_of_a_follower),
];

pub const HEIRS: &[Story] =
    &[("distant_heirs", 3, StoryRun::reach_only_a_node_that_the_leader_cannot)];

impl StoryRun {
    fn stall_the_leader(&mut self, leader: &str) -> Result<(), String> {
        self.world.disk(leader).state().is_stalled = true;
        self.wait(7000, 8000)?;
        if self.run.logs.leader().is_none_or(|now| now == leader) {
            return Err("the leader whose disk has stalled hasn't been replaced".into());
        }
        self.until(|_, _| true)?;
        self.world.disk(leader).state().is_stalled = false;
        Ok(())
    }

    fn stall_a_follower(&mut self, leader: &str) -> Result<(), String> {
        let stalled = self.draw(&mut self.others_than(leader));
        self.world.disk(&stalled).state().is_stalled = true;
        self.wait(6000, 7000)?;
        let trouble = self.run.logs.status(&stalled).and_then(|status| status.disk_trouble);
        let members = self.run.logs.status(leader).into_iter().flat_map(|status| status.members);
        let behind: Vec<_> = members.filter(|it| !it.caught_up).map(|it| it.name).collect();
        if trouble.is_none() || behind != [stalled.clone()] {
            return Err(format!(
                "{stalled} has stalled, but says {trouble:?}; behind are {behind:?}"
            ));
        }
        self.world.disk(&stalled).state().is_stalled = false;
        Ok(())
    }

    /// As when a firewall forgets them. New links work, and the leader needs that follower.
    fn lose_the_links_of_a_follower(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        self.kill(&self.draw(&mut others));
        self.wait(100, 500)?;
        self.world.network.silence(&others[0]);
        let began_ms = self.world.now_ms;
        self.until(|_, _| true)?;
        match self.world.now_ms - began_ms {
            ms @ 1500.. => Err(format!("the log stood still for {ms} ms")),
            _ => Ok(()),
        }
    }

    /// The leader must hand over to the third node, and that one on.
    fn reach_only_a_node_that_the_leader_cannot(&mut self, leader: &str) -> Result<(), String> {
        let mut others = self.others_than(leader);
        let reached = self.draw(&mut others);
        self.cut_all();
        [leader, &reached].into_iter().for_each(|name| self.mend(name, &others[0]));
        let handles = self.run.logs.targets(Vec::new()).handles;
        handles.iter().for_each(|(name, log)| log.set_reached(*name == reached));
        let logs = self.run.logs.clone();
        self.step_until("the reached node leads", |_| logs.leader().as_ref() == Some(&reached))
    }

    /// The two others can't go on until it has told them what it holds.
    fn start_on_a_full_disk(&mut self, leader: &str) -> Result<(), String> {
        let full = self.draw(&mut self.others_than(leader));
        self.world.disk(&full).state().is_full = true;
        self.wait(100, 500)?;
        for name in self.run.logs.listed() {
            self.kill(&name);
            self.world.start(&name);
        }
        self.until(|_, _| true)?;
        self.world.disk(&full).state().is_full = false;
        Ok(())
    }
}
