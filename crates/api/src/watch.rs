//! The `.proto`'s `WatchResponse`, written by hand so that one encoding can go to many watchers.

use prost::bytes::{Buf, BufMut, Bytes};
use prost::encoding::{DecodeContext, WireType, message, skip_field};
use prost::{DecodeError, Message};

use crate::{Verdict, WatchRequest};

const VERDICTS: u32 = 1;
const RESUME: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct WatchResponse {
    pub verdicts: Vec<Verdict>,
    /// The request that goes on from here, for use after a failure.
    pub resume: Option<WatchRequest>,
    /// More of the fields above, encoded already. It is empty in a message that was received.
    pub encoded: Bytes,
}

impl WatchResponse {
    /// The same on the wire, and cheap to clone and to send.
    pub fn pre_encoded(&self) -> Self {
        Self { encoded: self.encode_to_vec().into(), ..Self::default() }
    }
}

impl Message for WatchResponse {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        buffer.put_slice(&self.encoded);
        message::encode_repeated(VERDICTS, &self.verdicts, buffer);
        message::encode_repeated(RESUME, self.resume.as_slice(), buffer);
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match tag {
            VERDICTS => message::merge_repeated(wire_type, &mut self.verdicts, buffer, context),
            RESUME => {
                message::merge(wire_type, self.resume.get_or_insert_default(), buffer, context)
            }
            _ => skip_field(wire_type, tag, buffer, context),
        }
    }

    fn encoded_len(&self) -> usize {
        self.encoded.len()
            + message::encoded_len_repeated(VERDICTS, &self.verdicts)
            + message::encoded_len_repeated(RESUME, self.resume.as_slice())
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}
