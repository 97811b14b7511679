//! The cluster's time, which no step of this machine's clock can move.

use std::time::{Duration, Instant};

use hopcheck_api::unix_us;
use hopcheck_client::{Client, ClockOffset};

/// A quartz clock drifts by up to half a millisecond in this time.
pub const MEASURE_EVERY: Duration = Duration::from_secs(10);

/// The cluster's time at one instant, and the most by which that can be wrong.
#[derive(Clone, Copy)]
pub struct Clock {
    at: Instant,
    time_us: i64,
    error_us: i64,
}

impl Clock {
    pub async fn measure(client: &Client) -> Result<Self, hopcheck_client::Error> {
        let offset = client.measure_clock().await?;
        offset.warning().inspect(|warning| tracing::warn!("{warning}"));
        let ClockOffset { offset_us, error_us, .. } = offset;
        Ok(Self { at: Instant::now(), time_us: unix_us() + offset_us, error_us })
    }

    pub fn time_us(&self, at: Instant) -> i64 {
        let between = |a: Instant, b: Instant| a.saturating_duration_since(b).as_micros() as i64;
        self.time_us + between(at, self.at) - between(self.at, at)
    }

    /// Takes a new measurement, unless a slow answer made it vaguer than what is known, and it agrees.
    pub fn correct(&mut self, new: Self) {
        const DRIFT_PARTS: i64 = 20_000;
        let own_us = self.time_us(new.at);
        let error_us = self.error_us + (own_us - self.time_us) / DRIFT_PARTS;
        if new.error_us <= error_us || (new.time_us - own_us).abs() > new.error_us {
            *self = new;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_cluster_but_not_a_slow_answer() {
        let start = Instant::now();
        let later = start + Duration::from_secs(10);
        let corrected = |ahead_us: i64, error_us| {
            let mut clock = Clock { at: start, time_us: 0, error_us: 100 };
            clock.correct(Clock { at: later, time_us: 10_000_000 + ahead_us, error_us });
            clock.time_us(start)
        };
        assert_eq!(corrected(300, 100), 300);
        assert_eq!(corrected(4000, 5000), 0);
        assert_eq!(corrected(-5_000_000, 5000), -5_000_000);
    }
}
