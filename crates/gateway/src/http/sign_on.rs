//! Signs a browser in and out, and tells the command where to sign in.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{AppendHeaders, IntoResponse, Redirect};
use hopcheck_net::unix_s;
use hopcheck_signon::{CodeFlow, Verifier};
use serde::Deserialize;
use serde_json::json;

use super::{Answer, Nothing, Problem, Shared, cookies, object};
use crate::Gateway;
use crate::questions::json;
use crate::server::Peer;

/// How long a person may take at the issuer's pages.
const FLOW_S: u64 = 600;
const MOST_FRAGMENT_BYTES: usize = 2048;

fn verifier(gateway: &Gateway) -> Result<&Arc<Verifier>, Problem> {
    let off = || Problem(StatusCode::NOT_FOUND, "this cluster's file has no `[sign_on]`".into());
    gateway.verifier.as_ref().ok_or_else(off)
}

fn refused(why: impl ToString) -> Problem {
    Problem(StatusCode::FORBIDDEN, why.to_string())
}

fn outage(why: impl ToString) -> Problem {
    Problem(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
}

/// The issuer sends a browser back only to an address that is registered there.
fn redirect_uri(host: &Authority) -> String {
    format!("https://{host}/signed-in")
}

/// Each tab's sign-in has a cookie of its own.
fn flow_cookie(state: &str) -> String {
    format!("flow-{}", state.get(..8).unwrap_or_default())
}

pub(super) async fn registration(State(gateway): Shared, _: Query<Nothing>) -> Answer {
    Ok(object(json(&verifier(&gateway)?.registration)))
}

pub(super) async fn caller(
    Extension(Peer { caller, .. }): Extension<Peer>,
    _: Query<Nothing>,
) -> Answer {
    let (name, roles) = (caller.name(), caller.access.roles());
    Ok(object(json!({"name": name, "roles": roles, "signed_in": caller.is_person()}).to_string()))
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Departure {
    /// The fragment of the console's address, to come back to.
    show: String,
}

pub(super) async fn begin(
    State(gateway): Shared,
    Extension(host): Extension<Authority>,
    Query(Departure { mut show }): Query<Departure>,
) -> Answer {
    let issuer = verifier(&gateway)?.issuer().await.map_err(outage)?;
    let flow = CodeFlow::begin(redirect_uri(&host));
    let fits_a_cookie = |it: char| it.is_ascii_graphic() && !r#"",;\"#.contains(it);
    if show.len() > MOST_FRAGMENT_BYTES || !show.chars().all(fits_a_cookie) {
        show.clear();
    }
    let kept =
        cookies::set(&flow_cookie(&flow.state()), &format!("{}#{show}", flow.secret), FLOW_S);
    Ok(([kept], Redirect::to(&flow.url(&issuer).map_err(outage)?)).into_response())
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Return {
    state: String,
    code: String,
    error: Option<String>,
}

pub(super) async fn finish(
    State(gateway): Shared,
    Extension(host): Extension<Authority>,
    Query(Return { state, code, error }): Query<Return>,
    headers: HeaderMap,
) -> Answer {
    let (verifier, cookie) = (verifier(&gateway)?, flow_cookie(&state));
    let foreign = || refused("this browser began no such sign-in lately; open the console again");
    let kept = cookies::get(&headers, &cookie).and_then(|it| it.split_once('#'));
    let (secret, show) = kept.ok_or_else(foreign)?;
    let flow = CodeFlow { secret: secret.into(), redirect_uri: redirect_uri(&host) };
    if flow.state() != state {
        return Err(foreign());
    }
    if let Some(error) = error {
        return Err(refused(format!("the issuer answered `{error}`")));
    }
    let (issuer, nonce) = (verifier.issuer().await.map_err(outage)?, flow.nonce());
    // Anyone can ask for this, and a slow issuer mustn't take the threads that parse changes.
    let turn = gateway.sign_ins.clone().acquire_owned().await;
    let trade = tokio::task::spawn_blocking(move || (flow.finish(&issuer, &code), turn).0);
    let token = trade.await.map_err(outage)?.map_err(refused)?;
    let person = verifier.verify(&token).await.map_err(refused)?;
    if person.nonce != Some(nonce) {
        return Err(foreign());
    }
    let too_long = || refused("the token is too long for a browser; have it list fewer groups");
    let life_s = (person.expires_s + 1).saturating_sub(unix_s());
    let mut all = cookies::set_token(&token, life_s).ok_or_else(too_long)?;
    all.push(cookies::set(&cookie, "", 0));
    Ok((AppendHeaders(all), Redirect::to(&format!("/#{show}"))).into_response())
}

pub(super) async fn sign_out() -> Answer {
    let deleted = cookies::set_token("", 0).unwrap_or_default();
    Ok((AppendHeaders(deleted), Redirect::to("/signed-out.html")).into_response())
}
