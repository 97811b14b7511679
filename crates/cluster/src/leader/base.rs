//! Loading the base.
//!
//! A load has an id and numbered chunks, and the ledger keeps both. So it can be taken up again
//! under a new leader, and a chunk that a paused gateway delivers late can't undo a later one.
//! An id begins a load once only, and stands for one list of chunks.

use bytes::Bytes;
use hopcheck_ledger::{Base, Entry};
use hopcheck_model::Position;

use super::batches::Proposed;
use super::loads::Chunk;
use super::{Leader, Output};
use crate::message::ToGateway;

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

impl Leader {
    /// Empties the base for a new load. Does nothing for one that has ever begun.
    pub fn begin_load(&mut self, id: u64) -> Result<(), String> {
        if load_of(self.base) == Some(id) || self.loads.is_spent(id) {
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
        match self.chunks_proposed(id)? {
            Some(next) if index > next => Err(format!("chunk {next} of the load is missing")),
            Some(next) if index == next => {
                let entry = Entry::together_with(&self.loads.push(chunk), &[entry]);
                self.propose_base(entry, Base::Loading { load: id, chunks: next + 1 });
                Ok(())
            }
            _ if self.loads.has(index, chunk) => Ok(()),
            _ => Err(OTHER_LINES.into()),
        }
    }

    pub fn finish_load(&mut self, id: u64, chunks: u64) -> Result<(), String> {
        match self.chunks_proposed(id)? {
            Some(next) if next != chunks => Err(format!("{next} of {chunks} chunks have come")),
            Some(_) if !self.loads.is_whole() => {
                Err("the base has a malformed line, so none of it is loaded".into())
            }
            Some(_) => {
                self.propose_base(Entry::BaseDone.encode(), Base::Done { load: id });
                Ok(())
            }
            None if self.loads.count() == chunks => Ok(()),
            None => Err(OTHER_LINES.into()),
        }
    }

    /// Drops what has come, unless the load has finished or been replaced. The base stays unloaded,
    /// so that no change is judged on empty tables.
    pub fn abort_load(&mut self, id: u64) {
        if let Ok(Some(_)) = self.chunks_proposed(id) {
            // Under another id, so that a late `finish_load` fails rather than seems to succeed.
            self.restart_load(!id);
        }
    }

    /// Sets the intents without taking a position, so that a base can still be loaded, if the base
    /// is still `empty`. If it is a loaded one, the shards are built again under the load `attempt`.
    /// Says whether this attempt has set them, now or before.
    pub fn declare_before_base(
        &mut self,
        intents: std::sync::Arc<[hopcheck_model::Intent]>,
        empty: Option<Base>,
        attempt: u64,
    ) -> bool {
        if self.loads.is_spent(attempt) {
            return true;
        }
        if Some(self.base) != empty || self.sequencer.position() > Position(0) {
            return false;
        }
        let (mut entries, mut base) = (vec![Entry::BaseIntents(intents)], self.base);
        if self.has_base() {
            entries.extend(self.empty_base(attempt));
            entries.push(Entry::BaseDone);
            base = Base::Done { load: attempt };
        }
        entries.push(self.loads.spend(attempt));
        self.propose_base(Entry::Together(entries).encode(), base);
        true
    }

    /// How many chunks of the load are durable.
    pub fn chunks_committed(&self, id: u64) -> Result<u64, String> {
        self.chunks_proposed(id)?;
        Ok(match self.committed_base {
            Base::Loading { load, chunks } if load == id => chunks,
            Base::Done { load } if load == id => self.loads.count(),
            _ => 0,
        })
    }

    /// Whether changes are taken.
    pub fn has_base(&self) -> bool {
        has_base(self.base, self.sequencer.position())
    }

    pub(super) fn refusal_without_base(&self) -> Option<&'static str> {
        (!self.has_base()).then_some(NO_BASE)
    }

    /// What gateways are told.
    pub(super) fn has_committed_base(&self) -> bool {
        has_base(self.committed_base, self.sequencer.position())
    }

    /// What is durable of the base, once no more than `under_way` entries of it are uncommitted.
    pub fn base_within(&self, under_way: usize) -> Option<Base> {
        let uncommitted = self.proposed.iter().filter(|it| matches!(it, Proposed::Base(_))).count();
        (uncommitted <= under_way).then_some(self.committed_base)
    }

    /// Whether the load is finished, with every replica that can be had ready to judge.
    pub fn has_loaded(&self, id: u64) -> Result<bool, String> {
        self.chunks_proposed(id)?;
        Ok(self.committed_base == Base::Done { load: id } && self.fleet.is_complete())
    }

    pub(super) fn note_base_committed(&mut self, base: Base) {
        let before = (self.has_committed_base(), std::mem::replace(&mut self.committed_base, base));
        if self.has_committed_base() != before.0 {
            for &link in self.gateways.keys() {
                self.outbox.tell_gateway(link, ToGateway::HasBase(!before.0));
            }
        }
        if let Base::Done { load } = base
            && base != before.1
        {
            self.outbox.push(Output::Weigh(Some(load)));
        }
    }

    /// `None` once the load is finished.
    fn chunks_proposed(&self, id: u64) -> Result<Option<u64>, String> {
        match self.base {
            Base::Loading { load, chunks } if load == id => Ok(Some(chunks)),
            Base::Done { load } if load == id => Ok(None),
            _ => Err(REPLACED.into()),
        }
    }

    fn restart_load(&mut self, load: u64) {
        let entry = Entry::Together(self.empty_base(load));
        self.propose_base(entry.encode(), Base::Loading { load, chunks: 0 });
    }

    /// Returns what to log, in one entry.
    fn empty_base(&mut self, load: u64) -> Vec<Entry> {
        self.gating.gate.handle_new_base();
        self.fleet.clear(Some(load));
        let mut entries = self.loads.forget_chunks();
        entries.extend(load_of(self.base).map(|replaced| self.loads.spend(replaced)));
        entries.push(Entry::BaseBegin { load });
        entries
    }

    fn propose_base(&mut self, entry: Bytes, base: Base) {
        self.base = base;
        self.propose(entry, Proposed::Base(base));
    }
}
