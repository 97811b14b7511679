//! Asks one replica of every shard the same thing, at the same position.
//!
//! The question travels in the feed, so a replica meets it exactly after the steps before it. The
//! shard's other replicas go on judging meanwhile, which hides a long answer. If a replica fails,
//! the whole question is put again at a later position, since the others have moved on.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Name, Position};

use super::Fleet;
use super::shard::{Duty, Shard};
use crate::ShardId;
use crate::leader::LinkId;
use crate::message::{Question, Response};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuestionId(u64);

/// Every serving shard's response, in key order.
#[derive(Debug)]
pub struct Responses {
    /// At or after the last position that was committed when the question was put.
    pub position: Position,
    pub parts: Vec<Response>,
}

#[derive(Default)]
pub struct Questions {
    ids: u64,
    unasked: Vec<(QuestionId, Question)>,
    /// These go to every replica, and each shard's first response counts.
    urgent: BTreeSet<QuestionId>,
    /// By the id on the wire, which is new for each try.
    tries: BTreeMap<u64, Try>,
    done: BTreeMap<QuestionId, Responses>,
}

struct Try {
    id: QuestionId,
    question: Question,
    position: Position,
    parts: Vec<Part>,
}

struct Part {
    shard: ShardId,
    verifier: Name,
    link: LinkId,
    /// The shard's other replicas may leave the question to this one.
    is_relied_on: bool,
    response: Option<Response>,
}

impl Questions {
    pub fn handle_response(&mut self, wire_id: u64, shard: ShardId, response: Option<Response>) {
        let Some(attempt) = self.tries.get_mut(&wire_id) else { return };
        match response {
            None => return self.restart(wire_id),
            Some(Response::Left) => return,
            Some(_) => {}
        }
        if let Some(first) = attempt.parts.iter().position(|part| part.shard == shard) {
            attempt.parts[first].response = response;
            let mut seen = false;
            attempt.parts.retain(|part| part.shard != shard || !std::mem::replace(&mut seen, true));
        }
        if attempt.parts.iter().all(|part| part.response.is_some()) {
            let Try { id, position, parts, .. } = self.tries.remove(&wire_id).expect("just seen");
            let parts = parts.into_iter().filter_map(|part| part.response).collect();
            self.done.insert(id, Responses { position, parts });
        }
    }

    /// The replica has begun to follow afresh, so what it was asked before may be lost.
    pub fn forget_link(&mut self, link: LinkId, shard: ShardId) {
        self.restart_where(|part| part.link == link && part.shard == shard);
    }

    /// Whether the replica has a question to answer that may be long.
    pub fn occupies(&self, link: LinkId, shard: ShardId) -> bool {
        let long = self.tries.values().filter(|attempt| !self.urgent.contains(&attempt.id));
        let mut parts = long.flat_map(|attempt| &attempt.parts);
        parts.any(|part| part.link == link && part.shard == shard && part.response.is_none())
    }

    fn restart_where(&mut self, is_stuck: impl Fn(&Part) -> bool) {
        let is_stuck = |it: &Try| it.parts.iter().any(|p| p.response.is_none() && is_stuck(p));
        let stuck = self.tries.iter().filter(|(_, attempt)| is_stuck(attempt));
        for wire_id in stuck.map(|(&wire_id, _)| wire_id).collect::<Vec<_>>() {
            self.restart(wire_id);
        }
    }

    fn restart(&mut self, wire_id: u64) {
        self.unasked.extend(self.tries.remove(&wire_id).map(|it| (it.id, it.question)));
    }
}

impl Fleet {
    pub fn ask(&mut self, question: Question) -> QuestionId {
        self.questions.ids += 1;
        let id = QuestionId(self.questions.ids);
        self.questions.unasked.push((id, question));
        id
    }

    /// For a short question that others wait for. It goes to every replica, so none can hold it up
    /// for long, and all but one answer it only if that is quick.
    pub fn ask_urgently(&mut self, question: Question) -> QuestionId {
        let id = self.ask(question);
        self.questions.urgent.insert(id);
        id
    }

