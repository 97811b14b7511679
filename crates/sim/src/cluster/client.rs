//! A client that reports for a few switches, and the gateway process that it talks to.
//!
//! The client sends changes early, late and twice, and moves to another gateway when one is silent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hopcheck_api::{Change, Progress, SubmitRequest, SubmitResponse};
use hopcheck_gateway::InProcess;
use hopcheck_gateway::core::{Mode, Sendings, Settings};
use hopcheck_net::{Access, Config, Frame, Link, Transport};
use prost::Message;
use serde_json::json;
use tokio::time::{Instant, interval};

use super::record::{Key, Sent};
use super::{CLIENTS, ClusterRun, GATEWAYS, workload};
use crate::world::Environment;

const SILENCE: Duration = Duration::from_millis(1200);
/// Names the links whose changes go through the gate.
const GATED: &str = "if-safe";
/// It is asked for at the gate too, where it must make no difference.
const RELEASE_US: u64 = 20_000;
const MOST_UNANSWERED: usize = 60;

/// The real gateway, with the public API's messages carried on simulated links in place of gRPC.
pub async fn gateway(config: Config, environment: Environment) -> Result<()> {
    let gateway = InProcess::start(Transport::new(&config, &environment.name)?, &config);
    let mut links = environment.network.listen(&environment.name);
    while let Some(link) = links.recv().await {
        let mode = if link.service == GATED { Mode::IfSafe } else { Mode::Record };
        let (mut sender, receiver) = link.split();
        let requests = stream::unfold(receiver, async |mut receiver| {
            let frame = receiver.recv_frame().await.map_err(|_| tonic::Status::cancelled("gone"));
            let decode =
                |frame: Frame| SubmitRequest::decode(frame.bytes().clone()).expect("a request");
            Some((frame.map(decode), receiver))
        });
        let caller = Arc::new(Access::Admin.into());
        let settings = Settings {
            is_keyed: true,
            mode,
            caller,
            attempt: Default::default(),
            sending: Sendings::Given(1),
            deadline_us: None,
            will_confirm: false,
            acks: true,
            is_in_hand: false,
            release_us: Some(RELEASE_US),
        };
        let mut responses = gateway.submit(settings, requests.boxed()).boxed();
        tokio::spawn(async move {
            while let Some(Ok(response)) = responses.next().await {
                sender.feed_frame(&frame(&response));
                if sender.flush().await.is_err() {
                    return;
                }
            }
        });
    }
    Ok(())
}

fn frame(message: &impl Message) -> Frame {
    Bytes::from(message.encode_to_vec()).into()
}

pub struct Client {
    run: ClusterRun,
    environment: Environment,
    /// The last `seq` made for each of its switches.
    seqs: BTreeMap<u64, u64>,
    /// Lines without a verdict, by id.
    unanswered: BTreeMap<u64, Key>,
    /// Those of them that have been answered `owed` on this link.
    owed: BTreeSet<u64>,
    /// Those of them that have not been sent on this link.
    unsent: BTreeSet<u64>,
    is_gated: bool,
    last_id: u64,
    resent_through: u64,
}

impl Client {
    pub async fn run(run: ClusterRun, environment: Environment, number: u64) -> Result<()> {
        let own = (0..workload::SWITCHES).filter(|switch| switch % CLIENTS == number);
        let seqs = own.map(|switch| (switch, 0)).collect();
        let (unanswered, owed, unsent) = Default::default();
        let is_gated = run.has_gate && number == 0;
        let mut client = Self {
            run,
            environment,
            seqs,
            unanswered,
            owed,
            unsent,
            is_gated,
            last_id: 0,
            resent_through: 0,
        };
        loop {
            let Environment { name, dice, network, .. } = client.environment.clone();
            dice.sleep_ms(5, 50).await;
            let is_loaded = client.run.record.lock().is_loaded;
            if is_loaded
                && let Ok(link) = network
                    .connect(&name, dice.pick(&GATEWAYS), if is_gated { GATED } else { "" })
                    .await
            {
                client.call(link).await?;
            }
        }
    }

    /// Ends well when the link does. An error is a broken promise.
    async fn call(&mut self, mut link: Link) -> Result<()> {
        self.unsent = self.unanswered.keys().copied().collect();
        self.resent_through = self.last_id;
        self.owed.clear();
        let (mut ticks, mut heard_at) = (interval(Duration::from_millis(10)), Instant::now());
        loop {
            tokio::select! {
                received = link.receiver.recv_frame() => {
                    let Ok(received) = received else { return Ok(()) };
                    heard_at = Instant::now();
                    self.handle(SubmitResponse::decode(received.bytes().clone())?)?;
                }
                _ = ticks.tick() => {
                    if self.unanswered.is_empty() {
                        heard_at = Instant::now();
                    }
                    link.sender.feed_frame(&frame(&self.next_request()));
                    let flushing = tokio::time::timeout(SILENCE, link.sender.flush());
                    if heard_at.elapsed() > SILENCE || !matches!(flushing.await, Ok(Ok(()))) {
                        return Ok(());
                    }
                }
            }
        }
    }

