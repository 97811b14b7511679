//! Puts reviews to the shards.
//!
//! Unlike other questions, a review can be answered at any position past its own. So each shard is
//! asked, and asked again, on its own. A review goes to one replica, and to the next if that one falls silent.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{Footprint, KeyRange, Name, Scope};
use hopcheck_order::review::{Found, Review, Task};

use super::Fleet;
use super::shard::{Duty, Replica};
use crate::ShardId;
use crate::leader::{LinkId, Outbox};
use crate::message::Question;

/// Sets their ids on the wire apart from those of other questions.
const WIRE_BIT: u64 = 1 << 63;
/// No verdict waits for a rewind, and it may be much work, so it sits out a silence this long.
const REWIND_PATIENCE_US: u64 = 200_000;

#[derive(Default)]
pub struct Reviews(BTreeMap<u64, Open>);

struct Open {
    review: Arc<Review>,
    footprint: Footprint,
    /// The shards that have yet to answer, each with the replicas that have been asked. `None`
    /// until the shards are chosen.
    awaited: Option<BTreeMap<ShardId, Vec<(Name, LinkId)>>>,
    answered: Vec<ShardId>,
    found: Vec<Found>,
}

impl Reviews {
    pub fn handle_response(&mut self, wire_id: u64, shard: ShardId, mut found: Vec<Found>) {
        if let Some(open) = self.0.get_mut(&(wire_id & !WIRE_BIT))
            && open.awaited.as_mut().is_some_and(|awaited| awaited.remove(&shard).is_some())
        {
            open.answered.push(shard);
            open.found.append(&mut found);
        }
    }

    /// The replica has begun to follow afresh, so what it was asked before may be lost.
    pub fn forget_link(&mut self, link: LinkId, shard: ShardId) {
        for asked in self.0.values_mut().filter_map(|open| open.awaited.as_mut()?.get_mut(&shard)) {
            asked.retain(|&(_, asked_on)| asked_on != link);
        }
    }
}

impl Fleet {
    pub fn ask_review(&mut self, id: u64, review: Review, footprint: Footprint) {
        self.reviews.0.insert(
            id,
            Open {
                review: review.into(),
                footprint,
                awaited: None,
                answered: Vec::new(),
                found: Vec::new(),
            },
        );
    }

    pub fn forget_review(&mut self, id: u64) {
        self.reviews.0.remove(&id);
    }

    /// A review that every shard has answered.
    pub fn take_review(&mut self) -> Option<(u64, Vec<Found>)> {
        let is_done =
            |_: &u64, open: &mut Open| open.awaited.as_ref().is_some_and(BTreeMap::is_empty);
        self.reviews.0.extract_if(.., is_done).next().map(|(id, open)| (id, open.found))
    }

    /// Asks whoever has yet to be asked.
    pub fn send_reviews(&mut self, outbox: &mut Outbox) {
        let (mut reviews, committed) = (std::mem::take(&mut self.reviews), self.marks.committed);
        for (&id, open) in reviews.0.iter_mut().filter(|(_, open)| open.review.through <= committed)
        {
            let is_there = |id: &ShardId| self.shards.iter().any(|shard| shard.id == *id);
            if open.awaited.as_ref().is_none_or(|awaited| !awaited.keys().all(is_there)) {
                // What the old shards have found stands. Finding it twice does no harm.
                let touches = |range: KeyRange| open.footprint.touches(&Scope::from(range));
                let shards =
                    self.shards.iter().filter(|it| it.duty == Duty::Serving && touches(it.range));
                let left = shards.map(|shard| shard.id).filter(|id| !open.answered.contains(id));
                let mut asked = open.awaited.take().unwrap_or_default();
                open.awaited =
                    Some(left.map(|id| (id, asked.remove(&id).unwrap_or_default())).collect());
            }
            for (&shard, asked) in open.awaited.iter_mut().flatten() {
                self.put_review(id | WIRE_BIT, &open.review, shard, asked, outbox);
            }
        }
        self.reviews = reviews;
    }

    fn put_review(
        &mut self,
        wire_id: u64,
        review: &Arc<Review>,
        shard: ShardId,
        asked: &mut Vec<(Name, LinkId)>,
        outbox: &mut Outbox,
    ) {
        let index = self.shards.iter().position(|it| it.id == shard).expect("awaited shards exist");
        let replicas = &self.shards[index].replicas;
        // One that has fallen behind its feed has lost its cursor, but is still at work.
        asked.retain(|(name, link)| {
            replicas.iter().any(|it| it.verifier == *name)
                && self.is_up(name)
                && self.verifiers[name].link == Some(*link)
        });
        let holds_a_verdict = matches!(review.task, Task::Weigh(_));
        let is_missed = |(name, _): &(Name, LinkId)| match holds_a_verdict {
            true => self.is_silent(name),
            false => self.silence_us(name) >= REWIND_PATIENCE_US,
        };
        if !asked.iter().all(is_missed) {
            return;
        }
        let rank = |(place, replica): (usize, &Replica)| {
            let is_new = asked.iter().all(|(name, _)| *name != replica.verifier);
            let cursor =
                replica.cursor.as_ref().filter(|_| is_new && self.is_up(&replica.verifier))?;
            // Rewinds keep to one replica, since each saves the next some work.
            let suits =
                if holds_a_verdict { cursor.is_judge } else { place == index % replicas.len() };
            (cursor.is_well || asked.is_empty()).then_some((!cursor.is_well, !suits, place))
        };
        let Some((.., place)) = replicas.iter().enumerate().filter_map(rank).min() else { return };
        let (marks, shard) = (self.marks, &mut self.shards[index]);
        asked.push((shard.replicas[place].verifier.clone(), shard.cursor_mut(place).link));
        let question = (wire_id, self.marks.committed, Question::Review(review.clone()));
        shard.cursor_mut(place).questions.push_back(question);
        shard.feed(marks, self.now_us, false, outbox);
    }
}
