//! How much going back a shard's replicas may be told to do.
//!
//! On a machine that is short of cores every replica seems stalled, and its partner free. Going back
//! then takes the cores from the others, until little else is done. So it is counted in steps, which
//! no clock or guess at their cost can falsify.

/// One step may be taken back for so many that are new, and one more for so much time.
const STEPS_A_STEP: u64 = 8;
const US_A_STEP: u64 = 500;
/// The most that can be saved up, and the most that can be owed. That is repaid in two seconds, even
/// if no step comes because all wait for this shard.
const SAVED_STEPS: u64 = 4_000;
const OWED_STEPS: u64 = 2_000_000 / US_A_STEP;

#[derive(Default)]
pub struct Allowance {
    new_steps: u64,
    spent: u64,
}

impl Allowance {
    pub fn note_new_step(&mut self) {
        self.new_steps += 1;
    }

    pub fn is_left(&self, now_us: u64) -> bool {
        self.spent <= self.earned(now_us)
    }

    pub fn spend(&mut self, steps: usize, now_us: u64) {
        let earned = self.earned(now_us);
        let spent = self.spent.max(earned.saturating_sub(SAVED_STEPS)) + steps as u64;
        self.spent = spent.min(earned + OWED_STEPS);
    }

    fn earned(&self, now_us: u64) -> u64 {
        self.new_steps / STEPS_A_STEP + now_us / US_A_STEP
    }
}
