//! What a verifier shows of itself. Its replicas' lag and load are among the gateways' metrics.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use hopcheck_cluster::Totals;
use hopcheck_monitor::{Monitored, Readings};
use hopcheck_uplink::Directory;
use tokio::time::Instant;

pub(super) struct Vitals {
    pub directory: Directory,
    pub replicas: AtomicUsize,
    /// By all replicas that it has ever run.
    decided: Mutex<Totals>,
}

impl Vitals {
    pub fn new(directory: Directory) -> Self {
        Self { directory, replicas: 0.into(), decided: Mutex::default() }
    }

    pub fn count(&self, decided: &Totals) {
        self.decided.lock().expect("nothing panics while it is held").add(decided);
    }
}

/// The clock that replicas time their steps by.
pub(super) fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

impl Monitored for Vitals {
    fn obstacle(&self) -> Option<String> {
        self.directory.leader().is_none().then(|| "this verifier can't reach a leader".into())
    }

    async fn measure(&self, readings: &mut Readings) {
        readings.gauge(
            "verifier_replicas",
            "The replicas that it runs",
            self.replicas.load(Relaxed),
        );
        let decided = self.decided.lock().expect("nothing panics while it is held").by_method();
        readings.counters(
            "verifier_decided",
            "Steps that its replicas have judged, by the costliest method that each needed",
            ["method"],
            decided.iter().map(|it| ([it.method.clone()], it.steps)),
        );
        readings.counters(
            "verifier_deciding_seconds",
            "The time that those steps took",
            ["method"],
            decided.iter().map(|it| ([it.method.clone()], it.seconds)),
        );
    }
}
