//! One shard as the leader sees it: its feed, its replicas, and the answers that it owes.

use std::collections::VecDeque;

use hopcheck_model::{Judgement, KeyRange, Name, Position};

use super::allowance::Allowance;
use super::chunks::Chunks;
use super::cursor::{Cursor, CursorId};
use crate::ShardId;
use crate::leader::LinkId;
use crate::message::{Judged, Usage};

/// Every shard is fed every step that touches it, whatever its duty. Only then is it true, of any
/// replica, that it has seen everything through its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// It will take over from other shards once its replicas have caught up.
    Building,
    /// New steps wait for its answer.
    Serving,
    /// It has been taken over from, and goes once it owes nothing and the new map is committed.
    Retiring,
}

pub struct Shard {
    pub id: ShardId,
    pub range: KeyRange,
    pub duty: Duty,
    pub replicas: Vec<Replica>,
    /// Its share of the rules and classes: an estimate, until a replica reports.
    pub weight: u64,
    /// The most work that it has had of late.
    pub peak_work: f32,
    /// How many replicas it is to have for one prefix's work, beyond the usual.
    pub extra: usize,
    /// For how long it has been costlier than it need be.
    pub uneven_us: u64,
    pub chunks: Chunks,
    /// How many chunks have been dealt.
    pub deals: u64,
    pub allowance: Allowance,
    /// The positions that wait for this shard's answer.
    owed: VecDeque<Position>,
    last_added: Position,
    /// The gate had judged the step that was added last.
    was_judged: bool,
    last_cursor: CursorId,
}

pub struct Replica {
    pub verifier: Name,
    /// It goes once the shard has enough others.
    pub leaving: bool,
    /// Set while it follows this leader.
    pub cursor: Option<Cursor>,
    /// When it was first heard to be built, on its verifier's present link.
    pub built_us: Option<u64>,
    pub usage: Option<Usage>,
    /// As in its [`Usage`], smoothed over a second or two.
    pub load: f32,
    pub effort: f32,
}

impl Replica {
    pub fn on(verifier: Name) -> Self {
        Self {
            verifier,
            leaving: false,
            cursor: None,
            built_us: None,
            usage: None,
            load: 0.0,
            effort: 0.0,
        }
    }
}

/// How far the log has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    pub committed: Position,
    pub stored: Position,
    /// No step before this will be taken back.
    pub floor: Position,
}

impl Shard {
    /// A shard that is given the steps after `routed`.
    pub fn new(id: ShardId, range: KeyRange, duty: Duty, routed: Position) -> Self {
        Self {
            id,
            range,
            duty,
            replicas: Vec::new(),
            weight: 0,
            peak_work: 0.0,
            extra: 0,
            uneven_us: 0,
            chunks: Chunks::after(routed),
            deals: 0,
            allowance: Allowance::default(),
            owed: VecDeque::new(),
            last_added: routed,
            was_judged: false,
            last_cursor: CursorId::default(),
        }
    }

    pub fn replica_mut(&mut self, verifier: &str) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.verifier == verifier)
    }

    /// For a replica that asks to be fed from `through`.
    pub fn new_cursor(&mut self, link: LinkId, through: Position) -> Cursor {
        self.last_cursor.0 += 1;
        Cursor::new(self.last_cursor, link, through)
    }

    /// Those of the replicas that follow this leader.
    pub fn cursors(&self) -> impl Iterator<Item = &Cursor> {
        self.replicas.iter().filter_map(|replica| replica.cursor.as_ref())
    }

    pub fn cursor_mut(&mut self, place: usize) -> &mut Cursor {
        self.replicas[place].cursor.as_mut().expect("the replica was chosen because it follows")
    }

    pub fn usage(&self) -> Option<&Usage> {
        let usages = || self.replicas.iter().filter_map(|replica| replica.usage.as_ref());
        // One that lags may have seen too little to say where the work lies.
        usages().find(|usage| !usage.spread.is_empty()).or_else(|| usages().next())
    }

    pub fn built(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|replica| replica.built_us.is_some())
    }

    pub fn owes_answers(&self) -> bool {
        !self.owed.is_empty()
    }

    pub fn first_owed(&self) -> Option<Position> {
        self.owed.front().copied()
    }

    /// The positions that wait in the chunk with this index.
    pub fn owed_in(&self, index: usize) -> impl Iterator<Item = Position> {
        let chunk = &self.chunks[index];
        let later = self.owed.range(self.owed.partition_point(|&owed| owed <= chunk.after)..);
        later.copied().take_while(|&owed| owed <= chunk.through)
    }

    /// Adds a step to the feed, once. Returns whether its verdict now waits for this shard.
    pub fn add(&mut self, position: Position, encoded: &[u8], is_judged: bool) -> bool {
        if std::mem::replace(&mut self.last_added, position) == position {
            return false;
        }
        // A replica judges the whole of a chunk, or none of it.
        if std::mem::replace(&mut self.was_judged, is_judged) != is_judged {
            self.chunks.seal(Position(position.0 - 1));
        }
        self.chunks.add(position, encoded);
        self.allowance.note_new_step();
        let is_owed = self.duty == Duty::Serving && !is_judged;
        self.owed.extend(is_owed.then_some(position));
        is_owed
    }

    /// Passes on the answers that no other replica has given yet. `None` is safe.
    pub fn take_answers(
        &mut self,
        judged: Judged,
        mut answer: impl FnMut(Position, Option<Judgement>),
    ) {
        let Judged { after, through, exceptions, left } = judged;
        let mut exceptions = exceptions.into_iter().peekable();
        let start = self.owed.partition_point(|&owed| owed <= after);
        let end = self.owed.partition_point(|&owed| owed <= through).max(start);
        let mut kept = start;
        for index in start..end {
            let position = self.owed[index];
            if left.binary_search(&position).is_ok() {
                self.owed[kept] = position;
                kept += 1;
                continue;
            }
            while exceptions.next_if(|(at, _)| *at < position).is_some() {}
            answer(position, exceptions.next_if(|(at, _)| *at == position).map(|(_, it)| it));
        }
        self.owed.drain(kept..end);
    }
}
