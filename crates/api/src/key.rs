//! A client's name for one gated submission.

/// Sending the same lines again under the same key gets their first verdicts, and records nothing
/// twice. A line that has been undone since is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key(String);

impl Key {
    pub fn new(text: &str) -> Self {
        Self(text.into())
    }

    /// The number that stands for it. The log keeps these, so it must never change.
    pub fn attempt(&self) -> u64 {
        let mix = |sum: u64, byte: u8| {
            let sum = (sum ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            sum ^ (sum >> 32)
        };
        self.0.bytes().chain([0; 2]).fold(0xcbf2_9ce4_8422_2325, mix).max(1)
    }
}

impl From<Key> for String {
    fn from(key: Key) -> Self {
        key.0
    }
}
