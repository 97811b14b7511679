//! A stream of postcard messages in each direction, each behind its length.
//!
//! With TLS, as between machines, large messages are compressed. Changes repeat their ports' names, and every one
//! crosses the leader's link six times or more.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::socket::Socket;
use crate::{ConfigError, Release, TlsError};

/// The largest message that a link carries.
pub const MAX_FRAME_BYTES: usize = 1 << 30;
const LENGTH_BYTES: usize = 4;
/// The bit of a length which says that the message is in LZ4, behind its own length.
const COMPRESSED: usize = 1 << 31;
/// A smaller message gains little, and a larger one would hold its thread up.
const WORTH_COMPRESSING: RangeInclusive<usize> = 1 << 10..=1 << 20;
const READ_BYTES: usize = 64 << 10;
/// A queue's writer stops gathering messages once it has this much to write.
const GATHER_BYTES: usize = 256 << 10;
/// A buffer that one large message has grown past this is given back.
const KEEP_BYTES: usize = 8 << 20;

/// Why a link can't be opened or has ended. A link is of no use after any of these.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the peer closed the link")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a message of {0} bytes is over the limit")]
    TooLarge(usize),
    #[error("a message can't be decoded: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("refused: {0}")]
    Refused(String),
    #[error("can't listen on {address}: {error}")]
    Listen { address: String, error: io::Error },
    #[error(
        "{0} is beyond loopback, which needs TLS: run `hopcheck certs` and set `tls` in the \
         cluster file"
    )]
    NeedsTls(String),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error(transparent)]
    Config(#[from] ConfigError),
}

/// An open connection to a named peer, for one service.
pub struct Link {
    pub peer: String,
    pub service: String,
    /// On a link that was accepted with TLS, what the peer's credential allows.
    pub access: Option<crate::Access>,
    pub sender: LinkSender,
    pub receiver: LinkReceiver,
    pub(crate) socket: Option<Socket>,
}

impl Link {
    /// A link over any pair of byte streams, with no greeting.
    pub fn over(
        reader: impl AsyncRead + Send + Sync + Unpin + 'static,
        writer: impl AsyncWrite + Send + Sync + Unpin + 'static,
        peer: &str,
        service: &str,
    ) -> Self {
        Self {
            peer: peer.into(),
            service: service.into(),
            access: None,
            sender: LinkSender {
                writer: Box::new(writer),
                buffer: Vec::new(),
                compresses: false,
                peer_release: None,
            },
            receiver: LinkReceiver {
                reader: Box::new(reader),
                buffer: BytesMut::new(),
                limit: MAX_FRAME_BYTES,
            },
            socket: None,
        }
    }

    /// Has the calling runtime watch the socket, in place of the one that opened it. That saves a
    /// thread's wake-up for each message.
    pub fn move_here(&mut self) -> io::Result<()> {
        self.socket.as_ref().map_or(Ok(()), Socket::move_here)
    }

    /// Has the link compress what it sends. Any link can receive that.
    pub fn compressing(mut self) -> Self {
        self.sender.compresses = true;
        self
    }

    pub fn split(self) -> (LinkSender, LinkReceiver) {
        (self.sender, self.receiver)
    }
}

/// A message encoded once, to be sent on any number of links. Clones share the bytes.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    pub fn encode<T: Serialize + ?Sized>(message: &T) -> Self {
        Self(postcard::to_stdvec(message).expect("messages are plain data").into())
    }

    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, LinkError> {
        Ok(postcard::from_bytes(&self.0)?)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

/// Reads a value that follows a message in its frame. Release 0.7.0 sends none, and passes it over.
pub struct Appendix<T>(pub Option<T>);

impl<'de, T: serde::Deserialize<'de>> serde::Deserialize<'de> for Appendix<T> {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(from).ok()))
    }
}

