//! Reports that may have been installed before a pending change which their verdicts counted on.
//!
//! Nobody has judged the state in between. The change's agent tells by when it was installed, and that
//! time is kept for the rewind window, since the report may come later. A report that can't be told is unchecked.
//!
//! Reports are decided in their order, so one stored position says which a new leader needn't look at again.
//! The checkpoint that ends a change also has its time, so a new leader can decide the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashMap;
use hopcheck_model::{Change, Footprint, Op, Position, Seq, Step, SwitchId, UndoNote, Written};
use hopcheck_order::{Progress, Stamp};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Installs;
use super::overlaps::{ChangeId, OverlapMap};
use super::state::Stage;
use super::stored::shortened;
use super::table::InstallTable;
use crate::blobs::{self, Blob, Blobs};
use crate::{Pending, View};

/// The position of the last report that was called unchecked.
pub const TOLD: &str = "gate.overtaken";
/// Past this many reports, the oldest is unchecked at once.
pub const MOST_OPEN: usize = 100_000;
/// So is one that overlaps more changes of its time than this.
const MOST_LOOKED_AT: usize = 256;
/// Its value is a [`StoredEnds`].
const ENDS: &str = "gate.ended-installs";
/// So many of the latest ends are stored, each with so many routes. The rest count as overlapping everything.
const MOST_STORED: usize = 64;
const MOST_STORED_ROUTES: usize = 4;
/// How long a silent agent is waited for.
const PATIENCE_US: u64 = 5_000_000;

#[derive(Clone, Copy, Debug)]
pub struct TimedReport {
    pub position: Position,
    pub switch: SwitchId,
    pub seq: Seq,
    pub at_us: u64,
    pub sort: ReportSort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportSort {
    Install,
    /// These two have no time. On a switch with an agent, it is the agent that tells of installs.
    Resync,
    /// It may be installed already, unless it takes back what never was, or its sender waits for it.
    Inverse,
}

#[derive(Default)]
pub struct Overtaking {
    changes: OverlapMap<WatchedChange>,
    /// Those that their agents have yet to confirm.
    unconfirmed: BTreeSet<ChangeId>,
    by_seq: BTreeMap<(SwitchId, Seq), ChangeId>,
    /// Some that have ended otherwise, each with its time.
    ended: VecDeque<(u64, ChangeId)>,
    confirmed: VecDeque<Confirmed>,
    /// The last few that have stopped being pending, and the highest `until_us` of those before.
    latest_ends: VecDeque<ChangeId>,
    earlier_until_us: Option<u64>,
    /// The log has some of those.
    is_stored: bool,
    /// What each switch's agent hasn't confirmed was uninstalled then.
    heard_us: HashMap<SwitchId, u64>,
    reports: VecDeque<OpenReport>,
    /// These wait for a new leader's table.
    unmatched: Vec<(TimedReport, Footprint)>,
    inherited: Option<StoredEnds>,
}

/// A change of a switch with an agent, which is pending or lately was.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct WatchedChange {
    switch: SwitchId,
    seq: Seq,
    /// An earlier report is judged without it, by a rewind.
    placed_us: u64,
    /// No later report has overtaken it.
    until_us: u64,
}

struct Confirmed {
    id: ChangeId,
    /// The highest `until_us` so far.
    latest_us: u64,
    /// The lowest id from here on.
    first: ChangeId,
}

/// This is a stored format.
#[derive(Serialize, Deserialize)]
struct StoredEnds {
    first_undecided: Position,
    changes: Vec<(Position, u32, Footprint, WatchedChange)>,
}

/// The reports that a new leader must hold against the changes that have ended.
#[derive(Clone, Copy, Debug)]
pub struct Undecided {
    pub first: Position,
    pub until_us: u64,
}

impl Undecided {
    pub fn read(blobs: &Blobs) -> Option<Self> {
        let StoredEnds { first_undecided, changes } = blobs::read(blobs, ENDS)?;
        Some(Self {
            first: first_undecided,
            until_us: changes.iter().map(|it| it.3.until_us).max()?,
        })
    }
}

