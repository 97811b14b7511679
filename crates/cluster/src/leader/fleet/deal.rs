//! Deals a shard's steps out among its replicas.
//!
//! Every replica applies every step, but each chunk has one judge: the replica that had least to
//! do when it was sent. So replicas share the work, and one that is busy with a slow step, or is
//! paused, is passed over. A chunk that is still owed gets a new judge if its own fails or stalls,
//! and that one goes back for it. None of this can alter a verdict, since a replica always says
//! which steps it has left. But going back costs as much as the steps that have come since, so
//! the longer the queues, the longer a judge is waited for.

use bytes::Bytes;
use hopcheck_model::Position;

use super::Fleet;
use super::cursor::{Cursor, CursorId, redo_us};
use super::shard::{Marks, Replica, Shard};
use crate::leader::{Outbox, Output};
use crate::message::{Feed, Share, ToReplica};

/// Verifiers report several times in this long.
const SILENT_US: u64 = 40_000;
/// A replica that takes longer than this to get where its partner was loses all its chunks. Not
/// sooner, since a step that is slow for it would be as slow for the partner, and hold up both.
const TRAILING_US: u64 = 1_000_000;
/// One that has been at a chunk for this long loses the later ones to a partner that is free.
pub(super) const STALLED_US: u64 = 3_000;
const FREE_US: u64 = 1_000;
/// A replica with no more steps than this to do has time to judge the quick ones of a chunk that
/// isn't its own, in case they are behind a slow one.
const SPARE_STEPS: usize = 12;

impl Fleet {
    /// Finds out which replicas are well, and gives them the chunks of the others.
    pub(super) fn check_judges(&mut self, outbox: &mut Outbox) {
        for index in 0..self.shards.len() {
            let foremost = self.shards[index].cursors().map(|it| it.answered).max();
            for place in 0..self.shards[index].replicas.len() {
                let shard = &self.shards[index];
                let replica = &shard.replicas[place];
                let Some(cursor) = &replica.cursor else { continue };
                // A partner that is far behind would be no quicker, and going back is more work.
                let partners = shard.cursors().filter(|other| other.id != cursor.id);
                let patience_us = partners.map(|it| it.debt_us(self.now_us)).min().unwrap_or(0)
                    + redo_us(cursor.unanswered_steps());
                let can_work = self.silence_us(&replica.verifier) < SILENT_US + patience_us
                    && !self.questions.occupies(cursor.link, shard.id);
                let cursor = self.shards[index].cursor_mut(place);
                cursor.chase(foremost.unwrap_or_default(), self.now_us);
                cursor.is_well = can_work && self.now_us < cursor.chasing_since_us() + TRAILING_US;
            }
            if self.shards[index].allowance.is_left(self.now_us) {
                self.shards[index].adopt_orphans(self.now_us, outbox);
            }
        }
    }

    pub(super) fn is_silent(&self, verifier: &str) -> bool {
        self.silence_us(verifier) >= SILENT_US
    }
}

impl Shard {
    /// Sends each replica what is committed and fits. With `even_if_idle`, one that no step has
    /// touched is still told how far the log has got, so that it is current if the leader changes.
    pub fn feed(&mut self, marks: Marks, now_us: u64, even_if_idle: bool, outbox: &mut Outbox) {
        for replica in &mut self.replicas {
            if let Some(cursor) = replica.cursor.take_if(|it| it.sent < self.chunks.kept_after()) {
                // A little further than the feed now begins, since it may be trimmed meanwhile.
                let kept = self.chunks.kept_after().0;
                let until = Position(kept + marks.committed.0.saturating_sub(kept) / 8);
                outbox.tell_replica(cursor.link, self.id, ToReplica::Behind(until));
            }
        }
        if self.allowance.is_left(now_us) {
            self.relieve_stalled(now_us, outbox);
        }
        let is_due = |shard: &Self, cursor: &Cursor| {
            let next = shard.next_chunk(cursor, marks.committed);
            cursor.has_room()
                && next.is_none_or(|index| shard.chunks.steps(index).is_some())
                && (!cursor.questions.is_empty()
                    || cursor.sent < marks.committed && (even_if_idle || next.is_some()))
        };
        while let Some(place) = self.freest(self.deals, now_us, |cursor| is_due(self, cursor)) {
            let message = self.next_message(place, marks, now_us);
            outbox.tell_replica(self.cursor_mut(place).link, self.id, message);
        }
        let cursors = self.replicas.iter().filter_map(|replica| replica.cursor.as_ref());
        for cursor in cursors.filter(|cursor| cursor.has_room()) {
            if let Some(bounds) = self.chunks.poll_read(self.chunks.first_after(cursor.sent)) {
                outbox.push(Output::ReadFeeds(self.id, self.range, bounds));
            }
        }
    }

    /// The replica with least to do, of those that `suits` accepts. `turn` decides between equals.
    pub fn freest(&self, turn: u64, now_us: u64, suits: impl Fn(&Cursor) -> bool) -> Option<usize> {
        let count = self.replicas.len();
        let in_turn = (0..count).map(|place| (place + turn as usize % count) % count);
        let suited = in_turn.filter_map(|place| {
            let cursor = self.replicas[place].cursor.as_ref().filter(|it| suits(it))?;
            Some((place, cursor.debt_us(now_us)))
        });
        suited.min_by_key(|&(_, debt_us)| debt_us).map(|(place, _)| place)
    }

    fn next_chunk(&self, cursor: &Cursor, limit: Position) -> Option<usize> {
        let index = self.chunks.first_after(cursor.sent);
        self.chunks.get(index).filter(|chunk| chunk.through <= limit).map(|_| index)
    }

