//! What the record has, or has had, that the switches don't. Pages must rest on none of that.

use std::collections::BTreeSet;

use hopcheck_model::{Change, Footprint, Origin, Position, Step, SwitchId};

use super::Installs;
use super::change::writes_of;
use super::overlaps::ChangeId;
use super::steps::note_of;
use super::table::InstallTable;
use crate::{Blob, Blobs, Pending, View, blobs};

/// A position follows.
const RETRACTED: &str = "gate.retracted.";
const MOST_LOGGED: usize = 4096;

/// Past this, the oldest count as real withdrawals.
const MOST_RETRACTIONS: usize = 100_000;

/// As of some cut.
#[derive(Clone, Debug, Default)]
pub struct Uninstalled {
    /// Those in the cut that are pending, or have been retracted since.
    pub changes: Vec<UninstalledChange>,
    /// The steps in the cut that only took back changes which were never installed.
    pub retractions: Vec<Position>,
}

#[derive(Clone, Debug)]
pub struct UninstalledChange {
    pub position: Position,
    pub footprint: Footprint,
    /// Its sender or its agent would have told of its install. Any other may well be installed.
    pub is_watched: bool,
}

/// The latest retractions, each logged ahead of its step until pages have taken it in.
pub(super) struct LoggedRetractions {
    positions: BTreeSet<Position>,
    pub unlogged: Vec<Blob>,
}

impl LoggedRetractions {
    /// For a log that ends at `last`.
    pub fn read(blobs: &Blobs, last: Position) -> Self {
        let positions =
            super::stored::numbered(blobs, RETRACTED).into_keys().map(Position).collect();
        let mut own = Self { positions, unlogged: Vec::new() };
        own.forget(last.next()..);
        own
    }

    pub fn insert(&mut self, position: Position) {
        self.positions.insert(position);
        self.unlogged.push(blobs::write(&format!("{RETRACTED}{}", position.0), &()));
        if let Some(&first) = self.positions.first().filter(|_| self.positions.len() > MOST_LOGGED)
        {
            self.forget(..=first);
        }
    }

    fn forget(&mut self, range: impl std::ops::RangeBounds<Position>) {
        let gone = self.positions.extract_if(range, |_| true);
        self.unlogged.extend(gone.map(|it| (format!("{RETRACTED}{}", it.0).into(), None)));
    }
}

impl InstallTable {
    /// Call this before a step that isn't gated takes effect.
    pub(super) fn note_retraction(&mut self, position: Position, step: &Step, has_agent: bool) {
        let [change] = &step.changes[..] else { return };
        for id in self.retracted_by(change, has_agent).unwrap_or_default() {
            self.retractions.push_back((position, self.as_uninstalled(id, |_| has_agent)));
        }
        self.retractions.drain(..self.retractions.len().saturating_sub(MOST_RETRACTIONS));
    }

    fn retracted_by(&self, change: &Change, has_agent: bool) -> Option<Vec<ChangeId>> {
        if let Some(note) = note_of(change) {
            let id = self.id_of(change.switch, note.undoes)?;
            // If it is installed after all, its agent will report that.
            let is_unseen = has_agent && !self.get(id).1.state.needs_its_inverse();
            return (is_unseen || !self.may_be_installed(id, change, false)).then(|| vec![id]);
        }
        let writers = writes_of(change).map(|it| Some(self.writers_of(it.rule).next_back()?.0));
        let mut all: Vec<_> =
            (change.origin == Origin::Correction).then(|| writers.collect::<Option<_>>())??;
        all.dedup();
        Some(all)
    }

    fn as_uninstalled(
        &self,
        id: ChangeId,
        has_agent: impl Fn(SwitchId) -> bool,
    ) -> UninstalledChange {
        let (footprint, change) = self.get(id);
        let is_watched = change.state.needs_evidence || has_agent(change.switch);
        UninstalledChange { position: id.position, footprint: footprint.clone(), is_watched }
    }
}

impl<T> Installs<T> {
    /// The latest steps that only took back changes which were never installed.
    pub fn retractions(&self) -> Vec<Position> {
        let own = self.table.retractions.iter().map(|it| it.0);
        let first = own.clone().next().unwrap_or(Position(u64::MAX));
        self.logged_retractions.positions.range(..first).copied().chain(own).collect()
    }

    /// `None` while a new leader is finding out. The caller has no more need of the steps through `known`.
    pub fn uninstalled(
        &mut self,
        known: Position,
        at: Position,
        agents: &Pending,
        view: &View<T>,
    ) -> Option<Uninstalled> {
        self.backlog.is_none().then_some(())?;
        self.table.retractions.retain(|it| it.0 > known);
        self.logged_retractions.forget(..=known);
        let table = &self.table;
        let pending = table.changes.range(ChangeId::MIN..ChangeId::first_at(at.next()));
        let pending =
            pending.map(|(id, _)| table.as_uninstalled(id, |it| agents.confirms(it, view)));
        let retracted = table.retractions.iter().filter(|it| it.1.position <= at && at < it.0);
        Some(Uninstalled {
            changes: pending.chain(retracted.map(|it| it.1.clone())).collect(),
            retractions: self.retractions().into_iter().filter(|&it| it <= at).collect(),
        })
    }
}
