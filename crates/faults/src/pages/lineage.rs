//! Which log a record of the pages is of.
//!
//! A copy counts only for what its log did after it parted from this one.

use hopcheck_cluster::message::Ancestry;
use hopcheck_model::Position;
use serde::{Deserialize, Serialize};

use super::Pages;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Lineage {
    /// Releases up to 0.7.0 don't store it.
    pub log: Option<Ancestry>,
    /// The latest record that it has had of each other log, as its own past or as a copy.
    known: Vec<Reach>,
}

/// How far a record had got.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Reach {
    log: Option<Ancestry>,
    position: Position,
    /// A waiver takes no position.
    swept_ms: u64,
}

impl Reach {
    /// A record that names no log is taken for one of any.
    fn covers(&self, other: &Self) -> bool {
        self.log.iter().zip(&other.log).all(|(own, its)| own.fork(its).is_none())
            && other.position <= self.position
            && other.swept_ms <= self.swept_ms
    }
}

impl Lineage {
    /// Says whether such a record may have anything to add.
    pub fn admit(&mut self, copy: &Reach) -> bool {
        let is_new = !self.known.iter().any(|it| it.covers(copy));
        if is_new && copy.log.is_some() {
            self.known.retain(|it| it.log.is_none() || !copy.covers(it));
            self.known.push(copy.clone());
        }
        is_new
    }

    /// When the latest record that it has had of the backup's log was swept.
    pub fn backup_ms(&self) -> Option<u64> {
        let mut backup = self.log.clone()?;
        backup.restores.pop()?;
        let is_its = |it: &&Reach| it.log.as_ref().is_none_or(|log| log.fork(&backup).is_none());
        self.known.iter().filter(is_its).map(|it| it.swept_ms).max()
    }

    /// Where its log parted from this one, if it lacks steps that the last restore has kept.
    pub fn early_fork(&self, copy: &Reach) -> Option<Position> {
        let own = self.log.as_ref()?;
        own.fork(copy.log.as_ref()?)
            .filter(|&it| own.restores.last().is_some_and(|last| it < last.kept_through))
    }
}

impl Pages {
    /// Call it before a copy is handed over, and before the first sweep.
    pub fn handle_log(&mut self, log: Ancestry) {
        let reach = self.reach();
        let has_left = match &reach.log {
            Some(own) => own.fork(&log).is_some(),
            None => log.restores.last().is_some_and(|it| reach.swept_ms < it.unix_s * 1000),
        };
        if has_left {
            self.lineage.known.push(reach);
            self.lost_expects = Default::default();
        }
        self.lineage.log = Some(log);
    }

    pub(super) fn reach(&self) -> Reach {
        let position = self.debts.swept().max(self.ahead.swept());
        Reach { log: self.lineage.log.clone(), position, swept_ms: self.debts.swept_ms() }
    }
}
