//! What nodes say to each other.
//!
//! Nodes of two releases run side by side during an upgrade, and postcard has no field names, so
//! new variants go last and fields keep their order.

mod gateway;
mod inquiry;
mod packed;
mod request;
mod status;
mod supply;
mod trial;
mod verifier;

pub use gateway::{Answer, GATEWAY_SERVICE, Gate, GateMode, Ticket, ToGateway, ToLeader};
pub use inquiry::{AlertSettings, Destination, Inquiry, WaiverOrder};
pub use request::{Load, REQUEST_SERVICE, Reply, Request, Watched};
pub use status::{
    BaseStatus, BlindSpot, HeldStatus, NodeStatus, ReplicaStatus, ShardStatus, Status,
};
pub use supply::{Need, SUPPLY_SERVICE, Supply};
pub use trial::{EditFile, Packed, Role, Trial, Tried};
pub use verifier::{
    Assignment, Feed, FromReplica, FromVerifier, Judged, Question, Report, Response, Share,
    ToReplica, ToVerifier, Usage, VERIFIER_SERVICE,
};
