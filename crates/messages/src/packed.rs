//! Sends a network as bytes, and remembers the last one that the process has sent or received.
//!
//! Every link to a new leader, and every request, begins with the network. With 200,000 links it
//! takes tens of milliseconds to encode or decode, which would add to each failover, and it is
//! nearly always the same as the last time.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use hopcheck_model::Network;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

type Encoded = (Arc<Network>, Bytes);

static LAST: Mutex<Option<Encoded>> = Mutex::new(None);

/// The lock is held meanwhile, so that links which want the same network do the work once.
fn reuse_or_make<E>(
    is_same: impl FnOnce(&Encoded) -> bool,
    make: impl FnOnce() -> Result<Encoded, E>,
) -> Result<Encoded, E> {
    let mut last = LAST.lock().unwrap_or_else(PoisonError::into_inner);
    match last.as_ref().filter(|it| is_same(it)) {
        Some(same) => Ok(same.clone()),
        None => Ok(last.insert(make()?).clone()),
    }
}

pub fn serialize<S: Serializer>(network: &Arc<Network>, output: S) -> Result<S::Ok, S::Error> {
    let encode = || postcard::to_stdvec(network).map(|bytes| (network.clone(), bytes.into()));
    let (_, bytes) = reuse_or_make(|it| it.0 == *network, encode).map_err(ser::Error::custom)?;
    bytes.serialize(output)
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<Network>, D::Error> {
    let bytes = <&[u8]>::deserialize(input)?;
    let decode = || postcard::from_bytes(bytes).map(|it| (it, Bytes::copy_from_slice(bytes)));
    Ok(reuse_or_make(|it| it.1 == bytes, decode).map_err(de::Error::custom)?.0)
}
