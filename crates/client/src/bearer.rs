//! Tokens, for a client that has no certificate.
//!
//! A connection keeps the token that it was dialled with. When that expires the gateway ends its
//! pulses, so it is dialled again, with a newer token if there is one, and the calls move over.

use std::sync::Arc;

use http_body_util::{BodyExt, Limited};
use tokio::task::spawn_blocking;
use tonic::codegen::http;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::{Request, Status};
use tower::ServiceExt;

use crate::error::Failure;
use crate::{Error, Target};

const MOST_BYTES: usize = 1 << 20;

/// Gives the token to use now, or says why there is none. It may block.
pub type TokenSource = Arc<dyn Fn() -> Result<String, String> + Send + Sync>;

/// Adds a connection's token, if it has one, to each call.
#[derive(Clone, Default)]
pub struct Bearer(Option<AsciiMetadataValue>);

impl Bearer {
    pub(crate) async fn of(source: Option<TokenSource>) -> Result<Self, Status> {
        let Some(source) = source else { return Ok(Self(None)) };
        let token = spawn_blocking(move || source()).await.map_err(|_| Status::cancelled(""))?;
        let value = format!("Bearer {}", token.map_err(Status::unauthenticated)?.trim()).parse();
        let mut value: AsciiMetadataValue =
            value.map_err(|_| Status::unauthenticated("the token isn't plain text"))?;
        value.set_sensitive(true);
        Ok(Self(Some(value)))
    }
}

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(value) = &self.0 {
            request.metadata_mut().insert("authorization", value.clone());
        }
        Ok(request)
    }
}

impl Target {
    /// The body of a short HTTP answer, from the first gateway that gives one.
    pub async fn get(&self, path: &str) -> Result<Vec<u8>, Error> {
        let mut failures = Vec::new();
        for dialer in &self.dialers {
            let ask = async {
                let request = http::Request::get(path).body(tonic::body::Body::empty());
                let request = request.map_err(|it| Status::invalid_argument(it.to_string()))?;
                let response = dialer.dial().await?.oneshot(request).await;
                let (head, body) =
                    response.map_err(|it| Status::from_error(it.into()))?.into_parts();
                let body = Limited::new(body, MOST_BYTES).collect().await;
                let body = Vec::from(body.map_err(Status::from_error)?.to_bytes());
                if head.status.is_success() {
                    return Ok(body);
                }
                let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
                Err(Status::failed_precondition(
                    problem["error"].as_str().unwrap_or(head.status.as_str()),
                ))
            };
            match ask.await.map_err(Failure::from) {
                Ok(body) => return Ok(body),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Passing(why)) => failures.push(format!("{}: {why}", dialer.address)),
            }
        }
        Err(Error::Unreachable(failures.join("; ")))
    }
}
