//! Sends a shard's steps to all of its replicas, and each question after the steps before it.
//!
//! While the judge keeps up, the standbys get only what it has been through, in bulk and with the
//! answers. They then wake seldom, and neither search nor take snapshots.

use bytes::Bytes;
use hopcheck_model::Position;

use super::cursor::Cursor;
use super::shard::{Marks, Shard};
use crate::leader::{LinkId, Outbox, Output};
use crate::message::{Feed, FeedMode, ToReplica};

/// Answered chunks are joined into feeds of about this size.
const JOINED_BYTES: usize = 16 << 10;

impl Shard {
    /// Sends each replica what is committed and fits. With `even_if_idle`, one that no step has
    /// touched is still told how far the log has got, so that it is current if the leader changes.
    pub fn feed(&mut self, marks: Marks, now_us: u64, even_if_idle: bool, outbox: &mut Outbox) {
        let judged = self.judged_promptly(now_us);
        for place in 0..self.replicas.len() {
            let Some(mut cursor) = self.replicas[place].cursor.take() else { continue };
            let kept = self.chunks.kept_after();
            if cursor.sent < kept {
                // A little further than the feed now begins, since it may be trimmed meanwhile.
                let until = Position(kept.0 + marks.committed.0.saturating_sub(kept.0) / 8);
                outbox.tell_replica(cursor.link, self.id, ToReplica::Behind(until));
                continue;
            }
            let end = match judged.filter(|_| !cursor.is_judge) {
                Some(judged) if even_if_idle => {
                    self.chunks.whole_through(judged.min(marks.committed))
                }
                Some(_) => cursor.sent,
                None => marks.committed,
            };
            while self.is_due(&cursor, end, even_if_idle) {
                let message = self.next_message(&mut cursor, marks, end, now_us);
                outbox.tell_replica(cursor.link, self.id, message);
            }
            if cursor.has_room()
                && let Some(bounds) = self.chunks.poll_read(self.chunks.first_after(cursor.sent))
            {
                outbox.push(Output::ReadFeeds(self.id, self.range, bounds));
            }
            self.replicas[place].cursor = Some(cursor);
        }
    }

    /// Takes a question back from the replica on this link.
    pub fn withdraw(&mut self, link: LinkId, question: u64, outbox: &mut Outbox) {
        for cursor in self.cursors_mut().filter(|it| it.link == link) {
            cursor.questions.retain(|(id, ..)| *id != question);
        }
        outbox.tell_replica(link, self.id, ToReplica::Forget(question));
    }

    fn is_due(&self, cursor: &Cursor, end: Position, even_if_idle: bool) -> bool {
        let next = self.next_chunk(cursor, cursor.next_stop(end));
        cursor.has_room()
            && next.is_none_or(|index| self.chunks.steps(index).is_some())
            && (!cursor.questions.is_empty()
                || cursor.sent < end && (even_if_idle || next.is_some()))
    }

    fn next_chunk(&self, cursor: &Cursor, limit: Position) -> Option<usize> {
        let index = self.chunks.first_after(cursor.sent);
        self.chunks.get(index).filter(|chunk| chunk.through <= limit).map(|_| index)
    }

    fn next_message(
        &self,
        cursor: &mut Cursor,
        marks: Marks,
        end: Position,
        now_us: u64,
    ) -> ToReplica {
        let limit = cursor.next_stop(end);
        let mut feed = Feed {
            after: cursor.sent,
            through: limit,
            stored: self.stored,
            settled: self
                .answers
                .owed()
                .next()
                .map_or(self.stored, |it| self.stored.min(Position(it.0 - 1))),
            floor: marks.floor,
            mode: FeedMode::StandBy,
            steps: Bytes::new(),
        };
        if let Some(index) = self.next_chunk(cursor, limit) {
            (feed.after, feed.through) = (self.chunks[index].after, self.chunks[index].through);
            feed.steps = self.chunks.steps(index).expect("it was due").clone();
            if let Some(exceptions) = self.answers.of_span(feed.after, feed.through) {
                feed.mode = FeedMode::Answered(exceptions);
                self.join_answered(&mut feed, index + 1, limit);
            } else if cursor.is_judge && !self.cursors().any(|it| it.will_judge(feed.through)) {
                feed.mode = FeedMode::Judge;
            }
        } else if cursor.sent >= limit {
            let (id, at, question) = cursor.questions.pop_front().expect("nothing else was due");
            return ToReplica::Ask { id, at, question };
        }
        cursor.note_sent(&feed, now_us);
        ToReplica::Feed(feed)
    }

