//! Rations the search for stalled switches on a step's paths.
//!
//! The shards have to walk those paths, which costs a hundred times what most judgements do. It only
//! spares a candidate the wait for stalls that don't concern it. So it gets a bounded share of the
//! gate's time, and a candidate that misses its turn is judged without it once those stalls are over.
//! In a large network, one that a report gets in the way of loses its turn, and dry runs take turns too.

use hopcheck_model::{Network, Step};

use crate::footprints::{is_vast, ranges};

/// Up to this many switches, even a broad step is walked quickly.
const FEW_SWITCHES: usize = 500;
/// So that a round stays short, for the sake of the reports that wait for it.
const MOST_IN_A_ROUND: usize = 16;
/// After a round with walks, there are none for this many times as long as it took.
const REST_FACTOR: u64 = 4;
/// In a large network one walk can take a core for a second. So a turn has one, unless the last was this quick.
const QUICK_US: u64 = 20_000;
/// A shard goes on with a walk that is given up, so that counts as this long. Each in a row counts twice the last.
const GIVEN_UP_US: u64 = 100_000;
const MOST_DOUBLINGS: u32 = 3;

/// A broad step in a large network takes long to walk, and nearly always meets a stalled switch.
pub fn is_worth_it(step: &Step, network: &Network) -> bool {
    is_small(network) || !ranges(&step.footprint()).any(is_vast)
}

pub fn is_small(network: &Network) -> bool {
    network.switch_slots() <= FEW_SWITCHES
}

#[derive(Default)]
pub struct Walks {
    /// Those that have joined the line since it last had none.
    taken: usize,
    began_us: u64,
    /// How many turns in a row have been quick, and how many have had a walk given up.
    quick_turns: u32,
    lost_turns: u32,
    has_given_up: bool,
    rests_until_us: u64,
}

impl Walks {
    /// How many more candidates may be walked now.
    pub fn room(&self, now_us: u64, network: &Network) -> usize {
        let most = match is_small(network) {
            true => MOST_IN_A_ROUND,
            false => 1 << self.quick_turns.min(MOST_IN_A_ROUND.ilog2()),
        };
        if now_us < self.rests_until_us { 0 } else { most.saturating_sub(self.taken) }
    }

    /// Says whether one more may be, and counts it.
    pub fn take(&mut self, now_us: u64, network: &Network) -> bool {
        let has_room = self.room(now_us, network) > 0;
        if has_room && self.taken == 0 {
            self.began_us = now_us;
        }
        self.taken += usize::from(has_room);
        has_room
    }

    pub fn are_under_way(&self) -> bool {
        self.taken > 0
    }

    pub fn note_given_up(&mut self) {
        self.has_given_up = true;
    }

    /// The line has no candidate left that was counted.
    pub fn note_done(&mut self, now_us: u64) {
        if std::mem::take(&mut self.taken) > 0 {
            let mut took_us = now_us - self.began_us;
            if std::mem::take(&mut self.has_given_up) {
                took_us = took_us.max(GIVEN_UP_US << self.lost_turns.min(MOST_DOUBLINGS));
                self.lost_turns += 1;
            } else {
                self.lost_turns = 0;
            }
            self.quick_turns =
                if took_us < QUICK_US { self.quick_turns.saturating_add(1) } else { 0 };
            self.rests_until_us = now_us + took_us * REST_FACTOR;
        }
    }
}
