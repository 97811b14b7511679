//! The calls that only read.

use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures::{StreamExt, TryStreamExt};
use hopcheck_api::{InverseRequest, TablesRequest, Verdict, WatchRequest};
use hopcheck_model::{At, Position};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::{Answer, JSON_LINES, Nothing, Query, Shared, lines, object, text_of};
use crate::Gateway;
use crate::core::WAIT_BOUNDS_US;
use crate::questions;
use crate::server::Peer;

/// A question fails once the gateway has had no leader for this long.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOKS: u32 = 50;

impl Gateway {
    pub(super) async fn locate(&self, at: Option<At>) -> Result<Option<u64>, Status> {
        let Some(at) = at else { return Ok(None) };
        self.patiently(self.questions.locate(at)).await.map(Some)
    }

    pub(super) async fn patiently<T>(
        &self,
        question: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let outage = async {
            let mut misses = 0;
            while misses < LOOKS {
                sleep(PATIENCE / LOOKS).await;
                misses = if self.has_leader() { 0 } else { misses + 1 };
            }
        };
        tokio::select! {
            answer = question => answer,
            () = outage => Err(Status::unavailable(self.why_leaderless())),
        }
    }
}

pub(super) async fn status(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    Ok(object(questions::json(&gateway.patiently(gateway.questions.status()).await?)))
}

pub(super) async fn network(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    Ok(object(gateway.patiently(gateway.questions.network(true)).await?.concat()))
}

pub(super) async fn audit(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    Ok(lines(gateway.patiently(gateway.questions.audit()).await?))
}

pub(super) async fn clock(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    let hopcheck_api::ClockResponse { unix_us, error_us, allowed_error_us } =
        gateway.read_clock().await?;
    let reading =
        json!({"unix_us": unix_us, "error_us": error_us, "allowed_error_us": allowed_error_us});
    Ok(object(reading.to_string()))
}

pub(super) async fn waits(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    Ok(object(json!({"bounds_us": WAIT_BOUNDS_US, "counts": gateway.stats().waits}).to_string()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Cut {
    position: Option<At>,
}

pub(super) async fn cut(State(gateway): Shared, Query(cut): Query<Cut>) -> Answer {
    let position = gateway.locate(cut.position).await?.map(Position);
    Ok(object(gateway.patiently(gateway.questions.cut(position)).await?.concat()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Switch {
    switch: String,
    position: Option<At>,
    dst: Option<String>,
    #[serde(default)]
    vrf: String,
}

/// One switch's. All the tables would be too much to hold.
pub(super) async fn tables(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(of): Query<Switch>,
) -> Answer {
    peer.must_read(&of.switch)?;
    let Switch { switch, position, dst, vrf } = of;
    if switch.is_empty() {
        return Err(Status::invalid_argument("`switch` is empty").into());
    }
    let (position, within) = (gateway.locate(position).await?, super::inquiries::within(dst, vrf)?);
    let responses =
        gateway.questions.tables(TablesRequest { position, switch, within, with_removed: true });
    Ok(lines(gateway.patiently(responses.map_ok(|it| it.base).try_concat()).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Recorded {
    switch: String,
    seq: u64,
}

pub(super) async fn inverse(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(of): Query<Recorded>,
) -> Answer {
    peer.must_read(&of.switch)?;
    let request = InverseRequest { switch: of.switch, seq: of.seq };
    let inverse = gateway.patiently(gateway.questions.inverse(request)).await?;
    Ok(object(format!(r#"{{"change":{},"overtaken":{}}}"#, inverse.change, inverse.overtaken)))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Span {
    from: Option<At>,
    until: Option<At>,
    skip: u64,
    log: String,
    safe_per_second: Option<u32>,
}

pub(super) async fn watch(State(gateway): Shared, Query(span): Query<Span>) -> Answer {
    let Span { from, until, skip, mut log, safe_per_second } = span;
    let mut latest = None;
    if let Some(At::Time(_)) = from.or(until) {
        // The start is about to be looked up, so it is a position of this log.
        let status = gateway.patiently(gateway.questions.status()).await?;
        log = if log.is_empty() { status.ancestry().to_string() } else { log };
        latest = Some(status.position.0);
    }
    // A time that is just ahead is waited for, and what comes meanwhile is part of the watch.
    let (from, after) = match from.map(At::as_start) {
        Some((at, further)) => (gateway.locate(Some(at)).await?, further > 0),
        None => (latest, latest.is_some()),
    };
    let until = gateway.locate(until).await?;
    let mut responses = gateway.questions.watch(WatchRequest { from, until, skip, log, after });
    // The first says where the watch starts, and has no verdicts.
    let first = gateway.patiently(responses.try_next()).await?;
    let start = first.map(|it| it.resume().clone()).unwrap_or_default();
    let mut next_safe = Instant::now();
    let mut is_shown = move |verdict: &Verdict| match safe_per_second {
        Some(rate) if verdict.is_safe_and_checked() => {
            let is_due = rate > 0 && next_safe <= Instant::now();
            if is_due {
                next_safe = Instant::now() + Duration::from_secs(1) / rate;
            }
            is_due
        }
        _ => true,
    };
    let text = responses.map_ok(move |page| {
        if safe_per_second.is_none() {
            return page.text();
        }
        let shown = page.response.verdicts.iter().filter(|it| is_shown(it));
        text_of(shown.cloned().map(Verdict::into_json)).into()
    });
    let (position, skip) = (start.from.unwrap_or_default(), start.skip);
    let headers = [
        (header::CONTENT_TYPE.as_str(), JSON_LINES.into()),
        (
            "hopcheck-from",
            (position + u64::from((after || from.is_none()) && skip > 0)).to_string(),
        ),
        ("hopcheck-resume", format!("from={position}&skip={skip}")),
        ("hopcheck-log", start.log),
    ];
    Ok((headers, Body::from_stream(text.boxed())).into_response())
}
