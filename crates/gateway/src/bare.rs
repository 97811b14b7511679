//! Serves `Submit` on a bare socket. One task reads, answers and writes.
//!
//! A call without room isn't read, so its backlog stays in the socket.

use std::io;
use std::pin::pin;
use std::task::Poll;

use futures::future::pending;
use futures::{SinkExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use hopcheck_api::bare::{BUFFER_BYTES, Frames, LENGTH_BYTES, PREFACE, length_in};
use hopcheck_api::{MAX_MESSAGE_BYTES, SubmitRequest, TooManyEntries};
use prost::Message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio_util::codec::{FramedRead, FramedWrite};
use tonic::Status;
use tower::BoxError;

use crate::inflow::{StallWatch, Upload};
use crate::oversize;
use crate::server::Peer;

type Reader<R> = FramedRead<R, Frames<SubmitRequest>>;

pub(crate) async fn serve(
    mut socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    peer: Peer,
) -> Result<(), BoxError> {
    let mut preface = [0; PREFACE.len()];
    socket.read_exact(&mut preface).await?;
    if preface != *PREFACE {
        return Err("it speaks an unknown protocol".into());
    }
    socket.write_all(PREFACE).await?;
    socket.flush().await?;
    let (reader, writer) = tokio::io::split(socket);
    let reader = Reader::with_capacity(reader, Frames::default(), BUFFER_BYTES);
    let mut writer = FramedWrite::with_capacity(writer, Frames::default(), BUFFER_BYTES);
    let (give_back, given_back) = oneshot::channel();
    let requests = requests(reader, peer.upload.clone(), give_back);
    let responses = peer.clone().submit(requests).map_ok(Some).map_err(io::Error::other);
    let mut responses = pin!(responses.chain(stream::iter([Ok(None)])));
    // Lines may stay held long after the input's end, and their client may go meanwhile.
    let hung_up = async {
        match given_back.await {
            Ok(mut reader) => match oversize_in(&reader) {
                None => drop(reader.next().await),
                Some(bytes) => {
                    let start = io::Cursor::new(reader.read_buffer_mut().split_off(LENGTH_BYTES));
                    oversize::search(
                        AsyncReadExt::chain(start, reader.into_inner()),
                        bytes,
                        oversize::Call::Submit,
                        peer,
                    )
                    .await;
                }
            },
            Err(_) => pending().await,
        }
    };
    tokio::select! {
        biased;
        sent = writer.send_all(&mut responses).err_into() => sent,
        () = hung_up => Ok(()),
    }
}

/// The length of the next message, if that is too large.
fn oversize_in<R>(reader: &Reader<R>) -> Option<usize> {
    length_in(reader.read_buffer()).filter(|&bytes| bytes > MAX_MESSAGE_BYTES)
}

/// The reader is given back at the end of the input, or at a message that is too large.
fn requests<R: AsyncRead + Send + Unpin>(
    reader: Reader<R>,
    upload: Upload,
    give_back: oneshot::Sender<Reader<R>>,
) -> impl Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin {
    let (mut open, mut stall) = (Some((reader, give_back)), StallWatch::default());
    stream::poll_fn(move |context| {
        let Some((reader, _)) = &mut open else { return Poll::Pending };
        let polled = reader.poll_next_unpin(context);
        if matches!(polled, Poll::Ready(Some(Err(_)))) && oversize_in(reader).is_some() {
            open.take().map(|(reader, give_back)| give_back.send(reader));
            return Poll::Pending;
        }
        let taken = match &polled {
            Poll::Ready(Some(Ok(Some(it)))) => it.encoded_len(),
            _ => 0,
        };
        upload.count(taken + reader.read_buffer().len())?;
        if polled.is_pending() {
            stall.check(&upload, context)?;
        }
        polled.map(|frame| match frame {
            Some(Ok(Some(request))) => Some(Ok(request)),
            Some(Ok(None)) => {
                open.take().map(|(reader, give_back)| give_back.send(reader));
                None
            }
            Some(Err(error)) => Some(Err(error
                .downcast::<TooManyEntries>()
                .map_or_else(Status::from, Status::from))),
            None => Some(Err(Status::cancelled("the client has gone"))),
        })
    })
    .fuse()
}
