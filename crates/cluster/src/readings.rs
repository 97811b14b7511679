//! Lets a log node reckon what the last leader's clock reads by now.
//!
//! The leader logs its clock while a waiver or a vouch runs. A node sees each reading only after it
//! was taken, so at least as much time has passed since as its own steady clock has counted.

use hopcheck_ledger::{Head, Ledger};

pub(crate) const READING: &str = "time.reading";
pub(crate) const FORMAT: u8 = 1;

#[derive(Clone, Copy)]
struct Sighting {
    reading_us: u64,
    /// By the node's steady clock.
    at_us: u64,
}

#[derive(Default)]
pub struct Readings {
    last: Option<Sighting>,
    /// The last may be committed only by the next leader, and so be seen after the outage.
    previous: Option<Sighting>,
}

impl Readings {
    /// `steady_us` is asked after the ledger, so that no reading is dated before it was there.
    pub fn look_at(&mut self, ledger: &Ledger, steady_us: impl FnOnce() -> u64) {
        let blobs = ledger.blob(READING).map(|it| (READING.into(), it)).into_iter().collect();
        self.note(Head { blobs, ..Head::default() }.value(READING, FORMAT), steady_us());
    }

    fn note(&mut self, reading_us: Option<u64>, at_us: u64) {
        if reading_us != self.last.map(|it| it.reading_us) {
            // A lower reading is that of a slower clock, by which the grants have been dated anew.
            self.previous = self.last.filter(|it| Some(it.reading_us) < reading_us);
            self.last = reading_us.map(|reading_us| Sighting { reading_us, at_us });
        }
    }

    /// The least that the clock can read, or 0.
    pub fn reckon_us(&self, steady_us: u64) -> u64 {
        let all = self.last.iter().chain(&self.previous);
        all.map(|it| it.reading_us + steady_us.saturating_sub(it.at_us)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reckoned_at_100(sightings: &[(Option<u64>, u64)]) -> u64 {
        let mut readings = Readings::default();
        sightings.iter().for_each(|&(reading_us, at_us)| readings.note(reading_us, at_us));
        readings.reckon_us(100)
    }

    #[test]
    fn a_reading_counts_from_when_it_was_first_seen() {
        assert_eq!(reckoned_at_100(&[(None, 0), (Some(5000), 10), (Some(5000), 90)]), 5090);
    }

    #[test]
    fn one_that_is_seen_only_after_an_outage_does_not_hide_that() {
        assert_eq!(reckoned_at_100(&[(Some(5000), 10), (Some(5005), 99)]), 5090);
    }

    #[test]
    fn a_slower_clock_or_another_log_replaces_the_earlier_readings() {
        assert_eq!(reckoned_at_100(&[(Some(5000), 10), (Some(3000), 20)]), 3080);
        assert_eq!(reckoned_at_100(&[(Some(5000), 10), (None, 20)]), 0);
    }
}
