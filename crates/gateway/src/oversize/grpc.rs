//! tonic fails a message that is too large as soon as it has read its length. So the length's last byte is
//! kept from it until the message has been searched.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body as AxumBody;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use hopcheck_api::MAX_MESSAGE_BYTES;
use hyper::body::{Body, Frame, Incoming};
use tokio_util::io::StreamReader;
use tower::BoxError;

use super::Call;
use crate::inflow::MeteredBody;
use crate::server::Peer;

/// A flag, and the length.
const HEADER_BYTES: usize = 5;

/// The body of a call that can bring reports.
pub(crate) enum Submissions {
    Passing(MeteredBody<Incoming>, Call, Peer, Framing),
    /// It gives the byte that was kept back.
    Searching(BoxFuture<'static, Bytes>),
    Ended,
}

#[derive(Default)]
pub(crate) struct Framing {
    header: [u8; HEADER_BYTES],
    filled: usize,
    /// Of the message after the last whole header.
    left: usize,
}

impl Framing {
    /// Where in the data the header of a message that is too large ends.
    fn find_oversize(&mut self, data: &[u8]) -> Option<usize> {
        let mut at = 0;
        loop {
            let skipped = self.left.min(data.len() - at);
            self.left -= skipped;
            self.header[self.filled] = *data.get(at + skipped)?;
            (at, self.filled) = (at + skipped + 1, (self.filled + 1) % HEADER_BYTES);
            if self.filled == 0 {
                let [_, length @ ..] = self.header;
                self.left = u32::from_be_bytes(length) as usize;
                if self.left > MAX_MESSAGE_BYTES {
                    return Some(at);
                }
            }
        }
    }
}

impl Submissions {
    pub fn new(body: MeteredBody<Incoming>, call: Call, peer: Peer) -> Self {
        Self::Passing(body, call, peer, Framing::default())
    }

    /// `data` begins with the last byte of the header.
    fn begin_search(&mut self, mut data: Bytes) {
        let Self::Passing(body, call, peer, framing) = std::mem::replace(self, Self::Ended) else {
            return;
        };
        let (kept_back, upload) = (data.split_to(1), peer.upload.clone());
        // Each chunk is dropped once it has been searched, but for one line.
        let rest = AxumBody::new(body)
            .into_data_stream()
            .inspect(move |_| drop(upload.count(MAX_MESSAGE_BYTES)));
        let message =
            StreamReader::new(stream::iter([Ok(data)]).chain(rest.map_err(io::Error::other)));
        *self = Self::Searching(
            super::search(message, framing.left, call, peer).map(|()| kept_back).boxed(),
        );
    }
}

impl Body for Submissions {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let this = self.get_mut();
        match this {
            Self::Passing(body, _, _, framing) => {
                let mut frame = ready!(Pin::new(body).poll_frame(context)?);
                if let Some(data) = frame.as_mut().and_then(Frame::data_mut)
                    && let Some(end) = framing.find_oversize(data)
                {
                    this.begin_search(data.split_off(end - 1));
                }
                Poll::Ready(frame.map(Ok))
            }
            Self::Searching(search) => {
                let kept_back = ready!(search.poll_unpin(context));
                *this = Self::Ended;
                Poll::Ready(Some(Ok(Frame::data(kept_back))))
            }
            Self::Ended => Poll::Ready(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_message_is_found_however_the_data_is_cut() {
        let data = [&[0, 0, 0, 0, 2, 255, 255][..], &[0; 5], &[0, 16, 0, 0, 0], &[7; 9]].concat();
        for size in 1..=data.len() {
            let (mut framing, mut chunks) = (Framing::default(), data.chunks(size).enumerate());
            let end =
                chunks.find_map(|(index, it)| Some(index * size + framing.find_oversize(it)?));
            assert_eq!(end, Some(17));
        }
    }
}
