//! Finds where in its range a busy replica's work lies.

use hopcheck_model::{Footprint, KeyRange};

const SAMPLES: usize = 2048;
/// With fewer samples than this, the last spread stands. A replica that is very busy takes few steps.
const ENOUGH: usize = 128;
const SHARES: usize = 48;

/// An even sample of the prefixes changed lately.
#[derive(Default)]
pub struct Heat {
    samples: Vec<KeyRange>,
    seen: u64,
    /// One step in two to this power is kept.
    thinning: u32,
    spread: Vec<KeyRange>,
}

impl Heat {
    pub fn note(&mut self, footprint: &Footprint) {
        self.seen += 1;
        // Scrambled, so that traffic with a period can't hide from the sample.
        let draw = self.seen.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        if draw.leading_zeros() >= self.thinning
            && let Footprint::Routes(routes) = footprint
            && let Some(&(vrf, prefix)) = routes.first()
        {
            self.samples.push(KeyRange::of(vrf, prefix));
        }
        if self.samples.len() == SAMPLES {
            let mut keep = false;
            self.samples.retain(|_| {
                keep = !keep;
                keep
            });
            self.thinning += 1;
        }
    }

    /// Prefixes in key order that each stand for an equal share of the recent steps.
    pub fn spread(&mut self) -> Vec<KeyRange> {
        if self.samples.len() >= ENOUGH {
            let mut samples = std::mem::take(self).samples;
            samples.sort_unstable();
            let middle_of = |share| samples[(2 * share + 1) * samples.len() / (2 * SHARES)];
            self.spread = (0..SHARES).map(middle_of).collect();
        }
        self.spread.clone()
    }
}
