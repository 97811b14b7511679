//! Loading the base.
//!
//! A load has an id and numbered chunks, and the ledger keeps both. So it can be taken up again
//! under a new leader, and a chunk that a paused gateway delivers late can't undo a later one.
//! An id begins a load once only, and stands for one list of chunks.

mod loads;

use std::sync::Arc;

use bytes::Bytes;
use hopcheck_ledger::{Base, Entry, Head};
use hopcheck_model::{Intent, Position};

pub use self::loads::Chunk;
use self::loads::Loads;
use super::batches::Proposed;
use super::{Leader, Output};
use crate::message::{BaseStatus, ToGateway};

const REPLACED: &str = "another load has begun since, and has replaced this one";
const OTHER_LINES: &str =
    "this load's id has been used for other lines; give each load a random one";

pub const NO_BASE: &str = "this cluster has no base, so it judges nothing; run `hopcheck load`, with an \
                           empty file if the switches start with no rules, or wait for it to end";

/// Releases up to 0.4.0 took changes without a base, and such a cluster has started with no rules.
pub fn has_base(base: Base, position: Position) -> bool {
    matches!(base, Base::Done { .. }) || position > Position(0)
}

pub fn load_of(base: Base) -> Option<u64> {
    match base {
        Base::Empty => None,
        Base::Loading { load, .. } | Base::Done { load } => Some(load),
    }
}

/// Another id, so that a late `finish_load` fails rather than seems to succeed.
fn aborted(load: u64) -> u64 {
    !load
}

/// The state of the base. Each call that alters it returns the entry that is to be logged.
pub struct BaseState {
    proposed: Base,
    committed: Base,
    loads: Loads,
}

impl BaseState {
    pub fn new(head: &Head) -> Self {
        Self { proposed: head.base, committed: head.base, loads: Loads::new(head) }
    }

    pub fn load(&self) -> Option<u64> {
        load_of(self.proposed)
    }

    /// Whether the id is that of a replaced load, or of an attempt that has set the intents.
    pub fn is_spent(&self, id: u64) -> bool {
        self.loads.is_spent(id)
    }

    fn restart(&mut self, load: u64) -> Bytes {
        Entry::Together(self.empty(load)).encode()
    }

    fn add_chunk(
        &mut self,
        id: u64,
        index: u64,
        entry: Bytes,
        chunk: Chunk,
    ) -> Result<Option<Bytes>, String> {
        match self.chunks_proposed(id)? {
            Some(next) if index > next => Err(format!("chunk {next} of the load is missing")),
            Some(next) if index == next => {
                self.proposed = Base::Loading { load: id, chunks: next + 1 };
                Ok(Some(Entry::together_with(&self.loads.push(chunk), &[entry])))
            }
            _ if self.loads.has(index, chunk) => Ok(None),
            _ => Err(OTHER_LINES.into()),
        }
    }

    fn finish(&mut self, id: u64, chunks: u64) -> Result<Option<Bytes>, String> {
        match self.chunks_proposed(id)? {
            Some(next) if next != chunks => Err(format!("{next} of {chunks} chunks have come")),
            Some(_) if !self.loads.is_whole() => {
                Err("the base has a malformed line, so none of it is loaded".into())
            }
            Some(_) => {
                self.proposed = Base::Done { load: id };
                Ok(Some(Entry::BaseDone.encode()))
            }
            None if self.loads.count() == chunks => Ok(None),
            None => Err(OTHER_LINES.into()),
        }
    }

    fn declare(&mut self, intents: Arc<[Intent]>, attempt: u64) -> Bytes {
        let mut entries = vec![Entry::BaseIntents(intents)];
        if matches!(self.proposed, Base::Done { .. }) {
            entries.extend(self.empty(attempt));
            entries.push(Entry::BaseDone);
            self.proposed = Base::Done { load: attempt };
        }
        entries.push(self.loads.spend(attempt));
        Entry::Together(entries).encode()
    }

    fn chunks_committed(&self, id: u64) -> Result<u64, String> {
        self.chunks_proposed(id)?;
        Ok(match self.committed {
            Base::Loading { load, chunks } if load == id => chunks,
            Base::Done { load } if load == id => self.loads.count(),
            _ => 0,
        })
    }

    /// `None` once the load is finished.
    fn chunks_proposed(&self, id: u64) -> Result<Option<u64>, String> {
        match self.proposed {
            Base::Loading { load, chunks } if load == id => Ok(Some(chunks)),
            Base::Done { load } if load == id => Ok(None),
            _ => Err(REPLACED.into()),
        }
    }

    fn empty(&mut self, load: u64) -> Vec<Entry> {
        let mut entries = self.loads.forget_chunks();
        entries.extend(self.load().map(|replaced| self.loads.spend(replaced)));
        entries.push(Entry::BaseBegin { load });
        self.proposed = Base::Loading { load, chunks: 0 };
        entries
    }
}

impl Leader {
    /// What a load whose link opens now may replace.
    pub fn base_to_replace(&self) -> Base {
        self.base.proposed
    }

