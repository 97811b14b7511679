//! The calls that take a file of changes as their body.

use std::io::Cursor;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::rejection::BytesRejection;
use axum::extract::{FromRequest, Request, State};
use axum::http::header;
use axum::response::IntoResponse;
use futures::{TryStreamExt, stream};
use hopcheck_api::{BATCH_BYTES, Change, EditRequest, Outcome, Progress, SubmitRequest};
use hopcheck_model::input::Input;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tonic::Status;

use super::{Answer, JSON_LINES, Nothing, Problem, Query, Shared, lines, object};
use crate::core::{LineVerdict, Mode, Settings};
use crate::grpc::{FileSize, micros};
use crate::questions::json;
use crate::server::Peer;
use crate::withheld::{Batches, Withheld, batches};
use crate::{call, steps};

/// A long file goes to the core in parts, so that it is pushed back like any stream.
const PART_LINES: usize = 1024;
/// A longer answer is written as it is read.
const WHOLE_ANSWER_BYTES: usize = 16 << 20;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Options {
    dry_run: bool,
    if_safe: bool,
    atomic: bool,
    will_confirm: bool,
    deadline_ms: Option<u64>,
    release_ms: Option<u64>,
    attempt: u64,
    key: String,
    sending: u64,
    offset: u32,
    waited_us: u64,
}

fn verdicts_of(
    peer: &Peer,
    mode: Mode,
    &Options {
        attempt,
        ref key,
        sending,
        deadline_ms,
        release_ms,
        atomic,
        offset,
        will_confirm,
        waited_us,
        ..
    }: &Options,
    changes: Vec<Change>,
) -> Batches {
    let settings = Settings {
        is_in_hand: true,
        will_confirm,
        release_us: micros(release_ms),
        ..peer.settings(mode, attempt, key, sending, deadline_ms)
    };
    if !atomic && steps::begin(&changes) {
        return steps::verdicts(peer.worker.clone(), settings, changes, (offset.into(), waited_us));
    }
    // A call takes no part while it has no room, and a deadline counts from when a line is taken.
    let is_whole = mode.takes_whole_input() || deadline_ms.is_some();
    let part = |part: &[Change]| {
        Ok(SubmitRequest { changes: part.to_vec(), waited_us, ..Default::default() })
    };
    let parts: Vec<_> =
        changes.chunks(if is_whole { usize::MAX } else { PART_LINES }).map(part).collect();
    let responses = call::answer(peer.worker.clone(), settings.clone(), stream::iter(parts));
    let gather = |verdicts: Arc<Withheld>| async move { verdicts.gather(responses).await };
    batches(changes.len(), (peer.worker.clone(), settings), gather)
}