    /// Where a question that is out is being answered.
    pub fn position_of(&self, id: QuestionId) -> Option<Position> {
        self.questions.tries.values().find(|attempt| attempt.id == id).map(|it| it.position)
    }

    pub fn take_responses(&mut self, id: QuestionId) -> Option<Responses> {
        self.questions.done.remove(&id).inspect(|_| _ = self.questions.urgent.remove(&id))
    }

    /// Nobody wants the responses any more.
    pub fn forget_question(&mut self, id: QuestionId) {
        self.questions.unasked.retain(|(unasked, _)| *unasked != id);
        self.questions.tries.retain(|_, attempt| attempt.id != id);
        self.questions.done.remove(&id);
        self.questions.urgent.remove(&id);
    }

    pub(super) fn start_questions(&mut self) {
        if self.questions.unasked.is_empty() || !self.has_shards() {
            return;
        }
        let serving = self.shards.iter().enumerate().filter(|(_, it)| it.duty == Duty::Serving);
        let chosen = serving.map(|(index, shard)| Some((index, self.respondents(shard).next()?)));
        let Some(chosen) = chosen.collect::<Option<Vec<_>>>() else { return };
        let position = self.marks.committed;
        for (id, question) in std::mem::take(&mut self.questions.unasked) {
            self.questions.ids += 1;
            let wire_id = self.questions.ids;
            let mut asked = chosen.clone();
            asked.retain(|&(shard, _)| question.touches(self.shards[shard].range));
            let is_urgent = self.questions.urgent.contains(&id);
            if is_urgent {
                asked = asked
                    .iter()
                    .flat_map(|&(shard, _)| {
                        self.respondents(&self.shards[shard]).map(move |it| (shard, it))
                    })
                    .collect();
            }
            if asked.is_empty() {
                self.questions.done.insert(id, Responses { position, parts: Vec::new() });
                continue;
            }
            let put = |&(index, place): &(usize, usize)| {
                let shard = &mut self.shards[index];
                let thorough = shard.freest(wire_id, self.now_us, |cursor| cursor.is_well);
                let thorough = thorough.filter(|&it| is_urgent && asked.contains(&(index, it)));
                let own = match &question {
                    Question::Try(trial) if thorough.is_some_and(|taker| taker != place) => {
                        Question::TryIfQuick(trial.clone())
                    }
                    question => question.clone(),
                };
                let replica = &mut shard.replicas[place];
                let cursor = replica.cursor.as_mut().expect("a respondent follows");
                cursor.questions.push_back((wire_id, position, own));
                Part {
                    shard: shard.id,
                    verifier: replica.verifier.clone(),
                    link: cursor.link,
                    is_relied_on: thorough == Some(place),
                    response: None,
                }
            };
            let parts = asked.iter().map(put).collect();
            self.questions.tries.insert(wire_id, Try { id, question, position, parts });
        }
    }

    /// The first is always the same while it is up, so that questions never occupy all replicas at
    /// once. One that lags only because it is answering is still the one to ask.
    fn respondents(&self, shard: &Shard) -> impl Iterator<Item = usize> {
        let can_respond = |it: &super::Replica| it.cursor.is_some() && self.is_up(&it.verifier);
        (0..shard.replicas.len()).filter(move |&index| can_respond(&shard.replicas[index]))
    }

    pub(super) fn restart_stuck_questions(&mut self) {
        let mut questions = std::mem::take(&mut self.questions);
        questions.restart_where(|part| {
            let shard = self.shards.iter().find(|shard| shard.id == part.shard);
            let is_there = shard.is_some_and(|shard| {
                shard.replicas.iter().any(|replica| replica.verifier == part.verifier)
            });
            !is_there
                || !self.is_up(&part.verifier)
                || part.is_relied_on && self.is_silent(&part.verifier)
                || self.verifiers[&part.verifier].link != Some(part.link)
        });
        self.questions = questions;
    }
}
