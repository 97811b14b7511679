//! Tells clients the cluster's time. This machine's own clock is never given out, since nothing vouches for it.

use std::time::Duration;

use hopcheck_api::ClockResponse;
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::Gateway;

/// A new leader has told the time within three beats.
const PATIENCE: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(5);

impl Gateway {
    pub(crate) async fn read_clock(&self) -> Result<ClockResponse, Status> {
        let asked = Instant::now();
        loop {
            let readings = self.workers.iter().filter_map(|it| it.directory.read_clock());
            if let Some(best) = readings.min_by_key(|it| it.error_us) {
                return Ok(ClockResponse {
                    unix_us: best.unix_us.cast_signed(),
                    error_us: best.error_us,
                    allowed_error_us: self.clock_error_us,
                });
            } else if asked.elapsed() >= PATIENCE {
                return Err(Status::unavailable(self.why_leaderless()));
            }
            sleep(RETRY).await;
        }
    }
}