    /// Adds the answered chunks from this index on, as far as `limit`.
    fn join_answered(&self, feed: &mut Feed, mut index: usize, limit: Position) {
        let FeedMode::Answered(exceptions) = &mut feed.mode else { return };
        let mut later = Vec::new();
        while feed.steps.len() + later.len() < JOINED_BYTES
            && let Some(chunk) = self.chunks.get(index).filter(|it| it.through <= limit)
            && let Some(steps) = self.chunks.steps(index)
            && let Some(more) = self.answers.of_span(chunk.after, chunk.through)
        {
            later.extend_from_slice(steps);
            exceptions.extend(more);
            (feed.through, index) = (chunk.through, index + 1);
        }
        if !later.is_empty() {
            feed.steps = [&feed.steps[..], &later].concat().into();
        }
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::KeyRange;

    use super::super::shard::{Duty, Replica};
    use super::*;
    use crate::ShardId;
    use crate::message::{Judged, ToVerifier};

    const JUDGE: LinkId = LinkId(0);
    const STANDBY: LinkId = LinkId(1);

    /// Its steps are the bytes 1 to 9, in chunks of three.
    fn shard() -> Shard {
        let mut shard = Shard::new(ShardId(1), KeyRange::ALL, Duty::Serving, Position(0));
        for link in [JUDGE, STANDBY] {
            let mut cursor = Cursor::new(link, Position(0));
            cursor.is_judge = link == JUDGE;
            shard.replicas.push(Replica { cursor: Some(cursor), ..Replica::on("a".into()) });
        }
        for step in 1..=9 {
            shard.add(Position(step.into()), &[step], None);
            if step % 3 == 0 {
                shard.chunks.seal(Position(step.into()));
            }
        }
        shard
    }

    /// Returns what goes to the standby.
    fn feed(shard: &mut Shard, now_us: u64) -> Vec<Feed> {
        let mut outbox = Outbox::default();
        shard.feed(Marks { committed: Position(9), ..Marks::default() }, now_us, true, &mut outbox);
        let for_standby = |output| match output {
            Output::Verifier(STANDBY, ToVerifier::Replica(_, ToReplica::Feed(feed))) => Some(feed),
            _ => None,
        };
        std::iter::from_fn(|| outbox.pop()).filter_map(for_standby).collect()
    }

    #[test]
    fn a_standby_misses_no_step_wherever_its_judge_stops() {
        for stop in 0..=9 {
            let mut shard = shard();
            assert!(feed(&mut shard, 0).is_empty());
            let (after, through) = (Position(0), Position(stop));
            let judged = Judged { after, through, ..Judged::default() };
            shard.cursor_mut(0).note_judged(&judged, 0);
            shard.answers.take(judged, |_, _| {});

            let early = feed(&mut shard, 1);
            assert_eq!(early.len(), usize::from(stop >= 3));
            assert!(early.iter().all(|it| it.mode == FeedMode::Answered(Vec::new())));
            let mut steps = Vec::new();
            for feed in early.into_iter().chain(feed(&mut shard, 10_000)) {
                steps.extend(feed.steps);
                assert_eq!(steps, Vec::from_iter(1..=feed.through.0 as u8));
            }
            assert_eq!(steps.len(), 9);
        }
    }
}
