//! `Submit` on a bare socket, for a switch that has a connection to itself.
//!
//! HTTP/2 costs several times as much as the one small message that such a connection usually has.
//! Here each end first sends [`PREFACE`], and then the same messages as gRPC's, each behind its
//! length in four bytes. An empty one ends its direction. On any failure the socket is just closed.

use std::io;
use std::marker::PhantomData;

use prost::Message;
use prost::bytes::{Buf, BufMut, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

use crate::{MAX_MESSAGE_BYTES, entries};

/// Neither HTTP nor TLS can begin like this.
pub const PREFACE: &[u8; 11] = b"\x01hopcheck 1";
/// What a connection's buffers start with, and go back to after a large message.
pub const BUFFER_BYTES: usize = 2 << 10;
const KEPT_BYTES: usize = 64 << 10;
pub const LENGTH_BYTES: usize = 4;

/// The length of the message that these bytes begin.
pub fn length_in(buffer: &[u8]) -> Option<usize> {
    buffer.first_chunk().map(|prefix| u32::from_be_bytes(*prefix) as usize)
}

/// Writes or reads messages of one type. `None` is the end.
pub struct Frames<T>(PhantomData<T>);

impl<T> Default for Frames<T> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message> Encoder<Option<T>> for Frames<T> {
    type Error = io::Error;

    fn encode(&mut self, message: Option<T>, buffer: &mut BytesMut) -> io::Result<()> {
        if buffer.is_empty() && buffer.try_reclaim(KEPT_BYTES + 1) {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        let start = buffer.len();
        buffer.put_u32(0);
        message.iter().for_each(|message| message.encode_raw(buffer));
        let length =
            u32::try_from(buffer.len() - start - LENGTH_BYTES).map_err(io::Error::other)?;
        buffer[start..start + LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        Ok(())
    }
}

impl<T: Message + Default> Decoder for Frames<T> {
    type Item = Option<T>;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Option<T>>> {
        let length = length_in(buffer);
        if length > Some(MAX_MESSAGE_BYTES) {
            return Err(io::Error::other("a message is over the limit"));
        }
        let Some(length) = length.filter(|length| LENGTH_BYTES + length <= buffer.len()) else {
            // A read that fills the buffer has to be followed by one that finds nothing.
            buffer.reserve(length.unwrap_or(0).min(KEPT_BYTES) + BUFFER_BYTES / 4);
            return Ok(None);
        };
        buffer.advance(LENGTH_BYTES);
        let frame = entries::check(buffer.split_to(length).freeze()).map_err(io::Error::other)?;
        if length > KEPT_BYTES {
            *buffer = BytesMut::from(&buffer[..]);
        }
        Ok(Some((length > 0).then(|| T::decode(frame)).transpose()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, SubmitRequest};

    #[test]
    fn messages_and_the_end_come_through_in_any_pieces() {
        let request = |bytes| SubmitRequest {
            changes: vec![Change { id: 7, json: vec![b' '; bytes].into() }],
            ..SubmitRequest::default()
        };
        let sent = [Some(request(3)), Some(request(2 * KEPT_BYTES)), Some(request(0)), None];
        let (mut frames, mut wire) = (Frames::default(), BytesMut::new());
        sent.iter().for_each(|it| frames.encode(it.clone(), &mut wire).unwrap());
        for size in [1, 5, 1000, wire.len()] {
            let (mut buffer, mut got) = (BytesMut::new(), Vec::new());
            for piece in wire.chunks(size) {
                buffer.extend_from_slice(piece);
                got.extend(std::iter::from_fn(|| frames.decode(&mut buffer).unwrap()));
            }
            assert_eq!(got, sent);
        }
    }

    #[test]
    fn a_length_over_the_limit_and_a_garbled_message_are_errors() {
        for bytes in [&[255_u8; 4][..], &[0, 0, 0, 2, 255, 255]] {
            assert!(Frames::<SubmitRequest>::default().decode(&mut bytes.into()).is_err());
        }
    }
}
