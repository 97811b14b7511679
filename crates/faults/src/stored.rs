//! The form in which this crate's state is kept in the log: a format byte and JSON, so fields may
//! be added.

use std::io::{BufReader, Write};

use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

const PLAIN: u8 = 1;
const DEFLATED: u8 = 2;

/// It is deflated, since each copy holds up the log's entries behind it.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(value).expect("it is plain data");
    let mut bytes = DeflateEncoder::new(vec![DEFLATED], Compression::new(2));
    bytes.write_all(&json).and_then(|()| bytes.finish()).expect("it writes to memory")
}

/// `None` if it is of a later format.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match bytes.split_first()? {
        (&PLAIN, json) => serde_json::from_slice(json).ok(),
        (&DEFLATED, rest) => {
            serde_json::from_reader(BufReader::new(DeflateDecoder::new(rest))).ok()
        }
        _ => None,
    }
}
