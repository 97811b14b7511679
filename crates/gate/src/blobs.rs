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
const CHECKED: &str = "the ledger checks its files";
/// Release 0.4.0 stored these with no version, and each began with a number.
const ONCE_BARE: [&str; 5] = ["turned-down", "verdicts", "edits", "blind", "clashes"];
/// In those the version follows this mark: a padded zero, which postcard never writes.
const MARK: [u8; 2] = [0x80, 0];

pub fn read<T: DeserializeOwned>(blobs: &Blobs, name: &str) -> Option<T> {
    Some(decode(name, blobs.get(name)?))
}

pub fn decode<T: DeserializeOwned>(name: &str, stored: &[u8]) -> T {
    postcard::from_bytes(value_of(name, stored)).expect(CHECKED)
}

/// For a value that has gained a second part, which earlier releases neither wrote nor read.
pub fn decode_extended<T: DeserializeOwned, U: DeserializeOwned + Default>(
    name: &str,
    stored: &[u8],
) -> (T, U) {
    let (first, second, ()) = decode_extended_twice(name, stored);
    (first, second)
}

/// The same for one that has gained a third since.
pub fn decode_extended_twice<T, U, V>(name: &str, stored: &[u8]) -> (T, U, V)
where
    T: DeserializeOwned,
    U: DeserializeOwned + Default,
    V: DeserializeOwned + Default,
{
    let (first, rest) = postcard::take_from_bytes(value_of(name, stored)).expect(CHECKED);
    let (second, rest) = take_if_any(rest);
    (first, second, take_if_any(rest).0)
}

fn take_if_any<T: DeserializeOwned + Default>(bytes: &[u8]) -> (T, &[u8]) {
    match bytes {
        [] => (T::default(), bytes),
        _ => postcard::take_from_bytes(bytes).expect(CHECKED),
    }
}

fn value_of<'a>(name: &str, stored: &'a [u8]) -> &'a [u8] {
    stored.strip_prefix(mark_of(name)).map_or(stored, |versioned| {
        let bytes = versioned.strip_prefix(&[VERSION]);
        bytes.unwrap_or_else(|| panic!("`{name}` was stored by a newer release"))
    })
}

pub fn write(name: &str, value: &impl Serialize) -> Blob {
    let start = [mark_of(name), &[VERSION]].concat();
    let bytes = postcard::to_extend(value, start).expect("it is plain data");
    (Name::new(name), Some(bytes.into()))
}

fn mark_of(name: &str) -> &'static [u8] {
    if name.split('.').any(|part| ONCE_BARE.contains(&part)) { &MARK } else { &[] }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_as(name: &str, bytes: &[u8]) -> Option<u64> {
        read(&[(Name::new(name), Bytes::copy_from_slice(bytes))].into(), name)
    }

    #[test]
    fn a_value_is_read_back_and_so_is_one_of_0_4_0() {
        for number in [0, 1, 128, 1 << 14, u64::MAX] {
            for name in ["gate.verdicts.0", "gate.recorded.0"] {
                assert_eq!(read_as(name, &write(name, &number).1.unwrap()), Some(number));
            }
            let bare = postcard::to_stdvec(&number).unwrap();
            assert_eq!(read_as("gate.verdicts.0", &bare), Some(number));
        }
    }

    #[test]
    #[should_panic(expected = "newer release")]
    fn a_later_format_is_refused() {
        read_as("gate.recorded.0", &[VERSION + 1, 7]);
    }

    #[test]
    #[should_panic(expected = "newer release")]
    fn so_it_is_under_a_name_that_0_4_0_had() {
        read_as("gate.verdicts.0", &[MARK[0], MARK[1], VERSION + 1, 7]);
    }
}
