//! Reads a body of reports, and searches one that is too large, or can't be unpacked, for its switches.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::{Body, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use hopcheck_api::Change;
use hopcheck_model::input::Input;
use tokio_util::io::{StreamReader, SyncIoBridge};
use tonic::{Code, Status};

use super::{Problem, StatusCode, changes};
use crate::grpc::FILE_BYTES;
use crate::inflow::BUSY;
use crate::oversize::{MOST_IDLE_BYTES, Reporters};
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
            Err(status) if matches!(status.code(), Code::OutOfRange | Code::InvalidArgument) => {
                status.into()
            }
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
    let body = SyncIoBridge::new(StreamReader::new(body));
    let search = move || search(body, MOST_IDLE_BYTES);
    tokio::task::spawn_blocking(search).await.expect("it doesn't panic")
}

fn search(body: impl Read + Send + 'static, most_idle: usize) -> Reporters {
    let left = Arc::new(AtomicUsize::new(most_idle));
    let (mut reporters, mut unpacked) = (Reporters::default(), 0);
    let lines = Input::new("the body", Rationed(body, left.clone())).into_iter().flatten();
    for line in lines.map_while(Result::ok) {
        unpacked += line.bytes.len() + size_of::<Change>();
        if reporters.note(&line.bytes) {
            unpacked = 0;
            left.store(most_idle, Relaxed);
        } else if unpacked > most_idle {
            break;
        }
    }
    reporters
}

/// It ends once it has used up the bytes that it is allowed.
struct Rationed<R>(R, Arc<AtomicUsize>);

impl<R: Read> Read for Rationed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let most = buffer.len().min(self.1.load(Relaxed));
        let count = if most == 0 { 0 } else { self.0.read(&mut buffer[..most])? };
        self.1.fetch_sub(count, Relaxed);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_goes_on_for_as_long_as_it_finds_new_reports() {
        let line = |switch, seq| format!("{{\"switch\": \"{switch}\", \"seq\": {seq}}}\n");
        let reports = String::from_iter((1..10_000).map(|seq| line("a", seq))) + &line("b", 1);
        for endless in [b'x', b'\n'] {
            let body = io::Cursor::new(reports.clone()).chain(io::repeat(endless));
            let mut reporters = search(body, 1000);
            assert!(!reporters.note(line("b", 1).as_bytes()), "the last report was missed");
        }
    }
}