pub(super) async fn submit(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(options): Query<Options>,
    request: Request,
) -> Answer {
    let mode = match options {
        Options { dry_run: true, atomic, .. } => Mode::DryRun { atomic },
        Options { if_safe: true, atomic: true, .. } => Mode::Atomic,
        Options { if_safe: true, .. } => Mode::IfSafe,
        Options { atomic: true, .. } => Mode::RecordStep,
        Options { atomic: false, .. } => Mode::Record,
    };
    let mut changes = match mode.takes_reports() {
        true => super::oversize::read_reports(request.into_body(), &peer).await?,
        false => read(Bytes::from_request(request, &()).await, &peer).await?,
    };
    peer.check_meant_log().await?;
    // A line's id makes it known when it comes again, so blank lines mustn't count.
    let (offset, count) = (u64::from(options.offset), changes.len());
    let renumbered = changes.iter_mut().zip(offset + 1..);
    let numbers = Vec::from_iter(renumbered.map(|(it, id)| std::mem::replace(&mut it.id, id)));
    let line_of = move |verdict: LineVerdict| {
        let number = offset + numbers[(verdict.id() - offset - 1) as usize];
        line_of(verdict, number)
    };
    let mut batches = verdicts_of(&peer, mode, &options, changes);
    let mut verdicts = batches.try_next().await?.unwrap_or_default();
    if verdicts.len() != count {
        return Err(Status::internal("some lines got no verdict; send them again").into());
    }
    let bytes: usize = verdicts.iter().map(LineVerdict::bytes).sum();
    if bytes <= WHOLE_ANSWER_BYTES && !(options.release_ms.is_some() && mode.takes_reports()) {
        let write = move || {
            verdicts.sort_by_key(LineVerdict::id);
            lines(verdicts.into_iter().map(line_of))
        };
        return Ok(aside_if(bytes > BATCH_BYTES, write).await);
    }
    // Each line of an atomic step has all its witnesses, so the whole text may not fit in memory.
    // And the lines that settle owed verdicts follow as they come.
    let texts = gateway.questions.stream(async move |out| {
        verdicts.sort_by_key(LineVerdict::id);
        let mut next = Some(verdicts);
        while let Some(verdicts) = next {
            let (mut lines, mut text) = (verdicts.into_iter().map(&line_of), String::new());
            while let Some(line) = lines.next() {
                text.extend([&line, "\n"]);
                if text.len() >= BATCH_BYTES || lines.len() == 0 {
                    drop(out.send(Ok(std::mem::take(&mut text))).await);
                }
            }
            next = batches.try_next().await?;
        }
        Ok(())
    });
    Ok(([(header::CONTENT_TYPE, JSON_LINES)], Body::from_stream(texts)).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Report {
    switch: String,
    time_us: i64,
    seq: u64,
    #[serde(default)]
    sign_off: bool,
    installed: Option<u64>,
    installed_us: Option<i64>,
    #[serde(default)]
    is_quiet: bool,
    #[serde(default)]
    is_measured: bool,
    #[serde(default)]
    lag_ms: u32,
}

/// Answers once the leader has the reports, so that changes sent after that come after them.
pub(super) async fn progress(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    _: Query<Nothing>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    let mut progress = Vec::new();
    for Change { id, json } in read(body, &peer).await? {
        let Report {
            switch,
            time_us,
            seq,
            sign_off,
            installed,
            installed_us,
            is_quiet,
            is_measured,
            lag_ms,
        } = serde_json::from_slice(&json)
            .map_err(|error| Status::invalid_argument(format!("line {id}: {error}")))?;
        if time_us <= 0 {
            let problem = format!("line {id}: `time_us` must be microseconds since 1970");
            return Err(Status::invalid_argument(problem).into());
        }
        progress.push(Progress {
            switch,
            time_us,
            seq,
            sign_off,
            installed,
            installed_us,
            is_quiet,
            is_measured,
            lag_ms,
        });
    }
    let names: Vec<String> = progress.iter().map(|it| it.switch.clone()).collect();
    let request = SubmitRequest { progress, sync: true, ..SubmitRequest::default() };
    let settings = peer.settings(Mode::Record, 0, "", 0, None);
    let responses = call::answer(peer.worker.clone(), settings, stream::iter([Ok(request)]));
    gateway.patiently(responses.try_collect::<Vec<_>>()).await?;
    let network = peer.worker.state.lock().core.network().cloned().unwrap_or_default();
    if let Some(name) = names.iter().find(|name| network.switch_id(name).is_none()) {
        let problem = format!("the network has no switch {name:?}; any other reports were taken");
        return Err(Status::invalid_argument(problem).into());
    }
    Ok(object(format!(r#"{{"reports":{}}}"#, names.len())))
}

fn line_of(verdict: LineVerdict, number: u64) -> String {
    let message = verdict.encode();
    match (message.result() == Outcome::Refused).then(|| message.decode_verdict()) {
        Some(Ok(mut refusal)) => {
            refusal.reason = refusal.reason.map(|reason| format!("line {number}: {reason}"));
            json(&refusal)
        }
        _ => message.into_json(),
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct EditOptions {
    dry_run: bool,
    if_safe: bool,
    attempt: u64,
}

pub(super) async fn edit(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(EditOptions { dry_run, if_safe, attempt }): Query<EditOptions>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    if !dry_run {
        peer.must_be_admin("edit the network")?;
    }
    let request = EditRequest { lines: read(body, &peer).await?, dry_run, if_safe, attempt };
    Ok(object(gateway.questions.of(&peer).edit(request, &peer).await?.concat()))
}

/// The lines of a body, with their numbers as ids. One JSON value is one line, however it is laid out.
/// They count towards what the gateway has in hand, at their unpacked size, for as long as `peer` lives.
pub(super) async fn read(
    body: Result<Bytes, BytesRejection>,
    peer: &Peer,
) -> Result<Vec<Change>, Problem> {
    Ok(split(body?, peer).await?)
}

pub(super) async fn split(body: Bytes, peer: &Peer) -> Result<Vec<Change>, Status> {
    let upload = peer.upload.clone();
    let is_large = body.len() > call::INLINE_BYTES || !body.starts_with(b"{");
    let split = move || {
        if serde_json::from_slice::<IgnoredAny>(&body).is_ok() {
            return Ok(vec![Change { id: 1, json: body }]);
        }
        let unreadable = |error| Status::invalid_argument(format!("{error}"));
        let (mut changes, mut size, packed) =
            (Vec::<Change>::new(), FileSize::default(), body.len());
        for line in Input::new("the body", Cursor::new(body)).map_err(unreadable)? {
            let line = line.map_err(unreadable)?;
            size.add(&line.bytes)?;
            changes.push(Change { id: line.number, json: line.bytes.into() });
            upload.count(size.bytes.max(packed))?;
        }
        upload.add_entries(changes.len())?;
        let is_unfinished = |it: &Change| {
            serde_json::from_slice::<IgnoredAny>(&it.json).is_err_and(|it| it.is_eof())
        };
        if changes.first().is_some_and(is_unfinished) {
            let whole = Vec::from_iter(changes.iter().map(|it| &it.json[..])).join(&b'\n');
            if serde_json::from_slice::<IgnoredAny>(&whole).is_ok() {
                return Ok(vec![Change { id: 1, json: whole.into() }]);
            }
        }
        Ok(changes)
    };
    aside_if(is_large, split).await
}

/// Keeps work that may be long off the worker's thread.
async fn aside_if<T: Send + 'static>(
    is_long: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if is_long {
        tokio::task::spawn_blocking(work).await.expect("it doesn't panic")
    } else {
        work()
    }
}
