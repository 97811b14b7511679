//! Keeps reports off the line's destinations while it is judged, once they have got in its way.
//!
//! It is only there so that the line gets decided. A report that slips past is noticed like any other.

use hopcheck_model::Scope;

/// A shard that is down must not keep reports from being acknowledged, so a reservation lapses after
/// this long. That doubles each time, so that even the slowest step gets through.
const LASTS_US: u64 = 100_000;
/// Lines go on reserving for this long after a conflict, since traffic that made one will make more.
const WARY_US: u64 = 1_000_000;

#[derive(Default)]
pub struct Reservation {
    scope: Scope,
    has_news: bool,
    wanted_until_us: u64,
    /// Set while it waits for shards, and not just for the log.
    lapses_us: Option<u64>,
    lapses: u32,
}

impl Reservation {
    pub fn is_wanted(&self, now_us: u64) -> bool {
        now_us < self.wanted_until_us
    }

    /// A report has got in the way. If it did so in spite of a reservation, a rewrite has tied it to
    /// other destinations than its own.
    pub fn note_conflict(&mut self, now_us: u64) {
        self.wanted_until_us = now_us + WARY_US;
        if self.lapses_us.is_some() {
            self.set(Scope::everything());
        }
    }

    /// Until the line is decided.
    pub fn hold_for_line(&mut self, scope: Scope, now_us: u64) {
        self.lapses_us.get_or_insert(now_us + (LASTS_US << self.lapses.min(10)));
        self.set(self.scope.ranges().iter().chain(scope.ranges()).copied().collect());
    }

    /// So that the log can commit all that is placed.
    pub fn hold_for_log(&mut self) {
        self.set(Scope::everything());
    }

    /// The line has ended. If the reservation has stood until then, it was long enough.
    pub fn note_decided(&mut self) {
        if self.lapses_us.is_some() {
            self.lapses = 0;
        }
        self.release();
    }

    pub fn release(&mut self) {
        self.lapses_us = None;
        self.set(Scope::default());
    }

    /// What is reserved now, if that has changed.
    pub fn poll_scope(&mut self, now_us: u64) -> Option<Scope> {
        if self.lapses_us.is_some_and(|at_us| at_us <= now_us) {
            self.lapses += 1;
            self.release();
        }
        std::mem::take(&mut self.has_news).then(|| self.scope.clone())
    }

    fn set(&mut self, scope: Scope) {
        self.has_news |= scope != self.scope;
        self.scope = scope;
    }
}
