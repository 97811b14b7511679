//! An operator replaces a log node, and acts at once on what a status says.

use super::stage::{Story, StoryRun};
use crate::faults::Faults;

pub const STORIES: &[Story] = &[("hasty_removals", 3, StoryRun::take_a_replaced_node_away)];

impl StoryRun {
    /// The leader fails just then. The others would need the old node, had the change not reached them.
    fn take_a_replaced_node_away(&mut self, leader: &str) -> Result<(), String> {
        let (logs, old) = (self.run.logs.clone(), self.draw(&mut self.others_than(leader)));
        logs.replace(&mut self.world, old.clone(), self.run.program());
        self.step_until("the node is shown as replaced", |_| {
            logs.status(leader).is_some_and(|it| it.members.iter().all(|it| it.name != old))
        })?;
        self.kill(&old);
        self.kill(leader);
        self.until(|_, _| true)?;

        self.names = logs.listed();
        let mut faults = Faults::new(&self.world);
        self.step_until("the operator's command has ended", |world| {
            logs.tend(world, &mut faults);
            !logs.targets(Vec::new()).logs.contains(&old)
        })
    }
}
