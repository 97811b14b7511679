//! The calls that follow a gated change's verdict: wait until it is clear, and confirm or undo it.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use futures::{TryStreamExt, stream};
use hopcheck_api::{Change, Install, SubmitRequest, UndoRequest};
use serde::Deserialize;
use tonic::Status;

use super::{Answer, Nothing, Problem, Query, Shared, changes, lines, object};
use crate::call;
use crate::core::Mode;
use crate::questions::json;
use crate::server::Peer;

/// Other fields are passed over, so that a verdict will do.
#[derive(Deserialize)]
struct NamedChange {
    switch: String,
    seq: u64,
    recorded: Option<bool>,
}

pub(super) async fn wait(
    Extension(peer): Extension<Peer>,
    _: Query<Nothing>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    let named = read(body, &peer).await?;
    answer(&peer, SubmitRequest { waits: named.clone(), ..Default::default() }, &named).await
}

pub(super) async fn confirm(
    Extension(peer): Extension<Peer>,
    _: Query<Nothing>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    let named = read(body, &peer).await?;
    answer(&peer, SubmitRequest { installed: named.clone(), ..Default::default() }, &named).await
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

async fn answer(peer: &Peer, request: SubmitRequest, named: &[Install]) -> Answer {
    let settings = peer.settings(Mode::IfSafe, 0, "", 0, None);
    let responses = call::answer(peer.worker.clone(), settings, stream::iter([Ok(request)]));
    let mut results = responses.map_ok(|it| it.rest.installs).try_concat().await?;
    results.sort_unstable_by_key(|it| it.id);
    Ok(lines(results.iter().zip(named).map(|(result, asked)| json(&result.line(asked)))))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UndoOptions {
    switch: String,
    seq: u64,
    #[serde(default)]
    attempt: u64,
}

pub(super) async fn undo(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(UndoOptions { switch, seq, attempt }): Query<UndoOptions>,
) -> Answer {
    peer.must_change(&switch)?;
    let verdict = gateway.questions.of(&peer).undo(UndoRequest { switch, seq, attempt }).await?;
    Ok(object(verdict.concat()))
}
