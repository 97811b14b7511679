//! The pending changes, and which of them wait for which.
//!
//! Nothing is worked out for a change until its sender waits for it. It then waits for one earlier
//! change at a time, the latest that overlaps it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hopcheck_model::{
    Change, Footprint, Name, Network, Op, Position, Seq, Step, SwitchId, UndoNote,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::overlaps::{ChangeId, OverlapMap};
use super::stored::page_of;

/// How long a change stays pending once nobody waits for it.
pub const INSTALL_WITHIN_US: u64 = 30_000_000;
/// The most operations that the pending changes may have in all.
pub const MOST_OPS: usize = 1_000_000;

#[derive(Debug, Default)]
pub struct InstallTable {
    /// Counts from any start, and stands still while the leader does.
    now_us: u64,
    pub(super) changes: OverlapMap<PendingInstall>,
    ids: BTreeMap<(SwitchId, Seq), ChangeId>,
    /// By the hash of each rule that they write, and of each port that they shut.
    writers: BTreeSet<(u64, ChangeId)>,
    ops: usize,
    /// One for each change, which is no later than its own, and those of changes that have ended.
    deadlines: BinaryHeap<Reverse<(u64, ChangeId)>>,
    waiting: OverlapMap<()>,
    /// Each of those behind the change that it waits for.
    queued: BTreeSet<(ChangeId, ChangeId)>,
    /// Changes that the table lacks are pending until then.
    incomplete_until_us: Option<u64>,
    pub(super) ended_waits: Vec<(ChangeId, Clearance)>,
    pub(super) altered_pages: BTreeSet<u64>,
}

#[derive(Debug)]
pub struct PendingInstall {
    switch: SwitchId,
    seq: Seq,
    rules: SmallVec<[u64; 2]>,
    deadline_us: u64,
    pub setback: Option<Box<Setback>>,
}

/// How a wait ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clearance {
    Clear,
    Confirmed,
    Denied(Setback),
}

/// Why a change's verdict can't be relied on. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    Undone {
        switch: SwitchId,
        seq: Seq,
    },
    /// By a report, which is how an agent gives up on an install.
    Overwritten {
        switch: SwitchId,
        seq: Seq,
    },
    OutOfTime {
        switch: SwitchId,
        seq: Seq,
    },
    Untracked,
}

impl InstallTable {
    pub(super) fn id_of(&self, switch: SwitchId, seq: Seq) -> Option<ChangeId> {
        self.ids.get(&(switch, seq)).copied()
    }

    pub(super) fn has_any_of(&self, switch: SwitchId) -> bool {
        self.of_switch(switch, Seq(u64::MAX)).next().is_some()
    }

    /// Whether a change before this position that shuts the port is pending.
    pub(super) fn shuts(&self, switch: SwitchId, port: &Name, before: Position) -> bool {
        let rule = shutting(switch, port);
        self.writers
            .range((rule, ChangeId::MIN)..(rule, ChangeId::first_at(before)))
            .next()
            .is_some()
    }

    pub(super) fn is_incomplete(&self) -> bool {
        self.incomplete_until_us.is_some()
    }

    /// Some change is pending from now on, which any later one may overlap.
    pub(super) fn note_untracked(&mut self) {
        self.incomplete_until_us = Some(self.now_us + INSTALL_WITHIN_US);
    }

    pub(super) fn handle_elapsed(&mut self, elapsed_us: u64) {
        self.now_us += elapsed_us;
        self.incomplete_until_us.take_if(|it| *it <= self.now_us);
        while let Some(&Reverse((due_us, id))) = self.deadlines.peek()
            && due_us <= self.now_us
        {
            self.deadlines.pop();
            if self.waiting.get(id).is_some() {
                self.renew(id);
            }
            match self.changes.get(id).map(|(_, change)| change.deadline_us) {
                Some(due_us) if due_us > self.now_us => self.deadlines.push(Reverse((due_us, id))),
                Some(_) => self.expire(id),
                None => {}
            }
        }
    }

    pub(super) fn handle_step(
        &mut self,
        position: Position,
        step: &Step,
        narrowed: Option<&Footprint>,
        is_gated: bool,
    ) {
        self.handle_placed(position, step, narrowed, |_| is_gated);
        if !is_gated {
            step.changes.iter().for_each(|it| self.handle_report(it));
        }
    }

