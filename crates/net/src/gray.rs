//! How a node that loses packets is told from a network that does.
//!
//! Each node counts the pings that it has had to wait for. That alone decides nothing: a node is **gray**, and is
//! left, only if its count stands out from those of most nodes that could take its place. So when all are
//! slow alike, nothing moves. journal/gray-failures.md has the reasons for the figures.

use serde::{Deserialize, Serialize};

/// Fewer can be chance.
const LEAST: u32 = 3;

/// How many pings between a node and the log nodes were late in two seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatePings {
    /// In the last two.
    pub now: u32,
    /// In the worst two of the last ten or so.
    pub lately: u32,
}

impl LatePings {
    /// Whether the node is worse now than the other has lately been.
    pub fn stands_out_from(self, other: Self) -> bool {
        self.now >= LEAST.saturating_add(other.lately.saturating_mul(2))
    }

    /// Whether it is too soon to go back to the node from the other.
    pub fn has_stood_out_from(self, other: Self) -> bool {
        self.lately >= LEAST && self.lately > other.lately
    }
}
