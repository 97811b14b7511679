//! Bounds the held lines, by slowing those who send them.
//!
//! A held line leaves its call's window, since what it waits for may come further on in that call.
//! But once this core or the leader is **crowded** with them, a call that has a few is no longer read.
//! Of senders that send each change after those that it waits for, the one with the earliest unsent
//! change has none held, so they never wait for each other. Any other may be **stuck**: it is ended,
//! with nothing refused, so that its client can send the awaited lines first. If the client has
//! asked to give up held lines, they are answered `held` instead, and the call is read on. A call that
//! is most of a crowd is told that a plain retry won't do.

use super::call::{Call, Failure, Load};
use super::{CORE_WINDOW, CallId, Core, LEAST_WINDOW};

/// A core may have this share of the changes that the cluster may hold.
const SHARE: usize = 4;
const BYTES_A_LINE: usize = 512;
/// A call is stuck if it hasn't moved from one search to the next.
pub(super) const SEARCH_EVERY_US: u64 = 5_000_000;

pub(super) struct Crowding {
    most: usize,
    pub held: Load,
    pub is_leader_crowded: bool,
    /// This core's own lines are too many.
    is_full: bool,
    was_crowded: bool,
    search_due_us: u64,
}

impl Crowding {
    pub fn new(held_changes: usize) -> Self {
        Self {
            most: held_changes / SHARE,
            held: Load::default(),
            is_leader_crowded: false,
            is_full: false,
            was_crowded: false,
            search_due_us: 0,
        }
    }

    fn weight(&self) -> usize {
        self.held.lines.max(self.held.bytes / BYTES_A_LINE)
    }

    pub fn is_crowded(&self) -> bool {
        self.is_leader_crowded || self.is_full || self.weight() > self.most
    }

    pub fn next_wake_us(&self) -> Option<u64> {
        self.was_crowded.then_some(self.search_due_us)
    }
}

impl Call {
    fn has_some_held(&self) -> bool {
        self.held.len() >= LEAST_WINDOW.lines || self.held_bytes >= LEAST_WINDOW.bytes
    }

    /// Whether it goes unread in a crowd.
    pub(super) fn gives_way(&self) -> bool {
        self.has_some_held() && !self.is_excused && !self.has_ended
    }
}

impl Core {
    pub(super) fn tend_crowd(&mut self, now_us: u64) {
        let crowding = &mut self.crowding;
        let relieved = crowding.most - crowding.most / 8;
        crowding.is_full =
            crowding.weight() > if crowding.is_full { relieved } else { crowding.most };
        let is_crowded = crowding.is_crowded();
        if std::mem::replace(&mut crowding.was_crowded, is_crowded) && !is_crowded {
            self.calls_where(|call| call.open > 0).into_iter().for_each(|id| self.wake(id));
        } else if is_crowded && crowding.search_due_us <= now_us {
            crowding.search_due_us = now_us + SEARCH_EVERY_US;
            self.end_stuck_calls();
        }
    }

    /// Calls whose input has ended go too, or their lines could keep the crowd up for good.
    fn end_stuck_calls(&mut self) {
        let stuck = self.calls_where(|call| call.has_some_held() && !call.has_moved);
        self.calls.values_mut().for_each(|call| call.has_moved = false);
        // While verdicts are this far behind, what is awaited is more likely in a call that waits for those.
        if !self.load.is_within(CORE_WINDOW) || !stuck.iter().any(|id| self.calls[id].gives_way()) {
            return;
        }
        for id in stuck {
            let call = self.call(id);
            if call.settings.is_in_hand && call.gives_way() {
                call.is_excused = true;
                self.wake(id);
            } else if call.asks_to_give_up {
                call.is_stuck = true;
                self.schedule(id);
            } else {
                self.stats.stuck_calls += 1;
                self.fail(id, self.why_stuck(id));
            }
        }
    }

    fn why_stuck(&self, id: CallId) -> Failure {
        let call = &self.calls[&id];
        let weight = call.held.len().max(call.held_bytes / BYTES_A_LINE);
        let first = call.held.iter().min().and_then(|&it| self.entry(it).waits_for.clone());
        let is_own_doing = 2 * weight > self.crowding.most && call.gives_way();
        first.filter(|_| is_own_doing).map_or(Failure::Stuck, Failure::OutOfOrder)
    }

    pub(super) fn calls_where(&self, is_wanted: impl Fn(&Call) -> bool) -> Vec<CallId> {
        let wanted = self.calls.iter().filter(|(_, call)| is_wanted(call));
        let mut ids: Vec<CallId> = wanted.map(|(&id, _)| id).collect();
        ids.sort_unstable();
        ids
    }
}
