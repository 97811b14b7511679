//! Bounds the lists of a message before it is decoded. An entry of two bytes takes hundreds once it is handled.

use prost::bytes::Bytes;
use prost::encoding::{DecodeContext, decode_key, skip_field};

/// The most entries that a message's lists may have in all. No request has a list below its top level.
pub const MOST_ENTRIES: usize = 1_000_000;
/// Room for a message's fields that are no lists.
const OTHER_FIELDS: usize = 32;

/// A message with too many entries, as it came.
#[derive(Debug, thiserror::Error)]
#[error("a message's lists may have {MOST_ENTRIES} entries in all; split it")]
pub struct TooManyEntries(pub Bytes);

pub(crate) fn check(message: Bytes) -> Result<Bytes, TooManyEntries> {
    const MOST_FIELDS: usize = MOST_ENTRIES + OTHER_FIELDS;
    let mut rest = &message[..];
    // A garbled message is the decoder's to refuse.
    let mut skip = || {
        let (tag, wire_type) = decode_key(&mut rest).ok()?;
        skip_field(wire_type, tag, &mut rest, DecodeContext::default()).ok()
    };
    if message.len() > 2 * MOST_FIELDS && std::iter::from_fn(&mut skip).nth(MOST_FIELDS).is_some() {
        return Err(TooManyEntries(message));
    }
    Ok(message)
}
