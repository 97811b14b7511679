//! Reads a body of reports, and searches one that is too large for its switches.

use std::io::{self, Read};

use axum::body::{Body, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use hopcheck_api::Change;
use hopcheck_model::input::Input;
use tokio_util::io::{StreamReader, SyncIoBridge};
use tonic::Status;

use super::{Problem, StatusCode, changes};
use crate::grpc::FILE_BYTES;
use crate::inflow::BUSY;
use crate::oversize::{MOST_BYTES, Reporters};
use crate::server::Peer;

/// The lines of a body of reports.
pub(super) async fn read_reports(body: Body, peer: &Peer) -> Result<Vec<Change>, Problem> {
    let (mut rest, mut start) = (body.into_data_stream(), Vec::new());
    while start.len() <= FILE_BYTES
        && let Some(chunk) = rest.try_next().await.map_err(unreadable)?
    {
        start.extend_from_slice(&chunk);
    }
    let start = Bytes::from(start);
    let problem = if start.len() > FILE_BYTES {
        let problem = format!("the changes are over {} MiB; split them", FILE_BYTES >> 20);
        Problem(StatusCode::PAYLOAD_TOO_LARGE, problem)
    } else {
        match changes::split(start.clone(), peer).await {
            Err(status) if status.code() == tonic::Code::OutOfRange => status.into(),
            lines => return Ok(lines?),
        }
    };
    let (upload, held) = (peer.upload.clone(), start.len());
    // Each further chunk is dropped once it has been searched.
    let rest = rest.inspect(move |_| drop(upload.count(held))).map_err(io::Error::other);
    reporters_in(stream::iter([Ok(start)]).chain(rest)).await.make_blind(peer).await?;
    Err(problem)
}

fn unreadable(error: axum::Error) -> Status {
    match error.to_string() {
        text if text.contains(BUSY) => Status::unavailable(BUSY),
        text => Status::invalid_argument(format!("the body can't be read: {text}")),
    }
}

async fn reporters_in(
    body: impl Stream<Item = io::Result<Bytes>> + Send + Unpin + 'static,
) -> Reporters {
    let body = SyncIoBridge::new(StreamReader::new(body)).take(MOST_BYTES as u64);
    let search = move || {
        let (mut reporters, mut bytes) = (Reporters::default(), 0);
        for line in Input::new("the body", body).into_iter().flatten().map_while(Result::ok) {
            reporters.note(&line.bytes);
            bytes += line.bytes.len() + size_of::<Change>();
            if bytes > MOST_BYTES {
                break;
            }
        }
        reporters
    };
    tokio::task::spawn_blocking(search).await.expect("it doesn't panic")
}
