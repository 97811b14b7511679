//! Callers who show a token with each request, in place of a certificate with their connection.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes};
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use hopcheck_api::EXPIRED_HEADER;
use hopcheck_net::{Caller, Lapse, Revocations};
use hopcheck_signon::{Refusal, Verifier};
use hyper::HeaderMap;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use hyper::header::AUTHORIZATION;
use tonic::Status;
use tonic::metadata::MetadataValue;

use crate::http::cookies;

pub(crate) const NEEDS_SIGN_IN: &str = "this cluster needs a token or a credential; \
    run `hopcheck login`, or pass --credential FILE, made by `hopcheck certs`";

/// Why a request that came with TLS, and with no certificate, has no caller.
#[derive(Clone)]
pub(crate) struct TurnedAway(pub Option<Arc<Refusal>>);

impl TurnedAway {
    pub fn why(&self) -> String {
        self.0.as_ref().map_or(NEEDS_SIGN_IN.into(), ToString::to_string)
    }

    pub fn status(&self) -> Status {
        if self.has_expired() { expired() } else { Status::unauthenticated(self.why()) }
    }

    pub fn has_expired(&self) -> bool {
        self.0.as_deref() == Some(&Refusal::Expired)
    }
}

/// The header tells a client that the same call may work with a newer token.
fn expired() -> Status {
    let mut status = Status::unauthenticated(Refusal::Expired.to_string());
    status.metadata_mut().insert(EXPIRED_HEADER, MetadataValue::from_static("true"));
    status
}

/// A browser sends its cookie with other sites' requests too, and only `http`'s guard stops those.
pub(crate) async fn identify(
    (verifier, revocations): (&Verifier, &Revocations),
    headers: &HeaderMap,
    is_grpc: bool,
) -> Result<Arc<Caller>, TurnedAway> {
    let in_header = headers.get(AUTHORIZATION).and_then(|value| {
        let (scheme, token) = value.to_str().ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().to_owned())
    });
    let token = in_header.or_else(|| cookies::token(headers).filter(|_| !is_grpc));
    let verified = verifier.verify(&token.ok_or(TurnedAway(None))?).await;
    let person = verified.map_err(|it| TurnedAway(Some(it.into())))?;
    Ok(revocations.person(person.name, person.access, person.expires_s).into())
}

/// Ends the call when the caller's token does. Its connection may carry others, with other tokens.
pub(crate) async fn until_lapsed(
    caller: Arc<Caller>,
    is_grpc: bool,
    answer: impl Future<Output = Response>,
) -> Response {
    let mut lapsed = async move { caller.lapsed().await }.boxed();
    tokio::select! {
        biased;
        _ = &mut lapsed => match is_grpc {
            true => expired().into_http(),
            false => crate::http::unauthorized(&TurnedAway(Some(Refusal::Expired.into()))),
        },
        response = answer => {
            response.map(|body| Body::new(Lapsing { open: Some((body, lapsed)), is_grpc }))
        }
    }
}

struct Lapsing {
    open: Option<(Body, BoxFuture<'static, Lapse>)>,
    is_grpc: bool,
}

impl HttpBody for Lapsing {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Some((body, lapsed)) = &mut self.open else { return Poll::Ready(None) };
        let Poll::Ready(lapse) = lapsed.poll_unpin(context) else {
            return Pin::new(body).poll_frame(context);
        };
        self.open = None;
        let mut trailers = HeaderMap::new();
        // Plain HTTP has no status at the end, so its answer is cut off, and can't pass for a whole one.
        let has_status = self.is_grpc && expired().add_header(&mut trailers).is_ok();
        let last = has_status.then(|| Frame::trailers(trailers));
        Poll::Ready(Some(last.ok_or_else(|| axum::Error::new(lapse))))
    }

    fn is_end_stream(&self) -> bool {
        self.open.as_ref().is_none_or(|(body, _)| body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        self.open.as_ref().map(|(body, _)| body.size_hint()).unwrap_or_default()
    }
}
