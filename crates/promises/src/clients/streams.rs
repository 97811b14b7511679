//! Clients that report changes without waiting for each verdict.

use super::{Actor, HELD_CHANGES, Stage, Stream};
use crate::incident::Incident;
use crate::record::{Event, Mode, Way};
use crate::world::{Author, Mix, Switch};
use hopcheck_client::Error;
use rand::prelude::*;
use serde_json::{Value, json};

/// A client pauses while this many of its lines are unanswered.
const WINDOW: usize = 200;
const SHORT_DEADLINE_MS: u64 = 15;

impl Actor<'_> {
    pub(super) async fn stream_in_order(
        mut self,
        switches: &[Switch],
        is_hurried: bool,
    ) -> Result<(), Error> {
        let mut stream = self.open(Mode::Plain, is_hurried.then_some(SHORT_DEADLINE_MS));
        let mut authors = self.authors(switches);
        while self.rest(2..25).await {
            if is_hurried && self.stage.is_wanting.get() {
                self.rest(500..1000).await;
            }
            let burst = if self.rng.random_ratio(1, 60) { 60 } else { 1 };
            for _ in 0..burst * self.stage.haste {
                let change = self.next_change(&mut authors);
                self.send(&mut stream, change);
            }
            self.mend_clashes(&mut stream, &mut authors);
            stream.until_unanswered(WINDOW * self.stage.haste).await?;
        }
        stream.close().await
    }

    /// Also sends malformed lines, resyncs that skip numbers, and floods.
    pub(super) async fn stream_out_of_order(mut self, switches: &[Switch]) -> Result<(), Error> {
        let mut stream = self.open(Mode::Plain, None);
        let mut authors = self.authors(switches);
        let mut rounds = 0_u32;
        while self.rest(20..80).await {
            rounds += 1;
            if rounds % 1000 == 20 {
                self.flood(&mut stream, &mut authors[0]).await?;
            }
            let mut changes: Vec<Value> = (0..5).map(|_| self.next_change(&mut authors)).collect();
            if self.rng.random_ratio(1, 5) {
                let mut malformed = changes[0].clone();
                malformed["ops"] = json!([{"op": "delete_route", "dst": "10.0.0.0/33"}]);
                self.send(&mut stream, malformed);
            }
            changes.shuffle(&mut self.rng);
            for change in changes {
                self.send(&mut stream, change);
                self.rest(0..4).await;
            }
            if self.rng.random_ratio(1, 8) {
                let which = self.rng.random_range(0..authors.len());
                self.resync(&mut stream, &mut authors[which]).await;
            }
            self.mend_clashes(&mut stream, &mut authors);
            stream.until_unanswered(WINDOW).await?;
        }
        stream.close().await
    }

    /// Sends more early changes than a gateway holds, and what they wait for only once it has
    /// stopped reading.
    async fn flood(
        &mut self,
        stream: &mut Stream,
        (author, seq): &mut (Author, u64),
    ) -> Result<(), Error> {
        let last = *seq + HELD_CHANGES as u64 / 3;
        for early in (*seq + 1..=last).rev() {
            if early <= *seq + 2 {
                self.rest(100..200).await;
            }
            self.send(stream, json!({"switch": author.switch.name(), "seq": early, "ops": []}));
        }
        *seq = last;
        stream.until_unanswered(0).await
    }

    /// Skips two numbers, of which one is held by then and the other comes afterwards.
    async fn resync(&mut self, stream: &mut Stream, (author, seq): &mut (Author, u64)) {
        self.send(stream, author.change(*seq + 2));
        self.rest(0..10).await;
        self.send(stream, resync_of(author.switch, self.stage.mix, *seq + 3));
        self.send(stream, author.change(*seq + 1));
        *seq += 3;
    }

    /// Without this, the gate would be closed for good after the first repeat with other operations.
    fn mend_clashes(&mut self, stream: &mut Stream, authors: &mut [(Author, u64)]) {
        for (author, seq) in authors {
            if self.stage.clashed.borrow_mut().remove(&author.switch.name()) {
                *seq += 1;
                self.send(stream, resync_of(author.switch, self.stage.mix, *seq));
            }
        }
    }

    /// Sends others' lines again: recorded ones, as they were or with other operations, and
    /// ones that are still on their way.
    pub(super) async fn repeat(mut self) -> Result<(), Error> {
        let mut stream = self.open(Mode::Plain, None);
        while self.rest(5..30).await {
            if let Some(change) = self.line_to_repeat() {
                self.send(&mut stream, change);
            }
            stream.until_unanswered(WINDOW).await?;
        }
        stream.close().await
    }

    fn line_to_repeat(&mut self) -> Option<Value> {
        let record = self.stage.notes.record.lock();
        let reach = *[10, 300, usize::MAX].choose(&mut self.rng)?;
        let back = self.rng.random_range(0..=reach.min(record.events.len()));
        let read = |id, index: usize| record.request(id).lines[index].parse::<Value>().ok();
        record.iter().rev().skip(back).find_map(|(id, event)| match event {
            Event::Sent(it) if ["orderly", "disorderly"].contains(&&*it.client) => read(id, 0),
            Event::Answered(id, index, verdict)
                if matches!(record.request(*id).way, Way::Changes { .. })
                    && verdict.position.is_some()
                    && (verdict.is_final() || verdict.is_owed())
                    && !verdict.leaves_gap() =>
            {
                let mut change = read(*id, *index)?;
                change["seq"] = json!(verdict.seq);
                // A time would make this client a source for the switch.
                change.as_object_mut()?.remove("time_us");
                if self.rng.random_ratio(1, 4) && change["switch"].as_str()?.starts_with("spine") {
                    change["ops"].as_array_mut()?.push(json!({"op": "delete_group", "id": "x"}));
                    self.stage.clashed.borrow_mut().insert(change["switch"].as_str()?.into());
                }
                Some(change)
            }
            _ => None,
        })
    }

    pub(super) async fn cause_incidents(mut self) -> Result<(), Error> {
        while self.rest(1000..4000).await {
            self.stage.incident.set(Some(Incident::draw(&mut self.rng)));
            self.stage.note(Event::Hurt("an incident in the fabric".into(), String::new()));
            self.rest(200..2500).await;
            self.stage.incident.set(None);
        }
        Ok(())
    }

    /// Each with its last `seq`.
    pub(super) fn authors(&mut self, switches: &[Switch]) -> Vec<(Author, u64)> {
        let Stage { mix, incident, .. } = self.stage;
        switches
            .iter()
            .map(|&it| (Author::new(it, *mix, incident.clone(), &mut self.rng), 0))
            .collect()
    }

    /// `after` names only changes that were drawn earlier, so it makes no cycle.
    fn next_change(&mut self, authors: &mut [(Author, u64)]) -> Value {
        let (author, seq) = authors.choose_mut(&mut self.rng).expect("a client has a switch");
        *seq += 1;
        let mut change = author.change(*seq);
        let mut promised = self.stage.promised.borrow_mut();
        if self.rng.random_ratio(1, 10)
            && let Some((switch, seq)) = promised.iter().choose(&mut self.rng)
        {
            change["after"] = json!({switch: seq});
        }
        promised.insert(author.switch.name(), *seq);
        change
    }
}

fn resync_of(switch: Switch, mix: Mix, seq: u64) -> Value {
    let ops = [vec![json!({"op": "clear"})], switch.tables(mix)].concat();
    json!({"switch": switch.name(), "seq": seq, "resync": true, "ops": ops})
}