    /// `is_pending` picks the step's changes that are to be installed, by their index.
    pub(super) fn handle_placed(
        &mut self,
        position: Position,
        step: &Step,
        narrowed: Option<&Footprint>,
        is_pending: impl Fn(u32) -> bool,
    ) {
        for (change, index) in step.changes.iter().zip(0..) {
            // A gated inverse is pending like any other change. What it takes back may have been
            // installed, with a confirmation that is on its way or that a failover has lost.
            self.undo_by(change);
            if is_pending(index) {
                let footprint = match narrowed.filter(|_| step.changes.len() == 1) {
                    Some(narrowed) => narrowed.clone(),
                    None if step.entangled => Footprint::Everything,
                    None => Footprint::of(&change.ops),
                };
                self.add(ChangeId { position, index }, change, footprint);
            }
        }
    }

    /// The pending changes whose rules a report writes stay pending, since they may have others. Only a
    /// resync ends them, and not an agent's, which keeps the pending values.
    fn handle_report(&mut self, report: &Change) {
        if !self.has_any_of(report.switch) {
            return;
        }
        let writers = |rule| self.writers.range((rule, ChangeId::MIN)..(rule, ChangeId::MAX));
        let overwritten: BTreeSet<_> = match report.ops.iter().any(|op| op.written().is_none()) {
            true => self.of_switch(report.switch, report.seq).collect(),
            false => rules_of(report).flat_map(writers).map(|&(_, id)| id).collect(),
        };
        for id in overwritten {
            let (footprint, change) = self.changes.get(id).expect("a writer is pending");
            let setback = Setback::Overwritten { switch: change.switch, seq: change.seq };
            self.set_back(id, &footprint.clone(), setback);
            if report.may_skip() && !report.is_an_agents_resync() {
                self.remove(id);
                self.wake_behind(id);
            }
        }
    }

    /// The wait's end comes in `ended_waits`, at once or later.
    pub(super) fn wait_for(&mut self, id: ChangeId) {
        let (footprint, change) = self.changes.get(id).expect("it is pending");
        if self.waiting.get(id).is_none() {
            self.waiting.insert(id, footprint.clone(), ());
            match change.setback.as_deref() {
                Some(&setback) => self.end_wait(id, Clearance::Denied(setback)),
                None => self.queue(id),
            }
        }
    }

    pub(super) fn confirm(&mut self, id: ChangeId) {
        self.end_wait(id, Clearance::Confirmed);
        self.remove(id);
        self.wake_behind(id);
    }

    pub(super) fn confirm_through(&mut self, switch: SwitchId, seq: Seq) {
        Vec::from_iter(self.of_switch(switch, seq).rev())
            .into_iter()
            .for_each(|it| self.confirm(it));
    }

    fn of_switch(&self, switch: SwitchId, last: Seq) -> impl DoubleEndedIterator<Item = ChangeId> {
        self.ids.range((switch, Seq(0))..=(switch, last)).map(|(_, &id)| id)
    }

    fn add(&mut self, id: ChangeId, change: &Change, footprint: Footprint) {
        self.altered_pages.insert(page_of(id));
        if self.ops + change.ops.len().max(1) > MOST_OPS {
            return self.note_untracked();
        }
        let shut = change.ops.iter().filter_map(|op| match op {
            Op::SetPort { port, up: false } => Some(shutting(change.switch, port)),
            _ => None,
        });
        let install = PendingInstall {
            switch: change.switch,
            seq: change.seq,
            rules: rules_of(change).chain(shut).collect(),
            deadline_us: self.now_us + INSTALL_WITHIN_US,
            setback: self.is_incomplete().then(|| Setback::Untracked.into()),
        };
        self.ops += install.rules.len().max(1);
        self.ids.insert((change.switch, change.seq), id);
        self.writers.extend(install.rules.iter().map(|&rule| (rule, id)));
        self.deadlines.push(Reverse((install.deadline_us, id)));
        self.changes.insert(id, footprint, install);
    }

    fn remove(&mut self, id: ChangeId) -> (Footprint, PendingInstall) {
        let (footprint, install) = self.changes.remove(id).expect("it is pending");
        self.ops -= install.rules.len().max(1);
        self.ids.remove(&(install.switch, install.seq));
        install.rules.iter().for_each(|&rule| _ = self.writers.remove(&(rule, id)));
        self.altered_pages.insert(page_of(id));
        (footprint, install)
    }

