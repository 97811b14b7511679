//! What the log keeps of the pending changes, and how a new leader gets its table from that.
//!
//! The log has the changes themselves, so only their places are stored, in pages by position. The
//! altered pages and the [`Checkpoint`] are logged as one entry. A new leader replays the later steps.
//!
//! What no step tells can't wait for a checkpoint. That a step is a rollback is logged ahead of it, and
//! a change's [`State`] ahead of any answer, in small pages of their own. Those also say which
//! change each is, since retention may drop its step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use hopcheck_model::{Footprint, Name, Position, Seq, Step, SwitchId};
use hopcheck_order::{Stamp, Timing};
use serde::{Deserialize, Serialize};

use super::change::{PendingInstall, Setback};
use super::earlier;
use super::overlaps::ChangeId;
use super::overtaking::{self, TimedReport, Undecided};
use super::state::State;
use super::steps::StepKind;
use super::table::InstallTable;
use crate::blobs::{self, Blob, Blobs};
use crate::memory::Memory;

const CHECKPOINT: &str = "gate.installs";
const PAGES: &str = "gate.installs.";
const PAGE_POSITIONS: u64 = 4096;
const STATES: &str = "gate.install-states.";
const STATES_A_PAGE: u64 = 128;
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
pub struct StoredState {
    pub position: Position,
    pub index: u32,
    pub state: State,
    pub is_overdue: bool,
    /// Only one that an earlier release stored can lack it, unless it is overdue.
    pub name: Option<(SwitchId, Seq, Footprint)>,
}

/// Where the log differs from the table. The sets name pages.
#[derive(Debug, Default)]
pub struct Unstored {
    places: BTreeSet<u64>,
    new_states: BTreeSet<ChangeId>,
    ended_states: BTreeSet<ChangeId>,
    /// The positions of those that the next checkpoint makes needless.
    pub rollbacks: Vec<u64>,
    /// An earlier release's pages.
    outdated: Vec<Name>,
    /// Something has happened that no later leader could tell from the states alone.
    pub is_urgent: bool,
}

impl Unstored {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty() && self.ended_states.is_empty() && self.rollbacks.is_empty()
    }

    pub fn note_place(&mut self, id: ChangeId) {
        self.places.insert(id.position.0 / PAGE_POSITIONS);
    }

    pub fn note_state(&mut self, id: ChangeId) {
        self.new_states.insert(page_of_state(id));
    }

    pub fn note_end(&mut self, id: ChangeId, had_state: bool) {
        self.note_place(id);
        if had_state {
            self.ended_states.insert(page_of_state(id));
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
        let states = unstored.new_states.union(&unstored.ended_states);
        let states = states.map(|&page| write_states(table, page));
        let rollbacks =
            unstored.rollbacks.iter().map(|it| (format!("{ROLLBACKS}{it}").into(), None));
        let own = blobs::write(CHECKPOINT, &checkpoint);
        let mut blobs = Vec::from_iter(pages.chain(states).chain(rollbacks).chain([own]));
        blobs.extend(unstored.outdated.into_iter().map(|it| (it, None)));
        blobs.extend(take_unlogged(table));
        (checkpoint, blobs)
    }
}

pub fn write_rollback(position: Position) -> Blob {
    blobs::write(&format!("{ROLLBACKS}{}", position.0), &())
}