    fn next_request(&mut self) -> SubmitRequest {
        let dice = self.environment.dice.clone();
        let switch = dice.pick(&self.seqs.keys().copied().collect::<Vec<_>>());
        let is_open = !self.run.record.lock().is_closed && self.unanswered.len() < MOST_UNANSWERED;
        if self.is_gated {
            // One at a time, since a change that is turned down leaves its `seq` to the next.
            if is_open && self.unanswered.values().all(|key| key.0 != switch) {
                self.make(switch);
            }
        } else if is_open && dice.percent(25) {
            let is_flood = self.run.is_overloaded && dice.percent(10);
            let burst = if is_flood {
                50
            } else if dice.percent(5) {
                10
            } else {
                1
            };
            (0..burst).for_each(|_| self.make(switch));
        } else if is_open && dice.percent(4) {
            let key = (switch, dice.within(0, self.seqs[&switch]));
            if self.run.record.lock().sent.get(&key).is_some_and(|sent| !sent.verdicts.is_empty()) {
                self.queue(key);
            }
        }

        // Holding a new line back makes those after it arrive early. Old ones go again in order.
        let is_due = |id: &u64| *id <= self.resent_through || dice.percent(90);
        let ids: Vec<_> = self.unsent.extract_if(.., is_due).collect();
        let record = self.run.record.lock();
        let line = |id| Change { id, json: record.sent[&self.unanswered[&id]].json.clone().into() };
        let reports = self.seqs.iter().filter(|_| self.is_timed()).map(|(switch, seq)| Progress {
            switch: workload::name(*switch),
            time_us: self.environment.network.unix_us() as i64,
            seq: *seq,
            sign_off: false,
            ..Progress::default()
        });
        let (changes, progress) = (ids.into_iter().map(line).collect(), reports.collect());
        SubmitRequest { changes, progress, ..SubmitRequest::default() }
    }

    fn make(&mut self, switch: u64) {
        let dice = &self.environment.dice;
        let seq = *self.seqs.entry(switch).and_modify(|seq| *seq += 1).or_default();
        let ops = workload::ops(dice, switch, self.run.has_tunnels);
        let mut line = json!({"switch": workload::name(switch), "seq": seq, "ops": ops});
        let mut record = self.run.record.lock();
        let other = dice.within(0, workload::SWITCHES - 1);
        let latest = record
            .sent
            .range((other, 0)..(other + 1, 0))
            .rev()
            .find(|(_, sent)| !sent.is_gated || sent.position.is_some());
        let chance = if self.run.is_overloaded { 100 } else { 10 };
        if let Some(((_, seq), _)) = latest.filter(|_| other != switch && dice.percent(chance)) {
            line["after"] = json!({workload::name(other): seq});
        }
        if self.is_timed() {
            line["time_us"] = (self.environment.network.unix_us() + 1).into();
        }
        let (json, floor) = (line.to_string(), record.last_position);
        record.sent.insert(
            (switch, seq),
            Sent {
                json,
                floor,
                is_gated: self.is_gated,
                position: None,
                was_owed: false,
                verdicts: Vec::new(),
            },
        );
        drop(record);
        self.queue((switch, seq));
    }

    fn is_timed(&self) -> bool {
        self.run.is_timed && !self.is_gated
    }

    fn queue(&mut self, key: Key) {
        self.last_id += 1;
        self.unanswered.insert(self.last_id, key);
        self.unsent.insert(self.last_id);
    }

    fn handle(&mut self, response: SubmitResponse) -> Result<()> {
        let mut record = self.run.record.lock();
        record.crowds += u64::from(response.holds.len() > super::HELD_CHANGES.get());
        for ack in response.acks {
            let key =
                self.unanswered.get(&ack.id).context("an acknowledgement after the verdict")?;
            record.acknowledge(*key, hopcheck_model::Position(ack.position))?;
        }
        for encoded in response.verdicts {
            let key = self.unanswered.remove(&encoded.id).context("two verdicts for one line")?;
            let verdict = encoded.decode_verdict()?;
            ensure!(self.owed.remove(&encoded.id) == verdict.settles, "{key:?} got {verdict:?}");
            if verdict.recorded == Some(false) {
                self.seqs.insert(key.0, key.1 - 1);
                record.turn_down(key, verdict)?;
                continue;
            }
            record.acknowledge(key, verdict.position.with_context(|| format!("{verdict:?}"))?)?;
            let earlier = record.sent.get(&(key.0, key.1 - 1));
            let is_in_order = earlier.is_none_or(|sent| sent.was_owed || !sent.verdicts.is_empty());
            ensure!(is_in_order, "the verdict of {key:?} came before that of the change before it");
            let sent = record.sent.get_mut(&key).expect("it was sent");
            if verdict.is_owed() {
                ensure!(!self.is_gated && !verdict.settles, "{key:?} got {verdict:?}");
                sent.was_owed = true;
                self.owed.insert(encoded.id);
                self.unanswered.insert(encoded.id, key);
            } else {
                sent.verdicts.push(verdict);
            }
        }
        Ok(())
    }
}