    /// Like [`Self::begin_load`], but fails if another load has begun or finished since `seen`. This
    /// one's first chunk may have been on its way for any time, and its sender have given up.
    pub fn begin_load_over(&mut self, id: u64, seen: Base) -> Result<(), String> {
        let is_as_seen = match (seen, self.base.proposed) {
            (Base::Loading { load: before, .. }, Base::Loading { load, .. }) => {
                load == before || load == aborted(before)
            }
            (seen, now) => seen == now,
        };
        if !is_as_seen && self.base.load() != Some(id) {
            return Err(REPLACED.into());
        }
        self.begin_load(id)
    }

    /// Empties the base for a new load. Does nothing for one that has ever begun.
    pub fn begin_load(&mut self, id: u64) -> Result<(), String> {
        if self.base.load() == Some(id) || self.base.is_spent(id) {
            return Ok(());
        }
        if self.sequencer.position() > Position(0) {
            return Err("this cluster already has changes, so its base is fixed; send the tables \
                        as changes that begin with `clear`, or start a new cluster"
                .into());
        }
        self.gating.blind.handle_new_base();
        self.restart_load(id);
        Ok(())
    }

    /// `entry` is an encoded [`Entry::BaseRules`], so that the leader's thread needn't encode it.
    pub fn load_chunk(
        &mut self,
        id: u64,
        index: u64,
        (entry, chunk): (Bytes, Chunk),
    ) -> Result<(), String> {
        self.base
            .add_chunk(id, index, entry, chunk)?
            .into_iter()
            .for_each(|it| self.propose_base(it));
        Ok(())
    }

    pub fn finish_load(&mut self, id: u64, chunks: u64) -> Result<(), String> {
        self.base.finish(id, chunks)?.into_iter().for_each(|it| self.propose_base(it));
        Ok(())
    }

    /// Drops what has come, unless the load has finished or been replaced. The base stays unloaded,
    /// so that no change is judged on empty tables.
    pub fn abort_load(&mut self, id: u64) {
        if let Ok(Some(_)) = self.base.chunks_proposed(id) {
            self.restart_load(aborted(id));
        }
    }

    /// Sets the intents without taking a position, so that a base can still be loaded, if the base
    /// is still `empty`. If it is a loaded one, the shards are built again under the load `attempt`.
    /// Says whether this attempt has set them, now or before.
    pub fn declare_before_base(
        &mut self,
        intents: Arc<[Intent]>,
        empty: Option<Base>,
        attempt: u64,
    ) -> bool {
        if self.base.is_spent(attempt) {
            return true;
        }
        if Some(self.base.proposed) != empty || self.sequencer.position() > Position(0) {
            return false;
        }
        if self.has_base() {
            self.drop_shards(attempt);
        }
        let entry = self.base.declare(intents, attempt);
        self.propose_base(entry);
        true
    }

    /// How many chunks of the load are durable.
    pub fn chunks_committed(&self, id: u64) -> Result<u64, String> {
        self.base.chunks_committed(id)
    }

    /// Whether changes are taken.
    pub fn has_base(&self) -> bool {
        has_base(self.base.proposed, self.sequencer.position())
    }

    pub(super) fn refusal_without_base(&self) -> Option<&'static str> {
        (!self.has_base()).then_some(NO_BASE)
    }

    /// What gateways are told.
    pub(super) fn has_committed_base(&self) -> bool {
        has_base(self.base.committed, self.sequencer.position())
    }

    pub(super) fn base_status(&self) -> BaseStatus {
        match self.base.committed {
            Base::Empty => BaseStatus::Empty,
            Base::Loading { .. } => BaseStatus::Loading,
            Base::Done { .. } => BaseStatus::Loaded,
        }
    }

    /// What is durable of the base, once no more than `under_way` entries of it are uncommitted.
    pub fn base_within(&self, under_way: usize) -> Option<Base> {
        let uncommitted = self.batches.uncommitted().filter(|it| matches!(it, Proposed::Base(_)));
        (uncommitted.count() <= under_way).then_some(self.base.committed)
    }

    /// Whether the load is finished, with every replica that can be had ready to judge.
    pub fn has_loaded(&self, id: u64) -> Result<bool, String> {
        self.base.chunks_proposed(id)?;
        Ok(self.base.committed == Base::Done { load: id } && self.fleet.is_complete())
    }

    pub(super) fn note_base_committed(&mut self, base: Base) {
        let had_base = self.has_committed_base();
        let before = std::mem::replace(&mut self.base.committed, base);
        if self.has_committed_base() != had_base {
            self.gateways.tell_all(|| ToGateway::HasBase(!had_base), &mut self.outbox);
        }
        if let Base::Done { load } = base
            && base != before
        {
            self.outbox.push(Output::Weigh(Some(load)));
        }
    }

    fn restart_load(&mut self, load: u64) {
        self.drop_shards(load);
        let entry = self.base.restart(load);
        self.propose_base(entry);
    }

    fn drop_shards(&mut self, next_load: u64) {
        self.gating.gate.handle_new_base();
        self.fleet.clear(Some(next_load));
    }

    fn propose_base(&mut self, entry: Bytes) {
        self.propose(entry, Proposed::Base(self.base.proposed));
    }
}
