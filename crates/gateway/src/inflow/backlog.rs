//! HTTP/2 reads whatever a call's window lets its client send, even if the call has no room. Past
//! the limit, a connection with such a backlog is no longer read.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::task::{ArcWake, AtomicWaker, waker_ref};
use hopcheck_api::STREAM_WINDOW_BYTES;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use super::pool::{Pool, Share};
use super::{FREE_BACKLOG_BYTES, Pools, Upload};

/// How often a connection that isn't read looks whether others have made room.
pub(super) const RETRY: Duration = Duration::from_millis(250);

/// What one connection's stream and bodies share.
pub(crate) struct Inflow {
    backlog: Mutex<Backlog>,
    uploads: Arc<Pool>,
}

struct Backlog {
    /// The bytes read and not yet taken from a body. It counts the framing too, and so is too
    /// high until no body is behind.
    share: Share,
    /// How many bodies may have something waiting.
    behind: usize,
    /// The connection's task, while it may not read.
    reader: Option<Waker>,
}

impl Inflow {
    pub(super) fn of<S>(stream: S, pools: &Pools) -> (MeteredStream<S>, Arc<Self>) {
        let backlog = Backlog { share: Share::of(&pools.backlog), behind: 0, reader: None };
        let inflow = Arc::new(Self { backlog: backlog.into(), uploads: pools.uploads.clone() });
        (MeteredStream { stream, inflow: inflow.clone(), burst_bytes: 0, retry: None }, inflow)
    }

    pub fn meter<B>(self: &Arc<Self>, body: B) -> (MeteredBody<B>, Upload) {
        let (is_behind, task) = Default::default();
        let tracker = Arc::new(Tracker { inflow: self.clone(), is_behind, task });
        tracker.set_behind(true);
        let upload = Upload::of(&self.uploads);
        (MeteredBody { body, tracker, upload: upload.clone(), stall: Default::default() }, upload)
    }

    fn update(&self, change: impl FnOnce(&mut Backlog)) {
        let mut backlog = self.backlog.lock();
        change(&mut backlog);
        let may_read = backlog.behind == 0 || !backlog.share.is_too_much();
        backlog.reader.take_if(|_| may_read).into_iter().for_each(Waker::wake);
    }
}

pub(crate) struct MeteredStream<S> {
    stream: S,
    inflow: Arc<Inflow>,
    /// Read since the connection's task last let others run.
    burst_bytes: usize,
    retry: Option<Pin<Box<Sleep>>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let burst_bytes = std::mem::take(&mut this.burst_bytes);
        // The requests that have just begun get their bodies only once reading pauses.
        if burst_bytes > FREE_BACKLOG_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut backlog = this.inflow.backlog.lock();
        if burst_bytes == 0 {
            let most = backlog.behind * 2 * STREAM_WINDOW_BYTES as usize;
            let bytes = backlog.share.bytes().min(most);
            backlog.share.set(bytes);
            if backlog.share.is_too_much() {
                backlog.reader = Some(context.waker().clone());
                _ = this.retry.insert(Box::pin(sleep(RETRY))).poll_unpin(context);
                return Poll::Pending;
            }
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
        let read = buffer.filled().len() - before;
        this.burst_bytes = burst_bytes + read;
        let bytes = backlog.share.bytes() + read;
        backlog.share.set(bytes);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Stands between a body and its task, to know that data has come even if nobody then reads it.
struct Tracker {
    inflow: Arc<Inflow>,
    is_behind: AtomicBool,
    task: AtomicWaker,
}

impl Tracker {
    fn set_behind(&self, is_behind: bool) {
        if self.is_behind.swap(is_behind, Relaxed) != is_behind {
            let step = if is_behind { 1 } else { -1 };
            self.inflow.update(|it| it.behind = it.behind.wrapping_add_signed(step));
        }
    }
}

impl ArcWake for Tracker {
    fn wake_by_ref(this: &Arc<Self>) {
        this.set_behind(true);
        this.task.wake();
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        self.set_behind(false);
    }
}

pub(crate) struct MeteredBody<B> {
    body: B,
    tracker: Arc<Tracker>,
    upload: Upload,
    stall: super::StallWatch,
}

impl<B> Body for MeteredBody<B>
where
    B: Body<Data = Bytes, Error: Into<tower::BoxError>> + Unpin,
{
    type Data = Bytes;
    type Error = tower::BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, tracker, upload, stall } = self.get_mut();
        tracker.task.register(context.waker());
        let polled = Pin::new(body).poll_frame(&mut Context::from_waker(&waker_ref(tracker)));
        tracker.set_behind(matches!(polled, Poll::Ready(Some(_))));
        if polled.is_pending() {
            stall.check(upload, context)?;
        }
        let Some(frame) = ready!(polled.map_err(Into::into)?) else { return Poll::Ready(None) };
        let taken = frame.data_ref().map_or(0, Bytes::len);
        tracker.inflow.update(|it| it.share.set(it.share.bytes().saturating_sub(taken)));
        upload.add(taken)?;
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
