//! Measures this machine's clock against the cluster's.

use hopcheck_api::{ClockRequest, unix_us};

use crate::gateways::Route;
use crate::{Client, Error};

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
        let attempt = async |mut route: Route| {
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
