//! A limit on time that holds on a busy machine.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// Only there to end a test that hangs. The work takes some seconds.
const PATIENCE: Duration = Duration::from_secs(120);

/// Time in which the work waits for a core doesn't count, where the system tells it. Time in which it
/// is blocked does.
pub fn unless_it_hangs(work: impl FnOnce() + Send + 'static) {
    let ((tell, told), (done, ended), began) = (mpsc::channel(), mpsc::channel(), Instant::now());
    std::thread::spawn(move || {
        tell.send(std::fs::canonicalize("/proc/thread-self").ok()).unwrap();
        work();
        done.send(())
    });
    let thread = told.recv().unwrap();
    let waited_for_a_core = || {
        let times = std::fs::read_to_string(thread.as_ref()?.join("schedstat")).ok()?;
        Some(Duration::from_nanos(times.split_whitespace().nth(1)?.parse().ok()?))
    };
    let mut used = Duration::ZERO;
    loop {
        match ended.recv_timeout(Duration::from_secs(1)) {
            Err(RecvTimeoutError::Timeout) => assert!(used < PATIENCE, "the work hangs"),
            result => return result.expect("the work ends well"),
        }
        used = began.elapsed().saturating_sub(waited_for_a_core().unwrap_or_default());
    }
}
