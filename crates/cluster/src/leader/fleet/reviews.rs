//! Puts reviews to the shards.
//!
//! Unlike other questions, a review can be answered at any position past its own. So each shard is
//! asked, and asked again, on its own. A review goes to one replica, while the others keep judging.
//! A brief one goes to the freest. A weighing holds up a verdict, so if it is slow the others get it too.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{Footprint, KeyRange, Name, Scope};
use hopcheck_order::review::{Found, Review, Task};

use super::Fleet;
use super::shard::Duty;
use crate::ShardId;
use crate::leader::{LinkId, Outbox};
use crate::message::Question;

/// Sets their ids on the wire apart from those of other questions.
const WIRE_BIT: u64 = 1 << 63;
const BRIEF_PATIENCE_US: u64 = 25_000;
/// A quick rewind waits behind another until that has been under way for this long.
const QUICK_PATIENCE_US: u64 = 200_000;
/// A search for a firm witness waits longer, as it can't pause and may hold the other replica up.
const SEARCH_PATIENCE_US: u64 = 1_000_000;

#[derive(Default)]
pub struct Reviews(BTreeMap<u64, Open>);

struct Open {
    review: Arc<Review>,
    footprint: Footprint,
    /// The shards that have yet to answer, each with the replicas that have been asked. `None`
    /// until the shards are chosen.
    awaited: Option<BTreeMap<ShardId, Vec<(Name, LinkId)>>>,
    answered: Vec<ShardId>,
    asked_us: u64,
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
                asked_us: 0,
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
        // How long each shard has been at an earlier rewind or audit.
        let mut rewinding_us = BTreeMap::new();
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
                open.asked_us = self.now_us;
                open.awaited =
                    Some(left.map(|id| (id, asked.remove(&id).unwrap_or_default())).collect());
            }
            let (task, waited_us) = (&open.review.task, self.now_us.saturating_sub(open.asked_us));
            for (&shard, asked) in open.awaited.iter_mut().flatten() {
                let behind_us = rewinding_us.get(&shard).copied().unwrap_or(0);
                let is_urgent = match task {
                    _ if task.is_brief() => waited_us >= BRIEF_PATIENCE_US,
                    // One that is slow by itself would be as slow for the others.
                    _ if task.is_quick() => behind_us >= QUICK_PATIENCE_US,
                    Task::Weigh(_) => behind_us >= SEARCH_PATIENCE_US,
                    Task::Rewind { .. } | Task::Audit { .. } => {
                        rewinding_us.insert(shard, waited_us);
                        false
                    }
                };
                self.put_review(id | WIRE_BIT, (&open.review, is_urgent), shard, asked, outbox);
            }
        }
        self.reviews = reviews;
    }

    fn put_review(
        &mut self,
        wire_id: u64,
        (review, is_urgent): (&Arc<Review>, bool),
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
        let is_free = |&place: &usize| {
            let replica = &replicas[place];
            replica.cursor.is_some()
                && self.is_up(&replica.verifier)
                && asked.iter().all(|(name, _)| *name != replica.verifier)
        };
        let is_brief = review.task.is_brief();
        let wanted = if is_urgent { usize::MAX } else { usize::from(asked.is_empty()) };
        let mut chosen: Vec<usize> = (0..replicas.len()).filter(is_free).collect();
        // Long reviews keep to one replica. If they took turns, each would be catching up on one
        // while the other did the next.
        let is_reviewer = |place: usize| place == index % replicas.len();
        let delay_us = |place: usize| {
            let cursor = replicas[place].cursor.as_ref().filter(|_| is_brief);
            cursor.map(|it| it.delay_us(self.now_us))
        };
        let is_well = |place: usize| replicas[place].cursor.as_ref().is_some_and(|it| it.is_well);
        chosen.sort_by_key(|&place| (delay_us(place), !is_well(place), !is_reviewer(place)));
        chosen.truncate(wanted);
        let shard = &mut self.shards[index];
        for &place in &chosen {
            let replica = &mut shard.replicas[place];
            let cursor = replica.cursor.as_mut().expect("it was chosen because it follows");
            cursor.questions.push_back((
                wire_id,
                self.marks.committed,
                Question::Review(review.clone()),
            ));
            asked.push((replica.verifier.clone(), cursor.link));
        }
        if !chosen.is_empty() {
            shard.feed(self.marks, self.now_us, false, outbox);
        }
    }
}
