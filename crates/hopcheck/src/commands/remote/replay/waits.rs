//! The summary of waits that a replay ends with.

use hdrhistogram::Histogram;
use hopcheck_model::{Outcome, Verdict};
use std::fmt;

/// The waits of the changes that were judged `safe` or `unsafe`.
pub struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Waits {
    pub fn add(&mut self, verdict: &Verdict) {
        if let (Outcome::Safe | Outcome::Unsafe, Some(at_us), Some(answered_us)) =
            (verdict.result, verdict.at_us, verdict.answered_us)
        {
            self.0 += answered_us.saturating_sub(at_us);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, most] =
            [0.5, 0.99, 1.0].map(|it| self.0.value_at_quantile(it) as f64 / 1e3);
        write!(
            f,
            "Waits for safe and unsafe: median {median:.1} ms, p99 {p99:.1} ms, longest {most:.1} ms."
        )
    }
}
