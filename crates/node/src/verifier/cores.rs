//! Measures how busy the machine is.

use std::time::Duration;

use tokio::time::Instant;

use crate::process::machine_ticks;

const PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Cores {
    last: Option<(Instant, [u64; 2])>,
    busy: f32,
}

impl Cores {
    /// The share of the cores that is in use. It rises at once, and falls over a few seconds, so
    /// that a lull isn't taken for room.
    pub fn busy(&mut self) -> f32 {
        if self.last.is_none_or(|(at, _)| at.elapsed() >= PERIOD) {
            let [idle, all] = machine_ticks();
            if let Some((_, [old_idle, old_all])) = self.last.replace((Instant::now(), [idle, all]))
                && all > old_all
            {
                let busy = 1.0 - idle.saturating_sub(old_idle) as f32 / (all - old_all) as f32;
                self.busy = busy.max(self.busy + (busy - self.busy) / 8.0);
            }
        }
        self.busy
    }
}
