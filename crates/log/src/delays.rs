//! How long syncs have lately taken, on this node's disk and on those of the peers it asked for votes.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// No working disk takes this long over one write.
pub(crate) const STALL: Duration = Duration::from_secs(5);
/// Elections outlast quicker syncs just by backing off.
const SLOW: Duration = Duration::from_millis(500);
/// For how long a disk counts as slow.
pub(crate) const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Delays(Mutex<VecDeque<(Instant, Duration)>>);

impl Delays {
    /// For something that has just ended, and has waited for a sync.
    pub fn note(&self, began_at: Instant) {
        let (now, mut slow) = (Instant::now(), self.0.lock());
        // Waits that overlap may have had one cause.
        if now - began_at > SLOW && slow.back().is_none_or(|(ended_at, _)| *ended_at <= began_at) {
            slow.push_back((now, now - began_at));
        }
        while slow.pop_front_if(|(ended_at, _)| now - *ended_at > MEMORY).is_some() {}
    }

    /// The worst is left out: one pause is not a slow disk.
    pub fn usual(&self) -> Duration {
        let slow = self.0.lock();
        let recent = slow.iter().filter(|(ended_at, _)| ended_at.elapsed() <= MEMORY);
        let mut delays = Vec::from_iter(recent.map(|(_, delay)| *delay));
        delays.sort_unstable();
        delays.into_iter().nth_back(1).unwrap_or_default().min(STALL)
    }
}
