//! Sends a workload to a cluster: its base, and then its changes, open loop.

use super::generate::json_lines;
use crate::output::progress;
use anyhow::{Context, ensure};
use bytes::Bytes;
use hopcheck_client::replay::{RecordedSeqs, Replay, ReplayOptions, Trace};
use hopcheck_client::{Client, Target};
use hopcheck_model::input::Input;
use hopcheck_model::json::Json;
use hopcheck_model::{Kind, Network, Outcome, Position, Verdict};
use hopcheck_workload::{Event, Label, Workload};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use std::io::Write;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// From when the last switch is connected until the first change.
const HEAD_START: Duration = Duration::from_millis(300);
/// Lets the next batch of the base be made while one is sent.
const PARTS_AHEAD: usize = 128;
const TICK: Duration = Duration::from_millis(200);

/// Loads the base as it is made, and returns the number of rules.
pub async fn load(client: &Client, workload: &Workload) -> anyhow::Result<u64> {
    let (reader, mut writer) = std::io::pipe()?;
    let workload = workload.clone();
    let (made, texts) = mpsc::sync_channel(PARTS_AHEAD);
    let bar = progress::bar("loading the base", workload.base_parts() as u64);
    std::thread::spawn(move || {
        let network = workload.network();
        let text = |lines: Vec<_>| json_lines(lines.iter().map(|it| Json(network, it)));
        workload.map_base(text).try_for_each(|text| made.send(text))
    });
    let making = std::thread::spawn(move || {
        bar.wrap_iter(texts.into_iter()).try_for_each(|text| writer.write_all(&text))
    });
    let rules = load_text(client, Input::new("the base", reader)?).await?;
    making.join().expect("a panic ends the process")?;
    Ok(rules)
}

/// Returns the number of rules.
pub async fn load_text(client: &Client, base: Input) -> anyhow::Result<u64> {
    let report = |bad: hopcheck_client::BadLine| eprintln!("line {}: {}", bad.line, bad.reason);
    let loaded = client.load(base, report).await?;
    ensure!(loaded.bad_lines == 0, "the cluster refused part of the base");
    Ok(loaded.operations)
}

/// What came back for one change. The default stands for nothing at all.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub result: Outcome,
    /// Its own, if it was recorded.
    pub position: Option<Position>,
    /// The cut that it was judged on top of, if the gate turned it down.
    pub judged_on: Option<Position>,
    pub acked_us: Option<u64>,
    pub answered_us: Option<u64>,
    /// Whether its report was too old for the past to be judged again.
    pub unchecked: bool,
    pub is_gated: bool,
    /// Left out of plain safe ones, which are nearly all.
    pub verdict: Option<Box<Verdict>>,
    /// What the gate said before the change was sent again.
    pub turned_down: Option<Box<Answer>>,
}

impl Answer {
    pub fn kinds(&self) -> Vec<Kind> {
        self.verdict.as_deref().map(Verdict::kinds).unwrap_or_default()
    }

    /// Whether it has a result and kinds that the event's label allows.
    pub fn agrees_with(&self, event: &Event, label: Label) -> bool {
        let kinds = self.kinds();
        let result = if kinds.is_empty() { Outcome::Safe } else { Outcome::Unsafe };
        let is_meant = label.is_settled() && !event.change.expect.is_empty();
        let must_be_expected = |it: &Verdict| {
            (is_meant || it.recorded == Some(true)) && !it.expected && !kinds.is_empty()
        };
        self.result == result
            && label.allows(&kinds)
            && !self.verdict.as_deref().is_some_and(must_be_expected)
    }

    /// Whether the gate found other kinds when it turned the change down.
    pub fn has_wavered(&self) -> bool {
        self.turned_down.as_ref().is_some_and(|first| first.kinds() != self.kinds())
    }

    /// Whether it is all that can be said. Where a rule can't be modelled, `unknown` is.
    pub fn is_decided(&self) -> bool {
        let reason = self.verdict.as_ref().and_then(|verdict| verdict.reason.as_deref());
        matches!(self.result, Outcome::Safe | Outcome::Unsafe) || reason == Some("unmodelled")
    }
}

