//! Reads real switches' and routers' tables into the model.
//!
//! Each format's reader gives a [`Device`], which keeps the vendor's names. `cabling` joins devices
//! into a network, and [`Device::tables`] lowers one to the model's rules. What the model can't
//! express becomes an unmodelled rule or an error: nothing is dropped in silence.

mod cabling;
mod device;
mod eos;
mod files;
mod forwarding;
mod frr;
mod import;
pub mod linux;
mod listed;
mod local;
mod lower;
mod missing;
mod ovs;
mod policy;
mod sonic;

pub use device::{Device, Interface, InterfaceKind, Resolution};
pub use forwarding::{BridgeEntry, ForwardingEntries, ForwardingEntry, OuterHeaders};
pub use import::{Format, Import, import};
pub use listed::ListedRules;
pub use local::local_id;
pub use lower::{DamagedBridges, Declarations, Directory, Lowered, Surroundings, is_forwarded};
pub use lower::{claim_filters, keep_used_ids};
