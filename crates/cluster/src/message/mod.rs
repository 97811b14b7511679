//! What verifiers and log nodes say to each other, and with it what gateways do.
//!
//! Nodes of two releases run side by side during an upgrade, and postcard has no field names, so
//! new variants go last and fields keep their order.

mod supply;
mod verifier;

pub use hopcheck_gate::{Packed, Role, Trial, Tried};
pub use hopcheck_messages::*;
pub use supply::{Need, SUPPLY_SERVICE, Supply};
pub use verifier::{
    Assignment, Feed, FeedMode, FromReplica, FromVerifier, Judged, News, OpenStep, Question,
    Report, Response, StepState, ToReplica, ToVerifier, Usage, VERIFIER_SERVICE,
};
