//! Clients that ask before they install.

use super::Actor;
use super::copies::Call;
use crate::record::{Event, Mode, Way};
use crate::world::Switch;
use hopcheck_api::Key;
use hopcheck_client::{Error, Proposal};
use hopcheck_model::{Outcome, Verdict};
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;

const DEADLINE_MS: u64 = 60;

impl Actor<'_> {
    /// Half of its changes race with those of the neighbouring leaf.
    pub(super) async fn gate(mut self, switch: Switch, is_hurried: bool) -> Result<(), Error> {
        let mut stream = self.open(Mode::Gated, is_hurried.then_some(DEADLINE_MS));
        let (mut author, mut seq) = (self.authors(&[switch]).remove(0).0, 1);
        while self.rest(0..20_u64.div_ceil(self.stage.haste as u64)).await {
            let change =
                if self.rng.random_bool(0.5) { author.detour(seq) } else { author.change(seq) };
            let verdict = loop {
                self.send(&mut stream, change.clone());
                let verdict = stream.next_verdict().await?;
                if verdict.is_final() {
                    break verdict;
                }
            };
            // A refusal says that an attempt whose deadline passed has taken the number.
            if verdict.recorded == Some(true) || is_hurried && verdict.result == Outcome::Refused {
                seq += 1;
            }
        }
        stream.close().await
    }

    /// Sends bursts without waiting. What is turned down leaves a gap that holds the switch's later
    /// changes, so it is sent again, expecting its faults or with nothing left in it.
    pub(super) async fn gate_eagerly(mut self, switches: &[Switch]) -> Result<(), Error> {
        let mut stream = self.open(Mode::Gated, None);
        let mut authors = self.authors(switches);
        while self.rest(0..30).await {
            let mut sent = BTreeMap::new();
            for _ in 0..self.rng.random_range(1..=6 * self.stage.haste) {
                let (author, seq) = authors.choose_mut(&mut self.rng).expect("it has a switch");
                *seq += 1;
                let change = author.change(*seq);
                sent.insert((author.switch.name(), *seq), change.clone());
                self.send(&mut stream, change);
            }
            while stream.unanswered > 0 {
                let verdict = stream.next_verdict().await?;
                if verdict.recorded != Some(true)
                    && let (Some(switch), Some(seq)) = (verdict.switch, verdict.seq)
                    && let Some(change) = sent.get_mut(&(switch.to_string(), seq.0))
                {
                    let kinds = ["loop", "black_hole", "inconsistent", "intent"];
                    match self.rng.random_ratio(3, 4) {
                        true => change["expect"] = kinds.map(|it| json!({"kind": it})).into(),
                        false => change["ops"] = json!([]),
                    }
                    self.send(&mut stream, change.clone());
                }
            }
        }
        stream.close().await
    }

    pub(super) async fn gate_atomically(mut self, switches: [Switch; 2]) -> Result<(), Error> {
        let mut authors = self.authors(&switches);
        while self.rest(5..40).await {
            let mut seqs = [authors[0].1, authors[1].1];
            let mut draw = |rng: &mut dyn RngCore| {
                let side = rng.random_range(0..2);
                seqs[side] += 1;
                match rng.random_ratio(1, 3) {
                    true => authors[side].0.detour(seqs[side]),
                    false => authors[side].0.change(seqs[side]),
                }
            };
            let changes = (0..self.rng.random_range(2..5)).map(|_| draw(&mut self.rng)).collect();
            let way = Way::Changes { mode: Mode::Gated, atomic: true, deadline: false };
            let (id, lines) = self.begin(way, changes);
            let has_key = id % 2 == 1;
            let call = Call::Step(has_key.then(|| Key::new(&format!("request {id}"))), lines);
            let verdicts = call.make(&self.client).await?;
            let is_recorded = verdicts[0].recorded == Some(true);
            self.note_verdicts(Event::Answered, id, verdicts);
            if is_recorded {
                [authors[0].1, authors[1].1] = seqs;
            }
            // Any other would be a new attempt, which may pass.
            if is_recorded || has_key {
                self.leave_for_copying(id, call);
            }
        }
        Ok(())
    }

    pub(super) async fn dry_run(mut self) -> Result<(), Error> {
        let mut authors = self.authors(&Switch::fabric().collect::<Vec<_>>());
        while self.rest(5..50).await {
            let mut draw = |rng: &mut dyn RngCore| {
                let (author, seq) = authors.choose_mut(rng).expect("there are switches");
                *seq += 1;
                author.change(*seq)
            };
            let changes = (0..self.rng.random_range(1..6)).map(|_| draw(&mut self.rng)).collect();
            let atomic = self.rng.random_ratio(1, 3);
            self.propose(Mode::DryRun, atomic, changes).await?;
        }
        Ok(())
    }

    pub(super) async fn propose(
        &self,
        mode: Mode,
        atomic: bool,
        changes: Vec<Value>,
    ) -> Result<Vec<Verdict>, Error> {
        let (id, lines) = self.begin(Way::Changes { mode, atomic, deadline: false }, changes);
        let lines: Vec<_> = (0..).zip(lines.into_iter().map(Into::into)).collect();
        let proposal = Proposal { dry_run: mode == Mode::DryRun, atomic, ..Proposal::default() };
        let answers = self.client.propose(proposal, &lines).await?;
        for (index, verdict) in &answers {
            self.stage.note(Event::Answered(id, *index as usize, verdict.clone().into()));
        }
        Ok(answers.into_iter().map(|(_, verdict)| verdict).collect())
    }
}
