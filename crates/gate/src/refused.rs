//! Keeps a refusal true.
//!
//! A paused gateway may deliver its copy of a line long after the sender was refused through another.
//! By then the ground may have gone, so such refusals are logged, and hold for every copy.

use hopcheck_order::{FORGOTTEN, Refusal};
use serde::{Deserialize, Serialize};

const AGAIN: &str = "send it again, under a new key if it has one";

/// A ground for a refusal that may pass, or whose blind spot may end. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ground {
    NoBase,
    /// It names what the network lacks, or its sender lacked a right.
    Names,
    /// Another change has its `seq`. A failover may lose one that is held.
    OtherOps,
    Cycle,
    /// Its `seq` was used up before the retained history.
    TooOld,
    /// The step of reports that it belongs to couldn't be placed.
    Step,
}

impl Ground {
    pub fn of(refusal: Refusal) -> Option<Self> {
        match refusal {
            Refusal::OtherOps => Some(Self::OtherOps),
            Refusal::Cycle => Some(Self::Cycle),
            Refusal::NoSeq | Refusal::Skipped => None,
        }
    }

    /// What a copy is told.
    pub fn reason(self) -> String {
        match self {
            Self::NoBase => format!("the cluster had no base when this first came; {AGAIN}"),
            Self::Names => {
                format!(
                    "it named a switch or VRF that the network lacked when it first came, or its \
                     sender lacked a right; {AGAIN}"
                )
            }
            Self::OtherOps => Refusal::OtherOps.to_string(),
            Self::Cycle => Refusal::Cycle.to_string(),
            Self::TooOld => FORGOTTEN.into(),
            Self::Step => "its step was out of turn when it first came; send it again".into(),
        }
    }
}
