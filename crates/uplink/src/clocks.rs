//! The cluster's time, measured by round trips.
//!
//! Each log node knows every other node's clock from its pings. The **nodes' time** is the median over
//! machines, so it is the same whoever leads. The leader makes the cluster's time of it, and tells
//! that on. Everything here is an offset from a process's own [`Steady`] clock, which never steps.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use hopcheck_net::simulation;
use tokio::time::Instant;

/// Two quartz clocks drift apart by no more than one part in this many.
const DRIFT_PARTS: u64 = 10_000;
/// A node that has fallen silent keeps its say for this long, so that an outage moves no time.
const KEPT_US: u64 = 60_000_000;

/// What the machine's clock shows, in Unix time.
pub fn unix_us() -> u64 {
    let real_us = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    simulation::current().map_or_else(real_us, |it| it.unix_us())
}

/// Unix time that is read once and then only counted on, so that it never steps.
#[derive(Clone, Copy)]
pub struct Steady {
    start: Instant,
    start_us: u64,
}

impl Default for Steady {
    fn default() -> Self {
        Self { start_us: unix_us(), start: Instant::now() }
    }
}

impl Steady {
    pub fn now_us(&self) -> u64 {
        self.start_us + self.start.elapsed().as_micros() as u64
    }

    pub fn instant(&self, at_us: u64) -> Instant {
        self.start + Duration::from_micros(at_us.saturating_sub(self.start_us))
    }

    pub(crate) fn shifted(self, by_us: i64) -> Self {
        Self { start_us: self.start_us.saturating_add_signed(by_us), ..self }
    }

    /// The machine's clock, which may have been set since, or the machine suspended.
    pub(crate) fn measure_machine(&self) -> Offset {
        let (before_us, machine_us, after_us) = (self.now_us(), unix_us(), self.now_us());
        Offset::of(machine_us..=machine_us, before_us..=after_us)
    }
}

/// The cluster's time at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub unix_us: u64,
    /// The most by which it can differ from the leader's.
    pub error_us: u64,
}

/// The least and the most by which another clock can be ahead of a steady one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Offset {
    least_us: i64,
    most_us: i64,
    /// When that was so, by the steady clock.
    at_us: u64,
}

impl Offset {
    /// From one moment that each clock is known to have shown within these times.
    pub fn of(theirs: RangeInclusive<u64>, ours: RangeInclusive<u64>) -> Self {
        // Readings are cut to whole microseconds.
        let ahead_us = |a: &u64, b: &u64| a.wrapping_sub(*b).cast_signed();
        let least_us = ahead_us(theirs.start(), ours.end()).saturating_sub(1);
        let most_us = ahead_us(theirs.end(), ours.start()).saturating_add(1);
        Self { least_us, most_us: most_us.max(least_us), at_us: *ours.end() }
    }

    /// Adds what an earlier measurement knew, so that a slow round trip spoils nothing. If the two
    /// disagree, the clock has been set.
    pub fn narrowed_by(self, earlier: Self) -> Self {
        let earlier = earlier.as_of(self.at_us);
        let (least_us, most_us) =
            (self.least_us.max(earlier.least_us), self.most_us.min(earlier.most_us));
        if least_us <= most_us { Self { least_us, most_us, ..self } } else { self }
    }

    pub fn as_of(self, at_us: u64) -> Self {
        let drift_us = at_us.saturating_sub(self.at_us).div_ceil(DRIFT_PARTS);
        let least_us = self.least_us.saturating_sub_unsigned(drift_us);
        Self { least_us, most_us: self.most_us.saturating_add_unsigned(drift_us), at_us }
    }

    /// `likely_us` if nothing speaks against it, since clocks that NTP keeps agree more closely than
    /// a round trip can tell.
    pub fn estimate_us(&self, likely_us: i64) -> i64 {
        let is_possible = (self.least_us..=self.most_us).contains(&likely_us);
        if is_possible { likely_us } else { self.least_us.midpoint(self.most_us) }
    }

    pub fn error_us(&self, estimate_us: i64) -> u64 {
        estimate_us.abs_diff(self.least_us).max(estimate_us.abs_diff(self.most_us))
    }
}

