//! Hands each step that gets a position to the log, the shards and whoever else must know of it, and
//! acts on each entry's commit.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopcheck_ledger::{Entry, Placed};
use hopcheck_model::{Footprint, Judgement, Name, Outline, Position};
use hopcheck_order::Stamp;
use smallvec::smallvec;

use super::batches::Proposed;
use super::verdicts::{Traffic, Waiters};
use super::{Leader, Output, Tag};
use crate::map::MAP_BLOB;

/// Inherited steps are fed to the shards in runs of this many.
const INHERITED_RUN: usize = 2048;

/// Steps that earlier leaders have committed, and that have yet to be routed.
#[derive(Default)]
pub struct Unrouted {
    /// Those that the mark has passed, whose verdicts are owed.
    pub owed: Vec<Placed>,
    /// Those after the mark.
    pub steps: Vec<Placed>,
    /// The verdicts of those that were stored ahead of an earlier step's.
    pub stored_ahead: BTreeMap<Position, Judgement>,
}

impl Unrouted {
    pub fn is_empty(&self) -> bool {
        self.owed.is_empty() && self.steps.is_empty()
    }
}

impl Leader {
    /// The oldest [`Output::Propose`] not yet reported is committed, and the ledger has applied it.
    pub fn handle_committed(&mut self) {
        match self.batches.handle_committed() {
            Proposed::Batch { through } => {
                self.commit_steps(through);
                self.gateways.handle_committed(through, &mut self.outbox);
            }
            Proposed::Verdicts { through } => {
                self.fleet.marks.stored = through;
                self.verdicts.handle_stored(through, &mut self.outbox);
            }
            Proposed::Gate => self.note_gate_logged(),
            Proposed::Shelve => self.gating.gate.memory.handle_shelved(),
            Proposed::Map => self.fleet.handle_map_committed(),
            Proposed::Base(base) => self.note_base_committed(base),
            Proposed::Other => {}
        }
    }

    /// Logs an entry that the leader needn't hear of again, after every step placed so far.
    pub fn log(&mut self, entry: &Entry) {
        self.propose_batch();
        self.propose(entry.encode(), Proposed::Other);
    }

    /// Makes one entry of all that `act` logs, so that no failover keeps only a part. It may place
    /// no step, and only one of its entries may need anything done once it is committed.
    pub(super) fn log_together<R>(&mut self, act: impl FnOnce(&mut Self) -> R) -> R {
        self.propose_batch();
        self.batches.begin_together();
        let result = act(self);
        self.batches.end_together(&mut self.outbox);
        result
    }

    /// Takes in a step that the sequencer has just given the next position. Each waiter comes
    /// with the index of its change in the step. One that the gate has `judged` waits for no shard.
    pub(super) fn place(
        &mut self,
        mut placed: Placed,
        waiters: Waiters,
        judged: Option<Judgement>,
    ) {
        let mut narrowed = self.narrow(&placed);
        self.gating.gate.handle_placed(
            placed.position,
            &placed.step,
            narrowed.as_ref(),
            &self.targets,
        );
        self.gating.gate.pending.handle_placed(&placed.step, &self.network, self.now_us);
        self.entangle(&mut placed.step);
        narrowed.take_if(|_| !self.targets.is_empty());
        self.reviewer.handle_step(placed.position, &placed.step, placed.stamp, &self.sequencer);
        self.gating.blind.handle_placed(&placed.step, self.now_us);
        for switch in placed.step.changes.iter().map(|it| it.switch) {
            self.sequencer.settle_refusals(switch, self.gating.blind.first_owed_us(switch));
        }
        self.gating.blind.agents.handle_placed(&placed.step, self.now_us);
        self.log_agents();
        // An edit has no waiters, and nobody confirms one.
        let is_gated = judged.is_some() && !waiters.is_empty();
        self.route(&placed, narrowed.as_ref(), waiters, judged.as_ref());
        self.note_for_installs(&placed, narrowed, is_gated);
        if let Some(found) = judged {
            self.verdicts.handle_known(placed.position, found, &self.network);
        }
        self.add_to_batch(placed.step.sender());
    }

    /// The same for a step that needn't be decoded.
    pub(super) fn place_outlined(
        &mut self,
        (position, stamp): (Position, Option<Stamp>),
        outline: &Outline,
        (step, sender): (&[u8], Option<&Name>),
        tag: Tag,
    ) {
        let Outline { switch, seq, digest, .. } = *outline;
        self.gating.gate.pending.handle_outline(outline);
        self.note_if_reported((position, stamp), (switch, seq), || outline.footprint());
        self.reviewer.handle_outline(position, outline, stamp, &self.sequencer);
        let encoded = &mut self.encoded;
        encoded.clear();
        Placed::encode_parts(position, step, stamp, encoded);
        let shards = self.fleet.route(position, &outline.footprint(), encoded, None);
        let digests = [(switch, seq, digest)].into_iter();
        self.verdicts.handle_placed(
            (position, stamp),
            digests,
            encoded,
            shards,
            smallvec![(tag, 0)],
        );
        self.add_to_batch(sender);
    }

