//! Reports that may have been installed before a pending change which their verdicts counted on.
//!
//! Nobody has judged the state in between. The change's agent tells until when it was uninstalled, and that
//! time is kept for the rewind window, since the report may come later. A report that can't be told is unchecked.
//!
//! Reports are decided in their order, so one stored position says which a new leader needn't look at again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashMap;
use hopcheck_model::{Change, Footprint, Op, Position, Seq, Step, SwitchId, UndoNote, Written};
use hopcheck_order::Progress;
use smallvec::SmallVec;

use super::Installs;
use super::overlaps::{ChangeId, OverlapMap};
use super::table::InstallTable;
use crate::blobs::{self, Blob};
use crate::{Pending, View};

/// The position of the last report that was called unchecked.
pub const TOLD: &str = "gate.overtaken";
/// Past this many reports, the oldest is unchecked at once.
pub const MOST_OPEN: usize = 100_000;
/// So is one that overlaps more changes of its time than this.
const MOST_LOOKED_AT: usize = 256;
/// How long an agent may take to confirm an install. Amid a burst, its reports have to be acknowledged first.
const QUIET_LAG_US: u64 = 100_000;
const BUSY_LAG_US: u64 = 1_000_000;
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
    agents: HashMap<SwitchId, Heard>,
    reports: VecDeque<OpenReport>,
    /// These wait for a new leader's table.
    unmatched: Vec<(TimedReport, Footprint)>,
}

/// A change of a switch with an agent, which is pending or lately was.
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

#[derive(Default)]
struct Heard {
    /// What the agent hasn't confirmed was uninstalled then.
    time_us: u64,
    is_busy: bool,
}

struct OpenReport {
    report: TimedReport,
    due_us: u64,
    /// The changes that it may have overtaken. None are listed if there are too many.
    changes: SmallVec<[ChangeId; 1]>,
}

impl TimedReport {
    /// For a step of reports. One that only declares something, or casts doubt, alters no path. With no time,
    /// it may be of any age.
    pub fn of(position: Position, step: &Step) -> Option<Self> {
        let altering = step.changes.iter().filter(|it| it.ops.iter().any(is_installed));
        let report = |it: &Change| {
            let sort = match it.time_us {
                None if it.meta.as_ref().and_then(UndoNote::of).is_some() => ReportSort::Inverse,
                None if it.resync => ReportSort::Resync,
                _ => ReportSort::Install,
            };
            let at_us = it.time_us.unwrap_or(0).max(0) as u64;
            Self { position, switch: it.switch, seq: it.seq, at_us, sort }
        };
        altering.map(report).min_by_key(|it| it.sort as u8)
    }

    /// Call this once the table has its step.
    fn may_be_installed<T>(&self, table: &InstallTable, agents: &Pending, view: &View<T>) -> bool {
        let facts = || table.id_of(self.switch, self.seq).map(|id| table.get(id).1.facts);
        match self.sort {
            ReportSort::Install => true,
            _ if agents.may_confirm(self.switch, view) => false,
            ReportSort::Resync => true,
            ReportSort::Inverse => facts().is_some_and(|it| !it.is_awaited),
        }
    }
}

fn is_installed(op: &Op) -> bool {
    use Written::{Interfaces, Local, Premise, Unmodelled};
    !matches!(op.written(), Some(Interfaces | Local(_) | Premise(_) | Unmodelled(_)))
}

impl Overtaking {
    /// Takes in the changes that the table has gained, widened or ended.
    pub fn follow<T>(&mut self, table: &mut InstallTable, agents: &Pending, view: &View<T>) {
        let (sequencer, now_us) = (view.sequencer, view.sequencer.present_us());
        for id in table.altered.drain(..).filter(|_| agents.has_any()) {
            match (table.changes.get(id), self.changes.get_mut(id)) {
                (Some((Footprint::Everything, _)), Some(_)) => _ = self.changes.widen(id),
                (Some((footprint, it)), None) if agents.may_confirm(it.switch, view) => {
                    let placed_us = sequencer.gated_since_us().saturating_sub(sequencer.near_us());
                    let (switch, seq, until_us) = (it.switch, it.seq, u64::MAX);
                    let change = WatchedChange { switch, seq, placed_us, until_us };
                    self.changes.insert(id, footprint.clone(), change);
                    self.unconfirmed.insert(id);
                    self.by_seq.insert((switch, seq), id);
                }
                (None, Some(change)) if change.until_us == u64::MAX => {
                    change.until_us = now_us;
                    self.ended.push_back((now_us, id));
                }
                _ => {}
            }
        }
        while let Some((ended_us, id)) = self.ended.pop_front_if(|it| it.0 + PATIENCE_US < now_us) {
            self.confirm(id, ended_us);
        }
        let oldest_us = sequencer.reached_us().saturating_sub(sequencer.rewind_us() + PATIENCE_US);
        let oldest_us = self.reports.front().map_or(oldest_us, |it| it.report.at_us.min(oldest_us));
        while let Some(old) = self.confirmed.pop_front_if(|it| it.latest_us < oldest_us) {
            self.changes.remove(old.id);
        }
    }

    /// The same for a new leader's table, and the reports that have waited for it.
    pub fn inherit<T>(&mut self, table: &mut InstallTable, agents: &Pending, view: &View<T>) {
        self.follow(table, agents, view);
        for &id in &self.unconfirmed {
            self.changes.get_mut(id).expect("it is watched").placed_us = 0;
        }
        let unmatched = std::mem::take(&mut self.unmatched);
        for (report, footprint) in std::mem::take(&mut table.timed).into_iter().chain(unmatched) {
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

    pub fn handle_progress(&mut self, progress: &Progress, installed: Seq) {
        let heard = self.agents.entry(progress.switch).or_default();
        let was_busy = std::mem::replace(&mut heard.is_busy, !progress.is_quiet);
        let before = |lag_us| progress.time_us.saturating_sub(lag_us).max(heard.time_us);
        let until_us = before(if was_busy || heard.is_busy { BUSY_LAG_US } else { QUIET_LAG_US });
        heard.time_us = before(if heard.is_busy { BUSY_LAG_US } else { 0 });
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
            let heard_us = self.agents.get(&change.switch).map(|it| it.time_us);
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