struct OpenReport {
    report: TimedReport,
    due_us: u64,
    /// The changes that it may have overtaken. None are listed if there are too many.
    changes: SmallVec<[ChangeId; 1]>,
}

impl TimedReport {
    /// For a step of reports. One that only declares something, or casts doubt, alters no path.
    pub fn of(position: Position, step: &Step, Stamp { at_us, .. }: Stamp) -> Option<Self> {
        let altering = step.changes.iter().filter(|it| it.ops.iter().any(is_installed));
        let report = |it: &Change| {
            let sort = match it.time_us {
                None if it.meta.as_ref().and_then(UndoNote::of).is_some() => ReportSort::Inverse,
                None if it.resync => ReportSort::Resync,
                _ => ReportSort::Install,
            };
            Self { position, switch: it.switch, seq: it.seq, at_us, sort }
        };
        altering.map(report).min_by_key(|it| it.sort as u8)
    }

    /// Call this once the table has its step.
    fn may_be_installed<T>(&self, table: &InstallTable, agents: &Pending, view: &View<T>) -> bool {
        let state = || table.id_of(self.switch, self.seq).map(|id| table.get(id).1.state);
        match self.sort {
            ReportSort::Install => true,
            _ if agents.may_confirm(self.switch, view) => false,
            ReportSort::Resync => true,
            ReportSort::Inverse => state().is_some_and(|it| it.stage == Stage::Recorded),
        }
    }
}

fn is_installed(op: &Op) -> bool {
    use Written::{Interfaces, Local, Premise, Unmodelled};
    !matches!(op.written(), Some(Interfaces | Local(_) | Premise(_) | Unmodelled(_)))
}

impl Overtaking {
    pub fn read(blobs: &Blobs) -> Self {
        let inherited: Option<StoredEnds> = blobs::read(blobs, ENDS);
        Self { is_stored: inherited.is_some(), inherited, ..Self::default() }
    }

    pub fn is_stored(&self) -> bool {
        self.is_stored
    }

    /// What to log with a checkpoint as of this position.
    pub fn store(&mut self, last: Position) -> Option<Blob> {
        let stored = |id: ChangeId| {
            let (footprint, change) = self.changes.get(id)?;
            Some((id.position, id.index, shortened(footprint, MOST_STORED_ROUTES), *change))
        };
        let mut changes = Vec::from_iter(self.latest_ends.iter().copied().filter_map(stored));
        // The first stands for those before it too.
        if let Some((until_us, (at, index, footprint, change))) =
            self.earlier_until_us.zip(changes.first_mut())
        {
            (*at, *index, *footprint) = (Position(0), 0, Footprint::Everything);
            (change.placed_us, change.until_us) = (0, change.until_us.max(until_us));
        }
        let first_undecided = self.reports.front().map_or(last.next(), |it| it.report.position);
        let was_stored = std::mem::replace(&mut self.is_stored, !changes.is_empty());
        match self.is_stored {
            true => Some(blobs::write(ENDS, &StoredEnds { first_undecided, changes })),
            false => was_stored.then(|| (ENDS.into(), None)),
        }
    }

    fn watch(&mut self, id: ChangeId, footprint: Footprint, change: WatchedChange) {
        self.by_seq.insert((change.switch, change.seq), id);
        self.changes.insert(id, footprint, change);
        self.unconfirmed.insert(id);
    }

    fn note_end(&mut self, id: ChangeId) {
        self.latest_ends.push_back(id);
        if self.latest_ends.len() > MOST_STORED {
            let first = self.latest_ends.pop_front().and_then(|it| self.changes.get(it));
            self.earlier_until_us = self.earlier_until_us.max(first.map(|it| it.1.until_us));
        }
    }

