//! The calls about faults, traces, intents and waivers.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use hopcheck_api::{Destination, DiffRequest, FaultsRequest, Grant, IntentsRequest};
use hopcheck_api::{HistoryRequest, PlanRequest, TraceRequest, WaiversRequest};
use hopcheck_model::At;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tonic::Status;

use super::changes::read;
use super::{Answer, Nothing, Query, Shared, lines, object};
use crate::questions::json;
use crate::server::Peer;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Which {
    cleared: bool,
    quick: bool,
    limit: Option<usize>,
    id: Option<String>,
}

pub(super) async fn faults(State(gateway): Shared, Query(which): Query<Which>) -> Answer {
    let request = FaultsRequest { cleared: which.cleared, quick: which.quick };
    let mut faults = gateway.patiently(gateway.questions.faults(request)).await?;
    let gaps = faults.split_off(faults.partition_point(|line| !hopcheck_api::tells_of_a_gap(line)));
    if let Some(id) = which.id {
        faults.retain(|line| {
            serde_json::from_str::<serde_json::Value>(line).is_ok_and(|it| it["id"] == id)
        });
    }
    Ok(lines(faults.into_iter().take(which.limit.unwrap_or(usize::MAX)).chain(gaps)))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Search {
    switch: String,
    prefix: String,
    exact: bool,
    result: String,
    sender: String,
    from: String,
    until: String,
    turned_down: bool,
    limit: u32,
    cursor: String,
}

pub(super) async fn history(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(search): Query<Search>,
) -> Answer {
    peer.must_read(&search.switch)?;
    let Search { switch, prefix, exact, result, sender, from, until, turned_down, limit, cursor } =
        search;
    let request = HistoryRequest {
        switch,
        prefix,
        exact,
        result,
        sender,
        from,
        until,
        turned_down,
        limit,
        cursor,
    };
    Ok(lines(gateway.patiently(gateway.questions.history(request)).await?))
}

/// Where a packet starts. Written out, it is the packet's header.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Packet {
    #[serde(skip_serializing)]
    switch: String,
    #[serde(skip_serializing, default)]
    port: String,
    #[serde(skip_serializing)]
    position: Option<At>,
    #[serde(skip_serializing)]
    turned_down: Option<u64>,
    #[serde(skip_serializing)]
    late_finding: Option<u64>,
    #[serde(skip_serializing)]
    late_index: Option<u32>,
    #[serde(skip_serializing, default)]
    most_paths: u32,
    dst: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    src: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vrf: Option<String>,
    #[serde(default)]
    proto: u8,
    #[serde(default)]
    sport: u16,
    #[serde(default)]
    dport: u16,
    #[serde(default)]
    dscp: u8,
}

pub(super) async fn trace(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(packet): Query<Packet>,
) -> Answer {
    peer.must_read("")?;
    let header = json(&packet);
    let Packet {
        switch, port, position, turned_down, late_finding, late_index, most_paths, ..
    } = packet;
    let position = gateway.locate(position).await?;
    let request = TraceRequest {
        position,
        switch,
        port,
        header,
        most_paths,
        turned_down,
        late_finding,
        late_index,
    };
    Ok(object(gateway.patiently(gateway.questions.trace(request)).await?.concat()))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Between {
    from: Option<At>,
    to: Option<At>,
    dst: Option<String>,
    vrf: String,
}

pub(super) fn within(dst: Option<String>, vrf: String) -> Result<Vec<Destination>, Status> {
    if dst.is_none() && !vrf.is_empty() {
        return Err(Status::invalid_argument("`vrf` needs `dst`"));
    }
    Ok(dst.map(|prefix| Destination { vrf, prefix }).into_iter().collect())
}

pub(super) async fn diff(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(Between { from, to, dst, vrf }): Query<Between>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    peer.must_read("")?;
    let within = within(dst, vrf)?;
    let (from, to) = (gateway.locate(from).await?, gateway.locate(to).await?);
    let request = DiffRequest { from, to, proposed: read(body, &peer).await?, within };
    Ok(lines(gateway.patiently(gateway.questions.diff(request)).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Effort {
    effort: Option<u64>,
}

pub(super) async fn plan(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(Effort { effort }): Query<Effort>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    peer.must_read("")?;
    let request = PlanRequest { changes: read(body, &peer).await?, effort };
    Ok(lines(gateway.patiently(gateway.questions.plan(request)).await?))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Once {
    attempt: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Replacing {
    attempt: u64,
    allow_empty: bool,
}

pub(super) async fn intents(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    Ok(lines(gateway.patiently(gateway.questions.intents(IntentsRequest::default())).await?))
}

pub(super) async fn set_intents(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(Replacing { attempt, allow_empty }): Query<Replacing>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    peer.must_be_admin("replace the intents")?;
    let request = IntentsRequest { file: Some(body?), attempt, allow_empty };
    Ok(lines(gateway.questions.of(&peer).intents(request).await?))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Listed {
    expected: bool,
}

pub(super) async fn waivers(State(gateway): Shared, Query(listed): Query<Listed>) -> Answer {
    let request = WaiversRequest { expected: listed.expected, ..WaiversRequest::default() };
    Ok(lines(gateway.patiently(gateway.questions.waivers(request)).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Waiver {
    expect: Option<Box<RawValue>>,
    #[serde(default)]
    switches: Vec<String>,
    reason: String,
    seconds: u64,
}

pub(super) async fn grant(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(Once { attempt }): Query<Once>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    peer.must_be_on_call("grant a waiver")?;
    let Waiver { expect, switches, reason, seconds } = serde_json::from_slice(&body?)
        .map_err(|error| Status::invalid_argument(error.to_string()))?;
    let expect = expect.map(|it| it.get().into()).unwrap_or_default();
    let grant = Some(Grant { expect, switches, reason, seconds, attempt });
    let request = WaiversRequest { grant, ..WaiversRequest::default() };
    Ok(object(gateway.questions.of(&peer).waivers(request).await?.concat()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Named {
    id: String,
}

pub(super) async fn withdraw(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(Named { id }): Query<Named>,
) -> Answer {
    peer.must_be_on_call("withdraw a waiver")?;
    if id.is_empty() {
        return Err(Status::invalid_argument("`id` is empty").into());
    }
    let request = WaiversRequest { withdraw: id, ..WaiversRequest::default() };
    Ok(object(gateway.questions.of(&peer).waivers(request).await?.concat()))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Trust {
    switches: Vec<String>,
    reason: String,
    retire: bool,
    seconds: Option<u64>,
    agentless: bool,
    withdraw: bool,
}

pub(super) async fn trust(
    State(gateway): Shared,
    Extension(peer): Extension<Peer>,
    Query(Once { attempt }): Query<Once>,
    body: Result<Bytes, BytesRejection>,
) -> Answer {
    use hopcheck_api::trust_request::Term;
    let Trust { switches, reason, retire, seconds, agentless, withdraw } =
        serde_json::from_slice(&body?)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
    let term = match (retire, seconds, agentless, withdraw) {
        (true, None, false, false) => Some(Term::Retire(true)),
        (false, Some(seconds), false, false) => Some(Term::Seconds(seconds)),
        (false, None, true, false) => Some(Term::Agentless(true)),
        (false, None, false, true) => Some(Term::Withdraw(true)),
        _ => None,
    };
    let request = hopcheck_api::TrustRequest { switches, reason, term, attempt };
    peer.must_trust(&request)?;
    Ok(lines(gateway.questions.of(&peer).trust(request).await?))
}
