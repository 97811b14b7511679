//! Why a change gets no position.

use hopcheck_model::Network;
use thiserror::Error;

use crate::Wait;

/// Nobody can tell whether the change that had that `seq` was this one.
pub const FORGOTTEN: &str =
    "this seq was used up so long ago that its verdict is no longer retained; send a later one";

/// Why a change is refused. Its `seq` isn't used up by that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum Refusal {
    #[error("seq counts a switch's changes from 1; only the base has 0 or none")]
    NoSeq,
    #[error("this switch and seq were already sent with other ops; give a new change the next seq")]
    OtherOps,
    #[error(
        "a resync of this switch skipped this seq; send the change again with a seq after the resync"
    )]
    Skipped,
    #[error("its `after` would close a cycle of held changes, each waiting for the next")]
    Cycle,
}

/// Why a change couldn't take a position at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Its `seq` has a position already, or was skipped.
    Repeat,
    /// Another change with its `seq` is waiting for a position.
    Taken,
    Waits(Wait),
    Refused(Refusal),
}

impl Obstacle {
    /// To follow the change's switch and `seq`.
    pub fn describe(self, network: &Network) -> String {
        match self {
            Self::Repeat | Self::Taken => "is used up or comes twice".into(),
            Self::Waits(wait) => wait.describe(network),
            Self::Refused(refusal) => format!("is refused ({refusal})"),
        }
    }
}
