//! The steps whose verdicts are not yet stored, and the cuts among them.
//!
//! Positions in the window have no gaps. Everything before it is in the ledger, if only as [owed](super::owed).
//!
//! A step itself is kept, encoded, only until it is committed, or if it is stamped, until it has its
//! verdict. After that it is in the ledger, and a slow shard's backlog costs little memory.

use std::collections::VecDeque;

use hopcheck_model::{Judgement, Position, Seq, SwitchId};
use hopcheck_order::Stamp;
use hopcheck_order::review::Reviewer;
use smallvec::SmallVec;

use crate::leader::Tag;

const KEPT_SEQS: usize = 512;
const KEPT_SLOTS: usize = 1 << 17;

/// Who waits for a verdict, and for which of the step's changes.
pub type Waiters = SmallVec<[(Tag, u32); 1]>;

pub struct Slot {
    pub position: Position,
    pub changes: SmallVec<[(SwitchId, Seq); 1]>,
    /// The log has been told that its verdict is owed.
    pub is_owed: bool,
    pub is_stamped: bool,
    pub unchecked: bool,
    /// How many things its verdict still needs: each shard's answer, and its own commit.
    pub needs: u32,
    /// What the shards have found so far. `None` is safe.
    pub judgement: Option<Box<Judgement>>,
    /// The shards found it unsafe, and the reviewer has the last word.
    pub weighed: bool,
    pub storage: Storage,
    pub waiters: Waiters,
    /// Where the step's encoding ends, counted over all that the window has ever held.
    end: u64,
}

/// How far a step's verdict has come on its way into the log.
#[derive(Clone, Copy, PartialEq)]
pub enum Storage {
    Undecided,
    Decided,
    Proposed,
    /// Ahead of an earlier step's.
    Stored,
}

impl Slot {
    /// `needs` and `waiters` are as in the fields.
    pub fn new(position: Position, stamp: Option<Stamp>, needs: u32, waiters: Waiters) -> Self {
        Self {
            position,
            changes: SmallVec::new(),
            is_owed: false,
            is_stamped: stamp.is_some(),
            unchecked: stamp.is_some_and(|stamp| stamp.unchecked),
            needs,
            judgement: None,
            weighed: false,
            storage: Storage::Undecided,
            waiters,
            end: 0,
        }
    }

    /// Whether the mark may pass it.
    fn has_answer(&self) -> bool {
        self.needs == 0 || self.is_owed
    }

    /// Adds to what has been found.
    pub fn add(&mut self, found: Judgement) {
        if found != Judgement::default() {
            self.judgement.get_or_insert_default().merge(found);
        }
    }

    pub fn awaits_weighing(&self) -> bool {
        self.is_stamped
            && !self.weighed
            && self.judgement.as_deref().is_some_and(Reviewer::must_weigh)
    }

    /// Its judgement, unless the log has been given that already.
    pub fn propose(&mut self) -> Option<Option<&Judgement>> {
        (self.storage == Storage::Decided).then(|| {
            self.storage = Storage::Proposed;
            self.judgement.as_deref()
        })
    }
}

/// One change of a step.
#[derive(Clone, Copy)]
pub struct Placing {
    pub position: Position,
    pub seq: Seq,
    /// Of its operations.
    pub digest: u64,
    /// Its place among the step's changes.
    pub index: u32,
}

#[derive(Default)]
struct Seqs {
    /// In the cut just before the window.
    before: Seq,
    since: VecDeque<Placing>,
}

/// Where a `seq` that is used up has gone.
pub enum Whereabouts {
    At(Placing),
    Skipped,
    BeforeWindow,
}

pub struct Window {
    stored: Position,
    slots: VecDeque<Slot>,
    /// How many slots at the front need nothing more, or are owed.
    answered: usize,
    seqs: Vec<Seqs>,
    /// The steps after `shed`, back to back.
    encoded: VecDeque<u8>,
    shed: Position,
    /// Where `encoded` begins, counted like a slot's `end`.
    encoded_start: u64,
}

