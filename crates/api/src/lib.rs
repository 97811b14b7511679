//! The public API of a cluster: the code generated from `proto/hopcheck/v1/hopcheck.proto`, and
//! the little that both of its ends must agree on.

pub mod bare;
mod codec;
mod datagram;
mod entries;
mod heading;
mod install;
mod key;
mod numbered;
mod pieces;
mod verdict;
mod watch;

use std::time::{Duration, SystemTime};

pub use codec::SmallCodec;
pub use datagram::{BeaconKey, DATAGRAM_BYTES, Datagram};
pub use entries::{MOST_ENTRIES, TooManyEntries};
pub use generated::*;
pub use heading::Heading;
pub use key::Key;
pub use numbered::Numbered;
pub use pieces::{MOST_REPLY_BYTES, VerdictJoiner};
pub use watch::WatchResponse;

mod generated {
    tonic::include_proto!("hopcheck.v1");
}

/// The `detail` of the entry of a watch at whose position the intents were replaced.
pub const NEW_INTENTS: &str = "new intents";
/// In a response, the log that the gateway follows. A request that repeats it alters no other.
pub const LINEAGE_HEADER: &str = "hopcheck-lineage";
/// Marks the failure of a call that would pass if its changes were sent in their order.
pub const REORDER_HEADER: &str = "hopcheck-reorder";
/// On a request: its connection is to be closed if the gateway is cut off from the log.
pub const REDIALS_HEADER: &str = "hopcheck-redials";
/// On an `UNAUTHENTICATED` status: only the token's time is up, so the call may work with a newer one.
pub const EXPIRED_HEADER: &str = "hopcheck-expired";
/// The `load_id` of a call to `Load`. The response's headers then come once the leader has heard of it.
pub const LOAD_HEADER: &str = "hopcheck-load";
/// The time of a sign-off that waits for the end of the input, for an earlier call's timed changes.
pub const AT_END_OF_INPUT: i64 = i64::MIN;
/// The most lines that a page of `History` can be asked to have.
pub const HISTORY_LINES: u32 = 10_000;
/// The largest message that either end accepts. It has room for the longest legal line.
pub const MAX_MESSAGE_BYTES: usize = 80 << 20;
/// A sender starts a new message once it has gathered this much.
pub const BATCH_BYTES: usize = 128 << 10;
/// How much a call may send ahead of its reader. Past this, push-back reaches the sender.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// The same for all the calls of a connection.
pub const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// How often a gateway sends a pulse.
pub const PULSE: Duration = Duration::from_millis(50);

/// This machine's clock, in microseconds since 1970.
pub fn unix_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}

/// Whether a line is one of those that end an incomplete list, and say what it lacks.
pub fn tells_of_a_gap(line: &str) -> bool {
    line.starts_with(r#"{"incomplete""#)
}
