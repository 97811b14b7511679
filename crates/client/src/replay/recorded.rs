//! What the switches of a partly gated replay know of each other's changes.
//!
//! A report says that its change is installed, and with `after`, that others were installed before it.
//! A gated change is installed only once it is recorded. So a report that went out sooner would be held,
//! and the gate would rightly take its switch to be blind.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Name, Seq};
use parking_lot::Mutex;
use serde::Deserialize;

/// Each switch's last recorded `seq`. Clones share it.
#[derive(Clone, Default)]
pub struct RecordedSeqs(Arc<Mutex<HashMap<Name, Seq>>>);

/// The changes that a line comes after.
#[derive(Default, Deserialize)]
pub(super) struct Forerunners {
    #[serde(default)]
    after: BTreeMap<Name, Seq>,
}

impl Forerunners {
    pub fn of(line: &[u8]) -> Self {
        serde_json::from_slice(line).unwrap_or_default()
    }
}

impl RecordedSeqs {
    pub(super) fn note(&self, switch: &Name, seq: Seq) {
        let mut all = self.0.lock();
        let last = all.entry(switch.clone()).or_default();
        *last = seq.max(*last);
    }

    pub(super) fn has_all(&self, Forerunners { after }: &Forerunners) -> bool {
        after.iter().all(|(switch, seq)| self.0.lock().get(switch) >= Some(seq))
    }
}