    fn add_to_batch(&mut self, sender: Option<&Name>) {
        self.batches.add(&self.encoded, sender);
        if self.batches.is_full(self.fleet.pace.size()) {
            self.propose_batch();
        }
    }

    /// Has the steps whose verdicts the last leader didn't store judged again.
    pub(super) fn route_inherited(&mut self) {
        if self.unrouted.is_empty() || !self.fleet.has_shards() {
            return;
        }
        let Unrouted { owed, steps, mut stored_ahead } = std::mem::take(&mut self.unrouted);
        for placed in owed {
            let shards = self.fleet.owe(placed.position, &placed.step.footprint());
            self.verdicts.handle_inherited_debt(&placed, shards, &self.network);
        }
        for run in steps.chunks(INHERITED_RUN) {
            for placed in run {
                self.reviewer.note_timing(placed.position, placed.stamp);
                let stored = stored_ahead.remove(&placed.position);
                let narrowed = self.narrow(placed);
                self.route(placed, narrowed.as_ref(), Waiters::new(), stored.as_ref());
                if let Some(judgement) = stored {
                    self.verdicts.handle_inherited(placed.position, judgement);
                }
            }
            self.fleet.seal();
        }
        self.commit_steps(self.verdicts.last());
    }

    pub(super) fn propose_batch(&mut self) {
        self.log_gaps();
        if self.batches.has_open() {
            self.fleet.seal();
            let (through, size) = (self.verdicts.last(), self.fleet.pace.size());
            self.batches.propose_open(through, size, self.now_us, &mut self.outbox);
        }
    }

    /// Proposes what is due of the steps and the verdicts, together so that they share a sync.
    pub(super) fn propose_due(&mut self) {
        let is_batch_due = self.batches.is_due(self.now_us);
        if is_batch_due {
            self.propose_batch();
        }
        let due = self.verdicts.poll_entry(self.now_us, self.traffic(), is_batch_due);
        if let Some((entry, through)) = due {
            self.propose(entry.encode(), Proposed::Verdicts { through });
        }
    }

    pub(super) fn traffic(&self) -> Traffic {
        Traffic {
            logged: Position(self.verdicts.last().0 - self.batches.open_steps()),
            has_uncommitted: self.batches.uncommitted().next().is_some(),
            spacing_us: self.fleet.pace.spacing_us(),
        }
    }

    pub(super) fn propose_map(&mut self, map: Bytes) {
        let entry = Entry::Blob { name: MAP_BLOB.into(), value: Some(map) };
        self.propose(entry.encode(), Proposed::Map);
    }

    pub(super) fn propose(&mut self, entry: Bytes, what: Proposed) {
        self.batches.propose(entry, what, &mut self.outbox);
    }

    /// The one encoding made here serves the log, every feed and the window.
    fn route(
        &mut self,
        placed: &Placed,
        narrowed: Option<&Footprint>,
        waiters: Waiters,
        known: Option<&Judgement>,
    ) {
        let encoded = &mut self.encoded;
        encoded.clear();
        postcard::to_io(placed, &mut *encoded).expect("a step is plain data");
        // Replicas that have tried a gated filter keep it applied until it comes.
        let footprint = narrowed
            .filter(|_| known.is_none())
            .cloned()
            .unwrap_or_else(|| placed.step.footprint());
        let shards = self.fleet.route(placed.position, &footprint, encoded, known);
        let digests = placed.step.changes.iter().map(|it| (it.switch, it.seq, it.ops_digest()));
        self.verdicts.handle_placed(
            (placed.position, placed.stamp),
            digests,
            encoded,
            shards,
            waiters,
        );
    }

    /// A narrower footprint than the step's own, if there is one. Call it for every step, in order.
    fn narrow(&mut self, placed: &Placed) -> Option<Footprint> {
        self.filters.narrow(placed.position, &placed.step).filter(|_| self.targets.is_empty())
    }

    fn commit_steps(&mut self, through: Position) {
        self.fleet.marks.committed = through;
        if let Some(position) = self.filters.poll_read(through) {
            self.outbox.push(Output::ReadFilters(position));
        }
        self.verdicts.handle_committed(through, self.now_us, &self.network);
    }
}
