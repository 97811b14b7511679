//! What the leader asks its shell to do.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hopcheck_model::{Change, Judgement, KeyRange, Position};
use hopcheck_order::review::Memory;

use crate::ShardId;
use crate::message::{Answer, Ticket, ToGateway, ToReplica, ToVerifier, bulk};

/// Keeps one message of answers, and the work of encoding it, small.
const ANSWERS_PER_MESSAGE: usize = 4096;
/// A message also ends with the verdict that takes its witnesses past this. A gateway is silent while it
/// decodes one, and clients leave a silent gateway.
const WITNESS_BYTES: usize = 256 << 10;

/// The shell's number for a link. It is never used again in the same term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

impl LinkId {
    /// For a line whose answer nobody wants.
    pub(super) const NOBODY: Self = Self(u32::MAX);
}

/// Who is to be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    pub link: LinkId,
    pub ticket: Ticket,
}

/// A message for a link that has closed is dropped.
#[derive(Debug)]
pub enum Output {
    /// Append this to the log, and call `handle_committed` once it is committed and applied.
    Propose(Bytes),
    Gateway(LinkId, ToGateway),
    Verifier(LinkId, ToVerifier),
    Close(LinkId),
    /// These are repeats of changes whose verdicts are stored. Answer each from the ledger, through
    /// `handle_looked_up`.
    LookUp(Vec<(Tag, Change)>),
    /// Read what the gate asks for, and pass it to `handle_read_for_gate`.
    ReadForGate(hopcheck_gate::Lookup),
    /// Weigh the ledger's tables, and pass the result and this load's id to `handle_weights`.
    Weigh(Option<u64>),
    /// Read the filters that stand at this position, and pass them to `handle_filters`.
    ReadFilters(Position),
    /// Read the shard's steps from each of these positions to the next, and pass them to
    /// `handle_feeds`.
    ReadFeeds(ShardId, KeyRange, Vec<Position>),
    /// Spell out the notice for this finding, and pass it to `handle_missed`.
    ReadMissed(Position, Judgement),
    /// Give these verdicts' witnesses the `seq`s of their cuts, and pass them to `handle_seqs`.
    ReadSeqs(Vec<(Position, Judgement)>),
    /// Read back the recent steps, through this position, and pass them to `handle_recall`.
    Recall(Memory, Position),
}

#[derive(Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    /// Each link's, with the bulk of their witnesses.
    answers: BTreeMap<LinkId, (Vec<(Ticket, Answer)>, usize)>,
    /// The last step's that was asked for. The repeats of its lines ask one by one.
    step_answer: Option<(Position, Answer)>,
    /// Answers are gathered until then, and whether that time has yet to come.
    due_us: u64,
    is_gathering: bool,
    spacing_us: u64,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn answer(&mut self, tag: Tag, answer: Answer) {
        if tag.link == LinkId::NOBODY {
            return;
        }
        let (answers, bytes) = self.answers.entry(tag.link).or_default();
        if let Answer::Judged(verdict) = &answer
            && answers.last().is_none_or(|(_, last)| !answer.shares_with(last))
        {
            if *bytes >= WITNESS_BYTES {
                self.flush_answers(tag.link);
                return self.answer(tag, answer);
            }
            *bytes += bulk(verdict.violations.iter().chain(&verdict.suspected));
        }
        answers.push((tag.ticket, answer));
        if answers.len() == ANSWERS_PER_MESSAGE {
            self.flush_answers(tag.link);
        }
    }

    /// Gives a line the final answer of its step, which is made once for a run of them.
    pub fn answer_for(&mut self, tag: Tag, step: Position, make: impl FnOnce() -> Answer) {
        self.step_answer.take_if(|(last, _)| *last != step);
        let answer = self.step_answer.get_or_insert_with(|| (step, make())).1.clone();
        self.answer(tag, answer);
    }

    /// Sends a message after the answers so far.
    pub fn tell_gateway(&mut self, link: LinkId, message: ToGateway) {
        self.flush_answers(link);
        self.push(Output::Gateway(link, message));
    }

    pub fn tell_replica(&mut self, link: LinkId, shard: ShardId, message: ToReplica) {
        self.push(Output::Verifier(link, ToVerifier::Replica(shard, message)));
    }

    /// Call this after each round. Answers go out at most once in `spacing_us`, and the gateways are
    /// told to send their changes likewise.
    pub fn pace<'a>(
        &mut self,
        now_us: u64,
        spacing_us: u64,
        gateways: impl Iterator<Item = &'a LinkId>,
    ) {
        if std::mem::replace(&mut self.spacing_us, spacing_us) != spacing_us {
            gateways
                .for_each(|&link| self.push(Output::Gateway(link, ToGateway::Spacing(spacing_us))));
        }
        self.is_gathering = now_us < self.due_us;
        if !self.is_gathering && !self.answers.is_empty() {
            self.due_us = now_us + spacing_us;
        }
    }

    pub fn next_answers_us(&self) -> Option<u64> {
        (!self.answers.is_empty()).then_some(self.due_us)
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| {
            let (link, (answers, _)) =
                self.answers.first_entry().filter(|_| !self.is_gathering)?.remove_entry();
            Some(Output::Gateway(link, ToGateway::Answers(answers)))
        })
    }

    fn flush_answers(&mut self, link: LinkId) {
        if let Some((answers, _)) = self.answers.remove(&link) {
            self.push(Output::Gateway(link, ToGateway::Answers(answers)));
        }
    }
}
