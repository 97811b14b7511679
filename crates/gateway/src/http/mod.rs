//! The HTTP and JSON API, as `openapi.json` describes it, and the web console.

mod changes;
mod console;
pub(crate) mod cookies;
mod guard;
mod inquiries;
mod installs;
mod oversize;
mod reads;
mod sign_on;

use std::sync::Arc;

use axum::Router;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use hopcheck_monitor::HostNames;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tonic::{Code, Status};

pub(crate) use self::guard::unauthorized;
use crate::Gateway;
use crate::grpc::FILE_BYTES;
use crate::inflow::BUSY;
use crate::inquiries::REQUEST_BYTES;

const JSON: &str = "application/json";
const JSON_LINES: &str = "application/x-ndjson";

pub(crate) fn routes(gateway: &Arc<Gateway>, names: HostNames) -> Router {
    let small = || DefaultBodyLimit::max(REQUEST_BYTES);
    let api = Router::new()
        .route("/v1/changes", post(changes::submit))
        .route("/v1/wait", post(installs::wait))
        .route("/v1/confirm", post(installs::confirm))
        .route("/v1/undo", post(installs::undo))
        .route("/v1/edits", post(changes::edit))
        .route("/v1/progress", post(changes::progress))
        .route("/v1/history", get(inquiries::history))
        .route("/v1/tables", get(reads::tables))
        .route("/v1/inverse", get(reads::inverse))
        .route("/v1/status", get(reads::status))
        .route("/v1/clock", get(reads::clock))
        .route("/v1/waits", get(reads::waits))
        .route("/v1/network", get(reads::network))
        .route("/v1/cut", get(reads::cut))
        .route("/v1/audit", get(reads::audit))
        .route("/v1/watch", get(reads::watch))
        .route("/v1/faults", get(inquiries::faults))
        .route("/v1/trace", get(inquiries::trace))
        .route("/v1/trust", post(inquiries::trust).layer(small()))
        .route("/v1/plan", post(inquiries::plan))
        .route("/v1/diff", post(inquiries::diff))
        .route("/v1/intents", get(inquiries::intents).put(inquiries::set_intents))
        .route(
            "/v1/waivers",
            get(inquiries::waivers)
                .post(inquiries::grant)
                .delete(inquiries::withdraw)
                .layer(small()),
        )
        .route("/v1/caller", get(sign_on::caller))
        .route("/v1/sign-on", get(sign_on::registration))
        .route("/sign-in", get(sign_on::begin))
        .route("/signed-in", get(sign_on::finish))
        .route("/sign-out", post(sign_on::sign_out))
        .route("/openapi.json", get(async || object(include_str!("../../openapi.json").into())))
        .fallback(console::file)
        .layer(DefaultBodyLimit::max(FILE_BYTES))
        .layer(axum::middleware::from_fn_with_state(names.clone(), guard::check))
        .with_state(gateway.clone());
    hopcheck_monitor::routes(gateway.clone(), names).merge(api)
}

/// A failure, which the caller gets as `{"error": "..."}`.
struct Problem(StatusCode, String);

type Shared = State<Arc<Gateway>>;
type Answer = Result<Response, Problem>;

impl From<Status> for Problem {
    fn from(status: Status) -> Self {
        let code = match status.code() {
            Code::InvalidArgument | Code::OutOfRange => StatusCode::BAD_REQUEST,
            Code::FailedPrecondition => StatusCode::CONFLICT,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::PermissionDenied => StatusCode::FORBIDDEN,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Problem(code, status.message().into())
    }
}

impl From<BytesRejection> for Problem {
    fn from(rejection: BytesRejection) -> Self {
        match rejection.body_text() {
            text if text.contains(BUSY) => Status::unavailable(BUSY).into(),
            text => Problem(rejection.status(), text),
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, object(serde_json::json!({"error": self.1}).to_string())).into_response()
    }
}

fn object(json: String) -> Response {
    ([(header::CONTENT_TYPE, JSON)], json + "\n").into_response()
}

fn text_of(lines: impl IntoIterator<Item = String>) -> String {
    lines.into_iter().map(|line| line + "\n").collect()
}

fn lines(lines: impl IntoIterator<Item = String>) -> Response {
    ([(header::CONTENT_TYPE, JSON_LINES)], text_of(lines)).into_response()
}

/// The query string. Every type that it is read into denies unknown fields: a misspelt `dry_run`
/// must not record anything.
struct Query<T>(T);

/// The query of a call that takes no parameters.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Nothing {}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|it| Self(it.0)).map_err(|it| Problem(it.status(), it.body_text()))
    }
}
