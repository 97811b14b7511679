//! A batch whose updates succeed or fail one by one, and which a switch may take in any order.
//!
//! Each update is a change of its own, and is forwarded once it is clear. So no two that overlap are ever
//! in the same `Write`. One that is turned down is gated again if others have been installed since.

use bytes::Bytes;
use foldhash::HashSet;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use hopcheck_model::{Op, Seq};
use tonic::{Code, Status};

use super::enforce::{Stop, TRIES, WRITE_WITHIN, pause_after};
use super::observe::applied;
use super::{Caller, PATIENCE, Turn};
use crate::grpc::{decode, encode};
use crate::mirror::{EntryWrite, Mirror, WriteSort};
use crate::p4::{Update, UpdateKind, UpdateStatus, WriteRequest};

/// A switch has [`WRITE_WITHIN`] for so many.
const UPDATES_A_ROUND: usize = 1000;

pub struct Parsed {
    kind: UpdateKind,
    pub write: Option<EntryWrite>,
}

struct Batch<'a> {
    caller: &'a Caller,
    request: &'a WriteRequest,
    updates: &'a [Parsed],
    fates: Vec<Fate>,
}

/// What has become of an update so far.
#[derive(Clone)]
enum Fate {
    Answered(UpdateStatus),
    /// The switch has failed the whole `Write` that it was in.
    Failed(Status),
    Stopped(Stop),
}

/// An update that may be forwarded once it is clear.
struct Passed {
    index: usize,
    /// `None` if it alters no rule.
    seq: Option<Seq>,
    inverse: Vec<Op>,
}

impl Parsed {
    pub fn new(encoded: &Bytes) -> Result<Self, Status> {
        let update: Update = decode(encoded)?;
        Ok(Self { kind: update.kind(), write: EntryWrite::of(update) })
    }

    /// What the switch would refuse it for, although hopcheck's operations wouldn't.
    pub fn problem(&self, mirror: &Mirror) -> Option<UpdateStatus> {
        let key = &self.write.as_ref()?.key;
        let (code, problem) = match (self.kind, mirror.has(key) || key.is_default) {
            _ if mirror.pipeline.profiles.contains(&key.table) => return None,
            _ if !mirror.pipeline.tables.contains_key(&key.table) => {
                (Code::NotFound, "no such table")
            }
            (UpdateKind::Unspecified, _) => (Code::InvalidArgument, "the update has no type"),
            (UpdateKind::Insert, true) => (Code::AlreadyExists, "the entry exists"),
            (UpdateKind::Modify | UpdateKind::Delete, false) => (Code::NotFound, "no such entry"),
            _ => return None,
        };
        Some(UpdateStatus::new(code, problem))
    }
}

/// How many of the first updates mean the same whichever of them the switch applies. It is at least one.
pub fn independent_run<'a>(mirror: &Mirror, updates: impl Iterator<Item = &'a Parsed>) -> usize {
    let (mut keys, mut routes, mut shared) = (HashSet::default(), HashSet::default(), None);
    let joins = |update: &&'a Parsed| {
        update.write.as_ref().is_none_or(|EntryWrite { key, .. }| {
            let sort = mirror.sort_of(key);
            shared.replace(sort).is_none_or(|it| it == sort && it != WriteSort::Other)
                && keys.insert(key)
                // Entries of several tables can make up one route.
                && mirror.route_of(key).is_none_or(|it| routes.insert(it))
        })
    };
    updates.take_while(joins).count()
}

