//! How busy each switch is. Its later verdicts wait for a slow one, so a busy switch's goes first.

use hopcheck_model::Step;

/// By the switches' indexes, their recent changes in this shard.
#[derive(Default)]
pub struct Senders(Vec<u32>);

impl Senders {
    /// Counts the step, and returns the count of its busiest switch.
    pub fn note(&mut self, step: &Step) -> u32 {
        let count = |index: usize| {
            self.0.resize(self.0.len().max(index + 1), 0);
            self.0[index] = self.0[index].saturating_add(1);
            self.0[index]
        };
        step.changes.iter().map(|it| it.switch.index()).map(count).max().unwrap_or(1)
    }

    pub fn decay(&mut self) {
        self.0.iter_mut().for_each(|count| *count /= 2);
    }
}
