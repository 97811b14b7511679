//! What a refused report is known by, if it comes again.

use hopcheck_model::{Change, Seq};
use serde::{Deserialize, Serialize};

/// A report that writes more is taken to write everything.
const MOST_KEYS: usize = 8;

/// As much as could be read of a refused report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefusedReport {
    pub seq: Option<Seq>,
    pub fingerprint: Fingerprint,
}

/// What a report is, apart from its switch and `seq`. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Its [`Change::ops_digest`].
    pub digest: Option<u64>,
    /// The digests of the keys that it writes. `None` stands for all.
    pub keys: Option<Vec<u64>>,
    /// Set too if it may be one.
    pub is_resync: bool,
    pub time_us: Option<i64>,
}

impl RefusedReport {
    pub fn of(change: &Change) -> Self {
        Self { seq: Some(change.seq), fingerprint: Fingerprint::of(change) }
    }
}

impl Fingerprint {
    pub fn of(change: &Change) -> Self {
        let keys = (change.ops.len() <= MOST_KEYS).then(|| change.key_digests()).flatten();
        let (is_resync, time_us) = (change.may_skip(), change.time_us);
        Self { digest: Some(change.ops_digest()), keys, is_resync, time_us }
    }

    /// Whether the order of the two may matter.
    pub fn overlaps(&self, other: &Self) -> bool {
        match (&self.keys, &other.keys) {
            (Some(own), Some(others)) => own.iter().any(|it| others.contains(it)),
            (Some(keys), None) | (None, Some(keys)) => !keys.is_empty(),
            (None, None) => true,
        }
    }
}
