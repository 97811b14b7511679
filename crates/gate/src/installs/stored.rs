//! What the log keeps of the pending changes, and how a new leader gets its table from that.
//!
//! The log has the changes themselves, so only their places are stored, in pages by position. The
//! altered pages and the [`Checkpoint`] are logged as one entry. A new leader replays the later steps.
//!
//! What no step tells can't wait for a checkpoint. That a step is a rollback is logged ahead of it, and
//! a change's [`Facts`] ahead of any answer, in small pages of their own. Those also say which
//! change each is, since retention may drop its step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use hopcheck_model::{Footprint, Position, Seq, Step, SwitchId};
use hopcheck_order::{Stamp, Timing};
use serde::{Deserialize, Serialize};

use super::change::{Facts, PendingInstall, Setback};
use super::overlaps::ChangeId;
use super::overtaking::{self, TimedReport};
use super::steps::StepKind;
use super::table::InstallTable;
use crate::blobs::{self, Blob, Blobs};
use crate::memory::Memory;

const CHECKPOINT: &str = "gate.installs";
/// It follows the checkpoint, unless a leader of 0.7.0 took that.
const KEEPS_FACTS: bool = true;
const PAGES: &str = "gate.installs.";
const PAGE_POSITIONS: u64 = 4096;
const FACTS: &str = "gate.install-facts.";
const FACTS_A_PAGE: u64 = 128;
/// An overdue change with more routes is stored as overlapping everything, since its page is often rewritten.
const MOST_STORED_ROUTES: usize = 32;
/// The same for one in time, of which there are many more.
const MOST_ROUTES_IN_TIME: usize = 1;
/// A new leader reads the rules of so many overdue changes, if they have no more than so many each.
const MOST_READ: usize = 256;
const ROLLBACKS: &str = "gate.rollbacks.";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The pages are as of this step.
    pub through: Position,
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

#[derive(Debug, Serialize, Deserialize)]
struct StoredFacts {
    position: Position,
    index: u32,
    facts: Facts,
    overdue: Option<(SwitchId, Seq, Footprint)>,
}

/// The rest of a page of facts. Earlier pages end before it.
#[derive(Default, Serialize, Deserialize)]
struct MoreFacts {
    /// One for each change that isn't overdue.
    names: Vec<(SwitchId, Seq, Footprint)>,
    /// Indexes in the page.
    may_have_been_clear: Vec<usize>,
}

/// What follows that, in pages that are later still.
#[derive(Default, Serialize, Deserialize)]
struct RollbackFacts {
    /// Indexes in the page.
    undoes_an_install: Vec<usize>,
}

/// Where the log differs from the table. The sets name pages.
#[derive(Debug, Default)]
pub struct Unstored {
    places: BTreeSet<u64>,
    new_facts: BTreeSet<ChangeId>,
    ended_facts: BTreeSet<ChangeId>,
    /// The positions of those that the next checkpoint makes needless.
    pub rollbacks: Vec<u64>,
    /// A confirmation has set changes back, which no later leader could tell from the facts alone.
    pub is_urgent: bool,
}

impl Unstored {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty() && self.ended_facts.is_empty() && self.rollbacks.is_empty()
    }

    pub fn note_place(&mut self, id: ChangeId) {
        self.places.insert(id.position.0 / PAGE_POSITIONS);
    }

    pub fn note_facts(&mut self, id: ChangeId) {
        self.new_facts.insert(facts_page_of(id));
    }

    pub fn note_end(&mut self, id: ChangeId, had_facts: bool) {
        self.note_place(id);
        if had_facts {
            self.ended_facts.insert(facts_page_of(id));
        }
    }
}

impl Checkpoint {
    pub fn read(blobs: &Blobs) -> Option<Self> {
        blobs::read(blobs, CHECKPOINT)
    }

    /// Also returns what to log.
    pub fn take(table: &mut InstallTable, through: Position) -> (Self, Vec<Blob>) {
        let checkpoint = Self { through, is_incomplete: table.is_incomplete() };
        let unstored = std::mem::take(&mut table.unstored);
        let pages = unstored.places.iter().map(|&number| write_page(table, number));
        let facts = unstored.new_facts.union(&unstored.ended_facts);
        let facts = facts.map(|&page| write_facts(table, page));
        let rollbacks =
            unstored.rollbacks.iter().map(|it| (format!("{ROLLBACKS}{it}").into(), None));
        let own = blobs::write(CHECKPOINT, &(checkpoint, KEEPS_FACTS));
        let mut blobs = Vec::from_iter(pages.chain(facts).chain(rollbacks).chain([own]));
        blobs.extend(take_unlogged(table));
        (checkpoint, blobs)
    }
}

pub fn write_rollback(position: Position) -> Blob {
    blobs::write(&format!("{ROLLBACKS}{}", position.0), &())
}

pub fn take_new_facts(table: &mut InstallTable) -> Vec<Blob> {
    let pages = std::mem::take(&mut table.unstored.new_facts);
    let others = take_unlogged(table);
    pages.into_iter().map(|page| write_facts(table, page)).chain(others).collect()
}

