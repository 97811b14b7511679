//! When the next large rewind may start. Verdicts come first, but no rewind is put off for ever.

use std::collections::VecDeque;

use hopcheck_model::Position;

/// Rewinds start no more often than this, so that each serves many late reports.
pub(super) const REWIND_EVERY_US: u64 = 200_000;
const SAMPLE_EVERY_US: u64 = 50_000;
/// Verdicts are behind once a step has waited this long for its own to be stored.
const BEHIND_US: u64 = 250_000;
/// Then each rewind is followed by a rest this many times as long.
const REST: u64 = 3;
/// While more late reports than this come in each sample, a rewind would have to be done again over
/// the same steps. So it waits for the rest of them, up to the time below.
const FLOOD: usize = 100;
const LONGEST_FLOOD_US: u64 = 2_000_000;

/// All its times are on the steady clock.
#[derive(Debug, Default)]
pub(super) struct Pace {
    sampled_us: u64,
    /// When the log was at these positions, which have no stored verdict yet.
    unjudged: VecDeque<(u64, Position)>,
    late: usize,
    flooded_since_us: Option<u64>,
    rested_us: u64,
}

impl Pace {
    /// `late` counts the stale switches' late reports that no rewind has taken on.
    pub fn sample(&mut self, now_us: u64, (placed, judged): (Position, Position), late: usize) {
        while self.unjudged.pop_front_if(|it| it.1 <= judged).is_some() {}
        if now_us < self.sampled_us + SAMPLE_EVERY_US {
            return;
        }
        self.sampled_us = now_us;
        if self.unjudged.back().map_or(judged, |it| it.1) < placed {
            self.unjudged.push_back((now_us, placed));
        }
        let is_flood = late > std::mem::replace(&mut self.late, late) + FLOOD;
        self.flooded_since_us = is_flood.then(|| self.flooded_since_us.unwrap_or(now_us));
    }

    pub fn handle_rewind(&mut self, began_us: u64, ended_us: u64) {
        self.rested_us = ended_us + REST * (ended_us - began_us);
    }

    /// `has_backlog` if changes are waiting for their positions in one.
    pub fn allows_rewind(&self, now_us: u64, has_backlog: bool) -> bool {
        let is_behind = self.unjudged.front().is_some_and(|it| it.0 + BEHIND_US <= now_us);
        (now_us >= self.rested_us || !is_behind && !has_backlog)
            && self.flooded_since_us.is_none_or(|since_us| since_us + LONGEST_FLOOD_US <= now_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute that rewinds of a second each take, while verdicts trail by so much.
    fn share(trail_ms: u64) -> f64 {
        let (mut pace, mut began_us, mut busy_ms) = (Pace::default(), None, 0);
        for ms in 0..60_000u64 {
            let now_us = ms * 1000;
            pace.sample(now_us, (Position(ms), Position(ms.saturating_sub(trail_ms))), 0);
            if let Some(began_us) = began_us.take_if(|it| *it + 1_000_000 <= now_us) {
                pace.handle_rewind(began_us, now_us);
            }
            began_us = began_us.or(pace.allows_rewind(now_us, false).then_some(now_us));
            busy_ms += u32::from(began_us.is_some());
        }
        f64::from(busy_ms) / 60_000.0
    }

    #[test]
    fn rewinds_get_a_quarter_of_the_time_while_verdicts_are_behind() {
        assert_eq!((share(100), share(1000)), (1.0, 0.25));
    }

    #[test]
    fn one_rewind_serves_a_whole_flood_unless_that_goes_on() {
        let first_ms = |flood_ms: u64| {
            let mut pace = Pace::default();
            (50..).find(|&ms| {
                pace.sample(ms * 1000, Default::default(), 10 * ms.min(flood_ms) as usize);
                pace.allows_rewind(ms * 1000, false)
            })
        };
        assert_eq!((first_ms(500), first_ms(60_000)), (Some(550), Some(2050)));
    }
}
