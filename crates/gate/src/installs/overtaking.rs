//! Reports that may have been installed before a pending change which their verdicts counted on.
//!
//! Nobody has judged the state in between. The pending change's agent tells whether there was one: its
//! progress passes the report's time, and either confirms the change or doesn't.

use foldhash::HashMap;
use hopcheck_model::{Footprint, Position, Seq, SwitchId};
use hopcheck_order::Progress;

use super::Installs;
use super::overlaps::ChangeId;
use crate::Pending;

/// Any further report is unchecked at once.
const MOST_OPEN: usize = 100_000;
/// A report is held against so many of the pending changes that it overlaps, from the latest.
const MOST_LOOKED_AT: usize = 16;
/// An agent amid a burst confirms a change only once its reports are acknowledged, which may take this long.
const BUSY_LAG_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct TimedReport {
    pub position: Position,
    pub switch: SwitchId,
    pub seq: Seq,
    pub at_us: u64,
}

#[derive(Default)]
pub struct Overtaking {
    /// By the pending change's switch, each with that change's `seq`.
    open: HashMap<SwitchId, Vec<(Seq, TimedReport)>>,
    count: usize,
    unchecked: Vec<TimedReport>,
}

impl Overtaking {
    pub fn handle_progress(&mut self, progress: &Progress, installed: Seq) {
        let Some(open) = self.open.get_mut(&progress.switch) else { return };
        let lag_us = if progress.is_quiet { 0 } else { BUSY_LAG_US };
        let is_decided = |(seq, it): &mut (Seq, TimedReport)| {
            *seq <= installed || it.at_us + lag_us <= progress.time_us
        };
        for (seq, report) in open.extract_if(.., is_decided) {
            self.count -= 1;
            self.unchecked.extend((seq > installed).then_some(report));
        }
    }
}

impl<T> Installs<T> {
    /// Call this for every timed report that gets a position.
    pub fn handle_timed(
        &mut self,
        report: TimedReport,
        footprint: impl FnOnce() -> Footprint,
        agents: &Pending,
    ) {
        if self.table.changes.is_empty() || !agents.has_any() {
            return;
        }
        let (table, footprint) = (&self.table, footprint());
        if footprint == Footprint::Routes(Default::default()) {
            return;
        }
        let before = |id| table.changes.last_overlapping(&footprint, ChangeId::MIN..id);
        let overlapping =
            std::iter::successors(before(ChangeId::first_at(report.position)), |&id| before(id));
        let mut changes = overlapping.take(MOST_LOOKED_AT).map(|id| &table.get(id).1);
        let Some(change) = changes.find(|it| agents.has_had_an_agent(it.switch)) else { return };
        let Overtaking { open, count, unchecked } = &mut self.overtaking;
        if *count < MOST_OPEN {
            *count += 1;
            open.entry(change.switch).or_default().push((change.seq, report));
        } else {
            unchecked.push(report);
        }
    }

    /// The reports through this position that were installed before a change in their cut.
    pub fn take_unchecked(&mut self, through: Position) -> Vec<TimedReport> {
        self.overtaking.unchecked.extract_if(.., |it| it.position <= through).collect()
    }
}