/// What is kept beside the pages. A new leader would miss it in the steps once those have been rewritten.
fn take_unlogged(table: &mut InstallTable) -> Vec<Blob> {
    let mut blobs = table.undone_while_clear.take_unlogged();
    blobs.extend(table.unchecked_inverses.take_unlogged());
    blobs
}

fn ids_of_page(number: u64, positions: u64) -> Range<ChangeId> {
    let [first, end] = [number, number + 1].map(|it| ChangeId::first_at(Position(it * positions)));
    first..end
}

fn write_page(table: &InstallTable, number: u64) -> Blob {
    let ids = ids_of_page(number, PAGE_POSITIONS);
    let first = ids.start.position;
    let mut last = first;
    let changes = table.changes.range(ids);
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

/// The first id of its page. A step's later changes have pages of their own, since they may be very many.
fn facts_page_of(ChangeId { position, index }: ChangeId) -> ChangeId {
    match index {
        0 => ChangeId::first_at(Position(position.0 - position.0 % FACTS_A_PAGE)),
        _ => ChangeId { position, index: index - (index - 1) % FACTS_A_PAGE as u32 },
    }
}

fn write_facts(table: &InstallTable, ChangeId { position, index }: ChangeId) -> Blob {
    let ids = (0..FACTS_A_PAGE).map(|offset| match index {
        0 => ChangeId::first_at(Position(position.0 + offset)),
        _ => ChangeId { position, index: index + offset as u32 },
    });
    let changes = ids.filter_map(|id| Some((id, &table.changes.get(id)?.1)));
    let changes =
        changes.filter(|it| it.1.facts != Facts::default() || table.overdue.get(it.0).is_some());
    let named = |id, most_routes| match table.get(id) {
        (Footprint::Routes(all), it) if all.len() > most_routes => {
            (it.switch, it.seq, Footprint::Everything)
        }
        (footprint, it) => (it.switch, it.seq, footprint.clone()),
    };
    let in_time = changes.clone().filter(|it| table.overdue.get(it.0).is_none());
    let in_time = Vec::from_iter(in_time.map(|it| named(it.0, MOST_ROUTES_IN_TIME)));
    let all = Vec::from_iter(changes.map(|(id, change)| StoredFacts {
        position: id.position,
        index: id.index,
        facts: change.facts,
        overdue: table.overdue.get(id).map(|_| named(id, MOST_STORED_ROUTES)),
    }));
    let name = format!("{FACTS}{}.{index}", position.0);
    let indexes =
        |has: fn(Facts) -> bool| (0..all.len()).filter(|&it| has(all[it].facts)).collect();
    let more =
        MoreFacts { names: in_time, may_have_been_clear: indexes(|it| it.may_have_been_clear) };
    let last = RollbackFacts { undoes_an_install: indexes(|it| it.undoes_an_install) };
    if all.is_empty() { (name.into(), None) } else { blobs::write(&name, &(all, more, last)) }
}

/// Those whose names are this and a number, by that number.
pub fn numbered(blobs: &Blobs, prefix: &str) -> BTreeMap<u64, Bytes> {
    let number_of = |name: &str| name.strip_prefix(prefix)?.parse().ok();
    blobs.iter().filter_map(|(name, value)| Some((number_of(name)?, value.clone()))).collect()
}

/// What was pending when the last leader went.
#[derive(Debug)]
pub struct InheritedInstalls {
    checkpoint: Checkpoint,
    pages: BTreeMap<u64, Bytes>,
    facts: Vec<Bytes>,
    are_facts_kept: bool,
    /// The steps after the checkpoint that were gated.
    gated_since: BTreeSet<Position>,
    /// Some may be of steps that were never committed.
    rollbacks: BTreeSet<Position>,
    /// The reports through here that overtook an install have been told.
    overtaking_told: Option<Position>,
    last: Position,
}

impl InheritedInstalls {
    /// For a log that ends at `last`. `None` if nothing was pending.
    pub(super) fn read(blobs: &Blobs, memory: &Memory, last: Position) -> Option<Self> {
        let (mut checkpoint, are_facts_kept): (Checkpoint, _) =
            blobs::decode_extended(CHECKPOINT, blobs.get(CHECKPOINT)?);
        let (gated_since, are_all) = memory.gated_after(checkpoint.through);
        checkpoint.is_incomplete |= !are_all;
        let [pages, rollbacks] = [PAGES, ROLLBACKS].map(|it| numbered(blobs, it));
        let facts = Vec::from_iter(
            blobs.iter().filter(|it| it.0.starts_with(FACTS)).map(|it| it.1.clone()),
        );
        let has_any = checkpoint.is_incomplete
            || pages.len() + rollbacks.len() + facts.len() + gated_since.len() > 0;
        let rollbacks = rollbacks.into_keys().map(Position).collect();
        let overtaking_told = blobs::read(blobs, overtaking::TOLD);
        has_any.then_some(Self {
            checkpoint,
            pages,
            facts,
            are_facts_kept,
            gated_since,
            rollbacks,
            overtaking_told,
            last,
        })
    }

    /// `read` is to show the steps at these positions, and say whether they are all retained.
    pub fn rebuild<E>(
        self,
        mut read: impl FnMut(
            RangeInclusive<Position>,
            &mut dyn FnMut(Position, &Step, Option<Stamp>),
        ) -> Result<bool, E>,
    ) -> Result<InstallTable, E> {
        let (mut table, mut stored) = (InstallTable::default(), self.stored());
        let through = self.checkpoint.through;
        let mut in_time = BTreeMap::new();
        let mut named = Vec::new();
        let pages = self.facts.iter().map(|page| {
            let (mut all, more, RollbackFacts { undoes_an_install }): (Vec<StoredFacts>, _, _) =
                blobs::decode_extended_twice(FACTS, page);
            let MoreFacts { names, may_have_been_clear } = more;
            for (index, StoredFacts { facts, .. }) in all.iter_mut().enumerate() {
                facts.may_have_been_clear =
                    !self.are_facts_kept || may_have_been_clear.contains(&index);
                facts.undoes_an_install = undoes_an_install.contains(&index);
            }
            let ids = all.iter().filter(|it| it.overdue.is_none());
            named.extend(
                ids.map(|it| ChangeId { position: it.position, index: it.index }).zip(names),
            );
            all
        });
        for StoredFacts { position, index, facts, overdue } in pages.flatten() {
            let id = ChangeId { position, index };
            table.unstored.ended_facts.insert(facts_page_of(id));
            let Some((switch, seq, footprint)) = overdue else {
                in_time.insert(id, facts);
                continue;
            };
            // A leader of 0.7.0 ends a change without touching its facts.
            if stored.remove(&id).is_some() || position > through {
                let mut known = None;
                if table.overdue.len() < MOST_READ {
                    // It can do without, whatever the reason.
                    _ = read(position..=position, &mut |_, step, _| {
                        let own = step.changes.get(index as usize);
                        known = own.filter(|it| it.ops.len() <= MOST_READ).map(PendingInstall::of);
                    });
                }
                table.unread.extend(known.is_none().then_some((switch, id)));
                let change = known.unwrap_or(PendingInstall::named(switch, seq));
                table.add_overdue(id, footprint, PendingInstall { facts, ..change });
            }
        }
        let firsts = [
            stored.keys().next().map(|id| id.position),
            self.gated_since.first().copied(),
            self.rollbacks.range(through.next()..).next().copied(),
            (!table.overdue.is_empty()).then(|| through.next()),
        ];
        named.retain(|(id, _)| stored.contains_key(id) || id.position > through);
        named.sort_by_key(|it| it.0);
        // For those whose steps retention has dropped.
        let mut add_named_before = |position, table: &mut InstallTable| {
            for (id, (switch, seq, footprint)) in
                named.drain(..).filter(|it| it.0.position < position)
            {
                let facts = in_time[&id];
                table.add(
                    id,
                    footprint,
                    PendingInstall { facts, ..PendingInstall::named(switch, seq) },
                );
                table.unread.extend(table.id_of(switch, seq).map(|id| (switch, id)));
            }
        };
        let mut replay = |position, step: &Step, stamp: Option<Stamp>| {
            add_named_before(position, &mut table);
            if position <= through {
                table.handle_stored_step(position, step, |id| stored.contains_key(&id));
            } else {
                if self.checkpoint.is_incomplete {
                    table.note_untracked();
                }
                table.handle_step(position, step, None, self.kind_at(position));
            }
            let own = ChangeId::first_at(position)..ChangeId::first_at(position.next());
            if Some(position) > self.overtaking_told
                && table.timed.len() < overtaking::MOST_OPEN
                && stamp.is_some_and(|it| it.timing != Timing::Gated)
                && let Some(report) = TimedReport::of(position, step)
            {
                let footprint = step.footprint();
                let ahead = table.changes.last_overlapping(&footprint, ChangeId::MIN..own.start);
                table.timed.extend(ahead.map(|_| (report, footprint)));
            }
            in_time.range(own).for_each(|(&id, &facts)| table.note(id, |it| *it = facts));
        };
        let is_retained = match firsts.into_iter().flatten().min().filter(|&it| it <= self.last) {
            Some(first) => read(first..=self.last, &mut replay)?,
            None => true,
        };
        add_named_before(self.last.next(), &mut table);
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
        table.unstored.places.extend(self.pages.keys());
        table.unstored.rollbacks.extend(self.rollbacks.iter().map(|it| it.0));
        Ok(table)
    }

    fn kind_at(&self, position: Position) -> StepKind {
        if self.gated_since.contains(&position) {
            StepKind::Gated
        } else if self.rollbacks.contains(&position) {
            StepKind::Rollback
        } else {
            StepKind::Report
        }
    }

    fn stored(&self) -> BTreeMap<ChangeId, Option<Setback>> {
        let pages = self.pages.values().map(|page| blobs::decode(PAGES, page));
        let changes_of = |StoredPage { first: mut position, changes }| {
            changes.into_iter().map(move |StoredInstall { distance, index, setback }| {
                position.0 += distance;
                (ChangeId { position, index }, setback)
            })
        };
        pages.flat_map(changes_of).collect()
    }
}
