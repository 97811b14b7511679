//! What a gateway and the log's leader say to each other. It knows neither the engine nor Raft.
//!
//! Nodes of two releases run side by side during an upgrade, and postcard has no field names, so
//! new variants go last and fields keep their order.

mod ancestry;
mod fingerprint;
mod gateway;
mod inquiry;
mod install;
mod packed;
mod request;
mod sent;
mod shared;
mod status;
mod submission;

pub use ancestry::*;
pub use fingerprint::*;
pub use gateway::*;
pub use inquiry::*;
pub use install::*;
pub use request::*;
pub use shared::bulk;
pub use status::*;
pub use submission::*;