impl Turn<'_> {
    pub(super) async fn write_each(
        &mut self,
        caller: &Caller,
        request: &WriteRequest,
        updates: &[Parsed],
    ) -> Result<Bytes, Status> {
        let untried =
            Stop::Overtaken("hopcheck: the switch's answer to an earlier update was lost".into());
        let mut batch =
            Batch { caller, request, updates, fates: vec![Fate::Stopped(untried); updates.len()] };
        for tries in 1..=TRIES {
            let open = batch.stopped_by(|it| !matches!(it, Stop::Refused(_)));
            let mut rest = &open[..];
            while !rest.is_empty() {
                match self.round(&mut batch, rest).await {
                    Ok(count) => rest = &rest[count..],
                    Err(stop) => {
                        rest.iter().for_each(|&index| batch.stop(index, stop.clone()));
                        return self.finish(batch).await;
                    }
                }
            }
            if !batch.stopped_by(|it| matches!(it, Stop::Overtaken(_))).is_empty() {
                pause_after(tries).await;
            } else if !open.iter().any(|&index| batch.is_installed(index)) {
                break;
            }
        }
        self.finish(batch).await
    }

    /// Deals with some of the first of these updates, and says how many.
    async fn round(&mut self, batch: &mut Batch<'_>, open: &[usize]) -> Result<usize, Stop> {
        self.prepare().await?;
        let first = open.iter().take(UPDATES_A_ROUND).map(|&index| &batch.updates[index]);
        let count = independent_run(self.mirror(), first);
        let mut gated = Vec::new();
        for &index in &open[..count] {
            let update = &batch.updates[index];
            if let Some(problem) = update.problem(self.mirror()) {
                batch.fates[index] = Fate::Answered(problem);
                continue;
            }
            let [ops, inverse] = self.mirror().preview(Vec::from_iter(update.write.clone()));
            gated.push((Passed { index, seq: None, inverse }, self.gate(batch.caller, &ops)));
        }
        let (waits, mut interruption) = (FuturesUnordered::new(), None);
        for (mut update, verdict) in gated {
            let decision = match verdict {
                // One deadline is enough. Those that have come meanwhile still count.
                Some(late) if interruption.is_some() && late.is_empty() => continue,
                verdict => OptionFuture::from(verdict.map(|it| self.decision(it))).await,
            };
            match decision.transpose() {
                Ok(_) if interruption.is_some() => {}
                Ok(seq) => {
                    update.seq = seq;
                    let wait = OptionFuture::from(seq.map(|it| self.switch.record.wait(it)));
                    waits.push(async { (update, wait.await.map_or(Ok(()), Stop::unless_clear)) });
                }
                Err(stop) => {
                    if self.known.mirror.is_none() {
                        interruption.get_or_insert(stop.clone());
                    }
                    batch.stop(update.index, stop);
                }
            }
        }
        if let Some(stop) = interruption {
            return Err(stop);
        }
        let mut waits = waits.ready_chunks(UPDATES_A_ROUND);
        while self.known.mirror.is_some()
            && let Some(ended) = self.unless_cut_off(waits.next()).await?
        {
            let mut clear = Vec::new();
            for (update, waited) in ended {
                if let (Err(stop), Some(seq)) = (waited, update.seq) {
                    self.undo(seq, &update.inverse);
                    batch.stop(update.index, stop);
                } else {
                    clear.push(update);
                }
            }
            self.install(batch, clear).await;
        }
        Ok(count)
    }

    async fn install(&mut self, batch: &mut Batch<'_>, mut clear: Vec<Passed>) {
        clear.sort_by_key(|it| it.index);
        let indexes = Vec::from_iter(clear.iter().map(|it| it.index));
        let Some(part) = batch.part(&indexes) else { return };
        let answer = self.switch.forward(batch.caller, encode(&part), WRITE_WITHIN).await;
        batch.note_answer(&indexes, &answer);
        let Some(writes) = applied(&part, &answer) else { return self.lose_track() };
        self.mirror().apply(writes);
        for Passed { index, seq, inverse } in clear {
            match seq {
                Some(seq) if batch.is_installed(index) => self.switch.record.confirm(seq),
                Some(seq) => self.undo(seq, &inverse),
                None => {}
            }
        }
    }

    async fn finish(&mut self, mut batch: Batch<'_>) -> Result<Bytes, Status> {
        let unjudged = batch.stopped_by(|it| self.forwards(it));
        if let Some(part) = batch.part(&unjudged) {
            let (_unreported, sent_at) = (self.switch.record.lapse(), std::time::Instant::now());
            let answer = self.switch.forward(batch.caller, encode(&part), PATIENCE).await;
            batch.note_answer(&unjudged, &answer);
            self.report(batch.caller, sent_at, applied(&part, &answer));
        }
        batch.answer()
    }
}

impl Batch<'_> {
    fn stopped_by(&self, counts: impl Fn(&Stop) -> bool) -> Vec<usize> {
        let is_stopped =
            |&index: &usize| matches!(&self.fates[index], Fate::Stopped(it) if counts(it));
        (0..self.fates.len()).filter(is_stopped).collect()
    }

    /// The switch's answer is final, and the lack of a firm verdict never replaces one.
    fn stop(&mut self, index: usize, stop: Stop) {
        match (&mut self.fates[index], &stop) {
            (Fate::Stopped(Stop::Unsafe(_) | Stop::Refused(_)), Stop::Undecided(_)) => {}
            (Fate::Stopped(last), _) => *last = stop,
            (Fate::Answered(_) | Fate::Failed(_), _) => {}
        }
    }

    fn is_installed(&self, index: usize) -> bool {
        matches!(&self.fates[index], Fate::Answered(it) if it.is_ok())
    }

    fn part(&self, indexes: &[usize]) -> Option<WriteRequest> {
        let updates = indexes.iter().map(|&index| self.request.updates[index].clone()).collect();
        let part = WriteRequest { updates, role: self.request.role.clone(), ..*self.request };
        (!indexes.is_empty()).then_some(part)
    }

    fn note_answer(&mut self, indexes: &[usize], answer: &Result<Bytes, Status>) {
        let count = indexes.len();
        let fates = match answer.as_ref().map_err(|it| (UpdateStatus::unpack(it, count), it)) {
            Ok(_) => vec![Fate::Answered(UpdateStatus::default()); count],
            Err((Some(statuses), _)) => statuses.into_iter().map(Fate::Answered).collect(),
            Err((None, failure)) => vec![Fate::Failed(failure.clone()); count],
        };
        indexes.iter().zip(fates).for_each(|(&index, fate)| self.fates[index] = fate);
    }

    /// Only the first that hopcheck has stopped gets its reason, which may be long.
    fn answer(self) -> Result<Bytes, Status> {
        if let [Fate::Failed(failure), rest @ ..] = &self.fates[..]
            && rest.iter().all(|it| matches!(it, Fate::Failed(it) if it.code() == failure.code()))
        {
            return Err(failure.clone());
        }
        let mut is_explained = false;
        let status = |fate| match fate {
            Fate::Answered(status) => status,
            Fate::Failed(failure) => UpdateStatus::new(failure.code(), failure.message()),
            Fate::Stopped(stop) if !std::mem::replace(&mut is_explained, true) => stop.status(),
            Fate::Stopped(stop) => UpdateStatus { message: String::new(), ..stop.status() },
        };
        UpdateStatus::pack(&Vec::from_iter(self.fates.into_iter().map(status)))
    }
}
