//! The sizes past which input is refused. Each is far above real use.

/// Bytes in one line of input.
pub const LINE_BYTES: usize = 64 << 20;
/// A longer line is searched for its `switch` and `seq` within this much of either end.
pub(crate) const LINE_END_BYTES: usize = 128 << 10;
/// Operations in one change.
pub const OPS: usize = 1_000_000;
/// Entries in any list that has no lower limit.
pub const ENTRIES: usize = 1_000_000;
/// Links in a network file.
pub const LINKS: usize = 10_000_000;
/// Bytes in a file of intents, unpacked.
pub const INTENTS_BYTES: usize = 32 << 20;
/// Bytes in a name or an id.
pub const NAME_BYTES: usize = 1024;
/// Ports in one action, group or filter.
pub const PORTS: usize = 65_535;
/// Entries in a change's `expect`, or in an intent's `except`.
pub const MATCHES: usize = 100_000;
/// Bytes in a change's `meta`.
pub const META_BYTES: usize = 1 << 20;
/// Levels of nesting in a change's `meta`.
pub const META_DEPTH: usize = 100;
/// The highest `seq`, and the largest time: what a signed 64-bit integer holds, less room to add.
pub const COUNTER: u64 = 1 << 62;
/// Bytes in a network file.
pub const NETWORK_BYTES: u64 = 1 << 30;
