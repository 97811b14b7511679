//! A progress report as a datagram. The `.proto` describes it, under `Beacon`.

use ring::hmac;

use crate::Progress;

/// What is signed of a report that has only a time and a `seq`, of one with `installed_us`, and of any other.
const SHORT_BYTES: usize = 24;
const DATED_BYTES: usize = 48;
const LONG_BYTES: usize = 40;
const TAG_BYTES: usize = 16;
/// The most that one has.
pub const DATAGRAM_BYTES: usize = DATED_BYTES + TAG_BYTES;

const HAS_INSTALLED: u64 = 1;
const IS_QUIET: u64 = 2;
const IS_MEASURED: u64 = 4;

/// The secret of one [`Beacon`](crate::Beacon).
pub struct BeaconKey(hmac::Key);

impl BeaconKey {
    pub fn new(secret: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    fn tag(&self, signed: &[u8]) -> [u8; TAG_BYTES] {
        *hmac::sign(&self.0, signed).as_ref().first_chunk().expect("a digest is longer")
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Datagram {
    /// Zeros follow what is signed, so a short one reads as a long one with no flags.
    numbers: [[u8; 8]; DATED_BYTES / 8],
    signed_bytes: usize,
    tag: [u8; TAG_BYTES],
}

impl Datagram {
    /// The report's `switch` is left out, since the beacon names it. A sign-off can't go this way.
    pub fn new(beacon: u64, report: &Progress, key: &BeaconKey) -> Self {
        let flags = (u64::from(report.installed.is_some()) * HAS_INSTALLED)
            | (u64::from(report.is_quiet) * IS_QUIET)
            | (u64::from(report.is_measured) * IS_MEASURED);
        let (installed, date) = (report.installed.unwrap_or(0), report.installed_us.unwrap_or(0));
        let numbers = [beacon, report.time_us as u64, report.seq, flags, installed, date as u64]
            .map(u64::to_be_bytes);
        let signed_bytes = match (report.installed_us, flags) {
            (Some(_), _) => DATED_BYTES,
            (None, 0) => SHORT_BYTES,
            (None, _) => LONG_BYTES,
        };
        Self { numbers, signed_bytes, tag: key.tag(&numbers.as_flattened()[..signed_bytes]) }
    }

    /// `None` if no datagram has that length.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (signed, &tag) = bytes.split_last_chunk()?;
        matches!(signed.len(), SHORT_BYTES | LONG_BYTES | DATED_BYTES).then_some(())?;
        let mut datagram = Self { numbers: Default::default(), signed_bytes: signed.len(), tag };
        datagram.numbers.as_flattened_mut()[..signed.len()].copy_from_slice(signed);
        Some(datagram)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [self.signed(), &self.tag].concat()
    }

    /// The `id` of the beacon that it claims to be from.
    pub fn beacon(&self) -> u64 {
        u64::from_be_bytes(self.numbers[0])
    }

    /// Its report, with no `switch`, if it was made with this key.
    pub fn open(&self, key: &BeaconKey) -> Option<Progress> {
        // One comparison of whole numbers takes the same time wherever they differ.
        let difference =
            u128::from_ne_bytes(self.tag) ^ u128::from_ne_bytes(key.tag(self.signed()));
        let [_, time_us, seq, flags, installed, date] = self.numbers.map(u64::from_be_bytes);
        (difference == 0).then(|| Progress {
            time_us: time_us as i64,
            seq,
            installed: (flags & HAS_INSTALLED != 0).then_some(installed),
            installed_us: (self.signed_bytes == DATED_BYTES).then_some(date as i64),
            is_quiet: flags & IS_QUIET != 0,
            is_measured: flags & IS_MEASURED != 0,
            ..Progress::default()
        })
    }

    fn signed(&self) -> &[u8] {
        &self.numbers.as_flattened()[..self.signed_bytes]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_field_arrives_and_is_signed() {
        let key = BeaconKey::new(b"secret");
        let plain = Progress { time_us: 7, seq: 3, ..Progress::default() };
        for report in [
            Progress { installed: Some(0), ..plain.clone() },
            Progress { installed: Some(2), is_quiet: true, ..plain.clone() },
            Progress { installed: Some(2), installed_us: Some(5), ..plain.clone() },
            Progress { is_measured: true, ..plain.clone() },
            plain,
        ] {
            let bytes = Datagram::new(9, &report, &key).to_bytes();
            assert_eq!(Datagram::from_bytes(&bytes).unwrap().open(&key), Some(report));
            for place in 0..bytes.len() {
                let mut altered = bytes.clone();
                altered[place] ^= 1;
                assert_eq!(Datagram::from_bytes(&altered).unwrap().open(&key), None);
            }
            assert!(Datagram::from_bytes(&bytes[1..]).is_none());
        }
    }

    #[test]
    fn a_plain_report_has_three_numbers_and_their_tag() {
        let key = BeaconKey::new(b"secret");
        let signed = [9u64, 7, 3].map(u64::to_be_bytes).concat();
        let report = Progress { time_us: 7, seq: 3, ..Progress::default() };
        let expected = [&signed[..], &key.tag(&signed)].concat();
        assert_eq!(Datagram::new(9, &report, &key).to_bytes(), expected);
    }
}
