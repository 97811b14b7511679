//! A TCP stream that can move to another runtime, even from under TLS.
//!
//! A socket's readiness is heard by the runtime that opened it. If a task of another runtime reads
//! it, each message wakes two threads in turn, and a wake-up costs more than a small message does.

use std::io;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;

use crate::Caller;

/// One of several handles on a stream.
pub(crate) struct Socket {
    stream: Arc<Mutex<TcpStream>>,
    /// Dropping this one ends the stream towards the peer.
    is_writer: bool,
    guard: Arc<OnceLock<AbortOnDropHandle<()>>>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Arc::new(Mutex::new(stream)), is_writer: true, guard: Arc::default() }
    }

    /// Another handle, which isn't for writing.
    pub fn share(&self) -> Self {
        Self { stream: self.stream.clone(), is_writer: false, guard: self.guard.clone() }
    }

    /// Ends the stream, both ways, when the peer's credential lapses.
    pub fn end_with(&self, peer: Caller) {
        let stream = Arc::downgrade(&self.stream);
        let guard = async move {
            let lapse = peer.lapsed().await;
            if let Some(stream) = stream.upgrade() {
                tracing::warn!(%lapse, "closing a link");
                _ = SockRef::from(&*stream.lock()).shutdown(Shutdown::Both);
            }
        };
        self.guard.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(guard)));
    }

    /// No task may be waiting on any handle, since it would never be woken.
    pub fn move_here(&self) -> io::Result<()> {
        let mut stream = self.stream.lock();
        *stream = TcpStream::from_std(SockRef::from(&*stream).try_clone()?.into())?;
        Ok(())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if self.is_writer {
            // This fails only if the stream has ended already.
            _ = SockRef::from(&*self.stream.lock()).shutdown(Shutdown::Write);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}
