//! What a sender says and is told about installing a change that the gate has recorded.

use hopcheck_model::{Name, Seq};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallRequest {
    pub switch: Name,
    pub seq: Seq,
    pub stage: InstallStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InstallStage {
    /// The sender will install the change once it is clear.
    Waiting,
    Installed,
    /// Its sender has yet to be given the verdict. The answer means nothing.
    Withheld,
}

/// Each text is for the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InstallAnswer {
    Clear,
    Confirmed,
    /// Its verdict counted on a change that may never be installed.
    GateAgain(String),
    NotPending,
    Refused(String),
}