/// The events' labels, in the order in which they were judged.
pub fn labels(events: &[Event], answers: &[Answer]) -> Vec<Label> {
    hopcheck_workload::labels(events, |index| answers[index].position.map(|it| it.0))
}

impl From<Verdict> for Answer {
    fn from(verdict: Verdict) -> Answer {
        let Verdict { result, mut position, acked_us, answered_us, unchecked, .. } = verdict;
        // A wait counts to the real verdict, which takes this one's place.
        if verdict.is_owed() {
            return Answer { acked_us, position, ..Answer::default() };
        }
        let is_gated = verdict.recorded.is_some();
        let judged_on = position.take_if(|_| verdict.recorded == Some(false));
        let verdict = (result != Outcome::Safe).then(|| Box::new(verdict));
        Answer {
            result,
            position,
            judged_on,
            acked_us,
            answered_us,
            unchecked,
            is_gated,
            verdict,
            turned_down: None,
        }
    }
}

/// The answers to the events, in their order, from the verdicts that `replay --json` printed.
pub fn read_answers(
    path: &std::path::Path,
    network: &Network,
    events: &[Event],
) -> anyhow::Result<Vec<Answer>> {
    let ids = events.iter().map(|event| (event.change.switch, event.change.seq));
    let indexes: foldhash::HashMap<_, usize> = ids.zip(0..).collect();
    let mut answers = vec![Answer::default(); events.len()];
    for line in Input::open(path)? {
        let line = line?;
        let place = || hopcheck_model::json::place(&path.display().to_string(), line.number);
        let verdict: Verdict = serde_json::from_slice(&line.bytes).with_context(place)?;
        let id = verdict.switch.as_ref().and_then(|name| network.switch_id(name)).zip(verdict.seq);
        let index = id.and_then(|id| indexes.get(&id));
        answers[*index.with_context(|| format!("{}: the wave has no such change", place()))?] =
            verdict.into();
    }
    Ok(answers)
}

/// What happens in a replay, for whoever wants to act on it or show it.
pub enum Moment {
    /// The first change is due at this instant.
    Start(Instant),
    /// A verdict other than `safe`.
    Alarm(Box<Verdict>),
}

enum Note {
    Connected { service_time_us: i64, at: Instant },
    Alarm(Box<Verdict>),
}

pub struct Driver {
    pub target: Target,
    pub options: ReplayOptions,
    /// The switches are dealt among this many threads.
    pub threads: usize,
    /// How long to wait for answers after the last change.
    pub patience: Duration,
    /// When the switches neither send nor read, from the first change on.
    pub halts: Vec<Range<Duration>>,
}

