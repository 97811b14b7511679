//! Tells this log from any that it has replaced, whose steps verifiers may still have.

use hopcheck_ledger::{Entry, Head};
use hopcheck_uplink::Lineage;

use super::LogNode;
use hopcheck_uplink::unix_us;

const BLOB: &str = "founded";
const FORMAT_VERSION: u8 = 1;

/// To be logged ahead of a new log's network.
pub fn founding() -> Entry {
    let now_us = unix_us();
    Entry::value(BLOB, FORMAT_VERSION, &now_us.to_le_bytes())
}

pub fn founded_us(head: &Head) -> u64 {
    // Up to release 0.4.0 it was the eight bytes alone.
    let bare = head.blobs.get(BLOB).and_then(|it| it[..].try_into().ok());
    bare.or_else(|| head.value(BLOB, FORMAT_VERSION)).map_or(0, u64::from_le_bytes)
}

pub fn of(node: &LogNode) -> Lineage {
    let status = node.log.status();
    Lineage {
        founded_us: founded_us(&node.ledger.head()),
        generation: status.generation(),
        began_us: status.history.map_or(0, |it| it.began_us),
    }
}
