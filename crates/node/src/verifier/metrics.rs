//! What a verifier shows of itself. Its replicas' lag and load are among the gateways' metrics.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use hopcheck_cluster::{Rechecked, Totals};
use hopcheck_monitor::{Monitored, Readings};
use hopcheck_uplink::Directory;
use tokio::time::Instant;

const RECHECK_OUTCOMES: [&str; 3] = ["same", "different", "given_up"];

pub(super) struct Vitals {
    pub directory: Directory,
    pub replicas: AtomicUsize,
    /// By all replicas that it has ever run.
    decided: Mutex<Totals>,
    rechecked: [AtomicU64; RECHECK_OUTCOMES.len()],
}

impl Vitals {
    pub fn new(directory: Directory) -> Self {
        Self {
            directory,
            replicas: 0.into(),
            decided: Mutex::default(),
            rechecked: Default::default(),
        }
    }

    pub fn count_rechecked(&self, Rechecked { position, judgement, .. }: &Rechecked) {
        let [same, different, given_up] = &self.rechecked;
        let count = match judgement {
            Some(judgement) if judgement.is_safe() => same,
            Some(judgement) => {
                let all = Vec::from_iter(judgement.violations.iter().chain(&judgement.suspected));
                let violations = serde_json::to_string(&all).unwrap_or_default();
                tracing::error!(
                    position = position.0,
                    violations,
                    "a step that was judged safe has a new finding; this is a bug in hopcheck"
                );
                different
            }
            None => given_up,
        };
        count.fetch_add(1, Relaxed);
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
        crate::process::measure_panics(readings);
        readings.gauge(
            "verifier_replicas",
            "The replicas that it runs",
            self.replicas.load(Relaxed),
        );
        readings.counters(
            "verifier_rechecked",
            "Safe steps that were judged a second time, by the search alone",
            ["outcome"],
            RECHECK_OUTCOMES
                .iter()
                .zip(&self.rechecked)
                .map(|(outcome, count)| ([outcome.to_string()], count.load(Relaxed))),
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
