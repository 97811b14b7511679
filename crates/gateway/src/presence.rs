//! Finds out whether an HTTP/2 client is still there, by pinging it.
//!
//! A request may have been on its way for any time, and so may the hang-up behind it. But a
//! connection keeps its order: once a ping is answered, all that was sent before has been read.
//! hyper has no call for a ping, so the stream puts one between two of hyper's frames.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::task::{Context, Poll, ready};

use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const PING_BYTES: usize = HEADER_BYTES + 8;
/// Each of our pings is this and its number. hyper's own have other payloads.
const PING: [u8; 13] = *b"\0\0\x08\x06\0\0\0\0\0here";
const ANSWER: [u8; 13] = *b"\0\0\x08\x06\x01\0\0\0\0here";

/// A request's handle on its connection.
#[derive(Clone)]
pub(crate) struct Presence {
    wanted: Arc<Wanted>,
    answered: watch::Receiver<u32>,
}

#[derive(Default)]
struct Wanted {
    ping: AtomicU32,
    connection: AtomicWaker,
}

impl Presence {
    /// Pings `stream` on demand, which must carry HTTP/2 by then.
    pub fn of<S>(stream: S) -> (PingedStream<S>, Self) {
        let (wanted, (answers, answered)) = (Arc::<Wanted>::default(), watch::channel(0));
        let (read, written) = (Frames::after(PREFACE_BYTES), Frames::after(0));
        let this = Self { wanted: wanted.clone(), answered };
        let (sent, unsent, is_unflushed) = Default::default();
        (PingedStream { stream, wanted, answers, read, written, sent, unsent, is_unflushed }, this)
    }

    /// Whether the client has answered since this call. If it had given up a request before,
    /// that request's response has been dropped by then.
    pub async fn confirm(mut self) -> bool {
        // A request's task hears of its reset only after the read that brought the first answer.
        for _ in 0..2 {
            let ping = self.wanted.ping.fetch_add(1, SeqCst) + 1;
            self.wanted.connection.wake();
            if self.answered.wait_for(|it| *it >= ping).await.is_err() {
                return false;
            }
        }
        true
    }
}

/// Follows the frames that go one way.
struct Frames {
    /// The current frame's header, and a ping's payload.
    head: [u8; PING_BYTES],
    head_bytes: usize,
    /// What is left of a payload that isn't looked at.
    skip_bytes: usize,
    /// Nothing may come between the frames of one block of headers.
    is_in_headers: bool,
}

impl Frames {
    fn after(skip_bytes: usize) -> Self {
        Self { head: [0; PING_BYTES], head_bytes: 0, skip_bytes, is_in_headers: false }
    }

    fn has_gap(&self) -> bool {
        self.head_bytes == 0 && self.skip_bytes == 0 && !self.is_in_headers
    }

    /// Returns the last answer to one of our pings that ends within these bytes.
    fn follow(&mut self, mut bytes: &[u8]) -> Option<u32> {
        let mut answer = None;
        loop {
            let skipped = self.skip_bytes.min(bytes.len());
            self.skip_bytes -= skipped;
            let Some((byte, rest)) = bytes[skipped..].split_first() else { return answer };
            (self.head[self.head_bytes], bytes) = (*byte, rest);
            self.head_bytes += 1;
            let [a, b, c, kind, flags, .., w, x, y, z] = self.head;
            if self.head_bytes == HEADER_BYTES
                && self.head[..HEADER_BYTES] != ANSWER[..HEADER_BYTES]
            {
                self.skip_bytes = u32::from_be_bytes([0, a, b, c]) as usize;
                // HEADERS or CONTINUATION, without END_HEADERS.
                self.is_in_headers = matches!(kind, 1 | 9) && flags & 4 == 0;
                self.head_bytes = 0;
            } else if self.head_bytes == PING_BYTES {
                if self.head.starts_with(&ANSWER) {
                    answer = Some(u32::from_be_bytes([w, x, y, z]));
                }
                self.head_bytes = 0;
            }
        }
    }
}

pub(crate) struct PingedStream<S> {
    stream: S,
    wanted: Arc<Wanted>,
    answers: watch::Sender<u32>,
    read: Frames,
    written: Frames,
    /// The last ping that was begun, and what is left to write of it.
    sent: u32,
    unsent: Vec<u8>,
    is_unflushed: bool,
}

impl<S: AsyncWrite + Unpin> PingedStream<S> {
    /// hyper may write once this is ready.
    fn poll_ping(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            while !self.unsent.is_empty() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => drop(self.unsent.drain(..count)),
                }
            }
            if self.is_unflushed {
                ready!(Pin::new(&mut self.stream).poll_flush(context))?;
                self.is_unflushed = false;
            }
            let wanted = self.wanted.ping.load(SeqCst);
            if wanted == self.sent || !self.written.has_gap() {
                return Poll::Ready(Ok(()));
            }
            self.unsent = [&PING[..], &wanted.to_be_bytes()].concat();
            (self.sent, self.is_unflushed) = (wanted, true);
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for PingedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), buffer.filled().len());
        // An idle connection only reads.
        this.wanted.connection.register(context.waker());
        _ = this.poll_ping(context)?;
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
        if let Some(ping) = this.read.follow(&buffer.filled()[before..]) {
            this.answers.send_replace(ping.min(this.sent));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PingedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_ping(context))?;
        let count = ready!(Pin::new(&mut this.stream).poll_write_vectored(context, parts))?;
        let mut left = count;
        for part in parts {
            let written = &part[..left.min(part.len())];
            left -= written.len();
            this.written.follow(written);
        }
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_ping(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, 1], payload].concat()
    }

    #[tokio::test]
    async fn a_ping_splits_neither_a_frame_nor_a_block_of_headers() {
        let headers = [frame(1, 0, b"some"), frame(9, 4, b"more")].concat();
        for split in 1..headers.len() {
            let (near, mut far) = duplex(1024);
            let (mut stream, presence) = Presence::of(near);
            stream.write_all(&headers[..split]).await.unwrap();
            assert_eq!(presence.confirm().now_or_never(), None);
            stream.flush().await.unwrap();
            stream.write_all(&headers[split..]).await.unwrap();
            stream.flush().await.unwrap();
            drop(stream);
            let mut sent = Vec::new();
            far.read_to_end(&mut sent).await.unwrap();
            assert_eq!(sent, [&headers[..], &PING, &[0, 0, 0, 1]].concat());
        }
    }

    #[test]
    fn an_answer_is_found_across_reads_but_not_inside_another_frame() {
        let answer = |ping| [&ANSWER[..], &[0, 0, 0, ping]].concat();
        let bytes = [frame(0, 0, &answer(7)), answer(2), frame(4, 1, b"")].concat();
        for size in 1..bytes.len() {
            let mut frames = Frames::after(0);
            assert_eq!(Vec::from_iter(bytes.chunks(size).filter_map(|it| frames.follow(it))), [2]);
        }
    }
}