    /// Takes in the changes that the table has gained, widened or ended.
    pub fn follow<T>(&mut self, table: &mut InstallTable, agents: &Pending, view: &View<T>) {
        let (sequencer, now_us) = (view.sequencer, view.sequencer.present_us());
        for id in table.altered.drain(..).filter(|_| agents.has_any()) {
            match (table.changes.get(id), self.changes.get_mut(id)) {
                (Some((Footprint::Everything, _)), Some(_)) => _ = self.changes.widen(id),
                (Some((footprint, it)), None) if agents.may_confirm(it.switch, view) => {
                    let placed_us = sequencer.gated_since_us().saturating_sub(sequencer.near_us());
                    let (switch, seq, until_us) = (it.switch, it.seq, u64::MAX);
                    self.watch(
                        id,
                        footprint.clone(),
                        WatchedChange { switch, seq, placed_us, until_us },
                    );
                }
                _ => {}
            }
        }
        for (id, switch, seq, footprint) in table.ended.drain(..).filter(|_| agents.has_any()) {
            // A new leader has met both its step and its end in the log.
            if self.changes.get(id).is_none() && agents.may_confirm(switch, view) {
                self.watch(
                    id,
                    footprint,
                    WatchedChange { switch, seq, placed_us: 0, until_us: u64::MAX },
                );
            }
            let Some(change) = self.changes.get_mut(id) else { continue };
            if change.until_us == u64::MAX {
                change.until_us = now_us;
                self.ended.push_back((now_us, id));
            }
            self.note_end(id);
        }
        while let Some((ended_us, id)) = self.ended.pop_front_if(|it| it.0 + PATIENCE_US < now_us) {
            self.confirm(id, ended_us);
        }
        let oldest_us = sequencer.reached_us().saturating_sub(sequencer.rewind_us() + PATIENCE_US);
        let oldest_us = self.reports.front().map_or(oldest_us, |it| it.report.at_us.min(oldest_us));
        while let Some(old) = self.confirmed.pop_front_if(|it| it.latest_us < oldest_us) {
            self.changes.remove(old.id);
        }
        self.earlier_until_us.take_if(|it| *it < oldest_us);
    }

    /// The same for a new leader's table, and the reports that have waited for it.
    pub fn inherit<T>(&mut self, table: &mut InstallTable, agents: &Pending, view: &View<T>) {
        self.follow(table, agents, view);
        for &id in &self.unconfirmed {
            self.changes.get_mut(id).expect("it is watched").placed_us = 0;
        }
        let mut ends = Vec::new();
        for (position, index, footprint, change) in
            self.inherited.take().into_iter().flat_map(|it| it.changes)
        {
            ends.push((ChangeId { position, index }, change.until_us));
            self.watch(ChangeId { position, index }, footprint, change);
        }
        for (id, until_us) in ends {
            self.confirm(id, until_us);
            self.note_end(id);
        }
        let unmatched = std::mem::take(&mut self.unmatched);
        for (report, footprint) in std::mem::take(&mut table.timed).into_values().chain(unmatched) {
            if report.may_be_installed(table, agents, view) {
                self.open(report, || footprint, view.now_us);
            }
        }
    }

    /// A sender waits for the change at this position, and so hasn't installed it out of turn.
    pub fn handle_wait(&mut self, position: Position) {
        if let Ok(index) = self.reports.binary_search_by_key(&position, |it| it.report.position)
            && self.reports[index].report.sort == ReportSort::Inverse
        {
            self.reports.remove(index);
        }
    }

    /// Times that are `near_us` apart may have come in either order.
    pub fn handle_progress(&mut self, progress: &Progress, installed: Seq, near_us: u64) {
        // Amid a burst an agent confirms an install only once its reports have been acknowledged.
        if progress.is_quiet {
            let heard_us = self.heard_us.entry(progress.switch).or_default();
            *heard_us = progress.time_us.max(*heard_us);
        }
        let until_us = progress.installed_us.unwrap_or(progress.time_us).saturating_sub(near_us);
        let seqs = (progress.switch, Seq(0))..=(progress.switch, installed);
        while let Some((_, &id)) = self.by_seq.range(seqs.clone()).next() {
            self.confirm(id, until_us);
        }
    }

