//! A progress report as a datagram. The `.proto` describes it, under `Beacon`.

use ring::hmac;

const SIGNED_BYTES: usize = 24;
const TAG_BYTES: usize = 16;
pub const DATAGRAM_BYTES: usize = SIGNED_BYTES + TAG_BYTES;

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
pub struct Datagram(pub [u8; DATAGRAM_BYTES]);

impl Datagram {
    pub fn new(beacon: u64, time_us: i64, seq: u64, key: &BeaconKey) -> Self {
        let mut bytes = [0; DATAGRAM_BYTES];
        let (signed, tag) = bytes.split_at_mut(SIGNED_BYTES);
        signed.copy_from_slice([beacon, time_us as u64, seq].map(u64::to_be_bytes).as_flattened());
        tag.copy_from_slice(&key.tag(signed));
        Self(bytes)
    }

    /// The `id` of the beacon that it claims to be from.
    pub fn beacon(&self) -> u64 {
        self.number(0)
    }

    /// Its `time_us` and `seq`, if it was made with this key.
    pub fn open(&self, key: &BeaconKey) -> Option<(i64, u64)> {
        let (signed, tag) = self.0.split_last_chunk().expect("it ends in its tag");
        // One comparison of whole numbers takes the same time wherever they differ.
        let is_genuine = u128::from_ne_bytes(*tag) ^ u128::from_ne_bytes(key.tag(signed)) == 0;
        is_genuine.then(|| (self.number(1) as i64, self.number(2)))
    }

    fn number(&self, place: usize) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[place])
    }
}
