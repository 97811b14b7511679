//! How far one replica has got in its shard's feed, and how much it has yet to do.

use std::collections::VecDeque;

use hopcheck_model::Position;

use crate::leader::LinkId;
use crate::message::{Feed, Question, Share};

/// What a replica may have been sent and not yet have answered. It bounds the verifier's queues,
/// and keeps a slow replica from blocking the link that it shares with others.
const UNANSWERED_BYTES: usize = 2 << 20;
const UNANSWERED_FEEDS: usize = 256;
/// Rough costs of a step. They only rank replicas, and one that is slower builds up more debt.
const JUDGE_US: u64 = 20;
const APPLY_US: u64 = 4;
/// To take a step back and apply it again.
const REDO_US: u64 = 12;
const QUESTION_US: u64 = 1_000;
/// What it costs to have a replica that has a partner pause its rewind.
const SLICE_US: u64 = 100_000;

/// Tells a cursor from every other that its shard has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CursorId(pub u64);

pub struct Cursor {
    pub id: CursorId,
    pub link: LinkId,
    pub answered: Position,
    pub sent: Position,
    /// Whether it can be relied on to judge what it is given.
    pub is_well: bool,
    /// Each goes out right after the steps through its position.
    pub questions: VecDeque<(u64, Position, Question)>,
    /// Where each feed ends, and `None` for each question, in the order sent.
    unanswered: VecDeque<(Option<Position>, Burden)>,
    burden: Burden,
    /// The id of the rewind that it is at, between those.
    rewind: Option<u64>,
    /// When it last answered, or was last given something after having nothing.
    progress_us: u64,
    /// A place that the foremost replica had reached, and since when this one has been after it.
    chasing: (Position, u64),
    /// When it should be through with going back.
    back_us: u64,
}

#[derive(Clone, Copy, Default)]
struct Burden {
    bytes: usize,
    steps: usize,
    work_us: u64,
    /// A question's id on the wire.
    question: Option<u64>,
}

/// A guess at how long it takes to go back over this many steps.
pub fn redo_us(steps: usize) -> u64 {
    steps as u64 * REDO_US
}

impl Cursor {
    pub fn new(id: CursorId, link: LinkId, through: Position) -> Self {
        Self {
            id,
            link,
            answered: through,
            sent: through,
            is_well: true,
            questions: VecDeque::new(),
            unanswered: VecDeque::new(),
            burden: Burden::default(),
            rewind: None,
            progress_us: 0,
            chasing: (Position(0), 0),
            back_us: 0,
        }
    }

    pub fn note_sent(&mut self, feed: &Feed, steps: usize, now_us: u64) {
        let step_us = if feed.share == Share::Nothing { APPLY_US } else { JUDGE_US };
        let (bytes, work_us) = (feed.steps.len(), steps as u64 * step_us);
        let burden = Burden { bytes, steps, work_us, question: None };
        self.push(Some(feed.through), burden, now_us);
        self.sent = feed.through;
    }

    pub fn note_asked(&mut self, id: u64, question: &Question, now_us: u64) {
        if question.is_rewind() {
            self.rewind = Some(id);
            return;
        }
        if question.is_audit() {
            return;
        }
        let work_us = QUESTION_US + question.steps() as u64 * JUDGE_US;
        self.push(None, Burden { work_us, question: Some(id), ..Burden::default() }, now_us);
    }

    /// It has been told to go back over this many steps.
    pub fn note_going_back(&mut self, steps: usize, now_us: u64) {
        self.back_us = now_us + redo_us(steps);
    }

    pub fn note_answered(&mut self, through: Position, now_us: u64) {
        self.answered = self.answered.max(through);
        self.progress_us = now_us;
        let is_done = |(end, _): &&(Option<Position>, _)| end.is_some_and(|end| end <= through);
        self.pop(self.unanswered.iter().take_while(is_done).count());
    }

    pub fn note_responded(&mut self, id: u64, now_us: u64) {
        self.progress_us = now_us;
        if self.rewind.take_if(|rewind| *rewind == id).is_some() {
            return;
        }
        self.pop(
            self.unanswered
                .iter()
                .position(|(_, it)| it.question == Some(id))
                .map_or(0, |at| at + 1),
        );
    }

    /// Whether what it has to answer next is a question.
    pub fn is_at_a_question(&self) -> bool {
        self.rewind.is_some() || self.unanswered.front().is_some_and(|(end, _)| end.is_none())
    }

    pub fn is_at(&self, question: u64) -> bool {
        self.unanswered.front().is_some_and(|(_, it)| it.question == Some(question))
    }

    /// Whether it has something to answer before this question.
    pub fn has_yet_to_reach(&self, question: u64) -> bool {
        self.unanswered.front().is_some_and(|(_, it)| it.question != Some(question))
    }

    pub fn has_room(&self) -> bool {
        self.burden.bytes < UNANSWERED_BYTES && self.unanswered.len() < UNANSWERED_FEEDS
    }

    pub fn unanswered_steps(&self) -> usize {
        self.burden.steps
    }

    /// For how long it has had something to answer, and hasn't.
    pub fn stalled_us(&self, now_us: u64) -> u64 {
        let since_us = self.progress_us.max(self.back_us);
        if self.unanswered.is_empty() { 0 } else { now_us.saturating_sub(since_us) }
    }

    /// A guess at how long it needs for what it has. A step that has been slow so far is expected
    /// to take as long again.
    pub fn debt_us(&self, now_us: u64) -> u64 {
        let work_us = self.burden.work_us + self.rewind.map_or(0, |_| SLICE_US);
        work_us + self.stalled_us(now_us) + self.back_us.saturating_sub(now_us)
    }

    /// Call this every few milliseconds, with how far the shard's foremost replica has answered.
    pub fn chase(&mut self, foremost: Position, now_us: u64) {
        if self.answered >= self.chasing.0 {
            self.chasing = (foremost, now_us);
        }
    }

    pub fn chasing_since_us(&self) -> u64 {
        self.chasing.1
    }

    fn push(&mut self, end: Option<Position>, burden: Burden, now_us: u64) {
        if self.unanswered.is_empty() {
            self.progress_us = now_us;
        }
        self.unanswered.push_back((end, burden));
        self.burden.bytes += burden.bytes;
        self.burden.steps += burden.steps;
        self.burden.work_us += burden.work_us;
    }

    fn pop(&mut self, count: usize) {
        for (_, burden) in self.unanswered.drain(..count) {
            self.burden.bytes -= burden.bytes;
            self.burden.steps -= burden.steps;
            self.burden.work_us -= burden.work_us;
        }
    }
}
