//! Every node runs on time, but their messages keep coming late, as between overloaded machines.

use super::stage::{Story, StoryRun};

/// The longest that a client may wait when a leader fails.
const FAILOVER_MS: u64 = 500;

pub const STORIES: &[Story] = &[
    ("kills_in_congestion", 5, |stage, _| stage.fail_after_congestion(0, StoryRun::kill)),
    ("pauses_after_congestion", 3, |stage, _| {
        stage.fail_after_congestion(30_000, |stage, name| stage.world.pause(name))
    }),
    ("repeated_kills", 3, |stage, _| {
        (0..8).try_for_each(|_| stage.time_a_failover(2000, StoryRun::kill))
    }),
];

impl StoryRun {
    fn fail_after_congestion(
        &mut self,
        calm_ms: u64,
        fail: fn(&mut Self, &str),
    ) -> Result<(), String> {
        let delay_ms = self.world.dice.within(250, 700);
        self.congest(16, delay_ms)?;
        match self.congest(16, delay_ms)? {
            0..=1 => self.time_a_failover(calm_ms, fail),
            lapses => Err(format!("delays of {delay_ms} ms still end {lapses} terms of office")),
        }
    }

    /// Says how many of these delays the leader's office didn't outlast.
    fn congest(&mut self, count: usize, delay_ms: u64) -> Result<usize, String> {
        let mut lapses = 0;
        for _ in 0..count {
            let before = self.run.logs.leader();
            self.cut_all();
            self.wait(delay_ms, delay_ms)?;
            lapses += usize::from(before.is_none() || self.run.logs.leader() != before);
            self.mend_all();
            self.wait(600, 1000)?;
        }
        Ok(lapses)
    }

    fn time_a_failover(&mut self, after_ms: u64, fail: fn(&mut Self, &str)) -> Result<(), String> {
        self.wait(after_ms, after_ms)?;
        self.until_all_have_more()?;
        let old = self.run.logs.leader().ok_or("there is no leader")?;
        fail(self, &old);
        self.wait(FAILOVER_MS, FAILOVER_MS)?;
        let has_heir = self.run.logs.leader().is_some_and(|it| it != old);
        self.world.start(&old);
        has_heir.then_some(()).ok_or(format!("{old} has no successor:{}", self.run.logs.describe()))
    }
}
