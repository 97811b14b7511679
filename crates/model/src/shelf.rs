//! The tables of attempts that the gate hands to the ledger once they are too old to keep in memory.

use serde::{Deserialize, Serialize};

/// Each maps a number to a value that only the gate can read. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Shelf {
    /// By attempt, where it was recorded.
    Recorded,
    /// By attempt, the number of its verdict in the history.
    TurnedDown,
    /// By sending, why it was refused.
    Refused,
    /// By attempt, whether an administrator's order was obeyed.
    Orders,
    /// By position, the submission and line that a gated step was.
    Lines,
}

/// Names one value.
pub type ShelfKey = (Shelf, u64);
