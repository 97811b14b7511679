//! A shard's recent steps, encoded, in the pieces that are sent to its replicas.
//!
//! A shard that falls behind keeps only the bounds of its older chunks. Their steps are read from
//! the ledger again as its replicas come to them.

use std::collections::VecDeque;
use std::ops::Index;

use bytes::Bytes;
use hopcheck_model::Position;

/// Small, since a replica answers a chunk as a whole.
const MOST_STEPS: usize = 64;
/// How much is kept in memory, whether it is owed or only for replicas that lag.
const KEPT_BYTES: usize = 8 << 20;
const KEPT_CHUNKS: usize = 8192;
/// How much is read again at a time, and how many of those reads are kept.
const READ_BYTES: usize = 1 << 20;
const READ_CHUNKS: usize = 1024;
const KEPT_READS: usize = 4;

/// The shard's steps in `(after, through]`, which are all of one batch.
pub struct Chunk {
    pub after: Position,
    pub through: Position,
    steps: Bytes,
    bytes: usize,
}

#[derive(Default)]
pub struct Chunks {
    /// How many times their usual size new chunks may have.
    pub size: usize,
    sealed: VecDeque<Chunk>,
    /// How many at the front no longer have their steps, and the size of the others'.
    shed: usize,
    bytes: usize,
    /// What was last read again, by where each chunk ends.
    reads: VecDeque<Vec<(Position, Bytes)>>,
    is_reading: bool,
    /// Every step after this position is here.
    kept_after: Position,
    open: Vec<u8>,
    open_count: usize,
}

impl Chunks {
    pub fn after(kept_after: Position) -> Self {
        Self { size: 1, kept_after, ..Self::default() }
    }

    pub fn kept_after(&self) -> Position {
        self.kept_after
    }

    pub fn add(&mut self, position: Position, encoded: &[u8]) {
        self.open.extend_from_slice(encoded);
        self.open_count += 1;
        if self.open_count >= MOST_STEPS * self.size {
            self.seal(position);
        }
    }

    /// Ends the open chunk. No later step is at or before `through`.
    pub fn seal(&mut self, through: Position) {
        if self.open_count == 0 {
            return;
        }
        self.bytes += self.open.len();
        self.sealed.push_back(Chunk {
            after: self.sealed.back().map_or(self.kept_after, |last| last.through),
            through,
            steps: Bytes::copy_from_slice(&self.open),
            bytes: self.open.len(),
        });
        self.open_count = 0;
        self.open.clear();
        self.open.shrink_to(KEPT_BYTES / 8);
    }

    /// The shard owes nothing through `answered`, and the ledger has every step through `committed`.
    /// It may keep `times` as much as usual.
    pub fn trim(&mut self, answered: Position, committed: Position, times: usize) {
        while self.bytes > times * KEPT_BYTES
            && let Some(chunk) = self.sealed.get_mut(self.shed).filter(|it| it.through <= committed)
        {
            self.bytes -= std::mem::take(&mut chunk.steps).len();
            self.shed += 1;
        }
        while (self.shed > 0 || self.sealed.len() > times * KEPT_CHUNKS)
            && let Some(chunk) = self.sealed.pop_front_if(|chunk| chunk.through <= answered)
        {
            self.bytes -= chunk.steps.len();
            (self.shed, self.kept_after) = (self.shed.saturating_sub(1), chunk.through);
        }
        if self.shed == 0 {
            self.reads.clear();
        }
    }

    /// A chunk's steps, unless they have to be read again.
    pub fn steps(&self, index: usize) -> Option<&Bytes> {
        if index >= self.shed {
            return Some(&self[index].steps);
        }
        self.reads.iter().find_map(|read| {
            let found = read.binary_search_by_key(&self[index].through, |(through, _)| *through);
            Some(&read[found.ok()?].1)
        })
    }

    /// The bounds of the chunks to read again for a replica that has come to this one, if any.
    pub fn poll_read(&mut self, index: usize) -> Option<Vec<Position>> {
        if self.is_reading || index >= self.shed || self.steps(index).is_some() {
            return None;
        }
        self.is_reading = true;
        let (mut bounds, mut bytes) = (vec![self[index].after], 0);
        for chunk in self.sealed.range(index..self.shed).take(READ_CHUNKS) {
            bounds.push(chunk.through);
            bytes += chunk.bytes;
            if bytes >= READ_BYTES {
                break;
            }
        }
        Some(bounds)
    }

    pub fn handle_read(&mut self, read: Vec<(Position, Bytes)>) {
        self.is_reading = false;
        self.reads.truncate(KEPT_READS - 1);
        self.reads.push_front(read);
    }

    /// The index of the first chunk that ends after a position. It is nearly always among the last.
    pub fn first_after(&self, position: Position) -> usize {
        const NEAR: usize = 4;
        let is_later = |chunk: &&Chunk| chunk.through > position;
        match self.sealed.iter().rev().take(NEAR).take_while(is_later).count() {
            NEAR => self.sealed.partition_point(|chunk| chunk.through <= position),
            later => self.sealed.len() - later,
        }
    }

    /// The position, unless a later chunk may have steps up to it. Then it is where that one begins.
    pub fn whole_through(&self, position: Position) -> Position {
        self.get(self.first_after(position)).map_or(position, |it| it.after.min(position))
    }

    pub fn get(&self, index: usize) -> Option<&Chunk> {
        self.sealed.get(index)
    }
}

impl Index<usize> for Chunks {
    type Output = Chunk;

    fn index(&self, index: usize) -> &Chunk {
        &self.sealed[index]
    }
}
