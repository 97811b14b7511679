//! Tells each sender when it may install a change that the gate has recorded.
//!
//! A verdict is right for the cut before its change. So a change is **clear** once the network has come
//! to that cut, for the destinations that it touches: no earlier change that overlaps it is **pending**.
//! If one of those fails instead, the network will never come to that cut, and the sender must undo
//! its change, which in turn fails those behind it.
//!
//! A confirmation that a failover loses is sent again. So a wait ends as soon as the leader hears of one,
//! and only the sender who confirms waits for a checkpoint.

mod change;
mod earlier;
mod overlaps;
mod overtaking;
mod state;
mod steps;
mod stored;
mod table;
#[cfg(test)]
mod tests;
mod unchecked;
mod undone;
mod uninstalled;

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_messages::{InstallAnswer, InstallRequest, InstallStage};
use hopcheck_model::{Footprint, Name, Network, Op, Position, Seq, Step, SwitchId};
use hopcheck_order::{Progress, Sequencer};
use smallvec::SmallVec;

use self::change::{Setback, rule_of};
use self::overlaps::ChangeId;
use self::overtaking::Overtaking;
pub use self::overtaking::{ReportSort, TimedReport};
use self::state::Before;
use self::steps::{StepKind, untimed_inverses};
use self::stored::Checkpoint;
pub use self::stored::InheritedInstalls;
use self::table::Clearance;
pub use self::table::{INSTALL_WITHIN_US, InstallTable};
use self::unchecked::UncheckedInverses;
use self::undone::UndoneWhileClear;
use self::uninstalled::LoggedRetractions;
pub use self::uninstalled::{Uninstalled, UninstalledChange};
use crate::{Blob, Blobs, Lookup, Memory, Pending, View};

/// How often a checkpoint is taken while a sender waits for one, and otherwise.
const AWAITED_CHECKPOINT_US: u64 = 20_000;
const CHECKPOINT_US: u64 = 200_000;
/// While a change is overdue or has lately ended, so that a new leader has few steps to read, and all are retained.
const IDLE_CHECKPOINT_US: u64 = 1_000_000;
/// A leader is handed the time far more often. After a longer gap it was paused, or its clock has jumped.
const LONGEST_TICK_US: u64 = 1_000_000;

pub struct Installs<T> {
    table: InstallTable,
    overtaking: Overtaking,
    logged_retractions: LoggedRetractions,
    /// Until it is asked for.
    inherited: Option<InheritedInstalls>,
    /// What has happened while the table is being read from the ledger.
    backlog: Option<Vec<Event<T>>>,
    waiting: HashMap<ChangeId, SmallVec<[T; 1]>>,
    /// These are answered with the next checkpoint.
    confirming: Vec<T>,
    answers: Vec<(T, InstallAnswer)>,
    checkpoint: Option<Checkpoint>,
    /// The next is timed from here, which is later after a large one.
    checkpoint_us: u64,
    now_us: u64,
}

enum Event<T> {
    Placed {
        position: Position,
        step: Arc<Step>,
        narrowed: Option<Footprint>,
        is_gated: bool,
        has_agent: bool,
    },
    LoggedAsRollback(Position),
    Request {
        asker: T,
        switch: SwitchId,
        seq: Seq,
        stage: InstallStage,
    },
}

/// Log the blobs as one entry, after every step placed so far. Give the answers once a later entry is
/// committed, since a deposed leader can't give a sender more time.
pub struct InstallOutput<T> {
    pub blobs: Vec<Blob>,
    pub answers: Vec<(T, InstallAnswer)>,
    /// Make these blind first: each has installed a change that the record no longer has.
    pub unrecorded: Vec<SwitchId>,
    /// It needs nothing that is yet to be committed.
    pub lookup: Option<Lookup>,
}

impl<T> Installs<T> {
    pub(crate) fn new(blobs: &Blobs, memory: &Memory, last: Position) -> Self {
        let inherited = InheritedInstalls::read(blobs, memory, last);
        let mut table = InstallTable::default();
        table.undone_while_clear = UndoneWhileClear::read(blobs);
        table.unchecked_inverses = UncheckedInverses::read(blobs);
        Self {
            table,
            overtaking: Overtaking::read(blobs),
            logged_retractions: LoggedRetractions::read(blobs, last),
            backlog: inherited.is_some().then(Vec::new),
            inherited,
            waiting: HashMap::default(),
            confirming: Vec::new(),
            answers: Vec::new(),
            checkpoint: Checkpoint::read(blobs),
            checkpoint_us: 0,
            now_us: 0,
        }
    }

