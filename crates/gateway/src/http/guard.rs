//! Keeps out callers without a valid credential, and web pages of other sites.
//!
//! A browser will send any page's request to loopback, and with its user's certificate. So a request
//! that names an origin must name ours. The host must be one of our [`HostNames`] too.

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use hopcheck_monitor::{HostNames, NEEDS_LOCAL_NAME, authenticate};

use super::{Answer, Problem};

const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

fn vet(names: &HostNames, request: &Request) -> Result<(), Problem> {
    authenticate(request.extensions().get()).map_err(|it| Problem(StatusCode::UNAUTHORIZED, it))?;
    let Some(authority) = names.named_by(request) else {
        return Err(Problem(StatusCode::FORBIDDEN, NEEDS_LOCAL_NAME.into()));
    };
    let origin = request.headers().get(header::ORIGIN).map(|it| it.to_str().unwrap_or_default());
    let is_ours = |origin: &str| origin.split_once("://").is_some_and(|(_, it)| authority == *it);
    if !origin.is_none_or(is_ours) {
        return Err(Problem(StatusCode::FORBIDDEN, "other sites' pages may not call this".into()));
    }
    Ok(())
}

pub(super) async fn check(State(names): State<HostNames>, request: Request, next: Next) -> Answer {
    vet(&names, &request)?;
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}