    /// Ends the pending change that this is the inverse of, if there is one.
    fn undo_by(&mut self, inverse: &Change) {
        let note = inverse.meta.as_ref().and_then(UndoNote::of);
        let Some(id) = note.and_then(|it| self.id_of(inverse.switch, it.undoes)) else {
            return;
        };
        let (footprint, PendingInstall { switch, seq, .. }) = self.remove(id);
        let setback = Setback::Undone { switch, seq };
        self.end_wait(id, Clearance::Denied(setback));
        self.set_back(id, &footprint, setback);
        self.wake_behind(id);
    }

    /// It counts as installed from now on, so only those who wait for it already have anything to learn.
    fn expire(&mut self, id: ChangeId) {
        let (footprint, PendingInstall { switch, seq, .. }) = self.remove(id);
        if !self.waiting.is_empty() {
            let later = ChangeId::first_at(id.position)..ChangeId::MAX;
            for waiting in self.waiting.all_overlapping(&footprint, later) {
                self.deny(waiting, Setback::OutOfTime { switch, seq });
            }
        }
        self.wake_behind(id);
    }

    /// Denies every change whose verdict counted on this one, those of its own step too.
    fn set_back(&mut self, id: ChangeId, footprint: &Footprint, setback: Setback) {
        let later = ChangeId::first_at(id.position)..ChangeId::MAX;
        for overlapping in self.changes.all_overlapping(footprint, later) {
            self.deny(overlapping, setback);
        }
    }

    pub(super) fn deny_all(&mut self, setback: Setback) {
        self.set_back(ChangeId::MIN, &Footprint::Everything, setback);
    }

    pub(super) fn deny(&mut self, id: ChangeId, setback: Setback) {
        if let Some(change) = self.changes.get_mut(id).filter(|it| it.setback.is_none()) {
            change.setback = Some(setback.into());
            self.altered_pages.insert(page_of(id));
            self.end_wait(id, Clearance::Denied(setback));
        }
    }

    fn wake_behind(&mut self, ended: ChangeId) {
        let behind = (ended, ChangeId::MIN)..(ended, ChangeId::MAX);
        for (_, id) in Vec::from_iter(self.queued.extract_if(behind, |_| true)) {
            self.queue(id);
        }
    }

    fn queue(&mut self, id: ChangeId) {
        let Some((footprint, ())) = self.waiting.get(id) else { return };
        let earlier = ChangeId::MIN..ChangeId::first_at(id.position);
        match self.changes.last_overlapping(footprint, earlier) {
            Some(ahead) => _ = self.queued.insert((ahead, id)),
            None => self.end_wait(id, Clearance::Clear),
        }
    }

    /// Its sender then has the whole time, to install it or to undo it.
    fn end_wait(&mut self, id: ChangeId, clearance: Clearance) {
        if self.waiting.remove(id).is_some() {
            self.ended_waits.push((id, clearance));
            self.renew(id);
        }
    }

    fn renew(&mut self, id: ChangeId) {
        if let Some(change) = self.changes.get_mut(id) {
            change.deadline_us = self.now_us + INSTALL_WITHIN_US;
        }
    }
}

/// Two rules that have the same hash only get a change gated again.
fn rules_of(change: &Change) -> impl Iterator<Item = u64> {
    change.ops.iter().map(|op| FixedState::default().hash_one((change.switch, op.written())))
}

fn shutting(switch: SwitchId, port: &Name) -> u64 {
    FixedState::default().hash_one((switch, "down", port))
}

impl Setback {
    pub(super) fn describe(self, network: &Network) -> String {
        let (switch, seq, what) = match self {
            Self::Undone { switch, seq } => (switch, seq, "has been undone"),
            Self::Overwritten { switch, seq } => (switch, seq, "a report has since overwritten"),
            Self::OutOfTime { switch, seq } => (switch, seq, "wasn't confirmed in time"),
            Self::Untracked => {
                return "too many changes were pending to tell which its verdict counts on".into();
            }
        };
        format!("its verdict counts on {} seq {seq}, which {what}", network.switch_name(switch))
    }
}
