//! When a change was made that its source didn't see happen.

use std::time::{Duration, Instant};

/// The default longest wait. A busy machine holds a thread up for less all the time.
const LONGEST_SHARP: Duration = Duration::from_millis(50);

/// From the last moment at which the source knew of no news, until it read the change.
/// [`ClusterClock::date`](crate::ClusterClock::date) tells it to the cluster.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub since: Instant,
    pub until: Instant,
}

impl Span {
    pub fn at(moment: Instant) -> Self {
        Self { since: moment, until: moment }
    }

    pub fn until_now(since: Instant) -> Self {
        Self { since, until: Instant::now() }
    }

    /// Whether the source has stalled.
    pub fn is_vague(self) -> bool {
        self.until > self.since + LONGEST_SHARP
    }
}
