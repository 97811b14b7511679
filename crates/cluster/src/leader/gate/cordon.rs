//! Keeps other steps out while the line is judged, once they have begun to get in its way.

/// A shard that is down must not keep other changes from being acknowledged, so a cordon falls after
/// this long. It doubles each time that it does, so that even the slowest step gets through.
const CORDON_US: u64 = 100_000;
/// A cordon stays in use for this long after a conflict, since traffic that made one will make more.
const WARY_US: u64 = 1_000_000;

#[derive(Default)]
pub struct Cordon {
    wanted_until_us: u64,
    /// Set while it is up.
    falls_us: Option<u64>,
    falls: u32,
}

impl Cordon {
    pub fn is_up(&self) -> bool {
        self.falls_us.is_some()
    }

    pub fn is_wanted(&self, now_us: u64) -> bool {
        now_us < self.wanted_until_us
    }

    pub fn note_conflict(&mut self, now_us: u64) {
        self.wanted_until_us = now_us + WARY_US;
    }

    pub fn raise(&mut self, now_us: u64) {
        self.falls_us.get_or_insert(now_us + (CORDON_US << self.falls.min(10)));
    }

    pub fn lower(&mut self) {
        self.falls_us = None;
    }

    pub fn fall_if_due(&mut self, now_us: u64) {
        self.falls += u32::from(self.falls_us.take_if(|at_us| *at_us <= now_us).is_some());
    }

    /// It has stood until the line was decided, so it was long enough.
    pub fn note_answered(&mut self) {
        self.falls = 0;
    }
}