    /// Whether [`Self::handle_placed`] needs this switch's reports.
    pub fn concerns(&self, switch: SwitchId) -> bool {
        self.backlog.is_some() || self.table.of_switch(switch, 0..=u64::MAX).next().is_some()
    }

    /// Whether a change up to this position that shuts the port may be pending.
    pub(crate) fn may_shut(&self, switch: SwitchId, port: &Name, through: Position) -> bool {
        self.backlog.is_some() || self.table.shuts(switch, port, through.next())
    }

    /// The switch's changes whose senders are to confirm them, and still have time. `None` while a new
    /// leader is finding out.
    pub fn awaited(&self, switch: SwitchId) -> Option<Vec<Seq>> {
        let table = &self.table;
        let in_time =
            table.of_switch(switch, 0..=u64::MAX).filter(|&id| table.overdue.get(id).is_none());
        let awaited = in_time.map(|id| &table.get(id).1).filter(|it| it.state.needs_evidence);
        self.backlog.is_none().then(|| awaited.map(|it| it.seq).collect())
    }

    /// The switch's pending inverses.
    pub fn rollbacks(&self, switch: SwitchId) -> Vec<Seq> {
        let pending = self.table.of_switch(switch, 0..=u64::MAX).map(|id| &self.table.get(id).1);
        pending.filter(|it| it.state.is_rollback).map(|it| it.seq).collect()
    }

    /// Whether the change's inverse must write all its rules, even those whose recorded values stay.
    /// `None` while a new leader is finding out.
    pub fn needs_whole_inverse(&self, switch: SwitchId, seq: Seq) -> Option<bool> {
        let state = self.table.id_of(switch, seq).map(|id| self.table.get(id).1.state);
        self.backlog.is_none().then(|| state.is_some_and(|it| it.needs_its_inverse()))
    }

    pub(crate) fn expects_word_of(&self, switch: SwitchId, seq: Seq) -> bool {
        self.table
            .id_of(switch, seq)
            .is_some_and(|id| self.table.expects_word(&self.table.get(id).1))
    }

    /// Whether it is an inverse that will never be clear, of values that no undo can bring back. Two of
    /// those that overlapped would set each other's inverses back for ever.
    pub(crate) fn is_past_undoing(&self, switch: SwitchId, seq: Seq) -> bool {
        self.table.id_of(switch, seq).map(|id| &self.table.get(id).1).is_some_and(|it| {
            it.state.is_rollback && it.state.before == Before::Unknown && it.setback.is_some()
        })
    }

