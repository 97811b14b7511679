//! Controllers that share switches, leave the numbering to the gate, and retry under their keys.

use super::Actor;
use super::copies::Call;
use crate::record::{Event, Id, Mode, Way};
use crate::world::Switch;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hopcheck_api::Key;
use hopcheck_client::{Client, Error, SessionOptions};
use hopcheck_model::Verdict;
use rand::prelude::*;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::timeout;

#[derive(Clone)]
struct Submission {
    id: Id,
    atomic: bool,
    lines: Vec<String>,
}

impl Actor<'_> {
    /// A submission may be dropped in mid-flight, go through two gateways at once, and be made
    /// again much later.
    pub(super) async fn gate_under_keys(mut self, switches: [Switch; 2]) -> Result<(), Error> {
        let clients = [0, 1].map(|gateway| self.stage.client(gateway));
        let (mut authors, mut past) = (self.authors(&switches), Vec::<Submission>::new());
        self.retry_what_is_undone(switches[0], &clients[0]).await?;
        while self.rest(10..60).await {
            let atomic = self.rng.random_ratio(1, 3);
            let mut draw = |rng: &mut dyn RngCore| {
                let (author, _) = authors.choose_mut(rng).expect("there are two");
                let mut change: Value =
                    if rng.random_ratio(1, 3) { author.detour(0) } else { author.change(0) };
                change.as_object_mut().map(|fields| fields.remove("seq"));
                change
            };
            let changes = (0..if atomic { 2 } else { 1 }).map(|_| draw(&mut self.rng)).collect();
            let way = Way::Changes { mode: Mode::Gated, atomic, deadline: false };
            let (id, lines) = self.begin(way, changes);
            let submission = Submission { id, atomic, lines };
            if self.rng.random_ratio(1, 3) {
                let patience = Duration::from_millis(self.rng.random_range(0..4));
                _ = timeout(patience, submission.make(&clients[1])).await;
            }
            let through = &clients[..self.rng.random_range(1..=2)];
            let mut copies: FuturesUnordered<_> =
                through.iter().map(|it| submission.make(it)).collect();
            let mut event: fn(Id, usize, Box<Verdict>) -> Event = Event::Answered;
            while let Some(verdicts) = copies.next().await {
                self.note_verdicts(event, id, verdicts?);
                event = Event::Retried;
            }
            past.push(submission.clone());
            if self.rng.random_ratio(1, 3) {
                let reach = past.len().min([3, 100, usize::MAX][self.rng.random_range(0..3)]);
                let old = &past[past.len() - self.rng.random_range(1..=reach)];
                let client = &clients[self.rng.random_range(0..2)];
                self.note_verdicts(Event::Retried, old.id, old.make(client).await?);
            }
        }
        Ok(())
    }

    /// Random retries may all race with what undoes them, and then either answer is right. The third
    /// change shows the check that this one was sent after the second was recorded.
    async fn retry_what_is_undone(&mut self, switch: Switch, client: &Client) -> Result<(), Error> {
        let group = format!("unused{}", self.rng.random::<u32>());
        let delete = json!({"op": "delete_group", "id": group});
        let mut recorded = Vec::new();
        for op in [json!({"op": "set_group", "id": group, "ports": ["x"]}), delete.clone(), delete]
        {
            while self.rest(10..60).await {
                let way = Way::Changes { mode: Mode::Gated, atomic: false, deadline: false };
                let (id, lines) =
                    self.begin(way, vec![json!({"switch": switch.name(), "ops": [op]})]);
                let submission = Submission { id, atomic: false, lines };
                let verdicts = submission.make(client).await?;
                let is_recorded = verdicts.iter().all(|it| it.recorded == Some(true));
                self.note_verdicts(Event::Answered, id, verdicts);
                if is_recorded {
                    recorded.push(submission);
                    break;
                }
            }
        }
        if let Some(first) = recorded.first() {
            self.note_verdicts(Event::Retried, first.id, first.make(client).await?);
        }
        Ok(())
    }

    pub(super) fn note_verdicts(
        &self,
        event: fn(Id, usize, Box<Verdict>) -> Event,
        id: Id,
        verdicts: Vec<Verdict>,
    ) {
        for (index, verdict) in verdicts.into_iter().enumerate() {
            self.stage.note(event(id, index, verdict.into()));
        }
    }
}

impl Submission {
    async fn make(&self, client: &Client) -> Result<Vec<Verdict>, Error> {
        let key = Some(Key::new(&format!("request {}", self.id)));
        if self.atomic {
            return Call::Step(key, self.lines.clone()).make(client).await;
        }
        let lines: Vec<_> = (0..).zip(self.lines.iter().cloned().map(Into::into)).collect();
        let options = SessionOptions { key, if_safe: true, ..SessionOptions::default() };
        let (tell, verdicts) = std::sync::mpsc::channel();
        let (session, driver) = client.session(options, move |event| {
            if let hopcheck_client::Event::Answered { verdict, .. } = event {
                _ = tell.send(verdict);
            }
        });
        session.send_all(lines);
        session.finish(false);
        driver.await?;
        Ok(verdicts.try_iter().collect())
    }
}
