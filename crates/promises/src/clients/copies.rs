//! Makes others' calls again when the state has moved on, as a paused gateway would.

use super::{Actor, Stage, insist};
use crate::record::{Event, Id, LateCopy};
use hopcheck_api::{EditRequest, IntentsRequest, Key, TrustRequest, WaiversRequest};
use hopcheck_client::{Client, Error, Proposal};
use hopcheck_model::Verdict;
use rand::prelude::*;
use std::mem::discriminant;

#[derive(Clone)]
pub enum Call {
    /// Atomic and gated. Only under its key is a copy the same attempt.
    Step(Option<Key>, Vec<String>),
    Edit(EditRequest),
    Intents(IntentsRequest),
    Grant(WaiversRequest),
    Trust(TrustRequest),
}

impl Call {
    pub async fn make(&self, client: &Client) -> Result<Vec<Verdict>, Error> {
        let Call::Step(key, lines) = self else {
            let call = || {
                client.lines(async |mut stub| match self.clone() {
                    Call::Edit(request) => stub.edit(request).await,
                    Call::Intents(request) => stub.intents(request).await,
                    Call::Grant(request) => stub.waivers(request).await,
                    Call::Trust(request) => stub.trust(request).await,
                    Call::Step(..) => unreachable!("it has a way of its own"),
                })
            };
            let lines = insist(call).await?;
            let verdicts = lines.iter().filter(|_| matches!(self, Call::Edit(_)));
            return verdicts.map(|line| Ok(serde_json::from_str(line)?)).collect();
        };
        let lines: Vec<_> = (0..).zip(lines.iter().cloned().map(Into::into)).collect();
        let proposal = Proposal { key: key.clone(), atomic: true, ..Proposal::default() };
        Ok(client.propose(proposal, &lines).await?.into_iter().map(|it| it.1).collect())
    }
}

impl<'a> Actor<'a> {
    /// Its numbers are apart from the stage's, so it has no say in a seed's changes and faults.
    pub(super) fn copier(stage: &'a Stage) -> Self {
        let mut rng = stage.rng.borrow().clone();
        rng.set_stream(1);
        Actor { stage, name: "copier", client: stage.client(0), rng }
    }

    pub(super) fn leave_for_copying(&self, id: Id, call: Call) {
        self.stage.settled.borrow_mut().push((id, call));
    }

    pub(super) async fn copy_calls(mut self) -> Result<(), Error> {
        let clients = [self.client.clone(), self.stage.client(1)];
        while self.rest(10..60).await {
            let Some((of, call)) = self.call_to_copy() else { continue };
            let sent_at = self.stage.notes.record.lock().events.len();
            let verdicts = call.make(&clients[self.rng.random_range(0..2)]).await?;
            let has_key = matches!(call, Call::Step(Some(_), _));
            self.stage.note(Event::Copied(LateCopy { of, sent_at, has_key, verdicts }));
        }
        Ok(())
    }

    /// Steps get half of the turns, and the other sorts share the rest, however rare they are.
    fn call_to_copy(&mut self) -> Option<(Id, Call)> {
        let (settled, is_step) = (self.stage.settled.borrow(), self.rng.random::<bool>());
        let mut sorts = Vec::new();
        for (_, call) in settled.iter().filter(|it| matches!(it.1, Call::Step(..)) == is_step) {
            if !sorts.contains(&discriminant(call)) {
                sorts.push(discriminant(call));
            }
        }
        let sort = *sorts.choose(&mut self.rng)?;
        let reach = *[3, 100, usize::MAX].choose(&mut self.rng)?;
        let calls = settled.iter().rev().filter(|it| discriminant(&it.1) == sort);
        calls.take(reach).choose(&mut self.rng).cloned()
    }
}
