//! Tells this log from any that it has replaced, whose steps verifiers may still have.

use hopcheck_ledger::Entry;
use hopcheck_uplink::Lineage;

use super::LogNode;
use crate::process::Clock;

const BLOB: &str = "founded";

/// To be logged ahead of a new log's network.
pub fn founding() -> Entry {
    let now_us = Clock::start().now_us();
    Entry::Blob { name: BLOB.into(), value: Some(now_us.to_le_bytes().to_vec().into()) }
}

pub fn of(node: &LogNode) -> Lineage {
    let founded = node.ledger.head().blobs.get(BLOB).and_then(|it| it.first_chunk().copied());
    Lineage {
        founded_us: founded.map_or(0, u64::from_le_bytes),
        generation: node.log.status().generation(),
    }
}
