//! The changes that were rolled back while their senders had leave to install them. One may land after its inverse.
//!
//! They are logged no later than the end of their states, so a new leader finds each in one or the other.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Seq, SwitchId};

use super::stored::numbered;
use crate::blobs::{self, Blob, Blobs};

/// A switch's id follows. Each is a set of `seq`s, which is a stored format.
const BLOB: &str = "gate.undone-while-clear.";
/// For each switch, the latest are kept.
const MOST_UNDONE: usize = 1024;

#[derive(Debug, Default)]
pub struct UndoneWhileClear {
    seqs: BTreeMap<SwitchId, BTreeSet<Seq>>,
    unlogged: BTreeSet<SwitchId>,
}

impl UndoneWhileClear {
    pub fn read(blobs: &Blobs) -> Self {
        let all = numbered(blobs, BLOB).into_iter();
        let seqs = all.map(|(id, stored)| (SwitchId(id as u32), blobs::decode(BLOB, &stored)));
        Self { seqs: seqs.collect(), unlogged: BTreeSet::new() }
    }

    /// Takes those that the log had, beside those that a new leader has found in its steps.
    pub fn add_earlier(&mut self, stored: Self) {
        for (switch, seqs) in stored.seqs {
            self.seqs.entry(switch).or_default().extend(seqs);
        }
    }

    pub fn insert(&mut self, switch: SwitchId, seq: Seq) {
        let seqs = self.seqs.entry(switch).or_default();
        seqs.insert(seq);
        while seqs.len() > MOST_UNDONE {
            seqs.pop_first();
        }
        self.unlogged.insert(switch);
    }

    /// Says whether it was one.
    pub fn remove(&mut self, switch: SwitchId, seq: Seq) -> bool {
        let was_one = self.seqs.get_mut(&switch).is_some_and(|it| it.remove(&seq));
        self.unlogged.extend(was_one.then_some(switch));
        was_one
    }

    pub fn take_unlogged(&mut self) -> Vec<Blob> {
        let write = |switch: SwitchId| {
            let (name, seqs) = (format!("{BLOB}{}", switch.0), &self.seqs[&switch]);
            if seqs.is_empty() { (name.into(), None) } else { blobs::write(&name, seqs) }
        };
        std::mem::take(&mut self.unlogged).into_iter().map(write).collect()
    }
}
