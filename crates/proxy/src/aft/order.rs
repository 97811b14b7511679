//! Puts notifications in the order of their timestamps, which gNMI doesn't promise.
//!
//! Each is held for the longest that one may take, after which every earlier one has come.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::gnmi::Notification;

const MOST_HELD: usize = 1_000_000;

/// A timestamp, and then the order of arrival.
type Rank = (i64, u64);

#[derive(Default)]
pub struct Held {
    notifications: BTreeMap<Rank, Notification>,
    arrivals: VecDeque<(Instant, Rank)>,
    count: u64,
    /// Nothing that ranks before this is still to come.
    due: Option<Rank>,
}

impl Held {
    /// For what follows notifications that have been applied, up to this timestamp.
    pub fn after(timestamp_ns: Option<i64>) -> Self {
        Self { due: timestamp_ns.map(|it| (it, 0)), ..Self::default() }
    }

    /// Says whether it has come in time.
    #[must_use]
    pub fn push(&mut self, notification: Notification, now: Instant) -> bool {
        self.count += 1;
        let rank = (notification.timestamp_ns, self.count);
        self.notifications.insert(rank, notification);
        self.arrivals.push_back((now, rank));
        self.due < Some(rank)
    }

    /// Lets go of those that have been held for so long, and of all before them.
    pub fn release(&mut self, now: Instant, delay: Duration) {
        while let Some(&(came, rank)) = self.arrivals.front()
            && (came + delay <= now || self.arrivals.len() > MOST_HELD)
        {
            self.due = self.due.max(Some(rank));
            self.arrivals.pop_front();
        }
    }

    pub fn pop_released(&mut self) -> Option<Notification> {
        self.notifications
            .first_entry()
            .filter(|it| Some(*it.key()) <= self.due)
            .map(|it| it.remove())
    }

    /// The earliest, even if it is still held.
    pub fn pop_if(
        &mut self,
        is_wanted: impl FnOnce(&Notification) -> bool,
    ) -> Option<Notification> {
        self.notifications.first_entry().filter(|it| is_wanted(it.get())).map(|it| it.remove())
    }

    pub fn earliest_us(&self) -> Option<i64> {
        self.notifications.keys().next().map(|(timestamp_ns, _)| timestamp_ns / 1000)
    }
}