    fn next_message(&mut self, place: usize, marks: Marks, now_us: u64) -> ToReplica {
        let cursor = self.replicas[place].cursor.as_ref().expect("only a follower is sent to");
        let limit = cursor.questions.front().map_or(marks.committed, |&(_, at, _)| at);
        let mut feed = Feed {
            after: cursor.sent,
            through: limit,
            stored: marks.stored,
            floor: marks.floor,
            share: Share::Nothing,
            steps: Bytes::new(),
        };
        let mut count = 0;
        if let Some(index) = self.next_chunk(cursor, limit) {
            feed.share = self.deal(index, place);
            let chunk = &self.chunks[index];
            (feed.after, feed.through, count) = (chunk.after, chunk.through, chunk.count);
            feed.steps = self.chunks.steps(index).expect("it was due").clone();
        } else if cursor.sent >= limit {
            let asked = self.cursor_mut(place).questions.pop_front();
            let (id, at, question) = asked.expect("nothing else was due");
            self.cursor_mut(place).note_asked(id, &question, now_us);
            return ToReplica::Ask { id, at, question };
        }
        self.cursor_mut(place).note_sent(&feed, count, now_us);
        ToReplica::Feed(feed)
    }

    /// The share of a chunk that goes to a replica which is about to be sent it.
    fn deal(&mut self, index: usize, place: usize) -> Share {
        let cursor = self.replicas[place].cursor.as_ref().expect("only a follower is sent to");
        let can_judge = self.can_judge(cursor);
        let is_owed = self.owed_in(index).next().is_some();
        let chunk = &mut self.chunks[index];
        if !is_owed {
            Share::Nothing
        } else if chunk.judge.map_or(can_judge, |judge| judge == cursor.id) {
            chunk.judge = Some(cursor.id);
            self.deals += 1;
            Share::All
        } else if !chunk.is_hedged && cursor.unanswered_steps() + chunk.count <= SPARE_STEPS {
            chunk.is_hedged = true;
            Share::Quick
        } else {
            Share::Nothing
        }
    }

    fn can_judge(&self, cursor: &Cursor) -> bool {
        cursor.is_well || self.cursors().all(|other| !other.is_well)
    }

    /// Gives the foremost replica the chunks that have been sent, and have no judge that can judge.
    fn adopt_orphans(&mut self, now_us: u64, outbox: &mut Outbox) {
        let able = || self.cursors().filter(|cursor| self.can_judge(cursor));
        let Some(heir) = able().max_by_key(|cursor| cursor.answered) else { return };
        let Some(first_owed) = self.first_owed() else { return };
        let sent = self.cursors().map(|cursor| cursor.sent).fold(heir.sent, Position::max);
        let begun = (self.chunks.first_after(Position(first_owed.0 - 1))..).take_while(|&index| {
            self.chunks.get(index).is_some_and(|it| it.after < sent || it.judge.is_some())
        });
        let is_orphan = |&index: &usize| able().all(|it| Some(it.id) != self.chunks[index].judge);
        // One that no replica has been sent is better dealt when it is.
        let orphans = begun.filter(is_orphan).filter(|&index| {
            self.chunks[index].judge.is_some() || self.owed_in(index).any(|owed| owed <= sent)
        });
        self.hand_over(orphans.collect(), heir.id, now_us, outbox);
    }

    /// Takes from a replica the chunks that wait behind whatever it has stalled at.
    fn relieve_stalled(&mut self, now_us: u64, outbox: &mut Outbox) {
        // A larger chunk takes longer, and its replica is likelier to be waiting for a core.
        let patience_us = STALLED_US * self.chunks.size.pow(2) as u64;
        let Some(stalled) = self.cursors().find(|it| it.stalled_us(now_us) >= patience_us) else {
            return;
        };
        let is_free = |cursor: &&Cursor| cursor.is_well && cursor.debt_us(now_us) < FREE_US;
        let Some(heir) = self.cursors().find(is_free) else { return };
        // Those that it has yet to be sent go too, or each would take another going back.
        let sent = stalled.sent.max(heir.sent);
        let sent = self.chunks.first_after(stalled.answered)..self.chunks.first_after(sent);
        if stalled.stalled_us(now_us) < redo_us(self.chunks.steps_since(sent.start, heir.sent)) {
            return;
        }
        let own = sent.filter(|&index| self.chunks[index].judge == Some(stalled.id));
        let waiting = own
            .skip(usize::from(!stalled.is_at_a_question()))
            .filter(|&index| self.owed_in(index).next().is_some());
        self.hand_over(waiting.collect(), heir.id, now_us, outbox);
    }

    fn hand_over(&mut self, chunks: Vec<usize>, heir: CursorId, now_us: u64, outbox: &mut Outbox) {
        chunks.iter().for_each(|&index| self.chunks[index].judge = Some(heir));
        let is_heir = |replica: &Replica| replica.cursor.as_ref().is_some_and(|it| it.id == heir);
        let place = self.replicas.iter().position(is_heir).expect("it was just chosen");
        let Cursor { sent, link, .. } = *self.cursor_mut(place);
        // The rest it will be told to judge as it is sent them.
        let owed = chunks.iter().flat_map(|&index| self.owed_in(index));
        let passed: Vec<Position> = owed.filter(|&position| position <= sent).collect();
        if let Some(first) = passed.first() {
            let steps =
                self.chunks.steps_since(self.chunks.first_after(Position(first.0 - 1)), sent);
            self.cursor_mut(place).note_going_back(steps, now_us);
            self.allowance.spend(steps, now_us);
            outbox.tell_replica(link, self.id, ToReplica::GoBack(passed));
        }
    }
}
