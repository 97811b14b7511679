//! What outlasts a leader is kept in the log as named values.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopcheck_model::Name;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Those that a new leader finds.
pub type Blobs = BTreeMap<Name, Bytes>;

/// One to log. `None` deletes it.
pub type Blob = (Name, Option<Bytes>);

const VERSION: u8 = 1;
/// These are as 0.4.0 wrote them. Every other begins with the version of its format.
const UNVERSIONED: [&str; 5] = ["turned-down", "verdicts", "edits", "blind", "clashes"];

pub fn read<T: DeserializeOwned>(blobs: &Blobs, name: &str) -> Option<T> {
    let bytes = blobs.get(name)?.strip_prefix(version_of(name));
    let bytes = bytes.unwrap_or_else(|| panic!("`{name}` was stored by a newer release"));
    Some(postcard::from_bytes(bytes).expect("the ledger checks its files"))
}

pub fn write(name: &str, value: &impl Serialize) -> Blob {
    let bytes = postcard::to_extend(value, version_of(name).to_vec()).expect("it is plain data");
    (Name::new(name), Some(bytes.into()))
}

fn version_of(name: &str) -> &'static [u8] {
    let is_old = name.split('.').any(|part| UNVERSIONED.contains(&part));
    if is_old { &[] } else { &[VERSION] }
}
