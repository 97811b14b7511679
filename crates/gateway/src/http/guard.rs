//! Keeps out callers without a valid credential, and web pages of other sites.
//!
//! A browser will send any page's request to loopback, and with its user's certificate. So a request
//! that names an origin must name ours. The host must be one of our [`HostNames`] too.

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use hopcheck_monitor::{HostNames, NEEDS_LOCAL_NAME, authenticate};

use super::{Answer, Problem, console};
use crate::bearer::TurnedAway;

const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

/// What a person needs before they have a token, beside the console's files. None tells of the network.
const FOR_SIGNING_IN: [&str; 4] = ["/v1/sign-on", "/sign-in", "/signed-in", "/sign-out"];

/// Its header tells the console to sign in.
pub(crate) fn unauthorized(turned_away: &TurnedAway) -> Response {
    let problem = Problem(StatusCode::UNAUTHORIZED, turned_away.why());
    let expired = turned_away.has_expired().then_some([(hopcheck_api::EXPIRED_HEADER, "true")]);
    ([(header::WWW_AUTHENTICATE, "Bearer")], expired, problem).into_response()
}

fn vet(names: &HostNames, request: &Request) -> Result<Authority, Problem> {
    let Some(authority) = names.named_by(request) else {
        return Err(Problem(StatusCode::FORBIDDEN, NEEDS_LOCAL_NAME.into()));
    };
    let origin = request.headers().get(header::ORIGIN).map(|it| it.to_str().unwrap_or_default());
    let is_ours = |origin: &str| origin.split_once("://").is_some_and(|(_, it)| authority == *it);
    if !origin.is_none_or(is_ours) {
        return Err(Problem(StatusCode::FORBIDDEN, "other sites' pages may not call this".into()));
    }
    Ok(authority)
}

pub(super) async fn check(
    State(names): State<HostNames>,
    mut request: Request,
    next: Next,
) -> Answer {
    let path = request.uri().path();
    match request.extensions().get::<TurnedAway>() {
        Some(_) if FOR_SIGNING_IN.contains(&path) || console::has(path) => {}
        Some(turned_away) => return Ok(unauthorized(turned_away)),
        None => {
            let refused = |why| Problem(StatusCode::UNAUTHORIZED, why);
            authenticate(request.extensions().get()).map_err(refused)?;
        }
    }
    let host = vet(&names, &request)?;
    request.extensions_mut().insert(host);
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}
