//! Keeps waivers and vouches from running over when most machines' clocks are set back.
//!
//! While any such grant runs, the leader logs its clock now and then. Time doesn't go back, so a new
//! leader whose clock is behind that reading moves every grant back by as much. What was left of each
//! is then left still.

use hopcheck_ledger::{Entry, Head};

use crate::leader::Leader;

const READING: &str = "time.reading";
const FORMAT: u8 = 1;
/// The clock is logged so many times in the length of the shortest grant, within these bounds.
const READINGS: u64 = 100;
const SHORTEST_GAP_US: u64 = 100_000;
const LONGEST_GAP_US: u64 = 60_000_000;

impl Leader {
    /// It is one entry, so that no later leader moves a grant a second time.
    pub(super) fn resume_grants(&mut self, head: &Head) {
        let reading_us = head.value(READING, FORMAT).unwrap_or(0u64);
        let now_us = self.now_us;
        // A grant's start is a reading too.
        let move_back = |since_us: &mut u64, until_us: &mut u64| {
            let ahead_us = reading_us.max(*since_us).saturating_sub(now_us);
            [*since_us, *until_us] = [*since_us, *until_us].map(|it| it.saturating_sub(ahead_us));
            ahead_us > 0
        };
        let moved =
            self.waivers.alter_running(|it| move_back(&mut it.granted_us, &mut it.expires_us));
        let vouches = self.sequencer.vouches().map(|(switch, trust)| (switch, trust.clone()));
        for (switch, mut trust) in Vec::from_iter(vouches) {
            if trust.until_us.as_mut().is_some_and(|it| move_back(&mut trust.since_us, it)) {
                self.sequencer.set_trust(switch, Some(trust), now_us);
            }
        }
        self.log_together(|leader| {
            moved.iter().for_each(|entry| leader.log(entry));
            leader.log_roster();
            if reading_us > now_us {
                leader.log_reading();
            }
        });
    }

    /// Logs the clock if that is due, and the waivers that have expired, so that no clock brings them
    /// back. The roster ends vouches.
    pub(in crate::leader) fn date_grants(&mut self) {
        let now_us = self.now_us;
        if now_us < self.next_dating_us {
            return;
        }
        let ended = self.waivers.alter_running(|it| {
            it.has_ended = !it.is_in_force(now_us);
            it.has_ended
        });
        ended.iter().for_each(|entry| self.log(entry));
        let vouches =
            self.sequencer.vouches().filter_map(|(_, it)| Some(it.since_us..it.until_us?));
        let running = self.waivers.spans_us().chain(vouches);
        let due = running.filter(|it| now_us < it.end).map(|it| {
            let gap_us = it.end.saturating_sub(it.start) / READINGS;
            it.end.min(now_us + gap_us.clamp(SHORTEST_GAP_US, LONGEST_GAP_US))
        });
        self.next_dating_us = due.min().unwrap_or(u64::MAX);
        if self.next_dating_us < u64::MAX {
            self.log_reading();
        }
    }

    fn log_reading(&mut self) {
        self.log(&Entry::value(READING, FORMAT, &self.now_us));
    }
}
