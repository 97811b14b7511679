//! A client's name for one gated submission.

/// Sending the same lines again under the same key records nothing twice, and nothing that was turned down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(u64);

impl Key {
    /// The log keeps what this hashes to, so it must never change.
    pub fn new(text: &str) -> Self {
        let mix = |sum: u64, byte: u8| {
            let sum = (sum ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            sum ^ (sum >> 32)
        };
        Self(text.bytes().chain([0; 2]).fold(0xcbf2_9ce4_8422_2325, mix).max(1))
    }

    /// The `attempt` that means the same.
    pub fn attempt(self) -> u64 {
        self.0
    }
}
