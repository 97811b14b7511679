//! Tells each sender when it may install a change that the gate has recorded.
//!
//! A verdict is right for the cut before its change. So a change is **clear** once the network has come
//! to that cut, for the destinations that it touches: no earlier change that overlaps it is **pending**.
//! If one of those fails instead, the network will never come to that cut, and the sender must undo
//! its change, which in turn fails those behind it.
//!
//! To lose a confirmation only costs time. So a wait ends as soon as the leader hears of one, and only
//! the sender who confirms waits for a checkpoint.

mod overlaps;
mod stored;
mod table;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_messages::{InstallAnswer, InstallRequest, InstallStage};
use hopcheck_model::{Footprint, Name, Network, Position, Seq, Step, SwitchId};
use hopcheck_order::Sequencer;
use smallvec::SmallVec;

use self::overlaps::ChangeId;
use self::stored::Checkpoint;
pub use self::stored::InheritedInstalls;
use self::table::Clearance;
pub use self::table::{INSTALL_WITHIN_US, InstallTable};
use crate::{Blob, Blobs, Lookup, Memory};

/// How often a checkpoint is taken while a sender waits for one, and otherwise.
const AWAITED_CHECKPOINT_US: u64 = 20_000;
const CHECKPOINT_US: u64 = 200_000;
/// A leader is handed the time far more often. After a longer gap it was paused, or its clock has jumped.
const LONGEST_TICK_US: u64 = 1_000_000;

pub struct Installs<T> {
    table: InstallTable,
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
    Placed { position: Position, step: Arc<Step>, narrowed: Option<Footprint>, is_gated: bool },
    Request { asker: T, switch: SwitchId, seq: Seq, stage: InstallStage },
}

/// Log the blobs as one entry, after every step placed so far. Give the answers once a later entry is
/// committed, since a deposed leader can't give a sender more time.
pub struct InstallOutput<T> {
    pub blobs: Vec<Blob>,
    pub answers: Vec<(T, InstallAnswer)>,
    /// It needs nothing that is yet to be committed.
    pub lookup: Option<Lookup>,
}

impl<T> Installs<T> {
    pub(crate) fn new(blobs: &Blobs, memory: &Memory, last: Position) -> Self {
        let inherited = InheritedInstalls::read(blobs, memory, last);
        Self {
            table: InstallTable::default(),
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
        self.backlog.is_some() || self.table.has_any_of(switch)
    }

    /// Whether a change up to this position that shuts the port may be pending.
    pub(crate) fn may_shut(&self, switch: SwitchId, port: &Name, through: Position) -> bool {
        self.backlog.is_some() || self.table.shuts(switch, port, through.next())
    }

    /// Call this for every step that gets a position, once it is known whether it is entangled.
    /// `narrowed` is a smaller footprint than its own, if the leader knows one.
    pub fn handle_placed(
        &mut self,
        position: Position,
        step: Arc<Step>,
        narrowed: Option<Footprint>,
        is_gated: bool,
    ) {
        self.handle(Event::Placed { position, step, narrowed, is_gated });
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
    pub(crate) fn handle_installed(&mut self, switch: SwitchId, seq: Seq) {
        self.table.confirm_through(switch, seq);
    }

    pub(crate) fn handle_rebuilt(&mut self, table: InstallTable) {
        self.table = table;
        self.backlog.take().into_iter().flatten().for_each(|event| self.handle(event));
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
    pub fn advance(&mut self, last: Position, network: &Network, now_us: u64) -> InstallOutput<T> {
        let elapsed_us = now_us - std::mem::replace(&mut self.now_us, now_us);
        self.table.handle_elapsed(elapsed_us.min(LONGEST_TICK_US));
        for (id, clearance) in self.table.ended_waits.drain(..) {
            let answer = match clearance {
                Clearance::Clear => InstallAnswer::Clear,
                Clearance::Confirmed => InstallAnswer::Confirmed,
                Clearance::Denied(setback) => InstallAnswer::GateAgain(setback.describe(network)),
            };
            let askers = self.waiting.remove(&id).into_iter().flatten();
            self.answers.extend(askers.map(|it| (it, answer.clone())));
        }
        let blobs = if self.is_checkpoint_due() { self.take_checkpoint(last) } else { Vec::new() };
        let lookup = self.inherited.take().map(Lookup::Installs);
        InstallOutput { blobs, answers: std::mem::take(&mut self.answers), lookup }
    }

    fn handle(&mut self, event: Event<T>) {
        if let Some(backlog) = &mut self.backlog {
            return backlog.push(event);
        }
        match event {
            Event::Placed { position, step, narrowed, is_gated } => {
                self.table.handle_step(position, &step, narrowed.as_ref(), is_gated);
            }
            Event::Request { asker, switch, seq, stage } => {
                match (stage, self.table.id_of(switch, seq)) {
                    (InstallStage::Waiting, Some(id)) => {
                        self.waiting.entry(id).or_default().push(asker);
                        self.table.wait_for(id);
                    }
                    (InstallStage::Waiting, None) => {
                        self.answers.push((asker, InstallAnswer::NotPending));
                    }
                    (InstallStage::Installed, id) => {
                        id.into_iter().for_each(|id| self.table.confirm(id));
                        self.confirming.push(asker);
                    }
                }
            }
        }
    }

    fn is_checkpoint_due(&self) -> bool {
        let Some(last) = self.checkpoint else { return false };
        let is_altered = !self.table.altered_pages.is_empty()
            || last.is_incomplete != self.table.is_incomplete();
        let due_us =
            self.next_wake_us().or(is_altered.then_some(self.checkpoint_us + CHECKPOINT_US));
        self.backlog.is_none() && due_us.is_some_and(|it| it <= self.now_us)
    }

    fn take_checkpoint(&mut self, last: Position) -> Vec<Blob> {
        let (checkpoint, blobs) = Checkpoint::take(&mut self.table, last);
        // A microsecond for each byte keeps checkpoints under a megabyte a second.
        let bytes: usize = blobs.iter().filter_map(|(_, value)| Some(value.as_ref()?.len())).sum();
        (self.checkpoint, self.checkpoint_us) = (Some(checkpoint), self.now_us + bytes as u64);
        self.answers.extend(self.confirming.drain(..).map(|it| (it, InstallAnswer::Confirmed)));
        blobs
    }
}
