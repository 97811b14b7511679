//! What the log keeps of the pending changes, and how a new leader gets its table from that.
//!
//! The log has the changes themselves, so only their places are stored, in pages by position. The
//! altered pages and the [`Checkpoint`] are logged as one entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hopcheck_model::{Position, Step};
use serde::{Deserialize, Serialize};

use super::overlaps::ChangeId;
use super::table::{InstallTable, Setback};
use crate::blobs::{self, Blob, Blobs};
use crate::memory::Memory;

const CHECKPOINT: &str = "gate.installs";
const PAGES: &str = "gate.installs.";
const PAGE_POSITIONS: u64 = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The pages are as of this step.
    through: Position,
    pub is_incomplete: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredPage {
    first: Position,
    changes: Vec<StoredInstall>,
}

#[derive(Serialize, Deserialize)]
struct StoredInstall {
    /// From the position of the one before, or from the page's first.
    distance: u64,
    index: u32,
    setback: Option<Setback>,
}

pub fn page_of(id: ChangeId) -> u64 {
    id.position.0 / PAGE_POSITIONS
}

impl Checkpoint {
    pub fn read(blobs: &Blobs) -> Option<Self> {
        blobs::read(blobs, CHECKPOINT)
    }

    /// Also returns what to log.
    pub fn take(table: &mut InstallTable, through: Position) -> (Self, Vec<Blob>) {
        let checkpoint = Self { through, is_incomplete: table.is_incomplete() };
        let pages = std::mem::take(&mut table.altered_pages).into_iter();
        let pages = pages.map(|number| write_page(table, number));
        (checkpoint, pages.chain([blobs::write(CHECKPOINT, &checkpoint)]).collect())
    }
}

fn write_page(table: &InstallTable, number: u64) -> Blob {
    let [first, end] = [number, number + 1].map(|it| Position(it * PAGE_POSITIONS));
    let mut last = first;
    let changes = table.changes.range(ChangeId::first_at(first)..ChangeId::first_at(end));
    let changes = Vec::from_iter(changes.map(|(id, change)| StoredInstall {
        distance: id.position.0 - std::mem::replace(&mut last, id.position).0,
        index: id.index,
        setback: change.setback.as_deref().copied(),
    }));
    let name = format!("{PAGES}{number}");
    match changes.is_empty() {
        true => (name.into(), None),
        false => blobs::write(&name, &StoredPage { first, changes }),
    }
}

/// What was pending when the last leader went.
#[derive(Debug)]
pub struct InheritedInstalls {
    checkpoint: Checkpoint,
    pages: Blobs,
    /// The steps after the checkpoint that were gated.
    gated_since: BTreeSet<Position>,
    last: Position,
}

impl InheritedInstalls {
    /// For a log that ends at `last`. `None` if nothing was pending.
    pub(super) fn read(blobs: &Blobs, memory: &Memory, last: Position) -> Option<Self> {
        let mut checkpoint = Checkpoint::read(blobs)?;
        let (gated_since, are_all) = memory.gated_after(checkpoint.through);
        checkpoint.is_incomplete |= !are_all;
        let pages = blobs.iter().filter(|(name, _)| name.starts_with(PAGES));
        let pages = Blobs::from_iter(pages.map(|(name, page)| (name.clone(), page.clone())));
        let has_any = checkpoint.is_incomplete || !pages.is_empty() || !gated_since.is_empty();
        has_any.then_some(Self { checkpoint, pages, gated_since, last })
    }

    /// `read` is to show the steps at these positions, and say whether they are all retained.
    pub fn rebuild<E>(
        self,
        read: impl FnOnce(RangeInclusive<Position>, &mut dyn FnMut(Position, &Step)) -> Result<bool, E>,
    ) -> Result<InstallTable, E> {
        let (mut table, stored) = (InstallTable::default(), self.stored());
        let first = stored.keys().next().map(|id| id.position);
        let mut replay = |position, step: &Step| {
            if position <= self.checkpoint.through {
                let is_stored = |index| stored.contains_key(&ChangeId { position, index });
                return table.handle_placed(position, step, None, is_stored);
            }
            if self.checkpoint.is_incomplete {
                table.note_untracked();
            }
            table.handle_step(position, step, None, self.gated_since.contains(&position));
        };
        let is_retained = match first.or(self.gated_since.first().copied()) {
            Some(first) => read(first..=self.last, &mut replay)?,
            None => true,
        };
        for (id, setback) in stored.into_iter().filter_map(|(id, it)| Some((id, it?))) {
            table.deny(id, setback);
        }
        if !is_retained {
            table.deny_all(Setback::Untracked);
        }
        if !is_retained || self.checkpoint.is_incomplete {
            table.note_untracked();
        }
        // Those that have lost all their changes are to be deleted.
        let numbers = self.pages.keys().filter_map(|name| name[PAGES.len()..].parse::<u64>().ok());
        table.altered_pages.extend(numbers);
        Ok(table)
    }

    fn stored(&self) -> BTreeMap<ChangeId, Option<Setback>> {
        let pages = self.pages.iter().map(|(name, page)| blobs::decode(name, page));
        let changes_of = |StoredPage { first: mut position, changes }| {
            changes.into_iter().map(move |StoredInstall { distance, index, setback }| {
                position.0 += distance;
                (ChangeId { position, index }, setback)
            })
        };
        pages.flat_map(changes_of).collect()
    }
}