/// The clocks that a log node has measured, its own among them.
#[derive(Default)]
pub(crate) struct Survey {
    nodes: BTreeMap<String, Surveyed>,
}

struct Surveyed {
    machine: String,
    offset: Offset,
}

impl Survey {
    pub fn insert(&mut self, name: &str, machine: &str, offset: Offset) {
        match self.nodes.get_mut(name).filter(|it| it.machine == machine) {
            Some(known) => known.offset = offset.narrowed_by(known.offset),
            None => {
                _ = self.nodes.insert(name.into(), Surveyed { machine: machine.into(), offset })
            }
        }
    }

    pub fn forget_silent(&mut self, now_us: u64) {
        self.nodes.retain(|_, it| it.offset.at_us + KEPT_US > now_us);
    }

    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    /// The offset of the nodes' time, where this node's own is `own_us`. A machine has one vote, however
    /// many nodes it runs.
    pub fn median_us(&self, own_us: i64) -> i64 {
        let mut machines: BTreeMap<&str, Vec<i64>> = BTreeMap::new();
        for Surveyed { machine, offset } in self.nodes.values() {
            machines.entry(machine).or_default().push(offset.estimate_us(own_us));
        }
        median(machines.into_values().filter_map(median).collect()).unwrap_or(own_us)
    }

    /// How far the node's clock is ahead of this offset, if that is surely more than `allowed_us`.
    pub fn wrong_by_us(&self, name: &str, median_us: i64, allowed_us: u64) -> Option<i64> {
        let Offset { least_us, most_us, .. } = self.nodes.get(name)?.offset;
        let is_wrong = median_us.clamp(least_us, most_us).abs_diff(median_us) > allowed_us;
        is_wrong.then(|| least_us.midpoint(most_us).saturating_sub(median_us))
    }
}

/// Of two in the middle it is the earlier, since sources can put a slow time right, and not a fast one.
fn median(mut offsets_us: Vec<i64>) -> Option<i64> {
    let middle = offsets_us.len().checked_sub(1)? / 2;
    Some(*offsets_us.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;
    const NOW_US: u64 = 1 << 50;

    /// A round trip that begins at this time, to a clock that is so far ahead.
    fn trip(at_us: u64, ahead_us: i64, [out_us, back_us]: [u64; 2]) -> Offset {
        let theirs_us = (at_us + out_us).saturating_add_signed(ahead_us);
        Offset::of(theirs_us..=theirs_us, at_us..=at_us + out_us + back_us)
    }

    #[test]
    fn a_slow_answer_spoils_no_measurement_but_a_step_replaces_it() {
        let quick = trip(NOW_US, HOUR_US, [100, 100]);
        let slow = trip(NOW_US + 40_000, HOUR_US, [100, 900_000]).narrowed_by(quick);
        assert!(slow.estimate_us(0).abs_diff(HOUR_US) < 100 && slow.error_us(HOUR_US) < 300);
        assert_eq!(trip(NOW_US + 80_000, 5000, [100, 100]).narrowed_by(quick).estimate_us(0), 5000);
    }

    #[test]
    fn a_lopsided_path_does_not_make_a_right_clock_wrong() {
        assert_eq!(trip(NOW_US, 0, [30_000, 1000]).estimate_us(0), 0);
    }

    fn median_of(clocks: &[(&str, i64)]) -> i64 {
        let mut survey = Survey::default();
        for (index, &(machine, ahead_us)) in clocks.iter().enumerate() {
            survey.insert(&index.to_string(), machine, trip(NOW_US, ahead_us, [100, 100]));
        }
        survey.median_us(clocks[0].1)
    }

    #[test]
    fn most_machines_set_the_time_whichever_measures_it() {
        assert_eq!(median_of(&[("a", HOUR_US), ("b", 0), ("c", 0)]), 0);
        assert_eq!(median_of(&[("b", 0), ("a", -HOUR_US), ("c", 0)]), 0);
        assert_eq!(
            median_of(&[("a", HOUR_US), ("a", HOUR_US), ("a", HOUR_US), ("b", 0), ("c", 0)]),
            0
        );
        assert_eq!(median_of(&[("a", HOUR_US), ("a", 0), ("a", 0)]), 0);
    }
}
