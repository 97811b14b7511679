//! The calls that follow a gated change's verdict: wait until it is clear, and confirm or undo it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use axum::response::Response;
use futures::{Stream, TryFutureExt, TryStreamExt, stream};
use hopcheck_api::{Change, Install, InstallResult, InstallState, SubmitRequest, UndoRequest};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use tonic::Status;

use super::{Answer, Nothing, Problem, Query, Shared, changes, lines, object};
use crate::call;
use crate::core::Mode;
use crate::questions::json;
use crate::server::Peer;

/// A `clear` that has to wait for other lines is asked for again once it is this old.
const RENEW_AFTER: Duration = Duration::from_secs(5);
/// An older one than this is also asked for again before the call answers.
const FRESH: Duration = Duration::from_millis(100);

/// A line is kept clear and untold for this long at most. Two calls may each wait for a line of the other's.
const MOST_WITHHELD: Duration = Duration::from_secs(45);

/// Other fields are passed over, so that a verdict will do.
#[derive(Deserialize)]
struct NamedChange {
    switch: String,
    seq: u64,
    recorded: Option<bool>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct WaitOptions {
    withheld: bool,
}

pub(super) async fn wait(
    Extension(peer): Extension<Peer>,
    Query(WaitOptions { withheld }): Query<WaitOptions>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    let named = read(body, &peer).await?;
    if withheld {
        ask(&peer, SubmitRequest { withheld: named, ..Default::default() }).try_concat().await?;
        return Ok(answer(Vec::new(), &[]));
    }
    let wait = |waits| ask(&peer, SubmitRequest { waits, ..Default::default() });
    Ok(answer(wait_for_all(&named, wait).await?, &named))
}

pub(super) async fn confirm(
    Extension(peer): Extension<Peer>,
    _: Query<Nothing>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    let named = read(body, &peer).await?;
    let request = SubmitRequest { installed: named.clone(), ..Default::default() };
    Ok(answer(ask(&peer, request).try_concat().await?, &named))
}

/// Each has its index as its id.
async fn read(body: Result<Bytes, BytesRejection>, peer: &Peer) -> Result<Vec<Install>, Problem> {
    let parse = |(Change { id: line, json }, id)| {
        let bad = |problem: String| Status::invalid_argument(format!("line {line}: {problem}"));
        match serde_json::from_slice(&json).map_err(|it| bad(it.to_string()))? {
            // Its `seq` may be another change's by now.
            NamedChange { recorded: Some(false), .. } => {
                Err(bad("it wasn't recorded".into()).into())
            }
            NamedChange { switch, seq, .. } => Ok(Install { id, switch, seq }),
        }
    };
    changes::read(body, peer).await?.into_iter().zip(0..).map(parse).collect()
}

fn ask(
    peer: &Peer,
    request: SubmitRequest,
) -> impl Stream<Item = Result<Vec<InstallResult>, Status>> + use<> {
    let settings = peer.settings(Mode::IfSafe, 0, "", 0, None);
    let responses = call::answer(peer.worker.clone(), settings, stream::iter([Ok(request)]));
    // A restore gives `seq`s out again. The core takes the request only once it is polled, and ends the call
    // at any later restore.
    peer.check_meant_log().map_ok(|()| responses.map_ok(|it| it.rest.installs)).try_flatten_stream()
}

/// A change's time runs from the leader's answer, but its sender hears nothing until every line has one.
/// So those that are clear are waited for again meanwhile, and the latest state counts.
async fn wait_for_all<S: Stream<Item = Result<Vec<InstallResult>, Status>>>(
    named: &[Install],
    wait: impl Fn(Vec<Install>) -> S,
) -> Result<Vec<InstallResult>, Status> {
    let mut results = BTreeMap::<u64, InstallResult>::new();
    let clear_among = |results: &BTreeMap<u64, InstallResult>| {
        let clear = results.values().filter(|it| it.state() == InstallState::Clear);
        Vec::from_iter(clear.map(|it| named[it.id as usize].clone()))
    };
    let (mut first_states, mut oldest) = (std::pin::pin!(wait(named.to_vec())), None);
    let mut withheld_since = None;
    while withheld_since.is_none_or(|it: Instant| it.elapsed() < MOST_WITHHELD) {
        let states = tokio::select! {
            states = first_states.try_next() => states?,
            () = sleep_until(oldest.unwrap_or_else(Instant::now) + RENEW_AFTER) => {
                oldest = None;
                Some(wait(clear_among(&results)).try_concat().await?)
            }
        };
        let Some(states) = states else { break };
        results.extend(states.into_iter().map(|it| (it.id, it)));
        oldest = oldest.or((!results.is_empty()).then(Instant::now));
        withheld_since = withheld_since.or(oldest);
    }
    for &Install { id, .. } in named {
        let detail =
            || "it was still waiting when the call's other lines had to be answered".into();
        results.entry(id).or_insert_with(|| InstallResult {
            id,
            state: InstallState::GateAgain.into(),
            detail: detail(),
        });
    }
    if oldest.is_some_and(|it| it.elapsed() > FRESH) {
        let states = wait(clear_among(&results)).try_concat().await?;
        results.extend(states.into_iter().map(|it| (it.id, it)));
    }
    Ok(results.into_values().collect())
}

fn answer(mut results: Vec<InstallResult>, named: &[Install]) -> Response {
    results.sort_unstable_by_key(|it| it.id);
    lines(results.iter().zip(named).map(|(result, asked)| json(&result.line(asked))))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UndoOptions {
    switch: String,
    seq: u64,
    #[serde(default)]
    attempt: u64,
    #[serde(default)]
    not_installed: bool,
    #[serde(default)]
    will_confirm: bool,
}

pub(super) async fn undo(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(UndoOptions { switch, seq, attempt, not_installed, will_confirm }): Query<UndoOptions>,
) -> Answer {
    peer.must_change(&switch)?;
    let request = UndoRequest { switch, seq, attempt, not_installed, will_confirm };
    let verdict = gateway.questions.of(&peer).undo(request).await?;
    Ok(object(verdict.concat()))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::StreamExt;

    use super::*;

    /// Line 0 is clear until just before line 1 is, after 42 s.
    #[tokio::test(start_paused = true)]
    async fn a_line_that_is_clear_is_kept_pending_and_up_to_date_until_the_call_answers() {
        let (began, asked_at) = (Instant::now(), &RefCell::new(Vec::new()));
        let state_of = async |Install { id, .. }| {
            match id {
                0 => asked_at.borrow_mut().push(began.elapsed().as_secs()),
                _ => sleep_until(began + Duration::from_secs(42)).await,
            }
            let is_set_back = id == 0 && began.elapsed().as_secs() > 41;
            let state = if is_set_back { InstallState::GateAgain } else { InstallState::Clear };
            Ok(vec![InstallResult { id, state: state.into(), ..Default::default() }])
        };
        let named = [0, 1].map(|id| Install { id, ..Default::default() });
        let results =
            wait_for_all(&named, |waits| stream::iter(waits).then(state_of)).await.unwrap();
        let states = Vec::from_iter(results.iter().map(InstallResult::state));
        assert_eq!(states, [InstallState::GateAgain, InstallState::Clear]);
        assert!(asked_at.borrow().is_sorted_by(|a, b| b - a < 15), "{asked_at:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_never_has_a_state_does_not_keep_the_others_pending_for_ever() {
        let state_of = async |Install { id, .. }| match id {
            0 => Ok(vec![InstallResult {
                id,
                state: InstallState::Clear.into(),
                ..Default::default()
            }]),
            _ => std::future::pending().await,
        };
        let named = [0, 1].map(|id| Install { id, ..Default::default() });
        let call = wait_for_all(&named, |waits| stream::iter(waits).then(state_of));
        let results = tokio::time::timeout(Duration::from_secs(60), call).await.unwrap().unwrap();
        let states = Vec::from_iter(results.iter().map(InstallResult::state));
        assert_eq!(states, [InstallState::Clear, InstallState::GateAgain]);
    }
}
