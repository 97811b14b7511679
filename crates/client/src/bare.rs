//! A connection that carries one `Submit` call and nothing else, without HTTP/2.

use std::io;
use std::pin::pin;

use futures::{FutureExt, SinkExt, Stream, StreamExt, stream};
use hopcheck_api::bare::{BUFFER_BYTES, Frames, PREFACE};
use hopcheck_api::{SubmitRequest, SubmitResponse};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::codec::{FramedRead, FramedWrite};

use crate::error::Failure;
use crate::target::{Dialer, Socket};

pub(crate) struct Bare {
    socket: Socket,
    _file: OwnedSemaphorePermit,
}

impl Bare {
    /// Fails if anything but a gateway of this release answers, as when a proxy is in between.
    pub async fn open(dialer: &Dialer, file: OwnedSemaphorePermit) -> io::Result<Self> {
        let mut socket = dialer.open().await?;
        socket.write_all(PREFACE).await?;
        socket.flush().await?;
        let mut preface = [0; PREFACE.len()];
        socket.read_exact(&mut preface).await?;
        if preface != *PREFACE {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(Self { socket, _file: file })
    }

    /// Makes the call, and passes each response to `handle`. A gateway gives no reason for failing
    /// one. If there is a lasting one, the same call over gRPC hears it.
    pub async fn submit(
        mut self,
        requests: impl Stream<Item = SubmitRequest>,
        mut handle: impl FnMut(SubmitResponse) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let (reader, writer) = tokio::io::split(&mut self.socket);
        let mut reader = FramedRead::with_capacity(reader, Frames::default(), BUFFER_BYTES);
        let mut writer = FramedWrite::with_capacity(writer, Frames::default(), BUFFER_BYTES);
        let mut requests = pin!(requests.map(Some).chain(stream::iter([None])).map(Ok));
        let mut sending = writer.send_all(&mut requests).fuse();
        let broken = |error: io::Error| Failure::Passing(error.to_string());
        loop {
            tokio::select! {
                biased;
                frame = reader.next() => match frame.ok_or_else(Failure::ended_early)?.map_err(broken)? {
                    Some(response) => handle(response)?,
                    None => return Ok(()),
                },
                sent = &mut sending => sent.map_err(broken)?,
            }
        }
    }
}