impl Window {
    /// An empty window after `stored`, where the switches, by index, stand at `seqs`.
    pub fn new(stored: Position, seqs: &[Seq]) -> Self {
        let seqs = seqs.iter().map(|&before| Seqs { before, since: VecDeque::new() }).collect();
        Self {
            stored,
            slots: VecDeque::new(),
            answered: 0,
            seqs,
            encoded: VecDeque::new(),
            encoded_start: 0,
            shed: stored,
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn stored(&self) -> Position {
        self.stored
    }

    pub fn last(&self) -> Position {
        Position(self.stored.0 + self.slots.len() as u64)
    }

    /// Every step through here has its verdict, or is owed.
    pub fn answered(&mut self) -> Position {
        while self.slots.get(self.answered).is_some_and(Slot::has_answer) {
            self.answered += 1;
        }
        Position(self.stored.0 + self.answered as u64)
    }

    /// How many steps through `committed` have no verdict.
    pub fn lag(&self, committed: Position) -> u64 {
        let slots = self.slots.iter().take(self.index(committed.next()));
        slots.filter(|slot| slot.needs > 0).count() as u64
    }

    /// Takes the next step, with each change's digest. `needs` and `waiters` are as in a [`Slot`].
    pub fn push(
        &mut self,
        position: Position,
        digests: impl Iterator<Item = (SwitchId, Seq, u64)>,
        stamp: Option<Stamp>,
        encoded: &[u8],
        needs: u32,
        waiters: Waiters,
    ) {
        assert_eq!(position, self.last().next(), "positions have no gaps");
        let mut changes = SmallVec::new();
        for (index, (switch, seq, digest)) in (0..).zip(digests) {
            if self.seqs.len() <= switch.index() {
                self.seqs.resize_with(switch.index() + 1, Seqs::default);
            }
            self.seqs[switch.index()].since.push_back(Placing { position, seq, digest, index });
            changes.push((switch, seq));
        }
        self.encoded.extend(encoded);
        let end = self.encoded_start + self.encoded.len() as u64;
        self.slots.push_back(Slot { changes, end, ..Slot::new(position, stamp, needs, waiters) });
    }

    /// Drops the encodings that are no longer needed.
    pub fn shed(&mut self, committed: Position) {
        let is_done = |slot: &&Slot| !slot.is_stamped || slot.has_answer();
        let Some(last) = self.span(self.shed, committed.max(self.shed)).take_while(is_done).last()
        else {
            return;
        };
        let (position, end) = (last.position, last.end);
        self.encoded.drain(..(end - self.encoded_start) as usize);
        (self.shed, self.encoded_start) = (position, end);
    }

    /// Takes out the slots through `stored`, and gives each to `take`, with its changes' placings if it is owed.
    pub fn remove_through(&mut self, stored: Position, mut take: impl FnMut(Slot, &[Placing])) {
        self.shed(stored);
        let (count, mut placings) = (self.index(stored.next()), Vec::new());
        for slot in self.slots.drain(..count) {
            placings.clear();
            for &(switch, seq) in &slot.changes {
                let seqs = &mut self.seqs[switch.index()];
                placings.extend(seqs.since.pop_front().filter(|_| slot.is_owed));
                seqs.before = seq;
                // A storm on one switch after another would otherwise leave each a large queue.
                if seqs.since.is_empty() && seqs.since.capacity() > KEPT_SEQS {
                    seqs.since = VecDeque::new();
                }
            }
            take(slot, &placings);
        }
        if self.slots.len() < KEPT_SLOTS / 4 {
            self.slots.shrink_to(KEPT_SLOTS);
        }
        (self.stored, self.answered) = (stored, self.answered.saturating_sub(count));
    }

    /// For a step that isn't committed, or is stamped, has no verdict and isn't owed.
    pub fn encoded(&self, position: Position) -> Vec<u8> {
        let (start, end) = (self.end_of(Position(position.0 - 1)), self.end_of(position));
        self.encoded.range(start..end).copied().collect()
    }

    /// Where in `encoded` the step at a position ends.
    fn end_of(&self, position: Position) -> usize {
        if position == self.shed {
            return 0;
        }
        (self.slots[self.index(position)].end - self.encoded_start) as usize
    }

    pub fn slot(&self, position: Position) -> &Slot {
        &self.slots[self.index(position)]
    }

    pub fn slot_mut(&mut self, position: Position) -> &mut Slot {
        let index = self.index(position);
        &mut self.slots[index]
    }

    /// The slots in `(after, through]`.
    pub fn span(&self, after: Position, through: Position) -> impl Iterator<Item = &Slot> {
        self.slots.range(self.index(after.next())..self.index(through.next()))
    }

    /// The switch's `seq` in the cut at a position in the window, or just before it.
    pub fn seq_at(&self, switch: SwitchId, position: Position) -> Seq {
        let Some(Seqs { before, since }) = self.seqs.get(switch.index()) else { return Seq(0) };
        let count = since.partition_point(|it| it.position <= position);
        count.checked_sub(1).map_or(*before, |last| since[last].seq)
    }

    pub fn find(&self, switch: SwitchId, seq: Seq) -> Whereabouts {
        match self.seqs.get(switch.index()) {
            Some(Seqs { before, since }) if seq > *before => {
                let found = since.binary_search_by_key(&seq, |it| it.seq);
                found.map_or(Whereabouts::Skipped, |index| Whereabouts::At(since[index]))
            }
            _ => Whereabouts::BeforeWindow,
        }
    }

    fn index(&self, position: Position) -> usize {
        (position.0 - self.stored.0 - 1) as usize
    }
}
