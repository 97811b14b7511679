//! Follows the leader's clock in the log, for the day that this node succeeds it.

use std::convert::Infallible;
use std::time::Duration;

use hopcheck_cluster::Readings;
use hopcheck_ledger::Ledger;
use parking_lot::Mutex;

use crate::process::Clock;

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct OldClock {
    steady: Clock,
    readings: Mutex<Readings>,
}

impl OldClock {
    pub fn new() -> Self {
        Self { steady: Clock::start(), readings: Mutex::default() }
    }

    pub async fn follow(&self, ledger: &Ledger) -> Infallible {
        loop {
            self.reckon_us(ledger);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The least that it reads by now, or 0.
    pub fn reckon_us(&self, ledger: &Ledger) -> u64 {
        let mut readings = self.readings.lock();
        readings.look_at(ledger, || self.steady.now_us());
        readings.reckon_us(self.steady.now_us())
    }
}
