//! Counts the pings that were late because of this node's own links.
//!
//! A lost packet holds a ping up for TCP's 200 ms, so the pings sample the loss. Three things are left out: a wait
//! that this process slept through, the worst peer or site, whose own fault it may be, and one short outage.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hopcheck_net::{LatePings, LinkError, Node};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{BEAT, SILENCE};

/// On top of what the distance accounts for.
const LATE: Duration = Duration::from_millis(110);
/// After a stall of this process, what has come meanwhile is read in this long.
const SECOND_LOOK: Duration = Duration::from_millis(30);
const WINDOW: Duration = Duration::from_secs(2);
const MEMORY: Duration = Duration::from_secs(10);
/// One outage makes all its late pings within this long.
const ONE_OUTAGE: Duration = Duration::from_millis(150);

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Tally(Arc<Shared>);

#[derive(Default)]
struct Shared {
    record: Mutex<Record>,
    /// Every pulse of every client reads these.
    now: AtomicU32,
    lately: AtomicU32,
}

#[derive(Default)]
struct Record {
    /// Each with its peer's site, or else its name.
    late: VecDeque<(Instant, String)>,
    /// The count after each.
    counts: VecDeque<(Instant, u32)>,
}

impl Record {
    fn handle_ping(&mut self, now: Instant, late_from: Option<&str>) -> LatePings {
        while self.late.pop_front_if(|(at, _)| now - *at > WINDOW).is_some() {}
        while self.counts.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        self.late.extend(late_from.map(|from| (now, from.to_owned())));
        let count = self.count();
        self.counts.extend(late_from.map(|_| (now, count)));
        LatePings { now: count, lately: self.counts.iter().map(|it| it.1).fold(count, u32::max) }
    }

    fn count(&self) -> u32 {
        let mut by_peer = BTreeMap::<_, u32>::new();
        self.late.iter().for_each(|(_, from)| *by_peer.entry(from).or_default() += 1);
        let worst = by_peer.into_iter().max_by_key(|it| it.1).map(|it| it.0);
        let rest = Vec::from_iter(self.late.iter().filter(|(_, from)| Some(from) != worst));
        match rest[..] {
            [first, .., last] if last.0 - first.0 > ONE_OUTAGE => rest.len() as u32,
            _ => 0,
        }
    }
}

impl Tally {
    pub fn read(&self) -> LatePings {
        LatePings { now: self.0.now.load(Relaxed), lately: self.0.lately.load(Relaxed) }
    }

    /// For a new link. Only one to a log node counts, so that all nodes have like samples.
    pub fn link_to<'a>(&'a self, log_node: Option<&'a Node>) -> Waits<'a> {
        let peer = log_node.map(|it| it.site.as_deref().unwrap_or(&it.name));
        Waits { tally: self, peer, least: SILENCE / 2 }
    }

    fn note(&self, late_from: Option<&str>) {
        let mut record = self.0.record.lock();
        let LatePings { now, lately } = record.handle_ping(Instant::now(), late_from);
        self.0.now.store(now, Relaxed);
        self.0.lately.store(lately, Relaxed);
    }
}

/// The waits on one link, each of which begins as this node sends.
pub(crate) struct Waits<'a> {
    tally: &'a Tally,
    peer: Option<&'a str>,
    least: Duration,
}

impl Waits<'_> {
    /// Waits for the peer's next message, for [`SILENCE`] at most.
    pub async fn next<T>(
        &mut self,
        message: impl Future<Output = Result<T, LinkError>>,
    ) -> Result<T, LinkError> {
        let (began, mut message) = (Instant::now(), pin!(message));
        let patience = LATE + self.least.saturating_sub(BEAT);
        let watched = async {
            for wait in [patience, SECOND_LOOK] {
                if let Ok(message) = timeout(wait, &mut message).await {
                    self.tally.note(None);
                    return message;
                }
            }
            self.tally.note(self.peer);
            message.await
        };
        let message = timeout(SILENCE, watched).await.map_err(io::Error::from)?;
        self.least = self.least.min(began.elapsed());
        message
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The counts at `end_ms`, after late pings from these peers at these times.
    fn counts(late: &[(u64, &str)], end_ms: u64) -> [u32; 2] {
        let (start, mut record) = (Instant::now(), Record::default());
        let at = |ms| start + Duration::from_millis(ms);
        late.iter().for_each(|&(ms, from)| _ = record.handle_ping(at(ms), Some(from)));
        let LatePings { now, lately } = record.handle_ping(at(end_ms), None);
        [now, lately]
    }

    #[test]
    fn one_bad_peer_or_one_outage_says_nothing_of_this_node() {
        assert_eq!(counts(&[(0, "a"), (300, "a"), (600, "a"), (900, "a")], 900), [0, 0]);
        assert_eq!(counts(&[(0, "a"), (10, "b"), (20, "c"), (70, "d")], 900), [0, 0]);
    }

    #[test]
    fn late_pings_from_all_sides_count_and_are_remembered_for_a_while() {
        let late = [(0, "a"), (100, "b"), (300, "a"), (500, "c"), (700, "d")];
        assert_eq!([900, 5000, 11_000].map(|ms| counts(&late, ms)), [[3, 3], [0, 3], [0, 0]]);
    }
}
