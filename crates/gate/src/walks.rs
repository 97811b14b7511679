//! Rations the search for stalled switches on a step's paths.
//!
//! The shards have to walk those paths, which costs a hundred times what most judgements do. It only
//! spares a candidate the wait for stalls that don't concern it. So it gets a bounded share of the
//! gate's time, and a candidate that misses its turn is judged without it once those stalls are over.
//! In a large network, one that a report gets in the way of loses its turn.

use hopcheck_model::{Network, Step};

use crate::footprints::{is_vast, ranges};

/// Up to this many switches, even a broad step is walked quickly.
const FEW_SWITCHES: usize = 500;
/// So that a round stays short, for the sake of the reports that wait for it.
const MOST_IN_A_ROUND: usize = 16;
/// After a round with walks, there are none for this many times as long as it took.
const REST_FACTOR: u64 = 4;

/// A broad step in a large network takes long to walk, and nearly always meets a stalled switch.
pub fn is_worth_it(step: &Step, network: &Network) -> bool {
    network.switch_slots() <= FEW_SWITCHES || !ranges(&step.footprint()).any(is_vast)
}

/// Whether reports may be kept waiting while a candidate is walked. A timed one would hold up all later ones.
pub fn may_reserve(network: &Network) -> bool {
    network.switch_slots() <= FEW_SWITCHES
}

#[derive(Default)]
pub struct Walks {
    /// Those that have joined the line since it last had none.
    taken: usize,
    began_us: u64,
    rests_until_us: u64,
}

impl Walks {
    /// How many more candidates may be walked now.
    pub fn room(&self, now_us: u64) -> usize {
        if now_us < self.rests_until_us { 0 } else { MOST_IN_A_ROUND - self.taken }
    }

    /// Says whether one more may be, and counts it.
    pub fn take(&mut self, now_us: u64) -> bool {
        let has_room = self.room(now_us) > 0;
        if has_room && self.taken == 0 {
            self.began_us = now_us;
        }
        self.taken += usize::from(has_room);
        has_room
    }

    /// The line has no candidate left that was counted.
    pub fn note_done(&mut self, now_us: u64) {
        if std::mem::take(&mut self.taken) > 0 {
            self.rests_until_us = now_us + (now_us - self.began_us) * REST_FACTOR;
        }
    }
}
