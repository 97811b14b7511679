//! A rewind can take a second, so a replica does it between its feeds.

use hopcheck_model::Position;
use hopcheck_rewind::{LARGE_PIECES, Rewind, SMALL_PIECES};

use super::Replica;
use crate::message::{FromReplica, Question, Response};

impl Replica {
    /// Takes the question on if it asks for a rewind. [`Self::go_on_rewinding`] then answers it,
    /// unless the replica follows afresh before that.
    pub fn begin_rewind(&mut self, id: u64, at: Position, question: &Question) -> bool {
        let Question::Review(review) = question else { return false };
        let is_there = at <= self.through;
        let rewind = is_there.then(|| Rewind::new(&self.history, &self.engine, review)).flatten();
        rewind.map(|rewind| self.rewinds.push_back((id, rewind))).is_some()
    }

    pub fn is_rewinding(&self) -> bool {
        !self.rewinds.is_empty()
    }

    /// Gives the response, unless `should_pause` stops it first. A replica that `is_alone` in judging
    /// takes longer in all, but can pause sooner.
    pub fn go_on_rewinding(
        &mut self,
        is_alone: bool,
        mut should_pause: impl FnMut() -> bool,
    ) -> Option<FromReplica> {
        let (id, rewind) = self.rewinds.front_mut()?;
        self.ahead.take_back(&mut self.engine);
        let steps = if is_alone { SMALL_PIECES } else { LARGE_PIECES };
        let (id, found) =
            (*id, rewind.advance(&mut self.history, &mut self.engine, steps, &mut should_pause)?);
        self.rewinds.pop_front();
        Some(FromReplica::Respond { id, response: Some(Response::Review(found)) })
    }
}
