//! Sends a shard's steps to all of its replicas, and each question after the steps before it.

use bytes::Bytes;
use hopcheck_model::Position;

use super::cursor::Cursor;
use super::shard::{Marks, Shard};
use crate::leader::{LinkId, Outbox, Output};
use crate::message::{Feed, FeedMode, ToReplica};

impl Shard {
    /// Sends each replica what is committed and fits. With `even_if_idle`, one that no step has
    /// touched is still told how far the log has got, so that it is current if the leader changes.
    pub fn feed(&mut self, marks: Marks, now_us: u64, even_if_idle: bool, outbox: &mut Outbox) {
        for place in 0..self.replicas.len() {
            let Some(mut cursor) = self.replicas[place].cursor.take() else { continue };
            let kept = self.chunks.kept_after();
            if cursor.sent < kept {
                // A little further than the feed now begins, since it may be trimmed meanwhile.
                let until = Position(kept.0 + marks.committed.0.saturating_sub(kept.0) / 8);
                outbox.tell_replica(cursor.link, self.id, ToReplica::Behind(until));
                continue;
            }
            while self.is_due(&cursor, marks.committed, even_if_idle) {
                let message = self.next_message(&mut cursor, marks, now_us);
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

    fn is_due(&self, cursor: &Cursor, committed: Position, even_if_idle: bool) -> bool {
        let next = self.next_chunk(cursor, committed);
        cursor.has_room()
            && next.is_none_or(|index| self.chunks.steps(index).is_some())
            && (!cursor.questions.is_empty()
                || cursor.sent < committed && (even_if_idle || next.is_some()))
    }

    fn next_chunk(&self, cursor: &Cursor, limit: Position) -> Option<usize> {
        let index = self.chunks.first_after(cursor.sent);
        self.chunks.get(index).filter(|chunk| chunk.through <= limit).map(|_| index)
    }

    fn next_message(&self, cursor: &mut Cursor, marks: Marks, now_us: u64) -> ToReplica {
        let limit = cursor.questions.front().map_or(marks.committed, |&(_, at, _)| at);
        let mut feed = Feed {
            after: cursor.sent,
            through: limit,
            stored: marks.stored,
            floor: marks.floor,
            mode: if cursor.is_judge { FeedMode::Judge } else { FeedMode::StandBy },
            steps: Bytes::new(),
        };
        if let Some(index) = self.next_chunk(cursor, limit) {
            (feed.after, feed.through) = (self.chunks[index].after, self.chunks[index].through);
            feed.steps = self.chunks.steps(index).expect("it was due").clone();
            if let Some(exceptions) = self.answers.of_span(feed.after, feed.through) {
                feed.mode = FeedMode::Answered(exceptions);
            }
        } else if cursor.sent >= limit {
            let (id, at, question) = cursor.questions.pop_front().expect("nothing else was due");
            return ToReplica::Ask { id, at, question };
        }
        cursor.note_sent(&feed, now_us);
        ToReplica::Feed(feed)
    }
}
