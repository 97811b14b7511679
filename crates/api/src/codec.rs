//! How gRPC messages are encoded.

use std::marker::PhantomData;
use std::sync::Arc;

use prost::Message;
use prost::bytes::Buf;
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder};
use tonic_prost::{ProstCodec, ProstEncoder};

use crate::{TooManyEntries, entries};

/// Protobuf with buffers that start small. A gateway has a call open for each of tens of thousands
/// of switches, and most of their messages are under a hundred bytes.
pub struct SmallCodec<Out, In>(PhantomData<(Out, In)>);

impl<Out, In> Default for SmallCodec<Out, In> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

fn buffers() -> BufferSettings {
    BufferSettings::new(1 << 10, 32 << 10)
}

impl<Out, In> Codec for SmallCodec<Out, In>
where
    Out: Message + Send + 'static,
    In: Message + Default + Send + 'static,
{
    type Encode = Out;
    type Decode = In;
    type Encoder = ProstEncoder<Out>;
    type Decoder = BoundedDecoder<In>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstCodec::<Out, In>::raw_encoder(buffers())
    }

    fn decoder(&mut self) -> Self::Decoder {
        BoundedDecoder(PhantomData)
    }
}

/// Refuses a message with [`TooManyEntries`].
pub struct BoundedDecoder<In>(PhantomData<In>);

impl<In: Message + Default> Decoder for BoundedDecoder<In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf) -> Result<Option<In>, Status> {
        let message = entries::check(buffer.copy_to_bytes(buffer.remaining()))?;
        In::decode(message).map(Some).map_err(|error| Status::internal(error.to_string()))
    }

    fn buffer_settings(&self) -> BufferSettings {
        buffers()
    }
}

/// The message stays with the status, as its source.
impl From<TooManyEntries> for Status {
    fn from(error: TooManyEntries) -> Self {
        let mut status = Status::out_of_range(error.to_string());
        status.set_source(Arc::new(error));
        status
    }
}
