//! The changes that have stood in for a switch's missing reports. If one is undone, the record is back at
//! tables that weren't known.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Change, Seq, SwitchId, UndoNote};

use crate::blobs::{self, Blob, Blobs};

/// A switch's id follows. Each is a list of `seq`s, which is a stored format.
const BLOB: &str = "gate.cures.";
/// For each switch, the latest are kept.
const MOST_CURES: usize = 96;

#[derive(Default)]
pub struct Cures {
    seqs: BTreeMap<SwitchId, Vec<Seq>>,
    unlogged: BTreeSet<SwitchId>,
}

impl Cures {
    pub(crate) fn new(blobs: &Blobs) -> Self {
        let seqs = blobs.iter().filter_map(|(name, stored)| {
            Some((SwitchId(name.strip_prefix(BLOB)?.parse().ok()?), blobs::decode(name, stored)))
        });
        Self { seqs: seqs.collect(), unlogged: BTreeSet::new() }
    }

    pub(crate) fn insert(&mut self, cure: &Change) {
        let seqs = self.seqs.entry(cure.switch).or_default();
        seqs.push(cure.seq);
        seqs.drain(..seqs.len().saturating_sub(MOST_CURES));
        self.unlogged.insert(cure.switch);
    }

    pub(crate) fn has_one_undone_by(&self, change: &Change) -> bool {
        self.seqs.get(&change.switch).is_some_and(|seqs| {
            change.meta.as_ref().and_then(UndoNote::of).is_some_and(|it| seqs.contains(&it.undoes))
        })
    }

    /// To be logged ahead of the step.
    pub fn poll_blob(&mut self) -> Option<Blob> {
        let switch = self.unlogged.pop_first()?;
        Some(blobs::write(&format!("{BLOB}{}", switch.0), &self.seqs[&switch]))
    }
}
