//! The shard map: which verifiers judge which destinations.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopcheck_model::{KeyRange, Name};
use serde::{Deserialize, Serialize};

/// The name under which the ledger keeps the map.
pub const MAP_BLOB: &str = "shard-map";
const FORMAT: u8 = 1;

/// Stands for one range over one base, for ever: a split, a merge or a new base makes new ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u64);

impl ShardId {
    /// A leader acts on a map before it is committed, so the term keeps its ids apart from those
    /// of a successor that never saw them.
    pub(crate) fn new(term: u64, count: u64) -> Self {
        Self(term * 1_000_000 + count)
    }
}

/// Shards in key order, which together cover every key once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardMap {
    /// The load whose base the replicas were built on.
    pub base: Option<u64>,
    pub shards: Vec<MappedShard>,
    /// Verifiers that are being emptied.
    pub retiring: Vec<Name>,
    /// Those that were retired and have stopped. It is stored last, and earlier releases have none.
    #[serde(skip)]
    pub left: Vec<Name>,
    /// When each retired one was last known to run, by its own clock. It is stored after `left`.
    #[serde(skip)]
    pub running_at_us: BTreeMap<Name, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MappedShard {
    pub id: ShardId,
    pub range: KeyRange,
    pub verifiers: Vec<Name>,
}

impl ShardMap {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(FORMAT, self, &self.left, &self.running_at_us))
            .expect("a map is plain data")
            .into()
    }

    /// A map decides no verdict, so one in a later release's format is just cut afresh.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (map, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()?;
        let (left, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Some(Self { left, running_at_us: postcard::from_bytes(rest).unwrap_or_default(), ..map })
    }
}
