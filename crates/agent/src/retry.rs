//! Tries a failed reading of the router again.

use std::time::Duration;

/// Before the second try of a dump, and before the third.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];

/// Gives a dump three tries.
pub fn thrice<T>(mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    for pause in PAUSES {
        match attempt() {
            Ok(done) => return Ok(done),
            Err(error) => tracing::debug!("{error:#}; trying again"),
        }
        std::thread::sleep(pause);
    }
    attempt()
}
