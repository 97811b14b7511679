//! Keeps clients' links within the limit on open files, so that the log and its ledger have some.

use tokio::sync::{Semaphore, SemaphorePermit};

const MOST_FILES: u64 = 1 << 20;

pub struct Room {
    requests: Semaphore,
    /// These last, so they get only a part, and a question always finds room soon.
    watches: Semaphore,
    most_watches: usize,
}

impl Room {
    /// Raises the process's limit as far as it may.
    pub fn new() -> Self {
        let files = rlimit::increase_nofile_limit(MOST_FILES).unwrap_or(1024) as usize;
        let most_watches = files * 3 / 8;
        Self {
            requests: Semaphore::new(files / 2),
            watches: Semaphore::new(most_watches),
            most_watches,
        }
    }

    /// With none, close the link. The gateway then asks again.
    pub fn for_request(&self) -> Option<SemaphorePermit<'_>> {
        self.requests.try_acquire().ok()
    }

    pub fn for_watch(&self) -> Result<SemaphorePermit<'_>, String> {
        self.watches.try_acquire().map_err(|_| {
            format!(
                "the leader already serves {} watches; end some, or raise the log nodes' hard \
                 limit on open files",
                self.most_watches
            )
        })
    }
}
