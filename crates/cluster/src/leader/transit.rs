//! Works out how long a gateway's lines have waited before the leader read them.
//!
//! The two clocks have nothing in common, so the link's quickest message of late is taken to have had no delay.
//! A brief delay beyond that counts as the network's: to allow for it would make most untimed changes late.

use hopcheck_order::Sequencer;

/// A message stays the quickest for one to two of these, since the clocks drift apart.
const EPOCH_US: u64 = 10_000_000;
const LONGEST_SILENCE_US: u64 = 100_000_000;

/// What the leader knows of one link's delays. Times are by its own clock.
#[derive(Clone, Copy)]
pub struct Transits {
    opened_us: u64,
    /// When the gateway's clock read 0, by the quickest message of this epoch and of the last.
    origins_us: [u64; 2],
    epoch_ends_us: u64,
    /// The last message counts from then. No later one counts from earlier, so lines keep their order.
    sent_us: u64,
    is_behind: bool,
}

impl Transits {
    /// The opening stands for a first message, since a new leader may not read any for a while.
    pub fn new(now_us: u64) -> Self {
        Self {
            opened_us: now_us,
            origins_us: [now_us; 2],
            epoch_ends_us: now_us + EPOCH_US,
            sent_us: now_us,
            is_behind: false,
        }
    }

    pub fn handle_message<T>(
        &mut self,
        sent_us: Option<u64>,
        now_us: u64,
        sequencer: &Sequencer<T>,
    ) {
        let Some(sent_us) = sent_us else { return self.sent_us = now_us };
        if now_us >= self.epoch_ends_us {
            // Across a long silence, the drift could pass for a delay.
            let is_recent = now_us < self.epoch_ends_us + LONGEST_SILENCE_US;
            self.origins_us = [u64::MAX, if is_recent { self.origins_us[0] } else { u64::MAX }];
            self.epoch_ends_us = now_us + EPOCH_US;
        }
        self.origins_us[0] = self.origins_us[0].min(now_us.saturating_sub(sent_us));
        let delay_us = now_us.saturating_sub(self.origin_us() + sent_us);
        // A backlog is dated to its end, or its last lines would count from after the reports behind them.
        let brief_us = if self.is_behind { sequencer.near_us() } else { sequencer.patience_us() };
        self.is_behind = delay_us > brief_us;
        self.sent_us = self.sent_us.max(now_us - if self.is_behind { delay_us } else { 0 });
    }

    /// For a line of the last message, with the `came_us` of its [`Transit`](crate::message::Transit).
    pub fn waited_us(&self, came_us: Option<i64>, now_us: u64) -> u64 {
        // All that came before the link go by one origin, so that they keep their order.
        let origin_us = |it: i64| if it < 0 { self.opened_us } else { self.origin_us() };
        let came_us = came_us.map(|it| origin_us(it).saturating_add_signed(it));
        now_us.saturating_sub(came_us.unwrap_or(self.sent_us))
    }

    fn origin_us(&self) -> u64 {
        self.origins_us[0].min(self.origins_us[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait of each message, which is sent and read at these times, on a link that opens at 0.
    fn waits_ms(messages_ms: &[(u64, u64)]) -> Vec<u64> {
        let sequencer = Sequencer::<()>::new(Default::default(), [], Default::default());
        let mut transits = Transits::new(0);
        let wait_ms = |&(sent_ms, read_ms): &(u64, u64)| {
            transits.handle_message(Some(sent_ms * 1000), read_ms * 1000, &sequencer);
            transits.waited_us(None, read_ms * 1000) / 1000
        };
        messages_ms.iter().map(wait_ms).collect()
    }

    #[test]
    fn a_backlog_is_dated_to_its_end_and_in_order() {
        assert_eq!(waits_ms(&[(0, 300), (290, 300), (400, 401)]), [300, 10, 0]);
        assert_eq!(waits_ms(&[(100, 140), (101, 160), (150, 161)]), [0, 20, 11]);
    }

    #[test]
    fn clocks_that_drift_apart_make_no_backlog() {
        for gap_ms in [10_000, 90_000, 3_600_000] {
            let messages =
                Vec::from_iter((1..2000).map(|it| (it * (gap_ms - gap_ms / 10_000), it * gap_ms)));
            assert!(waits_ms(&messages).iter().all(|&it| it == 0), "{gap_ms}");
        }
    }
}
