//! What the log lacks of one switch: its refused reports, its held ones, and what a restore lost.

mod cures;
mod earlier;

use std::collections::BTreeMap;

use hopcheck_messages::BlindCause;
use hopcheck_model::{Change, Name, Position, Seq, SwitchId};
use serde::{Deserialize, Serialize};

pub use self::cures::Cures;
use crate::blobs::{self, Blobs};
use crate::owed::{Debts, Owed, Payment};

/// A [`Stored`], and then the Unix time at which its generation was noted, which earlier releases lack.
pub const BLOB: &str = "gate.owed";
/// A resync that is dated this long before a restore was noted may be a late copy of one that was lost.
const OLD_RESYNC_US: u64 = 1_000_000;

/// This and its parts are stored formats.
#[derive(Serialize, Deserialize)]
pub struct Stored<M = Missing> {
    /// The last generation of the log that has been noted.
    pub generation: u64,
    pub missing: BTreeMap<SwitchId, M>,
    /// The same for names that no switch has had.
    pub unadded: BTreeMap<Name, M>,
    /// What is left of that generation's restore.
    pub aftermath: Option<Aftermath>,
    /// The last position that all this takes account of.
    pub through: Option<Position>,
}

/// After a restore, any new switch may be one that the lost history had.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "(u64, u32)", into = "(u64, u32)")]
pub struct Aftermath {
    /// The switches with lower ids have been made blind.
    pub slots: u32,
}

/// Its stored form begins with a time, at which some releases end it.
impl From<(u64, u32)> for Aftermath {
    fn from((_, slots): (u64, u32)) -> Self {
        Self { slots }
    }
}

impl From<Aftermath> for (u64, u32) {
    fn from(aftermath: Aftermath) -> Self {
        (u64::MAX, aftermath.slots)
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    /// In Unix time.
    pub since_us: u64,
    pub debts: Debts,
    /// Until this `seq` is placed or skipped.
    pub held: Option<Seq>,
    /// The log has been restored, and may have lost any of its changes.
    pub is_restored: bool,
}

/// What a switch needs because a report was refused or is held.
pub enum Lack {
    Seq(Seq),
    /// Those of a report whose `seq` another change has, or couldn't be read.
    Ops,
}

impl Missing {
    pub fn new(since_us: u64) -> Self {
        Self { since_us, ..Self::default() }
    }

    pub fn is_nothing(&self) -> bool {
        self.held.is_none() && self.debts.is_empty() && !self.is_restored
    }

    pub fn lack(&self) -> Option<Lack> {
        let gap = self.debts.last_gap().max(self.held);
        gap.map(Lack::Seq).or(self.debts.iter().any(Owed::is_a_report).then_some(Lack::Ops))
    }

    /// These changes, which are no reports, are about to take the switch's next `seq`s. Says whether that is news.
    pub fn note_seqs_taken(&mut self, changes: &[&Change], now_us: u64) -> bool {
        let (before, mut left) = (self.debts.clone(), self.clone());
        for change in changes {
            if change.may_skip() {
                left.mend(change, now_us);
            } else if left.lack().is_some() {
                self.note_seq_taken(change.seq, now_us);
                left.note_seq_taken(change.seq, now_us);
            }
        }
        self.debts != before
    }

    fn note_seq_taken(&mut self, seq: Seq, now_us: u64) {
        self.debts.lose_seqs();
        // A held report may wait for one that never came, and that has now lost its `seq`.
        if self.held.is_some() {
            self.debts.add(Owed::opaque(seq, now_us));
        }
    }

    pub fn fill_through(&mut self, placed: Seq) {
        self.held.take_if(|it| *it <= placed);
        self.debts.fill_through(placed);
    }

    /// Takes in a placed change. Says whether it is a refused report that has come again.
    pub fn mend(&mut self, change: &Change, now_us: u64) -> bool {
        self.held.take_if(|it| *it <= change.seq);
        !self.debts.is_empty() && self.debts.pay(&Payment::of(change, now_us))
    }

    /// The same for what a restore lost. Only its date shows that a resync wasn't read before that.
    pub fn mend_restore(&mut self, change: &Change, restored_us: u64, now_us: u64) {
        let restored_us = if restored_us > 0 { restored_us } else { self.since_us };
        // The nodes' clocks may have been set back since.
        let earliest_us = restored_us.min(now_us).saturating_sub(OLD_RESYNC_US) as i64;
        self.is_restored &= !(change.may_skip() && change.time_us >= Some(earliest_us));
    }

    /// The cause that takes most to mend, and the `seq` of a report that would help.
    pub fn cause(&self) -> (BlindCause, Option<Seq>) {
        let lost = || self.debts.iter().filter(|it| !it.is_gap);
        match (self.debts.last_gap(), lost().next()) {
            _ if self.is_restored => (BlindCause::Restored, None),
            _ if lost().any(|it| it.seq.is_none()) => (BlindCause::Refused, None),
            _ if lost().any(|it| !it.is_a_report()) => (BlindCause::Clash, Some(Seq(0))),
            _ if lost().any(|it| it.fingerprint.digest.is_none()) => (BlindCause::Clash, None),
            (Some(gap), _) => (BlindCause::Refused, Some(gap)),
            (None, Some(first)) => (BlindCause::Clash, first.seq),
            (None, None) => (BlindCause::Held, self.held),
        }
    }
}

/// When the last restore was noted, or 0 if that isn't known.
pub fn restored_us(blobs: &Blobs) -> u64 {
    blobs.get(BLOB).map_or(0, |it| blobs::decode_extended::<Stored, u64>(BLOB, it).1)
}

/// As any release stored it.
pub fn read(blobs: &Blobs, now_us: u64) -> Stored {
    blobs::read(blobs, BLOB).unwrap_or_else(|| earlier::read(blobs, now_us))
}