impl Driver {
    /// Returns the answers, in the order of the events.
    pub fn replay(
        &self,
        network: &Network,
        events: &[Event],
        mut observe: impl FnMut(Moment) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Answer>> {
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        // Where that is refused, the first connection too many says so.
        _ = setrlimit(Resource::RLIMIT_NOFILE, most_files.min(1 << 20), most_files);
        let span_us = events.last().and_then(|event| event.change.at_us).unwrap_or_default();
        let limit = HEAD_START + Duration::from_micros(span_us) + self.patience;
        let (start, started) = watch::channel(None);
        let (tell, notes) = mpsc::channel();
        let recorded = &RecordedSeqs::default();
        let shares = std::thread::scope(|scope| {
            let spawn = move |share| {
                let (tell, started) = (tell.clone(), started.clone());
                scope.spawn(move || {
                    let trace = self.trace(network, events, share)?;
                    let runtime =
                        tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                    runtime.block_on(self.replay_share(
                        trace,
                        recorded.clone(),
                        limit,
                        &tell,
                        started,
                    ))
                })
            };
            let threads: Vec<_> = (0..self.threads).map(spawn).collect();
            let has_failed = || threads.iter().any(|thread| thread.is_finished());
            let followed = self.follow(notes, start, span_us, has_failed, &mut observe);
            let joined = threads.into_iter().map(|it| it.join().expect("a panic ends the process"));
            joined.collect::<anyhow::Result<Vec<_>>>().and_then(|shares| followed.map(|()| shares))
        })?;
        let mut answers = vec![Answer::default(); events.len()];
        for (index, answer) in shares.into_iter().flatten() {
            answers[index] = answer;
        }
        Ok(answers)
    }

    /// Gives the start once all have connected, and passes on what they tell until all have ended.
    fn follow(
        &self,
        notes: mpsc::Receiver<Note>,
        start: watch::Sender<Option<i64>>,
        span_us: u64,
        has_failed: impl Fn() -> bool,
        observe: &mut impl FnMut(Moment) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut connected, mut started) = (0, None::<Instant>);
        let bar = progress::bar("replaying, in seconds", span_us.div_ceil(1_000_000));
        loop {
            match notes.recv_timeout(TICK) {
                Ok(Note::Connected { service_time_us, at }) => {
                    connected += 1;
                    if connected == self.threads {
                        start.send_replace(Some(service_time_us + HEAD_START.as_micros() as i64));
                        observe(Moment::Start(*started.insert(at + HEAD_START)))?;
                    }
                }
                Ok(Note::Alarm(verdict)) => bar.suspend(|| observe(Moment::Alarm(verdict)))?,
                Err(RecvTimeoutError::Timeout) if started.is_some() || !has_failed() => {}
                Err(_) => return Ok(()),
            }
            bar.set_position(started.map_or(0, |start| start.elapsed().as_secs()));
        }
    }

    fn trace(&self, network: &Network, events: &[Event], share: usize) -> anyhow::Result<Trace> {
        let mut trace = Trace::default();
        for (id, event) in (0..).zip(events) {
            if event.change.switch.index() % self.threads == share {
                trace.push(id, line(network, event))?;
            }
        }
        Ok(trace)
    }

    async fn replay_share(
        &self,
        trace: Trace,
        recorded: RecordedSeqs,
        limit: Duration,
        tell: &Sender<Note>,
        mut started: watch::Receiver<Option<i64>>,
    ) -> anyhow::Result<Vec<(usize, Answer)>> {
        let mut answers = Vec::<(usize, Answer)>::with_capacity(trace.len());
        let client = Client::new(&self.target);
        let replay = Replay::connect(&client, trace, self.options).await?.sharing(recorded);
        // A note is lost only if the listener has failed, and its error is the one to report.
        _ = tell.send(Note::Connected {
            service_time_us: replay.service_time_us(),
            at: Instant::now(),
        });
        let Ok(Some(start_us)) = started.wait_for(Option::is_some).await.map(|start| *start) else {
            return Ok(answers);
        };
        let ahead_us = (start_us - replay.service_time_us()).max(0) as u64;
        let (start, halts) = (Instant::now() + Duration::from_micros(ahead_us), self.halts.clone());
        tokio::spawn(async move {
            for halt in halts {
                tokio::time::sleep_until((start + halt.start).into()).await;
                // The runtime has one thread, so this stops every connection of the share.
                std::thread::sleep((start + halt.end).saturating_duration_since(Instant::now()));
            }
        });
        let running = replay.run(start_us, |id, verdict| {
            let earlier = answers.pop_if(|it| it.0 == id as usize).map(|it| it.1.into());
            let turned_down = earlier.filter(|_| !verdict.settles);
            let answer = Answer { turned_down, ..verdict.into() };
            answer.verdict.clone().map(|verdict| tell.send(Note::Alarm(verdict)));
            answers.push((id as usize, answer));
            Ok(())
        });
        // What is still unanswered at the limit counts as an endless wait.
        let ended = tokio::time::timeout(limit, running).await;
        ended.unwrap_or(Ok(())).context("the replay failed")?;
        Ok(answers)
    }
}

pub fn line(network: &Network, event: &Event) -> Bytes {
    Json(network, &event.change).to_string().into_bytes().into_boxed_slice().into()
}
