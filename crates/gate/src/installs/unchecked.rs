//! The pending inverses that lead to a state which no cut has, since a change in theirs has failed.
//!
//! Each is told once its verdict is stored, and the log has it until then.

use std::collections::BTreeSet;

use hopcheck_model::{Position, Seq, SwitchId};

use super::Installs;
use crate::blobs::{self, Blob, Blobs};

/// Its value is the set, which is a stored format.
const BLOB: &str = "gate.unchecked-inverses";
const MOST_AT_ONCE: usize = 4096;

#[derive(Debug, Default)]
pub struct UncheckedInverses {
    untold: BTreeSet<(Position, SwitchId, Seq)>,
    has_news: bool,
}

impl UncheckedInverses {
    pub fn read(blobs: &Blobs) -> Self {
        Self { untold: blobs::read(blobs, BLOB).unwrap_or_default(), has_news: false }
    }

    /// Takes those that the log had, beside those that a new leader has found in its steps.
    pub fn add_earlier(&mut self, stored: Self) {
        self.untold.extend(stored.untold);
    }

    pub fn insert(&mut self, position: Position, switch: SwitchId, seq: Seq) {
        self.has_news |= self.untold.insert((position, switch, seq));
    }

    pub fn take_unlogged(&mut self) -> Option<Blob> {
        std::mem::take(&mut self.has_news).then(|| self.write())
    }

    fn write(&self) -> Blob {
        if self.untold.is_empty() { (BLOB.into(), None) } else { blobs::write(BLOB, &self.untold) }
    }
}

impl<T> Installs<T> {
    /// Some of those through this position, and what to log once they have been told.
    pub fn take_unchecked_inverses(
        &mut self,
        through: Position,
    ) -> Option<(Vec<(SwitchId, Seq)>, Blob)> {
        let own = &mut self.table.unchecked_inverses;
        let next = || {
            own.untold.first().filter(|it| it.0 <= through)?;
            own.untold.pop_first().map(|(_, switch, seq)| (switch, seq))
        };
        let due = Vec::from_iter(std::iter::from_fn(next).take(MOST_AT_ONCE));
        (!due.is_empty()).then(|| (due, own.write()))
    }
}