    fn confirm(&mut self, id: ChangeId, until_us: u64) {
        let Some(&first) = self.unconfirmed.first() else { return };
        if let Some(change) = self.changes.get_mut(id).filter(|_| self.unconfirmed.remove(&id)) {
            self.by_seq.remove(&(change.switch, change.seq));
            change.until_us = change.until_us.min(until_us);
            let latest_us = self.confirmed.back().map_or(0, |it| it.latest_us).max(change.until_us);
            self.confirmed.push_back(Confirmed { id, latest_us, first });
        }
    }

    fn open(&mut self, report: TimedReport, footprint: impl FnOnce() -> Footprint, now_us: u64) {
        let later = self.confirmed.partition_point(|it| it.latest_us < report.at_us);
        let first = self.confirmed.get(later).map(|it| &it.first).or(self.unconfirmed.first());
        let Some(&first) = first else { return };
        let footprint = footprint();
        if footprint == Footprint::Routes(Default::default()) {
            return;
        }
        let before = |id: ChangeId| self.changes.last_overlapping(&footprint, first..id.max(first));
        let mut overlapping =
            std::iter::successors(before(ChangeId::first_at(report.position)), |&id| before(id));
        let is_of_its_time = |&id: &_| {
            self.changes
                .get(id)
                .is_some_and(|(_, it)| (it.placed_us..=it.until_us).contains(&report.at_us))
        };
        let mut changes =
            SmallVec::from_iter(overlapping.by_ref().take(MOST_LOOKED_AT).filter(is_of_its_time));
        if overlapping.next().is_some() {
            changes.clear();
        } else if changes.is_empty() {
            return;
        }
        self.reports.push_back(OpenReport { report, due_us: now_us + PATIENCE_US, changes });
    }

    /// `None` while some agent has yet to say.
    fn has_overtaken(&self, OpenReport { report, changes, .. }: &OpenReport) -> Option<bool> {
        let mut answer = Some(changes.is_empty());
        for id in changes {
            let change = self.changes.get(*id).filter(|it| report.at_us <= it.1.until_us);
            let Some((_, change)) = change else { continue };
            let heard_us = self.heard_us.get(&change.switch).copied();
            if !self.unconfirmed.contains(id) || Some(report.at_us) <= heard_us {
                return Some(true);
            }
            answer = None;
        }
        answer
    }
}

impl<T> Installs<T> {
    /// Call this for every report that gets a position, after [`Self::handle_placed`] if that needs it.
    pub fn handle_timed(
        &mut self,
        report: TimedReport,
        footprint: impl FnOnce() -> Footprint,
        agents: &Pending,
        view: &View<T>,
    ) {
        match self.backlog {
            _ if !agents.has_any() => {}
            Some(_) => self.overtaking.unmatched.push((report, footprint())),
            None if !report.may_be_installed(&self.table, agents, view) => {}
            None => self.overtaking.open(report, footprint, self.now_us),
        }
    }

    /// The reports through this position that were installed before a change in their cut, and what to
    /// log once they have been told.
    pub fn take_unchecked(&mut self, through: Position) -> Option<(Vec<TimedReport>, Blob)> {
        let (own, mut unchecked) = (&mut self.overtaking, Vec::new());
        while let Some(open) = own.reports.front().filter(|it| it.report.position <= through) {
            let is_due = open.due_us <= self.now_us || own.reports.len() > MOST_OPEN;
            // The wait for an inverse may be on its way.
            let is_final = |has: &bool| !has || open.report.sort != ReportSort::Inverse;
            let known = own.has_overtaken(open).filter(is_final);
            let Some(is_unchecked) = known.or(is_due.then_some(true)) else { break };
            unchecked.extend(is_unchecked.then_some(open.report));
            own.reports.pop_front();
        }
        let told = blobs::write(TOLD, &unchecked.last()?.position);
        Some((unchecked, told))
    }
}