pub fn take_new_states(table: &mut InstallTable) -> Vec<Blob> {
    let pages = std::mem::take(&mut table.unstored.new_states);
    let others = take_unlogged(table);
    pages.into_iter().map(|page| write_states(table, page)).chain(others).collect()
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
fn page_of_state(ChangeId { position, index }: ChangeId) -> ChangeId {
    match index {
        0 => ChangeId::first_at(Position(position.0 - position.0 % STATES_A_PAGE)),
        _ => ChangeId { position, index: index - (index - 1) % STATES_A_PAGE as u32 },
    }
}

fn write_states(table: &InstallTable, ChangeId { position, index }: ChangeId) -> Blob {
    let ids = (0..STATES_A_PAGE).map(|offset| match index {
        0 => ChangeId::first_at(Position(position.0 + offset)),
        _ => ChangeId { position, index: index + offset as u32 },
    });
    let stored = |id: ChangeId| {
        let (footprint, change) = table.changes.get(id)?;
        let is_overdue = table.overdue.get(id).is_some();
        let most_routes = if is_overdue { MOST_STORED_ROUTES } else { MOST_ROUTES_IN_TIME };
        (is_overdue || change.state != State::default()).then(|| StoredState {
            position: id.position,
            index: id.index,
            state: change.state,
            is_overdue,
            name: Some((change.switch, change.seq, shortened(footprint, most_routes))),
        })
    };
    let all = Vec::from_iter(ids.filter_map(stored));
    let name = format!("{STATES}{}.{index}", position.0);
    if all.is_empty() { (name.into(), None) } else { blobs::write(&name, &all) }
}

/// One that has all the destinations of this one.
pub fn shortened(footprint: &Footprint, most_routes: usize) -> Footprint {
    match footprint {
        Footprint::Routes(all) if all.len() > most_routes => Footprint::Everything,
        _ => footprint.clone(),
    }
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
    states: Vec<(Name, Bytes)>,
    /// For [`earlier::read_page`].
    are_earlier_pages_current: bool,
    /// The steps after the checkpoint that were gated.
    gated_since: BTreeSet<Position>,
    /// Some may be of steps that were never committed.
    rollbacks: BTreeSet<Position>,
    /// The reports through here that overtook an install have been told.
    overtaking_told: Option<Position>,
    undecided: Option<Undecided>,
    last: Position,
}

impl InheritedInstalls {
    /// For a log that ends at `last`. `None` if nothing was pending.
    pub(super) fn read(blobs: &Blobs, memory: &Memory, last: Position) -> Option<Self> {
        let (mut checkpoint, are_earlier_pages_current): (Checkpoint, _) =
            blobs::decode_extended(CHECKPOINT, blobs.get(CHECKPOINT)?);
        let (gated_since, are_all) = memory.gated_after(checkpoint.through);
        checkpoint.is_incomplete |= !are_all;
        let [pages, rollbacks] = [PAGES, ROLLBACKS].map(|it| numbered(blobs, it));
        let is_of_states =
            |name: &str| name.starts_with(STATES) || name.starts_with(earlier::FACTS);
        let states = blobs.iter().filter(|it| is_of_states(it.0));
        let states = Vec::from_iter(states.map(|(name, page)| (name.clone(), page.clone())));
        let undecided = Undecided::read(blobs);
        let has_any = checkpoint.is_incomplete
            || undecided.is_some()
            || pages.len() + rollbacks.len() + states.len() + gated_since.len() > 0;
        let rollbacks = rollbacks.into_keys().map(Position).collect();
        let overtaking_told = blobs::read(blobs, overtaking::TOLD);
        has_any.then_some(Self {
            checkpoint,
            pages,
            states,
            are_earlier_pages_current,
            undecided,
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
        let mut states = Vec::new();
        for (name, page) in &self.states {
            if name.starts_with(STATES) {
                states.append(&mut blobs::decode(STATES, page));
            } else {
                states.append(&mut earlier::read_page(page, self.are_earlier_pages_current));
                table.unstored.outdated.push(name.clone());
                table.unstored.is_urgent = true;
            }
        }
        for StoredState { position, index, state, is_overdue, name } in states {
            let id = ChangeId { position, index };
            table.unstored.ended_states.insert(page_of_state(id));
            if !is_overdue {
                in_time.insert(id, state);
                named.extend(name.map(|it| (id, it)));
                continue;
            }
            let (switch, seq, footprint) = name.expect("an overdue change is named");
            // The pages of places say which are still pending.
            let place = stored.remove(&id);
            if place.is_some() || position > through {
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
                let setback = place.flatten().map(Box::new);
                table.add_overdue(id, footprint, PendingInstall { state, setback, ..change });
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
                let state = in_time[&id];
                table.add(
                    id,
                    footprint,
                    PendingInstall { state, ..PendingInstall::named(switch, seq) },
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
            self.note_report(&mut table, (position, step, stamp), |table, _, footprint| {
                table.changes.last_overlapping(footprint, ChangeId::MIN..own.start).is_some()
            });
            in_time.range(own).for_each(|(&id, &state)| table.note(id, |it| *it = state));
        };
        let is_retained = match firsts.into_iter().flatten().min().filter(|&it| it <= self.last) {
            Some(first) => read(first..=self.last, &mut replay)?,
            None => true,
        };
        add_named_before(self.last.next(), &mut table);
        if let Some(Undecided { first, until_us }) =
            self.undecided.filter(|it| it.first <= self.last)
        {
            // A report that retention has dropped has no place for a notice.
            read(first..=self.last, &mut |position, step, stamp| {
                self.note_report(&mut table, (position, step, stamp), |_, at_us, _| {
                    at_us <= until_us
                });
            })?;
        }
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

    /// Keeps a step for [`Overtaking`](overtaking::Overtaking), if it is a report that may have overtaken a change.
    fn note_report(
        &self,
        table: &mut InstallTable,
        (position, step, stamp): (Position, &Step, Option<Stamp>),
        is_suspect: impl FnOnce(&InstallTable, u64, &Footprint) -> bool,
    ) {
        if Some(position) > self.overtaking_told
            && table.timed.len() < overtaking::MOST_OPEN
            && let Some(stamp) = stamp.filter(|it| it.timing != Timing::Gated && !it.unchecked)
            && let Some(report) = TimedReport::of(position, step, stamp)
            && let footprint = step.footprint()
            && is_suspect(table, report.at_us, &footprint)
        {
            table.timed.insert(position, (report, footprint));
        }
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