impl From<Bytes> for Frame {
    fn from(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// What this process has written to all its links.
pub fn sent_bytes() -> u64 {
    SENT_BYTES.load(Relaxed)
}

/// The sending half of a link. `feed` gathers messages and `flush` writes them in one go.
pub struct LinkSender {
    writer: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    buffer: Vec<u8>,
    compresses: bool,
    /// Kept so that [`Releases`](crate::Releases) knows that the link is open.
    pub peer_release: Option<Arc<Release>>,
}

impl LinkSender {
    pub fn feed<T: Serialize + ?Sized>(&mut self, message: &T) {
        let start = self.buffer.len();
        self.buffer.extend([0; LENGTH_BYTES]);
        postcard::to_io(message, &mut self.buffer).expect("messages are plain data");
        let message = &self.buffer[start + LENGTH_BYTES..];
        let mut length = length_prefix(message.len());
        if self.compresses && WORTH_COMPRESSING.contains(&message.len()) {
            let compressed = lz4_flex::compress_prepend_size(message);
            length = ((compressed.len() | COMPRESSED) as u32).to_le_bytes();
            self.buffer.truncate(start + LENGTH_BYTES);
            self.buffer.extend_from_slice(&compressed);
        }
        self.buffer[start..start + LENGTH_BYTES].copy_from_slice(&length);
    }

    pub fn feed_frame(&mut self, frame: &Frame) {
        self.buffer.extend(length_prefix(frame.0.len()));
        self.buffer.extend_from_slice(&frame.0);
    }

    /// How much has been fed and not yet flushed.
    pub fn unflushed_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Writes what has been fed. Drop the link if this is cancelled, as by a timeout.
    pub async fn flush(&mut self) -> Result<(), LinkError> {
        self.writer.write_all(&self.buffer).await?;
        SENT_BYTES.fetch_add(self.buffer.len() as u64, Relaxed);
        self.buffer.clear();
        self.buffer.shrink_to(KEEP_BYTES);
        Ok(self.writer.flush().await?)
    }

    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), LinkError> {
        self.feed(message);
        self.flush().await
    }

    /// Writes whatever is queued, in as few writes as it can, until the queue ends or the link fails.
    pub async fn drain<T: Serialize>(mut self, mut queued: mpsc::Receiver<T>) {
        while let Some(first) = queued.recv().await {
            self.feed(&first);
            while self.buffer.len() < GATHER_BYTES
                && let Ok(next) = queued.try_recv()
            {
                self.feed(&next);
            }
            if self.flush().await.is_err() {
                return;
            }
        }
    }
}

/// A length that doesn't fit is sent as the largest that does, which the receiver refuses.
fn length_prefix(length: usize) -> [u8; LENGTH_BYTES] {
    (length.min(COMPRESSED - 1) as u32).to_le_bytes()
}

/// The receiving half of a link. Its methods can be cancelled, as in `select!`, and lose nothing.
pub struct LinkReceiver {
    reader: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
    /// Small until the peer's greeting has been accepted.
    pub(crate) limit: usize,
}

impl LinkReceiver {
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        self.recv_frame().await?.decode()
    }

    /// The next message if it has already been read from the socket. For taking a whole batch.
    pub fn try_recv<T: DeserializeOwned>(&mut self) -> Result<Option<T>, LinkError> {
        self.take_frame()?.map(|frame| frame.decode()).transpose()
    }

    pub async fn recv_frame(&mut self) -> Result<Frame, LinkError> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return Ok(frame);
            }
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 8 {
                self.buffer.reserve(READ_BYTES);
            }
            if self.reader.read_buf(&mut self.buffer).await? == 0 {
                return Err(LinkError::Closed);
            }
        }
    }

    fn take_frame(&mut self) -> Result<Option<Frame>, LinkError> {
        let Some(prefix) = self.buffer.first_chunk() else { return Ok(None) };
        let prefix = u32::from_le_bytes(*prefix) as usize;
        let length = prefix & !COMPRESSED;
        if length > self.limit {
            return Err(LinkError::TooLarge(length));
        }
        let missing = (LENGTH_BYTES + length).saturating_sub(self.buffer.len());
        if missing > 0 {
            self.buffer.reserve(missing);
            return Ok(None);
        }
        self.buffer.advance(LENGTH_BYTES);
        let frame = Frame(self.buffer.split_to(length).freeze());
        if length > KEEP_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        if prefix & COMPRESSED == 0 { Ok(Some(frame)) } else { self.decompress(&frame.0).map(Some) }
    }

    fn decompress(&self, compressed: &[u8]) -> Result<Frame, LinkError> {
        let garbled = |_| LinkError::Malformed(postcard::Error::DeserializeBadEncoding);
        let (length, block) = lz4_flex::block::uncompressed_size(compressed).map_err(garbled)?;
        if length > self.limit.min(*WORTH_COMPRESSING.end()) {
            return Err(LinkError::TooLarge(length));
        }
        Ok(Frame(lz4_flex::decompress(block, length).map_err(garbled)?.into()))
    }
}