    /// An undo leaves the rules of `left` to later changes. If one of those failed, its inverse would have to
    /// take back this change too, whatever that counted on. So the undo waits for those that somebody is to
    /// confirm, and has them gated again unless they are clear. Returns the latest.
    pub(crate) fn make_way_for_undo<'a>(
        &mut self,
        undo: &Step,
        left: impl Iterator<Item = &'a Op>,
        has_agent: bool,
    ) -> Option<Seq> {
        let table = &mut self.table;
        let (switch, seq) = untimed_inverses(undo).next().map(|it| (it.0.switch, it.1))?;
        (table.kind_of(undo, has_agent) == StepKind::Rollback).then_some(())?;
        let mut later = BTreeSet::from_iter(table.unread_of(switch));
        for op in left {
            match op {
                Op::Clear => later.extend(table.of_switch(switch, seq.0..=u64::MAX)),
                _ => later.extend(table.writers_of(rule_of(switch, op)).map(|it| it.0)),
            }
        }
        later.retain(|&id| table.get(id).1.seq > seq && !table.get(id).1.state.goes_ahead_anyway());
        let awaited = later.iter().map(|&id| &table.get(id).1).filter(|it| table.expects_word(it));
        let latest = awaited.map(|it| it.seq).max();
        for id in later {
            let state = table.get(id).1.state;
            if latest.is_none() {
                table.note(id, |it| it.before = Before::Unknown);
            } else if state.needs_evidence && !state.was_clear() {
                table.deny(id, Setback::ToBeUndone { switch, seq });
            }
        }
        latest
    }

    /// What to log after the steps placed so far, and ahead of an undo.
    pub(crate) fn take_new_states(&mut self) -> Vec<Blob> {
        stored::take_new_states(&mut self.table)
    }

    /// How many changes are overdue, and which, from the oldest.
    pub fn overdue(&self) -> (usize, impl Iterator<Item = (SwitchId, Seq)>) {
        let ids = self.table.overdue.range(ChangeId::MIN..ChangeId::MAX);
        let changes = ids.map(|(id, ())| &self.table.get(id).1);
        (self.table.overdue.len(), changes.map(|it| (it.switch, it.seq)))
    }

    /// Call this for every step that gets a position, once it is known whether it is entangled.
    /// `narrowed` is a smaller footprint than its own, if the leader knows one. Returns what to log
    /// ahead of the step.
    #[must_use]
    pub fn handle_placed(
        &mut self,
        (position, step): (Position, Arc<Step>),
        narrowed: Option<Footprint>,
        is_gated: bool,
        agents: &Pending,
        view: &View<T>,
    ) -> Vec<Blob> {
        let mut blobs = Vec::new();
        let has_agent = step.changes.iter().any(|it| agents.confirms(it.switch, view));
        if !is_gated && untimed_inverses(&step).next().is_some() {
            // While the table is being read, every inverse looks like a rollback.
            if self.table.kind_of(&step, has_agent) == StepKind::Rollback {
                blobs.extend(self.first_checkpoint(Position(0)).into_iter().flatten());
                blobs.push(stored::write_rollback(position));
                self.handle(Event::LoggedAsRollback(position));
            }
        }
        self.handle(Event::Placed { position, step, narrowed, is_gated, has_agent });
        self.overtaking.follow(&mut self.table, agents, view);
        blobs.append(&mut self.logged_retractions.unlogged);
        blobs
    }

    pub fn handle_request(
        &mut self,
        asker: T,
        InstallRequest { switch: name, seq, stage }: InstallRequest,
        network: &Network,
        sequencer: &Sequencer<T>,
    ) {
        let is_recorded = |it: &_| (Seq(1)..=sequencer.placed_seq(*it)).contains(&seq);
        match network.past_switch_id(&name).filter(is_recorded) {
            Some(switch) => self.handle(Event::Request { asker, switch, seq, stage }),
            None => {
                let problem = format!("{name:?} has no recorded change {seq}");
                self.answers.push((asker, InstallAnswer::Refused(problem)));
            }
        }
    }

    /// An agent awaits the install of no change up to `seq`. It keeps saying so, so no backlog has this.
    pub(crate) fn handle_installed(
        &mut self,
        progress: &Progress,
        seq: Seq,
        sequencer: &Sequencer<T>,
    ) {
        self.overtaking.handle_progress(progress, seq, sequencer.near_us());
        self.table.confirm_through(progress.switch, seq);
    }

    pub(crate) fn handle_rebuilt(&mut self, table: InstallTable, agents: &Pending, view: &View<T>) {
        let stored = std::mem::replace(&mut self.table, table);
        self.table.undone_while_clear.add_earlier(stored.undone_while_clear);
        self.table.unchecked_inverses.add_earlier(stored.unchecked_inverses);
        self.overtaking.follow(&mut self.table, agents, view);
        self.backlog.take().into_iter().flatten().for_each(|event| self.handle(event));
        self.overtaking.inherit(&mut self.table, agents, view);
    }

    /// What to log ahead of a gated step. In a log with no checkpoint, a new leader takes nothing to be pending.
    pub(crate) fn first_checkpoint(&mut self, last: Position) -> Option<Vec<Blob>> {
        self.checkpoint.is_none().then(|| self.take_checkpoint(last))
    }

    /// When a sender that confirms can next be answered.
    pub fn next_wake_us(&self) -> Option<u64> {
        (!self.confirming.is_empty()).then_some(self.checkpoint_us + AWAITED_CHECKPOINT_US)
    }

    /// `last` is the last position given out.
    pub fn advance(
        &mut self,
        last: Position,
        agents: &Pending,
        view: &View<T>,
    ) -> InstallOutput<T> {
        let (network, now_us) = (view.network, view.now_us);
        let elapsed_us = now_us - std::mem::replace(&mut self.now_us, now_us);
        self.table.handle_elapsed(elapsed_us.min(LONGEST_TICK_US), |it| agents.confirms(it, view));
        self.overtaking.follow(&mut self.table, agents, view);
        let mut unrecorded = std::mem::take(&mut self.table.unrecorded);
        // A switch's own source reports whatever lands.
        unrecorded
            .retain(|&it| !agents.may_confirm(it, view) && !view.sequencer.reports_progress(it));
        for (id, clearance) in self.table.ended_waits.drain(..) {
            let answer = match clearance {
                Clearance::Clear => InstallAnswer::Clear,
                Clearance::Confirmed => InstallAnswer::Confirmed,
                Clearance::NotPending => InstallAnswer::NotPending,
                Clearance::Denied(setback) => InstallAnswer::GateAgain(setback.describe(network)),
            };
            let askers = self.waiting.remove(&id).into_iter().flatten();
            self.answers.extend(askers.map(|it| (it, answer.clone())));
        }
        let mut blobs = if self.is_checkpoint_due(last) {
            self.take_checkpoint(last)
        } else {
            stored::take_new_states(&mut self.table)
        };
        blobs.append(&mut self.logged_retractions.unlogged);
        let lookup = self.inherited.take().map(Lookup::Installs);
        InstallOutput { blobs, answers: std::mem::take(&mut self.answers), unrecorded, lookup }
    }

    fn handle(&mut self, event: Event<T>) {
        if let Some(backlog) = &mut self.backlog {
            return backlog.push(event);
        }
        match event {
            Event::Placed { position, step, narrowed, is_gated, has_agent } => {
                let kind =
                    if is_gated { StepKind::Gated } else { self.table.kind_of(&step, has_agent) };
                if !is_gated {
                    self.table.note_retraction(position, &step, has_agent);
                }
                if self.table.retractions.back().is_some_and(|it| it.0 == position) {
                    self.logged_retractions.insert(position);
                }
                self.table.handle_step(position, &step, narrowed.as_ref(), kind);
            }
            Event::LoggedAsRollback(position) => {
                self.table.unstored.rollbacks.push(position.0);
            }
            Event::Request { asker, switch, seq, stage } => {
                match (stage, self.table.id_of(switch, seq)) {
                    (InstallStage::Waiting, Some(id)) => {
                        self.waiting.entry(id).or_default().push(asker);
                        self.table.wait_for(id);
                        self.overtaking.handle_wait(id.position);
                    }
                    (InstallStage::Waiting, None) => {
                        self.answers.push((asker, InstallAnswer::NotPending));
                    }
                    (InstallStage::Installed, id) => {
                        match id {
                            Some(id) => self.table.confirm(id),
                            None => self.table.confirm_ended(switch, seq),
                        }
                        self.confirming.push(asker);
                    }
                    (InstallStage::Withheld, id) => {
                        id.into_iter().for_each(|id| self.table.withhold(id));
                        self.answers.push((asker, InstallAnswer::NotPending));
                    }
                }
            }
        }
    }

    fn is_checkpoint_due(&self, last: Position) -> bool {
        let Some(checkpoint) = self.checkpoint else { return !self.confirming.is_empty() };
        let pause_us = if !self.confirming.is_empty() {
            AWAITED_CHECKPOINT_US
        } else if !self.table.unstored.is_empty()
            || checkpoint.is_incomplete != self.table.is_incomplete()
        {
            CHECKPOINT_US
        } else if (!self.table.overdue.is_empty() || self.overtaking.is_stored())
            && checkpoint.through < last
        {
            IDLE_CHECKPOINT_US
        } else {
            return false;
        };
        let is_time = self.table.unstored.is_urgent || self.checkpoint_us + pause_us <= self.now_us;
        self.backlog.is_none() && is_time
    }

    fn take_checkpoint(&mut self, last: Position) -> Vec<Blob> {
        let (checkpoint, mut blobs) = Checkpoint::take(&mut self.table, last);
        blobs.extend(self.overtaking.store(last));
        // A microsecond for each byte keeps checkpoints under a megabyte a second.
        let bytes: usize = blobs.iter().filter_map(|(_, value)| Some(value.as_ref()?.len())).sum();
        (self.checkpoint, self.checkpoint_us) = (Some(checkpoint), self.now_us + bytes as u64);
        self.answers.extend(self.confirming.drain(..).map(|it| (it, InstallAnswer::Confirmed)));
        blobs
    }
}
