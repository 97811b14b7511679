//! Links as TCP gives them: in order and intact, but late, stalled or cut short.
//!
//! A lost packet shows as a stall of a retransmission timeout. A partition holds a link's bytes
//! until it heals, in one direction or both, so old messages can arrive long after they were sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use hopcheck_net::{Link, LinkError};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Dice;

const WINDOW_BYTES: usize = 256 << 10;
const BACKLOG: usize = 1024;
const RETRANSMIT_MS: u64 = 200;
/// When keepalives find that the other end has lost power.
const KEEPALIVE_MS: u64 = 7000;

/// One direction of a link.
#[derive(Default)]
struct Pipe {
    from: String,
    to: String,
    distance_ms: u64,
    /// When each write is due. An empty one is the end of the stream.
    travelling: VecDeque<(u64, Vec<u8>)>,
    arrived: BytesMut,
    unread_bytes: usize,
    is_ended: bool,
    is_silenced: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    fn wake(&mut self) {
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

#[derive(Default)]
struct NetworkState {
    now_ms: u64,
    pipes: Vec<Arc<Mutex<Pipe>>>,
    listeners: BTreeMap<String, mpsc::Sender<Link>>,
    blocked: BTreeSet<(String, String)>,
    /// A process that is in no site is next to all.
    sites: BTreeMap<String, u8>,
    site_delay_ms: u64,
    most_delay_ms: u64,
    loss_percent: u64,
    fingerprint: u64,
}

#[derive(Clone)]
pub struct Network {
    state: Arc<Mutex<NetworkState>>,
    dice: Dice,
}

impl Network {
    pub(super) fn new(dice: Dice) -> Self {
        Self { state: Arc::default(), dice }
    }

    /// True time, which starts in January 2027.
    pub fn unix_us(&self) -> u64 {
        (1_798_761_600_000 + self.state.lock().now_ms) * 1000
    }

    /// A hash of when each write was made, and of its size. Two equal runs have the same.
    pub fn fingerprint(&self) -> u64 {
        self.state.lock().fingerprint
    }

    pub fn listen(&self, name: &str) -> mpsc::Receiver<Link> {
        let (listener, links) = mpsc::channel(BACKLOG);
        self.state.lock().listeners.insert(name.into(), listener);
        links
    }

    pub async fn connect(&self, from: &str, to: &str, service: &str) -> Result<Link, LinkError> {
        for _ in 0..5 {
            let round_trips_ms = 4 * self.state.lock().most_delay_ms;
            // TCP, TLS and the greeting take a round trip each.
            let least_ms = 1 + 6 * self.distance_ms(from, to);
            self.dice.sleep_ms(least_ms, least_ms + round_trips_ms).await;
            if self.is_blocked(from, to) || self.is_blocked(to, from) {
                sleep(Duration::from_secs(1)).await;
                continue;
            }
            let (there, back) = (self.pipe(from, to), self.pipe(to, from));
            let accepted = Link::over(there.0, back.1, from, service);
            let listener = self.state.lock().listeners.get(to).cloned();
            return match listener.is_some_and(|listener| listener.try_send(accepted).is_ok()) {
                true => Ok(Link::over(back.0, there.1, to, service)),
                false => Err(io::Error::from(io::ErrorKind::ConnectionRefused).into()),
            };
        }
        Err(io::Error::from(io::ErrorKind::TimedOut).into())
    }

    fn distance_ms(&self, from: &str, to: &str) -> u64 {
        let state = self.state.lock();
        let is_far = state.sites.get(from).zip(state.sites.get(to)).is_some_and(|(a, b)| a != b);
        if is_far { state.site_delay_ms } else { 0 }
    }

    /// `delay_ms` is for one way. It holds for links that are opened later.
    pub fn set_sites(&self, sites: BTreeMap<String, u8>, delay_ms: u64) {
        let mut state = self.state.lock();
        (state.sites, state.site_delay_ms) = (sites, delay_ms);
    }

    fn is_blocked(&self, from: &str, to: &str) -> bool {
        self.state.lock().blocked.contains(&(from.into(), to.into()))
    }

    fn pipe(&self, from: &str, to: &str) -> (PipeReader, PipeWriter) {
        let distance_ms = self.distance_ms(from, to);
        let pipe = Arc::new(Mutex::new(Pipe {
            from: from.into(),
            to: to.into(),
            distance_ms,
            ..Pipe::default()
        }));
        self.state.lock().pipes.push(pipe.clone());
        (PipeReader(pipe.clone()), PipeWriter(pipe, self.clone()))
    }

    pub fn set_blocked(&self, from: &str, to: &str, is_blocked: bool) {
        let (blocked, pair) = (&mut self.state.lock().blocked, (from.into(), to.into()));
        _ = if is_blocked { blocked.insert(pair) } else { blocked.remove(&pair) };
    }

    pub fn set_weather(&self, most_delay_ms: u64, loss_percent: u64) {
        let mut state = self.state.lock();
        (state.most_delay_ms, state.loss_percent) = (most_delay_ms, loss_percent);
    }

    /// Breaks every link of a process, losing what is on its way.
    pub fn reset(&self, name: &str) {
        for pipe in &self.state.lock().pipes {
            let mut pipe = pipe.lock();
            if pipe.from == name || pipe.to == name {
                pipe.travelling.clear();
                pipe.is_ended = true;
                pipe.wake();
            }
        }
    }

    /// The peers of a process that has lost power hear nothing of that for a long time.
    pub fn silence(&self, name: &str) {
        let state = self.state.lock();
        for pipe in &state.pipes {
            let mut pipe = pipe.lock();
            if (pipe.from == name || pipe.to == name) && !pipe.is_silenced {
                pipe.travelling = [(state.now_ms + KEEPALIVE_MS, Vec::new())].into();
                pipe.is_silenced = true;
            }
        }
    }

    pub(super) fn deliver(&self, now_ms: u64) {
        let state = &mut *self.state.lock();
        state.now_ms = now_ms;
        state.pipes.retain(|shared| {
            let mut pipe = shared.lock();
            let is_due = pipe.travelling.front().is_some_and(|(due, _)| *due <= now_ms);
            if is_due && !state.blocked.iter().any(|(a, b)| *a == pipe.from && *b == pipe.to) {
                while let Some((_, bytes)) = pipe.travelling.pop_front_if(|(due, _)| *due <= now_ms)
                {
                    pipe.is_ended |= bytes.is_empty();
                    pipe.arrived.extend_from_slice(&bytes);
                }
                pipe.wake();
            }
            !pipe.is_ended && Arc::strong_count(shared) > 1
        });
    }

    fn due_ms(&self, length: usize) -> u64 {
        let mut state = self.state.lock();
        let event = [state.now_ms, length as u64].map(u64::to_le_bytes);
        state.fingerprint = xxh3_64_with_seed(event.as_flattened(), state.fingerprint);
        let stall_ms = if self.dice.percent(state.loss_percent) { RETRANSMIT_MS } else { 0 };
        state.now_ms + self.dice.within(0, state.most_delay_ms) + stall_ms
    }
}

struct PipeReader(Arc<Mutex<Pipe>>);

impl AsyncRead for PipeReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut pipe = self.0.lock();
        if pipe.arrived.is_empty() && !pipe.is_ended {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = pipe.arrived.len().min(buffer.remaining());
        buffer.put_slice(&pipe.arrived[..length]);
        pipe.arrived.advance(length);
        pipe.unread_bytes -= length;
        pipe.wake();
        Poll::Ready(Ok(()))
    }
}

impl Drop for PipeReader {
    /// The writer finds out, as from a reset.
    fn drop(&mut self) {
        let mut pipe = self.0.lock();
        pipe.is_ended |= !pipe.is_silenced;
        pipe.wake();
    }
}

struct PipeWriter(Arc<Mutex<Pipe>>, Network);

impl PipeWriter {
    fn push(&self, bytes: &[u8]) {
        let due_ms = self.1.due_ms(bytes.len());
        let mut pipe = self.0.lock();
        pipe.unread_bytes += bytes.len();
        if !pipe.is_silenced {
            let due_ms = due_ms + pipe.distance_ms;
            pipe.travelling.push_back((due_ms, bytes.into()));
        }
    }
}

impl AsyncWrite for PipeWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut pipe = self.0.lock();
        if pipe.is_ended {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        if pipe.unread_bytes >= WINDOW_BYTES {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        drop(pipe);
        // In pieces, so that a link can end in the middle of a message.
        let piece = &bytes[..bytes.len().min(16 << 10)];
        if !piece.is_empty() {
            self.push(piece);
        }
        Poll::Ready(Ok(piece.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for PipeWriter {
    /// Draws no dice: a runtime drops its tasks in an order that the seed doesn't decide.
    fn drop(&mut self) {
        let mut pipe = self.0.lock();
        if !pipe.is_silenced {
            pipe.travelling.push_back((0, Vec::new()));
        }
    }
}
