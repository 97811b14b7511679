//! Measures this machine's clock against the cluster's.

use std::time::{Duration, Instant};

use hopcheck_api::{ClockRequest, unix_us};

use crate::gateways::GatewayConnection;
use crate::{Client, Error, Span};

const SAMPLES: usize = 16;

/// How far the cluster's time is ahead of this machine's clock. A source that adds it to its times
/// says so in [`Mark::is_measured`](crate::Mark), and measures again every 10 s if it runs for long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockOffset {
    pub offset_us: i64,
    /// The most by which that can be wrong, the gateway's own error included.
    pub error_us: i64,
    /// The cluster's `clock_error_us`.
    pub allowed_error_us: i64,
}

impl ClockOffset {
    /// What to tell an operator, if the clock needs correcting and the correction is too vague for the
    /// cluster's promises.
    pub fn warning(&self) -> Option<String> {
        let Self { offset_us, error_us, allowed_error_us } = *self;
        (offset_us != 0 && error_us > allowed_error_us).then(|| {
            format!(
                "this clock's offset is known only to within {error_us} us, and the cluster's \
                 clock_error_us is {allowed_error_us}. Raise that, or run NTP here"
            )
        })
    }
}

impl Client {
    /// By the quickest of several round trips. An offset that the trip could account for counts as none.
    pub async fn measure_clock(&self) -> Result<ClockOffset, Error> {
        self.gateways.surveyed().await;
        let attempt = async |mut route: GatewayConnection| {
            let mut best = ClockOffset { error_us: i64::MAX, ..ClockOffset::default() };
            for _ in 0..SAMPLES {
                let sent_us = unix_us();
                let told = route.stub.clock(ClockRequest {}).await?.into_inner();
                let way_us = (unix_us() - sent_us + 1) / 2;
                let ahead_us = told.unix_us - sent_us - way_us;
                let offset_us = if ahead_us.abs() <= way_us { 0 } else { ahead_us };
                let error_us = way_us + (ahead_us - offset_us).abs() + told.error_us.cast_signed();
                // A clock that is set back meanwhile makes a trip look quick.
                if way_us >= 0 && error_us < best.error_us {
                    let allowed_error_us = told.allowed_error_us.try_into().unwrap_or(i64::MAX);
                    best = ClockOffset { offset_us, error_us, allowed_error_us };
                }
            }
            Ok(best)
        };
        self.gateways.persist(None, attempt).await
    }
}

/// The cluster's time at one instant, and the most by which that can be wrong. No step of this machine's
/// clock can move it.
#[derive(Clone, Copy)]
pub struct ClusterClock {
    at: Instant,
    time_us: i64,
    error_us: i64,
    allowed_error_us: i64,
}

impl ClusterClock {
    /// A quartz clock drifts by up to half a millisecond in this time.
    pub const MEASURE_EVERY: Duration = Duration::from_secs(10);

    pub async fn measure(client: &Client) -> Result<Self, Error> {
        let offset = client.measure_clock().await?;
        offset.warning().inspect(|warning| tracing::warn!("{warning}"));
        let ClockOffset { offset_us, error_us, allowed_error_us } = offset;
        Ok(Self { at: Instant::now(), time_us: unix_us() + offset_us, error_us, allowed_error_us })
    }

    pub fn time_us(&self, at: Instant) -> i64 {
        let between = |a: Instant, b: Instant| a.saturating_duration_since(b).as_micros() as i64;
        self.time_us + between(at, self.at) - between(self.at, at)
    }

    /// The `time_us` and `span_us` of a change that was made at some time in the span. Its middle will do if
    /// that is within the cluster's clock error of both ends.
    pub fn date(&self, span: Span) -> (i64, u32) {
        let until_us = self.time_us(span.until);
        let length_us = (until_us - self.time_us(span.since)).max(0);
        match (length_us / 2).saturating_add(self.error_us) <= self.allowed_error_us {
            true => (until_us - length_us / 2, 0),
            false => (until_us, length_us.try_into().unwrap_or(u32::MAX)),
        }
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

    fn clock_at(at: Instant) -> ClusterClock {
        ClusterClock { at, time_us: 0, error_us: 100, allowed_error_us: 1000 }
    }

    #[test]
    fn a_span_is_told_unless_the_clock_error_covers_it() {
        let since = Instant::now();
        let date =
            |us| clock_at(since).date(Span { since, until: since + Duration::from_micros(us) });
        assert_eq!(
            [0, 1800, 1810, 30_000].map(date),
            [(0, 0), (900, 0), (1810, 1810), (30_000, 30_000)]
        );
    }

    #[test]
    fn it_follows_the_cluster_but_not_a_slow_answer() {
        let start = Instant::now();
        let later = start + Duration::from_secs(10);
        let corrected = |ahead_us: i64, error_us| {
            let mut clock = clock_at(start);
            clock.correct(ClusterClock {
                at: later,
                time_us: 10_000_000 + ahead_us,
                error_us,
                ..clock
            });
            clock.time_us(start)
        };
        assert_eq!(corrected(300, 100), 300);
        assert_eq!(corrected(4000, 5000), 0);
        assert_eq!(corrected(-5_000_000, 5000), -5_000_000);
    }
}
